"""The clock of the ledger's failure detection."""

from ruvera.runtime import Runtime

TICK_INTERVAL_S = 0.1
_MAX_STEP_S = 2 * TICK_INTERVAL_S


class ActiveClock:
    """Monotonic time that excludes this process's own stalls.

    A process that was paused or starved has not read its sockets, so that time is no evidence
    that another server failed. The clock must be read at least every TICK_INTERVAL_S.
    """

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._last_reading_s = runtime.get_monotonic_s()
        self._time_s = 0.0

    def get_time_s(self) -> float:
        """Return the seconds for which this process has been responsive."""
        reading_s = self._runtime.get_monotonic_s()
        self._time_s += min(reading_s - self._last_reading_s, _MAX_STEP_S)
        self._last_reading_s = reading_s
        return self._time_s
