"""When a device starts its next connection. The voter page runs the same policy.

A gateway that answers sets the load itself, by its queue or a retry-after, so the delay after it
is at most MAX_BACKOFF_S. An overloaded server cannot afford to answer: it resets the connection,
or never accepts it. Only the device can bound that load, so after one immediate failover, each
unanswered attempt triples the delay. That count lasts until a gateway admits the cast.

A firewall that drops packets looks like a server that never accepts. Pending attempts therefore
count only after a sweep, in which the device tries each server once, up to MAX_SWEEP_SIZE.
See journal/decisions/retry-budget.md.
"""

from collections.abc import Callable

from ruvera.client.failover import HEDGE_DELAY_FACTOR
from ruvera.protocol.frames import MAX_BACKOFF_S

# With the first attempt, these reach each of four regions.
IMMEDIATE_RETRY_COUNT = 3
INITIAL_BACKOFF_S = 0.5
RETRY_AFTER_JITTER = 0.2
# Each is multiplied by a random factor from 0.5 to 1.5, and the last one repeats.
UNANSWERED_DELAYS_S = (0.0, 4.0, 12.0, 36.0, 60.0)
MAX_SWEEP_SIZE = 20
# A sweep takes at most a minute.
SWEEP_INTERVAL_S = 60 / MAX_SWEEP_SIZE
_MAX_EXPONENT = 16


class RetryPolicy:
    """The delays between the connections of one cast.

    `get_remaining_s` returns how long a connection can still save the ballot, and `get_jitter`
    returns a random number from 0 to 1.
    """

    def __init__(
        self,
        server_count: int,
        first_hedge_delay_s: float,
        get_remaining_s: Callable[[], float],
        get_jitter: Callable[[], float],
    ) -> None:
        self._sweep_hedge_count = min(server_count, MAX_SWEEP_SIZE) - 1
        self._first_hedge_delay_s = first_hedge_delay_s
        self._get_remaining_s = get_remaining_s
        self._get_jitter = get_jitter
        self._failure_count = self._unanswered_count = self._hedge_count = 0

    def record_progress(self) -> None:
        """Forget every failure, since the cast has started, or a gateway has admitted it."""
        self._failure_count = self._unanswered_count = self._hedge_count = 0

    def record_connection(self) -> None:
        """Refund one attempt for each other region, which may be down instead of overloaded."""
        self._unanswered_count = max(self._unanswered_count - IMMEDIATE_RETRY_COUNT, 0)
        self._hedge_count = 0

    def record_failure(self, retry_after_s: float = 0.0) -> float:
        """Return the delay after leaving a gateway, or after an attempt that reached no server."""
        exponent = min(self._failure_count - IMMEDIATE_RETRY_COUNT, _MAX_EXPONENT)
        self._failure_count += 1
        limit_s = 0.0 if exponent < 0 else min(INITIAL_BACKOFF_S * 2.0**exponent, MAX_BACKOFF_S)
        jitter = self._get_jitter()
        return max(limit_s * (1 + jitter) / 2, retry_after_s * (1 + RETRY_AFTER_JITTER * jitter))

    def record_unanswered_failure(self) -> float:
        """Return the delay from the start of an attempt that was reset or has timed out."""
        delay_s = max(self.record_failure(), self._compute_budget_delay_s())
        self._unanswered_count = min(self._unanswered_count + 1, len(UNANSWERED_DELAYS_S) - 1)
        return delay_s

    def compute_hedge_delay_s(self) -> float:
        """Return the delay from the start of an attempt that stays pending."""
        if self._hedge_count >= self._sweep_hedge_count:
            return max(self._compute_budget_delay_s(), SWEEP_INTERVAL_S)
        delay_s = self._first_hedge_delay_s * HEDGE_DELAY_FACTOR**self._hedge_count
        return min(delay_s, SWEEP_INTERVAL_S)

    def record_hedge(self) -> None:
        """Record that the latest attempt is still pending when the next one starts."""
        if self._hedge_count >= self._sweep_hedge_count:
            self._unanswered_count = min(self._unanswered_count + 1, len(UNANSWERED_DELAYS_S) - 1)
        self._hedge_count += 1

    def _compute_budget_delay_s(self) -> float:
        """The limit leaves two thirds of the remaining time to a device that an outage delayed."""
        delay_s = UNANSWERED_DELAYS_S[self._unanswered_count] * (0.5 + self._get_jitter())
        return min(delay_s, max(self._get_remaining_s() / 3, MAX_BACKOFF_S))
