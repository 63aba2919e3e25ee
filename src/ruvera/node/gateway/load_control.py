"""Adapts a gateway's concurrency limit and heartbeat interval to the lag of the servers."""

from collections.abc import Mapping

from ruvera.node.context import NodeContext
from ruvera.node.gateway import heartbeats
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT, ConcurrencyLimit
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import ROUND_TIMEOUT_S

CONGESTED_LAG_S = 0.08
# In a surge, lag in the ledger often comes from a relay or the leader, and fewer voters than this
# would leave the other servers idle.
MIN_SURGE_VOTER_COUNT = 2 * MIN_LIMIT
# On all gateways together. Slow servers would let the clusters of more voters time out.
MIN_TOTAL_VOTER_COUNT = 4 * MIN_LIMIT
MIN_VOTER_COUNT = 6
# The lag of a large cluster's leader delays every voter, so it sheds its own voters first.
LEADER_CONGESTED_LAG_S = CONGESTED_LAG_S / 4


class LoadControl:
    """The driver sets `event_loop_lag_s`."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        availability: Availability,
        admitted: Mapping[bytes, Cast],
    ) -> None:
        self.event_loop_lag_s = 0.0
        self.heartbeat_policy = heartbeats.HeartbeatPolicy()
        self.limit = ConcurrencyLimit()
        self._context = context
        self._placement = placement
        self._clock = clock
        self._availability = availability
        self._admitted = admitted

    @property
    def is_event_loop_busy(self) -> bool:
        """Whether this server is close to congestion."""
        return self.event_loop_lag_s > CONGESTED_LAG_S / 2

    def is_shedding_voters(self) -> bool:
        """Return whether rounds wait for this server, and other gateways can take its voters."""
        replica = self._context.replica
        is_endorser = self._context.runtime.server_index in replica.surge_endorsers
        return (replica.is_leader or is_endorser) and self._placement.is_exempt()

    def update_heartbeat_policy(self) -> None:
        """Derive `heartbeat_policy` from the current load and availability."""
        is_busy = self.is_event_loop_busy or self.limit.is_reduced
        self._availability.is_busy = is_busy
        is_busy = is_busy or self._placement.is_surging()
        self.heartbeat_policy = heartbeats.HeartbeatPolicy(
            heartbeats.BUSY_INTERVAL_S if is_busy else heartbeats.FAST_INTERVAL_S,
            # Near close, both ends must notice the other's silence in time for a deposit.
            self._clock.get_time_until_close_s() - ROUND_TIMEOUT_S,
            self._availability.is_available(),
        )

    def adjust_limit(self) -> None:
        """Pass one sample of congestion to the concurrency limit."""
        voter_count, lag_s = len(self._admitted), self.event_loop_lag_s
        if self.is_shedding_voters():
            self.limit.record_sample(voter_count, lag_s > LEADER_CONGESTED_LAG_S, min_limit=1)
        else:
            # The ledger's view also covers queues in the network, on the disk and at the leader.
            is_exempt = voter_count <= MIN_SURGE_VOTER_COUNT and self._placement.is_surging()
            is_lagging = not is_exempt and (
                self._context.replica.is_lagging or self._has_lagging_coordinators()
            )
            is_congested = self._context.replica.is_leader_congested or lag_s > CONGESTED_LAG_S
            self.limit.record_sample(voter_count, is_lagging or is_congested, self._get_min_limit())

    def _has_lagging_coordinators(self) -> bool:
        """Return whether most of the seated casts depend on a server that lags."""
        lagging_servers = self._context.replica.lagging_servers
        casts = self._admitted.values() if lagging_servers else ()
        coordinators = [relay.coordinator for cast in casts if (relay := cast.relay)]
        return 2 * sum(server in lagging_servers for server in coordinators) > len(coordinators)

    def _get_min_limit(self) -> int:
        if self._placement.is_surging():
            return MIN_LIMIT
        share = MIN_TOTAL_VOTER_COUNT // max(len(self._context.replica.live_servers), 1)
        return min(max(share, MIN_VOTER_COUNT), MIN_LIMIT)
