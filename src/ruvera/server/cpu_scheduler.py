"""Runs coroutines within a share of one core, divided evenly among their queues."""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Generator
from dataclasses import dataclass, field
from math import inf
from types import coroutine
from typing import Any, TypeVar

T = TypeVar("T")

MAX_CPU_SHARE = 0.15
# The share that was unused during this time is available at once.
BURST_WINDOW_S = 0.2


@dataclass(slots=True)
class _Queue:
    waiters: deque[asyncio.Future[None]] = field(default_factory=deque)
    used_cpu_s: float = 0.0


class CpuScheduler:
    """Start-time fair queuing. While `is_limited` is false, it only takes turns with other I/O."""

    def __init__(self, is_limited: Callable[[], bool]) -> None:
        self._is_limited = is_limited
        self._queues: defaultdict[str, _Queue] = defaultdict(_Queue)
        self._virtual_time_s = 0.0
        self._next_turn_s = -inf
        self._is_dispatching = False

    async def wait_for_turn(self, queue_name: str) -> None:
        """Return once the share allows more work, and `queue_name` has used the least of it."""
        loop, queue = asyncio.get_running_loop(), self._queues[queue_name]
        # An idle queue saves nothing up.
        queue.used_cpu_s = max(queue.used_cpu_s, self._virtual_time_s)
        queue.waiters.append(waiter := loop.create_future())
        if not self._is_dispatching:
            self._is_dispatching = True
            loop.call_soon(self._dispatch_turn)
        await waiter

    def charge_cpu(self, queue_name: str, cpu_s: float) -> None:
        """Count `cpu_s` against the share, and against `queue_name`."""
        self._queues[queue_name].used_cpu_s += cpu_s
        if self._is_limited():
            start_s = max(self._next_turn_s, time.monotonic() - BURST_WINDOW_S)
            self._next_turn_s = start_s + cpu_s / MAX_CPU_SHARE

    @coroutine
    def run_metered(self, queue_name: str, awaitable: Awaitable[T]) -> Generator[Any, None, T]:
        """Await `awaitable`, and charge the CPU time between its suspensions."""
        steps = awaitable.__await__()
        thrown: BaseException | None = None
        while True:
            start_s = time.thread_time()
            try:
                suspension = steps.send(None) if thrown is None else steps.throw(thrown)
            except StopIteration as stop:
                result: T = stop.value
                return result
            finally:
                thrown = None
                self.charge_cpu(queue_name, time.thread_time() - start_s)
            try:
                yield suspension
            except BaseException as error:
                thrown = error
            # A failed future refers to this frame. The cycle would keep a whole response alive.
            del suspension

    def _dispatch_turn(self) -> None:
        loop = asyncio.get_running_loop()
        queues = [queue for queue in self._queues.values() if queue.waiters]
        if not queues:
            self._is_dispatching = False
        elif (delay_s := self._next_turn_s - time.monotonic()) > 0:
            loop.call_later(delay_s, self._dispatch_turn)
        else:
            queue = min(queues, key=lambda item: item.used_cpu_s)
            self._virtual_time_s = queue.used_cpu_s
            if not (waiter := queue.waiters.popleft()).cancelled():
                waiter.set_result(None)
            # The waiter runs first, so the next turn sees its charge.
            loop.call_soon(self._dispatch_turn)
