"""Finds rows that an unquoted delimiter has shifted, in a list whose rows omit empty last cells.

Such a row has no surplus cell. It has a stated value to the right of that value's column, and in
the column a value that no shorter row has.
"""

from collections.abc import Mapping, Sequence, Set


class ShiftedRows:
    """`stated_values` has, by column index, the folded values that decide on eligibility."""

    def __init__(self, stated_values: Mapping[int, Set[str]]) -> None:
        self._stated_values = {index: values for index, values in stated_values.items() if values}
        # The fewest cells of a row with this (column index, value).
        self._min_cell_counts: dict[tuple[int, str], int] = {}
        # The first row with this (column index, value) and a stated value to its right.
        self._candidates: dict[tuple[int, str], tuple[int, str, str]] = {}

    def add_row(self, line_number: int, cell_count: int, cells: Sequence[str]) -> None:
        """Note a row that had `cell_count` cells in the file."""
        for index, values in self._stated_values.items():
            key = (index, cells[index].casefold())
            self._min_cell_counts[key] = min(cell_count, self._min_cell_counts.get(key, cell_count))
            if key[1] not in values:
                for cell in cells[index + 1 :]:
                    if cell.casefold() in values:
                        self._candidates.setdefault(key, (line_number, cells[index], cell))

    def list_rows(self) -> list[tuple[int, str, str]]:
        """Return the line number, the column's cell and the stated value of each suspect row."""
        min_cell_count = min(self._min_cell_counts.values(), default=0)
        return [
            row
            for key, row in self._candidates.items()
            if self._min_cell_counts[key] > min_cell_count
        ]
