"""Bounded lines and the header row of a CSV file that a person or a spreadsheet saved."""

import csv
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain, islice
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
    """A header row of `cells`. In `columns`, each known column has its canonical name.

    `line_number` is its last line, since a cell may contain line breaks.
    """

    first_line_number: int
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
    key_names: Sequence[str] = (),
    is_data_cell: Callable[[str], bool] = lambda _: False,
) -> tuple[Header, Iterator[str]]:
    """Return the first record that has a column of `key_names`, and the lines below it.

    `key_names` is the first of `column_names` by default. Names match without regard to case,
    spaces and punctuation. A column is the cell that `chosen_names` gives, or else the cell with
    its own name, or else the cell that matches its regular expression in `spellings`.
    """
    patterns = {name: [_normalize_name(cell)] for name, cell in chosen_names.items()}
    for name in column_names:
        own_pattern = _normalize_name(name)
        patterns.setdefault(name, [own_pattern, spellings.get(name, own_pattern)])
    key_pattern = "|".join(
        item for name in key_names or column_names[:1] for item in patterns[name]
    )
    first_lines, candidates = list(islice(lines, MAX_HEADER_LINE_NUMBER)), []
    for delimiter in _DELIMITERS:
        for record in _read_records(first_lines, delimiter):
            if find_cells(record.cells, key_pattern) and not any(map(is_data_cell, record.cells)):
                candidates.append(record)
                break
    if not candidates:
        raise MissingHeaderError(
            f"no header with a {chosen_names.get(column_names[0], column_names[0])} column in the "
            f"first {MAX_HEADER_LINE_NUMBER} lines; expected a row such as {','.join(column_names)}"
        )
    header = min(candidates, key=lambda item: (item.first_line_number, -len(item.cells)))
    _check_line_breaks(header, first_lines[header.first_line_number - 1 : header.line_number])
    columns = _name_columns(header.first_line_number, header.cells, patterns)
    return replace(header, columns=columns), chain(first_lines[header.line_number :], lines)


def split_at_delimiters(line: str) -> list[str]:
    """Return the non-empty cells of `line` under any delimiter, without quotation marks.

    The first cells ignore quoting. The others are those of each delimiter, so may contain another.
    """
    cells = re.split(f"[{_DELIMITERS}]", line)
    for delimiter in _DELIMITERS:
        cells += next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
    return list(dict.fromkeys(cell for item in cells if (cell := item.strip(' "\r\n'))))


def _read_records(lines: list[str], delimiter: str) -> Iterator[Header]:
    """Yield the record that starts at each line, since a title may have a stray quotation mark."""
    for index in range(len(lines)):
        reader = csv.reader(lines[index:], delimiter=delimiter, skipinitialspace=True)
        # With the wrong delimiter, a quotation mark can start a cell above the reader's limit.
        with suppress(csv.Error):
            cells = [cell.strip() for cell in next(reader)]
            yield Header(index + 1, index + reader.line_num, delimiter, cells, cells)


def _check_line_breaks(header: Header, lines: list[str]) -> None:
    """Raise InputError if a stray quotation mark may have merged rows into the header's `lines`."""
    try:
        if len(lines) > 1:
            next(csv.reader(lines, delimiter=header.delimiter, skipinitialspace=True, strict=True))
        for cell in header.cells:
            for line in cell.splitlines()[1:]:
                if line.count(header.delimiter) >= max(1, len(header.cells) - 1):
                    raise csv.Error(f"a cell of the header includes the row {line[:100]!r}")
    except csv.Error as error:
        raise InputError(
            f"line {header.first_line_number}: check the quotation marks ({error})"
        ) from error


def _name_columns(line_number: int, cells: list[str], patterns: dict[str, list[str]]) -> list[str]:
    names_by_index: dict[int, str] = {}
    for name, alternatives in patterns.items():
        for pattern in alternatives:
            indexes = [item for item in find_cells(cells, pattern) if item not in names_by_index]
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


def find_cells(cells: list[str], pattern: str) -> list[int]:
    """Return the indexes of the `cells` that match `pattern` in lower case, without punctuation."""
    return [
        index for index, cell in enumerate(cells) if re.fullmatch(pattern, _normalize_name(cell))
    ]


def _normalize_name(name: str) -> str:
    return _PUNCTUATION_PATTERN.sub("", name).casefold()
