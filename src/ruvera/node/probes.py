"""The messages and the timeout with which a server tests whether it reaches a region."""

from ruvera.node.timing import FAILURE_DETECTION_S, TICK_INTERVAL_S
from ruvera.runtime import Runtime
from ruvera.serialization import Record

# Probes leave on every tick, and TCP may have to resend any of them.
MIN_TIMEOUT_TICK_COUNT = 3
# On a slow network or under overload, the timeout is a multiple of the longest recent wait.
WAIT_FACTOR = 3
WAIT_HALF_LIFE_S = 5.0


class RegionProbe(Record, frozen=True, tag="region_probe"):
    """Asks for a RegionReply. A server of the sender's region answers only if it is connected."""


class RegionReply(Record, frozen=True, tag="region_reply"):
    """Shows that its receiver reaches another region."""


class ProbeWait:
    """The wait for any reply to a series of probes, and its adaptive timeout.

    It counts ticks instead of seconds, so that this server's own stalls do not expire it.
    """

    def __init__(self, runtime: Runtime) -> None:
        self.is_pending = False
        self.tick_count = 0
        self._runtime = runtime
        self._start_s = self._last_reply_s = runtime.get_monotonic_s()
        self._peak_wait_s = 0.0

    def start(self) -> None:
        """Record that a probe leaves."""
        if not self.is_pending:
            self.is_pending, self._start_s = True, self._runtime.get_monotonic_s()

    def record_tick(self) -> None:
        """Record that TICK_INTERVAL_S has passed."""
        self.tick_count += self.is_pending

    def record_reply(self) -> None:
        """End the wait, and adapt the timeout unless the wait was as long as an outage."""
        now_s = self._runtime.get_monotonic_s()
        if self.is_pending and now_s - self._start_s < FAILURE_DETECTION_S:
            decay_factor = 0.5 ** ((now_s - self._last_reply_s) / WAIT_HALF_LIFE_S)
            self._peak_wait_s = max(now_s - self._start_s, decay_factor * self._peak_wait_s)
            self._last_reply_s = now_s
        self.is_pending, self.tick_count = False, 0

    def count_remaining_ticks(self) -> int:
        """Return the ticks until the timeout, which has expired at 0 or less."""
        timeout_s = min(WAIT_FACTOR * self._peak_wait_s, FAILURE_DETECTION_S)
        return max(MIN_TIMEOUT_TICK_COUNT, round(timeout_s / TICK_INTERVAL_S)) - self.tick_count
