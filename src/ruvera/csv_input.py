"""Bounded lines and the header row of a CSV file that a person or a spreadsheet saved."""

import csv
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import TextIO

from ruvera.errors import InputError

MAX_LINE_LENGTH = 65_536
_MAX_HEADER_LINE_NUMBER = 50
_DELIMITERS = ",;\t|"
_PUNCTUATION_PATTERN = re.compile(r"[\W_]+")


@dataclass(frozen=True, slots=True)
class Header:
    """A header row. In `columns`, each known column has its canonical name."""

    line_number: int
    delimiter: str
    columns: list[str]


def read_bounded_lines(stream: TextIO) -> Iterator[str]:
    """Yield the lines of `stream`. Raise InputError at one longer than MAX_LINE_LENGTH."""
    lines = iter(lambda: stream.readline(MAX_LINE_LENGTH + 1), "")
    for line_number, line in enumerate(lines, 1):
        if len(line) > MAX_LINE_LENGTH:
            raise InputError(f"line {line_number} exceeds {MAX_LINE_LENGTH} characters")
        yield line


def find_header(lines: Iterator[str], column_names: Sequence[str]) -> Header:
    """Consume `lines` through the first that has the column `column_names[0]`, and return it.

    Column names match without regard to case, spaces and punctuation.
    """
    names_by_key = {_normalize_name(name): name for name in column_names}
    for line_number, line in enumerate(islice(lines, _MAX_HEADER_LINE_NUMBER), 1):
        candidates = []
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            columns = [names_by_key.get(_normalize_name(cell), cell.strip()) for cell in cells]
            if column_names[0] in columns:
                candidates.append(Header(line_number, delimiter, columns))
        if candidates:
            header = max(candidates, key=lambda candidate: len(candidate.columns))
            for name in column_names:
                if header.columns.count(name) > 1:
                    raise InputError(f"line {line_number}: the column {name} is duplicated")
            return header
    raise InputError(
        f"no header with a {column_names[0]} column in the first {_MAX_HEADER_LINE_NUMBER} "
        f"lines; expected a row such as {','.join(column_names)}"
    )


def _normalize_name(name: str) -> str:
    return _PUNCTUATION_PATTERN.sub("", name).casefold()
