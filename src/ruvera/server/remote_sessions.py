"""Prototype: a device's Session runs in its TLS worker, and the gateway calls it through a proxy.

The worker decodes the frames, and keeps the budget, the heartbeats and the timeouts. The server
keeps the state, which its casts read and change synchronously. An Open gets an extra heartbeat.
"""

import asyncio
import time
from collections.abc import Callable
from math import inf
from typing import Any

from ruvera.node.gateway import heartbeats
from ruvera.node.gateway.cast_state import verify_transition
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import BEFORE_HELLO, TRANSITIONS, State
from ruvera.protocol import frames
from ruvera.protocol.frames import WaitReason
from ruvera.serialization import encode


class SessionProxy:
    """The server's side. `add_call` takes the name and the arguments of a WorkerSession method."""

    def __init__(self, add_call: Callable[..., None], gateway: Any) -> None:
        self.state, self.wait_reason, self.request_s = State.CONNECTED, WaitReason.LOBBY, inf
        self._add_call, self._gateway = add_call, gateway

    def set_state(self, state: State) -> None:
        previous_state = self.state
        if state is not previous_state:
            verify_transition(TRANSITIONS, previous_state, state)
            is_open_page = state in (State.WELCOME_BARRIER, State.IDLE)
            self.state = state
            self.wait_reason = WaitReason.IDLE if is_open_page else WaitReason.LOBBY
            self._add_call("adopt_state", state)
            self._gateway.handle_transition(self, previous_state)

    def handle_frame(self, data: bytes) -> None:
        frame = frames.decode_device_frame(data)
        is_first = isinstance(frame, frames.Open | frames.Hello)
        if self.state is not State.CLOSED and is_first == (self.state in BEFORE_HELLO):
            self.request_s = inf
            self._gateway.handle_frame(self, frame, data)

    def handle_disconnect(self) -> None:
        self.set_state(State.CLOSED)

    def send_frame(self, data: bytes) -> None:
        self._add_call("send_frame", data)

    def announce_load(self) -> int:
        return 0

    def restart_heartbeats(self) -> None:
        self._add_call("restart_heartbeats")

    def announce_wait(self, expected_wait_s: float) -> None:
        self._add_call("announce_wait", expected_wait_s)

    def redirect(self, delay_s: float = 0.0, server_index: int | None = None) -> None:
        self.finish(frames.RetryAfter(int(delay_s * 1000), server_index))

    def finish(self, frame: Any) -> None:
        if self.state is not State.CLOSED:
            self._add_call("send_last_frame", encode(frame))
            self.set_state(State.CLOSED)


class WorkerSession(Session):
    """The worker's side."""

    def adopt_state(self, value: int) -> None:
        self.set_state(State(value))

    def send_last_frame(self, data: bytes) -> None:
        self._connection.send(data)
        self.set_state(State.CLOSED)
        self._connection.close()


class WorkerOwner:
    """The owner and the runtime of a worker's sessions."""

    server_index = 0
    get_monotonic_s = staticmethod(time.monotonic)

    def __init__(self, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self.heartbeat_policy = heartbeats.HeartbeatPolicy()
        self.call_later = asyncio.get_running_loop().call_later
        self.deadlines = Deadlines(self, Session.handle_deadline)

    def handle_frame(self, session: Any, _frame: object, data: bytes) -> None:
        session.remote.forward_frame(data)

    def handle_transition(self, session: Any, _previous_state: State) -> None:
        if session.state is State.CLOSED:
            session.remote.handle_disconnect()
