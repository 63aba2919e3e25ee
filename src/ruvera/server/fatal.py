"""Stops the process after a disk failure or a bug in server logic."""

import logging
import os
from collections.abc import Callable
from typing import NoReturn, TypeVar, TypeVarTuple

from ruvera.consensus.errors import SupersededError
from ruvera.errors import RuveraError, VerificationError
from ruvera.runtime import run_callback

logger = logging.getLogger(__name__)

# deploy/ruvera-tally.service does not restart after this status: two processes would alternate.
SUPERSEDED_EXIT_STATUS = 3

ArgumentsT = TypeVarTuple("ArgumentsT")
ResultT = TypeVar("ResultT")


def abort_process(error: Exception) -> NoReturn:
    """Log `error` and exit with status 1, or with SUPERSEDED_EXIT_STATUS.

    An orderly shutdown would run queued callbacks on state that may be half updated, and could
    acknowledge a write that failed. To the other servers this exit is a crash, which is safe.
    """
    traceback_source = None if isinstance(error, RuveraError) else error
    logger.critical("server stopped: %s", error, exc_info=traceback_source)
    os._exit(SUPERSEDED_EXIT_STATUS if isinstance(error, SupersededError) else 1)


def call_or_abort(callback: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT) -> ResultT:
    """Return `callback(*arguments)`, or abort the process if it raises."""
    try:
        return callback(*arguments)
    except Exception as error:
        abort_process(error)


def call_for_request(
    callback: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
) -> ResultT:
    """Like `call_or_abort`, but a VerificationError reaches the caller, which ends its request."""
    try:
        return callback(*arguments)
    except VerificationError:
        raise
    except Exception as error:
        abort_process(error)


def run_node_callback(callback: Callable[[*ArgumentsT], object], *arguments: *ArgumentsT) -> bool:
    """Run a callback of the node under the contract of ruvera.runtime, and return its success."""
    return call_or_abort(run_callback, callback, *arguments)
