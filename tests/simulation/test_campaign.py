"""The resumable runner of seeds."""

import pytest

from tests.simulation.campaign import VARIANTS, format_summary, read_results, run_missing_seeds
from tests.simulation.run import SCENARIOS, run_seed

SPARSE_SEED = next(index for index, item in enumerate(VARIANTS) if item.scenario_name == "sparse")


def test_variants_have_every_scenario():
    assert {variant.scenario_name for variant in VARIANTS} == set(SCENARIOS)


def test_repeated_run_skips_finished_seeds_and_keeps_their_failures(tmp_path):
    results_path = tmp_path / "results.jsonl"
    results_path.write_text(
        f'{{"seed": {SPARSE_SEED}, "options": "--mirror", "failure": "P1", "statistics": {{}}}}\n'
    )
    run_missing_seeds(results_path, range(SPARSE_SEED, SPARSE_SEED + 2), process_count=1)
    results = read_results(results_path)
    assert [result["seed"] for result in results] == [SPARSE_SEED, SPARSE_SEED + 1]
    summary = format_summary(results)
    assert f"--first-seed {SPARSE_SEED} --mirror failed P1\n1 of 2 seeds failed" in summary


def test_postal_officer_enters_paper_ballots_with_several_questions():
    report = run_seed(41_000_078, scenario_name="trustees", ballot_name="bounded")
    assert report.failure is None and report.statistics["entry.PaperCounted.accepted"] == 1


@pytest.mark.parametrize("seed", [43_002_598, 44_000_086])
def test_seed_with_a_recovery_without_the_trustees_has_no_violation(seed):
    """These seeds once had a set that could not return, which test_excuses.py builds directly."""
    report = run_seed(seed, scenario_name="trustees")
    assert report.failure is None and report.statistics["fault.without_trustees"]
