"""Deposes a leader that keeps its followers, while it lets too few servers be live.

A server that is not live submits nothing, so no ignored entry would reveal such a leader.
"""

from collections import Counter
from math import inf

from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.runtime import call_periodically
from ruvera.serialization import Record

TICK_INTERVAL_S = timing.PEER_TIMEOUT_S
# Longer than a change of leader, which therefore causes no report.
REPORT_INTERVAL_TICK_COUNT = 5
REPORT_LIFETIME_S = (REPORT_INTERVAL_TICK_COUNT + 2) * TICK_INTERVAL_S
# Twice the time for which the reports of an outage outlast it.
MAX_BLOCKED_TICK_COUNT = round(2 * REPORT_LIFETIME_S / TICK_INTERVAL_S)
# A new leader's first rounds take six fsyncs, which is 18 s on the slowest supported disks.
MAX_SLOW_DISK_BLOCKED_TICK_COUNT = MAX_BLOCKED_TICK_COUNT + round(18 / TICK_INTERVAL_S)


class NotLive(Record, frozen=True, tag="not_live"):
    """States that its sender has recently been live for less than half of the time."""


class LiveListMonitor:
    """A working leader has Q live servers, so at most n - Q + f servers report an outage.

    Both tick counts fall as slowly as they rise, so a short live period resets neither.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._committed_size = 0
        self._outage_tick_count = 0
        self._blocked_tick_counts: Counter[int] = Counter()  # by leader
        self._report_times_s = [-inf] * context.manifest.server_count
        context.runtime.subscribe(NotLive, self._handle_report)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def _handle_report(self, sender: int, _report: NotLive) -> None:
        self._report_times_s[sender] = self._context.runtime.get_monotonic_s()

    def _handle_tick(self) -> None:
        self._report_outage()
        replica, counts = self._context.replica, self._blocked_tick_counts
        if not self._are_too_few_live():
            counts -= Counter(counts.keys())
        elif (leader := replica.leader_index) is not None:
            counts[leader] += 1
            is_slow = replica.has_slow_disk
            max_count = MAX_SLOW_DISK_BLOCKED_TICK_COUNT if is_slow else MAX_BLOCKED_TICK_COUNT
            if counts[leader] >= max_count:
                del counts[leader]
                replica.suspect_leader("most servers report that they are not live")

    def _report_outage(self) -> None:
        context, replica = self._context, self._context.replica
        # After a start, the leader may be the only source of the commits that this server fetches.
        is_catching_up = not replica.is_ready and replica.committed_size > self._committed_size
        self._committed_size = replica.committed_size
        is_down = not replica.is_live and not is_catching_up
        self._outage_tick_count = max(self._outage_tick_count + (1 if is_down else -1), 0)
        if self._outage_tick_count >= REPORT_INTERVAL_TICK_COUNT:
            self._outage_tick_count = 0
            context.runtime.broadcast(range(context.manifest.server_count), NotLive())

    def _are_too_few_live(self) -> bool:
        manifest = self._context.manifest
        oldest_s = self._context.runtime.get_monotonic_s() - REPORT_LIFETIME_S
        report_count = sum(time_s > oldest_s for time_s in self._report_times_s)
        return report_count > manifest.server_count - manifest.quorum + manifest.fault_limit
