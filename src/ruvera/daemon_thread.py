"""Blocking calls that may never return."""

from collections.abc import Callable
from concurrent.futures import Future
from threading import Thread
from typing import TypeVar

T = TypeVar("T")


def start_daemon_thread(name: str, function: Callable[[], T]) -> Future[T]:
    """Run `function` in a new thread, which unlike an executor's does not delay the exit."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    Thread(target=run_function, name=name, daemon=True).start()
    return future
