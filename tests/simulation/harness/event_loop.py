"""An asyncio event loop on virtual time, so that the production voter client runs unchanged."""

import asyncio
from collections.abc import Callable, Coroutine
from contextvars import Context
from typing import Any

from tests.simulation.harness.world import World


class VirtualEventLoop(asyncio.AbstractEventLoop):
    """Schedules every callback as an event of `world`. It supports tasks and timers, but no I/O."""

    def __init__(self, world: World[Any]) -> None:
        self._world = world
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def time(self) -> float:
        return self._world.now_s

    def call_soon(
        self, callback: Callable[..., object], *arguments: Any, context: Context | None = None
    ) -> asyncio.Handle:
        return self.call_at(self.time(), callback, *arguments, context=context)

    def call_later(
        self,
        delay: float,
        callback: Callable[..., object],
        *arguments: Any,
        context: Context | None = None,
    ) -> asyncio.TimerHandle:
        return self.call_at(self.time() + delay, callback, *arguments, context=context)

    def call_at(
        self,
        when: float,
        callback: Callable[..., object],
        *arguments: Any,
        context: Context | None = None,
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, arguments, self, context)
        self._world.schedule_at(when, self._run_handle, handle)
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Coroutine[Any, Any, Any], **options: Any) -> asyncio.Task[Any]:
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Fail the run, where asyncio would only log."""
        raise context.get("exception") or AssertionError(context["message"])

    def close(self) -> None:
        """Cancel every task and run its cleanup."""
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            self._world.run_for(0)

    def _timer_handle_cancelled(self, handle: asyncio.TimerHandle) -> None:
        """Leave `handle` in the queue; `_run_handle` skips it."""

    def _run_handle(self, handle: asyncio.Handle) -> None:
        if not handle.cancelled():
            asyncio._set_running_loop(self)
            try:
                handle._run()
            finally:
                asyncio._set_running_loop(None)
