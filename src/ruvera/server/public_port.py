"""Serves device WebSockets and the HTTP API on one TLS port."""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from aiohttp import web
from aiohttp.http import HttpProcessingError

from ruvera.errors import InvariantError
from ruvera.net.tcp_options import defer_accept
from ruvera.node.gateway.gateway import Gateway
from ruvera.server.admission import AdmissionControl
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.device_socket import DeviceEndpoint
from ruvera.server.reader_budget import BUDGET_KEY
from ruvera.server.reader_connection import (
    MAX_REQUEST_BYTES,
    ReaderConnection,
    create_request,
    dispatch_request,
)
from ruvera.server.request_router import (
    MAX_HANDSHAKE_COUNT,
    MAX_READER_COUNT,
    create_router_factory,
)
from ruvera.server.responses import JsonErrorHandler, build_common_headers
from ruvera.server.sockets import TlsListener, set_unacknowledged_timeout
from ruvera.server.tls_worker_pool import TlsWorkerPool

IDLE_TIMEOUT_S = 30.0
UNACKNOWLEDGED_TIMEOUT_MS = 60_000
SHUTDOWN_TIMEOUT_S = 0.2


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
    tls_workers: TlsWorkerPool,
) -> AsyncIterator[None]:
    """Accept connections on `listening_socket` for the duration of the context."""
    logging.getLogger("aiohttp.server").addFilter(_is_server_fault)
    readers = ConnectionPool(MAX_READER_COUNT)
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

    def create_reader_protocol() -> ReaderConnection:
        return ReaderConnection(create_http_protocol(), readers)

    endpoint = DeviceEndpoint(gateway.open_session, gateway.max_frame_bytes, gateway.max_join_bytes)
    listener = TlsListener(
        listening_socket,
        context,
        create_router_factory(endpoint, create_reader_protocol),
        admission.admit_connection,
        MAX_HANDSHAKE_COUNT,
        tls_workers.delegate_connection,
        admission.record_refusal,
    )
    tls_workers.start_workers(gateway.open_session, create_reader_protocol)
    try:
        yield
    finally:
        listener.close()
        await tls_workers.stop_workers()
        await runner.cleanup()
