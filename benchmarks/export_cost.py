"""Measures both forms of `ruvera export`, and the replay of `verify`, on a large finished election.

One real server holds all evidence. That is filler, so the ballots' proofs need `generate_record`.
Run from the repository root: python -m benchmarks.export_cost
"""

import asyncio
import shutil
import ssl
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import aiohttp
import click

from benchmarks.peak_memory import measure_command
from benchmarks.restart_cost import START_TIMEOUT_S, build_directories, read_cpu_time_s
from ruvera.election.manifest import load_manifest
from ruvera.simulator.processes import reserve_port
from tests.support.elections import HOST

RUVERA = [sys.executable, "-m", "ruvera"]
REPLAY_SCRIPT = """import pathlib, sys
from ruvera.audit.verify import verify_record_is_complete
verify_record_is_complete(pathlib.Path(sys.argv[1]))"""


async def wait_until_ready(election_directory: Path) -> None:
    """Return once the only server answers `/readyz`."""
    (server,) = load_manifest(election_directory).servers
    context = ssl.create_default_context(cadata=server.certificate)
    async with asyncio.timeout(5 * START_TIMEOUT_S), aiohttp.ClientSession() as http:
        while True:
            await asyncio.sleep(1)
            with suppress(aiohttp.ClientConnectionError):
                async with http.get(
                    f"https://{HOST}:{server.port}/readyz", ssl=context
                ) as response:
                    if response.ok:
                        return


@click.command()
@click.option("--roll-size", default=10_000_000, show_default=True)
@click.option("--ballots", "ballot_count", default=3_000_000, show_default=True)
def run_benchmark(roll_size: int, ballot_count: int) -> None:
    """Build the server's directories, and run each command once."""
    with TemporaryDirectory() as name, ExitStack() as stack:
        directory, record = Path(name), Path(name) / "record"
        ports = [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
        build_directories(directory, ports, roll_size, ballot_count, is_finished=True)
        options = [f"--{item}={directory / item}" for item in ("election", "keys", "data")]
        export = [*RUVERA, "export", options[0], f"--output={record}"]
        click.echo(f"export --data: {measure_command([*export, '--data', f'{name}/data'])}")
        replay = [sys.executable, "-c", REPLAY_SCRIPT, str(record)]
        click.echo(f"replay with digests: {measure_command(replay)}")
        shutil.rmtree(record)
        command = [*RUVERA, "server", f"--listen={HOST}", "--log-level=error", *options]
        server = stack.enter_context(subprocess.Popen(command))
        stack.callback(server.terminate)
        asyncio.run(wait_until_ready(directory / "election"))
        first_cpu_s = read_cpu_time_s(server.pid)
        click.echo(f"export: {measure_command(export)}")
        click.echo(f"its server: {read_cpu_time_s(server.pid) - first_cpu_s:.1f} s of CPU time")


if __name__ == "__main__":
    run_benchmark()
