"""An adaptive limit on the voters that one gateway serves at once.

A voter's work arrives over the seconds after its admission, so queueing voters only while the
server lags reacts too late and oscillates. A limit on concurrency admits one voter for each that
finishes, whichever resource is the bottleneck. See journal/decisions/admission-queue.md.
"""

# One gateway alone can always fill three rosters.
MIN_LIMIT = 60
MAX_LIMIT = 3000
DECREASE_FACTOR = 0.93
INCREASE_FACTOR = 1.03
# The reports of the other servers are seconds old, so a faster decrease would overshoot.
SATURATED_DECREASE_FACTOR = 0.985
# A backlog that drains within 0.6 s is a burst, not overload.
MIN_CONGESTED_SAMPLE_COUNT = 3
FAST_RECOVERY_SAMPLE_COUNT = 15
FAST_INCREASE_FACTOR = 1.15


class ConcurrencyLimit:
    """Falls below the current voter count under congestion, and grows back without it."""

    def __init__(self) -> None:
        self._limit = float(MAX_LIMIT)
        self._congested_count = self._clear_count = 0

    @property
    def is_reduced(self) -> bool:
        """Whether the limit has not yet recovered from congestion."""
        return self._limit < MAX_LIMIT

    def record_sample(
        self, voter_count: int, is_congested: bool, min_limit: int = MIN_LIMIT
    ) -> None:
        """Adjust the limit. The factors assume five samples a second."""
        self._congested_count = self._congested_count + 1 if is_congested else 0
        self._clear_count = 0 if is_congested else self._clear_count + 1
        self._limit = max(self._limit, min_limit)  # A former leader had a lower minimum.
        if self._congested_count >= MIN_CONGESTED_SAMPLE_COUNT and voter_count >= min_limit:
            self._limit = max(min_limit, DECREASE_FACTOR * min(self._limit, voter_count))
        elif self._clear_count >= FAST_RECOVERY_SAMPLE_COUNT and voter_count < self._limit:
            # With a queue, each increase is used at once, and a fast one would overshoot.
            self._limit = min(MAX_LIMIT, FAST_INCREASE_FACTOR * self._limit)
        elif not is_congested:
            self._limit = min(MAX_LIMIT, INCREASE_FACTOR * self._limit + 1)

    def record_saturation(self, voter_count: int, min_limit: int) -> None:
        """Take a sample in which all servers lack CPU time, even if this one has no lag now."""
        self._congested_count = self._clear_count = 0
        self._limit = max(min_limit, SATURATED_DECREASE_FACTOR * min(self._limit, voter_count + 1))

    def admits_voter(self, voter_count: int) -> bool:
        """Return whether to serve a connected device beside `voter_count` others."""
        return voter_count < self._limit
