"""Classifies a connection by its TLS ClientHello, before the cost of a handshake.

The result is a hint, since a client can send any ClientHello. See journal/decisions/api-readers.md.
"""

import socket
from enum import Enum, auto

from ruvera.crypto.tls import WEBSOCKET_ALPN_PROTOCOL

# The ClientHello's extension 16 (ALPN), with the lengths of its data, its list and its one name.
_WEBSOCKET_ALPN_EXTENSION = b"\x00\x10\x00\x0b\x00\x09\x08" + WEBSOCKET_ALPN_PROTOCOL.encode()
_FETCH_ALPN_LIST = b"\x02h2\x08http/1.1"
# Firefox offers one ALPN list for all connections. Its readers are few, so all count as WebSockets.
# This is its extension 28 (record_size_limit), which Chromium does not send.
_FIREFOX_EXTENSION = b"\x00\x1c\x00\x02\x40\x01"
# A browser's ClientHello has up to 2 KB.
_PEEK_BYTES = 4 * 2**10
_PEEK_FLAGS = socket.MSG_PEEK | socket.MSG_DONTWAIT


class ClientKind(Enum):
    """A WebSocket, a browser's HTTP request, or another HTTP client such as `ruvera status`.

    FIREFOX is one of the first two.
    """

    DEVICE = auto()
    FIREFOX = auto()
    BROWSER_READER = auto()
    OTHER_READER = auto()


def classify_client(tcp_socket: socket.socket) -> ClientKind:
    """Return the kind of client whose ClientHello is on `tcp_socket`. Consume nothing."""
    try:
        client_hello = tcp_socket.recv(_PEEK_BYTES, _PEEK_FLAGS)
    except OSError:
        return ClientKind.OTHER_READER
    if _WEBSOCKET_ALPN_EXTENSION in client_hello:
        return ClientKind.DEVICE
    if _FIREFOX_EXTENSION in client_hello:
        return ClientKind.FIREFOX
    if _FETCH_ALPN_LIST in client_hello:
        return ClientKind.BROWSER_READER
    return ClientKind.OTHER_READER
