"""Gateways keep their load away from the leader of a large deployment."""

from math import inf

import pytest

from ruvera.consensus.replica import Replica
from ruvera.node.gateway.cast_scheduler import MIN_CONNECTION_RATE
from ruvera.node.lobby.placement import Placement
from ruvera.node.probes import RegionProbe
from tests.simulation.harness.gateways import RawDevice, create_open, restrict_gateways
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.observers import record_messages

pytestmark = pytest.mark.parametrize("server_count", [20])


def get_follower(election):
    """Return a server of the leader's region."""
    return (election.find_leader() + 4) % 20


def test_open_page_is_referred_from_the_leader_to_a_server_of_its_region(election):
    leader = election.find_leader()
    referred_page, other_page = (
        RawDevice(election, server, create_open(election, server))
        for server in (leader, get_follower(election))
    )
    election.world.run_for(0.5)
    assert referred_page.received[-1].server_index in set(range(leader % 4, 20, 4)) - {leader}
    assert not other_page.is_redirected


@pytest.mark.parametrize("is_leader", [False, True])
def test_device_that_reaches_only_one_server_gets_a_proof(election, is_leader):
    set_loads(election, dict.fromkeys(range(20), 0.5))
    with restrict_gateways(
        election, [election.find_leader() if is_leader else get_follower(election)]
    ):
        [device] = election.add_devices(1, reading_s=1)
        election.world.run_for(120)
    assert device.deposit_s


def test_only_the_leader_limits_its_connections_in_a_surge(election, monkeypatch):
    hosts, servers = election.world.hosts, (election.find_leader(), get_follower(election))
    gateways = [hosts[server].program.gateway for server in servers]
    assert [gateway.get_max_connection_rate() for gateway in gateways] == [inf, inf]
    monkeypatch.setattr(Placement, "is_surging", lambda _: True)
    assert [gateway.get_max_connection_rate() for gateway in gateways] == [MIN_CONNECTION_RATE, inf]


@pytest.mark.parametrize("is_congested", [False, True])
def test_gateway_queues_casts_while_the_leader_is_congested(election, monkeypatch, is_congested):
    server = get_follower(election)
    monkeypatch.setattr(Replica, "is_leader_congested", is_congested)
    for voter_index in range(70):
        RawDevice(election, server, election.create_hello(voter_index))
    election.world.run_for(1)
    RawDevice(election, server, election.create_hello(70))
    assert election.world.hosts[server].program.gateway.queued_count == is_congested


def test_probes_that_another_region_answers_spare_the_leader(election):
    leader, server = election.find_leader(), get_follower(election)
    probes = record_messages(election, RegionProbe)
    for _ in range(20):
        election.world.hosts[server].program.context.connectivity.is_isolated()
        election.world.run_for(0.1)
    receivers = [receiver for sender, receiver, _ in probes if sender == server]
    assert receivers and leader not in receivers
