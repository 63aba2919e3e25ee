"""One device's connection: its frame budget, heartbeats and timeouts."""

from collections.abc import Callable
from math import inf
from typing import Protocol

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.runtime import Runtime
from ruvera.serialization import encode

HELLO_TIMEOUT_S = 20.0
HEARTBEAT_SLACK_S = 0.5
MIN_HEARTBEAT_INTERVAL_S = frames.DEFAULT_NEXT_FRAME_S - HEARTBEAT_SLACK_S
MAX_HEARTBEAT_INTERVAL_S = 20.0
# A heartbeat demands a reply only if the interval leaves the slowest device time to send one.
MIN_REPLY_INTERVAL_S = 8.0
# Each frame to the device permits one from it, so a device cannot make a server work unprompted.
INITIAL_FRAME_BUDGET = 2
MAX_HELLO_COUNT = 10


def compute_heartbeat_interval_s(waited_s: float, max_interval_s: float = inf) -> float:
    """Return the interval after `waited_s` without progress. It delays a failover as much."""
    interval_s = min(waited_s / 3, max_interval_s, MAX_HEARTBEAT_INTERVAL_S)
    return max(interval_s, MIN_HEARTBEAT_INTERVAL_S)


class Connection(Protocol):
    """The driver's side of a device connection."""

    def send(self, frame: bytes) -> None:
        """Queue one frame."""

    def close(self) -> None:
        """Close the connection after the queued frames."""


class Session:
    """Decodes a device's frames for the gateway, and ends the connection of a silent device."""

    def __init__(
        self,
        runtime: Runtime,
        connection: Connection,
        on_frame: Callable[["Session", frames.Hello | frames.ClusterReply, bytes], None],
        on_end: Callable[["Session"], None],
    ) -> None:
        self._runtime = runtime
        self._connection: Connection | None = connection
        self._on_frame = on_frame
        self._on_end = on_end
        self._frame_budget = INITIAL_FRAME_BUDGET
        self._hello_count = 0
        self._last_progress_s = self._due_s = 0.0
        self._is_reply_required = self._is_hello_expected = False
        self.expect_hello()

    def handle_frame(self, data: bytes) -> None:
        """Process one frame from the device."""
        if self._connection is None:
            return
        self._frame_budget -= 1
        try:
            if self._frame_budget < 0 or len(data) > frames.MAX_DEVICE_FRAME_BYTES:
                raise VerificationError("the device exceeded its frame limits")
            frame = frames.decode_device_frame(data)
        except VerificationError:
            self.finish(frames.Refused(frames.RefusalReason.MALFORMED_FRAME))
            return
        if isinstance(frame, frames.Hello):
            if not self._is_hello_expected:
                self.finish(frames.Refused(frames.RefusalReason.MALFORMED_FRAME))
                return
            self._hello_count += 1
            if self._hello_count > MAX_HELLO_COUNT:
                self.finish(frames.RetryAfter(0))
                return
            self._is_hello_expected = False
            self._restart_heartbeats()
        self._is_reply_required = False
        if not self._is_hello_expected and not isinstance(frame, frames.Present):
            self._on_frame(self, frame, data)

    def handle_disconnect(self) -> None:
        """Release the session. Later calls do nothing."""
        if self._connection is not None:
            self._connection = None
            self._on_end(self)

    def send_frame(self, data: bytes) -> None:
        """Send a protocol frame."""
        self._restart_heartbeats()
        self._write_frame(data)

    def expect_hello(self) -> None:
        """Wait for the Hello of a new attempt, and ignore late replies until then."""
        self._is_hello_expected = True
        self._due_s = self._runtime.get_monotonic_s() + HELLO_TIMEOUT_S

    def finish(self, frame: frames.Counted | frames.Refused | frames.RetryAfter) -> None:
        """Send a last frame and close the connection."""
        if connection := self._connection:
            connection.send(encode(frame))
            self.handle_disconnect()
            connection.close()

    def check_timers(self, now_s: float, max_interval_s: float) -> None:
        """Send a heartbeat if one is due, or end the session of a device that did not answer."""
        if now_s < self._due_s:
            return
        if self._is_hello_expected or self._is_reply_required:
            self.finish(frames.RetryAfter(0))
            return
        interval_s = compute_heartbeat_interval_s(now_s - self._last_progress_s, max_interval_s)
        self._due_s = now_s + interval_s
        self._is_reply_required = interval_s >= MIN_REPLY_INTERVAL_S
        next_frame_ms = int((interval_s + HEARTBEAT_SLACK_S) * 1000)
        self._write_frame(encode(frames.Waiting(next_frame_ms, self._is_reply_required)))

    def _restart_heartbeats(self) -> None:
        self._last_progress_s = self._runtime.get_monotonic_s()
        self._due_s = self._last_progress_s + MIN_HEARTBEAT_INTERVAL_S
        self._is_reply_required = False

    def _write_frame(self, data: bytes) -> None:
        if self._connection is not None:
            self._frame_budget += 1
            self._connection.send(data)
