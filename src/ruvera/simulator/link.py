"""A simulated device's network link: added delay, traffic counts and dropout."""

import asyncio
import time
from contextlib import suppress

import msgspec

from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT, Connection, Connector, open_websocket
from ruvera.election.manifest import ServerInfo
from ruvera.errors import VerificationError
from ruvera.protocol.frames import Deal
from ruvera.serialization import Decoder

# Hello, roster, deal, proposal, confirm, certificate, release and receipt.
_PROTOCOL_FRAME_COUNT = 8
_CONTROL_TAGS = frozenset(
    {
        "waiting",
        "present",
        "retry_after",
        "open",
        "welcome",
        "reserve_certified",
        "overload_proven",
        "decline_request",
    }
)
# Longer than any server timeout, so no server learns of a dropout from a closed socket.
_SILENT_SOCKET_LIFETIME_S = 330
_SHARE_SAMPLE_BYTES = 16

# The event loop holds tasks only by weak references.
_pending_tasks: set[asyncio.Task[None]] = set()


class DeviceVanishedError(Exception):
    """Ends a cast at the frame at which the device goes silent."""


class _TaggedFrame(msgspec.Struct, array_like=True):
    tag: str


_decode_tagged_frame = msgspec.msgpack.Decoder(_TaggedFrame).decode
_decode_deal = Decoder[Deal](Deal, "deal").decode


class DeviceLink:
    """All connections of one device. `connect` is the client's connector."""

    def __init__(
        self, round_trip_s: float, vanish_at: float | None, connector: Connector = open_websocket
    ) -> None:
        self.round_trip_s = round_trip_s
        self.connection_count = 0
        self.last_server_name = ""
        self.frame_count = 0
        self.byte_count = 0
        # The Unix time of the first frame with each tag.
        self.frame_times_s: dict[str, float] = {}
        # The first bytes of the encrypted shares in the latest deal.
        self.share_sample = b""
        # A connection that was opened before the latest dropout stays open and silent.
        self.dropout_count = 0
        self._connector = connector
        self._remaining_frame_count = (
            None
            if vanish_at is None
            else min(int(vanish_at * _PROTOCOL_FRAME_COUNT), _PROTOCOL_FRAME_COUNT - 1)
        )

    async def connect(self, server: ServerInfo) -> Connection:
        """Open a real connection. A refused one costs one round trip, an accepted one two."""
        await asyncio.sleep(self.round_trip_s)
        connection = await self._connector(server)
        self.connection_count += 1
        self.last_server_name = server.name
        try:
            await asyncio.sleep((CONNECT_ROUND_TRIP_COUNT - 1) * self.round_trip_s)
        except asyncio.CancelledError:
            await connection.close()
            raise
        return _DelayedConnection(self, connection)

    def record_frame(self, frame: bytes) -> None:
        """Account for one sent or received frame."""
        self.frame_count += 1
        self.byte_count += len(frame)
        tag = _decode_tagged_frame(frame).tag
        self.frame_times_s.setdefault(tag, time.time())
        if tag == "deal":
            with suppress(VerificationError):
                self.share_sample = _decode_deal(frame).shares.lstrip(b"\0")[:_SHARE_SAMPLE_BYTES]
        if self._remaining_frame_count is not None and tag not in _CONTROL_TAGS:
            self._remaining_frame_count -= 1

    def consume_dropout(self, next_frame: bytes | None) -> bool:
        """Return True, once, when the device vanishes instead of receiving or sending `next_frame`.

        No device vanishes before its cast, whose first frame is the Hello.
        """
        if self._remaining_frame_count != 0:
            return False
        is_hello = next_frame is not None and _decode_tagged_frame(next_frame).tag == "hello"
        if not is_hello and "hello" not in self.frame_times_s:
            return False
        self.silence_connections()
        return True

    def silence_connections(self) -> None:
        """Keep the open sockets from being closed. The device has no further dropout."""
        self.dropout_count += 1
        self._remaining_frame_count = None


class _DelayedConnection:
    """Delays each sent frame by the whole round trip.

    Both ends see the same response times as with half in each direction, at half the timers.
    """

    def __init__(self, link: DeviceLink, connection: Connection) -> None:
        self._link = link
        self._connection = connection
        self._dropout_count = link.dropout_count
        self._is_silent = False
        self._loop = asyncio.get_running_loop()
        # Each frame with the time at which it is due. None closes the connection.
        self._sent_frames = asyncio.Queue[tuple[float, bytes] | None]()
        task = self._loop.create_task(self._deliver_frames())
        _pending_tasks.add(task)
        task.add_done_callback(_pending_tasks.discard)

    async def send(self, frame: bytes) -> None:
        self._check_dropout(frame)
        self._link.record_frame(frame)
        self._sent_frames.put_nowait((self._loop.time() + self._link.round_trip_s, frame))

    async def receive(self) -> bytes:
        self._check_dropout()
        frame = await self._connection.receive()
        self._link.record_frame(frame)
        return frame

    async def close(self) -> None:
        self._is_silent = self._dropout_count < self._link.dropout_count
        self._sent_frames.put_nowait(None)

    async def _deliver_frames(self) -> None:
        """Send each frame when it is due, then close the connection."""
        try:
            while item := await self._sent_frames.get():
                due_s, frame = item
                await asyncio.sleep(due_s - self._loop.time())
                with suppress(OSError):  # `receive` reports a broken connection.
                    await self._connection.send(frame)
            if self._is_silent:
                await asyncio.sleep(_SILENT_SOCKET_LIFETIME_S)
        finally:
            await self._connection.close()

    def _check_dropout(self, next_frame: bytes | None = None) -> None:
        if self._link.consume_dropout(next_frame):
            raise DeviceVanishedError
