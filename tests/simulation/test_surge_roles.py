"""A surge's endorsers take no other role, unless their region needs them."""

from math import inf

import pytest

from ruvera.consensus.replica import Replica
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import ROOT_TURN_S


@pytest.mark.parametrize("server_count", [20])
@pytest.mark.parametrize(("endorser_count", "is_exempt"), [(1, True), (2, False)])
def test_endorsers_are_exempt_only_as_a_small_share_of_their_region(
    election, monkeypatch, endorser_count, is_exempt
):
    root = election.world.hosts[0].program.placement.get_root_lobby()
    region = min(set(range(4)) - {election.find_leader() % 4, root % 4})
    endorsers = tuple(range(region, 20, 4))[:endorser_count]
    monkeypatch.setattr(Replica, "surge_endorsers", endorsers)
    monkeypatch.setattr(Placement, "is_surging", lambda _: True)
    endorser, neighbor = (election.world.hosts[i].program for i in (region, region + 16))
    placement, selected_servers = neighbor.placement, set()
    for _ in range(100):
        selected_servers.update(placement.select_holders(5, ()))
        selected_servers.update(
            [placement.select_gateway(), placement.select_coordinator([region])]
        )
    assert selected_servers.isdisjoint(endorsers) == is_exempt
    assert (endorser.gateway.get_max_connection_rate() < inf) == is_exempt
    assert neighbor.gateway.get_max_connection_rate() == inf


@pytest.mark.parametrize("server_count", [20])
def test_leader_cannot_move_the_root_lobby_by_naming_it_an_endorser(election, monkeypatch):
    placement = election.world.hosts[0].program.placement
    while (root := placement.get_root_lobby()) % 4 == election.find_leader() % 4:
        election.world.run_for(ROOT_TURN_S)
    monkeypatch.setattr(Replica, "surge_endorsers", (root,))
    assert placement.get_root_lobby() == root
