"""The two ways in which a lobby seats voters, and which tickets are candidates for each."""

from collections.abc import Collection
from math import inf

from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock, Period
from ruvera.node.lobby.cluster_watch import ClusterWatch
from ruvera.node.lobby.incident_check import IncidentCheck
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.roster_sender import LastRosterLimits, RosterSender
from ruvera.node.lobby.rule import MAX_GRACE_SHARE
from ruvera.node.lobby.seating import (
    MAX_ABSENCE_COUNT,
    SeatingPolicy,
    WaitingVoter,
    add_remaining_exposed_voters,
    batch_slow_voters,
    select_rosters,
)
from ruvera.node.lobby.tickets import TicketPool
from ruvera.node.timing import (
    CLOSING_PERIOD_S,
    DEVICE_TIMEOUT_S,
    LAST_SEAT_WAIT_S,
    MAX_HOLD_AGE_S,
    QUIET_PERIOD_S,
    ROOT_TURN_S,
)

# A report may be false, so the reserve is seated in the grace with the voters who have a single
# report. The limit bounds the dissolves that real dealers of invalid shares can cause.
MAX_GRACE_DISSOLVE_COUNT = 2
# With this much of the voting period and the roll left, a late member can expect another cluster.
MIN_REMAINING_PERIOD_S = 3600.0
MIN_REMAINING_VOTER_COUNT = 10 * MAX_CLUSTER_SIZE


class RosterBuilder:
    """Moves voters from `pool` into rosters, and passes these to `sender`."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        pool: TicketPool,
        clusters: ClusterWatch,
        sender: RosterSender,
        incidents: IncidentCheck,
    ) -> None:
        self._context = context
        self._manifest = context.manifest
        self._placement = placement
        self._clock = clock
        self._pool = pool
        self._clusters = clusters
        self._sender = sender
        self._incidents = incidents

    def get_late_member_timeout_s(self) -> float:
        """Return how long the last voters wait for a member who has not answered its roster."""
        if self._clock.period is Period.GRACE:
            share_s = MAX_GRACE_SHARE * self._clock.get_remaining_grace_s()
            return min(max(share_s, DEVICE_TIMEOUT_S), QUIET_PERIOD_S)
        uncounted_count = self._manifest.roll_size - self._context.state.ballot_count
        is_cluster_expected = (
            self._clock.get_time_until_close_s() > MIN_REMAINING_PERIOD_S
            and uncounted_count > MIN_REMAINING_VOTER_COUNT
        )
        return 0.0 if is_cluster_expected else DEVICE_TIMEOUT_S

    def waive_absences(self, now_s: float) -> None:
        """Admit the voters who missed earlier rosters to one that may be the last."""
        self._pool.waive_absences(now_s, MAX_ABSENCE_COUNT if self._has_time_to_retry() else 0)

    def seat_oldest(self, now_s: float, size: int, reserve_count: int) -> None:
        """Form rosters of `size` for as long as `reserve_count` unexposed voters stay."""
        candidates = self._list_candidates(now_s, max_report_count=0)
        candidates = [voter for voter in candidates if not voter.ticket.is_silent]
        if self._placement.traffic.is_heavy():
            candidates = batch_slow_voters(candidates, now_s, self._placement.is_surging())
        self._start_clusters(candidates, SeatingPolicy(size, reserve_count))

    def seat_everyone(
        self, now_s: float, oldest_age_s: float, excluded: Collection[WaitingVoter] = ()
    ) -> None:
        """Form rosters that leave no candidate over, except those in `excluded`."""
        is_grace = self._clock.period is Period.GRACE
        can_retry = not is_grace or self._clock.get_remaining_grace_s() >= ROOT_TURN_S
        can_retry &= self._clusters.reported_abort_count < MAX_GRACE_DISSOLVE_COUNT
        remaining_s = min(self._get_remaining_time_s(), MAX_HOLD_AGE_S - oldest_age_s)
        limits = LastRosterLimits(
            min(
                self.get_late_member_timeout_s(),
                # The oldest cast keeps the time for a second roster, or else for this round.
                max(MAX_HOLD_AGE_S - oldest_age_s, DEVICE_TIMEOUT_S),
                max(LAST_SEAT_WAIT_S - oldest_age_s, 0.0),
            ),
            may_retry=self._has_time_to_retry() and oldest_age_s < MAX_HOLD_AGE_S - ROOT_TURN_S,
            retry_timeout_s=max(remaining_s - DEVICE_TIMEOUT_S, 0.0),
        )
        # Earlier reports may all be false. Only a roster shows that, so the first one ignores them.
        is_first_attempt = limits.may_retry and not self._clusters.reported_abort_count
        candidates = self._list_candidates(now_s, inf if is_first_attempt else int(can_retry))
        policy = SeatingPolicy(
            MIN_SET_SIZE,
            seats_everyone=True,
            max_reported_count=MAX_CLUSTER_SIZE if is_grace else 1,
        )
        candidates = [voter for voter in candidates if voter not in excluded]
        self._start_clusters(candidates, policy, limits)

    def _has_time_to_retry(self) -> bool:
        """Return whether the grace outlasts a last roster that dissolves, and its successor."""
        return self._get_remaining_time_s() >= CLOSING_PERIOD_S

    def _get_remaining_time_s(self) -> float:
        return max(self._clock.get_time_until_close_s(), 0.0) + self._clock.get_remaining_grace_s()

    def _list_candidates(self, now_s: float, max_report_count: float) -> list[WaitingVoter]:
        """Return the voters whose backoff has passed, or in the grace those with few reports."""
        voters = self._pool.voters.values()
        if self._clock.period is Period.GRACE:
            return [voter for voter in voters if voter.report_count <= max_report_count]
        return [voter for voter in voters if now_s - voter.arrived_s >= voter.backoff_s]

    def _start_clusters(
        self,
        candidates: list[WaitingVoter],
        policy: SeatingPolicy,
        limits: LastRosterLimits | None = None,
    ) -> None:
        rosters = list(select_rosters(self._manifest, candidates, policy))
        if rosters and policy.seats_everyone:
            add_remaining_exposed_voters(self._manifest, rosters, candidates)
            # The wait of a voter who has missed these rosters would suggest slow traffic.
            self._pool.forget_departed_voters()
        for roster in rosters:
            for voter in roster:
                self._pool.remove_seated_voter(voter.ticket.voter_index)
                self._incidents.record_seat(voter.ticket.voter_index)
            self._sender.send_roster(roster, limits)
