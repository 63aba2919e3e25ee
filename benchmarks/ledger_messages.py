"""Counts the ledger's messages, bytes and writes, with each optimization disabled in turn.

The replicas run in virtual time, so the figures are the same on any machine. From SATURATION_RATE
on, delays within a region and fsync times are stretched to model nearly saturated event loops.
Latency is from an entry's submission to its commit on the server that submitted it.

Run from the repository root: python -m benchmarks.ledger_messages
"""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from itertools import product
from math import inf
from statistics import quantiles
from unittest.mock import patch

import click

from benchmarks.virtual_replay import REGION_ROUND_TRIPS_MS
from ruvera.serialization import Record, encode
from tests.simulation.harness.world import Disk
from tests.support.replicas import Server, start_cluster

DURATION_S = 6.0
PAYLOAD_SIZE = 750
SATURATION_RATE = 400
VARIANTS = {
    "all-enabled": None,
    "no-pacing": ("pacing.MAX_ROUND_INTERVAL_S", 0),
    "no-certificate-wait": ("leader.CERTIFICATE_WAIT_S", 0),
    "no-passive-servers": ("leader.FULL_ROUND_INTERVAL_S", 0),
    "no-deferred-submissions": ("submissions.MIN_ROUND_ENTRIES_TO_DEFER", inf),
    "no-longer-relay-batches": ("relay.FLUSH_DELAY_PER_ENTRY_S", 0),
    "no-longer-fetch-delay": ("catch_up.REORDER_DELAY_PER_ENTRY_S", 0),
}


def apply_variant(name: str) -> AbstractContextManager:
    """Return a context in which the ledger's constants are those of `VARIANTS[name]`."""
    variant = VARIANTS[name]
    return patch(f"ruvera.consensus.{variant[0]}", variant[1]) if variant else nullcontext()


def measure_variant(server_count: int, case: tuple[int, str, int]) -> str:
    """Return one line of figures for `case`: entries a second, a variant's name and a seed."""
    entries_per_s, name, seed = case
    with apply_variant(name):
        cluster = start_cluster(server_count, seed)
    world, leader, counts = cluster.world, cluster.find_leader(), Counter()
    world.conditions.jitter_fraction = 0.05
    if entries_per_s >= SATURATION_RATE:
        world.conditions.local_delay_s, world.conditions.jitter_fraction = 0.02, 3.0
        world.conditions.max_fsync_s = 0.03
    pending_times_s, latencies_s = {}, []
    commit, write = Server.commit, Disk.write

    def count_message(sender: int, receiver: int, message: Record) -> bool:
        round_trips_ms = REGION_ROUND_TRIPS_MS[world.hosts[sender].region]
        world.conditions.remote_delay_s = round_trips_ms[world.hosts[receiver].region] / 2000
        if sender != receiver:
            size = len(encode(message))
            counts.update(messages=1, bytes=size, leader_bytes=size * (sender == leader))
            counts.update(leader_sent=sender == leader, leader_received=receiver == leader)
        return True

    def time_commit(server: Server, size: int) -> None:
        for payload, _ in server.entries[server.committed_size : size]:
            if start_s := pending_times_s.pop((server.index, payload), None):
                latencies_s.append(world.now_s - start_s)
        commit(server, size)

    def count_write(*arguments: object) -> None:
        counts.update(writes=1)
        write(*arguments)

    world.message_filters.append(count_message)
    with (
        apply_variant(name),
        patch.object(Server, "commit", time_commit),
        patch.object(Disk, "write", count_write),
    ):
        for _ in range(int(DURATION_S * entries_per_s)):
            payload = cluster.create_payload().ljust(PAYLOAD_SIZE)
            server = world.rng.randrange(server_count)
            pending_times_s[server, payload] = world.now_s
            cluster.get_replica(server).submit(payload)
            world.run_for(1 / entries_per_s)
        rates = {key: count / DURATION_S for key, count in counts.items()}
        world.run_until(lambda: not pending_times_s, 5)
    percentiles_s = quantiles(latencies_s, n=100, method="inclusive")
    return (
        f"{entries_per_s}/s {name} seed {seed}: a mean server sends "
        f"{rates['messages'] / server_count:.1f} messages/s "
        f"({rates['bytes'] / server_count / 1e3:.0f} KB/s) and writes "
        f"{rates['writes'] / server_count:.1f} times/s; the leader receives "
        f"{rates['leader_received']:.0f} and sends {rates['leader_sent']:.0f} "
        f"({rates['leader_bytes'] / 1e6:.2f} MB/s); "
        f"p50 {percentiles_s[49] * 1000:.0f} ms, p99 {percentiles_s[98] * 1000:.0f} ms"
    )


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--rate", "rates", multiple=True, default=(60, 530), show_default=True)
@click.option("--variant", "names", multiple=True, type=click.Choice(list(VARIANTS)))
@click.option("--seeds", "seed_count", default=3, show_default=True)
@click.option("--processes", "process_count", default=4, show_default=True)
def run_benchmark(
    server_count: int,
    rates: tuple[int, ...],
    names: tuple[str, ...],
    seed_count: int,
    process_count: int,
) -> None:
    """Measure each variant. A run fails unless every entry commits."""
    cases = product(rates, names or VARIANTS, range(seed_count))
    with ProcessPoolExecutor(process_count) as executor:
        for line in executor.map(partial(measure_variant, server_count), cases):
            click.echo(line)


if __name__ == "__main__":
    run_benchmark()
