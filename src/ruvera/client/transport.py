"""The connection between a device and its gateway."""

from collections.abc import Awaitable, Callable
from typing import Protocol

import aiohttp

from ruvera.client.tls import build_url, connect_authenticated
from ruvera.election.manifest import ServerInfo
from ruvera.protocol.frames import MAX_SERVER_FRAME_BYTES

VOTE_PATH = "/v1/vote"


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


class WebSocketConnection:
    """A Connection with one binary WebSocket message for each frame."""

    def __init__(
        self, session: aiohttp.ClientSession, websocket: aiohttp.ClientWebSocketResponse
    ) -> None:
        self._session = session
        self._websocket = websocket

    async def send(self, frame: bytes) -> None:
        """Send one frame."""
        await self._websocket.send_bytes(frame)

    async def receive(self) -> bytes:
        """Return the next frame."""
        message = await self._websocket.receive()
        if message.type is not aiohttp.WSMsgType.BINARY:
            raise ConnectionError(f"expected a binary WebSocket message, got {message.type.name}")
        return bytes(message.data)

    async def close(self) -> None:
        """Close the socket. A closing handshake would block on a server that is unresponsive."""
        await self._session.close()
        # With the socket gone, this only releases the response object.
        await self._websocket.close()


async def open_websocket(server: ServerInfo) -> Connection:
    """Open a new TLS WebSocket to `server`. The caller sets the timeout."""
    session = aiohttp.ClientSession(
        cookie_jar=aiohttp.DummyCookieJar(), timeout=aiohttp.ClientTimeout()
    )
    url = build_url(server, VOTE_PATH)
    try:
        websocket = await connect_authenticated(
            server,
            lambda tls: session.ws_connect(url, ssl=tls, max_msg_size=MAX_SERVER_FRAME_BYTES),
        )
    except BaseException as error:
        await session.close()
        if isinstance(error.__cause__, ConnectionResetError):
            raise ConnectionResetError(f"server {server.name} reset the connection") from error
        if isinstance(error, aiohttp.ClientError):
            raise ConnectionError(f"server {server.name}: {error}") from error
        raise
    return WebSocketConnection(session, websocket)
