"""The picows protocol that both ends of a device connection attach to their own TLS transport."""

import asyncio
import socket
from collections.abc import Callable, Iterable, Mapping

from picows import WSAutoPingStrategy, WSListener, WSUpgradeResponseWithListener

# The public API of picows opens its own sockets. Its client cannot pause between TLS and the
# upgrade, and its server cannot share a port or refuse connections before TLS. pyproject.toml pins
# the version for this import.
from picows.picows import WSProtocol  # type: ignore[attr-defined]

from ruvera.net.tcp_options import is_reset_with_unread_data


class _NullLogger:
    """picows logs a peer's malformed frames as errors. Both ends treat them as a disconnect."""

    def log(self, *_arguments: object, **_options: object) -> bool:
        return False

    isEnabledFor = debug = info = warning = error = exception = log


class _NullSocket:
    """Ignores the six system calls with which picows sets and logs socket options.

    Its TCP_QUICKACK would acknowledge the upgrade request in a separate packet.
    """

    def fileno(self, *_arguments: int) -> int:
        return -1

    getsockopt = setsockopt = fileno


# More data would need several packets anyway, and must count in `get_write_buffer_size`.
MAX_COALESCED_BYTES = 2**16
_NULL_LOGGER = _NullLogger()
# Without an "ssl_object", picows would write to the descriptor itself.
_EXTRA_INFO = {"socket": _NullSocket(), "ssl_object": True}


class CoalescingTransport:
    """A TLS transport as picows sees it.

    Data that is written while `is_buffering` shares one record and packet with the next write.
    If `tcp_socket` is set, no write discards what the peer has sent before a reset.
    """

    def __init__(self, tls_transport: asyncio.Transport) -> None:
        self.tls_transport = tls_transport
        self.is_buffering = False
        self.tcp_socket: socket.socket | None = None
        self.get_extra_info = _EXTRA_INFO.get
        self.get_write_buffer_size = tls_transport.get_write_buffer_size
        self.is_closing = tls_transport.is_closing
        self.abort = tls_transport.abort
        self._buffer = b""

    def write(self, data: bytes) -> None:
        """Send the buffered data and `data`, or buffer both."""
        self._buffer += data
        if not self.is_buffering or len(self._buffer) > MAX_COALESCED_BYTES:
            self.flush()

    def writelines(self, parts: Iterable[bytes]) -> None:
        """Like `write`, for the concatenation of `parts`."""
        self.write(b"".join(parts))

    def flush(self) -> None:
        """Send the buffered data."""
        data, self._buffer = self._buffer, b""
        if not data or self.is_closing():
            return
        # Such a write would fail, and close the socket before the event loop reads it.
        if self.tcp_socket is None or not is_reset_with_unread_data(self.tcp_socket):
            self.tls_transport.write(data)

    def close(self) -> None:
        """Send the buffered data, and start the TLS shutdown."""
        self.flush()
        self.tls_transport.close()


class WebSocketProtocol(WSProtocol):  # type: ignore[misc]
    """A protocol without pings or timeouts. With `authority` it is the client, which requests
    `path` with `headers`."""

    def __init__(
        self,
        create_listener: Callable[..., WSListener | WSUpgradeResponseWithListener],
        max_frame_bytes: int,
        read_buffer_bytes: int,
        authority: str | None = None,
        path: str | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__(
            host_port=authority,
            ws_path=path,
            is_client_side=authority is not None,
            ws_listener_factory=create_listener,
            logger=_NULL_LOGGER,
            disconnect_on_exception=True,
            websocket_handshake_timeout=None,
            enable_auto_ping=False,
            auto_ping_idle_timeout=0,
            auto_ping_reply_timeout=0,
            auto_ping_strategy=WSAutoPingStrategy.PING_WHEN_IDLE,
            enable_auto_pong=False,
            max_frame_size=max_frame_bytes,
            extra_headers=headers,
            read_buffer_init_size=read_buffer_bytes,
        )

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.output = CoalescingTransport(transport)
        super().connection_made(self.output)
