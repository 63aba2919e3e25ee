"""Serves device WebSockets and the HTTP API on one TLS port."""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from typing import cast

from aiohttp import web
from aiohttp.http import HttpProcessingError

from ruvera.errors import InvariantError
from ruvera.net.tcp_options import defer_accept
from ruvera.node.gateway.gateway import Gateway
from ruvera.server.admission import AdmissionControl
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.device_socket import DeviceProtocol, is_parsable_request
from ruvera.server.reader_budget import BUDGET_KEY
from ruvera.server.reader_connection import (
    HEADER_TERMINATOR,
    MAX_REQUEST_BYTES,
    ReaderConnection,
    create_request,
    dispatch_request,
    exceeds_request_limit,
)
from ruvera.server.responses import JsonErrorHandler, build_common_headers
from ruvera.server.sockets import TlsListener, set_unacknowledged_timeout

IDLE_TIMEOUT_S = 30.0
UNACKNOWLEDGED_TIMEOUT_MS = 60_000
SHUTDOWN_TIMEOUT_S = 0.2
REQUEST_TIMEOUT_S = 20.0
# Each class of connections has its own bound. The gateway bounds those of devices.
MAX_HANDSHAKE_COUNT = 512
MAX_UNROUTED_COUNT = 512
MAX_READER_COUNT = 512
MAX_LARGE_DEVICE_COUNT = 1024

_VOTE_REQUEST_PREFIXES = (b"GET /v1/vote ", b"GET /v1/vote?")


class RequestRouter(asyncio.Protocol):
    """Reads a connection's first request, then hands the connection to picows or to aiohttp.

    aiohttp's own WebSockets cost half as much again per device.
    See journal/decisions/server-transport.md.
    """

    def __init__(
        self,
        create_device_protocol: Callable[[], DeviceProtocol],
        create_http_protocol: Callable[[], asyncio.Protocol],
        unrouted: ConnectionPool,
        readers: ConnectionPool,
    ) -> None:
        self._create_device_protocol = create_device_protocol
        self._create_http_protocol = create_http_protocol
        self._unrouted = unrouted
        self._readers = readers
        self._request = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        loop = asyncio.get_running_loop()
        self._request_timer = loop.call_later(REQUEST_TIMEOUT_S, self._transport.abort)
        self._unrouted.add_transport(self._transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._release_transport()

    def data_received(self, data: bytes) -> None:
        self._request += data
        if exceeds_request_limit(self._request):
            self._transport.abort()
        elif HEADER_TERMINATOR not in self._request.lstrip(b"\r\n"):
            return
        elif self._request.startswith(_VOTE_REQUEST_PREFIXES) and is_parsable_request(
            self._request.partition(HEADER_TERMINATOR)[0]
        ):
            device_protocol = self._create_device_protocol()
            self._attach_protocol(device_protocol)
            try:
                device_protocol.handle_request(self._request)
            except UnicodeEncodeError:
                # picows cannot encode its error response if it quotes a header that is not UTF-8.
                self._transport.abort()
        else:
            connection = ReaderConnection(self._create_http_protocol(), self._readers)
            self._attach_protocol(connection)
            connection.data_received(self._request)

    def _release_transport(self) -> None:
        self._request_timer.cancel()
        self._unrouted.remove_transport(self._transport)

    def _attach_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._release_transport()
        self._transport.set_protocol(protocol)
        protocol.connection_made(self._transport)


def _is_server_fault(record: logging.LogRecord) -> bool:
    """Return False for aiohttp's record of a malformed request, which names the client."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


@asynccontextmanager
async def serve_public_port(
    listening_socket: socket.socket,
    context: ssl.SSLContext,
    application: web.Application,
    gateway: Gateway,
    admission: AdmissionControl,
    manifest_digest: bytes,
) -> AsyncIterator[None]:
    """Accept connections on `listening_socket` for the duration of the context."""
    logging.getLogger("aiohttp.server").addFilter(_is_server_fault)
    unrouted, readers = ConnectionPool(MAX_UNROUTED_COUNT), ConnectionPool(MAX_READER_COUNT)
    runner = web.AppRunner(
        application,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        handler_cancellation=True,  # The connection limit then also bounds the queued requests.
    )
    await runner.setup()
    if runner.server is None:
        raise InvariantError("the HTTP runner has no server after setup")
    runner.server.request_factory = partial(create_request, runner.server.request_factory)
    runner.server.request_handler = partial(dispatch_request, runner.server.request_handler)
    error_headers = build_common_headers(manifest_digest)
    create_http_protocol = partial(
        JsonErrorHandler,
        error_headers,
        application[BUDGET_KEY].wait_for_error_turn,
        runner.server,
        loop=asyncio.get_running_loop(),
        # A log would link a voter's address to the index in a receipt look-up.
        access_log=None,
        keepalive_timeout=IDLE_TIMEOUT_S,
        auto_decompress=False,
        lingering_time=0,  # No endpoint takes a body, so none is read.
        max_line_size=MAX_REQUEST_BYTES,
        max_field_size=MAX_REQUEST_BYTES,
    )
    set_unacknowledged_timeout(listening_socket, UNACKNOWLEDGED_TIMEOUT_MS)
    defer_accept(listening_socket)
    create_protocol = partial(
        DeviceProtocol, gateway, error_headers, ConnectionPool(MAX_LARGE_DEVICE_COUNT)
    )
    create_router = partial(RequestRouter, create_protocol, create_http_protocol, unrouted, readers)
    listener = TlsListener(
        listening_socket, context, create_router, admission.admit_connection, MAX_HANDSHAKE_COUNT
    )
    try:
        yield
    finally:
        listener.close()
        await runner.cleanup()
