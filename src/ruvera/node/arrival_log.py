"""The voters who reached any gateway before close, and so may still join while clusters drain.

The set only grows, so it needs no consensus and also works without a majority. Each server stores
the voters whom it saw, and exchanges them with the others through the leader.
"""

from collections import deque
from collections.abc import Container, Iterable
from contextlib import suppress
from math import inf

from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.majority_clock import MajorityClock
from ruvera.protocol.frames import Hello
from ruvera.runtime import Put, Table, call_periodically
from ruvera.serialization import Decoder, Index, Record, encode

TICK_INTERVAL_S = 0.2
# A cast lasts at most five minutes, so no earlier one is in progress at close.
RECORD_BEFORE_CLOSE_S = 300.0
# The devices of a gateway that fails earlier reach another one before close.
SYNC_BEFORE_CLOSE_S = 20.0
SYNC_INTERVAL_PER_SERVER_S = 0.005
# The leader sends each voter to every server. In a large deployment a gateway therefore waits
# until the ledger has reserved most of them, which makes their records redundant.
SEND_DELAY_PER_SERVER_S = 0.01
MAX_BATCH_SIZE = 8192
# A server that sent a full batch sends its next one within this time.
NEXT_BATCH_TIMEOUT_S = 2.0
KEY_PREFIX = b"arrivals/"
SCAN_LIMIT = 256
# Devices report their own response times, so this bounds the delay that one can cause.
MAX_RESPONSE_TIME_MS = 4000
# The last lobby's minimum wait after a fault covers devices up to this response time.
FAST_RESPONSE_TIME_MS = 330


class Arrival(Record, frozen=True):
    """A voter who arrived in time."""

    voter_index: Index
    response_time_ms: Index


_BATCH_DECODER = Decoder[list[Arrival]](list[Arrival], "arrival batch")


def get_response_time_ms(hello: Hello) -> int:
    """Return the response time in `hello`, at most MAX_RESPONSE_TIME_MS."""
    return min(hello.response_time_ms, MAX_RESPONSE_TIME_MS)


class ArrivalCursor(Record, frozen=True):
    """How much of each other's log a server and the leader of `term` have."""

    term: int
    sent_count: Index
    received_count: Index


class ArrivalSyncRequest(Record, frozen=True, tag="arrival_sync_request"):
    """Gives the leader the sender's voters from `cursor` on, and requests the leader's."""

    cursor: ArrivalCursor
    arrivals: tuple[Arrival, ...]


class ArrivalSyncReply(Record, frozen=True, tag="arrival_sync_reply"):
    """Acknowledges `accepted_count` voters, and carries the leader's from `cursor` on."""

    cursor: ArrivalCursor
    accepted_count: Index
    arrivals: tuple[Arrival, ...]
    # Neither the leader nor any server that it hears from has further voters to send.
    is_complete: bool


class ArrivalLog:
    """This server's copy of the set. It may omit voters whom the ledger has reserved."""

    def __init__(self, context: NodeContext, clock: MajorityClock) -> None:
        self._context = context
        self._clock = clock
        self._arrivals: dict[int, Arrival] = {}
        # What this server sends in the current term. Cursors index it, so it is append-only.
        self._log: list[Arrival] = []
        # Each with the monotonic time from which it may be sent.
        self._unsent_arrivals: deque[tuple[float, Arrival]] = deque()
        self._unsaved_arrivals: list[Arrival] = []
        self._cursor = ArrivalCursor(-1, 0, 0)
        self._synchronized_term = -1
        self._next_sync_s = self._next_batch_deadline_s = -inf
        context.runtime.subscribe(ArrivalSyncRequest, self._handle_request)
        context.runtime.subscribe(ArrivalSyncReply, self._handle_reply)

    def __contains__(self, voter_index: int) -> bool:
        return voter_index in self._arrivals or self._context.state.was_reserved(voter_index)

    @property
    def is_synchronized(self) -> bool:
        """Whether the last voters were sent, and the latest exchange left nothing to transfer."""
        delay_per_server_s = SEND_DELAY_PER_SERVER_S + 2 * SYNC_INTERVAL_PER_SERVER_S
        delay_s = delay_per_server_s * self._context.manifest.server_count + 4 * TICK_INTERVAL_S
        is_due = self._clock.get_time_after_close_s() >= delay_s
        return is_due and self._synchronized_term == self._context.replica.term

    def start(self) -> None:
        """Load the stored voters and start the timer."""
        self._load_arrivals()
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def add_voter(self, hello: Hello) -> None:
        """Record that the sender of the authenticated `hello` arrived in time."""
        voter = hello.join.header.voter_index
        if voter not in self._arrivals and self._is_close_within(RECORD_BEFORE_CLOSE_S):
            arrival = Arrival(voter, get_response_time_ms(hello))
            self._arrivals[voter] = arrival
            delay_s = SEND_DELAY_PER_SERVER_S * self._context.manifest.server_count
            due_s = self._context.runtime.get_monotonic_s() + delay_s
            self._unsent_arrivals.append((due_s, arrival))
            self._unsaved_arrivals.append(arrival)

    def has_slower_voter(self, response_time_ms: float, excluded_voters: Container[int]) -> bool:
        """Return whether an uncounted voter not in `excluded_voters` exceeds `response_time_ms`."""
        # The latest arrivals are the least likely to be counted.
        return any(
            voter not in excluded_voters and self._is_uncounted(voter)
            for voter, item in reversed(self._arrivals.items())
            if item.response_time_ms > response_time_ms
        )

    def _prune_arrivals(self) -> list[Arrival]:
        """Remove the counted voters from the set, and return the others."""
        self._arrivals = {
            voter: item for voter, item in self._arrivals.items() if self._is_uncounted(voter)
        }
        return list(self._arrivals.values())

    def _is_close_within(self, duration_s: float) -> bool:
        return self._clock.get_upper_time_s() >= self._context.manifest.closes_at_s - duration_s

    def _is_uncounted(self, voter: int) -> bool:
        context = self._context
        return voter < context.manifest.roll_size and context.state.get_receipt_index(voter) is None

    def _merge_arrivals(self, arrivals: Iterable[Arrival]) -> Iterable[Arrival]:
        """Add `arrivals` to the set, and return the new ones."""
        new_arrivals = {
            item.voter_index: item
            for item in arrivals
            if item.voter_index not in self._arrivals and self._is_uncounted(item.voter_index)
        }
        self._arrivals.update(new_arrivals)
        return new_arrivals.values()

    def _handle_tick(self) -> None:
        context = self._context
        self._save_arrivals()
        now_s, leader = context.runtime.get_monotonic_s(), context.replica.leader_index
        is_due = now_s >= self._next_sync_s and self._is_close_within(SYNC_BEFORE_CLOSE_S)
        if is_due and leader is not None and context.state.closed_index is None:
            self._next_sync_s = now_s + SYNC_INTERVAL_PER_SERVER_S * context.manifest.server_count
            self._update_term()
            self._append_unsent_arrivals(now_s)
            batch = self._read_batch(self._cursor.sent_count)
            context.runtime.send(leader, ArrivalSyncRequest(self._cursor, batch))

    def _update_term(self) -> None:
        if self._cursor.term != self._context.replica.term:
            self._cursor = ArrivalCursor(self._context.replica.term, 0, 0)
            unsent = {item for _, item in self._unsent_arrivals}
            self._log = [item for item in self._prune_arrivals() if item not in unsent]

    def _append_unsent_arrivals(self, now_s: float) -> None:
        """Append the arrivals that add information to the ledger's reservations."""
        was_reserved = self._context.state.was_reserved
        while self._unsent_arrivals and self._unsent_arrivals[0][0] <= now_s:
            _, item = self._unsent_arrivals.popleft()
            voter, is_slow = item.voter_index, item.response_time_ms > FAST_RESPONSE_TIME_MS
            if not was_reserved(voter) or (is_slow and self._is_uncounted(voter)):
                self._log.append(item)

    def _read_batch(self, first_index: int) -> tuple[Arrival, ...]:
        return tuple(self._log[first_index : first_index + MAX_BATCH_SIZE])

    def _handle_request(self, sender: int, request: ArrivalSyncRequest) -> None:
        self._update_term()
        if request.cursor.term == self._cursor.term:
            self._log += self._merge_arrivals(request.arrivals)
            batch = self._read_batch(request.cursor.received_count)
            now_s = self._context.runtime.get_monotonic_s()
            if len(request.arrivals) == MAX_BATCH_SIZE:
                self._next_batch_deadline_s = now_s + NEXT_BATCH_TIMEOUT_S
            is_complete = len(batch) < MAX_BATCH_SIZE and now_s >= self._next_batch_deadline_s
            reply = ArrivalSyncReply(request.cursor, len(request.arrivals), batch, is_complete)
            self._context.runtime.send(sender, reply)

    def _handle_reply(self, _sender: int, reply: ArrivalSyncReply) -> None:
        cursor = self._cursor
        new_arrivals = self._merge_arrivals(reply.arrivals)
        if reply.cursor.term != cursor.term:
            self._log += new_arrivals  # The other servers may lack a former leader's voters.
        elif reply.cursor == cursor:
            self._cursor = ArrivalCursor(
                cursor.term,
                cursor.sent_count + reply.accepted_count,
                cursor.received_count + len(reply.arrivals),
            )
            self._synchronized_term = cursor.term if reply.is_complete else -1

    def _save_arrivals(self) -> None:
        was_reserved = self._context.state.was_reserved
        batch = [item for item in self._unsaved_arrivals if not was_reserved(item.voter_index)]
        self._unsaved_arrivals = []
        if batch:
            # A voter is saved once, so the first one identifies the batch.
            key = KEY_PREFIX + batch[0].voter_index.to_bytes(4)
            self._context.storage.write([Put(Table.METADATA, key, encode(batch))])

    def _load_arrivals(self) -> None:
        first_key = KEY_PREFIX
        while rows := self._context.storage.scan(Table.METADATA, first_key, SCAN_LIMIT):
            for key, value in rows:
                if not key.startswith(KEY_PREFIX):
                    return
                with suppress(VerificationError):  # A corrupt batch can only cause refusals.
                    self._merge_arrivals(_BATCH_DECODER.decode(value))
                first_key = key + b"\0"
