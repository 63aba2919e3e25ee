"""Which waiting voters form a roster."""

from collections import Counter
from itertools import count
from unittest.mock import Mock, sentinel

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE, compute_threshold
from ruvera.ledger.state import ElectionState
from ruvera.node.lobby.messages import Ticket
from ruvera.node.lobby.placement import SURGE_CLUSTERS_PER_S
from ruvera.node.lobby.seating import (
    CLUSTER_SIZE,
    LAST_RESORT_WAIT_S,
    MIN_SIZE_WITH_SPARE,
    REDUCED_CLUSTER_SIZE,
    SMALL_CLUSTER_WAIT_S,
    Standing,
    WaitingVoter,
    choose_cluster_size,
    estimate_first_cast_s,
    get_standing,
    select_full_clusters,
    select_remainder,
)
from ruvera.protocol.frames import Join, JoinHeader

VOTER_INDEXES = count()
STANDINGS = st.tuples(st.integers(0, 120), *[st.integers(0, 30)] * 3).map(
    lambda counts: [standing for standing in Standing for _ in range(counts[standing])]
)


def create_ticket(response_time_ms: int = 90, is_exposed: bool = False) -> Ticket:
    header = JoinHeader(next(VOTER_INDEXES), 0, b"", b"", is_exposed, b"", b"")
    return Ticket(Join(header, sentinel.ballot), b"", 0, response_time_ms, 0)


def create_voter(
    standing: Standing = Standing.FRESH, joined_s: float = 0.0, response_time_ms: int = 90
) -> WaitingVoter:
    return WaitingVoter(create_ticket(response_time_ms), standing, joined_s, joined_s, joined_s + 8)


def create_voters(voter_count: int, standing: Standing = Standing.FRESH) -> list[WaitingVoter]:
    return [create_voter(standing) for _ in range(voter_count)]


def count_standings(voters: list[WaitingVoter]) -> Counter[Standing]:
    return Counter(voter.standing for voter in voters)


def assert_roster_can_finish(roster: list[WaitingVoter], is_closing: bool = False) -> None:
    counts = count_standings(roster)
    assert len(roster) <= MAX_CLUSTER_SIZE
    assert counts[Standing.FRESH] >= MIN_SET_SIZE
    assert counts[Standing.FRESH] + counts[Standing.EXPOSED] > compute_threshold(len(roster))
    assert counts[Standing.REPORTED] <= (len(roster) // 6 if is_closing else 1)


@pytest.mark.parametrize(
    ("report_count", "absence_count", "is_exposed_in_ledger", "is_exposed_in_join", "expected"),
    [
        (0, 1, False, False, Standing.FRESH),
        (0, 0, True, False, Standing.EXPOSED),
        (0, 0, False, True, Standing.EXPOSED),
        (0, 2, True, True, Standing.OFTEN_ABSENT),
        (1, 2, True, True, Standing.REPORTED),
    ],
)
def test_standing_is_the_worst_that_applies(
    report_count: int,
    absence_count: int,
    is_exposed_in_ledger: bool,
    is_exposed_in_join: bool,
    expected: Standing,
) -> None:
    state = Mock(ElectionState)
    state.get_report_count.return_value = report_count
    state.get_absence_count.return_value = absence_count
    state.is_exposed.return_value = is_exposed_in_ledger
    assert get_standing(state, create_ticket(is_exposed=is_exposed_in_join)) is expected


@pytest.mark.parametrize(("voter_count", "expected_count"), [(36, 0), (37, 1), (61, 1), (62, 2)])
def test_full_clusters_leave_a_reserve(voter_count: int, expected_count: int) -> None:
    assert (
        len(list(select_full_clusters(create_voters(voter_count), CLUSTER_SIZE))) == expected_count
    )


def test_cluster_size_is_reduced_only_between_low_traffic_and_a_surge() -> None:
    assert choose_cluster_size(0) == CLUSTER_SIZE
    assert choose_cluster_size(3) == REDUCED_CLUSTER_SIZE
    # A larger size lowers the cluster rate, and must not end the surge that caused it.
    reduced_rate = SURGE_CLUSTERS_PER_S * REDUCED_CLUSTER_SIZE / CLUSTER_SIZE
    assert choose_cluster_size(reduced_rate) == CLUSTER_SIZE


@pytest.mark.parametrize(
    ("voter_count", "report_count", "expected_s"), [(3, 3, 200), (10, 3, 200), (10, 4, 50)]
)
def test_three_voters_cannot_overstate_the_wait(
    voter_count: int, report_count: int, expected_s: float
) -> None:
    voters = [create_voter(joined_s=200) for _ in range(voter_count)]
    for voter in voters[:report_count]:
        voter.ticket = replace(voter.ticket, earlier_wait_ms=150_000)
    assert estimate_first_cast_s(voters) == expected_s


def test_equal_devices_are_selected_in_order_of_their_joins() -> None:
    voters = [create_voter(joined_s=index / 100) for index in range(40)]
    assert list(select_full_clusters(voters, CLUSTER_SIZE)) == [voters[:CLUSTER_SIZE]]


@pytest.mark.parametrize(("joined_s", "is_selected"), [(0.3, True), (1.1, False)])
def test_slow_device_overtakes_by_at_most_one_second(joined_s: float, is_selected: bool) -> None:
    slow_voter = create_voter(joined_s=joined_s, response_time_ms=60_000)
    [roster] = select_full_clusters([*create_voters(36), slow_voter], CLUSTER_SIZE)
    assert (slow_voter in roster) == is_selected


@settings(derandomize=True, deadline=None)
@given(STANDINGS, st.sampled_from([REDUCED_CLUSTER_SIZE, CLUSTER_SIZE]))
def test_full_clusters_are_disjoint_and_never_strand_a_remainder(
    standings: list[Standing], cluster_size: int
) -> None:
    rosters = list(select_full_clusters(map(create_voter, standings), cluster_size))
    members = [voter for roster in rosters for voter in roster]
    assert len(set(map(id, members))) == len(members) == cluster_size * len(rosters)
    remaining_count = standings.count(Standing.FRESH) - count_standings(members)[Standing.FRESH]
    assert not rosters or remaining_count >= MIN_SIZE_WITH_SPARE
    assert remaining_count < cluster_size + MIN_SIZE_WITH_SPARE
    for roster in rosters:
        assert_roster_can_finish(roster)


def test_exposed_and_reported_voters_are_spread_over_clusters() -> None:
    voters = create_voters(3, Standing.REPORTED) + create_voters(30, Standing.EXPOSED)
    rosters = select_full_clusters(voters + create_voters(52), CLUSTER_SIZE)
    expected = {Standing.FRESH: 20, Standing.EXPOSED: 4, Standing.REPORTED: 1}
    assert list(map(count_standings, rosters)) == [expected, expected]


@pytest.mark.parametrize(
    ("waited_s", "is_closing", "min_size"),
    [
        (SMALL_CLUSTER_WAIT_S - 1, False, 20),
        (SMALL_CLUSTER_WAIT_S, False, 12),
        (LAST_RESORT_WAIT_S - 1, False, 12),
        (LAST_RESORT_WAIT_S, False, 10),
        (0, True, 10),
    ],
)
def test_remainder_minimum_falls_with_the_wait(
    waited_s: float, is_closing: bool, min_size: int
) -> None:
    voters = create_voters(min_size)
    assert select_remainder(voters, waited_s, is_closing) == voters
    assert select_remainder(voters[1:], waited_s, is_closing) == []


@settings(derandomize=True, deadline=None)
@given(STANDINGS, st.booleans())
def test_last_resort_needs_ten_fresh_voters(standings: list[Standing], is_closing: bool) -> None:
    roster = select_remainder(map(create_voter, standings[::-1]), LAST_RESORT_WAIT_S, is_closing)
    if standings.count(Standing.FRESH) >= MIN_SET_SIZE:
        assert_roster_can_finish(roster, is_closing)
    else:
        assert roster == []


@pytest.mark.parametrize(("is_closing", "expected_count"), [(False, 1), (True, 2)])
def test_only_the_last_remainder_has_several_reported_voters(
    is_closing: bool, expected_count: int
) -> None:
    voters = create_voters(2, Standing.REPORTED) + create_voters(20)
    roster = select_remainder(voters, 0, is_closing)
    assert count_standings(roster)[Standing.REPORTED] == expected_count
