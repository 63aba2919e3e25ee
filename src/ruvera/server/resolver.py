"""Name resolution in which a look-up that hangs delays no other."""

import asyncio
import socket
import threading
from collections.abc import Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


async def resolve_host(host: str, port: int) -> Sequence[AddressInfo]:
    """Return the TCP addresses of `host`, or raise OSError.

    libuv runs only two look-ups at once, and an executor would delay the exit of the process, so
    each look-up gets a daemon thread. Callers bound the thread count by awaiting each result.
    """
    with suppress(socket.gaierror, UnicodeError):
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    result: Future[Sequence[AddressInfo]] = Future()
    result.set_running_or_notify_cancel()

    def run_lookup() -> None:
        try:
            result.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except (OSError, UnicodeError) as error:
            result.set_exception(OSError(f"cannot resolve {host}: {error}"))

    threading.Thread(target=run_lookup, name=f"resolve {host}", daemon=True).start()
    return await asyncio.wrap_future(result)
