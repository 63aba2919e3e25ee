"""Limits the devices of a primary server, so that a surge spreads to its region's other servers."""

from math import inf

from ruvera.node.lobby.placement import Placement
from ruvera.runtime import Runtime

# Absorbs the devices that fail over from a lost region.
BURST_DURATION_S = 2.0


class OverflowLimit:
    """A token bucket for new connections. A refusal precedes TLS, so it costs a round trip only."""

    def __init__(self, runtime: Runtime, placement: Placement) -> None:
        self._runtime = runtime
        self._placement = placement
        self._token_count = inf
        self._refill_s = runtime.get_monotonic_s()

    def admit_connection(self) -> bool:
        """Return whether to accept a new connection, and count it."""
        if not self._placement.is_preferred_gateway():
            return True
        now_s = self._runtime.get_monotonic_s()
        rate = self._placement.get_max_primary_voter_rate()
        token_count = self._token_count + rate * (now_s - self._refill_s)
        self._token_count, self._refill_s = min(token_count, rate * BURST_DURATION_S), now_s
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True
