"""Chooses the trustees whose checks allow the best set.

Fifteen trustees have 5,005 combinations, and a partly checked backlog has hundreds of patterns of
checks. A further trustee never raises a combination's rank, so a depth-first search skips each
prefix that cannot exceed the best combination so far, and each pattern that it cannot use.
"""

from collections.abc import Sequence
from typing import NamedTuple

from ruvera.election.limits import MIN_SET_SIZE

# Whether the exclusive deposits fill a set, all available deposits, and the exclusive ones.
_Rank = tuple[bool, int, int]


class CheckPattern(NamedTuple):
    """`deposit_count` deposits with equal checks. Bit i of each mask stands for trustee i."""

    usable_mask: int
    exclusive_mask: int
    deposit_count: int


def choose_best_trustees(
    patterns: Sequence[CheckPattern], candidates: Sequence[int], threshold: int
) -> tuple[int, ...]:
    """Return the first `threshold` of the sorted `candidates` with the highest rank, or none."""
    best_rank: _Rank = (False, -1, -1)
    best_trustees: tuple[int, ...] = ()
    suffix_masks = [_compute_mask(candidates[start:]) for start in range(len(candidates) + 1)]

    def extend_prefix(prefix: tuple[int, ...], start: int, usable: Sequence[CheckPattern]) -> None:
        nonlocal best_rank, best_trustees
        mask, missing_count = _compute_mask(prefix), threshold - len(prefix)
        usable = [
            item
            for item in usable
            if item.usable_mask & mask == mask
            and (item.usable_mask & suffix_masks[start]).bit_count() >= missing_count
        ]
        deposit_count = sum(item.deposit_count for item in usable)
        exclusive_count = sum(
            item.deposit_count
            for item in usable
            if item.exclusive_mask & mask == mask
            and (item.exclusive_mask & suffix_masks[start]).bit_count() >= missing_count
        )
        rank = exclusive_count >= MIN_SET_SIZE, deposit_count, exclusive_count
        if rank > best_rank and not missing_count:
            best_rank, best_trustees = rank, prefix
        for index in range(start, len(candidates) - missing_count + 1):
            if rank <= best_rank:
                return
            extend_prefix((*prefix, candidates[index]), index + 1, usable)

    extend_prefix((), 0, patterns)
    return best_trustees


def _compute_mask(trustees: Sequence[int]) -> int:
    return sum(1 << trustee for trustee in trustees)
