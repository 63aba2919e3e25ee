"""Voters who cast again on a device that has none of their first device's state."""

from unittest.mock import patch

import pytest

from ruvera.election.entries import RosterRecorded
from ruvera.node.coordinator.roster_recorder import RosterRecorder
from ruvera.node.lobby.placement import Placement
from tests.simulation import misbehaviors
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import finish_election, wait_for_receipts
from tests.simulation.test_malicious_servers import FOLLOWER, create_election
from tests.simulation.violations import ViolationError
from tests.support.malicious_server import ServerAttack


def add_second_devices(election, voters, **columns):
    return [election.add_devices(1, voter_index=voter, **columns)[0] for voter in sorted(voters)]


def list_summed_sets(election):
    clusters = election.privacy.clusters.values()
    return [cluster.certified_voters for cluster in clusters if cluster.is_sum_available]


def run_stalls_beyond_the_budget(has_forked=False):
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.ledger.has_forked = has_forked
        election.wait_until_open()
        with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
            devices = election.add_devices(100, spread_s=3)
            election.world.run_for(10)
        election.silence_devices(devices)
        election.wait_until(lambda: not election.get_state().open_clusters, 200, "aborts")
        voters = frozenset().union(*list_summed_sets(election))
        add_second_devices(election, voters)
        election.world.run_for(10)
        assert len(voters) >= 60 and set(map(election.get_state().get_exposure_count, voters)) == {
            1
        }


def test_ledger_counts_real_exposures_beyond_the_budget_of_their_coordinator():
    run_stalls_beyond_the_budget()


@pytest.mark.parametrize("has_forked", [False, True])
def test_monitor_counts_the_sums_of_other_devices_on_the_same_branch(has_forked):
    with patch.object(RosterRecorder, "start"), pytest.raises(ViolationError, match="a set has"):
        run_stalls_beyond_the_budget(has_forked)


def test_timely_clusters_record_no_roster():
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(200, spread_s=2, rtt_ms=70))
        assert RosterRecorded not in {type(entry) for _, entry, _ in election.ledger.entries}


def test_monitor_requires_a_device_to_state_its_own_sums_although_the_ledger_counts_them():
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


def test_only_one_total_is_decrypted_if_a_fork_separates_the_devices_of_voters():
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        heal_fork = election.fork_ledger({2, 3})
        election.world.run_for(5)
        election.unreachable_servers = {0, 1, 4}
        wait_for_receipts(election, election.add_devices(22))
        election.unreachable_servers = {0, 2, 3}
        wait_for_receipts(election, add_second_devices(election, range(21)))
        assert sum(map(len, list_summed_sets(election))) == 22 + 21
        heal_fork()
        finish_election(election, timeout_s=120)
        assert election.ledger.has_forked and sum(election.get_state().counts) in (21, 22)
