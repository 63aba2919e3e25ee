"""Which waiting voters form a roster, and which dealers form a set."""

from unittest.mock import sentinel

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from ruvera.election.exposure import compute_required_unexposed, is_balanced
from ruvera.node.lobby.seating import (
    SeatingPolicy,
    WaitingVoter,
    add_remaining_exposed_voters,
    batch_slow_voters,
    select_rosters,
)

from ruvera.election.limits import MAX_CLUSTER_SIZE, compute_confirmation_quorum
from ruvera.errors import InvariantError
from ruvera.node.coordinator.dealing import trim_set
from ruvera.node.lobby.messages import Ticket
from ruvera.node.timing import verify_ascending
from tests.support.elections import create_test_election

MANIFEST = create_test_election(1, 1).manifest


def create_voters(
    voter_count,
    exposure_count=0,
    report_count=0,
    absence_count=0,
    earlier_wait_ms=0,
    response_time_ms=90,
    arrived_s=0.0,
):
    ticket = Ticket(sentinel.join, b"", 0, response_time_ms, 0, earlier_wait_ms)
    return [
        WaitingVoter(ticket, exposure_count, report_count, absence_count, *[arrived_s] * 4)
        for _ in range(voter_count)
    ]


def list_rosters(voters, min_size=20, **options):
    return list(select_rosters(MANIFEST, voters, SeatingPolicy(min_size, **options)))


def list_sizes(voters, **options):
    return [len(roster) for roster in list_rosters(voters, **options)]


@pytest.mark.parametrize(
    ("voter_count", "expected"), [(31, []), (32, [20]), (51, [20]), (52, [20, 20])]
)
def test_rosters_leave_the_reserve_behind(voter_count, expected):
    assert list_sizes(create_voters(voter_count), reserve_count=12) == expected


def test_equal_devices_are_seated_in_order_of_arrival():
    voters = create_voters(35)
    assert list_rosters(voters, reserve_count=12) == [voters[:20]]


@pytest.mark.parametrize(
    ("voter_count", "expected"),
    [(19, []), (39, [39]), (44, [22, 22]), (65, [21, 22, 22]), (90, [22, 22, 23, 23])],
)
def test_group_is_split_evenly(voter_count, expected):
    assert list_sizes(create_voters(voter_count), seats_everyone=True) == expected


@pytest.mark.parametrize(("arrived_s", "is_selected"), [(0.3, True), (1.1, False)])
def test_slow_device_overtakes_by_at_most_one_second(arrived_s, is_selected):
    [slow_voter] = create_voters(1, response_time_ms=60_000, arrived_s=arrived_s)
    [roster] = list_rosters([*create_voters(31), slow_voter], reserve_count=12)
    assert (slow_voter in roster) == is_selected


def test_voter_who_returns_after_a_long_wait_is_not_put_in_the_reserve():
    [returned_voter] = create_voters(1, earlier_wait_ms=262_000, arrived_s=5)
    [roster] = list_rosters([*create_voters(31), returned_voter], reserve_count=12)
    assert returned_voter in roster


def test_exposed_voters_are_seated_first_and_with_two_spares():
    exposed = create_voters(30, exposure_count=1)
    [roster] = list_rosters(create_voters(20) + exposed)
    assert (len(roster), roster[:4]) == (22, exposed[:4])


def test_roster_has_no_surplus_companions_while_exposed_voters_are_left_over():
    exposed = create_voters(4, exposure_count=1)
    assert list_sizes(exposed[:3] + create_voters(17)) == [20]
    assert list_sizes(exposed + create_voters(17)) == []
    assert list_sizes(exposed + create_voters(18)) == [22]


def test_no_roster_uses_up_the_companions_of_a_voter_in_a_third_sum():
    voters = create_voters(1, exposure_count=2) + create_voters(22)
    assert list_rosters(voters[:-1]) == []
    assert list_rosters(voters) == [voters]


@pytest.mark.parametrize(("unexposed_count", "exposed_count"), [(10, 2), (20, 5), (44, 11)])
def test_last_rosters_seat_every_exposed_voter_that_can_be_balanced(unexposed_count, exposed_count):
    voters = create_voters(unexposed_count) + create_voters(exposed_count, exposure_count=1)
    assert sum(list_sizes(voters, min_size=10, seats_everyone=True)) == len(voters)


def test_last_rosters_share_the_surplus_of_companions():
    voters = create_voters(90) + create_voters(11, exposure_count=1)
    rosters = list_rosters(voters, min_size=10, seats_everyone=True)
    assert [sum(voter.exposure_count for voter in roster) for roster in rosters] == [3, 3, 3, 2]


@pytest.mark.parametrize(("max_reported_count", "expected"), [(1, [21]), (50, [23])])
def test_reported_voters_are_limited_in_each_roster(max_reported_count, expected):
    voters = create_voters(3, report_count=1) + create_voters(20)
    assert list_sizes(voters, max_reported_count=max_reported_count) == expected
    assert list_sizes(voters[:-1], max_reported_count=max_reported_count) == []


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.integers(0, 120),
    st.lists(st.tuples(st.integers(0, 30), *[st.sampled_from([0, 0, 1, 2])] * 3), max_size=4),
    st.builds(SeatingPolicy, st.sampled_from([20, 24]), st.integers(0, 50))
    | st.builds(SeatingPolicy, st.sampled_from([10, 12, 20]), st.just(0), st.just(True)),
)
def test_every_roster_can_finish_without_its_unreliable_members(unexposed_count, groups, policy):
    voters = [voter for group in groups for voter in create_voters(*group)]
    voters += create_voters(unexposed_count)
    rosters = list(select_rosters(MANIFEST, voters, policy))
    members = [voter for roster in rosters for voter in roster]
    assert len(set(members)) == len(members)
    remaining = [v for v in set(voters) - set(members) if v.is_reliable and not v.exposure_count]
    assert not rosters or len(remaining) >= policy.reserve_count
    assert not (rosters and policy.seats_everyone and remaining)
    for roster in rosters:
        counts = [voter.exposure_count for voter in roster if voter.is_reliable]
        assert policy.min_size <= len(counts) <= len(roster) <= MAX_CLUSTER_SIZE
        assert len(counts) >= compute_confirmation_quorum(len(roster))
        assert is_balanced(voter.exposure_count for voter in roster)
        spare_count = counts.count(0) - compute_required_unexposed(counts)
        assert spare_count >= (0 if policy.seats_everyone else 2)


@pytest.mark.parametrize(
    ("exposure_counts", "expected"),
    [
        ([1] * 3 + [0] * 12, range(15)),
        ([1] * 3 + [0] * 11, [0, 1, *range(3, 14)]),
        ([2, 1] + [0] * 23, range(1, 25)),
        ([1] + [0] * 9, []),
    ],
)
def test_unbalanced_set_loses_its_most_exposed_members(exposure_counts, expected):
    assert trim_set(dict(enumerate(exposure_counts))) == (tuple(expected) or None)


def test_misordered_time_constants_are_refused():
    with pytest.raises(InvariantError, match=r"durations_s\[2\] is 2 s, expected over 2 s"):
        verify_ascending(1, 2, 2)


@pytest.mark.parametrize(
    ("slow_count", "response_time_ms", "wait_s", "is_surging", "expected_count"),
    [
        (1, 999, 0.0, False, 31),
        (19, 1000, 4.9, False, 30),
        (19, 1000, 5.0, False, 49),
        (20, 1000, 0.0, False, 50),
        (1, 1499, 0.0, True, 31),
        (1, 1500, 0.0, True, 30),
    ],
)
def test_slow_voters_wait_until_they_fill_a_roster_or_are_due(
    slow_count, response_time_ms, wait_s, is_surging, expected_count
):
    voters = create_voters(30) + create_voters(slow_count, response_time_ms=response_time_ms)
    assert len(batch_slow_voters(voters, wait_s, is_surging)) == expected_count


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.integers(10, 70),
    st.lists(st.tuples(st.integers(0, 12), *[st.sampled_from([0, 0, 1, 2])] * 3), max_size=4),
)
def test_added_exposed_voters_displace_no_member_of_a_last_roster(unexposed_count, groups):
    voters = [voter for group in groups for voter in create_voters(*group)]
    voters += create_voters(unexposed_count)
    rosters = list_rosters(voters, min_size=10, seats_everyone=True, max_reported_count=50)
    sizes = list(map(len, rosters))
    add_remaining_exposed_voters(MANIFEST, rosters, voters)
    members = [voter for roster in rosters for voter in roster]
    assert len(set(members)) == len(members)
    for roster, size in zip(rosters, sizes, strict=True):
        counts = {i: voter.exposure_count for i, voter in enumerate(roster) if voter.is_reliable}
        assert len(roster) <= MAX_CLUSTER_SIZE
        assert len(counts) >= compute_confirmation_quorum(len(roster))
        assert is_balanced(voter.exposure_count for voter in roster)
        assert set(trim_set(counts)) >= {index for index in counts if index < size}
