"""The casts that wait for a gateway's capacity, in the order in which their voters cast."""

from bisect import bisect_left, insort
from collections import deque
from collections.abc import Iterator
from itertools import count
from math import inf

from ruvera.node.gateway.cast import Cast

RATE_SAMPLE_COUNT = 256

_SortKey = tuple[bool, float, int]


class AdmissionQueue:
    """Seated members come first. The gateway bounds the length."""

    def __init__(self) -> None:
        self._casts: list[Cast] = []
        self._sort_keys: dict[Cast, _SortKey] = {}
        self._sequence = count()
        self._pop_times_s: deque[float] = deque(maxlen=RATE_SAMPLE_COUNT)

    def __len__(self) -> int:
        return len(self._casts)

    def __iter__(self) -> Iterator[Cast]:
        """Iterate over a copy, so that the caller may remove casts."""
        return iter(self._casts.copy())

    def add_cast(self, cast: Cast) -> None:
        """Insert `cast` behind all that began earlier, on any gateway."""
        self._sort_keys[cast] = (
            cast.hello.cluster_id is None,
            cast.started_s,
            next(self._sequence),
        )
        insort(self._casts, cast, key=self._sort_keys.__getitem__)

    def discard_cast(self, cast: Cast) -> None:
        """Remove `cast` if it is queued."""
        if (key := self._sort_keys.get(cast)) is not None:
            del self._casts[bisect_left(self._casts, key, key=self._sort_keys.__getitem__)]
            del self._sort_keys[cast]
            if not self._casts:
                self._pop_times_s.clear()

    def serve_first(self, now_s: float) -> Cast:
        """Return the next cast to serve, which leaves the queue when its state changes."""
        self._pop_times_s.append(now_s)
        return self._casts[0]

    def get_first(self) -> Cast:
        """Return the cast that would be served next."""
        return self._casts[0]

    def get_last(self) -> Cast:
        """Return the cast that would be served last."""
        return self._casts[-1]

    def get_wait_s(self, now_s: float) -> float:
        """Return how long the first cast has waited, or 0 for an empty queue."""
        return now_s - self._casts[0].started_s if self._casts else 0.0

    def estimate_rate(self, now_s: float) -> float:
        """Return the casts a second that were recently served, or infinity if that is unknown."""
        times_s = self._pop_times_s
        return len(times_s) / (now_s - times_s[0]) if times_s and now_s > times_s[0] else inf

    def estimate_drain_s(self, now_s: float) -> float:
        """Return the time to serve every queued cast at that rate."""
        return len(self._casts) / self.estimate_rate(now_s)
