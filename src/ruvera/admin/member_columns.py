"""The columns of a member list, and the spellings of those that identify a member."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, islice, zip_longest
from operator import itemgetter

from ruvera.admin.member import (
    Member,
    PersonName,
    is_email_address,
    normalize_text,
    parse_name,
    split_name,
)
from ruvera.errors import InputError
from ruvera.text.count_format import format_count
from ruvera.text.csv_input import (
    MAX_HEADER_LINE_NUMBER,
    Header,
    MissingHeaderError,
    find_cells,
    find_header,
)

_SPELLINGS = {
    "member_id": r"id|(member(ship)?|medlems?|mitglieds?)(id|number|nummer|num|no|nr)",
    "name": r"(full|member|display)name|namn",
    "email": r"(member|contact|primary)?(e?mail|epost)(addr|add?resse?)?1?",
    "first_name": r"(first|given|fore|vor)name|förnamn",
    "last_name": r"(last|family|sur|nach)name|efternamn",
}


class MemberColumns:
    """Splits the cells of a row into a member and the other cells.

    `unknown_indexes` are the indexes in `other_names` of the columns that hold no part of a name.
    `named_count` is the number of the header's cells without the empty ones at its end.
    `leading_lines` are the lines above the header.
    """

    def __init__(self, header: Header, leading_lines: Sequence[str]) -> None:
        self.header = header
        self.leading_lines = leading_lines
        columns = header.columns
        # An absent column reads the empty cell with which `split_row` pads each row.
        indexes = [columns.index(name) if name in columns else -1 for name in _SPELLINGS]
        self._select_fields = itemgetter(*indexes)
        self.named_count = max(index + 1 for index, cell in enumerate(header.cells) if cell)
        self.is_email_the_id = "member_id" not in columns
        self._folded_names = [normalize_text(cell).casefold() for cell in header.cells]
        self._other_indexes = [
            index for index, name in enumerate(columns) if name not in Member.__struct_fields__
        ]
        self.other_names = [
            normalize_text(header.cells[index]) or f"column {index + 1}"
            for index in self._other_indexes
        ]
        self.unknown_indexes = [
            other_index
            for other_index, index in enumerate(self._other_indexes)
            if columns[index] not in _SPELLINGS
        ]

    def split_row(self, cells: list[str]) -> tuple[Member, list[str]]:
        """Return the member in `cells`, and the normalized cells of `other_names`."""
        cells = [*map(normalize_text, cells), *[""] * len(self.header.columns)]
        member_id, name, email, first_name, last_name = self._select_fields(cells)
        if first_name or last_name:
            name = _join_name(name, first_name, last_name)
        member = Member(email if self.is_email_the_id else member_id, name, email)
        return member, [cells[index] for index in self._other_indexes]

    def describe_cell_count(self, cell_count: int, expected_count: int | None = None) -> str:
        """Return the error of a row with `cell_count` cells, where most have `expected_count`."""
        header_count, delimiter = len(self.header.columns), self.header.delimiter
        text = f"{format_count(cell_count, 'cell')}, but the header has {header_count}"
        if expected_count not in (None, header_count):
            text += f" and most rows have {expected_count}"
        if cell_count > (expected_count or header_count):
            return (
                f"{text}; put quotation marks around a value that contains {delimiter!r}, or "
                f"remove the extra {delimiter!r}"
            )
        return (
            f"{text}; add the missing {delimiter!r}, or put quotation marks around a value with a "
            "line break. If the export omits empty last cells, pass --pad-short-rows"
        )

    def is_reordered_header(self, member_id: str, cells: list[str]) -> bool:
        """Return whether the row `cells`, whose ID is `member_id`, moves two names of `header`."""
        names = self._folded_names
        if member_id.casefold() not in names:
            return False
        pairs = zip_longest((normalize_text(cell).casefold() for cell in cells), names)
        return len({cell for cell, name in pairs if cell and cell != name and cell in names}) > 1

    def may_be_header(self, line_number: int, cells: list[str]) -> bool:
        """Return whether `cells` may be the real header, and `header` a title that names the ID."""
        return (
            line_number <= MAX_HEADER_LINE_NUMBER
            and not any(map(is_email_address, cells))
            and any(find_cells(cells, _SPELLINGS[name]) for name in ("member_id", "email"))
            and not any(map(str.isdigit, self.split_row(cells)[0].member_id))
        )


class NameColumns:
    """The columns of the first and the last name, if they are among `other_names`."""

    def __init__(self, other_names: list[str]) -> None:
        self._indexes = [
            next(iter(find_cells(other_names, _SPELLINGS[field_name])), None)
            for field_name in ("first_name", "last_name")
        ]

    def complete_name(self, name: str, other_cells: Sequence[str]) -> str:
        """Return `name` with the first and last name in `other_cells`, as an import stores it."""
        return _join_name(name, *self._get_cells(other_cells))

    def parse_name(self, name: str, other_cells: Sequence[str]) -> PersonName:
        """Return the stored `name` of a row with `other_cells`, for a comparison."""
        return parse_name(name, *self._get_cells(other_cells))

    def _get_cells(self, cells: Sequence[str]) -> list[str]:
        return [
            "" if index is None or index >= len(cells) else cells[index] for index in self._indexes
        ]


def is_column_name(cell: str) -> bool:
    """Return whether `cell` is a spelling of a column that identifies a member."""
    return bool(find_cells([cell], "|".join([*_SPELLINGS, *_SPELLINGS.values()])))


def read_columns(
    lines: Iterator[str], chosen_names: Mapping[str, str]
) -> tuple[MemberColumns, Iterator[str]]:
    """Return the columns and the lines below the header. `chosen_names` maps a field to a column.

    Without a column of IDs, the email address is the ID.
    """
    first_lines = list(islice(lines, MAX_HEADER_LINE_NUMBER))
    if first_lines and "\0" in first_lines[0]:
        raise UnicodeError("line 1 has null characters")
    starts_with_address = bool(first_lines) and is_email_address(first_lines[0].strip())
    needs_id = starts_with_address or "member_id" in chosen_names
    key_names = ("member_id",) if needs_id else ("member_id", "email")
    try:
        header, data_lines = _find_unambiguous_header(first_lines, chosen_names) or find_header(
            iter(first_lines),
            tuple(_SPELLINGS),
            _SPELLINGS,
            chosen_names,
            key_names,
            is_email_address,
        )
    except MissingHeaderError:
        if "member_id" in chosen_names or not starts_with_address:
            raise
        header, data_lines = Header(0, 0, ",", ["email"], ["email"]), iter(first_lines)
    for field_name, column_name in chosen_names.items():
        if field_name not in header.columns:
            raise InputError(f"line {header.line_number} has no column {column_name!r}")
    leading_lines = first_lines[: max(0, header.first_line_number - 1)]
    return MemberColumns(header, leading_lines), chain(data_lines, lines)


def _find_unambiguous_header(
    lines: list[str], chosen_names: Mapping[str, str]
) -> tuple[Header, Iterator[str]] | None:
    """Find a record that names the ID and another field, as no title does."""
    with suppress(InputError):
        header, data_lines = find_header(iter(lines), tuple(_SPELLINGS), _SPELLINGS, chosen_names)
        may_be_member = header.first_line_number > 1 and any(map(is_email_address, header.cells))
        if sum(column in _SPELLINGS for column in header.columns) > 1 and not may_be_member:
            return header, data_lines
    return None


def _join_name(name: str, first_name: str, last_name: str) -> str:
    # Beside a first name, a column "name" holds the last name or the full name.
    if not _contains_words(name, first_name):
        return f"{first_name} {name or last_name}".strip()
    return name if _contains_words(name, last_name) else f"{name} {last_name}".strip()


def _contains_words(text: str, words: str) -> bool:
    return not words or set(split_name(words)) <= set(split_name(text))
