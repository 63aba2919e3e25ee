"""The voters whom a lobby keeps back, so that the last arrivals still find a roster."""

from collections.abc import Collection
from enum import Enum
from math import inf

from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.node import timing
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.seating import (
    SMALL_ROSTER_SIZE,
    USUAL_ROSTER_SIZE,
    WaitingVoter,
    estimate_longest_wait_s,
)
from ruvera.node.lobby.traffic import TrafficMeter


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
        self._closing_count = 0
        self._last_cast_s = self._last_arrival_s = self._last_open_cluster_s = -inf

    def record_arrival(self, now_s: float, cast_s: float = inf) -> None:
        """Restart the quiet period, for a voter who cast at `cast_s` or after a fault."""
        self._last_arrival_s = now_s
        self._last_cast_s = max(self._last_cast_s, min(cast_s, now_s))

    def record_open_cluster(self, now_s: float) -> None:
        """Record that the members of a cluster may still return to the lobby."""
        self._last_open_cluster_s = now_s

    def is_closing(self, wait_s: float) -> bool:
        """Return whether a roster that took `wait_s` to fill may be the last before the close."""
        return self._clock.get_time_until_close_s() <= max(timing.SMALL_ROSTER_WAIT_S, wait_s)

    def compute_count(self, is_root: bool, wait_s: float) -> int:
        """Return how many unexposed voters stay behind when a lobby forms a roster."""
        count = MIN_SET_SIZE * is_root if self._traffic.is_steady() else USUAL_ROSTER_SIZE
        if not self.is_closing(wait_s):
            self._closing_count = 0
            return count
        if is_root:
            # A larger reserve can balance more exposed voters. This one fills within a second.
            self._closing_count = max(self._closing_count, round(self._traffic.get_voter_rate()))
        return max(count, SMALL_ROSTER_SIZE, min(self._closing_count, MAX_CLUSTER_SIZE))

    def find_wait_reason(self, voters: Collection[WaitingVoter], now_s: float) -> WaitReason | None:
        """Return why the root keeps its reserve of the reliable `voters`, or None to seat all."""
        wait_s = estimate_longest_wait_s(voters, now_s)
        if self.is_closing(wait_s):
            remaining_s = self._clock.get_remaining_grace_s()
            after_close_s = -self._clock.get_time_until_close_s()
            if wait_s >= timing.MAX_RESERVE_WAIT_S:
                # Voters who return from an outage have all waited long, and must not be split.
                is_quiet = now_s - self._last_cast_s >= timing.ARRIVAL_SPREAD_S
                is_due = wait_s >= timing.MAX_RESERVE_WAIT_S + timing.QUIET_PERIOD_S
                return None if is_quiet or is_due else WaitReason.RECENT_ARRIVAL
            if after_close_s < 0:
                return WaitReason.BEFORE_CLOSE
            if remaining_s <= timing.ROSTER_TIMEOUT_S:
                return None
            quiet_s = min(now_s - self._last_arrival_s, after_close_s)
            is_quiet = quiet_s >= min(timing.QUIET_PERIOD_S, remaining_s)
        else:
            age_s = now_s - min(voter.arrived_s for voter in voters)
            is_steady = self._traffic.is_steady()
            if age_s >= (timing.ARRIVAL_SPREAD_S if is_steady else timing.QUIET_PERIOD_S):
                return None
            is_quiet = now_s - self._last_cast_s >= timing.ARRIVAL_SPREAD_S
        if now_s - self._last_open_cluster_s < timing.PEER_TIMEOUT_S:
            return WaitReason.OPEN_CLUSTER
        return None if is_quiet else WaitReason.RECENT_ARRIVAL
