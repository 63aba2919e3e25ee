"""The age and the recent size of the ledger's reserve, which decide when it is replaced.

The reserve's size follows the number of reserved voters in steps of ten, and so oscillates in heavy
traffic. If each decrease opened a set, each increase would need ten new exclusive deposits. The
surplus is therefore kept for PEAK_WINDOW_S. See journal/decisions/reserve-hysteresis.md.
"""

from collections import deque

from ruvera.election.limits import compute_max_deposits_per_kind
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.runtime import call_periodically

# The other half of a cast's deadline is for ten more casts and their set.
TURNOVER_AGE_S = timing.CAST_DEADLINE_S / 2
# The last reserve waits for the end of the grace, so it must consist of the last casts.
CLOSING_TURNOVER_AGE_S = 15.0
PEAK_WINDOW_S = 30.0


class ReserveHistory:
    """Every server samples its ledger on each tick, since the root and the leader change."""

    def __init__(self, context: NodeContext, clock: ElectionClock) -> None:
        self._context = context
        self._clock = clock
        self._max_per_kind = compute_max_deposits_per_kind(context.manifest)
        # Each monotonic time at which the ledger had more deposits, and the next number then.
        self._samples: deque[tuple[float, int]] = deque()
        # The last monotonic time of each reserve size within PEAK_WINDOW_S.
        self._times_by_size_s: dict[int, float] = {}

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, timing.TICK_INTERVAL_S, self._sample_ledger)

    def is_set_due(self) -> bool:
        """Return whether the oldest pending deposit has reached the turnover age."""
        oldest = next(self._context.state.deposits.pending.iterate_deposits(), None)
        if oldest is None:
            return False
        now_s = self._context.runtime.get_monotonic_s()
        recorded_s = next(
            (time_s for time_s, next_number in self._samples if oldest.number < next_number), now_s
        )
        is_closing = self._clock.get_time_until_close_s() <= timing.CLOSING_PERIOD_S
        return now_s - recorded_s >= (CLOSING_TURNOVER_AGE_S if is_closing else TURNOVER_AGE_S)

    def should_defer_set(self) -> bool:
        """Return whether a set would take deposits that the reserve is likely to need again.

        No set is deferred while no cluster is open, once one is due, or if fallbacks fill it.
        """
        state = self._context.state
        return (
            bool(state.open_clusters)
            and state.deposits.reserve_size < max(self._times_by_size_s, default=0)
            and state.deposits.pending.unreserved_fallback_count < self._max_per_kind
            and not self.is_set_due()
        )

    def _sample_ledger(self) -> None:
        samples, deposits = self._samples, self._context.state.deposits
        now_s = self._context.runtime.get_monotonic_s()
        if not samples or samples[-1][1] != deposits.recorded_count:
            samples.append((now_s, deposits.recorded_count))
        while len(samples) > 1 and now_s - samples[1][0] >= TURNOVER_AGE_S:
            samples.popleft()
        self._times_by_size_s[deposits.reserve_size] = now_s
        self._times_by_size_s = {
            size: time_s
            for size, time_s in self._times_by_size_s.items()
            if now_s - time_s < PEAK_WINDOW_S
        }
