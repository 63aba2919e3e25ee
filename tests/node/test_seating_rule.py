"""The five lines of the lobby's rule."""

import pytest
from ruvera.node.lobby.rule import LobbyWaitReason, SeatingRule


def create_rule(grace_s=300):
    return SeatingRule(closes_at_s=1000, grace_ends_at_s=1000 + grace_s)


@pytest.mark.parametrize(
    ("now_s", "hold_until_s", "expected"), [(890, 900, 12), (890, 1020, 44), (940, 900, 44)]
)
def test_last_reserve_includes_the_companions(now_s, hold_until_s, expected):
    rule = create_rule()
    rule.raise_hold(0, hold_until_s)
    assert [rule.compute_reserve_count(now_s, count) for count in (10, 44)] == [12, expected]


@pytest.mark.parametrize(
    ("arrived_s", "longest_wait_s", "expected_s"),
    [
        (100, 1, 105),
        (100, 5, 110),
        (100, 30, 220),
        (934, 0, 939),
        (935, 0, 1020),
        (700, 200, 850),
        (790, 200, 1020),
        (1002, 60, 1020),
        (1018, 1, 1023),
        (1018, 60, 1054),
    ],
)
def test_new_ticket_raises_the_hold(arrived_s, longest_wait_s, expected_s):
    rule = create_rule()
    rule.record_ticket(arrived_s, longest_wait_s)
    assert rule.hold_until_s == expected_s


def test_fault_raises_the_hold_and_nothing_lowers_it():
    rule = create_rule()
    rule.record_fault(100)
    rule.record_ticket(101, 0)
    assert rule.hold_until_s == 120


@pytest.mark.parametrize(("arrived_s", "expected_s"), [(990, 1004), (1012, 1013)])
def test_short_grace_caps_the_hold(arrived_s, expected_s):
    rule = create_rule(grace_s=16)
    rule.record_ticket(arrived_s, 0)
    assert rule.hold_until_s == expected_s


@pytest.mark.parametrize(("closes_at_s", "expected_s"), [(1000, 250), (110, 185)])
def test_hold_ends_in_the_grace_after_a_clock_step(closes_at_s, expected_s):
    rule = create_rule()
    rule.record_ticket(100, 100)
    rule.set_close_times(100, closes_at_s, closes_at_s + 300)
    assert rule.hold_until_s == expected_s


@pytest.mark.parametrize(
    ("now_s", "voter_count", "is_cluster_open", "expected"),
    [
        (999, 10, False, LobbyWaitReason.BEFORE_CLOSE),
        (1019, 10, False, LobbyWaitReason.RECENT_ARRIVAL),
        (1020, 9, False, LobbyWaitReason.TOO_FEW_VOTERS),
        (1020, 10, True, LobbyWaitReason.OPEN_CLUSTER),
        (1020, 10, False, None),
        (1298, 10, True, None),
    ],
)
def test_everyone_is_seated_after_the_hold(now_s, voter_count, is_cluster_open, expected):
    rule = create_rule()
    rule.record_ticket(990, 0)
    assert rule.find_wait_reason(now_s, voter_count, is_cluster_open) is expected


@pytest.mark.parametrize(
    ("voter_count", "age_s", "expected"),
    [(31, 259, 0), (9, 260, 0), (10, 260, 10), (19, 260, 19), (20, 260, 10), (31, 260, 16)],
)
def test_old_cast_seats_the_older_half_or_everyone(voter_count, age_s, expected):
    assert create_rule().count_overdue_voters(voter_count, age_s) == expected
