"""The clock, network and disk that server logic runs on.

The server process implements these interfaces with asyncio, TLS sockets and files, and the
deterministic simulation implements them from a seed. All callbacks run on one thread, and never
inside the call that registered them.

A VerificationError is the fault of a device or a peer. It ends only the callback that raises it,
whether that handles a message, a timer, a job's result, a durable write or a committed entry. Any
other exception stops the server.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from enum import Enum
from random import Random
from typing import Protocol, TypeVar, TypeVarTuple

from ruvera.errors import VerificationError
from ruvera.serialization import Record

logger = logging.getLogger(__name__)

ArgumentsT = TypeVarTuple("ArgumentsT")
MessageT = TypeVar("MessageT", bound=Record)
ResultT = TypeVar("ResultT")
# Passes a snapshot, piece by piece, to its argument. It may run on another thread.
SnapshotWriter = Callable[[Callable[[bytes], object]], None]

# Servers with the same monotonic clock, as on one machine, would otherwise all tick at once.
_TICK_ORIGIN_STEP_S = 0.037


class Runtime(Protocol):
    """One server's clock, randomness and connections to the other servers."""

    server_index: int
    rng: Random

    def get_monotonic_s(self) -> float:
        """Return seconds since an arbitrary origin."""

    def get_wall_time_s(self) -> float:
        """Return this server's Unix time, which may be wrong."""

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        """Run `callback` once, after at least `delay_s`."""

    def run_job(
        self, job: Callable[[], ResultT], on_result: Callable[[ResultT | VerificationError], None]
    ) -> None:
        """Call `on_result` once, with the result of `job` or the VerificationError that it raised.

        `job` may run in another process, and more than once. So it must be pure and picklable, and
        hold no secret. Results come in any order. Any other exception stops the server.
        """

    def subscribe(
        self, message_type: type[MessageT], handler: Callable[[int, MessageT], None]
    ) -> None:
        """Call `handler(sender_index, message)` for each received message of `message_type`.

        `message_type` needs a unique string tag. If `handler` raises VerificationError, the
        message is logged and dropped. Any other exception stops the server.
        """

    def send(self, receiver_index: int, message: Record) -> None:
        """Send `message`, which may be lost, delayed or reordered. A server may send to itself."""

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        """Send `message` to several servers, encoding it once."""


class Table(Enum):
    """The tables of a data directory. A corrupt row of EVIDENCE or CACHE reads as missing.

    LOG belongs to the storage itself, which keeps the log's records in it.
    """

    METADATA = "metadata"
    LOG = "log"
    EVIDENCE = "evidence"
    CACHE = "cache"


class Put(Record, frozen=True):
    """Insert or replace the value of `key`."""

    table: Table
    key: bytes
    value: bytes


class DeleteRange(Record, frozen=True):
    """Delete every key from `first_key` to `last_key`, both included."""

    table: Table
    first_key: bytes
    last_key: bytes


class EraseRange(DeleteRange, frozen=True):
    """A DeleteRange for secrets: no file of the storage keeps a deleted value. It is slower."""


class ReplaceRecords(Record, frozen=True):
    """Replace the log's records from `first_index` on, which is at most their number."""

    first_index: int
    records: Sequence[bytes] = ()


class PutLogValue(Record, frozen=True):
    """Replace a value that changes with most rounds. A write of only the log is the cheapest."""

    key: bytes
    value: bytes


Operation = Put | DeleteRange | ReplaceRecords | PutLogValue


class Storage(Protocol):
    """Ordered tables and a log. A read is only guaranteed to see writes that are durable."""

    @property
    def commit_count(self) -> int:
        """The number of transactions that this process has made durable."""

    def get(self, table: Table, key: bytes) -> bytes | None:
        """Return the value of `key`, or None."""

    def scan(self, table: Table, first_key: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return up to `limit` (key, value) pairs from `first_key` on, in key order."""

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        """Return up to `limit` records of the log from `first_index` on."""

    def get_log_value(self, key: bytes) -> bytes | None:
        """Return the value of the last PutLogValue of `key`, or None."""

    def write(
        self, operations: Sequence[Operation], on_durable: Callable[[], None] | None = None
    ) -> None:
        """Apply `operations` atomically and in call order; call `on_durable` after fsync."""

    def read_snapshot(self) -> bytes:
        """Return the output of an earlier `write_snapshot`, possibly corrupt, or no bytes."""

    def write_snapshot(self, writer: SnapshotWriter) -> None:
        """Replace the snapshot with the output of `writer`, in the background and best-effort."""


def execute_job(job: Callable[[], ResultT]) -> ResultT | VerificationError:
    """Return the result of `job`, or the VerificationError that it raised."""
    try:
        return job()
    except VerificationError as error:
        return error


def run_callback(callback: Callable[[*ArgumentsT], object], *arguments: *ArgumentsT) -> bool:
    """Run `callback(*arguments)`. Log a VerificationError, and then return False."""
    try:
        callback(*arguments)
    except VerificationError as error:
        logger.error("dropped a request with invalid data: %s", error, exc_info=error)
        return False
    return True


def compute_tick_delay_s(runtime: Runtime, interval_s: float) -> float:
    """Return the delay to the next tick of `interval_s` that is at least half an interval away.

    A server's ticks are multiples of `interval_s` from one origin, so its timers share wake-ups.
    A wake-up costs more than most callbacks; see journal/decisions/ballot-cpu.md.
    """
    time_s = runtime.get_monotonic_s() + runtime.server_index * _TICK_ORIGIN_STEP_S
    return 1.5 * interval_s - (time_s + interval_s / 2) % interval_s


def call_periodically(runtime: Runtime, interval_s: float, callback: Callable[[], None]) -> None:
    """Run `callback` every `interval_s` for the life of the server."""
    ConditionalTimer(runtime, interval_s, callback, lambda: True).start()


class ConditionalTimer:
    """After `start`, runs `callback` every `interval_s` until `is_needed` returns False."""

    def __init__(
        self,
        runtime: Runtime,
        interval_s: float,
        callback: Callable[[], None],
        is_needed: Callable[[], bool],
    ) -> None:
        self._runtime = runtime
        self._interval_s = interval_s
        self._callback = callback
        self._is_needed = is_needed
        self._is_scheduled = False

    def start(self) -> None:
        """Schedule the next tick, unless one is scheduled."""
        if not self._is_scheduled:
            self._is_scheduled = True
            delay_s = compute_tick_delay_s(self._runtime, self._interval_s)
            self._runtime.call_later(delay_s, self._handle_tick)

    def _handle_tick(self) -> None:
        self._is_scheduled = False
        if self._is_needed():
            self.start()
            self._callback()
