"""A full mesh of mutual-TLS connections between the tally servers."""

import asyncio
import logging
import random
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.net.tcp_options import delay_acknowledgements
from ruvera.server.peer_connection import (
    LENGTH_PREFIX,
    MAX_PEER_FRAME_BYTES,
    PeerConnection,
)
from ruvera.server.sockets import (
    TlsListener,
    connect_socket,
    set_unacknowledged_timeout,
    start_client_tls,
)
from ruvera.server.tls import PeerContexts

logger = logging.getLogger(__name__)

MAX_SEND_BUFFER_BYTES = 2 * MAX_PEER_FRAME_BYTES
# The kernel closes a connection whose data stays unacknowledged for this long. Otherwise its
# retransmission backoff would grow to 2 minutes during a partition. Unlike a heartbeat, this
# sends no packets and never mistakes a busy event loop for a dead link.
UNACKNOWLEDGED_TIMEOUT_MS = 3000
# Linux's longest delay of an acknowledgement.
MAX_ACKNOWLEDGEMENT_DELAY_S = 0.2
MAX_CONNECTIONS_BEFORE_HELLO = 4
DIAL_STAGGER_S = 0.005
MIN_REDIAL_INTERVAL_S = 0.1
MAX_REDIAL_INTERVAL_S = 1.5


@dataclass(slots=True)
class _Link:
    """The connections to one peer, newest last, and the frames that wait for the next flush."""

    connections: list[PeerConnection] = field(default_factory=list)
    connections_before_hello: list[PeerConnection] = field(default_factory=list)
    pending_frames: bytearray = field(default_factory=bytearray)


class PeerTransport:
    """Sends and receives frames, best effort, identifying each sender by its certificate.

    Either server of a pair dials whenever it has no connection, because after a partition or a
    power loss only one of them may know. Frames go out on the newest connection. If both dial at
    once both connections stay open, so no tie-break is needed and no frame is lost.
    """

    def __init__(self, manifest: Manifest, server_index: int, contexts: PeerContexts) -> None:
        self.server_index = server_index
        self.dropped_frame_count = 0
        # Called with the index of a peer whose last connection has closed.
        self.on_disconnect: Callable[[int], None] = lambda _: None
        self._manifest = manifest
        self._contexts = contexts
        self._loop = asyncio.get_running_loop()
        self._indexes_by_certificate = {
            certificate: index
            for certificate, index in contexts.indexes_by_certificate.items()
            if index != server_index
        }
        self._links = {
            index: _Link() for index in range(manifest.server_count) if index != server_index
        }
        self._links_to_flush: list[_Link] = []
        self._flushing_link: _Link | None = None
        # By the time of their first read since `delay_acknowledgements`, oldest first.
        self._read_times_s: dict[PeerConnection, float] = {}
        self._dial_tasks: list[asyncio.Task[None]] = []
        self._initial_frame: bytes | None = None
        self._is_closed = False

    @property
    def connected_peer_count(self) -> int:
        """The number of servers with an established connection."""
        return sum(1 for link in self._links.values() if link.connections)

    def start(
        self, listening_socket: socket.socket, on_frame: Callable[[int, memoryview], None]
    ) -> None:
        """Accept peers on `listening_socket`, dial all peers, and pass frames to `on_frame`."""
        self._on_frame = on_frame
        set_unacknowledged_timeout(listening_socket, UNACKNOWLEDGED_TIMEOUT_MS)
        self._listener = TlsListener(
            listening_socket,
            self._contexts.server,
            lambda: PeerConnection(self, self._manifest.digest, None),
        )
        self._dial_tasks = [
            asyncio.create_task(self._maintain_link(index)) for index in self._links
        ]

    def close(self) -> None:
        """Stop listening and dialing, and close every connection."""
        self._is_closed = True
        self._listener.close()
        for task in self._dial_tasks:
            task.cancel()
        for link in self._links.values():
            _abort_connections(link, keep_count=0)

    def set_initial_frame(self, payload: bytes) -> None:
        """Send `payload` to every connected peer, and again on each new connection."""
        self._initial_frame = payload
        for peer_index, link in self._links.items():
            if link.connections:
                self.send(peer_index, payload)

    def send(self, receiver_index: int, payload: bytes) -> None:
        """Queue `payload`. All frames of one event loop iteration share one write per peer."""
        link = self._links.get(receiver_index)
        if link is None or len(payload) > MAX_PEER_FRAME_BYTES:
            logger.error("dropped a frame of %d bytes for server %d", len(payload), receiver_index)
            self.dropped_frame_count += 1
            return
        buffered_bytes = len(link.pending_frames) + len(payload)
        if link.connections:
            buffered_bytes += link.connections[-1].transport.get_write_buffer_size()
        if buffered_bytes > MAX_SEND_BUFFER_BYTES:
            self.dropped_frame_count += 1
            return
        if not link.pending_frames and link is not self._flushing_link:
            self._schedule_flush(link)
        link.pending_frames += LENGTH_PREFIX.pack(len(payload))
        link.pending_frames += payload

    def send_now(self, receiver_index: int, payload: bytes) -> None:
        """Write `payload` after the queued frames, without a further event loop iteration."""
        self._flushing_link = link = self._links.get(receiver_index)
        self.send(receiver_index, payload)
        self._flushing_link = None
        if link is not None:
            _write_frames(link)

    def send_on_all_connections(self, receiver_index: int, payload: bytes) -> None:
        """Send `payload` also on the older connection, which may be that of another process."""
        self.send(receiver_index, payload)
        for connection in self._links[receiver_index].connections[:-1]:
            transport = connection.transport
            if not transport.is_closing() and not transport.get_write_buffer_size():
                transport.write(LENGTH_PREFIX.pack(len(payload)) + payload)

    def record_read(self, connection: PeerConnection) -> None:
        """Let the reply to the next request on an idle connection carry its acknowledgement.

        Once Linux has delayed an acknowledgement in vain, it sends the next one at once, in its
        own packet. So the socket option is set again after each read's timer has expired.
        """
        read_times_s, now_s = self._read_times_s, self._loop.time()
        read_times_s.setdefault(connection, now_s)
        while read_times_s:
            oldest = next(iter(read_times_s))
            if now_s - read_times_s[oldest] < MAX_ACKNOWLEDGEMENT_DELAY_S:
                break
            del read_times_s[oldest]
            if not oldest.transport.is_closing():
                with suppress(OSError):  # The socket closes before its TLS transport.
                    delay_acknowledgements(oldest.transport.get_extra_info("socket"))

    def deliver(self, sender_index: int, payload: memoryview) -> None:
        """Pass a received frame to the runtime."""
        self._on_frame(sender_index, payload)

    def identify_peer(self, connection: PeerConnection) -> int:
        """Return the owner of the certificate of `connection`, and limit its idle connections."""
        ssl_object = connection.transport.get_extra_info("ssl_object")
        peer_index = self._indexes_by_certificate.get(ssl_object.getpeercert(binary_form=True))
        if peer_index is None or connection.dialed_index not in (None, peer_index):
            raise VerificationError("the peer's certificate is not the one that the manifest pins")
        connections = self._links[peer_index].connections_before_hello
        connections.append(connection)
        if len(connections) > MAX_CONNECTIONS_BEFORE_HELLO:
            connections.pop(0).transport.abort()
        return peer_index

    def register_connection(self, peer_index: int, connection: PeerConnection) -> None:
        """Make `connection` the newest one to `peer_index`."""
        if self._is_closed:
            raise VerificationError("this server is stopping")
        link = self._links[peer_index]
        if connection not in link.connections_before_hello:
            raise VerificationError("the peer has opened too many connections")
        link.connections_before_hello.remove(connection)
        _abort_connections(link, keep_count=1)
        link.connections.append(connection)
        self._schedule_flush(link)
        if self._initial_frame is not None:
            self.send(peer_index, self._initial_frame)

    def unregister_connection(self, peer_index: int, connection: PeerConnection) -> None:
        """Forget `connection`. If it was the newest, also close the older one: it may be stale."""
        link = self._links[peer_index]
        if link.connections and connection is link.connections[-1]:
            logger.info("lost the connection to server %d", peer_index)
            link.connections.pop()
            _abort_connections(link, keep_count=0)
            self.on_disconnect(peer_index)
        elif connection in link.connections:
            link.connections.remove(connection)
        elif connection in link.connections_before_hello:
            link.connections_before_hello.remove(connection)

    def _schedule_flush(self, link: _Link) -> None:
        if not self._links_to_flush:
            self._loop.call_soon(self._flush_links)
        self._links_to_flush.append(link)

    def _flush_links(self) -> None:
        links, self._links_to_flush = self._links_to_flush, []
        for link in links:
            _write_frames(link)

    async def _maintain_link(self, peer_index: int) -> None:
        link = self._links[peer_index]
        ring_distance = (peer_index - self.server_index) % self._manifest.server_count
        await asyncio.sleep(ring_distance * DIAL_STAGGER_S)
        interval_s = MIN_REDIAL_INTERVAL_S
        while True:
            next_attempt_s = self._loop.time() + random.uniform(interval_s / 2, interval_s)
            if link.connections:
                await link.connections[-1].closed.wait()
                interval_s = MIN_REDIAL_INTERVAL_S
            else:
                await self._dial_peer(peer_index)
                interval_s = min(2 * interval_s, MAX_REDIAL_INTERVAL_S)
            if not link.connections:
                link.pending_frames.clear()  # A frame waits for one attempt at most.
                await asyncio.sleep(next_attempt_s - self._loop.time())

    async def _dial_peer(self, peer_index: int) -> None:
        """Make one attempt to connect, and return once its handshake has succeeded or failed."""
        server = self._manifest.servers[peer_index]
        connection = PeerConnection(self, self._manifest.digest, peer_index)
        try:
            connected_socket = await connect_socket(server.host, server.peer_port)
            set_unacknowledged_timeout(connected_socket, UNACKNOWLEDGED_TIMEOUT_MS)
            await start_client_tls(connected_socket, self._contexts.client, connection)
        except ssl.SSLCertVerificationError as error:
            logger.warning("server %d presented an invalid certificate: %s", peer_index, error)
        except OSError as error:
            logger.debug("cannot connect to server %d: %r", peer_index, error)
        else:
            await connection.handshake_ended.wait()


def _write_frames(link: _Link) -> None:
    """Write the pending frames of `link`, unless it has no connection."""
    if link.connections and link.pending_frames:
        frames, link.pending_frames = link.pending_frames, bytearray()
        transport = link.connections[-1].transport
        if not transport.is_closing():
            transport.write(frames)


def _abort_connections(link: _Link, keep_count: int) -> None:
    """Close all but the newest `keep_count` connections of `link`."""
    while len(link.connections) > keep_count:
        link.connections.pop(0).transport.abort()
