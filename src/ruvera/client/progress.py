"""The progress of a download, which its timeout and its hedges observe."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar

# A slower body counts as stalled, so that one server cannot prolong a request without a bound.
MIN_BYTES_PER_S = 2 * 2**10

_observers = ContextVar[tuple[Callable[[int], None], ...]]("progress observers", default=())


def record_progress(byte_count: int) -> None:
    """Report that the current task has received `byte_count` more bytes of a body."""
    for observer in _observers.get():
        observer(byte_count)


@contextmanager
def observe_progress(observer: Callable[[int], None]) -> Iterator[None]:
    """Pass `observer` the progress of this block, and of the tasks that it creates."""
    token = _observers.set((*_observers.get(), observer))
    try:
        yield
    finally:
        _observers.reset(token)


@asynccontextmanager
async def limit_stall(timeout_s: float) -> AsyncIterator[None]:
    """Raise TimeoutError once the block is `timeout_s` behind a download at MIN_BYTES_PER_S."""
    loop = asyncio.get_running_loop()
    async with asyncio.timeout(timeout_s) as timeout:

        def extend_timeout(byte_count: int) -> None:
            if (due_s := timeout.when()) is not None and not timeout.expired():
                timeout.reschedule(
                    min(due_s + byte_count / MIN_BYTES_PER_S, loop.time() + timeout_s)
                )

        with observe_progress(extend_timeout):
            yield
