"""The printed end of the grace claims no more than its bounds."""

import pytest

from ruvera.cli.grace_output import format_grace_end


@pytest.mark.parametrize(
    ("max_end_s", "expected"),
    [
        (65, "1970-01-01 00:01:00 UTC"),
        (70, "between 1970-01-01 00:01:00 UTC and 1970-01-01 00:01:10 UTC"),
        (None, "1970-01-01 00:01:00 UTC or later"),
    ],
)
def test_end_of_the_grace_is_a_range_unless_its_bounds_are_close(max_end_s, expected):
    assert format_grace_end(60, max_end_s, "UTC") == expected
