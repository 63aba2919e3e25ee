"""Distribution of a trace's devices over worker processes."""

import asyncio
import tempfile
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Self

import msgspec

from ruvera.client.api import ApiClient
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError
from ruvera.net.descriptor_limit import raise_descriptor_limit
from ruvera.simulator.history import write_json_lines
from ruvera.simulator.monitor import poll_random_servers
from ruvera.simulator.processes import kill_child, send_command, start_child
from ruvera.simulator.report import DeviceRecord, WorkerUsage
from ruvera.simulator.workload import TraceRow

_KEY_RETRY_INTERVAL_S = 2


class WorkerJob(msgspec.Struct):
    """The input of one worker. `rows` are (row index, row) pairs sorted by `start_s`."""

    election_directory: str
    seed: int
    rows: list[tuple[int, TraceRow]]


class WorkerReady(msgspec.Struct, tag=True):
    """The worker has loaded its job and waits for the election key on stdin."""


# A worker writes one JSON line for each: WorkerReady, every DeviceRecord, then WorkerUsage.
WorkerMessage = WorkerReady | DeviceRecord | WorkerUsage

_decoder: "msgspec.json.Decoder[WorkerMessage]" = msgspec.json.Decoder(WorkerMessage)


class WorkerPool:
    """Worker processes that replay `rows` from the manifest's opening time on."""

    def __init__(
        self,
        election_directory: Path,
        rows: Mapping[int, TraceRow],
        seed: int,
        worker_count: int,
    ) -> None:
        self.records: list[DeviceRecord] = []
        self.usages: list[WorkerUsage] = []
        self._outcomes = Counter[str]()
        self._row_count = len(rows)
        ordered = sorted(rows.items(), key=lambda item: item[1].start_s)
        self._jobs = [
            WorkerJob(str(election_directory), seed, ordered[index::worker_count])
            for index in range(worker_count)
        ]
        self._processes: list[asyncio.subprocess.Process] = []

    async def __aenter__(self) -> Self:
        raise_descriptor_limit()
        async with AsyncExitStack() as stack:
            directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="ruvera-jobs-"))
            for index, job in enumerate(self._jobs):
                job_path = Path(directory, str(index))
                job_path.write_bytes(msgspec.msgpack.encode(job))
                process = await start_child("ruvera.simulator.worker_main", job_path)
                stack.push_async_callback(kill_child, process)
                self._processes.append(process)
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._stack.aclose()

    async def wait_until_ready(self) -> None:
        """Wait until every worker has loaded its job."""
        await asyncio.gather(*map(_read_message, self._processes))

    async def start_devices(self, manifest: Manifest) -> None:
        """Fetch and verify the election key, and pass it to the workers, which then start."""
        timeout_s = manifest.closes_at_s - time.time()
        key = await poll_random_servers(
            manifest, ApiClient.get_election_key, timeout_s, _KEY_RETRY_INTERVAL_S
        )
        for process in self._processes:
            send_command(process, key.encode().hex())

    async def collect_records(self, history_path: Path) -> None:
        """Wait until every device has finished, and write the histories in row order."""
        tasks = [asyncio.create_task(self._collect_from_worker(item)) for item in self._processes]
        try:
            await asyncio.gather(*tasks)
        finally:
            # After one worker's failure, no task may still read the output of another.
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        self.records.sort(key=lambda record: record.history.row_index)
        write_json_lines(history_path, (record.history for record in self.records))

    def describe_progress(self) -> str:
        """Return the number of finished devices by outcome."""
        counts = "".join(f", {count} {outcome}" for outcome, count in self._outcomes.most_common())
        return f"{len(self.records)} of {self._row_count} devices finished{counts}"

    async def _collect_from_worker(self, process: asyncio.subprocess.Process) -> None:
        while not isinstance(message := await _read_message(process), WorkerUsage):
            if isinstance(message, DeviceRecord):
                self.records.append(message)
                self._outcomes[message.history.outcome] += 1
        self.usages.append(message)


async def _read_message(process: asyncio.subprocess.Process) -> WorkerMessage:
    line = await process.stdout.readline() if process.stdout else b""
    if not line.endswith(b"\n"):
        raise RuveraError(f"a device worker exited with code {await process.wait()}")
    return _decoder.decode(line)
