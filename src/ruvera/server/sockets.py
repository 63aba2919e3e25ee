"""Accepts and opens TLS connections."""

import asyncio
import logging
import random
import socket
import ssl
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from typing import Any
from weakref import WeakSet

import aiofastnet

from ruvera.errors import InputError
from ruvera.net.resolver import resolve_host
from ruvera.net.tcp_options import delay_acknowledgements

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 1.5
HANDSHAKE_TIMEOUT_S = 20.0
LISTEN_BACKLOG = 4096
# A handshake takes about 1 ms, so a burst of connections cannot delay peer messages for long.
MAX_HANDSHAKES_PER_ITERATION = 8
MAX_ACCEPTS_PER_ITERATION = 256
# At about 2 ms each, the last is served before its client opens a second connection after 1 s.
MAX_DEFERRED_COUNT = 256
# Those of about a second. A device opens its next connection after that time.
MAX_WAITING_COUNT = 512
ACCEPT_RETRY_DELAY_S = 0.1
# One TLS record. The default of 256 KiB each way is too much for thousands of connections.
TLS_BUFFER_BYTES = 17 * 2**10

# A value of tcpi_state, the first byte of Linux's struct tcp_info.
_TCP_ESTABLISHED = 1

_TLS_OPTIONS: dict[str, Any] = {
    "ssl_handshake_timeout": HANDSHAKE_TIMEOUT_S,
    "ssl_shutdown_timeout": HANDSHAKE_TIMEOUT_S,
    "ssl_incoming_bio_size": TLS_BUFFER_BYTES,
    "ssl_outgoing_bio_size": TLS_BUFFER_BYTES,
}


def create_listening_socket(host: str | None, port: int) -> socket.socket:
    """Listen on `port` of `host`, or of every IPv4 and IPv6 address if `host` is None."""
    try:
        if host is None:
            is_dual_stack = socket.has_dualstack_ipv6()
            family = socket.AF_INET6 if is_dual_stack else socket.AF_INET
        else:
            is_dual_stack = False
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
        return socket.create_server(
            (host or "", port), family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=is_dual_stack
        )
    except OSError as error:
        raise InputError(f"cannot listen on port {port}: {error.strerror}") from error


def set_unacknowledged_timeout(tcp_socket: socket.socket, timeout_ms: int) -> None:
    """Let the kernel close a connection whose data stays unacknowledged for `timeout_ms`.

    Accepted sockets inherit the option from the listening socket.
    """
    if sys.platform == "linux":
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)


def is_closed_by_peer(tcp_socket: socket.socket) -> bool:
    """Return whether the other end has closed `tcp_socket`, or False if that is unknown."""
    if sys.platform != "linux":
        return False
    return tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _TCP_ESTABLISHED


class _DialedSocket(socket.socket):
    """A socket that removes its reader from the event loop before it closes.

    aiofastnet 1.2.0 adds a reader even if writing the ClientHello has failed, and never removes
    it. libuv then aborts the process once a later socket with that descriptor closes.
    """

    def __init__(self, family: int) -> None:
        super().__init__(family, proto=socket.IPPROTO_TCP)
        self._loop = asyncio.get_running_loop()

    def close(self) -> None:
        if self.fileno() >= 0:
            self._loop.remove_reader(self.fileno())
        super().close()


async def connect_socket(host: str, port: int) -> socket.socket:
    """Return a TCP connection to one address of `host`, or raise OSError."""
    loop = asyncio.get_running_loop()
    # A random choice lets repeated attempts try every address of a name.
    addresses = await resolve_host(host, port)
    family, _, _, _, address = random.choice(addresses)
    tcp_socket = _DialedSocket(family)
    try:
        tcp_socket.setblocking(False)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            await loop.sock_connect(tcp_socket, address)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket


async def start_client_tls(
    tcp_socket: socket.socket, context: ssl.SSLContext, protocol: asyncio.Protocol
) -> None:
    """Run the client's TLS handshake on `tcp_socket` and attach `protocol`, or raise OSError."""
    await aiofastnet.create_connection(
        asyncio.get_running_loop(),
        lambda: protocol,
        sock=tcp_socket,
        ssl=context,
        server_hostname="peer",  # Required by aiofastnet; peers are identified by certificate.
        **_TLS_OPTIONS,
    )


class AcceptDecision(Enum):
    """What a TlsListener does with an accepted connection. Each kind of deferral has a queue."""

    START = auto()
    DEFER = auto()
    DEFER_BROWSER = auto()
    REFUSE = auto()


class TlsListener:
    """Accepts TLS connections, and closes those that `admit_connection` refuses before a handshake.

    asyncio's own server has no such hook, and the handshake is the cost that overload must avoid.
    Past `max_pending_handshakes` the oldest is closed, so idle connections lock nobody out.

    A refused device retries, which can cost more than its handshake, so no connection expires.
    Each iteration of the event loop starts a few handshakes, the newest first: the clients of older
    connections have probably opened others. A connection is first offered to `delegate_connection`,
    which returns whether another process has taken it.

    Each iteration also starts one deferred handshake. Their queues take turns, so status pages
    cannot starve the trustees and operators. See journal/decisions/overload-admission.md.
    """

    _max_accept_count = MAX_ACCEPTS_PER_ITERATION

    def __init__(
        self,
        listening_socket: socket.socket,
        context: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.Protocol],
        admit_connection: Callable[[socket.socket], AcceptDecision] = lambda _: (
            AcceptDecision.START
        ),
        max_pending_handshakes: int = 1024,
        delegate_connection: Callable[[socket.socket], bool] = lambda _: False,
        record_refusal: Callable[[], None] = lambda: None,
    ) -> None:
        self._record_refusal = record_refusal
        self._delegate_connection = delegate_connection
        self._socket = listening_socket
        self._context = context
        self._create_protocol = create_protocol
        self._admit_connection = admit_connection
        self._max_pending_handshakes = max_pending_handshakes
        self._waiting_sockets = deque[socket.socket]()
        self._is_start_scheduled = False
        # Only the queues that are not empty, in the order of their turns.
        self._deferred_sockets: dict[AcceptDecision, deque[socket.socket]] = {}
        self._handshakes: dict[asyncio.Task[None], socket.socket] = {}
        self._transports: WeakSet[asyncio.Transport] = WeakSet()
        self._loop = asyncio.get_running_loop()
        self._is_closed = False
        listening_socket.setblocking(False)
        self._set_socket_options()
        self._start_accepting()

    def close(self) -> None:
        """Stop accepting, and close every accepted connection."""
        self._is_closed = True
        self._loop.remove_reader(self._socket)
        self._socket.close()
        while self._waiting_sockets:
            self._waiting_sockets.pop().close()
        while self._deferred_sockets:
            for tcp_socket in self._deferred_sockets.popitem()[1]:
                tcp_socket.close()
        for handshake in self._handshakes:
            handshake.cancel()
        for transport in list(self._transports):
            transport.abort()

    def _set_socket_options(self) -> None:
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        delay_acknowledgements(self._socket)

    def _accept_socket(self) -> socket.socket:
        return self._socket.accept()[0]

    def _start_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket, self._accept_connections)

    def _pause_accepting(self) -> None:
        self._loop.remove_reader(self._socket)
        self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._start_accepting)

    def _accept_connections(self) -> None:
        for _ in range(self._max_accept_count):
            try:
                tcp_socket = self._accept_socket()
            except (BlockingIOError, ConnectionAbortedError):
                break
            except OSError as error:
                # Without a free descriptor the socket stays readable, and the loop would spin.
                logger.warning("cannot accept a connection: %s", error)
                self._pause_accepting()
                break
            decision = self._admit_connection(tcp_socket)
            if decision is AcceptDecision.REFUSE:
                self._refuse_socket(tcp_socket)
            elif decision is not AcceptDecision.START:
                queue = self._deferred_sockets.setdefault(decision, deque())
                self._enqueue_socket(tcp_socket, queue, MAX_DEFERRED_COUNT)
            elif not self._delegate_connection(tcp_socket):
                self._enqueue_socket(tcp_socket, self._waiting_sockets, MAX_WAITING_COUNT)
        if not self._is_start_scheduled:
            self._start_handshakes()

    def _enqueue_socket(
        self, tcp_socket: socket.socket, queue: deque[socket.socket], max_count: int
    ) -> None:
        queue.append(tcp_socket)
        if len(queue) > max_count:
            self._refuse_socket(queue.popleft())

    def _refuse_socket(self, tcp_socket: socket.socket) -> None:
        self._record_refusal()
        tcp_socket.close()

    def _start_handshakes(self) -> None:
        handshake_count = 0
        has_backlog = (
            self._is_start_scheduled or len(self._waiting_sockets) > MAX_HANDSHAKES_PER_ITERATION
        )
        while self._waiting_sockets and handshake_count < MAX_HANDSHAKES_PER_ITERATION:
            tcp_socket = self._waiting_sockets.pop()
            if has_backlog and is_closed_by_peer(tcp_socket):
                tcp_socket.close()
            else:
                self._start_handshake(tcp_socket)
                handshake_count += 1
        if (decision := next(iter(self._deferred_sockets), None)) is not None:
            if queue := self._deferred_sockets.pop(decision):
                self._start_handshake(queue.popleft())
            if queue:
                self._deferred_sockets[decision] = queue
        self._is_start_scheduled = bool(self._waiting_sockets or self._deferred_sockets)
        if self._is_start_scheduled:
            self._loop.call_soon(self._start_handshakes)

    def _start_handshake(self, tcp_socket: socket.socket) -> None:
        if len(self._handshakes) >= self._max_pending_handshakes:
            with suppress(OSError):
                self._handshakes.pop(next(iter(self._handshakes))).shutdown(socket.SHUT_RDWR)
        handshake = self._loop.create_task(self._run_handshake(tcp_socket))
        self._handshakes[handshake] = tcp_socket
        handshake.add_done_callback(lambda task: self._handshakes.pop(task, None))

    async def _run_handshake(self, tcp_socket: socket.socket) -> None:
        try:
            transport, _ = await aiofastnet.connect_accepted_socket(
                self._loop,
                self._create_protocol,
                tcp_socket,
                ssl=self._context,
                **_TLS_OPTIONS,
            )
        except OSError as error:
            logger.debug("TLS handshake failed: %r", error)
            # The traceback forms a reference cycle that holds the TLS buffers until a collection.
            error.__traceback__ = None
        else:
            self._transports.add(transport)
