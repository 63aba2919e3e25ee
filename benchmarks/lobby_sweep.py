"""Stranded voters and waits over seeded rates, stop times, bursts and outages, in virtual time.

Run from the repository root:

    python -m benchmarks.lobby_sweep --runs 121 poisson-20 burst
"""

import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from benchmarks.virtual_latency import compute_percentiles_s, memoize_verification
from tests.simulation.lobby_sweep import Pattern, run_pattern

PATTERNS = {
    str(pattern): pattern
    for pattern in (
        *(Pattern("poisson", rate) for rate in (6, 12, 20, 60, 200, 1400)),
        *(Pattern("bursty", rate) for rate in (20, 60, 200)),
        *(Pattern("poisson", rate, vanishing_share=0.03) for rate in (20, 200)),
        *map(Pattern, ("burst", "four_bursts", "outage", "small_vote")),
    )
}


def initialize_worker() -> None:
    """Skip repeated verifications, and the warnings of the injected outages."""
    memoize_verification()
    logging.disable(logging.WARNING)


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(PATTERNS)))
@click.option("--runs", "run_count", default=121, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--processes", "process_count", default=4, show_default=True)
def main(names: tuple[str, ...], run_count: int, first_seed: int, process_count: int) -> None:
    """Print one line for each pattern of NAMES, or for all patterns."""
    seeds = range(first_seed, first_seed + run_count)
    with ProcessPoolExecutor(process_count, initializer=initialize_worker) as pool:
        for name in names or PATTERNS:
            runs = list(pool.map(partial(run_pattern, PATTERNS[name]), seeds))
            losses = {
                seed: run.stranded_count
                for seed, run in enumerate(runs, first_seed)
                if run.stranded_count
            }
            waits_s = [wait_s for run in runs for wait_s in run.waits_s]
            click.echo(
                f"{name}: {len(losses)} of {run_count} runs strand voters (by seed: {losses}); "
                f"p50, p99 and longest wait {compute_percentiles_s(waits_s, 50, 99, 100)} s"
            )


if __name__ == "__main__":
    main()
