"""Linux socket options that save packets. journal/decisions/ballot-cpu.md has the gain of each."""

import socket
import struct
import sys


def delay_acknowledgements(tcp_socket: socket.socket) -> None:
    """Let the next reply carry the acknowledgement, which a new connection sends separately."""
    if sys.platform == "linux":
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, False)


def defer_accept(listening_socket: socket.socket) -> None:
    """Report a connection with its first data, or after 1 s, which saves the process a wake-up."""
    if sys.platform == "linux":
        listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)


def reset_on_close(tcp_socket: socket.socket) -> None:
    """Make `tcp_socket` close with one packet instead of three, and discard its unsent data."""
    if sys.platform == "linux":
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
