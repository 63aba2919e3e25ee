"""Flagged rows of a member list, and the officer's decisions on them."""

import csv
import json
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from io import TextIOWrapper
from pathlib import Path
from typing import NamedTuple

from ruvera.admin.csv_output import escape_cell, format_rows, write_csv_parts
from ruvera.errors import InputError
from ruvera.text.csv_input import check_csv_file, find_header, read_bounded_lines

MAX_LISTED_ROWS = 100
_KINDS = (
    "non-member",
    "no-id",
    "rounded-id",
    "duplicate",
    "quotes",
    "email",
    "header",
    "above-header",
    "separator",
)
_DECISIONS = {"keep": True, "skip": False}
_LINE_LIST_PATTERN = re.compile(r"[0-9]{1,10}(, ?[0-9]{1,10})*")
_ROW_KEY_PATTERN = re.compile(r"row-[0-9a-f]{16}")
_REPORT_COLUMNS = ("decision", "line", "member_id", "name", "email", "doubt", "row_key")


class RowWarning(NamedTuple):
    """One reason to flag a row.

    A row with a warning that `is_certain` can be corrected or skipped, but not kept.
    """

    kind: str
    description: str
    is_certain: bool = False


class FlaggedRow(NamedTuple):
    """A row with its (member_id, name, email). `row_key` survives edits of other rows."""

    line_number: int
    cells: tuple[str, ...]
    row_key: str
    warnings: Sequence[RowWarning]

    @property
    def can_be_kept(self) -> bool:
        """Whether the officer may give this row a vote."""
        return not any(warning.is_certain for warning in self.warnings)

    def describe_warnings(self) -> str:
        """Return all warnings with their kinds."""
        text = "; ".join(f"[{warning.kind}] {warning.description}" for warning in self.warnings)
        return text if self.can_be_kept else f"{text} (cannot be kept)"


class UndecidedRowsError(InputError):
    """The member list has `rows` that the officer must correct, keep or skip."""

    def __init__(self, path: Path, rows: Sequence[FlaggedRow]) -> None:
        kind_counts = Counter(
            kind for row in rows for kind in dict.fromkeys(warning.kind for warning in row.warnings)
        )
        totals = (f"{kind}: {count}" for kind, count in kind_counts.most_common(MAX_LISTED_ROWS))
        lines = [f"{path}: these rows need a decision:"]
        lines += [
            f"  line {row.line_number}: {row.describe_warnings()}" for row in rows[:MAX_LISTED_ROWS]
        ]
        lines += [
            f"Doubtful rows: {len(rows)} ({', '.join(totals)})",
            "Correct the file, or pass --keep or --skip with line numbers or a kind, such as "
            f"--skip {rows[0].line_number} or --skip {rows[0].warnings[0].kind!r}. A kept row gets "
            "one vote. `ruvera roll check --report FILE` lists all rows for a spreadsheet.",
        ]
        super().__init__("\n".join(lines))
        self.rows = rows


@dataclass(frozen=True, slots=True)
class Decisions:
    """Whether to keep a flagged row, by line number, row key or kind of warning."""

    _is_kept: dict[int | str, bool] = field(default_factory=dict)

    def add_selectors(self, selectors: Iterable[str], *, is_kept: bool) -> None:
        """Add a decision for each selector: a kind, or line numbers such as "7,12"."""
        for selector in selectors:
            keys: Sequence[int | str] = [selector.casefold()]
            if _LINE_LIST_PATTERN.fullmatch(selector):
                keys = [int(number) for number in selector.split(",")]
            elif selector.casefold() not in _KINDS:
                raise InputError(
                    f"--keep or --skip is {selector!r}, expected line numbers or one of "
                    f"{list(_KINDS)}; --eligible selects members by a column"
                )
            for key in keys:
                self._add_decision(key, is_kept)

    def add_report(self, path: Path) -> None:
        """Add the decisions of a completed report, which a spreadsheet may have saved."""
        check_csv_file(path)
        with path.open("rb") as data:
            # Only two ASCII columns are read, so all encodings but UTF-16 give the same result.
            encoding = json.detect_encoding(data.peek(4))
            lines = read_bounded_lines(TextIOWrapper(data, encoding, "replace", newline=""))
            try:
                header, lines = find_header(lines, ("row_key", "decision"))
                if "decision" not in header.columns:
                    raise InputError(f"line {header.line_number} has no column 'decision'")
                reader = csv.DictReader(
                    lines, header.columns, delimiter=header.delimiter, skipinitialspace=True
                )
                for row in reader:
                    self._add_report_row(header.line_number + reader.line_num, row)
            except (csv.Error, InputError) as error:
                raise InputError(f"{path}: {error}") from error

    def check_line_numbers(self, flagged_line_numbers: set[int]) -> None:
        """Raise InputError for a decision on another line, as after an edit of the list."""
        for key in self._is_kept:
            if isinstance(key, int) and key not in flagged_line_numbers:
                raise InputError(f"--keep or --skip names line {key}, which is not doubtful")

    def decide_row(self, row: FlaggedRow) -> bool | None:
        """Return whether to keep `row`, or None. A decision on the row overrides one on a kind."""
        is_kept = self._is_kept.get(row.line_number, self._is_kept.get(row.row_key))
        if is_kept is not None:
            return None if is_kept and not row.can_be_kept else is_kept
        results = {self._is_kept.get(warning.kind) for warning in row.warnings}
        if False in results:
            return False
        return None if None in results or not row.can_be_kept else True

    def _add_report_row(self, line_number: int, row: dict[str, str | None]) -> None:
        decision, key = ((row[name] or "").strip().casefold() for name in ("decision", "row_key"))
        if not decision:
            return
        if decision not in _DECISIONS or not _ROW_KEY_PATTERN.fullmatch(key):
            raise InputError(
                f"line {line_number}: decision is {decision!r} and row_key is {key!r}, expected "
                "keep or skip, and the report's unchanged row_key"
            )
        self._add_decision(key, _DECISIONS[decision])

    def _add_decision(self, key: int | str, is_kept: bool) -> None:
        if self._is_kept.setdefault(key, is_kept) != is_kept:
            raise InputError(f"the decision for {key!r} is both keep and skip")


def write_report(path: Path, rows: Iterable[FlaggedRow]) -> list[Path]:
    """Write `rows` with an empty decision column, and return the paths of the new files."""
    cells = (
        ("", str(row.line_number), *row.cells, row.describe_warnings(), row.row_key) for row in rows
    )
    return write_csv_parts(
        path, _REPORT_COLUMNS, format_rows(map(escape_cell, row) for row in cells)
    )
