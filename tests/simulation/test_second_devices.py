"""Voters who cast again on a device that has none of their first device's state."""

from unittest.mock import patch

import pytest

from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import QUIET_PERIOD_S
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


def test_second_devices_are_counted_once_after_their_first_clusters_stalled():
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
            devices = election.add_devices(100, spread_s=3)
            election.world.run_for(10)
        election.silence_devices(devices)
        election.wait_until(lambda: not election.get_state().open_clusters, 200, "aborts")
        voters = frozenset().union(*list_summed_sets(election))
        wait_for_receipts(election, add_second_devices(election, voters))
        assert election.get_state().ballot_count == len(voters) >= 60


def test_monitor_requires_a_device_to_state_its_own_sums():
    with (
        SimulatedElection(0, 5) as election,
        patch("ruvera.protocol.device.is_exposed_by", lambda *_: False),
    ):
        election.wait_until_open()
        election.world.conditions.max_fsync_s = 0.1
        misbehaviors.abort_released_cluster(election)
        election.add_devices(22)
        with pytest.raises(ViolationError, match="states the exposure count 0"):
            election.world.run_for(15 + QUIET_PERIOD_S)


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
