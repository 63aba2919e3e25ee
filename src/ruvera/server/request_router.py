"""Separates devices from readers after the TLS handshake, in the server or in a TLS worker."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import cast

from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.device_socket import DeviceEndpoint, DeviceProtocol, is_valid_upgrade
from ruvera.server.reader_connection import HEADER_TERMINATOR, exceeds_request_limit

REQUEST_TIMEOUT_S = 20.0
# Each class of connections has its own bound in each process. The gateway bounds those of devices.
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
        create_reader_protocol: Callable[[], asyncio.Protocol],
        unrouted: ConnectionPool,
    ) -> None:
        self._create_device_protocol = create_device_protocol
        self._create_reader_protocol = create_reader_protocol
        self._unrouted = unrouted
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
        header, terminator, _ = self._request.partition(HEADER_TERMINATOR)
        is_device = (
            bool(terminator)
            and header.startswith(_VOTE_REQUEST_PREFIXES)
            and not exceeds_request_limit(header + terminator)
            and is_valid_upgrade(header)
        )
        # A device's deposit may follow its request at once. The session limits the frames.
        if not is_device and exceeds_request_limit(self._request):
            self._transport.abort()
        elif HEADER_TERMINATOR not in self._request.lstrip(b"\r\n"):
            return
        elif is_device:
            device_protocol = self._create_device_protocol()
            self._attach_protocol(device_protocol)
            device_protocol.handle_request(self._request)
        else:
            connection = self._create_reader_protocol()
            self._attach_protocol(connection)
            connection.data_received(self._request)

    def _release_transport(self) -> None:
        self._request_timer.cancel()
        self._unrouted.remove_transport(self._transport)

    def _attach_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._release_transport()
        self._transport.set_protocol(protocol)
        protocol.connection_made(self._transport)


def create_router_factory(
    endpoint: DeviceEndpoint, create_reader_protocol: Callable[[], asyncio.Protocol]
) -> Callable[[], RequestRouter]:
    """Return a factory of routers that share the limits of one process."""
    large_connections = ConnectionPool(MAX_LARGE_DEVICE_COUNT)
    return partial(
        RequestRouter,
        partial(DeviceProtocol, endpoint, large_connections),
        create_reader_protocol,
        ConnectionPool(MAX_UNROUTED_COUNT),
    )
