"""Runs a server's CPU jobs in worker processes, or on the event loop if none can take them.

A job goes to the ready worker with the fewest queued bytes, which answers its jobs in order. A
worker that exits or times out is replaced, and its jobs run again. So each job has exactly one
result, which is always that of a complete run. See journal/decisions/worker-processes.md.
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
from functools import partial
from typing import Any, NamedTuple

from ruvera.election.manifest import Manifest, encode_manifest
from ruvera.runtime import execute_job
from ruvera.server.fatal import call_or_abort
from ruvera.server.job_encoding import WorkerReply, encode_frame, register_manifest
from ruvera.server.worker_supervisor import Worker, WorkerSupervisor, start_module

WORKER_MODULE = "ruvera.server.worker_main"
MAX_WORKER_COUNT = 64
# The main process cannot keep more workers busy.
MAX_DEFAULT_WORKER_COUNT = 7
MAX_QUEUED_JOB_COUNT = 64  # For each worker.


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


class _JobWorker(Worker):
    """It is running the first of `jobs`."""

    def __init__(self, pool: "WorkerPool") -> None:
        super().__init__()
        self.jobs = deque[_QueuedJob]()
        self.queued_bytes = 0
        self._pool = pool

    @property
    def is_report_due(self) -> bool:
        return bool(self.jobs)

    def start_process(self, stdin: socket.socket) -> subprocess.Popen[bytes]:
        return start_module(
            WORKER_MODULE, stdin, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def handle_frame(self, payload: bytes) -> None:
        reply: WorkerReply = pickle.loads(payload)
        self.cpu_s, self.peak_rss_bytes = reply.cpu_s, reply.peak_rss_bytes
        if reply.has_result:
            queued = self.jobs.popleft()
            self.queued_bytes -= queued.size_bytes
            queued.on_result(reply.result)

    def release_work(self, is_failure: bool) -> None:
        if self.jobs and is_failure:
            # The running job may be the cause, and would then end every worker in turn.
            _run_on_loop(*self.jobs.popleft()[:2])
            for queued in self.jobs:
                self._pool.submit_job(queued.job, queued.on_result)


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
            if worker.is_ready and len(worker.jobs) < MAX_QUEUED_JOB_COUNT
        ]
        if not workers:
            _run_on_loop(job, on_result)
            return
        worker, frame = min(workers, key=lambda item: item.queued_bytes), encode_frame(job)
        worker.jobs.append(_QueuedJob(job, on_result, len(frame), time.monotonic()))
        worker.queued_bytes += len(frame)
        worker.send_frame(frame)

    def get_queue_delay_s(self) -> float:
        """Return how long a job has waited for its start, in the worker where that is shortest."""
        now_s = time.monotonic()
        delays_s = (
            now_s - item.jobs[1].queued_s if len(item.jobs) > 1 else 0.0
            for item in self._workers
            if item.is_ready
        )
        return min(delays_s, default=0.0)


def _run_on_loop(job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
    asyncio.get_running_loop().call_soon(call_or_abort, lambda: on_result(execute_job(job)))
