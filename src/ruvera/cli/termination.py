"""Lets a command remove its partial output when it is terminated or its terminal closes."""

import asyncio
import signal
from collections.abc import Coroutine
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


def run_until_terminated(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run `coroutine`. On SIGTERM or SIGHUP, cancel it and raise click.Abort.

    A KeyboardInterrupt inside the event loop could lose a callback, and the cleanup would hang.
    """
    with asyncio.Runner() as runner:
        loop = runner.get_loop()
        task = loop.create_task(coroutine)
        for signal_number in _list_termination_signals():
            loop.add_signal_handler(signal_number, task.cancel)
        try:
            return runner.run(asyncio.wait_for(task, None))
        except asyncio.CancelledError:
            raise click.Abort from None


def _list_termination_signals() -> list[signal.Signals]:
    # Under nohup, SIGHUP must stay ignored.
    signals = (signal.SIGTERM, signal.SIGHUP)
    return [item for item in signals if signal.getsignal(item) == signal.SIG_DFL]
