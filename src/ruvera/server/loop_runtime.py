"""The Runtime interface on an asyncio event loop and the peer transport."""

import asyncio
import logging
import operator
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial, reduce
from random import Random, SystemRandom
from typing import Any

from ruvera.consensus.messages import URGENT_MESSAGE_TYPES, Superseded
from ruvera.errors import InvariantError, VerificationError
from ruvera.runtime import MessageT, ResultT
from ruvera.serialization import Decoder, Record, encode
from ruvera.server.fatal import abort_process, run_node_callback
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.worker_pool import WorkerPool

logger = logging.getLogger(__name__)

_TIMER_RESOLUTION_S = 0.001


class LoopRuntime:
    """Runs a node's timers and message handlers. See ruvera.runtime.Runtime for the contract."""

    def __init__(self, transport: PeerTransport) -> None:
        self.server_index = transport.server_index
        self.rng: Random = SystemRandom()
        self.worker_pool = WorkerPool()
        self._transport = transport
        self._loop = asyncio.get_running_loop()
        self._handlers: dict[type[Record], Callable[[int, Any], None]] = {}
        self._decoder: Decoder[Record] | None = None
        self._callbacks_by_due_ms: defaultdict[int, list[Callable[[], None]]] = defaultdict(list)
        self._is_closed = False

    def close(self) -> None:
        """Run no further timer or handler, so that storage can be closed."""
        self._is_closed = True

    def get_monotonic_s(self) -> float:
        """Return seconds since an arbitrary origin, including the time of a suspension."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def get_wall_time_s(self) -> float:
        """Return this server's Unix time."""
        return time.time()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        """Run `callback` once, after at least `delay_s`."""
        if delay_s <= 0:
            self._loop.call_soon(self._run_callbacks, (callback,))
            return
        # Ticks are on whole milliseconds, where `ceil` would split them between two timers.
        due_ms = round(1000 * (time.monotonic() + delay_s)) + 1
        if due_ms not in self._callbacks_by_due_ms:
            self._schedule_timer(due_ms)
        self._callbacks_by_due_ms[due_ms].append(callback)

    def run_job(
        self, job: Callable[[], ResultT], on_result: Callable[[ResultT | VerificationError], None]
    ) -> None:
        """Call `on_result` with the result of `job`, which runs in a worker if one is ready."""
        self.worker_pool.submit_job(
            job, lambda result: self._run_callbacks([partial(on_result, result)])
        )

    def subscribe(
        self, message_type: type[MessageT], handler: Callable[[int, MessageT], None]
    ) -> None:
        """Call `handler(sender_index, message)` for each received message of `message_type`."""
        if message_type in self._handlers:
            raise InvariantError(f"message type {message_type.__name__} already has a handler")
        self._handlers[message_type] = handler
        self._decoder = None

    def send(self, receiver_index: int, message: Record) -> None:
        """Send `message` to one server. A Record is immutable, so this server needs no copy."""
        if receiver_index == self.server_index and type(message) in self._handlers:
            self._loop.call_soon(self.dispatch_frame, receiver_index, message)
        else:
            self.broadcast((receiver_index,), message)

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        """Send `message` to several servers, encoding it once."""
        payload, is_urgent = encode(message), type(message) in URGENT_MESSAGE_TYPES
        for receiver_index in receiver_indexes:
            if receiver_index == self.server_index:
                self._loop.call_soon(self.dispatch_frame, receiver_index, payload)
            elif type(message) is Superseded:
                self._transport.send_on_all_connections(receiver_index, payload)
            elif is_urgent:
                self._transport.send_now(receiver_index, payload)
            else:
                self._transport.send(receiver_index, payload)

    def dispatch_frame(self, sender_index: int, payload: bytes | memoryview | Record) -> None:
        """Pass `payload`, decoded if necessary, to the handler of its message type."""
        if self._is_closed:
            return
        try:
            if self._decoder is None:
                self._decoder = Decoder(reduce(operator.or_, self._handlers), "peer message")
            message = payload if isinstance(payload, Record) else self._decoder.decode(payload)
            self._handlers[type(message)](sender_index, message)
        except VerificationError as error:
            logger.warning("dropped a message from server %d: %s", sender_index, error)
        except Exception as error:
            abort_process(error)

    def _schedule_timer(self, due_ms: int) -> None:
        delay_s = due_ms / 1000 - time.monotonic() + _TIMER_RESOLUTION_S
        self._loop.call_later(delay_s, self._fire_timer, due_ms)

    def _fire_timer(self, due_ms: int) -> None:
        # libuv counts a delay from the start of the loop iteration, so its timers can fire early.
        if 1000 * time.monotonic() < due_ms:
            self._schedule_timer(due_ms)
        else:
            self._run_callbacks(self._callbacks_by_due_ms.pop(due_ms))

    def _run_callbacks(self, callbacks: Iterable[Callable[[], None]]) -> None:
        for callback in callbacks:
            if not self._is_closed:
                run_node_callback(callback)
