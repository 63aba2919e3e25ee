"""The age of the ledger's reserve, which decides when it is replaced.

Each replacement makes as many later members wait as it releases. It therefore comes early only
where those are a small share, or would deposit anyway. See journal/decisions/reserve-turnover.md.
"""

from collections import deque
from typing import NamedTuple

from ruvera.election.limits import MIN_SET_SIZE, RESERVE_SIZE
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.runtime import call_periodically

# The other half of a cast's deadline is for ten more casts and their set.
TURNOVER_AGE_S = timing.CAST_DEADLINE_S / 2
# The last reserve waits for the end of the grace, so it must consist of the last casts.
CLOSING_TURNOVER_AGE_S = 15.0
# Replacing the reserve after this many voters for each deposit delays 0.4% of them, below the p99.
VOTERS_PER_TURNOVER_DEPOSIT = 250
# A burst after a shorter pause keeps its peer clusters.
MIN_SPARSE_AGE_SHARE = 0.4
# After BUSY_VOTERS_PER_DEPOSIT in this period, one more suffices to replace the last reserve.
BUSY_CLOSING_PERIOD_S = 10.0
BUSY_VOTERS_PER_DEPOSIT = 20


class _Sample(NamedTuple):
    """The ledger's totals at the monotonic `time_s`. `next_number` is that of the next deposit."""

    time_s: float
    next_number: int
    voter_count: int
    cluster_count: int


class ReserveHistory:
    """Every server samples its ledger on each tick, since the root and the leader change."""

    def __init__(self, context: NodeContext, clock: ElectionClock) -> None:
        self._context = context
        self._clock = clock
        # One for each tick at which the ledger had more deposits.
        self._samples: deque[_Sample] = deque()
        self._recent_voter_counts: deque[int] = deque(
            maxlen=round(BUSY_CLOSING_PERIOD_S / timing.TICK_INTERVAL_S)
        )

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, timing.TICK_INTERVAL_S, self._sample_ledger)

    def is_set_due(self) -> bool:
        """Return whether the oldest pending deposit should be replaced."""
        state, now_s = self._context.state, self._context.runtime.get_monotonic_s()
        oldest = next(state.deposits.pending.iterate_deposits(), None)
        sample = oldest and next((x for x in self._samples if oldest.number < x.next_number), None)
        if sample is None or (age_s := now_s - sample.time_s) < CLOSING_TURNOVER_AGE_S:
            return False
        later_count = self._count_voters() - sample.voter_count
        return (
            age_s >= TURNOVER_AGE_S
            or later_count >= VOTERS_PER_TURNOVER_DEPOSIT * RESERVE_SIZE
            or self._is_closing()
            or (
                # Nobody finds a cluster, so ten more deposits take as long as any ten casts.
                state.opened_cluster_count == sample.cluster_count
                and state.deposits.pending.unreserved_fallback_count > 0
                and age_s >= MIN_SPARSE_AGE_SHARE * TURNOVER_AGE_S
                and age_s * (1 + MIN_SET_SIZE / max(1, later_count)) >= TURNOVER_AGE_S
            )
        )

    def _count_voters(self) -> int:
        state = self._context.state
        return state.ballot_count + state.deposits.waiting_count

    def _is_closing(self) -> bool:
        counts = self._recent_voter_counts
        is_busy = counts[-1] - counts[0] >= BUSY_VOTERS_PER_DEPOSIT * RESERVE_SIZE
        period_s = BUSY_CLOSING_PERIOD_S if is_busy else timing.CLOSING_PERIOD_S
        return self._clock.get_time_until_close_s() <= period_s

    def _sample_ledger(self) -> None:
        samples, state = self._samples, self._context.state
        now_s, deposits = self._context.runtime.get_monotonic_s(), state.deposits
        self._recent_voter_counts.append(voter_count := self._count_voters())
        if not samples or samples[-1].next_number != deposits.recorded_count:
            totals = deposits.recorded_count, voter_count, state.opened_cluster_count
            samples.append(_Sample(now_s, *totals))
        while len(samples) > 1 and now_s - samples[1].time_s >= TURNOVER_AGE_S:
            samples.popleft()
