"""Recognizes a spreadsheet's total row whose label is not in the column of IDs."""

import re

from ruvera.election.limits import MIN_SET_SIZE

has_total_label = re.compile(r"\b(sub)?totals?\W*$", re.I).search
_match_integer = re.compile(r"[0-9]{1,30}").fullmatch


class IdTotals:
    """`ends_with_total` is whether the latest ID is the count or the sum of the earlier ones."""

    def __init__(self) -> None:
        self.ends_with_total = False
        self._count = self._sum = 0
        self._latest_number: int | None = None

    def add_id(self, member_id: str) -> None:
        """Count the ID of the next row."""
        number = int(member_id) if _match_integer(member_id) else 0
        self.ends_with_total = (
            self._count >= MIN_SET_SIZE
            and number in {self._count, self._sum} - {0}
            and number - 1 != self._latest_number
        )
        self._count, self._sum, self._latest_number = self._count + 1, self._sum + number, number
