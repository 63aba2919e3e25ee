"""Bounds the memory that the requests of one HTTP connection can occupy."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import cast

from aiohttp import web

from ruvera.api.responses import CHECKPOINT_REPORT_PATH, MAX_CHECKPOINT_BYTES
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.responses import REFUSAL_KEY, ApiError

MAX_REQUEST_BYTES = 16 * 2**10
# aiohttp's router takes time that is quadratic in the number of path segments.
MAX_TARGET_BYTES = 512
HEADER_TERMINATOR = b"\r\n\r\n"
_REPORT_PREFIX = f"POST {CHECKPOINT_REPORT_PATH} ".encode()

RequestHandler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]


def exceeds_request_limit(requests: bytes) -> bool:
    """Return whether the unanswered `requests` are too large.

    A checkpoint may need more, and a browser sends it without waiting for `read_large_body`.
    """
    body_size = MAX_CHECKPOINT_BYTES if requests.startswith(_REPORT_PREFIX) else 0
    return len(requests) > MAX_REQUEST_BYTES + body_size


class ReaderConnection(asyncio.Protocol):
    """Passes one request at a time to aiohttp, since a parsed request takes many times its size.

    The connection is aborted if its unanswered requests exceed the limit together.
    """

    def __init__(self, http_protocol: asyncio.Protocol, pool: ConnectionPool) -> None:
        self._http_protocol = http_protocol
        self._pool = pool
        # Starts with the current request, of which aiohttp has `_forwarded_size` bytes.
        self._buffer = b""
        self._forwarded_size = 0
        self._body_size = 0
        # What remains of an admitted large body, which bypasses `_buffer`.
        self._streamed_size = 0
        self._upload_pool: ConnectionPool | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._pool.add_transport(self._transport)
        self._http_protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._pool.remove_transport(self._transport)
        self._http_protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._http_protocol.pause_writing()

    def resume_writing(self) -> None:
        self._http_protocol.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._upload_pool is not None and (body := data[: self._streamed_size]):
            data, self._streamed_size = data[len(body) :], self._streamed_size - len(body)
            self._upload_pool.mark_progress(self._transport)
            self._http_protocol.data_received(body)
        self._buffer += data
        if exceeds_request_limit(self._buffer):
            self._transport.abort()
        else:
            self._forward_request()

    async def serve_request(
        self, request: web.BaseRequest, handler: RequestHandler
    ) -> web.StreamResponse:
        """Forward the body of `request`, run `handler`, and then forward the next request."""
        if request.method == "CONNECT":
            # aiohttp would parse its body as further requests, which the buffer would not count.
            self._transport.abort()
            return web.Response(status=405)
        self._body_size = request.content_length or 0
        self._forward_request()
        try:
            with self._pool.mark_busy(self._transport):
                return await handler(request)
        finally:
            # aiohttp closes the connection after a body that is incomplete, as a chunked one is.
            if request.content.is_eof():
                self._buffer = self._buffer[self._forwarded_size :]
                self._forwarded_size = 0
            self._body_size = 0
            self._forward_request()

    def move_to_pool(self, pool: ConnectionPool) -> None:
        """Count this connection toward the limit of `pool` instead."""
        if pool is not self._pool:
            self._pool.remove_transport(self._transport)
            self._pool = pool
            pool.add_transport(self._transport)

    async def read_large_body(self, request: web.BaseRequest, pool: ConnectionPool) -> bytes:
        """Return a body of any size. A full `pool` evicts the upload that has stalled longest."""
        received_size = self._forwarded_size - self._find_body_offset()
        self._streamed_size, self._body_size = self._body_size - received_size, received_size
        self._upload_pool = pool
        pool.add_transport(self._transport)
        try:
            if "Expect" in request.headers:
                self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            return await request.content.read()
        finally:
            self._upload_pool = None
            pool.remove_transport(self._transport)

    def _find_body_offset(self) -> int:
        """Return the size of the current request's header, or 0 if that is incomplete."""
        buffer = self._buffer
        # Empty lines may precede a request.
        header_start = len(buffer) - len(buffer.lstrip(b"\r\n"))
        header_end = buffer.find(HEADER_TERMINATOR, header_start, MAX_REQUEST_BYTES)
        return header_end + len(HEADER_TERMINATOR) if header_end >= 0 else 0

    def _forward_request(self) -> None:
        offset = self._find_body_offset()
        if offset and (data := self._buffer[self._forwarded_size : offset + self._body_size]):
            self._forwarded_size += len(data)
            self._http_protocol.data_received(data)


def create_request(
    factory: Callable[..., web.BaseRequest],
    message: object,
    payload: object,
    protocol: web.RequestHandler,
    *arguments: object,
) -> web.BaseRequest:
    """Call aiohttp's `factory`, whose error would leave the connection open without a timeout."""
    try:
        return factory(message, payload, protocol, *arguments)
    except ValueError:  # The target has an invalid host.
        protocol.force_close()
        raise asyncio.CancelledError from None


async def read_large_body(request: web.BaseRequest, pool: ConnectionPool) -> bytes:
    """Return the body of `request`, whose Content-Length the caller has checked."""
    connection = request.transport and request.transport.get_protocol()
    if not isinstance(connection, ReaderConnection):
        raise ConnectionResetError("the reader has disconnected")
    return await connection.read_large_body(request, pool)


def move_connection(request: web.BaseRequest, pool: ConnectionPool) -> None:
    """Count the connection of `request` toward the limit of `pool`, unless it has closed."""
    connection = request.transport and request.transport.get_protocol()
    if isinstance(connection, ReaderConnection):
        connection.move_to_pool(pool)


async def dispatch_request(handler: RequestHandler, request: web.BaseRequest) -> web.StreamResponse:
    """Run `handler`, which routes `request`, within the limits of its connection."""
    connection = request.transport and request.transport.get_protocol()
    if not isinstance(connection, ReaderConnection):
        return web.Response(status=400)  # The reader has disconnected.
    if len(request.raw_path) > MAX_TARGET_BYTES:
        message = f"the path and query have more than {MAX_TARGET_BYTES} bytes"
        request = _mark_refused(request, ApiError(400, "bad_request", message))
    elif request.headers.get("Expect", "").lower() not in ("", "100-continue"):
        message = "Expect must be 100-continue"
        request = _mark_refused(request, ApiError(417, "expectation_failed", message))
    return await connection.serve_request(request, handler)


def _mark_refused(request: web.BaseRequest, error: ApiError) -> web.BaseRequest:
    """Return a request that is cheap to route, and that gets `error` within the CPU budget."""
    request = request.clone(rel_url="/", headers={})
    request[REFUSAL_KEY] = error
    return request
