"""Broken links and slow servers. Times are virtual."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened
from ruvera.node.liveness import WARM_UP_S
from ruvera.node.lobby.lobby import MIN_ROSTER_SIZE
from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from ruvera.node.routing import Envelope
from tests.simulation.harness.final_checks import wait_for_receipts, wait_for_receipts_or_deposits
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.scenarios import assert_counted


def list_followers(election):
    return [host.index for host in election.world.hosts if host.index != election.find_leader()]


@pytest.mark.parametrize("link", list(permutations(range(3), 2)), ids=str)
def test_voters_are_counted_although_one_direction_of_a_link_is_cut(election, link):
    sender, receiver = (list_followers(election)[rank] for rank in link)
    election.world.block_links([sender], [receiver])
    assert_counted(election, election.add_devices(65, spread_s=2), timeout_s=30)
    assert election.get_state().ballot_count - len(election.list_set_voters()) >= 40
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize("server_count", [5, 9])
def test_voters_get_receipts_although_followers_reach_only_the_leader(election):
    election.world.block_links(list_followers(election), list_followers(election))
    deadline_s = election.world.now_s + 40
    wait_for_receipts_or_deposits(election, election.add_devices(150, spread_s=10), timeout_s=40)
    election.wait_until(
        lambda: election.get_state().ballot_count > 150 - MIN_ROSTER_SIZE,
        deadline_s - election.world.now_s,
        "receipts",
    )
    assert election.list_exposed_voters() == []
    election.world.heal_partitions()
    election.world.run_for(1)
    envelopes = record_messages(election, Envelope)
    wait_for_receipts_or_deposits(election, election.add_devices(20), timeout_s=10)
    assert envelopes == []
    assert_counted(election, election.devices, timeout_s=0)


@pytest.mark.parametrize("field", ["origin", "destination", "payload"])
def test_changed_envelope_is_dropped(election, field):
    world, envelopes = election.world, record_messages(election, Envelope)
    world.block_links(list_followers(election), list_followers(election))
    election.add_devices(20)
    election.wait_until(lambda: envelopes, 10, "envelope")
    _, relay, envelope = envelopes[0]
    values = {"origin": relay, "destination": 5, "payload": envelope.payload[:-1] + b"\x7f"}
    world.rejected_messages.clear()
    world.hosts[relay].runtime.send(
        envelope.destination, replace(envelope, **{field: values[field]})
    )
    world.run_for(0.1)
    assert [text.split(":")[0] for text in world.rejected_messages] == ["envelope"]


@pytest.mark.parametrize("is_mute", [False, True])
def test_root_lobby_that_withholds_only_delays_the_voters(election, is_mute):
    election.world.run_for(2)
    root = election.world.hosts[0].program.placement.get_root_lobby()

    def is_allowed(sender, _receiver, message):
        if is_mute:
            return sender != root or type(message).__module__.startswith("ruvera.consensus")
        return sender != root or not isinstance(message, StartCluster)

    election.world.message_filters.append(is_allowed)
    devices = election.add_devices(60, spread_s=2)
    election.add_devices(100, spread_s=120)
    wait_for_receipts(election, devices, timeout_s=150)


@pytest.mark.parametrize("fsync_s", [1.0, 2.5])
@pytest.mark.parametrize("server_count", [8])
def test_server_with_a_slow_disk_gets_no_role(election, fsync_s):
    slow_server = list_followers(election)[0]
    election.world.hosts[slow_server].extra_fsync_s = fsync_s
    wait_for_receipts(election, election.add_devices(40), timeout_s=30)
    election.world.run_for(5)
    earlier_count = len(list_entries(election, ClusterOpened))
    submissions = record_messages(election, SubmitTickets)
    wait_for_receipts_or_deposits(election, election.add_devices(100, spread_s=1), timeout_s=10)
    openings = list_entries(election, ClusterOpened)[earlier_count:]
    assert openings and slow_server not in {
        holder for entry in openings for holder in entry.holders
    }
    assert slow_server not in {receiver for _, receiver, _ in submissions}
    assert_counted(election, election.devices, timeout_s=0)


@pytest.mark.parametrize(("lagging_servers", "expected"), [((1,), {1}), ((1, 5, 9), set())])
@pytest.mark.parametrize("server_count", [12])
def test_overloaded_region_keeps_its_roles(election, monkeypatch, lagging_servers, expected):
    monkeypatch.setattr("ruvera.consensus.replica.Replica.lagging_servers", lagging_servers)
    election.world.run_for(1)
    assert election.world.hosts[0].program.context.liveness.slow_servers == expected


@pytest.mark.parametrize("server_count", [12])
def test_unreachable_server_is_chosen_as_neither_coordinator_nor_holder(election):
    context = election.world.hosts[1].program.context
    election.world.block_links([5], [1])
    context.liveness.probe_server(5)
    election.world.run_for(1.5)
    placement = election.world.hosts[1].program.placement
    assert {placement.select_coordinator([1]) for _ in range(50)} == {1, 9}
    assert 5 not in placement.select_holders(10, [1])


@pytest.mark.parametrize("server_count", [12])
def test_returning_region_gets_no_role_until_its_warm_up_has_ended(election):
    world, region = election.world, (election.find_leader() + 1) % 4
    node = world.hosts[election.find_leader()].program
    servers = {host.index for host in world.hosts if host.region == region}

    def list_roles():
        placement = node.placement
        coordinator = placement.select_coordinator(sorted(servers))
        return {coordinator, placement.get_root_lobby(), *placement.select_holders(5, [])}

    world.run_for(WARM_UP_S)
    world.isolate_servers(servers)
    world.run_for(5)
    world.heal_partitions()
    world.run_until(lambda: servers.issubset(node.context.replica.live_servers), 5, 0.001)
    assert servers.isdisjoint(list_roles())
    world.run_for(WARM_UP_S - 1)
    assert servers.isdisjoint(list_roles())
    world.run_for(1.5)
    assert not servers.isdisjoint(list_roles())
