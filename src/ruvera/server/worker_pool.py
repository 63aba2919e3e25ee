"""Runs a server's CPU jobs in worker processes, or on the event loop if none can take them.

The small jobs of one loop iteration form a batch. It goes to the ready worker with the fewest
queued bytes, which answers its batches in order. A worker that exits or times out is replaced, and
its jobs run again. So each job has exactly one result, which is always that of a complete run.
See journal/decisions/worker-processes.md.
"""

import asyncio
import ipaddress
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
from functools import partial
from typing import Any

from ruvera.election.manifest import Manifest, encode_manifest
from ruvera.runtime import execute_job
from ruvera.server.fatal import call_or_abort
from ruvera.server.job_encoding import FrameEncoder, WorkerReply, encode_frame, register_manifest
from ruvera.server.worker_supervisor import Worker, WorkerSupervisor, start_module

WORKER_MODULE = "ruvera.server.worker_main"
MAX_WORKER_COUNT = 64
# The main process cannot keep more workers busy.
MAX_DEFAULT_WORKER_COUNT = 7
MAX_QUEUED_JOB_COUNT = 64  # For each worker.
# About 8 yes/no joins, or 4 ms. Larger jobs run in parallel.
FULL_BATCH_BYTES = 6 * 2**10


def compute_default_worker_count(manifest: Manifest, server_index: int) -> int:
    """Return one worker for each further core, or none if servers share this machine."""
    host = manifest.servers[server_index].host
    is_shared = sum(server.host == host for server in manifest.servers) > 1
    with suppress(ValueError):
        is_shared = is_shared or ipaddress.ip_address(host).is_loopback
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    return 0 if is_shared else min(core_count - 1, MAX_DEFAULT_WORKER_COUNT)


@dataclass(slots=True)
class _Batch:
    """Each of `jobs` is followed by the callback for its result."""

    queued_s: float
    jobs: list[tuple[Callable[[], object], Callable[[Any], None]]] = field(default_factory=list)
    size_bytes: int = 0


class _JobWorker(Worker):
    """It is running the first of `batches`. The last one is unsent while `is_batch_open`."""

    def __init__(self, pool: "WorkerPool") -> None:
        super().__init__()
        self.batches = deque[_Batch]()
        self.job_count = self.queued_bytes = 0
        self._encoder: FrameEncoder | None = None
        self._pool = pool

    @property
    def is_report_due(self) -> bool:
        return bool(self.batches)

    @property
    def is_batch_open(self) -> bool:
        return self._encoder is not None

    def add_job(self, job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        """Send `job` once its batch is full, or after this loop iteration."""
        if self._encoder is None:
            self._encoder = FrameEncoder()
            self.batches.append(_Batch(time.monotonic()))
            asyncio.get_running_loop().call_soon(self._send_batch)
        batch, size_bytes = self.batches[-1], self._encoder.add_value(job)
        batch.jobs.append((job, on_result))
        self.job_count += 1
        self.queued_bytes += size_bytes - batch.size_bytes
        batch.size_bytes = size_bytes
        if size_bytes >= FULL_BATCH_BYTES:
            self._send_batch()

    def start_process(self, stdin: socket.socket) -> subprocess.Popen[bytes]:
        return start_module(
            WORKER_MODULE, stdin, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def handle_frame(self, payload: bytes) -> None:
        reply: WorkerReply = pickle.loads(payload)
        self.cpu_s, self.peak_rss_bytes = reply.cpu_s, reply.peak_rss_bytes
        if reply.results:
            batch = self.batches.popleft()
            self.job_count -= len(batch.jobs)
            self.queued_bytes -= batch.size_bytes
            for (_, on_result), result in zip(batch.jobs, reply.results, strict=True):
                on_result(result)

    def release_work(self, is_failure: bool) -> None:
        # The running batch may be the cause, and would then end every worker in turn.
        for index, batch in enumerate(self.batches if is_failure else ()):
            for job, on_result in batch.jobs:
                (self._pool.submit_job if index else _run_on_loop)(job, on_result)

    def _send_batch(self) -> None:
        encoder, self._encoder = self._encoder, None
        if encoder is not None:
            self.send_frame(encoder.build_frame())


class WorkerPool(WorkerSupervisor[_JobWorker]):
    """Has no process until `start_workers`."""

    def start_workers(self, manifest: Manifest, worker_count: int) -> None:
        """Keep `worker_count` workers running, for jobs that may refer to `manifest`."""
        if worker_count:
            register_manifest(manifest)
            frame = encode_frame(encode_manifest(manifest))
            self._supervise_workers(partial(_JobWorker, self), frame, worker_count)

    def submit_job(self, job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        """See `Runtime.run_job`."""
        workers = [
            worker
            for worker in self._workers
            if worker.is_ready and worker.job_count < MAX_QUEUED_JOB_COUNT
        ]
        if workers:
            worker = min(workers, key=lambda item: (not item.is_batch_open, item.queued_bytes))
            worker.add_job(job, on_result)
        else:
            _run_on_loop(job, on_result)

    def get_queue_delay_s(self) -> float:
        """Return how long a job has waited for its start, in the worker where that is shortest."""
        now_s = time.monotonic()
        delays_s = (
            now_s - item.batches[1].queued_s if len(item.batches) > 1 else 0.0
            for item in self._workers
            if item.is_ready
        )
        return min(delays_s, default=0.0)


def _run_on_loop(job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
    asyncio.get_running_loop().call_soon(call_or_abort, lambda: on_result(execute_job(job)))
