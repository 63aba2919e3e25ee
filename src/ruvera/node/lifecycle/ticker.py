"""Measures the time in which this server is live, and states the ticks that record it.

A statement says only what its signer has seen: that it was live in an interval, or that it has
been live for at least some seconds of the grace. So it stays true if it is withheld or replayed.
"""

from collections.abc import Iterator
from itertools import count, islice, takewhile
from math import inf

from ruvera.consensus.disk_monitor import STALL_TIMEOUT_S
from ruvera.election.entries import GraceEndBounded, GraceTicked, VotingTicked, convert_to_ms
from ruvera.ledger.state import Phase
from ruvera.ledger.ticks import GRACE_END_RESOLUTION_S, GRACE_TICK_INTERVAL_MS, MIN_PAUSE_S
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.live_intervals import MAX_PENDING_TICK_COUNT, LiveIntervals
from ruvera.node.lifecycle.majority_time import MajorityTime
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange

# A tick commits within this time, even on the slowest supported disks.
MAX_TICK_DELAY_S = 15.0
# Ticks continue for this long after the grace, so that they show the outages that delay the close.
MAX_OVERTIME_MS = 600_000
# This much of the grace does not run while a majority of the servers have a backlog.
RESERVED_GRACE_S = 2 * timing.DEVICE_TIMEOUT_S


class Ticker:
    """Stores nothing: after a restart, it continues from the ledger's live time."""

    def __init__(
        self, context: NodeContext, time: MajorityTime, exchange: StatementExchange
    ) -> None:
        self._context = context
        self._time = time
        self._last_live_s = -inf
        self._was_live = False
        # How long the last failure went undetected, and how much of such time is still counted.
        self._detection_delay_s = 0.0
        self._overcount_s = 0.0
        # The closing time and the recovery digest under which the values below were measured.
        self._scope = self._get_scope()
        self._intervals = LiveIntervals(context, time)
        self._used_grace_s = 0.0
        # `_used_grace_s` at the end of this server's last downtime after the closing time.
        self._returned_at_s = -inf
        # The drafts change about twice in an interval, and are listed five times a second.
        self._voting_inputs: object = None
        self._voting_drafts: list[StatementDraft] = []
        exchange.add_source(self._list_voting_drafts)
        exchange.add_source(self._list_grace_drafts)
        exchange.add_source(self._list_end_drafts)

    def get_used_grace_s(self) -> float:
        """Return this server's live time since the closing time, or the ledger's if higher."""
        own_s = self._used_grace_s if self._scope == self._get_scope() else 0.0
        if own_s and self._was_live and not self._overcount_s and not self.is_waiting_for_backlog():
            elapsed_s = self._context.runtime.get_monotonic_s() - self._last_live_s
            own_s += elapsed_s if elapsed_s < MIN_PAUSE_S else 0.0
        return max(own_s, self._context.state.grace_ticks.live_ms / 1000)

    def is_waiting_for_backlog(self) -> bool:
        """Return whether the grace is paused, since its end would refuse casts that are queued.

        That lasts at most until every cast of the unpaused grace has had its result.
        """
        context, grace_s = self._context, self._context.manifest.grace_s
        if not context.loads.has_backlog:
            return False
        passed_s = self._time.get_time_s() - context.state.closes_at_s
        is_in_time = 0 <= passed_s < grace_s + timing.CAST_DEADLINE_S
        return is_in_time and 0 < grace_s - self._used_grace_s <= RESERVED_GRACE_S

    def has_unrecorded_downtime(self) -> bool:
        """Return whether the ledger may lack a pause that this server has seen, or sees now."""
        live_ms = self._context.state.grace_ticks.live_ms
        if self._context.runtime.get_monotonic_s() - self._last_live_s >= MIN_PAUSE_S:
            return True
        # Peers may have stated the next tick before the downtime, but not the one after it.
        is_recorded = live_ms > 1000 * self._returned_at_s + GRACE_TICK_INTERVAL_MS
        return not is_recorded and bool(self._list_next_live_times_ms())

    def measure_time(self) -> None:
        """Count the time since the last call. Call it several times within MIN_PAUSE_S."""
        context, state = self._context, self._context.state
        if self._scope != self._get_scope():
            self._scope, self._used_grace_s, self._returned_at_s = self._get_scope(), 0.0, -inf
            self._intervals = LiveIntervals(context, self._time)
        is_awaiting_readings = self._time.is_awaiting_readings()
        is_ledger_live = context.replica.is_live
        is_live = is_ledger_live and self._is_ticking()
        if self._was_live and not is_ledger_live:
            self._detection_delay_s = self._estimate_detection_delay_s()
        self._was_live = is_live
        if not is_live:
            return
        now_s = context.runtime.get_monotonic_s()
        elapsed_s, self._last_live_s = now_s - self._last_live_s, now_s
        is_downtime = elapsed_s >= MIN_PAUSE_S or self._detection_delay_s >= MIN_PAUSE_S
        if is_downtime:
            self._overcount_s = self._detection_delay_s
        self._detection_delay_s = 0.0
        if not is_awaiting_readings:
            self._intervals.record_live_time(is_continuous=not is_downtime)
        self._count_grace(0.0 if is_downtime or self.is_waiting_for_backlog() else elapsed_s)
        if is_downtime and self._time.get_time_s() > state.closes_at_s:
            self._returned_at_s = self._used_grace_s

    def _estimate_detection_delay_s(self) -> float:
        """Return for how long the ledger had been down when this server stopped being live."""
        replica = self._context.replica
        if replica.is_quorum_stalled:
            return STALL_TIMEOUT_S
        if replica.leader_index is None:  # A deposal is noticed at once.
            return min(replica.contact_age_s, timing.FAILURE_DETECTION_S)
        return timing.FAILURE_DETECTION_S

    def _count_grace(self, live_s: float) -> None:
        state = self._context.state
        correction_s = min(live_s, self._overcount_s)
        self._overcount_s -= correction_s
        used_s = max(self._used_grace_s + live_s - correction_s, state.grace_ticks.live_ms / 1000)
        if state.grace_started_index is None:
            # The grace runs without that entry, or a leader could lengthen it by withholding it.
            used_s = min(used_s, max(self._time.get_passed_time_s() - state.closes_at_s, 0.0))
        self._used_grace_s = used_s

    def _get_scope(self) -> tuple[float, bytes]:
        return self._context.state.closes_at_s, self._context.state.recovery_digest

    def _is_ticking(self) -> bool:
        state = self._context.state
        is_open = state.phase is Phase.OPEN and state.grace_ended_index is None
        return is_open and not state.is_grace_blocked

    def _list_voting_drafts(self) -> list[StatementDraft]:
        state, intervals = self._context.state, self._intervals
        last_index = intervals.last_index
        if last_index is None or not self._is_ticking() or self._scope != self._get_scope():
            return []
        inputs = (intervals, intervals.added_count, last_index, state.voting_ticks)
        if inputs != self._voting_inputs:
            self._voting_inputs = inputs
            self._voting_drafts = list(self._build_voting_drafts(last_index))
        return self._voting_drafts

    def _build_voting_drafts(self, last_index: int) -> Iterator[StatementDraft]:
        state = self._context.state
        indexes_by_certainty = self._intervals.indexes_by_certainty
        for is_certain, indexes in indexes_by_certainty.items():
            # This server also collects statements that precede its own, or are less certain.
            for index in sorted({*indexes, *indexes_by_certainty[True], last_index + 1}):
                if not state.voting_ticks.has_tick(index, is_certain):
                    entry = VotingTicked(state.recovery_digest, index, is_certain)
                    # A leader that was not live in an interval collects no statement on it.
                    yield StatementDraft(entry, index in indexes, MAX_TICK_DELAY_S)

    def _list_end_drafts(self) -> Iterator[StatementDraft]:
        """State a time that follows the commit of GraceEnded, and therefore every admission."""
        state = self._context.state
        is_due = state.max_grace_end_s is None and state.phase is not Phase.DECRYPTED
        if not is_due or state.grace_ended_at_s is None or self._time.is_awaiting_readings():
            return
        if (max_time_s := self._time.get_max_time_s()) < inf:
            step_count = max(max_time_s - state.grace_ended_at_s, 0.0) // GRACE_END_RESOLUTION_S + 1
            max_end_ms = convert_to_ms(state.grace_ended_at_s + step_count * GRACE_END_RESOLUTION_S)
            yield StatementDraft(GraceEndBounded(state.recovery_digest, max_end_ms), True, inf)

    def _list_grace_drafts(self) -> Iterator[StatementDraft]:
        state = self._context.state
        if state.grace_started_index is None or not self._is_ticking():
            return
        used_s = self.get_used_grace_s()
        elapsed_s = self._context.runtime.get_monotonic_s() - self._last_live_s
        is_live = self._was_live and elapsed_s < MIN_PAUSE_S
        is_awaiting_readings = self._time.is_awaiting_readings()
        passed_s = self._time.get_passed_time_s() - state.closes_at_s
        may_state = is_live and not is_awaiting_readings and passed_s > -inf
        for live_ms in self._list_next_live_times_ms():
            entry = GraceTicked(state.recovery_digest, convert_to_ms(state.closes_at_s), live_ms)
            is_reached = live_ms <= 1000 * used_s
            # It grows while the tick waits for servers that were live for less time than this one.
            pause_ms = 1000 * int(max(passed_s - live_ms / 1000, 0.0))
            yield StatementDraft(entry, may_state and is_reached, MAX_TICK_DELAY_S, pause_ms)
            if not is_reached:
                return

    def _list_next_live_times_ms(self) -> list[int]:
        """Return the values of the next grace ticks: the multiples of the interval, and the end."""
        state, interval_ms = self._context.state, GRACE_TICK_INTERVAL_MS
        live_ms, grace_ms = state.grace_ticks.live_ms, convert_to_ms(state.manifest.grace_s)
        multiples_ms = count((live_ms // interval_ms + 1) * interval_ms, interval_ms)
        multiples = takewhile(lambda item: item <= grace_ms + MAX_OVERTIME_MS, multiples_ms)
        times_ms = {*islice(multiples, MAX_PENDING_TICK_COUNT), grace_ms}
        return sorted(item for item in times_ms if item > live_ms)[:MAX_PENDING_TICK_COUNT]
