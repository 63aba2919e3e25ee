"""Adapts a gateway's concurrency limit and heartbeat interval to the lag of the servers."""

from collections.abc import Callable, Mapping
from math import exp, inf

from ruvera.node.context import NodeContext
from ruvera.node.gateway import heartbeats
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT, ConcurrencyLimit
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.server_loads import BUSY_LOAD
from ruvera.node.timing import ROUND_TIMEOUT_S

CONGESTED_LAG_S = 0.08
LAG_SMOOTHING_FACTOR = 0.25
# One long stall, such as a paused process, is not sustained overload.
MAX_LAG_SAMPLE_S = 0.6
# In a surge, lag in the ledger often comes from a relay or the leader, and fewer voters than this
# would leave the other servers idle.
MIN_SURGE_VOTER_COUNT = 2 * MIN_LIMIT
# On all gateways together. Slow servers would let the clusters of more voters time out.
MIN_TOTAL_VOTER_COUNT = 4 * MIN_LIMIT
MIN_VOTER_COUNT = 6
# One roster. A gateway without spare CPU time must be able to shed the rest.
MIN_SATURATED_SURGE_LIMIT = 24
# The lag of a large cluster's leader delays every voter, so it sheds its own voters first.
LEADER_CONGESTED_LAG_S = CONGESTED_LAG_S / 4
CPU_SHARE_WINDOW_S = 1.5
IDLE_SAMPLE_INTERVAL_S = CPU_SHARE_WINDOW_S / 3
# An open page moves if this server's load is over MIN_LOAD_DIFFERENCE above the mean. It casts
# about 15 s later, so a greater REFERRAL_GAIN would make the loads oscillate.
MIN_LOAD_DIFFERENCE = 0.05
REFERRAL_GAIN = 3.0
MAX_REFERRAL_SHARE = 0.7


class LoadControl:
    """On every tick, the driver calls `record_lag` and `sample_cpu`."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        availability: Availability,
        admitted: Mapping[bytes, Cast],
    ) -> None:
        self.event_loop_lag_s = 0.0
        self._cpu_share = self._busy_time_s = 0.0
        self._last_sample_s = -inf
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

    def record_lag(self, lag_s: float) -> None:
        """Record how late the driver's timer is, or how long a job has waited for a worker."""
        error_s = min(lag_s, MAX_LAG_SAMPLE_S) - self.event_loop_lag_s
        self.event_loop_lag_s += LAG_SMOOTHING_FACTOR * error_s

    def sample_cpu(self, get_busy_time_s: Callable[[], float]) -> None:
        """Update this server's load. `get_busy_time_s` returns the event loop's total so far."""
        loads, now_s = self._context.loads, self._context.runtime.get_monotonic_s()
        elapsed_s = now_s - self._last_sample_s
        if elapsed_s > (0 if loads.is_reporting else IDLE_SAMPLE_INTERVAL_S):
            busy_time_s = get_busy_time_s()
            cpu_share = (busy_time_s - self._busy_time_s) / elapsed_s
            weight = 1 - exp(-elapsed_s / CPU_SHARE_WINDOW_S)
            self._cpu_share += weight * (cpu_share - self._cpu_share)
            self._last_sample_s, self._busy_time_s = now_s, busy_time_s
            loads.record_sample(self._cpu_share, self.event_loop_lag_s)

    def select_referral(self) -> int | None:
        """Return a less loaded gateway for a page that has just opened, or None to keep it."""
        loads = self._context.loads
        if loads.has_reports and self.is_shedding_voters():
            return self._placement.select_spare_server()
        if loads.own_load < BUSY_LOAD:
            return None
        server = self._placement.select_spare_server()
        # If all are busy, any one is briefly idle at times, and a move only adds a handshake.
        other_load = max(loads.get_load(server), loads.mean_load)
        difference = min(loads.own_load, 1.0) - other_load - MIN_LOAD_DIFFERENCE
        share = min(REFERRAL_GAIN * difference, MAX_REFERRAL_SHARE)
        return server if self._context.runtime.rng.random() < share else None

    def update_heartbeat_policy(self) -> None:
        """Derive `heartbeat_policy` from the current load and availability."""
        is_busy = self.is_event_loop_busy or self.limit.is_reduced or self._context.loads.is_busy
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
        elif self._context.loads.is_saturated and lag_s <= CONGESTED_LAG_S:
            self.limit.record_saturation(voter_count, self._get_min_limit())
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
            is_short = self._context.loads.own_load >= 1 or self._context.loads.is_saturated
            return MIN_SATURATED_SURGE_LIMIT if is_short else MIN_LIMIT
        share = MIN_TOTAL_VOTER_COUNT // max(len(self._context.replica.live_servers), 1)
        return min(max(share, MIN_VOTER_COUNT), MIN_LIMIT)
