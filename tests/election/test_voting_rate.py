"""The smallest electorate for a voting period."""

import pytest
from ruvera.election.voting_rate import is_electorate_too_small


@pytest.mark.parametrize(
    ("member_count", "voting_period_s", "expected"),
    [(30, 90, False), (30, 91, True), (28_799, 86_400, True), (2_000_000, 86_400, False)],
)
def test_electorate_needs_twenty_members_for_each_minute(member_count, voting_period_s, expected):
    assert is_electorate_too_small(member_count, voting_period_s) is expected
