"""Recognizes a spreadsheet's total rows whose labels are not in the column of IDs."""

import re
from collections import deque
from math import inf

has_total_label = re.compile(r"\b(sub)?totals?\b", re.I).search
_match_integer = re.compile(r"[0-9]{1,30}").fullmatch
# An ID equals the count or the sum of fewer rows too often by chance.
_MIN_ROW_COUNT = 5
# Among IDs of at least this value, a smaller count is no coincidence either.
_MIN_DISTANT_ID = 100


class IdTotals:
    """Compares each ID with the count and sum of those above, and the count since the last total.

    The latest ID `is_total` if it is far from the other IDs. Otherwise the match may be by chance,
    as in a shuffled list of the IDs 1 to n, and it only `may_be_total`.
    """

    def __init__(self) -> None:
        self.is_total = self.may_be_total = False
        self._count = self._sum = self._doubtful_sum = 0
        # Rows without a valid ID, which a spreadsheet may count.
        self._invalid_count = 0
        # Both counts at the last two totals, since the last one may be a member.
        self._group_starts: deque[tuple[int, int]] = deque(maxlen=2)
        self._min_number: float = inf
        self._latest_number = 0

    def add_invalid_row(self) -> None:
        """Count a row without a valid ID, such as a repeated header."""
        self._invalid_count += 1

    def add_id(self, member_id: str, has_label: bool) -> None:
        """Count the ID of the next row, which is a total if it `has_label`."""
        number = int(member_id) if _match_integer(member_id) else 0
        min_count = 1 if _MIN_DISTANT_ID <= self._min_number < inf else _MIN_ROW_COUNT
        is_count = number >= min_count and any(
            count < self._count
            and 0 <= number - (self._count - count) <= self._invalid_count - invalid_count
            for count, invalid_count in ((0, 0), *self._group_starts)
        )
        is_sum = (
            self._count >= _MIN_ROW_COUNT
            and number > 0
            and 0 <= number - self._sum <= self._doubtful_sum
        )
        self.is_total = has_label or (is_count and 2 * number < self._min_number)
        self.may_be_total = (is_count or is_sum) and number - 1 != self._latest_number
        self._latest_number = number
        if self.is_total:  # It may still be a member, whom a later total includes.
            self.add_invalid_row()
            self._doubtful_sum += number
            if is_count:
                self._group_starts.append((self._count, self._invalid_count))
        else:
            self._count, self._sum = self._count + 1, self._sum + number
            self._min_number = min(self._min_number, number or inf)
