"""When the root lobby may seal its remainder: once no further voter is likely to arrive."""

from collections.abc import Mapping
from math import inf

from ruvera.ledger.liveness import LIVE_TIMEOUT_S
from ruvera.node.context import NodeContext
from ruvera.node.gateway.failover_window import (
    FAILOVER_DURATION_S,
    FAULT_DETECTION_S,
    FailoverWindow,
)
from ruvera.node.gateway.session import compute_heartbeat_interval_s
from ruvera.node.gateway.slow_voters import MAX_RESPONSE_TIME_MS, SlowVoters
from ruvera.node.lifecycle.closing import MAX_DRAIN_S
from ruvera.node.lifecycle.drain_clock import DrainClock
from ruvera.node.lifecycle.majority_clock import MajorityClock
from ruvera.node.lobby.messages import ExpectVoters
from ruvera.node.lobby.seating import WaitingVoter

IDLE_S = 1.0
# A device with a 500 ms round trip needs 2 s for each connection, and may be redirected once.
ARRIVAL_IDLE_S = 5.0
# The time from a missed heartbeat until the device's ticket is here again.
RECONNECT_S = 3.5
# Two connections, since the first may reach another failed gateway.
FAILOVER_ROUND_TRIP_COUNT = 6
HOLD_BEFORE_CLOSE_S = 20.0
# Voters who arrive after a slowly filled cluster may be too few for another one. Such a cluster
# waits for close if its oldest member still gets a receipt before the gateway's lobby timeout.
SLOW_FILL_S = 45.0
MAX_WAIT_FOR_CLOSE_S = 215.0
MAX_WAIT_S = 230.0
# A malicious voter can keep a cluster open or be expected forever. Such a hold therefore lasts
# only this long after the last arrival, or this far into the drain, to cover a client's backoff.
PENDING_WAIT_S = 15.0
PENDING_DRAIN_S = 45.0
# From here on nothing holds the remainder, so that it can finish before the drain ends.
LAST_HOLD_DRAIN_S = MAX_DRAIN_S - 40.0
REPORT_LIFETIME_S = 2.0


class RemainderHold:
    """Tracks arrivals, server faults, open clusters and the voters whom gateways expect."""

    def __init__(
        self,
        context: NodeContext,
        clock: MajorityClock,
        drain_clock: DrainClock,
        slow_voters: SlowVoters,
    ) -> None:
        self._context = context
        self._runtime = context.runtime
        self._clock = clock
        self._slow_voters = slow_voters
        self._drain_clock = drain_clock
        self._failover = FailoverWindow(context)
        self._hold_end_s = self._last_arrival_s = -inf
        self._last_fault_s = self._last_open_cluster_s = -inf
        # The latest report of each gateway, with its expiry.
        self._reports: dict[int, tuple[ExpectVoters, float]] = {}
        context.runtime.subscribe(ExpectVoters, self._handle_report)

    def hold_until(self, end_s: float) -> None:
        """Hold the remainder at least until the monotonic time `end_s`."""
        self._hold_end_s = max(self._hold_end_s, end_s)

    def record_arrival(self, voter_index: int, arrival_s: float) -> None:
        """Record a ticket. Only a new voter before close suggests that more will follow."""
        is_failover = 0 <= arrival_s - self._last_fault_s < FAILOVER_DURATION_S
        is_return = is_failover or self._context.state.was_reserved(voter_index)
        is_new = not is_return and self._clock.get_time_after_close_s() < 0
        self.hold_until(arrival_s + (ARRIVAL_IDLE_S if is_new else IDLE_S))
        self._last_arrival_s = max(self._last_arrival_s, arrival_s)

    def record_fault(self, fault_s: float) -> None:
        """Record a server fault at the monotonic time `fault_s`."""
        self._last_fault_s = max(self._last_fault_s, fault_s)

    def observe_ledger(self, has_unopened_roster: bool) -> None:
        """Update the faults and open clusters. Call it on every tick."""
        self._failover.detect_fault()
        self.record_fault(self._failover.last_fault_s)
        if has_unopened_roster or self._context.state.open_clusters:
            self._last_open_cluster_s = self._runtime.get_monotonic_s()

    def count_missing_voters(self, waiting: Mapping[int, WaitingVoter]) -> int:
        """Return how many free voters a gateway expects who are not in `waiting`."""
        now_s = self._runtime.get_monotonic_s()
        expected_voters = {
            voter
            for report, expires_s in self._reports.values()
            if now_s < expires_s
            for voter in report.voter_indexes
        }
        return sum(map(self._context.state.is_free, expected_voters - waiting.keys()))

    def is_held(self, waiting: Mapping[int, WaitingVoter]) -> bool:
        """Return whether the nonempty remainder `waiting` must wait for more voters."""
        now_s, after_close_s = self._runtime.get_monotonic_s(), self._clock.get_time_after_close_s()
        if -HOLD_BEFORE_CLOSE_S <= after_close_s < FAULT_DETECTION_S:
            return True
        first_join_s = min(item.joined_s for item in waiting.values())
        may_wait_for_pending = now_s - self._last_arrival_s < PENDING_WAIT_S
        if after_close_s < 0:
            # Every report counts here, because this hold must not outlast any client's timeout.
            cast_times_s = [item.reported_cast_s for item in waiting.values()]
            first_cast_s = min(cast_times_s)
            is_filling_slowly = max(cast_times_s) - first_cast_s >= SLOW_FILL_S
            if is_filling_slowly and now_s - first_cast_s - after_close_s <= MAX_WAIT_FOR_CLOSE_S:
                return True
        else:
            drain_s = self._drain_clock.time_s
            if drain_s >= LAST_HOLD_DRAIN_S or now_s - first_join_s >= MAX_WAIT_S:
                return False
            may_wait_for_pending |= drain_s < PENDING_DRAIN_S
        failover_end_s = self._compute_failover_end_s(first_join_s)
        return (
            now_s < max(self._hold_end_s, failover_end_s)
            or (may_wait_for_pending and self._has_pending_voters(waiting, now_s))
            or (after_close_s >= 0 and self._has_slow_failover(waiting, now_s - failover_end_s))
        )

    def _has_pending_voters(self, waiting: Mapping[int, WaitingVoter], now_s: float) -> bool:
        return now_s - self._last_open_cluster_s < IDLE_S or self.count_missing_voters(waiting) > 0

    def _has_slow_failover(self, waiting: Mapping[int, WaitingVoter], overdue_s: float) -> bool:
        """Return whether a missing device may need `overdue_s` more than usual to fail over."""
        if overdue_s < FAULT_DETECTION_S:
            return True
        required_ms = 1000 * overdue_s / FAILOVER_ROUND_TRIP_COUNT
        if required_ms >= MAX_RESPONSE_TIME_MS:
            return False
        return self._slow_voters.has_slower_voter(required_ms, waiting)

    def _compute_failover_end_s(self, first_join_s: float) -> float:
        """Return when the devices of a failed gateway, which nobody reports, are back."""
        # A device notices a silent gateway after a heartbeat interval, which grows with its wait.
        waited_s = self._last_fault_s - LIVE_TIMEOUT_S - first_join_s
        return max(
            self._last_fault_s + compute_heartbeat_interval_s(waited_s) + RECONNECT_S,
            self._failover.last_outage_s + FAILOVER_DURATION_S,
        )

    def _handle_report(self, sender: int, report: ExpectVoters) -> None:
        if max(report.voter_indexes, default=0) < self._context.manifest.roll_size:
            self._reports[sender] = report, self._runtime.get_monotonic_s() + REPORT_LIFETIME_S
