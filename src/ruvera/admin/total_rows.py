"""Recognizes a spreadsheet's total rows whose labels are not in the column of IDs."""

import re
from math import inf

has_total_label = re.compile(r"\b(sub)?totals?\b", re.I).search
_match_integer = re.compile(r"[0-9]{1,30}").fullmatch
# An ID equals the count or the sum of fewer rows too often by chance.
_MIN_ROW_COUNT = 5


class IdTotals:
    """Compares each ID with the count and sum of those above, and the count since the last total.

    The latest ID `is_total` if it is far from the other IDs. Otherwise the match may be by chance,
    as in a shuffled list of the IDs 1 to n, and it only `may_be_total`.
    """

    def __init__(self) -> None:
        self.is_total = self.may_be_total = False
        self._count = self._sum = self._totaled_count = 0
        self._min_number: float = inf
        self._latest_number = 0

    def add_id(self, member_id: str) -> None:
        """Count the ID of the next row."""
        number = int(member_id) if _match_integer(member_id) else 0
        counts = (self._count, self._count - self._totaled_count)
        is_count = number >= _MIN_ROW_COUNT and number in counts
        is_sum = self._count >= _MIN_ROW_COUNT and 0 < number == self._sum
        self.is_total = is_count and 2 * number < self._min_number
        self.may_be_total = (is_count or is_sum) and number - 1 != self._latest_number
        self._latest_number = number
        if self.is_total:
            self._totaled_count = self._count
        else:
            self._count, self._sum = self._count + 1, self._sum + number
            self._min_number = min(self._min_number, number or inf)
