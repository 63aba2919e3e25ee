"""Private CSV files that a spreadsheet opens whole, and in which text stays text."""

import csv
import re
from codecs import BOM_UTF8
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from itertools import chain, count, islice
from pathlib import Path

from ruvera.election.files import create_file
from ruvera.errors import InputError

# A spreadsheet drops the rows after 1,048,576.
MAX_ROWS_PER_FILE = 1_000_000
# Where the separator is a semicolon, a spreadsheet also starts a cell inside our quotation marks.
_FORMULA_START_PATTERN = re.compile(r"""(^|;)(?=[ "]*[=+@-])""")
_ESCAPE_PATTERN = re.compile(r"""(^|;)'(?=[ "]*[=+@-])""")
# Without parentheses, "|" or "!", such an address cannot call a function or a program.
_INERT_ADDRESS = r"[\w.+-]+@[\w.-]+"
# A signed number keeps its value, and a telephone number with a space is no valid formula.
_INERT_NUMBER = r"[+-][0-9]+([.,][0-9]+)*|\+[0-9]+ [0-9(][0-9 ()./-]*"
_INERT_CELL_PATTERN = re.compile(f"{_INERT_ADDRESS}|{_INERT_NUMBER}")


class _LineEncoder:
    """Makes `writerow` return the encoded line."""

    write = staticmethod(str.encode)


def escape_cell(cell: str) -> str:
    """Insert an apostrophe wherever a spreadsheet would start a formula in a one-line `cell`."""
    # The first test is only a fast path.
    if cell[:1].isalnum() and ";" not in cell:
        return cell
    if not _FORMULA_START_PATTERN.search(cell) or _INERT_CELL_PATTERN.fullmatch(cell):
        return cell
    return _FORMULA_START_PATTERN.sub(r"\1'", cell)


def unescape_cell(cell: str) -> str:
    """Remove the apostrophes that `escape_cell` inserted."""
    return _ESCAPE_PATTERN.sub(r"\1", cell) if "'" in cell else cell


def format_rows(rows: Iterable[Iterable[str]]) -> Iterator[bytes]:
    """Yield one UTF-8 line for each of `rows`, whose cells are already escaped."""
    return map(csv.writer(_LineEncoder()).writerow, rows)


def format_header(columns: Iterable[str]) -> bytes:
    """Return the first line of a file with `columns`."""
    # Spreadsheets need the byte order mark to recognize UTF-8.
    return BOM_UTF8 + next(format_rows([map(escape_cell, columns)]))


def iterate_part_paths(path: Path) -> Iterator[Path]:
    """Yield NAME.csv, NAME-part2.csv, NAME-part3.csv and so on without end."""
    return chain([path], (path.with_stem(f"{path.stem}-part{number}") for number in count(2)))


def write_csv_parts(path: Path, columns: Iterable[str], lines: Iterable[bytes]) -> list[Path]:
    """Write `lines` to as many new files as needed, or to none. Return their paths."""
    header = format_header(columns)
    lines = iter(lines)
    paths: list[Path] = []
    with ExitStack() as exit_stack:
        for part_path in iterate_part_paths(path):
            first_line = next(lines, b"")
            # This also covers the name after the last part, which a reader would take for a part.
            if part_path.exists():
                raise InputError(f"{part_path} already exists; nothing was written")
            if paths and not first_line:
                break
            stream = exit_stack.enter_context(create_file(part_path, is_private=True))
            stream.writelines(chain([header, first_line], islice(lines, MAX_ROWS_PER_FILE - 1)))
            paths.append(part_path)
    return paths
