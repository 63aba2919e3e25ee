"""Whether a gateway can serve devices, and how long it keeps those that it cannot serve."""

from collections import deque
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.gateway.arrival import Arrival
from ruvera.node.gateway.dissolve_outbox import MIN_CLUSTER_AGE_S
from ruvera.node.timing import (
    DEVICE_TIMEOUT_S,
    FAILURE_DETECTION_S,
    PEER_TIMEOUT_S,
)
from ruvera.protocol.frames import MAX_BACKOFF_S, MAX_RECONNECT_DELAY_S

# A leader election ends within 3 s of the failure. After that, another server may do better.
OUTAGE_TOLERANCE_S = 3 * PEER_TIMEOUT_S - FAILURE_DETECTION_S
# Load causes outages too, and moving every device prolongs them. Each device has its own timeout,
# so a busy gateway keeps them until their clusters may dissolve.
BUSY_OUTAGE_TOLERANCE_S = MIN_CLUSTER_AGE_S
# A voter who has waited longer for a step gains too little from the probes of other regions.
WATCH_DURATION_S = DEVICE_TIMEOUT_S / 2
# This many casts within MAX_BACKOFF_S suggest that their devices find no available gateway.
BUSY_ARRIVAL_COUNT = 20
MAX_HOLD_FRACTION = 0.25


class Availability:
    """A gateway is available while the leader lists it as live and it reaches another region.

    The gateway sets `is_busy` while load may delay the leader's rounds and the replies from other
    regions. It then outlasts an outage, unless no other region replies at all.
    """

    def __init__(self, context: NodeContext) -> None:
        self.is_busy = False
        self._context = context
        self._last_live_s = context.runtime.get_monotonic_s() - OUTAGE_TOLERANCE_S
        self._watch_until_s = -inf
        self._arrival_times_s = deque([-inf] * BUSY_ARRIVAL_COUNT, BUSY_ARRIVAL_COUNT)

    def get_outage_s(self) -> float:
        """Return the time since the ledger was last seen live. Call it at least each second."""
        now_s = self._context.runtime.get_monotonic_s()
        if self._context.replica.is_live:
            self._last_live_s = now_s
        return now_s - self._last_live_s

    def is_available(self) -> bool:
        """Return whether to admit and keep devices."""
        context, outage_s = self._context, self.get_outage_s()
        tolerance_s = BUSY_OUTAGE_TOLERANCE_S if self.is_busy else OUTAGE_TOLERANCE_S
        if outage_s >= tolerance_s or not context.replica.is_ready:
            return False
        if self.is_busy:
            return outage_s == 0 or not context.connectivity.is_silent()
        is_watching = outage_s > 0 or context.runtime.get_monotonic_s() < self._watch_until_s
        return not is_watching or not context.connectivity.is_isolated()

    def may_advance_casts(self) -> bool:
        """Return whether this server is live, or a list with a quorum has only just omitted it.

        A leader could otherwise stop a chosen voter's round on each of its gateways. The delay is
        the same as if that list had been lost.
        """
        context, live_servers = self._context, self._context.replica.live_servers
        return context.replica.is_live or (
            context.replica.is_ready
            and context.runtime.server_index not in live_servers
            and len(live_servers) >= context.manifest.quorum
            and self.get_outage_s() < FAILURE_DETECTION_S
        )

    def record_progress(self) -> None:
        """Record a Hello or a roster, after which an isolation must be noticed early."""
        self._watch_until_s = self._context.runtime.get_monotonic_s() + WATCH_DURATION_S

    def should_hold_arrival(self, cast: Arrival) -> bool:
        """Record that `cast` arrived while unavailable, and return whether to queue it."""
        self._arrival_times_s.append(cast.arrived_s)
        is_busy = cast.arrived_s - self._arrival_times_s[0] < MAX_BACKOFF_S
        hold_s = _compute_hold_s(cast, cast.arrived_s)
        return is_busy and min(hold_s, self.get_outage_s()) >= OUTAGE_TOLERANCE_S

    def is_hold_over(self, cast: Arrival, now_s: float) -> bool:
        """Return whether an unavailable gateway must now send the queued `cast` elsewhere."""
        held_s = now_s - max(cast.arrived_s, self._last_live_s)
        return held_s >= _compute_hold_s(cast, now_s)


def _compute_hold_s(cast: Arrival, now_s: float) -> float:
    """Return how long to keep `cast`, which spares a total outage most of its handshakes."""
    return min(MAX_HOLD_FRACTION * (now_s - cast.started_s), MAX_RECONNECT_DELAY_S)
