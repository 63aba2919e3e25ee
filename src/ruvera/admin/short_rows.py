"""Finds rows that a missing cell or an unquoted line break may have shortened."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Sequence

from ruvera.admin.member import is_email_address
from ruvera.admin.member_table import MAX_OUTLIER_FRACTION

# Of the rows with two cell counts, so many do not pair up to complete rows by chance.
_MIN_PAIRED_FRACTION = 0.9
_OUTLIER_DESCRIPTION = "it has fewer cells than most rows; look for a missing cell or a line break"
_CONTINUATION_DESCRIPTION = (
    "it may continue the row above; put quotation marks around a value that contains a line break"
)


class ShortRows:
    """Compares the rows' cell counts, since a list may omit its empty last cells throughout."""

    def __init__(self, columns: Sequence[str], has_conditions: bool) -> None:
        self._columns, self._has_conditions = columns, has_conditions
        self._email_index = columns.index("email") if "email" in columns else -1
        # Both are by cell count. The second omits rows that give the same member either way.
        self._row_counts: Counter[int] = Counter()
        self._line_numbers: defaultdict[int, array[int]] = defaultdict(lambda: array("Q"))
        # By cell count, the rows that have exactly the cells that the row above lacks.
        self._paired_line_numbers: defaultdict[int, array[int]] = defaultdict(lambda: array("Q"))
        # The rows that have the email address that the row above lacks.
        self._address_line_numbers = array("Q")
        # The cells of the row that the next one may continue, and whether it has an address.
        self._previous_row: tuple[list[str], bool] | None = None

    def add_row(self, line_number: int, cells: list[str], has_address: bool) -> None:
        """Note a row. A valid email address shows that the cells before it are in place."""
        self._row_counts[len(cells)] += 1
        is_short = len(cells) < len(self._columns)
        if is_short and (self._has_conditions or not has_address):
            self._line_numbers[len(cells)].append(line_number)
        if has_address or not is_short or not self._continue_row(line_number, cells):
            self._previous_row = (cells, has_address)

    def describe_rows(self) -> list[tuple[int, str]]:
        """Return the ascending line numbers of the ambiguous rows, each with its description."""
        descriptions = {}
        for cell_count, line_numbers in self._line_numbers.items():
            if self._is_outlier(cell_count):
                descriptions.update(dict.fromkeys(line_numbers, _OUTLIER_DESCRIPTION))
        for cell_count, line_numbers in self._paired_line_numbers.items():
            cell_counts = {cell_count, len(self._columns) + 1 - cell_count}
            row_count = sum(self._row_counts[count] for count in cell_counts)
            if 2 * len(line_numbers) >= _MIN_PAIRED_FRACTION * row_count:
                descriptions.update(dict.fromkeys(line_numbers, _CONTINUATION_DESCRIPTION))
        descriptions.update(dict.fromkeys(self._address_line_numbers, _CONTINUATION_DESCRIPTION))
        return sorted(descriptions.items())

    def _continue_row(self, line_number: int, cells: list[str]) -> bool:
        """Return whether `cells` may follow a line break in the last cell of the previous row."""
        if self._previous_row is None:
            return False
        (previous_cells, has_address), column_count = self._previous_row, len(self._columns)
        joined_cells = previous_cells + cells[1:]
        if (
            len(previous_cells) <= self._email_index < len(joined_cells) <= column_count
            and is_email_address(joined_cells[self._email_index].strip())
            and not any(map(is_email_address, previous_cells))
        ):
            self._address_line_numbers.append(line_number)
        # Rows that look alike would pair up in every list.
        elif len(joined_cells) == column_count and (
            has_address or len(previous_cells) != len(cells)
        ):
            self._paired_line_numbers[len(cells)].append(line_number)
        else:
            return len(cells) == 1  # A middle line of the cell leaves the previous row open.
        self._previous_row = None
        return True

    def _is_outlier(self, cell_count: int) -> bool:
        if self._columns[cell_count] == "email" and not self._has_conditions:
            cell_count += 1  # A member may have no address.
        row_count = sum(count for width, count in self._row_counts.items() if width <= cell_count)
        return row_count <= MAX_OUTLIER_FRACTION * self._row_counts.total()
