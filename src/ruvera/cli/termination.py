"""Lets a command remove its partial output when it is terminated or its terminal closes."""

import signal
from functools import partial

import click


def interrupt_on_termination() -> None:
    """Raise KeyboardInterrupt on SIGTERM and SIGHUP until the running command ends."""
    context = click.get_current_context()
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        # Under nohup, SIGHUP must stay ignored.
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, signal.default_int_handler)
            context.call_on_close(partial(signal.signal, signal_number, signal.SIG_DFL))
