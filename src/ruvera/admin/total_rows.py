"""Recognizes a spreadsheet's total rows whose labels are not in the column of IDs."""

import re
from collections import deque
from collections.abc import Iterable, Iterator
from math import inf

from ruvera.admin.member import Member

# The line number, the ID's value or 0, whether the row has the label of a total, and the text that
# describes the row if it may be a total.
TotalCandidate = tuple[int, int, bool, str | None]

_has_total_label = re.compile(r"\b(sub)?totals?\b", re.I).search
_match_integer = re.compile(r"[0-9]{1,30}").fullmatch
# An ID equals the count or the sum of fewer rows too often by chance.
_MIN_ROW_COUNT = 5
# Among IDs of at least this value, a smaller count is no coincidence either.
_MIN_DISTANT_ID = 100


def describe_total_candidate(
    line_number: int, member: Member, cells: list[str], has_address: bool, is_eligible: bool
) -> TotalCandidate:
    """Return what IdTotals needs of a row. A row with an email address is no total."""
    number = int(member.member_id) if _match_integer(member.member_id) else 0
    if has_address:
        return line_number, number, False, None
    label = next(filter(_has_total_label, (cells[0], member.name) if member.name else cells), None)
    return line_number, number, label is not None, (label or cells[0]) if is_eligible else None


class IdTotals:
    """Compares each ID with the count and sum of those above, and the count since the last total.

    A matching ID is a total if it is far from the other IDs. Otherwise the match may be by chance,
    as in a shuffled list of the IDs 1 to n, and its line is only among `possible_total_lines`.
    """

    def __init__(self) -> None:
        self.possible_total_lines: set[int] = set()
        self._count = self._sum = self._flagged_sum = 0
        # Rows without a valid ID, which a spreadsheet may count.
        self._invalid_count = 0
        # Both counts at the last two totals, since the last one may be a member.
        self._group_starts: deque[tuple[int, int]] = deque(maxlen=2)
        self._min_number: float = inf
        self._latest_number = 0

    def find_totals(self, rows: Iterable[TotalCandidate | None]) -> Iterator[tuple[int, str]]:
        """Count `rows`, in which None has no valid ID. Yield the line and text of each total."""
        for row in rows:
            if row is None:
                self._invalid_count += 1
                continue
            line_number, number, has_label, text = row
            is_total, may_be_total = self._add_id(number, has_label)
            if text is not None and may_be_total:
                self.possible_total_lines.add(line_number)
            if text is not None and is_total:
                yield line_number, text

    def _add_id(self, number: int, has_label: bool) -> tuple[bool, bool]:
        """Return whether the next row is a total, and whether it may be one."""
        min_count = 1 if _MIN_DISTANT_ID <= self._min_number < inf else _MIN_ROW_COUNT
        is_count = min_count <= number <= self._count + self._invalid_count and any(
            count < self._count
            and 0 <= number - (self._count - count) <= self._invalid_count - invalid_count
            for count, invalid_count in ((0, 0), *self._group_starts)
        )
        is_sum = (
            self._count >= _MIN_ROW_COUNT
            and number > 0
            and 0 <= number - self._sum <= self._flagged_sum
        )
        is_total = has_label or (is_count and 2 * number < self._min_number)
        may_be_total = (is_count or is_sum) and number - 1 != self._latest_number
        self._latest_number = number
        if is_total:  # It may still be a member, whom a later total includes.
            self._invalid_count += 1
            self._flagged_sum += number
            if is_count:
                self._group_starts.append((self._count, self._invalid_count))
        else:
            self._count, self._sum = self._count + 1, self._sum + number
            self._min_number = min(self._min_number, number or inf)
        return is_total, may_be_total
