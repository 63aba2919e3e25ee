"""An ordered, bounded map over worker processes, for offline work on a whole roll."""

import gc
import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from contextlib import contextmanager
from itertools import islice
from typing import TypeVar

from ruvera.errors import RuveraError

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
    executor = create_executor(process_count)
    pending: deque[Future[ResultT]] = deque()
    try:
        for task in tasks:
            pending.append(submit_task(executor, function, task))
            if len(pending) >= process_count * _PENDING_TASKS_PER_PROCESS:
                yield _wait_for_result(pending.popleft())
        while pending:
            yield _wait_for_result(pending.popleft())
    except BrokenExecutor as error:
        raise RuveraError(
            "a worker process was killed, possibly for lack of memory; repeat the command"
        ) from error
    finally:
        shut_down_executor(executor)


def create_executor(
    process_count: int, initializer: Callable[[], object] | None = None
) -> ProcessPoolExecutor:
    """Return a pool whose workers ignore the terminal's signals, and exit with this process."""
    # Callers may run threads or an event loop, which makes fork unsafe. Python's resource tracker
    # starts here and inherits the mask; without it, SIGHUP would end the tracker first.
    with _block_interrupts():
        return ProcessPoolExecutor(
            process_count, multiprocessing.get_context("spawn"), _initialize_worker, (initializer,)
        )


def submit_task(
    executor: ProcessPoolExecutor, function: Callable[[TaskT], ResultT], task: TaskT
) -> Future[ResultT]:
    """Start `function(task)` in the `executor` from `create_executor`."""
    # Workers inherit the mask. One that Ctrl-C interrupts inside a queue read corrupts the queue
    # and deadlocks the shutdown.
    with _block_interrupts():
        return executor.submit(function, task)


def shut_down_executor(executor: ProcessPoolExecutor) -> None:
    """Cancel the waiting tasks of `executor`, and wait for the running ones."""
    with _block_interrupts():
        executor.shutdown(cancel_futures=True)


def _wait_for_result(future: Future[ResultT]) -> ResultT:
    # KeyboardInterrupt inside `result` can leave the future's lock held, which blocks the shutdown.
    with _block_interrupts():
        return future.result()


@contextmanager
def _block_interrupts() -> Iterator[None]:
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGHUP})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def _initialize_worker(initializer: Callable[[], object] | None) -> None:
    # A task keeps thousands of objects alive, which the default threshold would scan repeatedly.
    gc.set_threshold(100_000)
    _start_parent_monitor()
    if initializer is not None:
        initializer()


def _start_parent_monitor() -> None:
    """Make this worker exit if its parent is killed, instead of waiting for tasks forever."""

    def exit_after_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=exit_after_parent, daemon=True).start()
