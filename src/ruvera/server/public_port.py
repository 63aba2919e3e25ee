"""Serves device WebSockets and the HTTP API on one TLS port."""

import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from aiohttp import web

from ruvera.errors import InvariantError
from ruvera.node.gateway import Gateway
from ruvera.server.admission import MAX_FILE_DESCRIPTORS, AdmissionControl
from ruvera.server.device_socket import serve_device
from ruvera.server.sockets import TlsListener, set_unacknowledged_timeout

IDLE_TIMEOUT_S = 30.0
UNACKNOWLEDGED_TIMEOUT_MS = 60_000
SHUTDOWN_TIMEOUT_S = 0.2


@asynccontextmanager
async def serve_public_port(
    listening_socket: socket.socket,
    context: ssl.SSLContext,
    application: web.Application,
    gateway: Gateway,
    admission: AdmissionControl,
) -> AsyncIterator[None]:
    """Accept connections on `listening_socket` for the duration of the context."""
    application.router.add_get("/v1/vote", partial(serve_device, gateway))
    runner = web.AppRunner(
        application,
        access_log=None,  # It would link a voter's address to the index in a receipt look-up.
        keepalive_timeout=IDLE_TIMEOUT_S,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        auto_decompress=False,
        lingering_time=0,  # No endpoint takes a body, so none is read.
    )
    await runner.setup()
    if runner.server is None:
        raise InvariantError("the HTTP runner has no server after setup")
    set_unacknowledged_timeout(listening_socket, UNACKNOWLEDGED_TIMEOUT_MS)
    listener = TlsListener(
        listening_socket, context, runner.server, admission.should_admit, MAX_FILE_DESCRIPTORS
    )
    try:
        yield
    finally:
        listener.close()
        await runner.cleanup()
