"""The WebSocket endpoint that connects a device to its gateway session."""

import asyncio
from contextlib import suppress

from aiohttp import WSMsgType, web

from ruvera.node.gateway import Gateway
from ruvera.protocol.frames import MAX_DEVICE_FRAME_BYTES
from ruvera.server.fatal import call_or_abort

MAX_QUEUED_FRAMES = 64


class DeviceConnection:
    """The synchronous `send` and `close` that a session calls."""

    def __init__(self, websocket: web.WebSocketResponse, transport: asyncio.Transport) -> None:
        self._websocket = websocket
        self._transport = transport
        self._frames: asyncio.Queue[bytes | None] = asyncio.Queue(MAX_QUEUED_FRAMES)

    def send(self, frame: bytes) -> None:
        """Queue `frame`, or drop a device that has stopped reading."""
        self._enqueue(frame)

    def close(self) -> None:
        """Close the connection after the queued frames."""
        self._enqueue(None)

    async def write_frames(self) -> None:
        """Send queued frames until `close`."""
        with suppress(OSError):
            while (frame := await self._frames.get()) is not None:
                await self._websocket.send_bytes(frame)
            await self._websocket.close()

    def _enqueue(self, frame: bytes | None) -> None:
        try:
            self._frames.put_nowait(frame)
        except asyncio.QueueFull:
            self._transport.abort()


async def serve_device(gateway: Gateway, request: web.Request) -> web.WebSocketResponse:
    """Run one device's session until either side closes."""
    websocket = web.WebSocketResponse(compress=False, max_msg_size=MAX_DEVICE_FRAME_BYTES + 1)
    await websocket.prepare(request)
    if request.transport is None:
        return websocket
    connection = DeviceConnection(websocket, request.transport)
    session = call_or_abort(gateway.open_session, connection)
    writer = asyncio.create_task(connection.write_frames())
    try:
        async for message in websocket:
            if message.type is not WSMsgType.BINARY:
                break
            call_or_abort(session.handle_frame, message.data)
    finally:
        writer.cancel()
        call_or_abort(session.handle_disconnect)
    return websocket
