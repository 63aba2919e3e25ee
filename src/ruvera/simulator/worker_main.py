"""Entry point of a worker process, which runs its share of the devices."""

import asyncio
import sys
import time
from pathlib import Path
from queue import SimpleQueue
from typing import Any, BinaryIO

import msgspec
import uvloop

from ruvera.crypto.group import Point
from ruvera.election.manifest import load_manifest
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.simulator.device_runner import run_device
from ruvera.simulator.processes import exit_with_parent
from ruvera.simulator.report import WorkerUsage
from ruvera.simulator.schedule import compute_start_times_s
from ruvera.simulator.tasks import sleep_until
from ruvera.simulator.worker_pool import WorkerJob, WorkerMessage, WorkerReady
from ruvera.simulator.workload import TraceRow

_USAGE_INTERVAL_S = 2.0
# Each write to the pipe wakes the driver, so records are buffered for up to _USAGE_INTERVAL_S.
_OUTPUT_BUFFER_BYTES = 16 * 2**10


async def _run_job(job: WorkerJob, commands: SimpleQueue[str], output: BinaryIO) -> None:
    manifest = load_manifest(Path(job.election_directory))
    asyncio.get_running_loop().set_exception_handler(_log_loop_exception)
    reduce_collection_pauses()
    _write_message(output, WorkerReady())
    output.flush()
    election_key = Point.decode(bytes.fromhex(commands.get()))

    async def run_row(row_index: int, row: TraceRow) -> None:
        _write_message(output, await run_device(manifest, election_key, job.seed, row_index, row))

    usage = WorkerUsage(cpu_s=-time.process_time(), peak_cpu_share=0)
    usage_task = asyncio.create_task(_track_usage_and_flush(usage, output))
    async with asyncio.TaskGroup() as group:
        lead_s = max(0.0, manifest.opens_at_s - time.time())
        start_times_s = compute_start_times_s([row for _, row in job.rows], lead_s)
        for (row_index, row), start_s in zip(job.rows, start_times_s, strict=True):
            # Yielding even when late lets started devices proceed during a burst.
            await asyncio.sleep(0)
            await sleep_until(manifest.opens_at_s + start_s)
            group.create_task(run_row(row_index, row))
    usage_task.cancel()
    usage.cpu_s += time.process_time()
    _write_message(output, usage)
    output.flush()
    # The sockets of vanished devices stay open until the driver ends this process.
    await asyncio.Event().wait()


async def _track_usage_and_flush(usage: WorkerUsage, output: BinaryIO) -> None:
    while True:
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        await asyncio.sleep(_USAGE_INTERVAL_S)
        share = (time.process_time() - start_cpu_s) / (time.monotonic() - start_s)
        usage.peak_cpu_share = max(usage.peak_cpu_share, share)
        output.flush()


def _log_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # uvloop reports an error when TLS data arrives for a connection that the client has aborted.
    if "the handler is closed" not in str(context.get("exception")):
        loop.default_exception_handler(context)


def _write_message(output: BinaryIO, message: WorkerMessage) -> None:
    output.write(msgspec.json.encode(message) + b"\n")


def main() -> None:
    """Run the job in the file that the first argument names."""
    commands = SimpleQueue[str]()
    exit_with_parent(commands.put)
    job = msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes(), type=WorkerJob)
    # Not `sys.stdout.buffer`, which PYTHONUNBUFFERED turns into a raw file.
    with open(sys.stdout.fileno(), "wb", _OUTPUT_BUFFER_BYTES, closefd=False) as output:
        uvloop.run(_run_job(job, commands, output))


if __name__ == "__main__":
    main()
