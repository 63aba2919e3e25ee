"""The rules that bound what differencing the sums of aborted clusters can reveal.

A voter's exposure count is the number of possibly released sums that contain the voter's ballot.
See journal/decisions/exposure-bound.md for the choice of the constants.
"""

from collections.abc import Iterable

MIN_SET_SIZE = 10
UNEXPOSED_PER_SECOND_SUM = 4
UNEXPOSED_PER_LATER_SUM = 20


def compute_exposure_weight(exposure_count: int) -> int:
    """Return how many unexposed members a set needs for one member with `exposure_count`."""
    if exposure_count == 0:
        return 0
    return UNEXPOSED_PER_SECOND_SUM if exposure_count == 1 else UNEXPOSED_PER_LATER_SUM


def compute_required_unexposed(exposure_counts: Iterable[int]) -> int:
    """Return how many unexposed members a set needs whose members have `exposure_counts`."""
    return max(MIN_SET_SIZE, sum(map(compute_exposure_weight, exposure_counts)))


def is_balanced(exposure_counts: Iterable[int]) -> bool:
    """Return whether the sum of a set whose members have `exposure_counts` may be released."""
    counts = list(exposure_counts)
    return counts.count(0) >= compute_required_unexposed(counts)
