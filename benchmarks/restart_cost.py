"""Measures a real server process with a large roll and ledger, from its start up to `/readyz`.

The server has its share of the evidence and of the fragments. It has no peers, but
takes them for live after its replay, so the time excludes the rejoin's round trips.
It needs Linux.

Run from the repository root: python -m benchmarks.restart_cost
"""

import asyncio
import logging
import os
import ssl
import sys
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from time import monotonic

import aiohttp
import click
import uvloop
from msgspec.structs import replace

from benchmarks.large_ledger import ACCEPTED, CLUSTER_SIZE, append_clusters, create_filler_evidence
from benchmarks.peak_memory import read_anonymous_bytes
from ruvera.consensus.log import Log
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore
from ruvera.election.entries import encode_entry
from ruvera.election.identity import save_identity
from ruvera.election.manifest import load_manifest
from ruvera.election.parallel import split_into_batches
from ruvera.election.roll import Roll
from ruvera.election.segment_entries import SegmentEncoded, compute_segment_digest
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.evidence.holders import HolderDirectory
from ruvera.node.evidence.scan_cursor import (
    SEGMENT_CURSOR_KEY,
    SUBTOTAL_CURSOR_KEY,
    WRITE_INTERVALS,
    ScanCursor,
)
from ruvera.node.evidence.segment_schedule import compute_block_size
from ruvera.protocol.evidence import Evidence
from ruvera.protocol.evidence_table import build_evidence_writes
from ruvera.protocol.fragment_table import build_fragment_write
from ruvera.protocol.fragments import ErasureCode
from ruvera.runtime import Put
from ruvera.server.storage import initialize_data_directory, open_storage
from ruvera.simulator.processes import reserve_port
from ruvera.trustee.ledger_copy import wait_for_callback
from tests.support.elections import ELECTION_ID, HOST, TestElection, create_test_election
from tests.support.ledgers import LedgerBuilder, open_ledger, sign_as_servers

SERVER_INDEX = 0
PROBE_INTERVAL_S = 0.05
OBSERVATION_S = 3
START_TIMEOUT_S = 120


def append_segment(ledger: LedgerBuilder, cluster_ids: list[bytes]) -> Put:
    """Append the segment of the last subtotals, and return the write of this server's fragment."""
    manifest, code = ledger.manifest, ErasureCode(ledger.manifest)
    parts = map(create_filler_evidence, cluster_ids)
    encoding = code.encode_segment([Evidence(item.draft, item.completion) for item in parts], 0)
    first_ordinal = len(ledger.state.subtotal_indexes) - len(cluster_ids)
    entry = SegmentEncoded(b"", first_ordinal, len(cluster_ids), (), encoding.root)
    digest = compute_segment_digest(manifest.digest, entry)
    attestations = sign_as_servers(ledger.election, digest, range(manifest.fault_limit + 1))
    ledger.append_payload(encode_entry(replace(entry, attestations=attestations)), ACCEPTED)
    return build_fragment_write(encoding.root, encoding.fragments[SERVER_INDEX])


def commit_new_entries(ledger: LedgerBuilder, log: Log) -> None:
    """Store the entries of `ledger` that `log` lacks."""
    log.append_records([LogRecord(1, *pair) for pair in ledger.log[log.size :]])
    log.commit(ledger.create_checkpoint())
    log.save_checkpoint()


async def write_data_directory(
    ledger: LedgerBuilder, directory: Path, cluster_count: int, is_finished: bool
) -> None:
    """Store `cluster_count` clusters as server SERVER_INDEX would, with the oldest cursors."""
    manifest, holders = ledger.manifest, HolderDirectory(ledger.manifest)
    initialize_data_directory(directory, manifest)
    machine = ElectionMachine(manifest, ledger.election.identities[SERVER_INDEX].signing_key.seed)
    with open_storage(directory, manifest) as storage:
        log = Log(manifest, LedgerStore(storage), machine)
        subtotals = append_clusters(ledger, cluster_count)
        for block in split_into_batches(subtotals, compute_block_size(manifest)):
            writes = [append_segment(ledger, [entry.subtotal.cluster_id for entry in block])]
            for entry in block:
                if SERVER_INDEX in holders.list_holders(entry):
                    item = create_filler_evidence(entry.subtotal.cluster_id)
                    writes += build_evidence_writes(item.cluster_id, item.draft, item.completion)
            commit_new_entries(ledger, log)
            await wait_for_callback(partial(storage.write, writes))
        if is_finished:
            ledger.close_election()
            ledger.decrypt_total()
            commit_new_entries(ledger, log)
        state = ledger.state
        counts = {
            SUBTOTAL_CURSOR_KEY: len(state.subtotal_indexes),
            SEGMENT_CURSOR_KEY: len(state.segments.ledger_indexes),
        }
        for key, count in counts.items():
            ScanCursor(storage, key).record_count(state, count - WRITE_INTERVALS[key])
        await wait_for_callback(partial(storage.write, []))


def build_directories(
    directory: Path, ports: list[int], roll_size: int, ballot_count: int, is_finished: bool = False
) -> None:
    """Write the election, key and data directories."""
    port_pairs = list(zip(ports[::2], ports[1::2], strict=True))
    election, rng = create_test_election(len(port_pairs), 1, ports=port_pairs), Random(0)
    roll = Roll.from_public_keys((rng.randbytes(32) for _ in range(roll_size)), ELECTION_ID)
    manifest = replace(election.manifest, roll_size=roll.size, roll_root=roll.root)
    election = TestElection(manifest, roll, election.identities, ())
    election.write(directory / "election")
    save_identity(election.identities[SERVER_INDEX], directory / "keys")
    ledger, cluster_count = open_ledger(election), ballot_count // CLUSTER_SIZE
    uvloop.run(write_data_directory(ledger, directory / "data", cluster_count, is_finished))


def evict_cached_pages(directory: Path) -> None:
    """Drop the files in `directory` from the page cache, as a reboot does."""
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as stream:
            os.fsync(stream.fileno())
            os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_cpu_time_s(process_id: int) -> float:
    """Return the CPU time of the main thread of `process_id`."""
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


async def measure_start(directory: Path) -> str:
    """Start the server, poll it until after its readiness, and return the measurements."""
    server = load_manifest(directory / "election").servers[SERVER_INDEX]
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cadata=server.certificate))
    options = [f"--{name}={directory / name}" for name in ("election", "keys", "data")]
    command = ["-m", "benchmarks.solitary_server", f"--listen={HOST}", "--log-level=error"]
    start_s = monotonic()
    process = await asyncio.create_subprocess_exec(sys.executable, *command, *options)
    end_s, times, peak_bytes, max_stall_s = start_s + START_TIMEOUT_S, {}, 0, 0.0
    try:
        async with aiohttp.ClientSession(
            f"https://{HOST}:{server.port}", connector=connector
        ) as http:
            while (request_s := monotonic()) < end_s and process.returncode is None:
                peak_bytes = max(peak_bytes, read_anonymous_bytes(process.pid))
                with suppress(aiohttp.ClientConnectionError):
                    async with http.get("/readyz") as response:
                        is_restoring = "restoring" in await response.text()
                    max_stall_s = max(max_stall_s, monotonic() - request_s)
                    phase = "ready" if response.ok else "replayed" if is_restoring else "listening"
                    if phase not in times:
                        cpu_s = read_cpu_time_s(process.pid)
                        times[phase] = f"{phase} {monotonic() - start_s:.1f} s (CPU {cpu_s:.1f})"
                        end_s = monotonic() + OBSERVATION_S if response.ok else end_s
                await asyncio.sleep(PROBE_INTERVAL_S)
    finally:
        if process.returncode is None:
            process.terminate()
    if await process.wait() or "ready" not in times:
        raise click.ClickException(f"the server was not ready; exit status {process.returncode}")
    return (
        f"{', '.join(times.values())}; slowest response {max_stall_s:.3f} s; "
        f"peak memory without mapped files {peak_bytes // 10**6} MB"
    )


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--roll-size", default=10_000_000, show_default=True)
@click.option("--ballots", "ballot_count", default=3_000_000, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--directory", type=Path, help="Keeps the directories, and reuses them if it exists.")
def run_benchmark(
    server_count: int, roll_size: int, ballot_count: int, repeat_count: int, directory: Path | None
) -> None:
    """Build the directories, then alternate restarts with a warm and a cold page cache."""
    logging.disable(logging.WARNING)
    with ExitStack() as stack:
        directory = directory or Path(stack.enter_context(TemporaryDirectory())) / "server"
        if not directory.exists():
            sockets = [stack.enter_context(reserve_port(HOST)) for _ in range(2 * server_count)]
            ports = [item.getsockname()[1] for item in sockets]
            build_directories(directory, ports, roll_size, ballot_count)
            click.echo(f"first start: {uvloop.run(measure_start(directory))}")
        for _ in range(repeat_count):
            click.echo(f"restart: {uvloop.run(measure_start(directory))}")
            evict_cached_pages(directory)
            click.echo(f"with a cold page cache: {uvloop.run(measure_start(directory))}")


if __name__ == "__main__":
    run_benchmark()
