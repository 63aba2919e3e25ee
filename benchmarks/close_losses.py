"""How often timely voters are left uncounted at close: python -m benchmarks.close_losses.

Each seed is one election on virtual time, with traffic for the last minute and 3% dropouts.
"""

import logging
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import count_lost_voters, finish_election

SERVER_COUNT = 5
DURATION_S = 60
DROPOUT_PROBABILITY = 0.03


def run_seed(seed: int, voter_count: int, vanishing_share: float) -> Counter[str]:
    """Return the uncounted voters by cause."""
    logging.disable()
    with SimulatedElection(seed, SERVER_COUNT) as election:
        rng = election.rng
        election.wait_until_open()
        election.schedule_close(DURATION_S)
        for _ in range(voter_count):
            vanish_at = rng.random() if rng.random() < DROPOUT_PROBABILITY else None
            election.add_devices(1, DURATION_S, vanish_at=vanish_at, vote_again_after_s=20)
        election.world.run_for(rng.uniform(0, DURATION_S))
        election.silence_devices(election.devices[: round(vanishing_share * voter_count)])
        election.world.run_for(DURATION_S)
        finish_election(election)
        return count_lost_voters(election)


@click.command()
@click.option("--voters", "voter_count", default=200, help="Casts in the last minute.")
@click.option("--vanishing-share", default=0.0, help="Share of devices that vanish at once.")
@click.option("--seed-count", default=50)
@click.option("--processes", "process_count", default=4)
def main(voter_count: int, vanishing_share: float, seed_count: int, process_count: int) -> None:
    """Print the seeds that lose voters, for each permitted cause."""
    run = partial(run_seed, voter_count=voter_count, vanishing_share=vanishing_share)
    with ProcessPoolExecutor(process_count) as executor:
        losses = list(executor.map(run, range(seed_count)))
    for cause in ("too_few_voters", "exposure"):
        counts = {seed: loss[cause] for seed, loss in enumerate(losses) if loss[cause]}
        print(f"{cause}: {len(counts)} of {seed_count} elections; voters by seed: {counts}")


if __name__ == "__main__":
    main()
