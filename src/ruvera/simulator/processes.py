"""Child processes that cannot outlive their parent, and race-free port reservation."""

import asyncio
import ctypes
import os
import resource
import signal
import socket
import sys
import threading
from contextlib import suppress
from typing import IO

_PR_SET_PDEATHSIG = 1
_MAX_OPEN_FILES = 1_048_576


def count_cores() -> int:
    """Return the number of cores on which this process may run."""
    if sys.platform == "linux":
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


async def start_child(
    module: str, *arguments: object, log_file: IO[bytes] | None = None
) -> asyncio.subprocess.Process:
    """Run `python -m module`, which must call `exit_with_parent`.

    Output goes to `log_file`; without one, stdout is a pipe. The child has its own process group,
    so Ctrl-C reaches only the parent, which stops its children in order.
    """
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", module, *map(str, arguments)),
        stdin=asyncio.subprocess.PIPE,
        stdout=log_file or asyncio.subprocess.PIPE,
        stderr=log_file,
        start_new_session=True,
    )


def signal_child(process: asyncio.subprocess.Process, signal_number: int) -> None:
    """Send a signal to `process`, unless it has exited."""
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)


async def kill_child(process: asyncio.subprocess.Process) -> None:
    """Send SIGKILL to `process` and wait for it to exit."""
    signal_child(process, signal.SIGKILL)
    await process.communicate()


def exit_with_parent() -> None:
    """End this process when the parent that called `start_child` exits, even by SIGKILL."""
    if sys.platform == "linux":
        # Unlike the thread below, the kernel also ends a process that SIGSTOP has paused.
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)

    def wait_for_end_of_stdin() -> None:
        os.read(sys.stdin.fileno(), 1)
        os._exit(1)

    threading.Thread(target=wait_for_end_of_stdin, daemon=True).start()


def raise_open_file_limit() -> None:
    """Raise the soft limit on open files to the hard limit: each device needs a socket."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, _MAX_OPEN_FILES), hard_limit))


def reserve_port(host: str) -> socket.socket:
    """Return a socket that keeps a free port reserved for as long as it is open.

    The socket is bound but does not listen. The kernel assigns its port to no other socket, but a
    server can bind it with SO_REUSEADDR, again after each restart.
    """
    reservation = socket.socket()
    reservation.bind((host, 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation
