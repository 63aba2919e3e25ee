"""Runs a range of seeds in a mix of all scenarios, and appends each outcome to a file at once.

`python -m tests.simulation.campaign results.jsonl --first-seed 0 --seed-count 3000 --processes 8`

A repeated command skips the seeds that the file already has. Use one file for each commit.
"""

import argparse
import json
import logging
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

from tests.simulation.run import run_seed


class Variant(NamedTuple):
    """The options of `tests.simulation.run` for one seed."""

    scenario_name: str
    ballot_name: str | None = None
    has_mirror: bool = False
    has_low_limits: bool = False

    def format_options(self) -> str:
        """Return the command-line options that reproduce a seed of this variant."""
        ballot_option = f" --ballot {self.ballot_name}" if self.ballot_name else ""
        flags = " --mirror" * self.has_mirror + " --low-limits" * self.has_low_limits
        return f"--scenario {self.scenario_name}{ballot_option}{flags}"


# The length is prime, so the variant is independent of a scenario's own uses of `seed % n`.
VARIANTS = (
    *[Variant("attacks")] * 6,
    *[Variant("trustees")] * 6,
    *[Variant("standing")] * 5,
    *[Variant("honest")] * 2,
    *[Variant("sparse")] * 2,
    Variant("attacks", "bounded"),
    Variant("standing", "bounded"),
    Variant("trustees", "bounded"),
    Variant("attacks", "reference"),
    Variant("standing", "reference"),
    Variant("attacks", has_mirror=True),
    Variant("honest", has_mirror=True),
    Variant("standing", has_mirror=True),
    *[Variant("standing", has_low_limits=True)] * 4,
    *[Variant("trustees", has_low_limits=True)] * 2,
    Variant("attacks", has_low_limits=True),
    Variant("honest", has_low_limits=True),
)


def run_variant(seed: int) -> dict:
    """Run `seed` in its variant, and return its line of the results file."""
    variant = VARIANTS[seed % len(VARIANTS)]
    report = run_seed(seed, **variant._asdict())
    return {"options": variant.format_options(), **report._asdict()}


def read_results(results_path: Path) -> list[dict]:
    """Return the outcomes in `results_path`, which need not exist."""
    if not results_path.exists():
        return []
    return [json.loads(line) for line in results_path.read_text().splitlines()]


def run_missing_seeds(results_path: Path, seeds: range, process_count: int) -> None:
    """Run each of `seeds` that `results_path` lacks, and append its outcome."""
    finished_seeds = {result["seed"] for result in read_results(results_path)}
    with ProcessPoolExecutor(process_count) as executor, results_path.open("a") as results_file:
        futures = [
            executor.submit(run_variant, seed) for seed in seeds if seed not in finished_seeds
        ]
        for future in as_completed(futures):
            print(json.dumps(future.result(), sort_keys=True), file=results_file, flush=True)


def format_summary(results: list[dict]) -> str:
    """Return the seeds of each variant, the outcomes of timely voters, and each failure."""
    variant_counts = Counter(result["options"] for result in results)
    totals = sum((Counter(result["statistics"]) for result in results), Counter())
    failures = [result for result in results if result["failure"] is not None]
    return "\n".join(
        [
            *(f"{count:6} {options}" for options, count in sorted(variant_counts.items())),
            *(
                f"{count:6} {name}"
                for name, count in sorted(totals.items())
                if name.startswith(("timely_voters.", "seeds_with."))
            ),
            *(
                f"--first-seed {result['seed']} {result['options']} failed {result['failure']}"
                for result in failures
            ),
            f"{len(failures)} of {len(results)} seeds failed; {totals['cpu_ms'] // 1000} CPU s",
        ]
    )


def main() -> int:
    """Run the missing seeds and print the whole file's summary. Return 1 if any seed failed."""
    parser = argparse.ArgumentParser(description="Run seeds of all scenarios, resumably.")
    parser.add_argument("results_path", type=Path, help="one JSON line for each finished seed")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=0, help="0 only prints the summary")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    logging.getLogger().addHandler(logging.NullHandler())
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    run_missing_seeds(options.results_path, seeds, options.processes)
    results = read_results(options.results_path)
    print(format_summary(results))
    return int(any(result["failure"] is not None for result in results))


if __name__ == "__main__":
    sys.exit(main())
