"""The connection between a device and its gateway."""

import asyncio
import socket
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Protocol

from msgspec.structs import replace
from picows import WSFrame, WSListener, WSMsgType, WSTransport

from ruvera.client.failover import UnreachableError, run_hedged
from ruvera.client.tls import format_authority, get_pinned_context
from ruvera.election.manifest import ServerInfo
from ruvera.net.resolver import resolve_host
from ruvera.net.tcp_options import delay_acknowledgements, reset_on_close
from ruvera.net.websocket import WebSocketProtocol
from ruvera.protocol.frames import MAX_SERVER_FRAME_BYTES
from ruvera.protocol.upgrade import HELLO_HEADER, MAX_HELLO_BYTES, encode_hello_header

VOTE_PATH = "/v1/vote"
# TCP and TLS 1.3 take one round trip each. The upgrade shares the round trip of the Hello.
CONNECT_ROUND_TRIP_COUNT = 2
MAX_QUEUED_FRAME_COUNT = 32
MAX_SEND_BUFFER_BYTES = 2**20
# Holds a typical roster, and grows on demand.
_READ_BUFFER_BYTES = 32 * 2**10


class Connection(Protocol):
    """An ordered, reliable stream of frames. `send` and `receive` raise OSError once it is lost."""

    async def send(self, frame: bytes) -> None:
        """Send one frame. The first one is a Hello."""

    async def receive(self) -> bytes:
        """Return the next frame."""

    async def close(self) -> None:
        """Release the connection without waiting for the server."""


Connector = Callable[[ServerInfo], Awaitable[Connection]]
"""Opens a connection or raises OSError. Calls may overlap, and the caller may cancel them."""


class _Receiver(WSListener, asyncio.Protocol):
    """Queues the server's frames. Before the upgrade it is also the TLS transport's protocol."""

    def __init__(self) -> None:
        self.frames: deque[bytes] = deque()
        self.close_reason: str | None = None
        self.readable = asyncio.Event()
        self.unsent_frame: bytes | None = None

    def on_ws_connected(self, transport: WSTransport) -> None:
        self.flush_frame(transport)

    def flush_frame(self, transport: WSTransport) -> None:
        """Send the first frame if the upgrade request could not carry it."""
        frame, self.unsent_frame = self.unsent_frame, None
        if frame is not None:
            transport.send(WSMsgType.BINARY, frame)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close_reason = self.close_reason or str(exc or "the connection was closed")
        self.readable.set()

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        if self.close_reason is not None:
            return
        if transport.is_close_frame_sent:  # picows keeps parsing after a protocol error.
            self.close_reason = "the server sent a malformed or oversized WebSocket frame"
        elif frame.msg_type != WSMsgType.BINARY or not frame.fin:
            self.close_reason = f"expected one binary WebSocket frame, got {frame.msg_type.name}"
        elif len(self.frames) >= MAX_QUEUED_FRAME_COUNT:
            self.close_reason = f"the server sent over {MAX_QUEUED_FRAME_COUNT} frames at once"
        else:
            self.frames.append(frame.get_payload_as_bytes())
        self.readable.set()


class _ClientProtocol(WebSocketProtocol):
    """Also reports a failed upgrade, for which picows never calls its listener."""

    def __init__(self, server: ServerInfo, hello: bytes, receiver: _Receiver) -> None:
        is_in_header = len(hello) <= MAX_HELLO_BYTES
        receiver.unsent_frame = None if is_in_header else hello
        super().__init__(
            lambda _request, _response: receiver,
            MAX_SERVER_FRAME_BYTES,
            _READ_BUFFER_BYTES,
            format_authority(server),
            VOTE_PATH,
            {HELLO_HEADER: encode_hello_header(hello)} if is_in_header else None,
        )
        self._receiver = receiver

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._receiver.connection_lost(exc)
        # The TLS transport keeps this protocol's bound methods. That reference cycle would hold
        # about 300 KB of buffers until a garbage collection, while new connections fault in pages.
        # After a repeated `close`, asyncio has broken the cycle itself and raises AttributeError.
        with suppress(AttributeError):
            self.output.tls_transport.set_protocol(asyncio.BufferedProtocol())
        if self.transport.is_close_frame_sent:
            # picows keeps the protocol error in a future, which asyncio logs unless it is awaited.
            asyncio.gather(self.transport.wait_disconnected(), return_exceptions=True)


class WebSocketConnection:
    """A Connection whose first frame travels in the WebSocket upgrade request, if it fits.

    Each later frame is one binary message.
    """

    def __init__(
        self, server: ServerInfo, transport: asyncio.Transport, receiver: _Receiver
    ) -> None:
        self._server = server
        self._transport = transport
        self._receiver = receiver
        self._protocol: _ClientProtocol | None = None

    async def send(self, frame: bytes) -> None:
        """Send one frame. After a disconnect, `receive` raises once it has returned every frame."""
        if self._transport.is_closing():
            return
        if self._transport.get_write_buffer_size() > MAX_SEND_BUFFER_BYTES:
            raise ConnectionError("the server does not read the device's frames")
        if self._protocol is None:
            self._protocol = _ClientProtocol(self._server, frame, self._receiver)
            self._transport.set_protocol(self._protocol)
            self._protocol.connection_made(self._transport)
        else:
            # A deposit does not wait for the upgrade, since its member may leave before that.
            self._receiver.flush_frame(self._protocol.transport)
            self._protocol.transport.send(WSMsgType.BINARY, frame)
        if not self._transport.is_closing():
            # The kernel has reset this if it sent a delayed acknowledgement.
            delay_acknowledgements(self._transport.get_extra_info("socket"))

    async def receive(self) -> bytes:
        """Return the next frame."""
        receiver = self._receiver
        while not receiver.frames:
            if receiver.close_reason is not None:
                raise ConnectionError(receiver.close_reason)
            receiver.readable.clear()
            await receiver.readable.wait()
        return receiver.frames.popleft()

    async def close(self) -> None:
        """Close the socket. A closing handshake would block on a server that is unresponsive."""
        self._transport.abort()


async def open_websocket(server: ServerInfo) -> Connection:
    """Complete the TCP and TLS handshakes with `server`. The caller sets the timeout.

    The server learns nothing about the voter until the first `send` requests the upgrade.
    """
    # Not aiofastnet: it writes each verified certificate to a temporary file in order to decode it.
    loop = asyncio.get_running_loop()
    # With `ssl` here, uvloop would log the handshake's future if the connection fails before it.
    tcp_transport, receiver = await _connect_tcp(server)
    context, transport = get_pinned_context(server.certificate, is_websocket=True), None
    if not tcp_transport.is_closing():
        delay_acknowledgements(tcp_transport.get_extra_info("socket"))
        transport = await loop.start_tls(
            tcp_transport, receiver, context, server_hostname=server.host
        )
    if transport is None:
        raise ConnectionResetError("the server closed the connection before TLS was established")
    return WebSocketConnection(server, transport, receiver)


async def _connect_tcp(server: ServerInfo) -> tuple[asyncio.Transport, _Receiver]:
    """Race the addresses of `server`, since one may drop packets. uvloop has no Happy Eyeballs."""
    loop = asyncio.get_running_loop()

    async def connect_address(address: ServerInfo) -> tuple[asyncio.Transport, _Receiver]:
        tcp_socket = socket.socket(socket.AF_INET6 if ":" in address.host else socket.AF_INET)
        try:
            tcp_socket.setblocking(False)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            delay_acknowledgements(tcp_socket)  # The ClientHello then acknowledges the SYN.
            reset_on_close(tcp_socket)
            await loop.sock_connect(tcp_socket, (address.host, address.port))
            return await loop.create_connection(_Receiver, sock=tcp_socket)
        except BaseException:
            tcp_socket.close()
            raise

    async def close_unused(connection: tuple[asyncio.Transport, _Receiver]) -> None:
        connection[0].abort()

    try:
        records = await resolve_host(server.host, server.port)
        addresses = [replace(server, host=str(address[0])) for *_, address in records]
        if len(addresses) == 1:
            return await connect_address(addresses[0])
        return await run_hedged(addresses, connect_address, close_unused, batch_factor=2)
    except UnreachableError as error:
        raise ConnectionError(f"cannot connect to host {server.host!r}: {error}") from error
