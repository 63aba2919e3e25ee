"""Lets a command remove its partial output when it is terminated or its terminal closes."""

import asyncio
import signal
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

import click

T = TypeVar("T")


def interrupt_on_termination() -> None:
    """Raise KeyboardInterrupt on SIGTERM and SIGHUP until the running command ends."""
    context = click.get_current_context()
    for signal_number in _list_termination_signals():
        signal.signal(signal_number, signal.default_int_handler)
        context.call_on_close(partial(signal.signal, signal_number, signal.SIG_DFL))


def run_until_terminated(
    coroutine: Coroutine[Any, Any, T],
    create_loop: Callable[[], asyncio.AbstractEventLoop] | None = None,
) -> T:
    """Run `coroutine`. On SIGTERM or SIGHUP, cancel it and raise click.Abort.

    A KeyboardInterrupt inside the event loop could lose a callback, and the cleanup would hang.
    """

    async def run_task() -> T:
        # uvloop ignores a signal whose handler was added before the loop ran.
        loop, task = asyncio.get_running_loop(), asyncio.create_task(coroutine)
        signal_numbers = _list_termination_signals()
        for signal_number in signal_numbers:
            loop.add_signal_handler(signal_number, task.cancel)
        try:
            return await task
        finally:
            for signal_number in signal_numbers:
                loop.remove_signal_handler(signal_number)

    with asyncio.Runner(loop_factory=create_loop) as runner:
        try:
            return runner.run(run_task())
        except asyncio.CancelledError:
            raise click.Abort from None


def _list_termination_signals() -> list[signal.Signals]:
    # Under nohup, SIGHUP must stay ignored.
    signals = (signal.SIGTERM, signal.SIGHUP)
    return [item for item in signals if signal.getsignal(item) == signal.SIG_DFL]
