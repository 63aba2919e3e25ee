"""A rate limit on the server's injected clock."""

from collections.abc import Callable
from math import inf

from ruvera.runtime import Runtime


class TokenBucket:
    """Gains `get_rate()` tokens a second, and holds those of `burst_s` or `min_burst_count`."""

    def __init__(
        self,
        runtime: Runtime,
        burst_s: float,
        get_rate: Callable[[], float],
        min_burst_count: int = 1,
    ) -> None:
        self._min_burst_count = min_burst_count
        self._runtime = runtime
        self._burst_s = burst_s
        self._get_rate = get_rate
        self._token_count = 0.0
        self._updated_s = -inf

    def take_token(self) -> bool:
        """Take one token, and return whether there was one."""
        now_s, rate = self._runtime.get_monotonic_s(), self._get_rate()
        token_count = self._token_count + (now_s - self._updated_s) * rate
        capacity = max(self._min_burst_count, rate * self._burst_s)
        self._token_count, self._updated_s = min(token_count, capacity), now_s
        has_token = self._token_count >= 1
        self._token_count -= has_token
        return has_token
