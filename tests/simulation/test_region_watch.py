"""The leader's fast detection of a lost region. Times are virtual."""

import pytest

from ruvera.node.liveness import Pong
from tests.simulation.harness.scenarios import BEFORE_DEAL, wait_for_cluster

pytestmark = pytest.mark.parametrize("server_count", [12])


@pytest.fixture
def leader(election):
    """The leader's replica, while a cluster in the next region stays open."""
    leader_index = election.find_leader()
    election.add_devices(20, vanish_at=BEFORE_DEAL, region=(leader_index + 1) % 4)
    wait_for_cluster(election)
    election.world.run_for(0.5)
    return election.world.hosts[leader_index].program.context.replica


def list_region(leader, offset):
    """Return the servers of the region at `offset` from the leader's."""
    return list(range((leader.leader_index + offset) % 4, 12, 4))


def list_evicted_servers(election, leader, duration_s):
    evicted = set()
    for _ in range(round(duration_s / 0.01)):
        election.world.run_for(0.01)
        evicted |= set(range(12)).difference(leader.live_servers)
    return sorted(evicted)


def pause_servers(election, servers):
    for server in servers:
        election.world.hosts[server].pause()


@pytest.mark.parametrize("offset", [1, 2, 3])
def test_silent_region_is_evicted_within_half_a_second(election, leader, offset):
    servers = list_region(leader, offset)
    pause_servers(election, servers)
    assert list_evicted_servers(election, leader, 0.5) == servers
    for server in servers:
        election.world.hosts[server].resume()
    election.world.run_for(0.8)
    assert len(leader.live_servers) == 12


def test_region_with_one_answering_server_is_not_evicted(election, leader):
    pause_servers(election, list_region(leader, 1)[1:])
    assert list_evicted_servers(election, leader, 1.0) == []


def test_leader_that_hears_no_quorum_evicts_no_region_early(election, leader):
    pause_servers(election, list_region(leader, 1) + list_region(leader, 2))
    assert list_evicted_servers(election, leader, 1.0) == []


def test_own_stall_evicts_no_region(election, leader):
    host = election.world.hosts[leader.leader_index]
    host.pause()
    election.world.run_for(0.35)
    host.resume()
    assert list_evicted_servers(election, leader, 1.0) == []


@pytest.mark.parametrize("offset_s", [0, 0.02, 0.04, 0.06, 0.08])
def test_stall_of_two_ticks_evicts_no_region_at_any_offset_from_a_ping(election, leader, offset_s):
    servers = list_region(leader, 1)
    election.world.run_for(offset_s)
    election.world.message_filters.append(
        lambda sender, _, message: sender not in servers or not isinstance(message, Pong)
    )
    assert list_evicted_servers(election, leader, 0.2) == []
    election.world.message_filters.pop()
    assert list_evicted_servers(election, leader, 0.5) == []


def test_timeout_grows_after_a_region_has_stalled(election, leader):
    servers, is_mute, pongs = list_region(leader, 1), False, []

    def filter_message(sender, receiver, message):
        is_regional_pong = sender in servers and isinstance(message, Pong)
        if is_regional_pong and receiver == leader.leader_index:
            pongs.append(message)
        return not (is_mute and is_regional_pong)

    election.world.message_filters.append(filter_message)
    for stall_s in (0.25, 0.45):
        # A stall of 0.25 s spans two pings only if it begins soon after a reply.
        pongs.clear()
        election.world.run_until(lambda: pongs, 1, poll_interval_s=0.01)
        election.world.run_for(0.02)
        is_mute = True
        assert list_evicted_servers(election, leader, stall_s) == []
        is_mute = False
        assert list_evicted_servers(election, leader, 0.5) == []
