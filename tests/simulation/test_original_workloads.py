"""Workloads that other tests no longer run, with the requirements of the present rules."""

from unittest.mock import patch

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.node.lobby.placement import Placement
from tests.simulation.harness.attack_scenarios import FOLLOWER, create_election
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.scenarios import (
    MissedConditionError,
    add_second_devices,
    assert_counted,
    expect_missed_condition,
    list_summed_sets,
)
from tests.simulation.harness.violations import ViolationError
from tests.support.malicious_server import ServerAttack


def test_second_devices_of_stalled_clusters_enter_no_peer_sum_and_are_counted():
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
            devices = election.add_devices(100, spread_s=3)
            election.world.run_for(10)
        election.silence_devices(devices)
        election.wait_until(lambda: not election.get_state().open_clusters, 200, "aborts")
        stalled_sets = list_summed_sets(election)
        voters = frozenset().union(*stalled_sets)
        later_devices = election.add_devices(300, spread_s=30)
        assert_counted(election, add_second_devices(election, voters) + later_devices)
        assert len(voters) >= 60
        assert voters.isdisjoint(
            frozenset().union(*list_summed_sets(election)[len(stalled_sets) :])
        )


@pytest.mark.parametrize(
    "has_honest_holder",
    [pytest.param(False, marks=expect_missed_condition("K850: a member misses the roster")), True],
)
def test_silent_server_blocks_a_recovery_only_if_no_other_has_the_commits(has_honest_holder):
    with create_election(FOLLOWER) as election:
        operators, hosts = Operators(election), election.list_honest_hosts()
        election.wait_until_open()
        election.world.run_for(5)
        backups = {host: host.disk.create_snapshot() for host in hosts[has_honest_holder:]}
        wait_for_receipts(election, election.add_devices(20))
        election.world.run_for(5)
        election.world.isolate_servers([FOLLOWER])
        for host in hosts:
            election.crash_server(host.index)
            if host in backups:
                host.restore_disk(backups[host])
            record_recovery_consent(host.disk, election.manifest, are_trustees_waived=True)
        election.ledger.start_recovery()
        for host in hosts:
            host.start()
        if not has_honest_holder:
            election.world.run_for(100)
            for node in election.list_honest_nodes():
                blocker = node.context.replica.describe_blocker()
                assert f"Start {election.manifest.servers[FOLLOWER].name} or" in blocker
                assert "--discard-unavailable-commits" in blocker
            operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 30, "recovery")
        assert election.get_state().ballot_count == 20 * has_honest_holder
        devices, receipt_error = election.add_devices(20), None
        try:
            wait_for_receipts(election, devices)
        except ViolationError as error:
            if "got deposited; expected a receipt" not in str(error):
                raise
            receipt_error = error
        finish_election(election, timeout_s=300)
        if receipt_error:
            raise MissedConditionError from receipt_error
