"""The time for which this server has seen the ledger live since close."""

from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.majority_clock import MajorityClock
from ruvera.node.live_clock import LiveClock
from ruvera.runtime import Put, Table, call_periodically

TICK_INTERVAL_S = 0.2
# The value is a big-endian count of seconds. The suffix is its format version.
STORAGE_KEY = b"drain_time/1"


class DrainClock:
    """Survives restarts, so that repeated crashes cannot prolong the drain or its holds."""

    def __init__(self, context: NodeContext, clock: MajorityClock) -> None:
        self._context = context
        self._clock = clock
        self._live_clock = LiveClock(context)
        self._last_tick_s = 0.0
        stored = context.storage.get(Table.METADATA, STORAGE_KEY)
        self._time_s = float(int.from_bytes(stored or b""))

    @property
    def time_s(self) -> int:
        """The time in whole seconds."""
        return int(self._time_s)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def advance_to(self, time_s: int) -> None:
        """Catch up with `time_s`, after this server was down or lost its disk."""
        self._time_s = max(self._time_s, time_s)

    def _handle_tick(self) -> None:
        if self._context.state.closed_index is not None:
            return
        previous_time_s, now_s = self.time_s, self._live_clock.get_time_s()
        if self._clock.get_time_after_close_s() >= 0:
            self._time_s += now_s - self._last_tick_s
        elif self._clock.get_bounds().latest_s < self._context.manifest.closes_at_s:
            self._time_s = 0.0  # A majority shows that an earlier clock reading was wrong.
        self._last_tick_s = now_s
        if self.time_s != previous_time_s:
            self._context.storage.write([Put(Table.METADATA, STORAGE_KEY, self.time_s.to_bytes(4))])
