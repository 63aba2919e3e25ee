"""One device's connection: its state, frame budget, heartbeats and timeouts."""

from math import inf
from typing import Protocol

from ruvera.errors import VerificationError
from ruvera.node.gateway import heartbeats
from ruvera.node.gateway.cast_state import verify_transition
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.heartbeats import HeartbeatPolicy
from ruvera.node.gateway.session_state import BEFORE_HELLO, TRANSITIONS, State
from ruvera.node.timing import DEVICE_TIMEOUT_S
from ruvera.protocol import frames
from ruvera.protocol.frames import WaitReason
from ruvera.runtime import Runtime
from ruvera.serialization import encode

HELLO_TIMEOUT_S = 2 * DEVICE_TIMEOUT_S
# Each frame to the device permits one from it, so a device cannot make a server work unprompted.
# A Hello also permits its Deposit.
INITIAL_FRAME_BUDGET = 2
MAX_HELLO_COUNT = 10
_AFTER_CAST = (State.EXCLUDED, State.OUTCOME_BARRIER, State.CLOSED)


class Connection(Protocol):
    """The driver's side of a device connection."""

    def send(self, frame: bytes) -> None:
        """Queue one frame."""

    def close(self) -> None:
        """Close the connection after the queued frames."""


class SessionOwner(Protocol):
    """The gateway, as its sessions see it."""

    deadlines: "Deadlines[Session]"
    max_frame_bytes: int

    @property
    def heartbeat_policy(self) -> HeartbeatPolicy:
        """The heartbeat intervals for the current load."""

    def handle_frame(self, session: "Session", frame: frames.DeviceFrame, data: bytes) -> None:
        """Process a frame that the state of `session` permits."""

    def handle_late_deposit(self, deposit: frames.Deposit) -> None:
        """Process an unauthenticated `deposit` that has crossed the end of its cast."""

    def handle_transition(self, session: "Session", previous_state: State) -> None:
        """Update the indexes after `session` has left `previous_state`."""


class Session:
    """Decodes a device's frames for `owner`, and ends the connection of a silent device.

    `request_s` is the time of the heartbeat that the device has not answered, or infinity. The
    owner sets `wait_reason` while the state is CASTING.
    """

    def __init__(self, runtime: Runtime, connection: Connection, owner: SessionOwner) -> None:
        self.state = State.CONNECTED
        self.wait_reason = WaitReason.LOBBY
        self.request_s = inf
        self._runtime = runtime
        self._connection = connection
        self._owner = owner
        self._frame_budget = INITIAL_FRAME_BUDGET
        self._frame_count = self._hello_count = 0
        self._base_interval_s = heartbeats.DEFAULT_INTERVAL_S
        self._last_progress_s = self._busy_interval_s = 0.0
        self._heartbeat_due_s = self._timeout_s = inf
        self._is_deposit_awaited = False
        self._early_deposit: frames.Deposit | None = None
        self._voter_index: int | None = None
        self._expect_hello()

    @property
    def is_seated(self) -> bool:
        """Whether the device is in a cluster."""
        return self.wait_reason is WaitReason.CLUSTER

    def set_state(self, state: State) -> None:
        """Change to `state`, which must be the current one or follow it in TRANSITIONS."""
        previous_state = self.state
        if state is previous_state:
            return
        verify_transition(TRANSITIONS, previous_state, state)
        is_open_page = state in (State.WELCOME_BARRIER, State.IDLE)
        self.state, self.wait_reason = state, WaitReason.IDLE if is_open_page else WaitReason.LOBBY
        # The next Hello and its Deposit can cross a RetryAfter.
        self._is_deposit_awaited |= state in (State.IDLE, State.EXCLUDED)
        if state is State.EXCLUDED:
            self._expect_hello()
        elif state is State.CLOSED:
            self._owner.deadlines.discard_item(self)
        self._owner.handle_transition(self, previous_state)

    def handle_frame(self, data: bytes) -> None:
        """Process one frame from the device."""
        if self.state is State.CLOSED and not self._is_deposit_awaited:
            return
        try:
            frame = self._decode_frame(data)
        except VerificationError:
            self.finish(frames.Refused(frames.RefusalReason.MALFORMED_FRAME))
            self._stop_awaiting_deposit()
            return
        if isinstance(frame, frames.Deposit):
            is_own = frame.public.join.header.voter_index == self._voter_index
            if self.state is State.HELLO_BARRIER:
                self._early_deposit = frame
            elif self._is_deposit_awaited and self.state in _AFTER_CAST and is_own:
                self._owner.handle_late_deposit(frame)
            self._stop_awaiting_deposit()
        if self.state is State.CLOSED:
            return
        if isinstance(frame, frames.Open | frames.Hello):
            self._handle_first_frame(frame, data)
        elif self.state not in BEFORE_HELLO:  # Otherwise it is a late reply of an earlier attempt.
            self.request_s = self._timeout_s = inf
            self._owner.handle_frame(self, frame, data)

    def handle_disconnect(self) -> None:
        """Release the session. Later calls do nothing."""
        self._is_deposit_awaited = False
        self.set_state(State.CLOSED)

    def handle_deadline(self) -> None:
        """Send a heartbeat if one is due, or end the session of a device that did not answer."""
        now_s = self._runtime.get_monotonic_s()
        if now_s >= self._timeout_s:
            self.redirect()
        elif now_s >= self._heartbeat_due_s:
            # A device that vanished without a seat must not get one.
            is_reply_required = (
                self.state is State.CASTING
                and not self.is_seated
                and self.request_s == inf
                and now_s - self._last_progress_s >= heartbeats.MIN_WAIT_FOR_REPLY_S
            )
            self._send_heartbeat(now_s, is_reply_required)
        else:
            self._schedule_deadline()

    def send_frame(self, data: bytes) -> None:
        """Send a protocol frame."""
        self._write_frame(data)
        self._last_progress_s = now_s = self._runtime.get_monotonic_s()
        is_idle = self.state is State.IDLE
        self._heartbeat_due_s = now_s + (
            heartbeats.IDLE_INTERVAL_S if is_idle else self._base_interval_s
        )
        self._schedule_deadline()

    def await_deposit(self) -> None:
        """Pass on the next Deposit even if it crosses an Excluded or a RetryAfter.

        Its member may leave before the device can repeat it.
        """
        self._is_deposit_awaited = True

    def take_early_deposit(self) -> frames.Deposit | None:
        """Return and forget the Deposit that has arrived during HELLO_BARRIER, if any."""
        deposit, self._early_deposit = self._early_deposit, None
        return deposit

    def announce_load(self) -> int:
        """Return the `busy_next_frame_ms` of the Welcome that is sent next, and adopt it."""
        interval_s = self._owner.heartbeat_policy.base_interval_s
        self._busy_interval_s = interval_s if interval_s > heartbeats.DEFAULT_INTERVAL_S else 0.0
        return heartbeats.compute_next_frame_ms(interval_s) if self._busy_interval_s else 0

    def restart_heartbeats(self) -> None:
        """Record progress without a frame, after which heartbeats are frequent again."""
        self._last_progress_s = now_s = self._runtime.get_monotonic_s()
        self._heartbeat_due_s = min(self._heartbeat_due_s, now_s + self._base_interval_s)
        self._schedule_deadline()

    def announce_wait(self, expected_wait_s: float) -> None:
        """Send a heartbeat now, and later ones as rarely as after `expected_wait_s`."""
        now_s = self._runtime.get_monotonic_s()
        self._last_progress_s = now_s - expected_wait_s
        self._send_heartbeat(now_s, is_reply_required=False)

    def redirect(self, delay_s: float = 0.0, server_index: int | None = None) -> None:
        """Send the device to `server_index`, or to any other server, after `delay_s`."""
        self.finish(frames.RetryAfter(int(delay_s * 1000), server_index))

    def finish(self, frame: frames.Counted | frames.Refused | frames.RetryAfter) -> None:
        """Send a last frame, and close the connection once no deposit is awaited."""
        if self.state is State.CLOSED:
            return
        self._connection.send(encode(frame))
        self.set_state(State.CLOSED)
        if self._is_deposit_awaited and isinstance(frame, frames.RetryAfter):
            self._frame_budget += 1
            self._runtime.call_later(DEVICE_TIMEOUT_S, self._stop_awaiting_deposit)
        else:
            self._is_deposit_awaited = False
            self._connection.close()

    def _stop_awaiting_deposit(self) -> None:
        if self._is_deposit_awaited and self.state is State.CLOSED:
            self._connection.close()
        self._is_deposit_awaited = False

    def _decode_frame(self, data: bytes) -> frames.DeviceFrame:
        self._frame_count += 1
        if self._frame_count > self._frame_budget or len(data) > self._owner.max_frame_bytes:
            raise VerificationError("the device exceeded its frame limits")
        frame = frames.decode_device_frame(data)
        if isinstance(frame, frames.Open) and self._frame_count > 1:
            raise VerificationError("Open is not the first frame of the connection")
        if isinstance(frame, frames.Hello) and self.state not in (*BEFORE_HELLO, State.CLOSED):
            raise VerificationError("a second Hello arrived during one attempt")
        return frame

    def _handle_first_frame(self, frame: frames.Open | frames.Hello, data: bytes) -> None:
        if isinstance(frame, frames.Hello):
            self._hello_count += 1
            self._frame_budget += 1
            self._voter_index = frame.join.header.voter_index
            self.await_deposit()
        else:
            self._voter_index = frame.voter_index
        if self._hello_count > MAX_HELLO_COUNT:
            self.redirect()
            return
        was_open = self.state in (State.WELCOME_BARRIER, State.IDLE)
        busy_interval_s = self._busy_interval_s if was_open else 0.0
        frame_budget, self._timeout_s = self._frame_budget, inf
        self._base_interval_s = busy_interval_s or heartbeats.DEFAULT_INTERVAL_S
        self.restart_heartbeats()
        self._owner.handle_frame(self, frame, data)
        is_answered = self._frame_budget != frame_budget or self.state is State.CLOSED
        if was_open and not busy_interval_s and not is_answered:
            # Without an immediate answer, the device assumes that the idle connection has died.
            self.announce_wait(0.0)

    def _expect_hello(self) -> None:
        self._timeout_s = self._runtime.get_monotonic_s() + HELLO_TIMEOUT_S
        self.request_s = self._heartbeat_due_s = inf
        self._schedule_deadline()

    def _send_heartbeat(self, now_s: float, is_reply_required: bool) -> None:
        policy, reason = self._owner.heartbeat_policy, self.wait_reason
        interval_s = heartbeats.IDLE_INTERVAL_S
        if self.state is not State.IDLE:
            interval_s = heartbeats.compute_interval_s(
                policy, reason, now_s - self._last_progress_s
            )
        self._heartbeat_due_s, self._base_interval_s = now_s + interval_s, policy.base_interval_s
        if is_reply_required:
            self.request_s, self._timeout_s = now_s, now_s + DEVICE_TIMEOUT_S
        self._write_frame(
            encode(heartbeats.build_heartbeat(policy, reason, interval_s, is_reply_required))
        )
        self._schedule_deadline()

    def _schedule_deadline(self) -> None:
        if self.state is not State.CLOSED:
            self._owner.deadlines.schedule_item(self, min(self._heartbeat_due_s, self._timeout_s))

    def _write_frame(self, data: bytes) -> None:
        if self.state is not State.CLOSED:
            self._frame_budget += 1
            self._connection.send(data)
