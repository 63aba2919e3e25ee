"""Whether a gateway admits a voter at this time."""

from ruvera.node.admission import RefusalError, UndecidedError
from ruvera.node.arrival_log import ArrivalLog
from ruvera.node.context import NodeContext
from ruvera.node.failover_window import FAILOVER_DURATION_S, FAULT_DETECTION_S, FailoverWindow
from ruvera.node.majority_clock import MAX_BOUNDS_LAG_S, MajorityClock
from ruvera.protocol.frames import Hello, RefusalReason
from ruvera.runtime import call_periodically

TICK_INTERVAL_S = 0.2
# A device whose first Hello went to a failed gateway is in no arrival log. It reaches another
# gateway within this time, which cannot tell it from a late one.
FAILOVER_GRACE_S = 5.0
# A server whose failure is first observed this long after close was still running at close.
MAX_DETECTION_DELAY_S = FAULT_DETECTION_S + 1.0


class VotingPeriod:
    """Admits any voter from opening to close, and then those who arrived before close."""

    def __init__(self, context: NodeContext, clock: MajorityClock, arrivals: ArrivalLog) -> None:
        self._context = context
        self._clock = clock
        self._arrivals = arrivals
        self._failover = FailoverWindow(context)
        self._has_recent_server_loss = False

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def record_arrival(self, hello: Hello) -> None:
        """Record the authenticated `hello`, even if this server cannot serve it now."""
        has_grace = self._has_recent_server_loss and not self._failover.is_in_outage
        end_s = self._context.manifest.closes_at_s + (FAILOVER_GRACE_S if has_grace else 0.0)
        if self._clock.get_upper_time_s() < end_s:
            self._arrivals.add_voter(hello)

    def is_in_time(self, voter_index: int) -> bool:
        """Return whether the closing time is ahead, or `voter_index` arrived before it."""
        is_before_close = self._clock.get_upper_time_s() < self._context.manifest.closes_at_s
        return is_before_close or voter_index in self._arrivals

    def verify_admission(self, voter_index: int) -> None:
        """Verify that `voter_index` may join. A refusal needs this clock and a majority's."""
        manifest, bounds = self._context.manifest, self._clock.get_bounds()
        wall_time_s = self._context.runtime.get_wall_time_s()
        if self._context.state.closed_index is not None:
            raise RefusalError(RefusalReason.CLOSED)
        if max(wall_time_s, bounds.latest_s) < manifest.opens_at_s:
            raise RefusalError(RefusalReason.NOT_OPEN)
        if min(wall_time_s, bounds.latest_s + MAX_BOUNDS_LAG_S) < manifest.opens_at_s:
            raise UndecidedError
        if self.is_in_time(voter_index):
            return
        if (
            wall_time_s < manifest.closes_at_s
            or bounds.earliest_s < manifest.closes_at_s + FAULT_DETECTION_S
            # Around a fault, the voter may be in the log of a server that is still rejoining.
            or self._failover.is_open
            or not self._arrivals.is_synchronized
        ):
            raise UndecidedError
        raise RefusalError(RefusalReason.CLOSED)

    def _handle_tick(self) -> None:
        self._failover.detect_fault()
        after_close_s = self._clock.get_upper_time_s() - self._context.manifest.closes_at_s
        if after_close_s < MAX_DETECTION_DELAY_S:
            loss_age_s = self._context.runtime.get_monotonic_s() - self._failover.last_server_loss_s
            self._has_recent_server_loss = loss_age_s < FAILOVER_DURATION_S
