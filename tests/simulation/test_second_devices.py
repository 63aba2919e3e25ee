"""Voters who cast again on a device that has none of their first device's state."""

from unittest.mock import patch

import pytest
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.lobby.seating import WaitingVoter

from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.lobby.placement import Placement
from tests.simulation import misbehaviors
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import finish_election, wait_for_receipts
from tests.simulation.malicious_election import MaliciousElection
from tests.simulation.observers import list_roster_sizes, record_messages
from tests.simulation.operators import Operators
from tests.simulation.test_coordinator_rules import BEFORE_DEAL, BEFORE_RELEASE
from tests.simulation.test_malicious_servers import FOLLOWER, create_election
from tests.simulation.violations import ViolationError
from tests.support.malicious_server import ServerAttack

pytestmark = pytest.mark.usefixtures("proved_ballot_count")


def add_second_devices(election, voters, **columns):
    return [election.add_devices(1, voter_index=voter, **columns)[0] for voter in sorted(voters)]


def list_summed_sets(election):
    clusters = election.privacy.clusters.values()
    return [cluster.certified_voters for cluster in clusters if cluster.is_sum_available]


def test_second_devices_are_counted_once_after_their_first_clusters_stalled():
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
            devices = election.add_devices(100, spread_s=3)
            election.world.run_for(10)
        election.silence_devices(devices)
        election.wait_until(lambda: not election.get_state().open_clusters, 200, "aborts")
        voters = frozenset().union(*list_summed_sets(election))
        companions = election.add_devices(6 * len(voters), spread_s=30)
        wait_for_receipts(election, add_second_devices(election, voters) + companions)
        assert election.get_state().ballot_count - len(companions) == len(voters) >= 60
        for entry in election.ledger.subtotals:
            members = set(entry.subtotal.voter_indexes)
            assert len(members - voters) >= 4 * len(members & voters)


@pytest.mark.parametrize("is_lobby_honest", [True, False])
def test_second_devices_of_exposed_voters_get_unexposed_companions(monkeypatch, is_lobby_honest):
    if not is_lobby_honest:
        monkeypatch.setattr(
            "ruvera.node.lobby.tickets.WaitingVoter",
            lambda *arguments, **fields: WaitingVoter(*arguments, **fields | {"exposure_count": 0}),
        )
    with SimulatedElection(0, 5) as election:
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
        election.world.run_for(60)
        assert list_summed_sets(election) == [exposed_voters]
        if is_lobby_honest:
            assert election.get_state().abort_count == 1
            election.add_devices(80, spread_s=10, rtt_ms=70)
            wait_for_receipts(election, second_devices)
            for voters in list_summed_sets(election)[1:]:
                assert len(voters - exposed_voters) >= max(10, 4 * len(voters & exposed_voters))


def expose_next_cluster(election, start_devices):
    """Abort the cluster of `start_devices()` after its releases, and let its devices vanish."""
    abort_count = election.get_state().abort_count
    election.world.conditions.max_fsync_s = 0.1
    misbehaviors.abort_released_cluster(election)
    devices = start_devices()
    election.wait_until(lambda: election.get_state().abort_count > abort_count, 60, "abort")
    election.silence_devices(devices)
    election.world.run_for(15)


def test_new_device_after_two_sums_gets_twenty_companions():
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()

        def add_group(companion_count):
            companions = election.add_devices(companion_count, rtt_ms=70)
            return add_second_devices(election, [1000], rtt_ms=70) + companions

        for _ in range(2):
            expose_next_cluster(election, lambda: add_group(11))
        assert [1000 in voters for voters in list_summed_sets(election)] == [True, True]
        devices = add_group(12)
        election.world.run_for(100)
        wait_for_receipts(election, devices + election.add_devices(30, rtt_ms=70))
        [voters] = [item for item in list_summed_sets(election)[2:] if 1000 in item]
        assert len(voters) > 20


@pytest.mark.parametrize("proved_ballot_count", [0], indirect=True)
def test_new_devices_get_companions_after_aborts_beyond_the_coordinators_budget(election):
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


@pytest.mark.parametrize("proved_ballot_count", [0], indirect=True)
def test_no_sum_is_released_beyond_the_budget_until_its_roster_is_committed(election):
    record_messages(election, EvidenceStored, lambda item: item.is_complete)
    with (
        patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER),
        patch.object(ExposureProver, "submit_if_needed"),
    ):
        election.add_devices(100, spread_s=1, rtt_ms=70)
        election.world.run_for(5)
    assert len(election.get_state().open_clusters) >= 4
    assert 0 < sum(map(len, list_summed_sets(election))) <= 40
    election.wait_until(lambda: len(list_summed_sets(election)) >= 4, 5, "sums")


def test_member_who_never_dealt_is_not_exposed_by_a_stalled_release(election):
    election.add_devices(1, vanish_at=BEFORE_DEAL, rtt_ms=70)
    dealers = election.add_devices(14, vanish_at=BEFORE_RELEASE, rtt_ms=70)
    election.wait_until(lambda: election.get_state().abort_count, 300, "abort")
    assert election.list_exposed_voters() == [device.row.voter_index for device in dealers]
    assert list_roster_sizes(election) == [15]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K19: a recovery drops the only record of a sum"
)
def test_second_devices_get_companions_after_a_recovery_dropped_their_sum():
    with MaliciousElection(0, 5, [], []) as election:
        operators = Operators(election)
        election.wait_until_open()
        backups = {host: host.disk.create_snapshot() for host in election.world.hosts}
        wait_for_receipts(election, election.add_devices(11, rtt_ms=70))
        [dropped_voters] = list_summed_sets(election)
        for host, backup in backups.items():
            election.crash_server(host.index)
            host.restore_disk(backup)
        operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 300, "recovery")
        devices = add_second_devices(election, sorted(dropped_voters)[1:], rtt_ms=70)
        election.wait_for_devices(devices)
        # The difference of the two sums would be the first voter's ballot.
        assert list_summed_sets(election) == [dropped_voters]


def test_monitor_requires_a_device_to_state_its_own_sums():
    with (
        SimulatedElection(0, 5) as election,
        patch("ruvera.protocol.device.is_exposed_by", lambda *_: False),
    ):
        election.wait_until_open()
        election.world.conditions.max_fsync_s = 0.1
        misbehaviors.abort_released_cluster(election)
        election.add_devices(22)
        election.world.run_for(15)
        with pytest.raises(ViolationError, match="states the exposure count 0"):
            wait_for_receipts(election, election.add_devices(160, spread_s=1))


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
        election.wait_for_devices(election.devices)
        finish_election(election, timeout_s=120)
        assert sum(election.get_state().counts) == sum(map(len, list_summed_sets(election))) == 22


def test_second_device_shows_the_receipt_whenever_its_voter_casts_during_the_look_up():
    with SimulatedElection(0, 9) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(24))
        devices = [
            election.add_devices(1, voter_index=voter, rtt_ms=70, reading_s=0.05 * voter)[0]
            for voter in range(24)
        ]
        wait_for_receipts(election, devices, timeout_s=10)
