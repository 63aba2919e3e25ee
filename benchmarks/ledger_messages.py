"""Counts the leader's messages under heavy load, with each of its optimizations disabled in turn.

The replicas run in virtual time, so the figures are the same on any machine. Delays within a
region and fsync times are stretched to model servers whose event loops are nearly saturated.

Run from the repository root: python -m benchmarks.ledger_messages
"""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import product
from math import inf
from statistics import median
from unittest.mock import patch

import click

from ruvera.serialization import Record, encode
from tests.support.replicas import ReplicaCluster

DURATION_S = 6.0
PAYLOAD_SIZE = 750
VARIANTS = {
    "all enabled": nullcontext,
    "no submissions in acknowledgements": partial(
        patch, "ruvera.ledger.submissions.MIN_ROUND_ENTRIES_TO_DEFER", inf
    ),
    "no longer rounds": partial(patch, "ruvera.ledger.leader.ROUND_INTERVAL_PER_ENTRY_S", 0),
    "no longer relay batches": partial(patch, "ruvera.ledger.relay.FLUSH_DELAY_PER_ENTRY_S", 0),
    "no longer wait before a fetch": partial(
        patch, "ruvera.ledger.catch_up.REORDER_DELAY_PER_ENTRY_S", 0
    ),
}


def measure_variant(server_count: int, entries_per_s: int, case: tuple[str, int]) -> str:
    """Return one line of figures for `case`, the name of a variant and a seed."""
    name, seed = case
    cluster = ReplicaCluster(server_count, seed)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_live()
    world, leader, counts = cluster.world, cluster.find_leader(), Counter()
    world.conditions.local_delay_s, world.conditions.jitter_fraction = 0.02, 3.0
    world.conditions.max_fsync_s = 0.03

    def count_message(sender: int, receiver: int, message: Record) -> bool:
        if sender == leader != receiver:
            counts.update(sent=1, sent_bytes=len(encode(message)))
        counts.update(received=receiver == leader != sender, total=sender != receiver)
        return True

    world.message_filters.append(count_message)
    pending_times_s, latencies_s = {}, []
    with VARIANTS[name]():
        for _ in range(int(DURATION_S * entries_per_s)):
            payload = cluster.create_payload().ljust(PAYLOAD_SIZE)
            pending_times_s[payload] = world.now_s
            committed_count = len(cluster.committed)
            cluster.get_replica(world.rng.randrange(server_count)).submit(payload)
            world.run_for(1 / entries_per_s)
            for committed, _ in cluster.committed[committed_count:]:
                if committed in pending_times_s:
                    latencies_s.append(world.now_s - pending_times_s.pop(committed))
        rates = {key: count / DURATION_S for key, count in counts.items()}
        world.run_until(lambda: pending_times_s.keys() <= cluster.committed_indexes.keys(), 5)
    return (
        f"{name:36} seed {seed}: the leader receives {rates['received']:4.0f} messages/s and sends "
        f"{rates['sent']:3.0f} ({rates['sent_bytes'] / 1e6:.1f} MB/s); all servers send "
        f"{rates['total']:5.0f}; p50 commit {median(latencies_s):.2f} s"
    )


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--rate", "entries_per_s", default=530, show_default=True)
@click.option("--seeds", "seed_count", default=3, show_default=True)
def run_benchmark(server_count: int, entries_per_s: int, seed_count: int) -> None:
    """Measure each variant. A run fails unless every entry commits."""
    measure_case = partial(measure_variant, server_count, entries_per_s)
    with ProcessPoolExecutor() as executor:
        for line in executor.map(measure_case, product(VARIANTS, range(seed_count))):
            click.echo(line)


if __name__ == "__main__":
    run_benchmark()
