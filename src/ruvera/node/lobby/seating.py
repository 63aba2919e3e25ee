"""Which of a lobby's waiting voters form a roster."""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum
from heapq import nsmallest

from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.ledger.state import ElectionState
from ruvera.node.lobby.messages import Ticket

CLUSTER_SIZE = 25
# A smaller cluster costs a device less and finishes sooner. Below these rates it would more often
# leave a remainder under MIN_USUAL_SIZE, and above them the number of ledger entries matters more.
# See journal/cluster-size.md.
REDUCED_CLUSTER_SIZE = 21
MIN_REDUCED_CLUSTERS_PER_S = 1.0
MAX_REDUCED_CLUSTERS_PER_S = 20.0
MIN_USUAL_SIZE = 20
MIN_SIZE_WITH_SPARE = MIN_SET_SIZE + 2
SMALL_CLUSTER_WAIT_S = 60.0
LAST_RESORT_WAIT_S = 150.0
MAX_ABSENCE_COUNT = 2
# A cast waits for five of its own round trips: three to connect, the join and the deal.
CAST_ROUND_TRIP_COUNT = 5
# Devices report their own response times, so this bounds how far one can overtake another.
MAX_PRIORITY_S = 1.0
# Devices report their own waits before a failover. This many cannot force a small cluster.
IGNORED_WAIT_REPORT_COUNT = 3


class Standing(IntEnum):
    """What a voter contributes to a cluster, best first. Only FRESH counts toward the minimum."""

    FRESH = 0
    EXPOSED = 1
    OFTEN_ABSENT = 2
    REPORTED = 3


@dataclass(slots=True)
class WaitingVoter:
    """A ticket with its times on the lobby's clock."""

    ticket: Ticket
    standing: Standing
    joined_s: float
    arrived_s: float
    expires_s: float

    @property
    def reported_cast_s(self) -> float:
        """The time of the cast, according to the device."""
        return self.joined_s - self.ticket.earlier_wait_ms / 1000


def get_standing(state: ElectionState, ticket: Ticket) -> Standing:
    """Return the standing of the voter of `ticket`."""
    header = ticket.join.header
    if state.get_report_count(header.voter_index):
        return Standing.REPORTED
    if state.get_absence_count(header.voter_index) >= MAX_ABSENCE_COUNT:
        return Standing.OFTEN_ABSENT
    if header.is_exposed or state.is_exposed(header.voter_index):
        return Standing.EXPOSED
    return Standing.FRESH


def choose_cluster_size(region_clusters_per_s: float) -> int:
    """Return the size of a full roster."""
    is_reduced = MIN_REDUCED_CLUSTERS_PER_S <= region_clusters_per_s < MAX_REDUCED_CLUSTERS_PER_S
    return REDUCED_CLUSTER_SIZE if is_reduced else CLUSTER_SIZE


def select_full_clusters(
    waiting: Iterable[WaitingVoter], cluster_size: int, reserve_count: int = MIN_SIZE_WITH_SPARE
) -> Iterator[list[WaitingVoter]]:
    """Yield rosters of the most delayed voters, while `reserve_count` fresh ones stay behind."""
    fresh, exposed, absent, reported = _group_by_standing(waiting)
    fresh.sort(key=_estimate_cast_time_s)
    others = exposed + absent
    while True:
        extras = (reported[:1] + others)[: cluster_size // 5]
        fresh_count = cluster_size - len(extras)
        if len(fresh) < fresh_count + reserve_count:
            return
        yield fresh[:fresh_count] + extras
        del fresh[:fresh_count], others[: len(extras) - bool(reported)], reported[:1]


def estimate_first_cast_s(waiting: Collection[WaitingVoter]) -> float:
    """Return when the longest wait in the nonempty `waiting` began, on any gateway."""
    reported_times_s = nsmallest(
        IGNORED_WAIT_REPORT_COUNT + 1, (voter.reported_cast_s for voter in waiting)
    )
    join_times_s = [voter.joined_s for voter in waiting]
    return min(join_times_s + reported_times_s[IGNORED_WAIT_REPORT_COUNT:])


def select_remainder(
    waiting: Iterable[WaitingVoter], waited_s: float, is_closing: bool
) -> list[WaitingVoter]:
    """Return one roster of nearly all who wait, or an empty list if they should wait for more."""
    fresh, exposed, absent, reported = _group_by_standing(waiting)
    reliable = fresh + exposed
    if is_closing or waited_s >= LAST_RESORT_WAIT_S:
        can_seal = len(fresh) >= MIN_SET_SIZE
    else:
        can_seal = len(fresh) >= MIN_SIZE_WITH_SPARE and (
            len(reliable) >= MIN_USUAL_SIZE or waited_s >= SMALL_CLUSTER_WAIT_S
        )
    if not can_seal:
        return []
    # After close no later cluster can take the other reported voters.
    doubtful = absent + reported if is_closing else reported[:1] + absent
    # The reliable members alone must exceed the threshold of two thirds.
    return (reliable + doubtful[: len(reliable) // 5])[:MAX_CLUSTER_SIZE]


def _estimate_cast_time_s(voter: WaitingVoter) -> float:
    delay_s = CAST_ROUND_TRIP_COUNT * voter.ticket.response_time_ms / 1000
    return voter.joined_s - min(delay_s, MAX_PRIORITY_S)


def _group_by_standing(waiting: Iterable[WaitingVoter]) -> list[list[WaitingVoter]]:
    groups: list[list[WaitingVoter]] = [[] for _ in Standing]
    for voter in waiting:
        groups[voter.standing].append(voter)
    return groups
