"""Linux socket options that save packets. journal/decisions/ballot-cpu.md has the gain of each."""

import socket
import struct
import sys

if sys.platform == "linux":
    import fcntl
    import termios

# The first field of Linux's struct tcp_info after a reset.
_TCP_CLOSE = b"\x07"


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


def is_reset_with_unread_data(tcp_socket: socket.socket) -> bool:
    """Return whether the peer has reset `tcp_socket`, whose receive queue is not empty yet."""
    if sys.platform == "linux":
        state = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
        return state == _TCP_CLOSE and any(fcntl.ioctl(tcp_socket, termios.FIONREAD, bytes(4)))
    return False
