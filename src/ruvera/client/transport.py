"""The connection between a device and its gateway."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Protocol

import picows

from ruvera.client.tls import build_url, connect_authenticated
from ruvera.election.manifest import ServerInfo
from ruvera.protocol.frames import MAX_SERVER_FRAME_BYTES

VOTE_PATH = "/v1/vote"
CONNECT_TIMEOUT_S = 20.0
MAX_QUEUED_FRAME_COUNT = 32


class Connection(Protocol):
    """An ordered, reliable stream of frames. `send` and `receive` raise OSError once it is lost."""

    async def send(self, frame: bytes) -> None:
        """Send one frame."""

    async def receive(self) -> bytes:
        """Return the next frame."""

    async def close(self) -> None:
        """Release the connection without waiting for the server."""


Connector = Callable[[ServerInfo], Awaitable[Connection]]
"""Opens a connection or raises OSError. Calls may overlap, and the caller may cancel them."""


class WebSocketConnection(picows.WSListener):
    """A Connection with one unfragmented binary WebSocket message for each frame."""

    def __init__(self) -> None:
        self._transport: picows.WSTransport | None = None
        self._received: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._close_reason: str | None = None

    async def send(self, frame: bytes) -> None:
        """Send one frame. After a disconnect, `receive` raises once it has returned every frame."""
        if self._transport is not None:
            self._transport.send(picows.WSMsgType.BINARY, frame)

    async def receive(self) -> bytes:
        """Return the next frame."""
        frame = await self._received.get()
        if frame is None:
            self._received.put_nowait(None)
            raise ConnectionError(self._close_reason)
        return frame

    async def close(self) -> None:
        """Close the socket. A closing handshake would block on a server that is unresponsive."""
        self._abort_connection("the client closed the connection")

    def on_ws_connected(self, transport: picows.WSTransport) -> None:
        self._transport = transport
        # picows completes a handshake even if the caller was cancelled during it.
        if self._close_reason is not None:
            self._abort_connection(self._close_reason)

    def on_ws_frame(self, transport: picows.WSTransport, frame: picows.WSFrame) -> None:
        if frame.msg_type != picows.WSMsgType.BINARY or not frame.fin:
            self._abort_connection("the server closed the WebSocket or sent an invalid message")
        elif self._received.qsize() >= MAX_QUEUED_FRAME_COUNT:
            self._abort_connection(f"the server sent over {MAX_QUEUED_FRAME_COUNT} frames at once")
        elif self._close_reason is None:
            self._received.put_nowait(frame.get_payload_as_bytes())

    def on_ws_disconnected(self, transport: picows.WSTransport) -> None:
        self._abort_connection("the server closed the connection")

    def pause_writing(self) -> None:
        self._abort_connection("the server does not read the device's frames")

    def _abort_connection(self, reason: str) -> None:
        if self._close_reason is None:
            self._close_reason = reason
            self._received.put_nowait(None)
        if self._transport is not None:
            self._transport.disconnect(graceful=False)
            self._transport = None


async def open_websocket(server: ServerInfo) -> Connection:
    """Open a new TLS WebSocket to `server`. The caller sets the overall timeout."""
    connection = WebSocketConnection()
    connect = partial(
        picows.ws_connect,
        lambda: connection,
        build_url(server, VOTE_PATH, "wss"),
        websocket_handshake_timeout=CONNECT_TIMEOUT_S,
        max_frame_size=MAX_SERVER_FRAME_BYTES,
        max_redirects=0,
    )
    try:
        await connect_authenticated(server, lambda tls: connect(ssl_context=tls))
    except BaseException as error:
        await connection.close()
        if isinstance(error, picows.WSError):
            raise ConnectionError(f"server {server.name}: {error}") from error
        raise
    return connection
