"""The quick set of seeds. `python -m tests.simulation.run` runs any number of them."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.harness import sparse_election
from tests.simulation.harness.random_election import create_election, run_election
from tests.simulation.run import run_seed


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
    report = run_seed(seed, scenario_name="trustees")
    assert report.failure is None
    assert report.statistics["fault.recover_ledger"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K310: a restored set takes the reserve"
)
def test_fallback_depositors_are_counted_beside_a_restored_last_set() -> None:
    failure = run_seed(21, scenario_name="trustees").failure
    if failure is not None and "voters [2, 7] stayed, but are not counted" not in failure:
        pytest.fail(failure)
    assert failure is None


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
