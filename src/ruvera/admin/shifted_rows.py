"""Finds rows that an unquoted delimiter has shifted, in a list whose rows omit empty last cells.

Such a row has no surplus cell. But it is longer than others, and has one of a column's values in
the next column, where none of the shortest rows has it.
"""

from collections.abc import Iterable, Sequence
from math import inf

_MAX_VALUE_COUNT = 10_000


class ShiftedRows:
    """Checks the column at `index`, for which the officer has named the folded `stated_values`."""

    def __init__(self, index: int, stated_values: Iterable[str]) -> None:
        self._index = index
        self._values = set(stated_values)
        self._min_cell_count: float = inf
        # By value in the next column: the fewest cells of its rows, and the first ambiguous line.
        self._min_cell_counts: dict[str, int] = {}
        self._line_numbers: dict[str, int] = {}

    def add_row(self, line_number: int, cell_count: int, cells: Sequence[str]) -> None:
        """Note a row that had `cell_count` cells in the file."""
        value, next_value, *_ = [*map(str.casefold, cells[self._index : self._index + 2]), ""]
        if value:
            self._min_cell_count = min(self._min_cell_count, cell_count)
            if len(self._values) < _MAX_VALUE_COUNT:
                self._values.add(value)
        counts = self._min_cell_counts
        if next_value and (next_value in self._values or len(counts) < _MAX_VALUE_COUNT):
            counts[next_value] = min(cell_count, counts.get(next_value, cell_count))
            if next_value != value:
                self._line_numbers.setdefault(next_value, line_number)

    def list_rows(self) -> list[tuple[int, str]]:
        """Return the first line number of each value that may be in the wrong column, with it."""
        return [
            (line_number, value)
            for value, line_number in self._line_numbers.items()
            if value in self._values and self._min_cell_counts[value] > self._min_cell_count
        ]
