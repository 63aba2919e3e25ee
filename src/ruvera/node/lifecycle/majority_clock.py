"""What a majority of the servers' wall clocks agree on, so that a wrong clock refuses no voter."""

from math import inf

from ruvera.node.context import NodeContext
from ruvera.runtime import call_periodically
from ruvera.serialization import Record

REPORT_INTERVAL_S = 2.0
REPORT_LIFETIME_S = 30.0
# Once it has bounds, a server of a large cluster reports less often, to spare the leader.
REFRESH_INTERVAL_PER_SERVER_S = 0.04
# ClockBounds trail the clocks by the network delay of two messages.
MAX_BOUNDS_LAG_S = 2.0


class ClockReport(Record, frozen=True, tag="clock_report"):
    """Tells the leader the sender's Unix time, and requests ClockBounds."""

    wall_time_s: float


class ClockBounds(Record, frozen=True, tag="clock_bounds"):
    """A majority of clocks show at least `earliest_s`, and a majority at most `latest_s`."""

    earliest_s: float
    latest_s: float


class MajorityClock:
    """Reports this server's clock to the leader; as the leader, combines the reports."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._runtime = context.runtime
        # Both hold messages with their monotonic arrival time.
        self._reports: dict[int, tuple[ClockReport, float]] = {}
        self._bounds = ClockBounds(-inf, inf), 0.0
        context.runtime.subscribe(ClockReport, self._handle_report)
        context.runtime.subscribe(ClockBounds, self._handle_bounds)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, REPORT_INTERVAL_S, self._send_report)

    def get_bounds(self) -> ClockBounds:
        """Return the current bounds, which are infinite until a majority has reported."""
        bounds, arrival_s = self._bounds
        elapsed_s = self._runtime.get_monotonic_s() - arrival_s
        return ClockBounds(bounds.earliest_s + elapsed_s, bounds.latest_s + elapsed_s)

    def get_upper_time_s(self) -> float:
        """Return this server's Unix time, or the majority's if that is later."""
        return max(self._runtime.get_wall_time_s(), self.get_bounds().earliest_s)

    def get_time_after_close_s(self) -> float:
        """Return the time since close by this server's clock, clamped to the majority's bounds."""
        time_s = min(self.get_upper_time_s(), self.get_bounds().latest_s + MAX_BOUNDS_LAG_S)
        return time_s - self._context.manifest.closes_at_s

    def _send_report(self) -> None:
        bounds, arrival_s = self._bounds
        refresh_s = arrival_s + REFRESH_INTERVAL_PER_SERVER_S * self._context.manifest.server_count
        is_due = bounds.latest_s == inf or self._runtime.get_monotonic_s() >= refresh_s
        if is_due and (leader := self._context.replica.leader_index) is not None:
            self._runtime.send(leader, ClockReport(self._runtime.get_wall_time_s()))

    def _handle_report(self, sender: int, message: ClockReport) -> None:
        now_s, majority = self._runtime.get_monotonic_s(), self._context.manifest.majority
        self._reports[sender] = message, now_s
        times_s = sorted(
            report.wall_time_s + now_s - arrival_s
            for report, arrival_s in self._reports.values()
            if now_s - arrival_s < REPORT_LIFETIME_S
        )
        if len(times_s) >= majority:
            self._runtime.send(sender, ClockBounds(times_s[-majority], times_s[majority - 1]))

    def _handle_bounds(self, _sender: int, message: ClockBounds) -> None:
        self._bounds = message, self._runtime.get_monotonic_s()
