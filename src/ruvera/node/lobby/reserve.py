"""The voters whom a lobby keeps back, so that the last arrivals still find a roster."""

from collections.abc import Collection, Mapping
from enum import Enum
from math import inf
from statistics import median

from ruvera.election.exposure import compute_required_unexposed
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.ledger.state import OpenCluster
from ruvera.node import timing
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.seating import (
    SMALL_ROSTER_SIZE,
    USUAL_ROSTER_SIZE,
    WaitingVoter,
    estimate_longest_wait_s,
)
from ruvera.node.lobby.traffic import TrafficMeter

MAX_COMPANION_COUNT = 4 * MAX_CLUSTER_SIZE
# Devices that fail over together arrive at shorter intervals, and a roster must not split them.
MIN_ARRIVAL_GAP_S = 2 * timing.TICK_INTERVAL_S


class WaitReason(Enum):
    """Why a lobby seats none of its voters."""

    TOO_FEW_VOTERS = "too_few_voters"
    TOO_FEW_UNEXPOSED = "too_few_unexposed"
    RECENT_ARRIVAL = "recent_arrival"
    OPEN_CLUSTER = "open_cluster"
    BEFORE_CLOSE = "before_close"
    LEDGER_DOWN = "ledger_down"


class Reserve:
    """Decides the size of the reserve, and when the root lobby seats it."""

    def __init__(self, clock: ElectionClock, traffic: TrafficMeter) -> None:
        self._clock = clock
        self._traffic = traffic
        self._opening_times_s: dict[bytes, float] = {}
        self._stalled_voter_count = 0
        self._last_stall_s = self._last_return_s = -inf
        self._dissolved_size = inf
        self._closing_count = 0
        self._last_cast_s = self._last_arrival_s = self._last_pending_s = -inf

    def record_arrival(self, joined_s: float, cast_s: float = inf) -> None:
        """Restart the quiet period, for a voter who cast at `cast_s` or after a fault."""
        self._last_arrival_s = max(self._last_arrival_s, joined_s)
        self._last_cast_s = max(self._last_cast_s, min(cast_s, joined_s))

    def record_gateway_failure(self, now_s: float) -> None:
        """Extend a burst, because the devices of a failed gateway are about to move."""
        self._last_cast_s = now_s

    def record_return(self, joined_s: float) -> None:
        """Record a voter who may be among the first to return from a failed cluster."""
        self._last_return_s = max(self._last_return_s, joined_s)

    def record_dissolve(self, member_count: int) -> None:
        """Record how many voters can return from the latest dissolved cluster."""
        self._dissolved_size = member_count

    def record_pending_voters(self, now_s: float) -> None:
        """Record that voters may be on their way from a cluster or from another lobby."""
        self._last_pending_s = now_s

    def watch_clusters(self, clusters: Mapping[bytes, OpenCluster], now_s: float) -> None:
        """Follow the open `clusters`. A voter can invent one, but not one with reservations."""
        self._opening_times_s = {
            cluster_id: self._opening_times_s.get(cluster_id, now_s)
            for cluster_id, cluster in clusters.items()
            if cluster.reserved_voters
        }
        if self._opening_times_s:
            self.record_pending_voters(now_s)
        stalled_count = sum(
            len(clusters[cluster_id].reserved_voters)
            for cluster_id, opened_s in self._opening_times_s.items()
            if now_s - opened_s >= timing.ARRIVAL_SPREAD_S
        )
        # The members of an aborted cluster need time to return as exposed voters.
        is_expired = now_s - self._last_stall_s >= timing.ARRIVAL_SPREAD_S
        if is_expired or stalled_count >= self._stalled_voter_count:
            self._stalled_voter_count, self._last_stall_s = stalled_count, now_s

    def is_closing(self, wait_s: float) -> bool:
        """Return whether a roster that took `wait_s` to fill may be the last before the close."""
        return self._clock.get_time_until_close_s() <= max(timing.SMALL_ROSTER_WAIT_S, wait_s)

    def compute_count(self, voters: Collection[WaitingVoter], is_root: bool, wait_s: float) -> int:
        """Return how many unexposed voters stay behind when a lobby forms a roster."""
        count = USUAL_ROSTER_SIZE
        if self._traffic.is_steady() and (is_root or self._traffic.is_heavy()):
            count = MIN_SET_SIZE if is_root else 0
        if not self.is_closing(wait_s):
            self._closing_count = 0
            return count
        if is_root:
            # A larger reserve can balance more exposed voters. This one fills within a second.
            self._closing_count = max(self._closing_count, round(self._traffic.get_voter_rate()))
        exposure_counts = [voter.exposure_count for voter in voters]
        exposure_counts += [1] * self._stalled_voter_count
        count = max(count, min(compute_required_unexposed(exposure_counts), MAX_COMPANION_COUNT))
        return max(count, SMALL_ROSTER_SIZE, min(self._closing_count, MAX_CLUSTER_SIZE))

    def find_wait_reason(self, voters: Collection[WaitingVoter], now_s: float) -> WaitReason | None:
        """Return why the root keeps its reserve of the reliable `voters`, or None to seat all."""
        wait_s = estimate_longest_wait_s(voters, now_s)
        return_age_s = now_s - self._last_return_s if len(voters) < self._dissolved_size else inf
        if self.is_closing(wait_s):
            remaining_s = self._clock.get_remaining_grace_s()
            after_close_s = -self._clock.get_time_until_close_s()
            if wait_s >= timing.MAX_RESERVE_WAIT_S:
                # Voters who return from an outage have all waited long, and must not be split.
                quiet_s = now_s - max(self._last_cast_s, self._last_return_s)
                is_quiet = quiet_s >= timing.ARRIVAL_SPREAD_S
                is_due = wait_s >= timing.MAX_RESERVE_WAIT_S + timing.QUIET_PERIOD_S
                return None if is_quiet or is_due else WaitReason.RECENT_ARRIVAL
            if after_close_s < 0:
                return WaitReason.BEFORE_CLOSE
            if remaining_s <= timing.HANDOVER_DELAY_S:
                return None
            quiet_s = min(now_s - self._last_arrival_s, after_close_s)
            # The rest of the grace leaves time to repeat a cluster that dissolves.
            is_quiet = quiet_s >= min(timing.QUIET_PERIOD_S, remaining_s / 4)
            is_quiet &= return_age_s >= min(timing.ARRIVAL_SPREAD_S, remaining_s / 4)
            if is_quiet and remaining_s <= timing.ROSTER_TIMEOUT_S:
                return None
        else:
            ages_s = [now_s - voter.arrived_s for voter in voters]
            is_due = max(ages_s) >= timing.ARRIVAL_SPREAD_S and min(ages_s) >= MIN_ARRIVAL_GAP_S
            if self._traffic.is_steady() and is_due:
                return None
            if median(ages_s) >= timing.QUIET_PERIOD_S:
                return None
            is_quiet = min(now_s - self._last_cast_s, return_age_s) >= timing.ARRIVAL_SPREAD_S
        if now_s - self._last_pending_s < timing.PEER_TIMEOUT_S:
            return WaitReason.OPEN_CLUSTER
        return None if is_quiet else WaitReason.RECENT_ARRIVAL
