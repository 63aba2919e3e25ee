"""Keeps a server's worker processes running, and replaces one that exits or times out.

A worker's stdin is a socket to its server. It reads one frame of settings, and reports when it is
ready. See journal/decisions/worker-processes.md.
"""

import asyncio
import logging
import socket
import subprocess
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

from ruvera.server.fatal import call_or_abort
from ruvera.server.worker_frames import FrameSplitter

logger = logging.getLogger(__name__)

# A worker also reports during long work, so one that is only short of CPU time is kept.
CHECK_INTERVAL_S = 0.5
MAX_SILENT_CHECK_COUNT = 3
START_TIMEOUT_S = 60.0
MIN_RESTART_DELAY_S = 1.0
MAX_RESTART_DELAY_S = 60.0


def start_module(module: str, stdin: socket.socket, **options: Any) -> subprocess.Popen[bytes]:
    """Run `python -m module`, with further `options` of Popen."""
    return subprocess.Popen([sys.executable, "-P", "-m", module], stdin=stdin.fileno(), **options)


class Worker(asyncio.Protocol, ABC):
    """The server's end of the socket to one process. The resource use is since its start."""

    def __init__(self) -> None:
        self.cpu_s = 0.0
        self.peak_rss_bytes = 0
        self.is_ready = False
        self._transport: asyncio.Transport | None = None
        self._disconnected = asyncio.Event()
        self._silent_check_count = 0
        self._splitter = FrameSplitter()

    @property
    @abstractmethod
    def is_report_due(self) -> bool:
        """Whether silence means a failure."""

    @abstractmethod
    def start_process(self, stdin: socket.socket) -> subprocess.Popen[bytes]:
        """Start the worker's process, or raise OSError."""

    @abstractmethod
    def handle_frame(self, payload: bytes) -> None:
        """Process one frame from the worker."""

    @abstractmethod
    def release_work(self, is_failure: bool) -> None:
        """End or repeat the work of the process, which gets no further frame."""

    def send_frame(self, frame: bytes) -> None:
        """Send `frame` if the worker is connected."""
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(frame)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_ready = False
        self._disconnected.set()

    def eof_received(self) -> None:
        # A graceful close would wait for the buffered frames.
        self._abort_transport()

    def data_received(self, data: bytes) -> None:
        self.is_ready, self._silent_check_count = True, 0
        for payload in self._splitter.split_frames(data):
            call_or_abort(self.handle_frame, payload)

    async def run_process(self, settings_frame: bytes) -> None:
        """Return when the process has exited or timed out, or raise OSError if it cannot start."""
        loop, process, is_failure = asyncio.get_running_loop(), None, True
        own_socket, worker_socket = socket.socketpair()
        watchdog = asyncio.create_task(self._disconnect_on_timeout())
        try:
            with worker_socket:
                process = self.start_process(worker_socket)
            await loop.create_unix_connection(lambda: self, sock=own_socket)
            self.send_frame(settings_frame)
            await self._disconnected.wait()
        except asyncio.CancelledError:
            is_failure = False
            raise
        finally:
            watchdog.cancel()
            self._abort_transport()
            own_socket.close()
            call_or_abort(self.release_work, is_failure)
            if process is not None:
                process.kill()
                await asyncio.to_thread(process.wait)

    def _abort_transport(self) -> None:
        self.is_ready = False
        if self._transport is not None:
            self._transport.abort()

    async def _disconnect_on_timeout(self) -> None:
        """Count checks instead of seconds, so that a stall of the server ends no worker."""
        while self._silent_check_count <= (
            MAX_SILENT_CHECK_COUNT if self.is_ready else START_TIMEOUT_S / CHECK_INTERVAL_S
        ):
            await asyncio.sleep(CHECK_INTERVAL_S)
            self._silent_check_count += self.is_report_due or not self.is_ready
        self._abort_transport()


WorkerT = TypeVar("WorkerT", bound=Worker)


class WorkerSupervisor(Generic[WorkerT]):
    """Starts without workers. `failure_count` counts those that exited or timed out."""

    def __init__(self) -> None:
        self.failure_count = 0
        self._workers: list[WorkerT] = []
        self._exited_cpu_s = 0.0
        self._tasks: list[asyncio.Task[None]] = []

    @property
    def ready_count(self) -> int:
        """The number of workers that take work."""
        return sum(worker.is_ready for worker in self._workers)

    @property
    def cpu_s(self) -> float:
        """The CPU time of all workers so far."""
        return self._exited_cpu_s + sum(worker.cpu_s for worker in self._workers)

    @property
    def peak_rss_bytes(self) -> int:
        """The sum of the running workers' peak resident memory."""
        return sum(worker.peak_rss_bytes for worker in self._workers)

    async def stop_workers(self) -> None:
        """Kill the workers, and drop their work."""
        tasks, self._tasks = self._tasks, []
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _supervise_workers(
        self, create_worker: Callable[[], WorkerT], settings_frame: bytes, worker_count: int
    ) -> None:
        for _ in range(worker_count):
            coroutine = self._supervise_worker(create_worker, settings_frame)
            self._tasks.append(asyncio.create_task(coroutine))

    async def _supervise_worker(
        self, create_worker: Callable[[], WorkerT], settings_frame: bytes
    ) -> None:
        delay_s = MIN_RESTART_DELAY_S
        while True:
            start_s = time.monotonic()
            self._workers.append(worker := create_worker())
            try:
                await worker.run_process(settings_frame)
            except OSError as error:
                logger.warning("cannot start a worker: %s", error)
            finally:
                self._workers.remove(worker)
                self._exited_cpu_s += worker.cpu_s
            self.failure_count += 1
            if time.monotonic() - start_s > START_TIMEOUT_S + MAX_RESTART_DELAY_S:
                delay_s = MIN_RESTART_DELAY_S
            logger.warning("a worker exited or timed out; restart in %.0f s", delay_s)
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RESTART_DELAY_S)
