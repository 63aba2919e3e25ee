"""A server's own test of whether it reaches another region. Times are virtual."""

import pytest

from ruvera.node.connectivity import CONTACT_LIFETIME_S
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.probes import RegionProbe
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import record_frames, record_messages

pytestmark = pytest.mark.parametrize("server_count", [8])


def measure_isolation_delay_s(election, server, duration_s=3.0):
    """Ask on every tick, as a gateway does. Return None if `server` stays connected."""
    connectivity, start_s = (
        election.world.hosts[server].program.context.connectivity,
        election.world.now_s,
    )
    while election.world.now_s - start_s < duration_s:
        if connectivity.is_isolated():
            return election.world.now_s - start_s
        election.world.run_for(0.05)
    return None


def get_regional_peer(server):
    return (server + 4) % 8


@pytest.mark.parametrize("leader_offset", [0, 1, 4, 5])
def test_server_of_a_cut_region_is_isolated_within_half_a_second(election, leader_offset):
    server = (election.find_leader() + leader_offset) % 8
    election.world.run_for(1)
    election.world.isolate_servers([server, get_regional_peer(server)])
    assert measure_isolation_delay_s(election, server) < 0.5
    election.world.heal_partitions()
    election.world.run_for(0.3)
    assert measure_isolation_delay_s(election, server) is None


def test_loss_of_the_leaders_region_isolates_no_other_server(election):
    leader = election.find_leader()
    election.world.isolate_servers([leader, get_regional_peer(leader)])
    assert measure_isolation_delay_s(election, (leader + 1) % 8) is None


def test_server_that_reaches_only_a_leader_in_its_region_is_connected(election):
    leader = election.find_leader()
    server = get_regional_peer(leader)
    election.world.block_links([server], set(range(8)) - {leader, server})
    assert measure_isolation_delay_s(election, server) is None


def test_own_pause_does_not_isolate_a_server(election):
    host = election.world.hosts[get_regional_peer(election.find_leader())]
    election.world.run_for(1)
    assert not host.program.context.connectivity.is_isolated()
    host.pause()
    election.world.run_for(1)
    assert not host.program.context.connectivity.is_isolated()


def test_timeout_adapts_to_a_slow_network(election):
    server = (election.find_leader() + 1) % 8
    for delay_s in (0.08, 0.16):
        election.world.conditions.remote_delay_s = delay_s
        assert measure_isolation_delay_s(election, server) is None


def test_coordinator_without_contact_sends_no_roster_then_or_later(election):
    world, rosters = election.world, record_frames(election, frames.Roster)
    starts = record_messages(election, StartCluster, lambda _: len(starts) == 1)
    devices = election.add_devices(20, rtt_ms=50, region=1)
    election.wait_until(lambda: starts, 15, "roster")
    (lobby, _, message), coordinator = starts[0], 2
    world.message_filters.append(
        lambda sender, _, item: sender != coordinator or not isinstance(item, RegionProbe)
    )
    world.run_for(CONTACT_LIFETIME_S)
    world.hosts[lobby].runtime.send(coordinator, message)
    world.run_for(0.5)
    world.message_filters.pop()
    world.run_for(0.5)
    assert len(starts) == 2
    assert rosters == []
    wait_for_receipts(election, devices, timeout_s=40)
    assert election.list_exposed_voters() == []


def test_commits_that_were_queued_in_a_pause_are_no_contact(election):
    host, calls = election.world.hosts[(election.find_leader() + 1) % 8], []
    context, size = host.program.context, election.get_state().size
    host.pause()
    election.add_devices(32, rtt_ms=20, region=(host.region + 1) % 4)
    election.wait_until(lambda: election.get_state().size > size, 10, "commit")
    election.world.run_for(0.4)
    host.resume()
    assert context.state.size > size
    context.connectivity.call_when_connected(lambda: calls.append(None))
    assert not calls
    election.world.run_for(0.1)
    assert calls
