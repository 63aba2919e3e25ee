"""The one budget of CPU time and memory that all HTTP requests share, so that voters keep the rest.

It is a middleware, so it covers every route. Only a status page's first two requests can skip a
long queue. See journal/decisions/api-readers.md.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from functools import partial
from weakref import WeakKeyDictionary

from aiohttp import web
from aiohttp.typedefs import Handler

from ruvera.server.cpu_scheduler import CpuScheduler
from ruvera.server.downloads import Download
from ruvera.server.responses import REFUSAL_KEY, TRUSTEE_KEY, ApiError

# A write counts once, although the handler and the transport each hold a copy.
MAX_UNSENT_BYTES = 24 * 2**20
# Estimates of the CPU time outside the middleware: TLS, the HTTP parser and the kernel.
HANDSHAKE_COST_S = 1e-3
REQUEST_COST_S = 1e-4
SEND_COST_S_PER_BYTE = 4e-9
REFUSED_REQUEST_COST_S = 1e-3
HEADER_COST_S = 1e-6
HEADER_COST_S_PER_BYTE = 1e-8
TARGET_COST_S_PER_BYTE = 3e-7
# Half the HTTP connections. A longer queue would soon lose connections, and each page would return
# with another handshake, which costs more than its two responses.
LONG_QUEUE_LENGTH = 256
STATUS_PAGE_ROUTES = ("/v1/status", "/v1/turnout")
UNKNOWN_ROUTE = "unknown"


class ReaderBudget:
    """Gives each route a queue, and disconnects the longest stalled reader.

    A busy route cannot starve another, and a reader that keeps up never waits for a stalled one.
    If `authenticate_request` sets TRUSTEE_KEY, the request has its trustee's queue instead.
    """

    def __init__(
        self, is_limited: Callable[[], bool], authenticate_request: Callable[[web.Request], None]
    ) -> None:
        self._scheduler = CpuScheduler(is_limited)
        self._authenticate_request = authenticate_request
        self._routes_by_transport = WeakKeyDictionary[asyncio.Transport, set[str]]()
        self._waiting_count = 0
        self._unsent_sizes: dict[asyncio.Transport, int] = {}

    @web.middleware
    async def serve_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Run `handler` in its route's turn, and send its response."""
        resource = request.match_info.route.resource
        route = UNKNOWN_ROUTE if resource is None else resource.canonical
        self._authenticate_request(request)
        if TRUSTEE_KEY in request:
            route = f"trustee {request[TRUSTEE_KEY]}"
        response = web.StreamResponse()
        try:
            routes = self._routes_by_transport.setdefault(_get_transport(request), set())
            is_new_page = route in STATUS_PAGE_ROUTES and route not in routes
            handshake_cost_s = 0.0 if routes else HANDSHAKE_COST_S
            routes.add(route)
            if is_new_page and self._waiting_count >= LONG_QUEUE_LENGTH:
                response = await handler(request)
                await response.prepare(request)
                await response.write_eof()
                return response
            await self._wait_for_turn(request, route)
            self._scheduler.charge_cpu(route, _estimate_cost_s(request) + handshake_cost_s)
            response = await self._scheduler.run_metered(route, handler(request))
            await self._scheduler.run_metered(route, self._send_response(request, route, response))
        except (ApiError, ConnectionError):
            # The status is already sent, so only a broken connection can signal the failure.
            if request.transport is not None:
                request.transport.abort()
        finally:
            if isinstance(response, web.Response):
                response.body = None  # aiohttp keeps a response until the connection's next one.
        return response

    async def wait_for_error_turn(self) -> None:
        """Charge an error that no middleware saw. It closes its connection, so add a handshake."""
        await self._scheduler.wait_for_turn(UNKNOWN_ROUTE)
        self._scheduler.charge_cpu(UNKNOWN_ROUTE, REFUSED_REQUEST_COST_S + HANDSHAKE_COST_S)

    async def _wait_for_turn(self, request: web.Request, route: str) -> None:
        self._waiting_count += 1
        try:
            await self._scheduler.wait_for_turn(route)
        finally:
            self._waiting_count -= 1
        _get_transport(request)

    async def _send_response(
        self, request: web.Request, route: str, response: web.StreamResponse
    ) -> None:
        await response.prepare(request)
        if not isinstance(response, Download):
            await self._write_part(request, route, response.content_length or 0, response.write_eof)
            return
        async with aclosing(response.chunks) as chunks:
            async for chunk in chunks:
                await self._write_part(request, route, len(chunk), partial(response.write, chunk))
                await self._wait_for_turn(request, route)

    async def _write_part(
        self, request: web.Request, route: str, size: int, write: Callable[[], Awaitable[None]]
    ) -> None:
        transport, sizes = _get_transport(request), self._unsent_sizes
        self._scheduler.charge_cpu(route, size * SEND_COST_S_PER_BYTE)
        while sizes and sum(sizes.values()) + size > MAX_UNSENT_BYTES:
            oldest = next(iter(sizes))
            del sizes[oldest]
            oldest.abort()
        sizes[transport] = size
        try:
            await write()
        finally:
            sizes.pop(transport, None)


BUDGET_KEY = web.AppKey("budget", ReaderBudget)


def _estimate_cost_s(request: web.Request) -> float:
    if REFUSAL_KEY in request:
        return REFUSED_REQUEST_COST_S
    header_costs_s = (
        HEADER_COST_S + HEADER_COST_S_PER_BYTE * (len(name) + len(value))
        for name, value in request.raw_headers
    )
    return REQUEST_COST_S + TARGET_COST_S_PER_BYTE * len(request.raw_path) + sum(header_costs_s)


def _get_transport(request: web.Request) -> asyncio.Transport:
    if request.transport is None:
        raise ConnectionResetError("the reader has disconnected")
    return request.transport
