"""The WebSocket endpoint that connects a device to its gateway session."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol, cast
from urllib.parse import parse_qsl

from picows import (
    WSCloseCode,
    WSFrame,
    WSListener,
    WSMsgType,
    WSTransport,
    WSUpgradeRequest,
)
from picows.picows import (  # type: ignore[attr-defined]
    _parse_http_request,
    _validate_upgrade_request,
)

from ruvera.errors import VerificationError
from ruvera.net.websocket import CoalescingTransport, WebSocketProtocol
from ruvera.protocol.frames import MAX_SERVER_FRAME_BYTES
from ruvera.protocol.upgrade import FRAME_PARAMETER, HELLO_HEADER, decode_hello_header
from ruvera.protocol.versions import VERSION_REFUSAL_FRAME, is_other_version
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.fatal import call_or_abort, run_node_callback

MAX_SEND_BUFFER_BYTES = MAX_SERVER_FRAME_BYTES
# The session limits whole messages. This limits the pings and fragments between two of them.
MAX_FRAMES_PER_MESSAGE = 128
# Closing at once would answer a slow device's late frame with a reset, which can discard the
# receipt that it has not read yet.
CLOSE_TIMEOUT_S = 10.0
# A device disconnects by itself after the last frame, which saves the close frame's two packets.
CLOSE_DELAY_S = 1.0
LARGE_CONNECTION_BYTES = 16 * 2**10
_READ_BUFFER_BYTES = 8 * 2**10


class DeviceSession(Protocol):
    """The gateway's side of a connection."""

    @property
    def is_seated(self) -> bool:
        """Whether the device is in a cluster."""

    def handle_frame(self, data: bytes) -> None:
        """Process one message from the device."""

    def handle_disconnect(self) -> None:
        """Release the session. Later calls do nothing."""


@dataclass(frozen=True, slots=True)
class DeviceEndpoint:
    """What all connections of one process share.

    If `is_remote`, a session answers later, and calls `flush` once it has seen the first frame.
    """

    open_session: Callable[["DeviceConnection"], DeviceSession]
    max_frame_bytes: int
    max_join_bytes: int
    is_remote: bool = False


def is_valid_upgrade(header: bytes) -> bool:
    """Return whether a DeviceProtocol accepts the request `header`."""
    try:
        request = _parse_http_request(header)
        _read_first_frame(request)
        _validate_upgrade_request(request)
    except (RuntimeError, VerificationError):
        return False
    return True


class DeviceProtocol(WebSocketProtocol):
    """One connection whose request passes `is_valid_upgrade`.

    Its read buffers never shrink, so it joins `large_connections` after one join and
    LARGE_CONNECTION_BYTES. The bytes of a seated device do not count, since the gateway bounds
    those devices.
    """

    def __init__(self, endpoint: DeviceEndpoint, large_connections: ConnectionPool) -> None:
        connections: list[DeviceConnection] = []

        def create_listener(request: WSUpgradeRequest) -> WSListener:
            connections.append(DeviceConnection(endpoint, _read_first_frame(request)))
            return connections[0]

        super().__init__(create_listener, endpoint.max_frame_bytes, _READ_BUFFER_BYTES)
        self._connections = connections
        self._is_remote = endpoint.is_remote
        self._large_connections = large_connections
        self._max_small_bytes = LARGE_CONNECTION_BYTES + endpoint.max_join_bytes
        self._received_byte_count = 0

    def connection_made(self, transport: asyncio.Transport) -> None:
        super().connection_made(transport)
        # The last frame of a device that has left may be its deposit.
        self.output.tcp_socket = transport.get_extra_info("socket")

    def handle_request(self, data: bytes) -> None:
        """Process the upgrade request `data`. The response shares a packet with the first frame."""
        self.output.is_buffering = True
        while data:
            buffer = self.get_buffer(len(data))
            size = min(len(buffer), len(data))
            buffer[:size] = data[:size]
            self.buffer_updated(size)
            data = data[size:]
        self.output.is_buffering = False
        if not (self._is_remote and self._connections):
            self.output.flush()

    def connection_lost(self, exc: Exception | None) -> None:
        self._large_connections.remove_transport(self.output.tls_transport)
        self._connections.clear()
        super().connection_lost(exc)

    def buffer_updated(self, nbytes: int) -> None:
        previous_count = self._received_byte_count
        if not (self._connections and self._connections[0].is_seated):
            self._received_byte_count += nbytes
        if previous_count <= self._max_small_bytes < self._received_byte_count:
            self._large_connections.add_transport(self.output.tls_transport)
        super().buffer_updated(nbytes)


def _read_first_frame(request: WSUpgradeRequest) -> bytes | None:
    """Normalize the headers of `request`, and return its frame, or raise VerificationError."""
    # Firefox sends "keep-alive, Upgrade", and picows accepts only the single token.
    if "upgrade" in request.headers.get("Connection", "").lower():
        request.headers["Connection"] = "Upgrade"
    if (text := request.headers.get(HELLO_HEADER)) is None:
        query = request.path.partition(b"?")[2].decode("latin-1")
        text = dict(parse_qsl(query)).get(FRAME_PARAMETER)
    return None if text is None else decode_hello_header(text)


class DeviceConnection(WSListener):
    """Passes each binary message to a session, which calls `send` and `close`.

    `first_frame` is the first message, if the upgrade request carried it.
    """

    def __init__(self, endpoint: DeviceEndpoint, first_frame: bytes | None) -> None:
        self._endpoint = endpoint
        self._first_frame = first_frame
        self._fragments: bytes | None = None
        self._frame_count = 0
        self._is_version_checked = False
        self._close_timer: asyncio.TimerHandle | None = None

    @property
    def is_seated(self) -> bool:
        """Whether the device is in a cluster."""
        return self._session.is_seated

    def send(self, frame: bytes) -> None:
        """Send `frame`, or drop a device that has stopped reading.

        The frames of one iteration of the event loop share a packet.
        """
        transport = cast(CoalescingTransport, self._websocket.underlying_transport)
        if transport.get_write_buffer_size() > MAX_SEND_BUFFER_BYTES:
            transport.abort()
        elif not transport.is_closing():
            if not transport.is_buffering:
                transport.is_buffering = True
                asyncio.get_running_loop().call_soon(self.flush)
            self._websocket.send(WSMsgType.BINARY, frame)

    def flush(self) -> None:
        """Send the buffered frames and the upgrade's response."""
        transport = cast(CoalescingTransport, self._websocket.underlying_transport)
        transport.is_buffering = False
        transport.flush()

    def close(self) -> None:
        """Ignore later messages, and start the closing handshake after CLOSE_DELAY_S."""
        if self._close_timer is None:
            loop = asyncio.get_running_loop()
            self._close_timer = loop.call_later(CLOSE_DELAY_S, self._send_close, WSCloseCode.OK)

    def on_ws_connected(self, transport: WSTransport) -> None:
        self._websocket = transport
        self._session = call_or_abort(self._endpoint.open_session, self)
        if self._first_frame is not None:
            self._handle_message(self._first_frame)

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        if self._close_timer is not None:
            self._close_timer.cancel()
        run_node_callback(self._session.handle_disconnect)
        del self._session  # It refers back to this connection, and so to the TLS buffers.

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        self._frame_count += 1
        if self._frame_count > MAX_FRAMES_PER_MESSAGE:
            transport.underlying_transport.abort()
        elif frame.msg_type == WSMsgType.CLOSE:
            self._send_close(WSCloseCode.OK)
            transport.disconnect()
        elif frame.msg_type == WSMsgType.PING:
            transport.send_pong(frame.get_payload_as_bytes())
        elif frame.msg_type != WSMsgType.PONG and self._close_timer is None:
            self._handle_data_frame(frame)

    def _handle_data_frame(self, frame: WSFrame) -> None:
        expected_type = WSMsgType.BINARY if self._fragments is None else WSMsgType.CONTINUATION
        message = (self._fragments or b"") + frame.get_payload_as_bytes()
        if frame.msg_type != expected_type or frame.rsv1 or frame.rsv2 or frame.rsv3:
            self._refuse_message(WSCloseCode.UNSUPPORTED_DATA)
        elif len(message) > self._endpoint.max_frame_bytes:
            self._refuse_message(WSCloseCode.MESSAGE_TOO_BIG)
        elif frame.fin:
            self._fragments, self._frame_count = None, 0
            self._handle_message(message)
        else:
            self._fragments = message

    def _handle_message(self, message: bytes) -> None:
        if self._is_version_checked or not is_other_version(message):
            self._is_version_checked = True
            if not run_node_callback(self._session.handle_frame, message):
                self._refuse_message(WSCloseCode.POLICY_VIOLATION)
        else:
            self.send(VERSION_REFUSAL_FRAME)
            self.flush()
            self.close()
            run_node_callback(self._session.handle_disconnect)

    def _refuse_message(self, code: WSCloseCode) -> None:
        self._send_close(code)
        run_node_callback(self._session.handle_disconnect)

    def _send_close(self, code: WSCloseCode) -> None:
        transport = self._websocket.underlying_transport
        if self._websocket.is_close_frame_sent or transport.is_closing():
            return
        if self._close_timer is not None:
            self._close_timer.cancel()
        self._close_timer = asyncio.get_running_loop().call_later(CLOSE_TIMEOUT_S, transport.abort)
        self._websocket.send_close(code)
        self.flush()
