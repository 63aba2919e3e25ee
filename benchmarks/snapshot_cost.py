"""Measures a follower's restart, its longest stall during a snapshot, and its memory.

One process follows nearly the whole ledger. A fresh one then restarts from its data directory, and
follows enough further entries for a snapshot. Neither maps a roll file.

Run from the repository root: python -m benchmarks.snapshot_cost
"""

import asyncio
import logging
import multiprocessing
import re
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic, process_time

import click
import uvloop

from benchmarks import entry_cost
from ruvera.consensus.log import SNAPSHOT_INTERVAL_ENTRIES
from ruvera.consensus.startup.mode import StartupMode
from ruvera.server.garbage_collection import reduce_collection_pauses
from tests.support.ledgers import LedgerBuilder

ROUND_SIZE = 140
ROUND_INTERVAL_S = 0.01
PROBE_INTERVAL_S = 0.001


async def record_stalls(stalls_s: list[float]) -> None:
    """Append by how much each short sleep was late, until cancelled."""
    while True:
        start_s = monotonic()
        await asyncio.sleep(PROBE_INTERVAL_S)
        stalls_s.append(monotonic() - start_s - PROBE_INTERVAL_S)


async def restart_follower(ledger: LedgerBuilder, directory: Path, payloads: list[bytes]) -> str:
    """Restart from `directory`, follow `payloads`, and return the measurements."""
    start_s = process_time()
    with entry_cost.start_node(ledger.election, directory) as node:
        context, stalls_s = node.context.replica._context, []
        while not context.log.replay_slice():
            pass
        restart_s, context.mode = process_time() - start_s, StartupMode.READY
        probe = asyncio.create_task(record_stalls(stalls_s))
        await entry_cost.apply_rounds(node, payloads, ROUND_SIZE, ROUND_INTERVAL_S)
        await asyncio.sleep(1)
        probe.cancel()
        # The peak of `getrusage` would include the parent process.
        peak_kib = int(re.findall(r"VmHWM:\s+(\d+)", Path("/proc/self/status").read_text())[0])
        return (
            f"{node.context.state.ballot_count} ballots; restart: {restart_s:.2f} s of CPU time; "
            f"longest stall: {max(stalls_s):.3f} s; peak memory: {peak_kib * 1024 // 10**6} MB"
        )


def run_restart(roll_size: int, directory: Path, payloads: list[bytes]) -> str:
    """Run `restart_follower` in this process, which must be fresh."""
    logging.disable(logging.WARNING)
    reduce_collection_pauses()
    return uvloop.run(restart_follower(entry_cost.create_ledger(roll_size), directory, payloads))


@click.command()
@click.option("--roll-size", default=10_000_000, show_default=True)
@click.option("--clusters", "cluster_count", default=148_000, show_default=True)
def run_benchmark(roll_size: int, cluster_count: int) -> None:
    """Build one data directory, and restart from it."""
    logging.disable(logging.WARNING)
    reduce_collection_pauses()
    ledger = entry_cost.create_ledger(roll_size)
    payloads = entry_cost.generate_payloads(ledger, cluster_count, 5 * ROUND_SIZE)
    split_index = -SNAPSHOT_INTERVAL_ENTRIES
    context = multiprocessing.get_context("spawn")
    with TemporaryDirectory(prefix="ruvera-") as name, ProcessPoolExecutor(1, context) as pool:
        directory = Path(name)
        uvloop.run(entry_cost.follow_ledger(ledger, directory, payloads[:split_index], ROUND_SIZE))
        click.echo(pool.submit(run_restart, roll_size, directory, payloads[split_index:]).result())


if __name__ == "__main__":
    run_benchmark()
