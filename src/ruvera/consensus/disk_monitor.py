"""Measures how long this server's writes take to become durable."""

from collections.abc import Callable

from ruvera.consensus.clock import ActiveClock
from ruvera.consensus.store import LedgerStore

SLOW_WRITE_S = 1.5


class DiskMonitor:
    """`is_slow` holds from a write that takes over SLOW_WRITE_S until a faster one."""

    def __init__(
        self, store: LedgerStore, clock: ActiveClock, write_probe: Callable[[], None]
    ) -> None:
        self.is_slow = False
        self._store = store
        self._clock = clock
        self._write_probe = write_probe
        self._wait_started_s: float | None = None

    def handle_tick(self) -> None:
        """Time the pending writes."""
        if self._wait_started_s is not None:
            self.is_slow |= self._clock.get_time_s() - self._wait_started_s > SLOW_WRITE_S
            return
        if self.is_slow:
            self._write_probe()  # Without a pending write, any disk appears fast.
        started_s = self._wait_started_s = self._clock.get_time_s()
        self._store.call_after_issued_writes(lambda: self._finish_wait(started_s))

    def _finish_wait(self, started_s: float) -> None:
        self.is_slow = self._clock.get_time_s() - started_s > SLOW_WRITE_S
        self._wait_started_s = None
