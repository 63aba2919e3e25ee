"""Ties the life of a child process to that of its parent."""

import ctypes
import signal
import sys

_PR_SET_PDEATHSIG = 1


def request_kill_on_parent_exit() -> None:
    """Have Linux kill this process when its parent exits, even if SIGSTOP has paused it.

    The caller must also exit at the end of its input: the parent may have exited already.
    """
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
