"""The quick set of seeds. `python -m tests.simulation.run` runs any number of them."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.harness import random_trustee_attacks, sparse_election
from tests.simulation.harness.random_election import create_election, run_election
from tests.simulation.harness.uncounted_voters import classify_voters
from tests.simulation.run import run_seed

# One poll of the ledger, and the fetch of a deposit that it names.
TRUSTEE_LAG_S = 0.5


@pytest.mark.parametrize("seed", range(10))
def test_promises_hold_under_random_faults(seed: int) -> None:
    with create_election(seed) as election:
        run_election(election)
        assert election.fault_names
        assert sum(election.get_state().counts) >= 22


@pytest.mark.parametrize("seed", range(5))
def test_promises_hold_without_further_voters(seed: int) -> None:
    with sparse_election.create_election(seed) as election:
        sparse_election.run_election(election)
        assert election.fault_names and election.timely_voter_counts


@pytest.mark.parametrize("seed", [2, 5, 7])
def test_promises_hold_with_failing_trustees_and_recoveries(seed: int) -> None:
    with random_trustee_attacks.create_election(seed) as election:
        election.recovery_case = random_trustee_attacks.RecoveryCase.WITHOUT_TRUSTEES
        election.has_recovery = True
        random_trustee_attacks.run_election(election)
        assert "recover_ledger" in election.fault_names


@pytest.mark.parametrize("seed", [21, 9300208, 9300211])
def test_recovery_waits_for_stopped_trustees_and_drops_no_ballot_that_they_have(seed: int) -> None:
    with random_trustee_attacks.create_election(seed) as election:
        election.recovery_case = random_trustee_attacks.RecoveryCase.WITH_TRUSTEES
        election.has_recovery = election.restores_backups = True
        random_trustee_attacks.run_election(election)
        assert "restore_backups" in election.fault_names
        assert election.timely_voter_counts.keys() - {"dropped"} == {"counted"}
        # Every server's disk is lost, so only a deposit that a trustee has fetched can survive.
        outcomes, loss_s = classify_voters(election), election.ledger.recoveries[0].start_s
        for device in election.devices:
            if outcomes.get(device.row.voter_index) == "dropped":
                assert not device.has_receipt
                assert device.deposit_s is None or device.deposit_s >= loss_s - TRUSTEE_LAG_S


def test_set_is_restored_while_a_server_returns_to_the_dropped_branch() -> None:
    report = run_seed(9400032, scenario_name="trustees")
    assert report.failure is None
    assert report.statistics["entry.SetRestored.accepted"]


def test_seed_reproduces_in_a_process_with_another_hash_seed() -> None:
    process = subprocess.run(
        [sys.executable, "-m", "tests.simulation.run", "--first-seed", "12"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "12345"},
        capture_output=True,
        text=True,
        check=True,
        timeout=300,
    )
    expected_checksum = run_seed(12).trace_checksum
    assert f"0 of 1 seeds failed; trace checksum {expected_checksum:08x}" in process.stdout
