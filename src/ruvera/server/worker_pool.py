"""Runs a server's CPU jobs in worker processes, or on the event loop if none can take them.

A job goes to the ready worker with the fewest queued bytes, which answers its jobs in order. A
worker that exits or times out is replaced, and its jobs run again. So each job has exactly one
result, which is always that of a complete run. See journal/decisions/worker-processes.md.
"""

import asyncio
import ipaddress
import logging
import os
import pickle
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from ruvera.election.manifest import Manifest, encode_manifest
from ruvera.runtime import execute_job
from ruvera.server.fatal import call_or_abort
from ruvera.server.job_encoding import FRAME_LENGTH, WorkerReply, encode_frame, register_manifest

logger = logging.getLogger(__name__)

WORKER_MODULE = "ruvera.server.worker_main"
MAX_WORKER_COUNT = 64
# The main process cannot keep more workers busy.
MAX_DEFAULT_WORKER_COUNT = 7
MAX_QUEUED_JOB_COUNT = 64  # For each worker.
# A worker reports progress during a long job, so one that is only short of CPU time is kept.
CHECK_INTERVAL_S = 0.5
MAX_SILENT_CHECK_COUNT = 3
START_TIMEOUT_S = 60.0
MIN_RESTART_DELAY_S = 1.0
MAX_RESTART_DELAY_S = 60.0


def compute_default_worker_count(manifest: Manifest, server_index: int) -> int:
    """Return one worker for each further core, or none if servers share this machine."""
    host = manifest.servers[server_index].host
    is_shared = sum(server.host == host for server in manifest.servers) > 1
    with suppress(ValueError):
        is_shared = is_shared or ipaddress.ip_address(host).is_loopback
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    return 0 if is_shared else min(core_count - 1, MAX_DEFAULT_WORKER_COUNT)


class _QueuedJob(NamedTuple):
    job: Callable[[], object]
    on_result: Callable[[Any], None]
    size_bytes: int
    queued_s: float


@dataclass(slots=True, eq=False)
class _Worker:
    """A ready worker. It is running the first of `jobs`."""

    writer: asyncio.StreamWriter
    jobs: deque[_QueuedJob] = field(default_factory=deque)
    queued_bytes: int = 0
    cpu_s: float = 0.0
    peak_rss_bytes: int = 0
    silent_check_count: int = 0

    async def disconnect_on_timeout(self) -> None:
        """Count checks instead of seconds, so that a stall of the server ends no worker."""
        while self.silent_check_count <= MAX_SILENT_CHECK_COUNT:
            await asyncio.sleep(CHECK_INTERVAL_S)
            self.silent_check_count += bool(self.jobs)
        self.writer.transport.abort()


class WorkerPool:
    """Starts without workers. `failure_count` counts those that exited or timed out."""

    def __init__(self) -> None:
        self.failure_count = 0
        self.cpu_s = 0.0
        self._loop = asyncio.get_running_loop()
        self._workers: list[_Worker] = []
        self._supervisors: list[asyncio.Task[None]] = []

    @property
    def ready_count(self) -> int:
        """The number of workers that take jobs."""
        return len(self._workers)

    @property
    def peak_rss_bytes(self) -> int:
        """The sum of the ready workers' peak resident memory."""
        return sum(worker.peak_rss_bytes for worker in self._workers)

    def start_workers(self, manifest: Manifest, worker_count: int) -> None:
        """Keep `worker_count` workers running, for jobs that may refer to `manifest`."""
        if worker_count:
            register_manifest(manifest)
            frame = encode_frame(encode_manifest(manifest))
            for _ in range(worker_count):
                self._supervisors.append(asyncio.create_task(self._supervise_worker(frame)))

    async def stop_workers(self) -> None:
        """Kill the workers, and drop their jobs."""
        supervisors, self._supervisors = self._supervisors, []
        for supervisor in supervisors:
            supervisor.cancel()
        await asyncio.gather(*supervisors, return_exceptions=True)

    def submit_job(self, job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        """See `Runtime.run_job`."""
        workers = [
            worker
            for worker in self._workers
            if len(worker.jobs) < MAX_QUEUED_JOB_COUNT and not worker.writer.is_closing()
        ]
        if not workers:
            self._run_on_loop(job, on_result)
            return
        worker, frame = min(workers, key=lambda item: item.queued_bytes), encode_frame(job)
        worker.jobs.append(_QueuedJob(job, on_result, len(frame), time.monotonic()))
        worker.queued_bytes += len(frame)
        worker.writer.write(frame)

    def get_queue_delay_s(self) -> float:
        """Return how long a job has waited for its start, in the worker where that is shortest."""
        now_s = time.monotonic()
        delays_s = (
            now_s - item.jobs[1].queued_s if len(item.jobs) > 1 else 0.0 for item in self._workers
        )
        return min(delays_s, default=0.0)

    def _run_on_loop(self, job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        self._loop.call_soon(call_or_abort, lambda: on_result(execute_job(job)))

    async def _supervise_worker(self, manifest_frame: bytes) -> None:
        delay_s = MIN_RESTART_DELAY_S
        while True:
            start_s = time.monotonic()
            try:
                await self._run_worker(manifest_frame)
            except (OSError, EOFError) as error:
                self.failure_count += 1
                if time.monotonic() - start_s > START_TIMEOUT_S + MAX_RESTART_DELAY_S:
                    delay_s = MIN_RESTART_DELAY_S
                logger.warning(
                    "a worker exited or timed out (%s); restart in %.0f s",
                    type(error).__name__,
                    delay_s,
                )
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RESTART_DELAY_S)

    async def _run_worker(self, manifest_frame: bytes) -> None:
        """Run one process until it fails, and raise OSError or EOFError."""
        own_socket, worker_socket = socket.socketpair()
        with own_socket:
            with worker_socket:
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", WORKER_MODULE],
                    stdin=worker_socket.fileno(),
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            try:
                reader, writer = await asyncio.open_unix_connection(sock=own_socket)
                try:
                    writer.write(manifest_frame)
                    await self._serve_worker(reader, writer)
                finally:
                    writer.transport.abort()
            finally:
                process.kill()
                await asyncio.to_thread(process.wait)

    async def _serve_worker(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        worker = _Worker(writer)
        async with asyncio.timeout(START_TIMEOUT_S):
            call_or_abort(self._handle_reply, worker, await _read_frame(reader))
        self._workers.append(worker)
        watchdog = asyncio.create_task(worker.disconnect_on_timeout())
        try:
            while True:
                call_or_abort(self._handle_reply, worker, await _read_frame(reader))
        finally:
            watchdog.cancel()
            self._workers.remove(worker)
            if worker.jobs and self._supervisors:
                # The running job may be the cause, and would then end every worker in turn.
                self._run_on_loop(*worker.jobs.popleft()[:2])
                for queued in worker.jobs:
                    self.submit_job(queued.job, queued.on_result)

    def _handle_reply(self, worker: _Worker, frame: bytes) -> None:
        reply: WorkerReply = pickle.loads(frame)
        self.cpu_s += reply.cpu_s - worker.cpu_s
        worker.cpu_s, worker.peak_rss_bytes = reply.cpu_s, reply.peak_rss_bytes
        worker.silent_check_count = 0
        if reply.has_result:
            queued = worker.jobs.popleft()
            worker.queued_bytes -= queued.size_bytes
            queued.on_result(reply.result)


async def _read_frame(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(
        *FRAME_LENGTH.unpack(await reader.readexactly(FRAME_LENGTH.size))
    )
