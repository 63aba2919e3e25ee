"""An ordered, bounded map over worker processes, for offline work on a whole roll."""

import multiprocessing
import os
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from itertools import islice
from typing import TypeVar

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")

_PENDING_TASKS_PER_PROCESS = 4


def get_core_count() -> int:
    """Return the number of cores that this process may use."""
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def split_into_batches(items: Iterable[TaskT], batch_size: int) -> Iterator[list[TaskT]]:
    """Lazily yield lists of up to `batch_size` items."""
    iterator = iter(items)
    while batch := list(islice(iterator, batch_size)):
        yield batch


def map_in_processes(
    function: Callable[[TaskT], ResultT], tasks: Iterable[TaskT], max_process_count: int
) -> Generator[ResultT, None, None]:
    """Yield `function(task)` for each task in order. One process means the calling process.

    Unlike `Executor.map`, this consumes `tasks` lazily, so memory use is bounded.
    """
    process_count = min(max_process_count, get_core_count())
    if process_count <= 1:
        yield from map(function, tasks)
        return
    # Callers may run threads or an event loop, which makes fork unsafe.
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
    pending: deque[Future[ResultT]] = deque()
    try:
        for task in tasks:
            pending.append(executor.submit(function, task))
            if len(pending) >= process_count * _PENDING_TASKS_PER_PROCESS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        executor.shutdown(cancel_futures=True)
