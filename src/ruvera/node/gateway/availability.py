"""Whether a gateway can serve devices, and how long it keeps those that it cannot serve."""

from collections import deque
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.gateway.cast import Cast
from ruvera.node.timing import FAILURE_DETECTION_S
from ruvera.protocol.frames import MAX_BACKOFF_S, MAX_RECONNECT_DELAY_S

# Long enough for a leader election. After that, a server in another region may do better.
OUTAGE_TOLERANCE_S = FAILURE_DETECTION_S
# This many casts within MAX_BACKOFF_S suggest that their devices find no available gateway.
BUSY_ARRIVAL_COUNT = 20
MAX_HOLD_FRACTION = 0.25


class Availability:
    """A gateway is available while the leader lists it as live, which a slow disk prevents."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._last_live_s = context.runtime.get_monotonic_s() - OUTAGE_TOLERANCE_S
        self._arrival_times_s = deque([-inf] * BUSY_ARRIVAL_COUNT, BUSY_ARRIVAL_COUNT)

    def get_outage_s(self) -> float:
        """Return the time since the ledger was last seen live. Call it on every tick."""
        now_s = self._context.runtime.get_monotonic_s()
        if self._context.replica.is_live:
            self._last_live_s = now_s
        return now_s - self._last_live_s

    def is_available(self) -> bool:
        """Return whether to admit and keep devices."""
        return self.get_outage_s() < OUTAGE_TOLERANCE_S and self._context.replica.is_ready

    def should_hold_arrival(self, cast: Cast) -> bool:
        """Record that `cast` arrived while unavailable, and return whether to queue it."""
        self._arrival_times_s.append(cast.arrived_s)
        is_busy = cast.arrived_s - self._arrival_times_s[0] < MAX_BACKOFF_S
        hold_s = _compute_hold_s(cast, cast.arrived_s)
        return is_busy and min(hold_s, self.get_outage_s()) >= OUTAGE_TOLERANCE_S

    def is_hold_over(self, cast: Cast, now_s: float) -> bool:
        """Return whether an unavailable gateway must now send the queued `cast` elsewhere."""
        held_s = now_s - max(cast.arrived_s, self._last_live_s)
        return held_s >= _compute_hold_s(cast, now_s)


def _compute_hold_s(cast: Cast, now_s: float) -> float:
    """Return how long to keep `cast`, which spares a total outage most of its handshakes."""
    return min(MAX_HOLD_FRACTION * (now_s - cast.started_s), MAX_RECONNECT_DELAY_S)
