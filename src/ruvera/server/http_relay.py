"""Copies the plaintext of an HTTP connection between a TLS worker and its server.

A worker gets the few readers whose ClientHello resembles a device's. The server applies the same
limits to them as to its own connections.
"""

import asyncio
import socket
from contextlib import suppress
from typing import cast

from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.tls_worker_messages import send_socket

BUFFER_BYTES = 32 * 2**10


class HttpRelay:
    """Relays at most `capacity` connections, each over a socket that it sends on `channel`."""

    def __init__(self, channel: socket.socket, capacity: int) -> None:
        self._channel = channel
        self._pool = ConnectionPool(capacity)

    def create_protocol(self) -> asyncio.Protocol:
        """Return the protocol for one TLS connection."""
        reader = asyncio.StreamReader(BUFFER_BYTES)
        return asyncio.StreamReaderProtocol(reader, self._serve_connection)

    async def _serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        transport = cast(asyncio.Transport, writer.transport)
        self._pool.add_transport(transport)
        try:
            with suppress(OSError):
                await self._relay_connection(reader, writer)
            writer.close()
            with suppress(OSError):
                await writer.wait_closed()
        finally:
            self._pool.remove_transport(transport)

    async def _relay_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        own_socket, server_socket = socket.socketpair()
        with own_socket, server_socket:
            for item in (own_socket, server_socket):
                item.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
            if not send_socket(self._channel, server_socket):
                return
            responses, requests = await asyncio.open_unix_connection(
                sock=own_socket, limit=BUFFER_BYTES
            )
            upload = asyncio.create_task(_copy_requests(reader, requests))
            try:
                while (data := await responses.read(BUFFER_BYTES)) and not writer.is_closing():
                    self._pool.mark_progress(cast(asyncio.Transport, writer.transport))
                    writer.write(data)
                    await writer.drain()
            finally:
                upload.cancel()
                requests.transport.abort()


async def _copy_requests(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Disconnect `writer` after the end of `reader`, so that the server cancels its handler."""
    with suppress(OSError):
        while (data := await reader.read(BUFFER_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()
    writer.transport.abort()
