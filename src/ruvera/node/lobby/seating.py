"""Which of a lobby's waiting voters share a roster: its order, balance and unreliable members."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from math import inf

from ruvera.election.exposure import (
    UNEXPOSED_PER_SECOND_SUM,
    compute_exposure_weight,
    compute_required_unexposed,
    is_balanced,
)
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE, compute_confirmation_quorum
from ruvera.election.manifest import Manifest
from ruvera.node.lobby.messages import Ticket
from ruvera.node.lobby.rule import ROSTER_SIZE, SPARE_COUNT
from ruvera.node.timing import ARRIVAL_SPREAD_S, DEVICE_TIMEOUT_S, PEER_TIMEOUT_S

MAX_ABSENCE_COUNT = 2
# Under 0.1% of ordinary devices are slower. See journal/decisions/critical-path.md.
SLOW_RESPONSE_TIME_S = 1.0
# In a surge, queued handshakes add to the response times, and the root must not get every ticket.
SURGE_RESPONSE_TIME_FACTOR = 1.5


@dataclass(slots=True, eq=False)
class WaitingVoter:
    """A ticket with its voter's history in the ledger, and its times on the lobby's clock.

    `source` is the ticket's gateway, or None while only other servers have sent the ticket.
    `displaced` holds the voter's other tickets. `TicketPool` selects among them by `rank`.
    """

    ticket: Ticket
    exposure_count: int
    report_count: int
    absence_count: int
    joined_s: float
    arrived_s: float
    first_arrived_s: float
    expires_s: float
    source: int | None = None
    rank: float = 0.0
    was_displaced: bool = False
    needs_claim_until_s: float = -inf
    displaced: tuple["WaitingVoter", ...] = ()

    @property
    def stated_cast_s(self) -> float:
        """The time of the cast as the device states it, from which its gateway's timeouts run."""
        return self.joined_s - self.ticket.earlier_wait_ms / 1000

    @property
    def cast_s(self) -> float:
        """The time of the cast as the device states it, or its first arrival if that is earlier."""
        return min(self.stated_cast_s, self.first_arrived_s)

    @property
    def is_reliable(self) -> bool:
        """Whether the voter counts toward a roster's size."""
        return not self.report_count and self.absence_count < MAX_ABSENCE_COUNT

    @property
    def backoff_s(self) -> float:
        """A delay after failures, which also separates a reported voter from its accusers."""
        failure_count = self.report_count + max(0, self.absence_count - MAX_ABSENCE_COUNT)
        return DEVICE_TIMEOUT_S * failure_count**2


@dataclass(frozen=True, slots=True)
class SeatingPolicy:
    """The least size of a roster, and how many unexposed voters stay behind.

    With `seats_everyone`, rosters exceed `min_size` so that nobody is left over.
    """

    min_size: int
    reserve_count: int = 0
    seats_everyone: bool = False
    max_reported_count: int = 1


def list_slow_voters(voters: list[WaitingVoter], is_surging: bool) -> list[WaitingVoter]:
    """Return those of `voters` whose stated response time would delay their clustermates."""
    return [voter for voter in voters if is_slow_ticket(voter.ticket, is_surging)]


def is_slow_ticket(ticket: Ticket, is_surging: bool) -> bool:
    """Return whether the stated response time of `ticket` would delay its clustermates."""
    limit_ms = 1000 * SLOW_RESPONSE_TIME_S * (SURGE_RESPONSE_TIME_FACTOR if is_surging else 1)
    return ticket.response_time_ms >= limit_ms


def batch_slow_voters(
    voters: list[WaitingVoter], now_s: float, is_surging: bool
) -> list[WaitingVoter]:
    """Return `voters` without the slow ones, until these fill a roster or the first is due."""
    slow_voters = set(list_slow_voters(voters, is_surging))
    is_due = len(slow_voters) >= ROSTER_SIZE or any(
        now_s - voter.arrived_s >= ARRIVAL_SPREAD_S for voter in slow_voters
    )
    return voters if is_due else [voter for voter in voters if voter not in slow_voters]


def select_rosters(
    manifest: Manifest, voters: Iterable[WaitingVoter], policy: SeatingPolicy
) -> Iterator[list[WaitingVoter]]:
    """Yield disjoint, balanced rosters of `voters`, who are in order of arrival."""
    unexposed: list[WaitingVoter] = []
    exposed: list[WaitingVoter] = []
    unreliable: list[WaitingVoter] = []
    for voter in voters:
        group = exposed if voter.exposure_count else unexposed
        (group if voter.is_reliable else unreliable).append(voter)
    # The reserve then consists of recent casts on fast devices, which can best afford to wait.
    unexposed.sort(key=lambda voter: voter.cast_s - _compute_priority_s(voter.ticket))
    while roster := _select_reliable_members(unexposed, exposed, policy):
        _add_unreliable_members(manifest, roster, unreliable, policy)
        yield roster
        members = set(roster)
        for group in (unexposed, exposed, unreliable):
            group[:] = [voter for voter in group if voter not in members]


def add_remaining_exposed_voters(
    manifest: Manifest, rosters: list[list[WaitingVoter]], voters: list[WaitingVoter]
) -> None:
    """Add to the last `rosters` the once exposed `voters` whom unreliable members can balance.

    If such a companion does not deal, `trim_set` removes the added voter before any other member.
    """
    members = {voter for roster in rosters for voter in roster}
    remaining = [
        voter
        for voter in voters
        if voter.exposure_count == 1 and voter.is_reliable and voter not in members
    ]
    for roster in rosters:
        while remaining and _has_room(manifest, roster, remaining[0]):
            roster.append(remaining.pop(0))


def _has_room(manifest: Manifest, roster: list[WaitingVoter], voter: WaitingVoter) -> bool:
    extended = [*roster, voter]
    return (
        len(extended) <= MAX_CLUSTER_SIZE
        and all(member.exposure_count <= voter.exposure_count for member in roster)
        and is_balanced(member.exposure_count for member in extended)
        and sum(member.is_reliable for member in extended)
        >= compute_confirmation_quorum(len(extended))
    )


def _compute_priority_s(ticket: Ticket) -> float:
    """Return the time of a device's join and deal, with a bound for a device that lies."""
    return min(2 * ticket.response_time_ms / 1000, PEER_TIMEOUT_S)


def _sum_weights(voters: Iterable[WaitingVoter]) -> int:
    return sum(compute_exposure_weight(voter.exposure_count) for voter in voters)


def _count_required_unexposed(voters: Iterable[WaitingVoter]) -> int:
    return compute_required_unexposed(voter.exposure_count for voter in voters)


def _select_reliable_members(
    unexposed: list[WaitingVoter], exposed: list[WaitingVoter], policy: SeatingPolicy
) -> list[WaitingVoter]:
    """Return the next roster's exposed voters and their unexposed companions, or an empty list."""
    available_count = len(unexposed) - policy.reserve_count
    if available_count < MIN_SET_SIZE:
        return []
    spare_count, weight_share = SPARE_COUNT, inf
    if policy.seats_everyone:
        available_count = _compute_even_share(available_count, exposed)
        # Spreading the exposed voters lets each roster lose a companion, if there is a surplus.
        weight_share = _sum_weights(exposed) * available_count / len(unexposed)
        spare_count = 0  # A voter who may be trimmed from the set loses nothing by trying.
    members: list[WaitingVoter] = []
    for voter in exposed:
        if _sum_weights(members) >= weight_share:
            break
        limit = min(available_count, MAX_CLUSTER_SIZE - len(members) - 1)
        if _count_required_unexposed([*members, voter]) + spare_count <= limit:
            members.append(voter)
        elif not members and not policy.seats_everyone:
            return []  # Otherwise each roster would use up the companions that this voter needs.
    if policy.seats_everyone:
        count = min(available_count, MAX_CLUSTER_SIZE - len(members))
    else:
        required_count = _count_required_unexposed(members) + spare_count
        count = max(required_count, policy.min_size - len(members))
        if count > required_count and len(members) < len(exposed):
            return []  # Filling the roster would waste companions that the others need.
    is_complete = count <= available_count and count + len(members) >= policy.min_size
    return members + unexposed[:count] if is_complete else []


def _compute_even_share(unexposed_count: int, exposed: list[WaitingVoter]) -> int:
    """Return how many of `unexposed_count` voters the next roster gets if all are seated."""
    roster_count = unexposed_count // max(ROSTER_SIZE, _count_required_unexposed(exposed[:1]))
    if roster_count <= 1:
        return unexposed_count
    # A share that is no multiple of an exposed voter's weight would waste companions.
    step = UNEXPOSED_PER_SECOND_SUM if exposed else 1
    return unexposed_count // roster_count // step * step


def _add_unreliable_members(
    manifest: Manifest,
    roster: list[WaitingVoter],
    unreliable: list[WaitingVoter],
    policy: SeatingPolicy,
) -> None:
    """Extend `roster` as far as its reliable members alone can confirm and balance the set."""
    reliable_count = len(roster)
    unexposed_count = sum(not voter.exposure_count for voter in roster)
    for voter in unreliable:
        size = len(roster) + 1
        if size > MAX_CLUSTER_SIZE or compute_confirmation_quorum(size) > reliable_count:
            return
        extended = [*roster, voter]
        if (
            sum(member.report_count > 0 for member in extended) <= policy.max_reported_count
            and _count_required_unexposed(extended) <= unexposed_count
        ):
            roster.append(voter)
