"""Closing the election by the clocks of a majority of servers."""

import math

from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.entries import (
    ClusterOpened,
    ElectionClosed,
    Entry,
    Verdict,
    compute_close_digest,
    encode_entry,
)
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.gateway.failover_window import FailoverWindow
from ruvera.node.lifecycle.drain_clock import DrainClock
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.messages import ExtendDrain
from ruvera.node.submission import RetryingSubmitter
from ruvera.serialization import Index, Record, Signature

POLL_INTERVAL_S = 0.25
STATEMENT_INTERVAL_S = 1.0
# A statement expires unless repeated, so clocks that were wrong at different times do not add up.
STATEMENT_TIMEOUT_S = 5.0
# Voters who cast before the closing time may still be in a lobby, or between two attempts.
MIN_DRAIN_S = 6.0
MIN_IDLE_S = 4.0
# No voter can extend the drain beyond this.
MAX_DRAIN_S = 150.0
MAX_DRAIN_CLOCK_LAG_S = 3


class CloseStatement(Record, frozen=True, tag="close_statement"):
    """Tells the leader that the sender's clock has passed the closing time.

    `drain_time_s` is the sender's DrainClock.
    """

    signature: Signature
    drain_time_s: Index = 0


class MajorityDrainTime(Record, frozen=True, tag="majority_drain_time"):
    """From the leader to a server whose reported drain time trails that of a majority."""

    time_s: Index


class Closing:
    """Sends this server's close statement; as the leader, drains clusters and then closes."""

    def __init__(self, context: NodeContext, drain_clock: DrainClock) -> None:
        self._context = context
        self._digest = compute_close_digest(context.manifest.digest)
        self._submitter = RetryingSubmitter(context)
        self._failover = FailoverWindow(context)
        self._live_clock = LiveClock(context)
        self._drain_clock = drain_clock
        self._drain_times_s: dict[int, int] = {}
        self._majority_drain_time_s = 0
        self._polled_at_s = 0.0
        self._sent_at_s = -math.inf
        self._signatures: dict[int, bytes] = {}
        self._receive_times_s: dict[int, float] = {}
        self._drain_duration_s = 0.0
        self._idle_duration_s = 0.0
        context.runtime.subscribe(CloseStatement, self._handle_statement)
        context.runtime.subscribe(MajorityDrainTime, self._handle_drain_time)
        context.runtime.subscribe(ExtendDrain, self._handle_extension)
        context.machine.subscribe(self._handle_entry)

    def start(self) -> None:
        """Poll the clock until the election is closed."""
        self._context.runtime.call_later(POLL_INTERVAL_S, self._poll_clock)

    def describe_blocker(self) -> str | None:
        """Return why the election is open although this server's clock has passed the close."""
        state, majority = self._context.state, self._context.manifest.majority
        if state.phase is not Phase.OPEN or not self._is_past_closing_time():
            return None
        statement_count = len(self._list_statements())
        if self._context.replica.is_leader and statement_count < majority:
            return (
                f"{statement_count} of the {majority} required servers report that the closing "
                "time has passed; check the servers' clocks"
            )
        return (
            f"closing waits for the clocks of {majority} servers, for returning voters and for "
            f"{len(state.open_clusters)} open clusters"
        )

    def _is_past_closing_time(self) -> bool:
        return self._context.runtime.get_wall_time_s() >= self._context.manifest.closes_at_s

    def _poll_clock(self) -> None:
        context = self._context
        if context.state.closed_index is not None:
            return
        context.runtime.call_later(POLL_INTERVAL_S, self._poll_clock)
        now_s = self._live_clock.get_time_s()
        elapsed_s = now_s - self._polled_at_s
        self._polled_at_s = now_s
        is_active = context.state.phase is Phase.OPEN and context.replica.is_live
        self._failover.detect_fault()
        if not is_active or context.state.open_clusters or self._failover.is_open:
            self._idle_duration_s = 0.0
        if is_active:
            self._send_statement(now_s)
            if context.replica.is_leader:
                self._drain_clusters(elapsed_s)
        self._idle_duration_s += elapsed_s

    def _send_statement(self, now_s: float) -> None:
        leader_index = self._context.replica.leader_index
        is_due = now_s - self._sent_at_s >= STATEMENT_INTERVAL_S
        if is_due and leader_index is not None and self._is_past_closing_time():
            self._sent_at_s = now_s
            signature = self._context.identity.signing_key.sign(self._digest)
            statement = CloseStatement(signature, self._drain_clock.time_s)
            self._context.runtime.send(leader_index, statement)

    def _drain_clusters(self, elapsed_s: float) -> None:
        majority = self._context.manifest.majority
        statements = self._list_statements()
        if len(statements) < majority:
            return
        is_idle = self._idle_duration_s >= MIN_IDLE_S
        # A majority's time also covers the terms of earlier leaders.
        drain_times_s = sorted(self._drain_times_s[item.server_index] for item in statements)
        self._update_majority_drain_time(drain_times_s[-majority])
        is_overdue = self._majority_drain_time_s > MAX_DRAIN_S
        if is_overdue or self._drain_duration_s >= (MIN_DRAIN_S if is_idle else MAX_DRAIN_S):
            self._submitter.submit_if_due(encode_entry(ElectionClosed(statements[:majority])))
        self._drain_duration_s += elapsed_s

    def _update_majority_drain_time(self, time_s: int) -> None:
        if time_s == self._majority_drain_time_s:
            return
        self._majority_drain_time_s = time_s
        # A server with a slow wall clock has sent no statement, but may host the root lobby.
        for server_index in self._context.replica.live_servers:
            if self._drain_times_s.get(server_index, 0) < time_s - MAX_DRAIN_CLOCK_LAG_S:
                self._context.runtime.send(server_index, MajorityDrainTime(time_s))

    def _list_statements(self) -> tuple[ServerSignature, ...]:
        oldest_s = self._context.runtime.get_monotonic_s() - STATEMENT_TIMEOUT_S
        return tuple(
            ServerSignature(server_index, signature)
            for server_index, signature in sorted(self._signatures.items())
            if self._receive_times_s[server_index] >= oldest_s
        )

    def _handle_statement(self, sender_index: int, statement: CloseStatement) -> None:
        if self._signatures.get(sender_index) != statement.signature:
            manifest = self._context.manifest
            verify_server_signature(manifest, sender_index, self._digest, statement.signature)
            self._signatures[sender_index] = statement.signature
        self._drain_times_s[sender_index] = statement.drain_time_s
        self._receive_times_s[sender_index] = self._context.runtime.get_monotonic_s()

    def _handle_drain_time(self, sender_index: int, message: MajorityDrainTime) -> None:
        if sender_index == self._context.replica.leader_index:
            self._drain_clock.advance_to(message.time_s)

    def _handle_extension(self, _sender_index: int, _message: ExtendDrain) -> None:
        self._idle_duration_s = 0.0

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        # A cluster can open and commit between two polls.
        if isinstance(entry, ClusterOpened) and verdict.is_accepted:
            self._idle_duration_s = 0.0
