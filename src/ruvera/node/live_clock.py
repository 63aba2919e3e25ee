"""The clock of every cluster deadline."""

from ruvera.node import timing
from ruvera.node.context import NodeContext

# A longer gap between readings means that the process was paused or starved of CPU. Replies are
# then still queued in its sockets, so the gap must not count against their senders.
MAX_STEP_S = timing.PEER_TIMEOUT_S / 2


class LiveClock:
    """Advances only while the ledger is live. It must be read at least every MAX_STEP_S."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._time_s = 0.0
        self._last_reading_s = context.runtime.get_monotonic_s()

    def get_time_s(self) -> float:
        """Return the live seconds since this clock was created."""
        now_s = self._context.runtime.get_monotonic_s()
        if self._context.replica.is_live:
            self._time_s += min(now_s - self._last_reading_s, MAX_STEP_S)
        self._last_reading_s = now_s
        return self._time_s
