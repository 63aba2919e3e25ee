"""Measures the inputs of the five lines in rule.py, and carries out their decisions."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from ruvera.election.exposure import compute_required_unexposed
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE, compute_confirmation_quorum
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.cluster_watch import ClusterWatch
from ruvera.node.lobby.fault_watch import FaultWatch
from ruvera.node.lobby.lapse_watch import LapseWatch
from ruvera.node.lobby.messages import LobbyWaitReason
from ruvera.node.lobby.roster_builder import RosterBuilder
from ruvera.node.lobby.rule import SeatingRule
from ruvera.node.lobby.seating import WaitingVoter
from ruvera.node.lobby.tickets import TicketPool
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.node.lobby.wait_record import WaitRecord
from ruvera.node.timing import (
    ARRIVAL_SPREAD_S,
    CLOSING_PERIOD_S,
    CLUSTER_TIMEOUT_S,
    DEVICE_TIMEOUT_S,
    LAST_ABORT_AGE_S,
    LAST_SEAT_WAIT_S,
    LOBBY_TIMEOUT_S,
    MAX_HOLD_AGE_S,
    QUIET_PERIOD_S,
    ROSTER_TIMEOUT_S,
)

# The root refreshes and hands over this many tickets within its timeouts.
MAX_COMPANION_COUNT = 20 * MAX_CLUSTER_SIZE
# An overloaded gateway may admit only 60 voters, and the reserve must not be most of them.
OVERLOAD_COMPANIONS_PER_SERVER = 10


@dataclass(slots=True)
class RuleDriver:
    """Applies `rule` to the tickets in `pool`, with one method for each line."""

    context: NodeContext
    clock: ElectionClock
    pool: TicketPool
    faults: FaultWatch
    clusters: ClusterWatch
    lapses: LapseWatch
    waits: WaitRecord
    rosters: RosterBuilder
    traffic: TrafficMeter
    is_overloaded: Callable[[], bool]
    rule: SeatingRule = field(default_factory=SeatingRule)

    def update_close_times(self, now_s: float) -> None:
        """Give `rule` the close and the end of the grace, which an amendment or an outage moves."""
        closes_at_s = now_s + self.clock.get_time_until_close_s()
        grace_ends_at_s = max(now_s, closes_at_s) + self.clock.get_remaining_grace_s()
        self.rule.set_close_times(now_s, closes_at_s, grace_ends_at_s)

    def seat_surplus(self, now_s: float, size: int) -> int:
        """Line 1: seat the oldest voters beyond the reserve, and return the reserve's size."""
        companion_count = self._count_companions(now_s)
        reserve_count = self.rule.compute_reserve_count(now_s, companion_count)
        # The wait for absent members must not use up the companions that an abort would have had.
        if self.clusters.needs_companions(now_s) and not self.traffic.is_heavy():
            reserve_count = max(reserve_count, companion_count)
        self.rosters.seat_oldest(now_s, size, reserve_count)
        return reserve_count

    def record_newest_ticket(self) -> None:
        """Line 2: raise the hold for the voter who arrived last."""
        if voters := self._list_reliable_voters():
            # A voter who returns does not show that traffic is slow, so the longest wait is taken
            # at the newest voter's cast.
            newest = max(voters, key=lambda voter: voter.first_arrived_s)
            longest_wait_s = newest.cast_s - self._find_first_arrival_s(voters)
            self.rule.record_ticket(newest.first_arrived_s, longest_wait_s)

    def record_fault(self, now_s: float) -> None:
        """Line 3: raise the hold for the voters who may return."""
        self.update_close_times(now_s)
        self.rule.record_fault(now_s)

    def seat_after_hold(self, now_s: float) -> LobbyWaitReason | None:
        """Line 4: seat everyone, or return the reason not to."""
        if now_s >= self.rule.hold_until_s:
            self.rosters.waive_absences(now_s)
            self.record_newest_ticket()
        voters, is_cluster_open = self._list_reliable_voters(), self.clusters.is_cluster_open(now_s)
        if reason := self.rule.find_wait_reason(now_s, len(voters), is_cluster_open):
            return reason
        if self._should_await_silent_devices(voters, now_s):
            return LobbyWaitReason.SILENT_DEVICES
        if self.rule.is_hold_allowed(now_s, self.lapses.hold_s) and self.lapses.extend_hold():
            return LobbyWaitReason.SILENT_DEVICES
        voters.sort(key=lambda voter: voter.cast_s)
        self.rosters.seat_everyone(now_s, self._compute_oldest_age_s(voters, now_s))
        return None

    def seat_overdue_voters(self, now_s: float) -> None:
        """Line 5: seat the oldest voters before a cast times out."""
        voters = sorted(self._list_reliable_voters(), key=lambda voter: voter.cast_s)
        age_s = self._compute_oldest_age_s(voters, now_s)
        # Casts grow old together in an outage, and must not be split while their devices return.
        if now_s < self.faults.backoff_end_s:
            return
        is_voter_expected = (
            now_s < self.faults.reconnection_end_s or self.lapses.has_absent_voters()
        )
        # The gateway's timeout follows the stated age, whether or not it is explained.
        stated_s = now_s - voters[0].cast_s if voters else 0.0
        if is_voter_expected and stated_s < self._compute_expiry_age_s(stated_s) - ROSTER_TIMEOUT_S:
            return
        needs_companions = any(voter.exposure_count for voter in voters)
        if len(voters) // 2 > self._count_companions(now_s) and not needs_companions:
            age_s = stated_s  # The younger half remains a reserve, even if this age is overstated.
        if overdue_count := self.rule.count_overdue_voters(len(voters), age_s):
            if overdue_count == len(voters):
                self.rosters.waive_absences(now_s)
            excluded = () if needs_companions else voters[overdue_count:]
            self.rosters.seat_everyone(now_s, age_s, excluded)

    def is_abort_useful(
        self, now_s: float, roster_cache: RosterCache, has_old_member: bool
    ) -> bool:
        """Return whether the companions suffice for all stalled members, or a deadline is near.

        Without a roster, as in an invented cluster, no member's return is worth a wait.
        """
        if not self.clusters.count_stalled_voters(now_s):
            return False
        voters = sorted(self._list_reliable_voters(), key=lambda voter: voter.cast_s)
        count = sum(not voter.exposure_count and not voter.ticket.is_silent for voter in voters)
        # A malicious server can stall a cluster, so the last voters keep time for more rosters.
        margin_s = min(max(self.context.manifest.grace_s / 2, CLOSING_PERIOD_S), CLUSTER_TIMEOUT_S)
        required_count = self._count_companions(now_s)
        if has_old_member or self._compute_oldest_age_s(voters, now_s) >= LAST_ABORT_AGE_S:
            required_count //= 2  # The abort then counts as many members as it may strand.
        return count >= MIN_SET_SIZE and (
            count >= required_count
            or self.rule.grace_ends_at_s - now_s <= margin_s + ARRIVAL_SPREAD_S
            or not all(
                roster_cache.has_joins(opening.cluster_id, opening.voter_indexes)
                for opening in self.clusters.list_stalled_openings(now_s)
            )
        )

    def _list_reliable_voters(self) -> list[WaitingVoter]:
        return [voter for voter in self.pool.voters.values() if voter.is_reliable]

    def _count_companions(self, now_s: float) -> int:
        """Return how many the waiting voters and the stalled clusters' members need."""
        # A roster has room for about as many unreliable members as exposed ones.
        exposure_counts = [
            max(voter.exposure_count, not voter.is_reliable) for voter in self.pool.voters.values()
        ]
        exposure_counts += [1] * self.clusters.count_stalled_voters(now_s)
        max_count = MAX_COMPANION_COUNT
        if self.is_overloaded():  # The queued casts are the other companions.
            server_count = len(self.context.replica.live_servers)
            max_count = min(max_count, OVERLOAD_COMPANIONS_PER_SERVER * server_count)
        return min(compute_required_unexposed(exposure_counts), max_count)

    def _find_first_arrival_s(self, voters: list[WaitingVoter]) -> float:
        """Ignore exposed and reported voters, whose wait says nothing about the traffic."""
        get_report_count = self.context.state.get_report_count
        arrivals_s = (
            voter.first_arrived_s
            for voter in voters
            if not voter.exposure_count and not get_report_count(voter.ticket.voter_index)
        )
        return min(arrivals_s, default=inf)

    def _should_await_silent_devices(self, voters: list[WaitingVoter], now_s: float) -> bool:
        """Return whether the last roster would depend on devices that may have vanished.

        It could not even dissolve without them. Within DEVICE_TIMEOUT_S, they answer or are
        withdrawn.
        """
        quorum = compute_confirmation_quorum(len(voters))
        return (
            sum(not voter.ticket.is_silent for voter in voters) < quorum
            and now_s < self.rule.hold_until_s + DEVICE_TIMEOUT_S
            and self.rule.can_wait(now_s)
        )

    def _compute_oldest_age_s(self, voters: list[WaitingVoter], now_s: float) -> float:
        """Return the age for line 5. `voters` are in the order of the casts that they state.

        One overstated wait would use up the reserve. A stated age therefore counts only if ten
        voters state it, or if a measured wait plus a reconnection or an outage explains it. A
        restart loses the measured waits. A second voter's statement replaces them.
        """
        if len(voters) < MIN_SET_SIZE:
            return 0.0
        time_s = self.clock.get_time_s()
        first_arrived_s = min(self.waits.get_arrival_s(voter, now_s) for voter in voters)
        arrived_at_s = time_s - (now_s - first_arrived_s)
        for outage in reversed(self.clock.list_outages()):
            if outage.ended_at_s + QUIET_PERIOD_S < arrived_at_s:
                break
            arrived_at_s = min(arrived_at_s, outage.started_at_s)
        explained_s = time_s - arrived_at_s + QUIET_PERIOD_S
        if first_arrived_s < self.faults.reconnection_end_s:
            explained_s = max(explained_s, now_s - voters[1].cast_s + QUIET_PERIOD_S)
        oldest_s, tenth_s = now_s - voters[0].cast_s, now_s - voters[MIN_SET_SIZE - 1].cast_s
        return max(min(oldest_s, explained_s), tenth_s)

    def _compute_expiry_age_s(self, age_s: float) -> float:
        """Return the age until which its gateway keeps a cast that is now `age_s` old."""
        outages, cast_at_s = self.clock.list_outages(), self.clock.get_time_s() - age_s
        is_delayed_by_outage = (
            outages and outages[-1].ended_at_s + QUIET_PERIOD_S > cast_at_s + MAX_HOLD_AGE_S
        )
        return LAST_SEAT_WAIT_S if is_delayed_by_outage else LOBBY_TIMEOUT_S
