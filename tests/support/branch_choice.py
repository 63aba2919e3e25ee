"""Reads the branches that `ruvera status` lists, as an operator does."""

import re
from typing import NamedTuple

import pytest

CHOICE_PREFIX = "recovery needs a choice"
_BRANCH_PATTERN = re.compile(
    r"root ([0-9a-f]{64}) \(([\d,]+) ballots? in ([\d,]+) entr\w+, ([^)]*?)held by ([^)]+)\)"
)


class ListedBranch(NamedTuple):
    root: bytes
    ballot_count: int
    size: int
    notes: str
    holders: list[str]

    def has_holder(self, kind: str) -> bool:
        return any(holder.startswith(kind) for holder in self.holders)


def parse_branches(text: str | None) -> list[ListedBranch]:
    return [
        ListedBranch(
            bytes.fromhex(root),
            *(int(count.replace(",", "")) for count in counts),
            notes,
            holders.split(", "),
        )
        for root, *counts, notes, holders in _BRANCH_PATTERN.findall(text or "")
    ]


def expect_needed_root(raises=TimeoutError):
    """Mark a case that expects a dropped branch to be left out without a named root."""
    reason = "K924: a dropped branch that no report names may have begun later"
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


NAMES_ROOT = [True, pytest.param(False, marks=expect_needed_root())]
