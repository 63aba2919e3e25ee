"""Child processes that cannot outlive their parent, and race-free port reservation."""

import asyncio
import io
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import IO

from ruvera.server.parent_death import request_kill_on_parent_exit

PARTITION_COMMAND = "partition"
HEAL_COMMAND = "heal"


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


def send_command(process: asyncio.subprocess.Process, command: str) -> None:
    """Write one line to the stdin of `process`."""
    if process.stdin is not None:
        process.stdin.write(f"{command}\n".encode())


def signal_child(process: asyncio.subprocess.Process, signal_number: int) -> None:
    """Send a signal to `process` and its workers, unless it has exited."""
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal_number)


async def kill_child(process: asyncio.subprocess.Process) -> None:
    """Send SIGKILL to `process` and wait for it to exit."""
    signal_child(process, signal.SIGKILL)
    await process.communicate()


def exit_with_parent(on_command: Callable[[str], None]) -> None:
    """End this process when the parent that called `start_child` exits, even by SIGKILL.

    `on_command` receives each command of `send_command`, on a background thread.
    """
    request_kill_on_parent_exit()

    def read_commands() -> None:
        # An unbuffered file holds no lock that could block the interpreter's shutdown.
        for line in io.FileIO(sys.stdin.fileno(), closefd=False):
            on_command(line.decode().strip())
        os._exit(1)

    threading.Thread(target=read_commands, daemon=True).start()


def watch_partition_commands(partitioned: threading.Event) -> None:
    """Call `exit_with_parent`, and keep `partitioned` set while the parent demands a partition."""
    exit_with_parent(
        lambda command: partitioned.set() if command == PARTITION_COMMAND else partitioned.clear()
    )


def reserve_port(host: str) -> socket.socket:
    """Return a socket that keeps a free port reserved for as long as it is open.

    The socket is bound but does not listen. The kernel assigns its port to no other socket, but a
    server can bind it with SO_REUSEADDR, again after each restart.
    """
    reservation = socket.socket()
    reservation.bind((host, 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation
