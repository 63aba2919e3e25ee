"""Measures the time and the CPU from the end of the grace to the result on every server.

The servers are simulated, so the elapsed time covers the network, fsync and timers but no CPU.
Run from the repository root: python -m benchmarks.closing
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from statistics import median
from time import process_time

import click

from ruvera.ledger.state import Phase
from tests.node.lifecycle_deployment import LifecycleDeployment

CLOSE_S = 30
GRACE_S = 3


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--round-trip-ms", default=160, show_default=True, help="Between regions.")
@click.option("--seed", default=0, show_default=True)
def run_benchmark(server_count: int, round_trip_ms: int, seed: int) -> None:
    """Run one election with one subtotal."""
    deployment = LifecycleDeployment(server_count, seed, close_s=CLOSE_S, grace_s=GRACE_S)
    deployment.world.conditions.remote_delay_s = round_trip_ms / 2000
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), yes_count=3)
    deployment.run_until_time(CLOSE_S + GRACE_S)
    cpu_times_s: Counter[int] = Counter()

    def measure_call(server_index: int, execute: Callable[..., None], *arguments: object) -> None:
        start_s = process_time()
        execute(*arguments)
        cpu_times_s[server_index] += process_time() - start_s

    for host in deployment.hosts:
        host.runtime.execute = partial(measure_call, host.index, host.runtime.execute)
    deployment.wait_for_phase(Phase.DECRYPTED)
    if deployment.get_distinct_counts() != {(7, 3)}:
        raise click.ClickException(
            f"counts are {deployment.get_distinct_counts()}, expected (7, 3)"
        )
    click.echo(f"Result on every server after {deployment.world.now_s - CLOSE_S - GRACE_S:.2f} s")
    times_s = cpu_times_s.values()
    click.echo(f"CPU of a server: median {median(times_s):.3f} s, maximum {max(times_s):.3f} s")


if __name__ == "__main__":
    run_benchmark()
