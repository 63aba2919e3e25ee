"""Measures a real server process with a large roll and ledger: start, longest stall and memory.

The server is one of 200, whose other ports are bound but closed. So the start ends with the replay,
and excludes finding a quorum and the scan of the evidence. It needs Linux.

Run from the repository root: python -m benchmarks.restart_cost
"""

import asyncio
import logging
import ssl
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from time import monotonic

import aiohttp
import click
import uvloop
from msgspec.structs import replace

from benchmarks import entry_cost
from benchmarks.peak_memory import read_anonymous_bytes
from ruvera.election.identity import save_identity
from ruvera.election.roll import Roll
from ruvera.election.verified_roll import ROLL_DIGEST_FILE
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.simulator.processes import reserve_port
from tests.support.elections import ELECTION_ID, HOST, TestElection, create_test_election
from tests.support.ledgers import open_ledger

SERVER_INDEX = 1
ROUND_SIZE = 140
PROBE_INTERVAL_S = 0.02
OBSERVATION_S = 3
START_TIMEOUT_S = 120


def build_directories(
    directory: Path, ports: list[int], roll_size: int, cluster_count: int
) -> tuple[TestElection, int]:
    """Write the election, key and data directories. Return the election and its ballot count."""
    port_pairs = list(zip(ports[::2], ports[1::2], strict=True))
    election, rng = create_test_election(entry_cost.SERVER_COUNT, 1, ports=port_pairs), Random(0)
    roll = Roll.from_public_keys((rng.randbytes(32) for _ in range(roll_size)), ELECTION_ID)
    manifest = replace(election.manifest, roll_size=roll.size, roll_root=roll.root)
    election = TestElection(manifest, roll, election.identities, ())
    election.write(directory / "election")
    save_identity(election.identities[SERVER_INDEX], directory / "keys")
    ledger = open_ledger(election)
    payloads = entry_cost.generate_payloads(ledger, cluster_count, 5 * ROUND_SIZE)
    _, state = uvloop.run(entry_cost.follow_ledger(ledger, directory, payloads, ROUND_SIZE))
    return election, state.ballot_count


def read_cpu_time_s(process_id: int) -> float:
    """Return the CPU time of the main thread of `process_id`."""
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


async def measure_start(election: TestElection, directory: Path) -> str:
    """Start the server, poll it until after its replay, and return the measurements."""
    url = f"https://{HOST}:{election.manifest.servers[SERVER_INDEX].port}"
    context = ssl.create_default_context(cadata=election.identities[SERVER_INDEX].certificate)
    options = [f"--{name}={directory / name}" for name in ("election", "keys", "data")]
    command = ["-m", "ruvera", "server", f"--listen={HOST}", "--log-level=error", *options]
    start_s, process = monotonic(), await asyncio.create_subprocess_exec(sys.executable, *command)
    end_s, start_figures, peak_bytes, max_stall_s = start_s + START_TIMEOUT_S, "", 0, 0.0
    try:
        async with aiohttp.ClientSession(url, connector=aiohttp.TCPConnector(ssl=context)) as http:
            while (request_s := monotonic()) < end_s and process.returncode is None:
                peak_bytes = max(peak_bytes, read_anonymous_bytes(process.pid))
                with suppress(aiohttp.ClientConnectionError):
                    async with http.get("/v1/status") as response:
                        blockers = (await response.json())["blocker_details"]
                    max_stall_s = max(max_stall_s, monotonic() - request_s)
                    if not start_figures and blockers[0]["code"] != "catching_up":
                        cpu_s = read_cpu_time_s(process.pid)
                        start_figures = f"{monotonic() - start_s:.1f} s, {cpu_s:.1f} s of CPU time"
                        end_s = monotonic() + OBSERVATION_S
                await asyncio.sleep(PROBE_INTERVAL_S)
    finally:
        if process.returncode is None:
            process.terminate()
    if await process.wait() or not start_figures:
        raise click.ClickException(f"the server did not start; exit status {process.returncode}")
    return (
        f"{start_figures}; slowest response: {max_stall_s:.3f} s; "
        f"peak memory without mapped files: {peak_bytes // 10**6} MB"
    )


@click.command()
@click.option("--roll-size", default=10_000_000, show_default=True)
@click.option("--clusters", "cluster_count", default=148_000, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def run_benchmark(roll_size: int, cluster_count: int, repeat_count: int) -> None:
    """Build the directories, then alternate starts without and with the roll's cached digest."""
    logging.disable(logging.WARNING)
    reduce_collection_pauses()
    with TemporaryDirectory(prefix="ruvera-") as name, ExitStack() as stack:
        directory, port_count = Path(name), 2 * entry_cost.SERVER_COUNT
        sockets = [stack.enter_context(reserve_port(HOST)) for _ in range(port_count)]
        ports = [item.getsockname()[1] for item in sockets]
        election, ballot_count = build_directories(directory, ports, roll_size, cluster_count)
        click.echo(f"{roll_size:,} members, {ballot_count:,} ballots")
        for _ in range(repeat_count):
            (directory / "keys" / ROLL_DIGEST_FILE).unlink(missing_ok=True)
            for label in ("start without the roll's digest", "restart"):
                click.echo(f"{label}: {uvloop.run(measure_start(election, directory))}")


if __name__ == "__main__":
    run_benchmark()
