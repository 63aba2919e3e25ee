"""Framing and the version handshake on one mutual-TLS connection between two servers."""

import asyncio
import logging
import struct
from typing import Protocol, cast

from ruvera.errors import VerificationError
from ruvera.server.sockets import HANDSHAKE_TIMEOUT_S

logger = logging.getLogger(__name__)

PEER_PROTOCOL_VERSION = 7
MAX_PEER_FRAME_BYTES = 8 * 2**20
MAX_HELLO_BYTES = 256

LENGTH_PREFIX = struct.Struct(">I")
_VERSION_SIZE = 2


class ConnectionOwner(Protocol):
    """Receives the events of a PeerConnection."""

    def identify_peer(self, connection: "PeerConnection") -> int:
        """Return the index of the owner of the peer's certificate, or raise VerificationError."""

    def register_connection(self, peer_index: int, connection: "PeerConnection") -> None:
        """Start to use a connection that completed the handshake, or raise VerificationError."""

    def unregister_connection(self, peer_index: int, connection: "PeerConnection") -> None:
        """Forget an identified connection that has closed."""

    def record_read(self, connection: "PeerConnection") -> None:
        """Note that `connection` has received data."""

    def deliver(self, sender_index: int, payload: memoryview) -> None:
        """Handle one frame. `payload` is valid only during the call."""


class PeerConnection(asyncio.Protocol):
    """Carries length-prefixed frames. Each side's first frame is its version and manifest digest.

    `dialed_index` is the server that an outbound connection must reach, and None if inbound.
    """

    def __init__(
        self, owner: ConnectionOwner, manifest_digest: bytes, dialed_index: int | None
    ) -> None:
        self.dialed_index = dialed_index
        self.handshake_ended = asyncio.Event()
        self.closed = asyncio.Event()
        self._owner = owner
        self._manifest_digest = manifest_digest
        self._peer_index: int | None = None
        self._has_hello = False
        self._partial_frame = bytearray()
        self._required_size = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        hello = PEER_PROTOCOL_VERSION.to_bytes(_VERSION_SIZE) + self._manifest_digest
        self.transport.write(LENGTH_PREFIX.pack(len(hello)) + hello)
        self._hello_timer = asyncio.get_running_loop().call_later(
            HANDSHAKE_TIMEOUT_S, self.transport.abort
        )
        try:
            self._peer_index = self._owner.identify_peer(self)
        except VerificationError as error:
            self._refuse_peer(error)

    def connection_lost(self, exc: Exception | None) -> None:
        self._hello_timer.cancel()
        self.handshake_ended.set()
        self.closed.set()
        if self._peer_index is not None:
            self._owner.unregister_connection(self._peer_index, self)

    def data_received(self, data: bytes) -> None:
        if self._peer_index is None:
            return
        self._owner.record_read(self)
        if self._partial_frame:
            self._partial_frame += data
            if len(self._partial_frame) < self._required_size:
                return
            data = bytes(self._partial_frame)
            self._partial_frame.clear()
        try:
            self._partial_frame += self._consume_frames(self._peer_index, memoryview(data))
        except VerificationError as error:
            self._refuse_peer(error)

    def _refuse_peer(self, error: VerificationError) -> None:
        address = self.transport.get_extra_info("peername")
        logger.warning("closing the peer connection with %s: %s", address, error)
        self.transport.abort()

    def _consume_frames(self, peer_index: int, data: memoryview) -> memoryview:
        """Handle each complete frame in `data` and return the remainder."""
        while len(data) >= LENGTH_PREFIX.size:
            (payload_size,) = LENGTH_PREFIX.unpack_from(data)
            max_size = MAX_PEER_FRAME_BYTES if self._has_hello else MAX_HELLO_BYTES
            if payload_size > max_size:
                raise VerificationError(
                    f"frame of {payload_size} bytes exceeds the limit of {max_size}"
                )
            frame_size = LENGTH_PREFIX.size + payload_size
            if len(data) < frame_size:
                self._required_size = frame_size
                return data
            if self._has_hello:
                self._owner.deliver(peer_index, data[LENGTH_PREFIX.size : frame_size])
            else:
                self._handle_hello(peer_index, data[LENGTH_PREFIX.size : frame_size])
            data = data[frame_size:]
        self._required_size = LENGTH_PREFIX.size
        return data

    def _handle_hello(self, peer_index: int, hello: memoryview) -> None:
        version = int.from_bytes(hello[:_VERSION_SIZE])
        if version != PEER_PROTOCOL_VERSION:
            raise VerificationError(
                f"peer protocol version is {version}, expected {PEER_PROTOCOL_VERSION}"
            )
        if hello[_VERSION_SIZE:] != self._manifest_digest:
            raise VerificationError("the peer runs with a different manifest")
        self._hello_timer.cancel()
        self._owner.register_connection(peer_index, self)
        self._has_hello = True
        self.handshake_ended.set()
