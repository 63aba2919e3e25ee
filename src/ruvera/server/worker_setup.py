"""What every worker process does at its start."""

import signal
import socket
import sys

from ruvera.server.core_dumps import disable_core_dumps
from ruvera.server.parent_death import request_kill_on_parent_exit
from ruvera.server.worker_frames import FRAME_LENGTH


def connect_to_server() -> socket.socket:
    """Make this process exit with its server and at no signal. Return the socket to the server."""
    disable_core_dumps()
    request_kill_on_parent_exit()
    # A terminal or systemd sends these to all processes of the server, which handles them.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    return socket.socket(fileno=sys.stdin.fileno())


def read_frame(connection: socket.socket) -> bytes:
    """Wait for one frame and return its payload, or exit if the server has closed `connection`."""
    return _read_exactly(
        connection, *FRAME_LENGTH.unpack(_read_exactly(connection, FRAME_LENGTH.size))
    )


def _read_exactly(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:  # A signal can interrupt MSG_WAITALL.
        data += connection.recv(size - len(data), socket.MSG_WAITALL) or sys.exit()
    return data
