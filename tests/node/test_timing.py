"""The order of the time constants."""

import pytest

from ruvera.errors import InvariantError
from ruvera.node.timing import verify_ascending


def test_misordered_time_constants_are_refused():
    with pytest.raises(InvariantError, match=r"durations_s\[2\] is 2 s, expected over 2 s"):
        verify_ascending(1, 2, 2)
