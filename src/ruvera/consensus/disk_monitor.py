"""Measures how long this server's writes take to become durable."""

from collections.abc import Callable
from math import inf

from ruvera.consensus.clock import ActiveClock
from ruvera.consensus.store import LedgerStore

SLOW_WRITE_S = 1.5
# A disk that completes no fsync in this time has stalled. The slowest supported fsync takes 3 s.
STALL_TIMEOUT_S = 3.5
# A write that takes this long is announced, and again at this interval, as a sign of life.
PENDING_WRITE_INTERVAL_S = 0.4
# After a vote that took that long to store, the time for the election's next message to arrive.
VOTE_DELIVERY_TIMEOUT_S = 1.0


class DiskMonitor:
    """`is_slow` holds from a write that takes over SLOW_WRITE_S until one takes half of that.

    `is_stalled` holds while a write waits and no fsync has completed for STALL_TIMEOUT_S.
    """

    def __init__(
        self,
        store: LedgerStore,
        clock: ActiveClock,
        write_probe: Callable[[], None],
        on_pending_write: Callable[[], None],
    ) -> None:
        self.is_slow = self.is_stalled = False
        # When a wait for the issued writes last ended with `is_slow` false.
        self.last_fast_write_s = -inf
        self._store = store
        self._clock = clock
        self._write_probe = write_probe
        self._on_pending_write = on_pending_write
        self._wait_started_s: float | None = None
        self._next_announcement_s = self._stall_deadline_s = inf
        self._commit_count = 0
        self._vote_start_times_s: list[float] = []
        self._vote_delivery_deadline_s = -inf

    @property
    def is_storing_vote(self) -> bool:
        """Whether a vote is being written, or has just left after a long write."""
        now_s = self._clock.get_time_s()
        return bool(self._vote_start_times_s) or now_s < self._vote_delivery_deadline_s

    @property
    def is_vote_overdue(self) -> bool:
        """Whether a vote's writes, which include the key directory, exceed SLOW_WRITE_S."""
        return self._clock.get_time_s() - min(self._vote_start_times_s, default=inf) > SLOW_WRITE_S

    def start_vote_write(self) -> Callable[[], None]:
        """Time the writes of one vote, until the returned function is called."""
        started_s = self._clock.get_time_s()
        self._vote_start_times_s.append(started_s)

        def finish_write() -> None:
            self._vote_start_times_s.remove(started_s)
            if (now_s := self._clock.get_time_s()) - started_s > PENDING_WRITE_INTERVAL_S:
                self._vote_delivery_deadline_s = now_s + VOTE_DELIVERY_TIMEOUT_S

        return finish_write

    def handle_tick(self) -> None:
        """Time the pending writes."""
        if self._wait_started_s is not None:
            now_s = self._clock.get_time_s()
            self.is_slow |= now_s - self._wait_started_s > SLOW_WRITE_S
            if self._commit_count != self._store.commit_count:
                self._reset_stall_deadline(now_s)
            was_stalled, self.is_stalled = self.is_stalled, now_s >= self._stall_deadline_s
            if now_s >= self._next_announcement_s or self.is_stalled != was_stalled:
                self._next_announcement_s = now_s + PENDING_WRITE_INTERVAL_S
                self._on_pending_write()
            return
        if self.is_slow:
            self._write_probe()  # Without a pending write, any disk appears fast.
        started_s = self._wait_started_s = self._clock.get_time_s()
        self._next_announcement_s = started_s + PENDING_WRITE_INTERVAL_S
        self._reset_stall_deadline(started_s)
        self._store.call_after_issued_writes(lambda: self._finish_wait(started_s))

    def _reset_stall_deadline(self, now_s: float) -> None:
        self._commit_count = self._store.commit_count
        self._stall_deadline_s = now_s + STALL_TIMEOUT_S

    def _finish_wait(self, started_s: float) -> None:
        # A write waits for one fsync or two, so a single threshold would flap on a steady disk.
        threshold_s = SLOW_WRITE_S / 2 if self.is_slow else SLOW_WRITE_S
        self.is_slow = self._clock.get_time_s() - started_s > threshold_s
        if not self.is_slow:
            self.last_fast_write_s = self._clock.get_time_s()
        self._wait_started_s, self.is_stalled = None, False
