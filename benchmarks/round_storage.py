"""Measures the CPU time and the latency of storing a round, and the time to open the result.

Each round has `--round-size` entries and the lock of 200 servers, and runs on the production event
loop, worker thread and files. All records are read back and compared afterwards.

Run from the repository root: python -m benchmarks.round_storage
"""

import asyncio
import os
from contextlib import closing
from pathlib import Path
from statistics import quantiles
from tempfile import TemporaryDirectory
from time import perf_counter, process_time

import click
import uvloop

from ruvera.consensus.messages import Lock, LogRecord
from ruvera.consensus.store import LedgerStore, StoredLock
from ruvera.election.checkpoint import Checkpoint, QuorumKind
from ruvera.server.database import Database
from ruvera.server.storage import GroupCommitStorage

DIGEST = bytes(32)
SIGNATURE_BYTES = 103 * 66
PAYLOAD_BYTES = (200, 1100)  # A reservation and a subtotal.


async def write_rounds(
    directory: Path, records: list[LogRecord], round_count: int, interval_s: float
) -> None:
    """Store `records` in each of `round_count` rounds, and print the costs."""
    latencies_s = []
    with (
        closing(Database(directory, DIGEST)) as database,
        closing(GroupCommitStorage(database)) as storage,
    ):
        store, signatures = LedgerStore(storage), os.urandom(SIGNATURE_BYTES + round_count)
        started_cpu_s = process_time()
        for index in range(round_count):
            started_s, is_durable, size = perf_counter(), asyncio.Event(), index * len(records)
            signed = signatures[index : index + SIGNATURE_BYTES]
            certificate = Checkpoint(1, size, DIGEST, signed, QuorumKind.MEMBERS, size, DIGEST)
            store.write_records(size, records, is_durable.set)
            store.write_lock(StoredLock(Lock(1, size, DIGEST, certificate)))
            store.flush_writes()
            await is_durable.wait()
            latencies_s.append(perf_counter() - started_s)
            await asyncio.sleep(interval_s)
        cpu_ms = (process_time() - started_cpu_s) / round_count * 1000
    percentiles_s = quantiles(latencies_s, n=100)
    click.echo(
        f"a round: {cpu_ms:.3f} ms of CPU, p50 {percentiles_s[49] * 1000:.2f} ms, "
        f"p99 {percentiles_s[98] * 1000:.2f} ms; ",
        nl=False,
    )


@click.command()
@click.option("--rounds", "round_count", default=500, show_default=True)
@click.option("--round-size", default=6, show_default=True, help="Entries; 6 at 40,000 a minute.")
@click.option("--interval-s", default=0.02, show_default=True, help="Idle time after each round.")
def run_benchmark(round_count: int, round_size: int, interval_s: float) -> None:
    """Write the rounds into a temporary directory, then open and read it."""
    records = [
        LogRecord(1, os.urandom(PAYLOAD_BYTES[index % 2]), b"a") for index in range(round_size)
    ]
    with TemporaryDirectory(prefix="ruvera-rounds-") as name:
        uvloop.run(write_rounds(Path(name), records, round_count, interval_s))
        started_s = perf_counter()
        with closing(Database(Path(name), DIGEST)) as database:
            opened_s, store = perf_counter(), LedgerStore(database)
            for index in range(round_count):
                if store.read_records(index * round_size, round_size) != records:
                    raise click.ClickException(f"round {index} was not stored")
            read_s = perf_counter() - opened_s
        megabytes = sum(path.stat().st_size for path in Path(name).iterdir()) / 1e6
    click.echo(f"open {opened_s - started_s:.3f} s, read {read_s:.3f} s, {megabytes:.1f} MB")


if __name__ == "__main__":
    run_benchmark()
