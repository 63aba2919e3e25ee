"""Structured concurrency that raises a task's own exception, not an ExceptionGroup."""

import asyncio
import signal
import time
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


async def run_with_background(
    main: Coroutine[Any, Any, T], *background: Coroutine[Any, Any, None]
) -> T:
    """Return the result of `main`, then cancel `background`. A failure of any ends them all."""
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(coroutine) for coroutine in background]
            result = await main
            for task in tasks:
                task.cancel()
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
    return result


def run_interruptibly(main: Coroutine[Any, Any, T]) -> T:
    """Like asyncio.run, but SIGTERM also cancels `main` and lets it clean up, as Ctrl-C does."""

    async def run_main() -> T:
        task = asyncio.ensure_future(main)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        return await task

    try:
        return asyncio.run(run_main())
    except asyncio.CancelledError:
        raise KeyboardInterrupt from None


async def sleep_until(wall_time_s: float) -> None:
    """Return at the Unix time `wall_time_s`, and never before it."""
    while (delay_s := wall_time_s - time.time()) > 0:
        await asyncio.sleep(max(delay_s, 0.001))
