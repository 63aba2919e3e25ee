"""Limits the rate of rounds, since every server pays for each one.

The numbers are in journal/decisions/round-pacing.md.
"""

from math import inf

ROUND_INTERVAL_PER_SERVER_S = 0.0005
# A commit takes 2.5 intervals on average. Gateways probe their links after 0.2 s without one.
MAX_ROUND_INTERVAL_S = 0.09
# An entry that finds the ledger idle is prepared, committed and announced without a delay.
BURST_ROUND_COUNT = 3


class RoundPacer:
    """A token bucket of BURST_ROUND_COUNT rounds. Times are on the leader's ActiveClock."""

    def __init__(self, server_count: int) -> None:
        self.next_round_s = -inf
        self._interval_s = min(ROUND_INTERVAL_PER_SERVER_S * server_count, MAX_ROUND_INTERVAL_S)

    def record_round(self, now_s: float) -> None:
        """Advance `next_round_s`, the earliest start of the round after the one at `now_s`."""
        earliest_s = now_s - (BURST_ROUND_COUNT - 1) * self._interval_s
        self.next_round_s = max(self.next_round_s, earliest_s) + self._interval_s
