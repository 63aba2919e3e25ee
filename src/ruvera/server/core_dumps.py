"""Keeps the key share and voters' encrypted shares out of core dumps."""

import ctypes
import resource
import sys

_PR_SET_DUMPABLE = 4


def disable_core_dumps() -> None:
    """Forbid core dumps of this process, or raise OSError.

    Linux ignores a zero RLIMIT_CORE if it pipes dumps to a program such as systemd-coredump.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if sys.platform == "linux":
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0)) != 0:
            raise OSError(ctypes.get_errno(), "cannot disable core dumps with PR_SET_DUMPABLE")
