"""Bounded lines and the header row of a CSV file that a person or a spreadsheet saved."""

import csv
import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import TextIO

from ruvera.errors import InputError

MAX_FILE_BYTES = 4 * 2**30
MAX_LINE_LENGTH = 65_536
MAX_HEADER_LINE_NUMBER = 50
_WORKBOOK_SUFFIXES = (".xlsx", ".xls", ".ods", ".numbers")
_DELIMITERS = ",;\t|"
_EMPTY: Mapping[str, str] = {}
_PUNCTUATION_PATTERN = re.compile(r"[\W_]+")


class MissingHeaderError(InputError):
    """None of the first lines has the required column."""


@dataclass(frozen=True, slots=True)
class Header:
    """A header row of `cells`. In `columns`, each known column has its canonical name."""

    line_number: int
    delimiter: str
    columns: list[str]
    cells: list[str]


def check_csv_file(path: Path) -> None:
    """Raise InputError if `path` is a workbook, or is larger than MAX_FILE_BYTES."""
    if path.suffix.lower() in _WORKBOOK_SUFFIXES:
        raise InputError(f'{path} is a spreadsheet workbook; save it as "CSV UTF-8"')
    if (size := path.stat().st_size) > MAX_FILE_BYTES:
        raise InputError(f"{path} has {size} bytes, expected at most {MAX_FILE_BYTES}")


def read_bounded_lines(stream: TextIO) -> Iterator[str]:
    """Yield the lines of `stream`. Raise InputError at one longer than MAX_LINE_LENGTH."""
    lines = iter(lambda: stream.readline(MAX_LINE_LENGTH + 1), "")
    for line_number, line in enumerate(lines, 1):
        if len(line) > MAX_LINE_LENGTH:
            raise InputError(f"line {line_number} exceeds {MAX_LINE_LENGTH} characters")
        yield line


def find_header(
    lines: Iterator[str],
    column_names: Sequence[str],
    spellings: Mapping[str, str] = _EMPTY,
    chosen_names: Mapping[str, str] = _EMPTY,
) -> Header:
    """Consume `lines` through the first that has the column `column_names[0]`, and return it.

    Names match without regard to case, spaces and punctuation. A column is the cell that
    `chosen_names` gives, or else the cell with its own name, or else the cell that matches its
    regular expression in `spellings`.
    """
    patterns = {name: [_normalize_name(cell)] for name, cell in chosen_names.items()}
    for name in column_names:
        own_pattern = _normalize_name(name)
        patterns.setdefault(name, [own_pattern, spellings.get(name, own_pattern)])
    first_pattern = "|".join(patterns[column_names[0]])
    for line_number, line in enumerate(islice(lines, MAX_HEADER_LINE_NUMBER), 1):
        candidates = {}
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            if _find_cells(cells, first_pattern):
                candidates[delimiter] = [cell.strip() for cell in cells]
        if candidates:
            delimiter, cells = max(candidates.items(), key=lambda item: len(item[1]))
            return Header(
                line_number, delimiter, _name_columns(line_number, cells, patterns), cells
            )
    raise MissingHeaderError(
        f"no header with a {chosen_names.get(column_names[0], column_names[0])} column in the "
        f"first {MAX_HEADER_LINE_NUMBER} lines; expected a row such as {','.join(column_names)}"
    )


def _name_columns(line_number: int, cells: list[str], patterns: dict[str, list[str]]) -> list[str]:
    names_by_index: dict[int, str] = {}
    for name, alternatives in patterns.items():
        for pattern in alternatives:
            indexes = [item for item in _find_cells(cells, pattern) if item not in names_by_index]
            if len(indexes) > 1:
                raise InputError(
                    f"line {line_number}: the column {name} is duplicated: "
                    f"{[cells[index] for index in indexes]}; name exactly one of them {name}"
                )
            if indexes:
                names_by_index[indexes[0]] = name
                break
    # A cell with a canonical name is an unknown column if another cell was chosen for that name.
    return [
        names_by_index.get(index, "" if cell in patterns else cell)
        for index, cell in enumerate(cells)
    ]


def _find_cells(cells: list[str], pattern: str) -> list[int]:
    return [
        index for index, cell in enumerate(cells) if re.fullmatch(pattern, _normalize_name(cell))
    ]


def _normalize_name(name: str) -> str:
    return _PUNCTUATION_PATTERN.sub("", name).casefold()
