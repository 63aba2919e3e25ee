"""Voters who cast again on a device that has none of their first device's state."""

from unittest.mock import patch

import pytest

from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.lobby.placement import Placement
from tests.simulation.harness import misbehaviors
from tests.simulation.harness.attack_scenarios import FOLLOWER, GRACE_S, create_election
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.observers import list_roster_sizes, record_messages
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.scenarios import (
    BEFORE_DEAL,
    BEFORE_RELEASE,
    add_second_devices,
    assert_counted,
    expose_next_cluster,
    list_summed_sets,
    seat_exposed_voters,
)
from tests.support.malicious_server import ServerAttack


def test_second_devices_are_counted_once_after_their_first_clusters_stalled():
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
            devices = election.add_devices(100, spread_s=3)
            election.world.run_for(10)
        election.silence_devices(devices)
        election.wait_until(lambda: not election.get_state().open_clusters, 200, "aborts")
        voters = frozenset().union(*list_summed_sets(election))
        later_devices = election.add_devices(100, spread_s=30)
        assert_counted(election, add_second_devices(election, voters) + later_devices)
        assert len(voters) >= 60


@pytest.mark.parametrize("is_lobby_honest", [True, False])
def test_second_devices_of_exposed_voters_enter_no_peer_sum(monkeypatch, is_lobby_honest):
    if not is_lobby_honest:
        seat_exposed_voters(monkeypatch)
    with SimulatedElection(0, 5, grace_s=GRACE_S) as election:
        election.wait_until_open()
        election.world.conditions.max_fsync_s = 0.1
        misbehaviors.abort_released_cluster(election)
        devices = election.add_devices(12, rtt_ms=70)
        election.wait_until(lambda: election.get_state().abort_count, 30, "abort")
        election.silence_devices(devices)
        [exposed_voters] = list_summed_sets(election)
        election.world.run_for(15)
        second_devices = add_second_devices(election, exposed_voters, rtt_ms=70)
        election.add_devices(8, rtt_ms=70)
        election.world.run_for(10)
        assert_counted(election, second_devices)
        assert exposed_voters.isdisjoint(frozenset().union(*list_summed_sets(election)[1:]))


def test_new_devices_of_one_voter_enter_one_peer_sum():
    with SimulatedElection(0, 5, grace_s=GRACE_S) as election:
        election.wait_until_open()

        def add_group(other_count):
            others = election.add_devices(other_count, rtt_ms=70)
            return add_second_devices(election, [1000], rtt_ms=70) + others

        for _ in range(2):
            expose_next_cluster(election, lambda: add_group(12))
        assert [1000 in voters for voters in list_summed_sets(election)] == [True, False]
        assert_counted(election, add_group(12))
        assert 1000 in election.list_set_voters()


def test_new_devices_enter_no_peer_sum_after_many_aborts_of_one_coordinator(election):
    record_messages(election, EvidenceStored, lambda item: item.is_complete)
    with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
        devices = election.add_devices(100, spread_s=1, rtt_ms=70)
        election.wait_until(lambda: len(list_summed_sets(election)) >= 4, 30, "sums")
        election.silence_devices(devices)
    election.wait_until(lambda: not election.get_state().open_clusters, 300, "aborts")
    assert election.get_state().ballot_count == 0
    election.world.message_filters.pop()
    summed_sets = list_summed_sets(election)
    add_second_devices(election, sorted(frozenset().union(*summed_sets))[1:], rtt_ms=70)
    election.world.run_for(60)
    assert list_summed_sets(election) == summed_sets


def test_member_who_never_dealt_is_counted_after_a_stalled_release(election):
    election.add_devices(1, vanish_at=BEFORE_DEAL, rtt_ms=70)
    election.add_devices(14, vanish_at=BEFORE_RELEASE, rtt_ms=70)
    election.wait_until(lambda: election.get_state().abort_count, 300, "abort")
    assert list_roster_sizes(election) == [15]
    assert_counted(election, add_second_devices(election, [0]))


def test_second_devices_enter_a_peer_sum_after_a_recovery_dropped_their_first():
    """The limit K19: the recovery drops the only record of the first sum."""
    with MaliciousElection(0, 5, [], []) as election:
        operators = Operators(election)
        election.wait_until_open()
        backups = {host: host.disk.create_snapshot() for host in election.world.hosts}
        wait_for_receipts(election, election.add_devices(13, rtt_ms=70))
        [dropped_voters] = list_summed_sets(election)
        for host, backup in backups.items():
            election.crash_server(host.index)
            host.restore_disk(backup)
        operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 300, "recovery")
        devices = add_second_devices(election, sorted(dropped_voters)[1:], rtt_ms=70)
        election.wait_for_devices(devices)
        # The difference of the two sums is the first voter's ballot.
        second_voters = dropped_voters - {min(dropped_voters)}
        assert list_summed_sets(election) == [dropped_voters, second_voters]


def test_voters_with_a_device_on_each_side_of_a_split_are_in_one_sum():
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        heal_fork = election.fork_ledger({2, 3})
        election.world.run_for(5)
        election.unreachable_servers = {0, 1, 4}
        election.add_devices(22)
        election.world.run_for(20)
        election.unreachable_servers = {0, 2, 3}
        add_second_devices(election, range(21))
        election.world.run_for(20)
        heal_fork()
        election.unreachable_servers = set()
        wait_for_receipts_or_deposits(election, election.devices)
        finish_election(election, timeout_s=120)
        summed_voters = [voter for voters in list_summed_sets(election) for voter in voters]
        assert len(set(summed_voters)) == len(summed_voters) >= 12
        assert election.get_state().ballot_count == RESERVE_SIZE + 22


def test_second_device_shows_the_receipt_whenever_its_voter_casts_during_the_look_up():
    with SimulatedElection(0, 9) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20))
        devices = [
            election.add_devices(1, voter_index=voter, rtt_ms=70, reading_s=0.05 * voter)[0]
            for voter in range(20)
        ]
        wait_for_receipts(election, devices, timeout_s=10)
