"""Name resolution in which a look-up that hangs delays no other."""

import asyncio
import socket
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from ruvera.daemon_thread import start_daemon_thread

AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


async def resolve_host(host: str, port: int) -> Sequence[AddressInfo]:
    """Return the TCP addresses of `host`, or raise OSError.

    libuv runs only two look-ups at once, and an executor would delay the exit of the process, so
    each look-up gets a daemon thread. Callers bound the thread count by awaiting each result.
    """
    with suppress(socket.gaierror, UnicodeError):
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)

    def run_lookup() -> Sequence[AddressInfo]:
        try:
            return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            raise ConnectionError(f"cannot resolve {host}: {error}") from error

    return await asyncio.wrap_future(start_daemon_thread(f"resolve {host}", run_lookup))
