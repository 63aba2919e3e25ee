"""Times a cold start and a wiped server's catch-up on a whole election's ledger.

Run from the repository root: python -m benchmarks.ledger_catch_up
"""

import asyncio
import shutil
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic, process_time

import click

from benchmarks.replica_processes import Worker, start_workers, wait_until
from benchmarks.state_machine import build_ledger
from ruvera.consensus.log import CHECKPOINT_INTERVAL_ENTRIES, Log
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore, Metadata
from ruvera.ledger.machine import ElectionMachine
from ruvera.server.database import Database
from ruvera.server.storage import GroupCommitStorage
from tests.support.ledgers import LedgerBuilder, sign_checkpoint

SERVER_COUNT = 5
# Server 4 shares a region with server 0. Server 3 is alone, 30 to 90 ms from the others.
WIPED_SERVERS = {"peer in its region": 4, "no peer in its region": 3}

_running_replica = ExitStack()


async def write_ledger(ledger: LedgerBuilder, data_directory: Path) -> None:
    """Store `ledger` as a server would have."""
    manifest = ledger.manifest
    with (
        closing(Database(data_directory, manifest.digest)) as database,
        closing(GroupCommitStorage(database)) as storage,
    ):
        store = LedgerStore(storage)
        store.write_metadata(Metadata(manifest.digest, term=1, has_data=True))
        log = Log(manifest, store, ElectionMachine(manifest))
        while entries := ledger.log[log.size : log.size + CHECKPOINT_INTERVAL_ENTRIES]:
            log.append_records([LogRecord(1, *entry) for entry in entries])
            log.commit(sign_checkpoint(ledger.election, 1, log.size, log.get_root(log.size)))
            is_durable = asyncio.Event()
            store.call_when_durable(is_durable.set)
            await is_durable.wait()


async def restart_server(
    source_directory: Path | None, expected_counts: tuple[int, ...], worker: Worker
) -> tuple[float, float]:
    """Restart on a copy of `source_directory`, or empty. Return wall and CPU seconds until live."""
    _running_replica.close()
    data_directory = worker.directory / "data"
    if data_directory.exists():
        shutil.rmtree(data_directory)
    if source_directory is not None:
        shutil.copytree(source_directory, data_directory)
    start_s, start_cpu_s = monotonic(), process_time()
    machine = ElectionMachine(worker.election.manifest)
    replica = _running_replica.enter_context(worker.run_replica(data_directory, machine))
    await wait_until(lambda: replica.is_live, 300)
    if machine.committed.counts != expected_counts:
        raise RuntimeError(f"counts are {machine.committed.counts}, expected {expected_counts}")
    return monotonic() - start_s, process_time() - start_cpu_s


async def wipe_server(
    index: int, expected_counts: tuple[int, ...], worker: Worker
) -> tuple[float, float] | None:
    """Restart only server `index`, with an empty data directory."""
    return await restart_server(None, expected_counts, worker) if worker.index == index else None


@click.command()
@click.option("--subtotals", "subtotal_count", default=80_000, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def run_benchmark(subtotal_count: int, repeat_count: int) -> None:
    """Build one ledger, and check the tally after each restart."""
    ledger = build_ledger(SERVER_COUNT, subtotal_count, option_count=2)
    counts = ledger.state.counts
    byte_count = sum(len(payload) for payload, _ in ledger.log)
    click.echo(f"{len(ledger.log)} entries, {byte_count / 1e6:.1f} MB")
    with TemporaryDirectory(prefix="ruvera-ledger-") as directory:
        asyncio.run(write_ledger(ledger, Path(directory)))
        with start_workers(ledger.election) as run_task:
            for _ in range(repeat_count):
                wall_s, cpu_s = max(run_task(partial(restart_server, Path(directory), counts)))
                click.echo(f"cold start: {wall_s:.1f} s, CPU {cpu_s:.1f} s")
                for label, index in WIPED_SERVERS.items():
                    wall_s, cpu_s = run_task(partial(wipe_server, index, counts))[index]
                    click.echo(f"wiped server, {label}: {wall_s:.1f} s, CPU {cpu_s:.1f} s")


if __name__ == "__main__":
    run_benchmark()
