"""Bounds the memory and CPU time that readers of large responses take from voters."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing

from aiohttp import web

from ruvera.server.responses import ApiError

# A write counts once, although the handler and the transport each hold a copy.
MAX_UNSENT_BYTES = 24 * 2**20
MAX_CPU_FRACTION_WHILE_VOTING = 0.1
# An upper estimate of the CPU time of encryption and the kernel's send path.
SEND_COST_S_PER_BYTE = 4e-9


class LargeResponses:
    """Builds bodies one at a time in order of arrival, and disconnects the longest stalled reader.

    A reader that keeps up never waits for a stalled one. See journal/api-readers.md.
    """

    def __init__(self, is_voting: Callable[[], bool]) -> None:
        self._is_voting = is_voting
        self._build_lock = asyncio.Lock()
        self._next_build_s = 0.0
        self._unsent_sizes: dict[asyncio.Transport, int] = {}

    async def send_body(
        self, request: web.Request, content_type: str, build_body: Callable[[], bytes]
    ) -> web.StreamResponse:
        """Respond with the result of `build_body`, which may raise ApiError."""
        body = await self._build_part(request, build_body)
        response = web.StreamResponse()
        response.content_type, response.content_length = content_type, len(body)
        try:
            await self._write_part(request, response, body)
        except ConnectionError:
            _abort_connection(request)
        return response

    async def send_chunks(
        self,
        request: web.Request,
        response: web.StreamResponse,
        chunks: AsyncGenerator[bytes, None],
    ) -> web.StreamResponse:
        """Send `chunks` as the body of `response`."""
        try:
            async with aclosing(chunks):
                async for chunk in chunks:
                    await self._build_part(request, chunk.__bytes__)
                    await self._write_part(request, response, chunk)
        except (ApiError, ConnectionError):
            # The status is already sent, so only a broken connection can signal the failure.
            _abort_connection(request)
        return response

    async def _build_part(self, request: web.Request, build_part: Callable[[], bytes]) -> bytes:
        async with self._build_lock:
            # This yields even without a delay, because a write to a fast reader never suspends.
            await asyncio.sleep(max(self._next_build_s - time.monotonic(), 0.0))
            if request.transport is None:
                raise ApiError(503, "busy", "the connection closed while the request was queued")
            start_s, start_cpu_s = time.monotonic(), time.thread_time()
            data = build_part()
            if self._is_voting():
                cost_s = time.thread_time() - start_cpu_s + len(data) * SEND_COST_S_PER_BYTE
                self._next_build_s = start_s + cost_s / MAX_CPU_FRACTION_WHILE_VOTING
            return data

    async def _write_part(
        self, request: web.Request, response: web.StreamResponse, data: bytes
    ) -> None:
        transport, sizes = request.transport, self._unsent_sizes
        if transport is None:
            raise ConnectionResetError("the reader has disconnected")
        while sizes and sum(sizes.values()) + len(data) > MAX_UNSENT_BYTES:
            oldest = next(iter(sizes))
            del sizes[oldest]
            oldest.abort()
        sizes[transport] = len(data)
        try:
            await response.prepare(request)
            await response.write(data)
        finally:
            sizes.pop(transport, None)


def _abort_connection(request: web.Request) -> None:
    if request.transport is not None:
        request.transport.abort()
