"""Doubtful rows of a member list, and the officer's decisions on them."""

import csv
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from ruvera.admin.csv_output import escape_cell, format_rows, write_csv_parts
from ruvera.csv_input import find_header, read_bounded_lines
from ruvera.errors import InputError

MAX_LISTED_ROWS = 100
_DECISIONS = {"keep": True, "skip": False}
_LINE_LIST_PATTERN = re.compile(r"[0-9]{1,10}(, ?[0-9]{1,10})*")
_REPORT_COLUMNS = ("decision", "line", "member_id", "name", "email", "doubt", "row_key")


class Doubt(NamedTuple):
    """One reason to doubt a row. `original_index` is the earlier row that it may duplicate.

    A row with a doubt that `is_certain` can be corrected or skipped, but not kept.
    """

    kind: str
    description: str
    original_index: int | None = None
    is_certain: bool = False


class DoubtfulRow(NamedTuple):
    """A row with its (member_id, name, email). `row_key` survives edits of other rows."""

    line_number: int
    cells: tuple[str, ...]
    row_key: str
    doubts: Sequence[Doubt]

    @property
    def can_be_kept(self) -> bool:
        """Whether the officer may give this row a vote."""
        return not any(doubt.is_certain for doubt in self.doubts)

    def describe_doubts(self) -> str:
        """Return all doubts with their kinds."""
        text = "; ".join(f"[{doubt.kind}] {doubt.description}" for doubt in self.doubts)
        return text if self.can_be_kept else f"{text} (cannot be kept)"


class UndecidedRowsError(InputError):
    """The member list has `rows` that the officer must correct, keep or skip."""

    def __init__(self, path: Path, rows: Sequence[DoubtfulRow]) -> None:
        kind_counts = Counter(doubt.kind for row in rows for doubt in row.doubts)
        totals = (f"{kind}: {count}" for kind, count in kind_counts.most_common(MAX_LISTED_ROWS))
        lines = [f"{path}: these rows need a decision:"]
        lines += [
            f"  line {row.line_number}: {row.describe_doubts()}" for row in rows[:MAX_LISTED_ROWS]
        ]
        lines += [
            f"Doubtful rows: {len(rows)} ({', '.join(totals)})",
            "Correct the file, or pass --keep or --skip with line numbers or a kind, such as "
            f"--skip {rows[0].line_number} or --skip {rows[0].doubts[0].kind!r}. A kept row gets "
            "one vote. `ruvera roll check --report FILE` lists all rows for a spreadsheet.",
        ]
        super().__init__("\n".join(lines))
        self.rows = rows


@dataclass(frozen=True, slots=True)
class Decisions:
    """Whether to keep a doubtful row, by line number, row key or kind of doubt."""

    _is_kept: dict[int | str, bool] = field(default_factory=dict)

    def add_selectors(self, selectors: Iterable[str], *, is_kept: bool) -> None:
        """Add a decision for each selector: a kind, a row key, or line numbers such as "7,12"."""
        for selector in selectors:
            keys: Sequence[int | str] = [selector.casefold()]
            if _LINE_LIST_PATTERN.fullmatch(selector):
                keys = [int(number) for number in selector.split(",")]
            for key in keys:
                if self._is_kept.setdefault(key, is_kept) != is_kept:
                    raise InputError(f"the decision for {key!r} is both keep and skip")

    def add_report(self, path: Path) -> None:
        """Add the decisions of a completed report, which a spreadsheet may have saved."""
        # Only the two ASCII columns are read, so the spreadsheet's encoding is irrelevant.
        with path.open(encoding="utf-8-sig", errors="replace", newline="") as stream:
            lines = read_bounded_lines(stream)
            try:
                header = find_header(lines, ("row_key", "decision"))
                reader = csv.DictReader(lines, header.columns, delimiter=header.delimiter)
                for row in reader:
                    decision = (row.get("decision") or "").strip().casefold()
                    if decision in _DECISIONS:
                        self.add_selectors([row["row_key"] or ""], is_kept=_DECISIONS[decision])
                    elif decision:
                        raise InputError(
                            f"line {header.line_number + reader.line_num}: decision is "
                            f"{decision!r}, expected keep or skip"
                        )
            except (csv.Error, InputError) as error:
                raise InputError(f"{path}: {error}") from error

    def check_line_numbers(self, doubtful_line_numbers: set[int]) -> None:
        """Raise InputError for a decision on another line, as after an edit of the list."""
        for key in self._is_kept:
            if isinstance(key, int) and key not in doubtful_line_numbers:
                raise InputError(f"--keep or --skip names line {key}, which is not doubtful")

    def decide_row(self, row: DoubtfulRow) -> bool | None:
        """Return whether to keep `row`, or None. A decision on the row overrides one on a kind."""
        is_kept = self._find_decision(row.line_number, row.row_key)
        if is_kept is not None:
            return None if is_kept and not row.can_be_kept else is_kept
        results = {
            self._find_decision(doubt.kind, doubt.kind.partition("=")[0]) for doubt in row.doubts
        }
        if False in results:
            return False
        return None if None in results or not row.can_be_kept else True

    def _find_decision(self, key: int | str, fallback_key: str) -> bool | None:
        return self._is_kept.get(key, self._is_kept.get(fallback_key))


def write_report(path: Path, rows: Iterable[DoubtfulRow]) -> list[Path]:
    """Write `rows` with an empty decision column, and return the paths of the new files."""
    cells = (
        ("", str(row.line_number), *row.cells, row.describe_doubts(), row.row_key) for row in rows
    )
    return write_csv_parts(
        path, _REPORT_COLUMNS, format_rows(map(escape_cell, row) for row in cells)
    )
