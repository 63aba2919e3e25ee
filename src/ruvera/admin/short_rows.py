"""Finds rows that a missing cell or an unquoted line break may have shortened."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Sequence

from ruvera.admin.member_table import MAX_OUTLIER_FRACTION


class ShortRows:
    """Compares the rows' cell counts, since a list may omit its empty last cells throughout."""

    def __init__(self, columns: Sequence[str], has_conditions: bool) -> None:
        self._columns, self._has_conditions = columns, has_conditions
        # Both are by cell count. The second omits rows that give the same member either way.
        self._row_counts: Counter[int] = Counter()
        self._line_numbers: defaultdict[int, array[int]] = defaultdict(lambda: array("Q"))

    def add_row(self, line_number: int, cell_count: int, has_address: bool) -> None:
        """Note a row. A valid email address shows that the cells before it are in place."""
        self._row_counts[cell_count] += 1
        if cell_count < len(self._columns) and (self._has_conditions or not has_address):
            self._line_numbers[cell_count].append(line_number)

    def list_line_numbers(self) -> list[int]:
        """Return the ascending line numbers of the ambiguous rows."""
        return sorted(
            line_number
            for cell_count, line_numbers in self._line_numbers.items()
            if self._is_outlier(cell_count)
            for line_number in line_numbers
        )

    def _is_outlier(self, cell_count: int) -> bool:
        if self._columns[cell_count] == "email" and not self._has_conditions:
            cell_count += 1  # A member may have no address.
        row_count = sum(count for width, count in self._row_counts.items() if width <= cell_count)
        return row_count <= MAX_OUTLIER_FRACTION * self._row_counts.total()
