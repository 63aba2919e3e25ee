"""One device's connection: its frame budget, heartbeats and timeouts."""

from collections.abc import Callable
from math import inf
from typing import Protocol

from ruvera.errors import VerificationError
from ruvera.node.timing import DEVICE_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol import frames
from ruvera.protocol.frames import WaitReason
from ruvera.runtime import Runtime
from ruvera.serialization import encode

SESSION_TICK_INTERVAL_S = 2 * TICK_INTERVAL_S
HEARTBEAT_SLACK_S = SESSION_TICK_INTERVAL_S + TICK_INTERVAL_S
MIN_HEARTBEAT_INTERVAL_S = frames.DEFAULT_NEXT_FRAME_S - HEARTBEAT_SLACK_S
MAX_HEARTBEAT_INTERVAL_S = 2 * DEVICE_TIMEOUT_S
# Under the one minute after which many proxies and NATs drop a silent connection.
IDLE_HEARTBEAT_INTERVAL_S = 45.0
# Queued and idle sessions number thousands, so their timers are checked less often.
SLOW_TICK_INTERVAL_S = 10 * SESSION_TICK_INTERVAL_S
SLOW_HEARTBEAT_SLACK_S = SLOW_TICK_INTERVAL_S + HEARTBEAT_SLACK_S
IDLE_NEXT_FRAME_MS = int((IDLE_HEARTBEAT_INTERVAL_S + SLOW_HEARTBEAT_SLACK_S) * 1000)
HELLO_TIMEOUT_S = 2 * DEVICE_TIMEOUT_S
# Each frame to the device permits one from it, so a device cannot make a server work unprompted.
INITIAL_FRAME_BUDGET = 2
MAX_HELLO_COUNT = 10

GatewayFrame = frames.Open | frames.Hello | frames.ClusterReply

_ADMITTED_REASONS = (WaitReason.LOBBY, WaitReason.CLUSTER)


class Connection(Protocol):
    """The driver's side of a device connection."""

    def send(self, frame: bytes) -> None:
        """Queue one frame."""

    def close(self) -> None:
        """Close the connection after the queued frames."""


class Session:
    """Decodes a device's frames for the gateway, and ends the connection of a silent device.

    `wait_reason` is what the next heartbeat states.
    """

    def __init__(
        self,
        runtime: Runtime,
        connection: Connection,
        on_frame: Callable[["Session", GatewayFrame, bytes], None],
        on_end: Callable[["Session"], None],
    ) -> None:
        self.wait_reason = WaitReason.LOBBY
        self._runtime = runtime
        self._connection: Connection | None = connection
        self._on_frame = on_frame
        self._on_end = on_end
        self._frame_budget = INITIAL_FRAME_BUDGET
        self._frame_count = self._hello_count = 0
        self._last_progress_s = 0.0
        self._heartbeat_due_s = self._reply_due_s = inf
        self._is_hello_expected = False
        self.expect_hello()

    def handle_frame(self, data: bytes) -> None:
        """Process one frame from the device."""
        if self._connection is None:
            return
        try:
            frame = self._decode_frame(data)
        except VerificationError:
            self.finish(frames.Refused(frames.RefusalReason.MALFORMED_FRAME))
            return
        if isinstance(frame, frames.Open):
            self.wait_reason, self._reply_due_s = WaitReason.IDLE, inf
            self._on_frame(self, frame, data)
        elif isinstance(frame, frames.Hello):
            self._handle_hello(frame, data)
        elif not self._is_hello_expected:
            self._reply_due_s = inf
            if not isinstance(frame, frames.Present):
                self._on_frame(self, frame, data)

    def handle_disconnect(self) -> None:
        """Release the session. Later calls do nothing."""
        if self._connection is not None:
            self._connection = None
            self._on_end(self)

    def send_frame(self, data: bytes) -> None:
        """Send a protocol frame."""
        self.restart_heartbeats()
        self._write_frame(data)

    def restart_heartbeats(self) -> None:
        """Record progress, after which heartbeats are frequent again."""
        now_s = self._last_progress_s = self._runtime.get_monotonic_s()
        self._heartbeat_due_s = now_s + self._compute_interval_s(now_s, inf)

    def get_silence_s(self) -> float:
        """Return the age of the request that the device has not answered, or 0."""
        return max(0.0, self._runtime.get_monotonic_s() + DEVICE_TIMEOUT_S - self._reply_due_s)

    def announce_wait(self, reason: WaitReason, expected_wait_s: float) -> None:
        """Send a heartbeat now, and later ones as rarely as after `expected_wait_s`."""
        now_s = self._runtime.get_monotonic_s()
        self.wait_reason, self._last_progress_s = reason, now_s - expected_wait_s
        self._send_heartbeat(now_s, inf, is_reply_required=False)

    def expect_hello(self) -> None:
        """Wait for the Hello of a new attempt, and ignore late replies until then."""
        self._is_hello_expected, self._heartbeat_due_s = True, inf
        self._reply_due_s = self._runtime.get_monotonic_s() + HELLO_TIMEOUT_S

    def redirect(self, delay_s: float = 0.0, server_index: int | None = None) -> None:
        """Send the device to `server_index`, or to any other server, after `delay_s`."""
        self.finish(frames.RetryAfter(int(delay_s * 1000), server_index))

    def finish(self, frame: frames.Counted | frames.Refused | frames.RetryAfter) -> None:
        """Send a last frame and close the connection."""
        if connection := self._connection:
            connection.send(encode(frame))
            self.handle_disconnect()
            connection.close()

    def check_timers(self, now_s: float, max_interval_s: float = inf) -> None:
        """Send a heartbeat if one is due, or end the session of a device that did not answer.

        `max_interval_s` bounds the time to the next heartbeat of an admitted device.
        """
        if now_s >= self._reply_due_s:
            self.redirect()
        elif now_s >= self._heartbeat_due_s:
            # A device that vanished without a seat must not get one. Most have one within 2 s.
            is_reply_required = (
                self.wait_reason in (WaitReason.QUEUED, WaitReason.LOBBY)
                and self._reply_due_s == inf
                and now_s - self._last_progress_s >= 2 * MIN_HEARTBEAT_INTERVAL_S
            )
            self._send_heartbeat(now_s, max_interval_s, is_reply_required)

    def _decode_frame(self, data: bytes) -> frames.DeviceFrame:
        self._frame_count += 1
        if self._frame_count > self._frame_budget or len(data) > frames.MAX_DEVICE_FRAME_BYTES:
            raise VerificationError("the device exceeded its frame limits")
        frame = frames.decode_device_frame(data)
        if isinstance(frame, frames.Open) and self._frame_count > 1:
            raise VerificationError("Open is not the first frame of the connection")
        if isinstance(frame, frames.Hello) and not self._is_hello_expected:
            raise VerificationError("a second Hello arrived during one attempt")
        return frame

    def _handle_hello(self, hello: frames.Hello, data: bytes) -> None:
        self._hello_count += 1
        if self._hello_count > MAX_HELLO_COUNT:
            self.redirect()
            return
        was_idle, frame_budget = self.wait_reason is WaitReason.IDLE, self._frame_budget
        self.wait_reason = WaitReason.LOBBY if hello.cluster_id is None else WaitReason.CLUSTER
        self._is_hello_expected, self._reply_due_s = False, inf
        self.restart_heartbeats()
        self._on_frame(self, hello, data)
        if was_idle and self._frame_budget == frame_budget:
            # Without an immediate answer, the device assumes that the idle connection has died.
            self.announce_wait(self.wait_reason, 0.0)

    def _send_heartbeat(self, now_s: float, max_interval_s: float, is_reply_required: bool) -> None:
        interval_s = self._compute_interval_s(now_s, max_interval_s)
        self._heartbeat_due_s = now_s + interval_s
        if is_reply_required:
            self._reply_due_s = now_s + DEVICE_TIMEOUT_S
        is_admitted = self.wait_reason in _ADMITTED_REASONS
        slack_s = HEARTBEAT_SLACK_S if is_admitted else SLOW_HEARTBEAT_SLACK_S
        next_frame_ms = int((interval_s + slack_s) * 1000)
        heartbeat = frames.Waiting(next_frame_ms, is_reply_required, self.wait_reason)
        self._write_frame(encode(heartbeat))

    def _compute_interval_s(self, now_s: float, max_interval_s: float) -> float:
        """Return the time to the next heartbeat, by which a failover may lengthen the wait."""
        if self.wait_reason is WaitReason.IDLE:
            return IDLE_HEARTBEAT_INTERVAL_S
        waited_s = now_s - self._last_progress_s
        if self.wait_reason in _ADMITTED_REASONS:
            interval_s = min(waited_s / 3, MAX_HEARTBEAT_INTERVAL_S, max_interval_s)
        else:
            # A queued device keeps its position in a failover, so it need not notice one early.
            interval_s = min(waited_s, IDLE_HEARTBEAT_INTERVAL_S)
        return max(interval_s, MIN_HEARTBEAT_INTERVAL_S)

    def _write_frame(self, data: bytes) -> None:
        if self._connection is not None:
            self._frame_budget += 1
            self._connection.send(data)
