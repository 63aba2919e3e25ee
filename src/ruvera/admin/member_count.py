"""Compares a member list with the officer's register, which is the only check of its meaning.

A total row in an unknown language, or a title above an unknown header, can equal a member's row.
"""

from collections.abc import Sequence
from itertools import filterfalse
from pathlib import Path

from msgspec.structs import astuple

from ruvera.admin.codes_file import MEMBER_COLUMNS
from ruvera.admin.csv_output import escape_cell, format_rows, write_csv_parts
from ruvera.admin.member_list import MemberList
from ruvera.admin.row_parser import NO_ADDRESS_NOTE
from ruvera.admin.row_store import decode_row
from ruvera.errors import InputError

_MAX_EXAMPLE_COUNT = 5


def check_member_count(members: MemberList, expected_count: int) -> None:
    """Raise an InputError that names the likely rows, unless there are `expected_count` members.

    The message omits the list's count, since copying it would make the check meaningless.
    """
    if len(members) == expected_count:
        return
    table, header = members.table, members.columns.header
    lines, is_skipped = members.store.line_numbers, table.skipped_lines.__contains__
    candidates: dict[str, Sequence[int]] = {
        "First member": [next(filterfalse(is_skipped, lines))],
        "Last member": [next(filterfalse(is_skipped, reversed(lines)))],
    }
    if has_more := len(members) > expected_count:
        candidates |= {
            "Kept by decision": table.kept_lines.line_numbers,
            "ID equals a count or sum of the rows above": sorted(
                table.totals.possible_total_lines - table.skipped_lines
            ),
            "Email address of an earlier member": table.shared_email_lines.line_numbers,
            "No email address": members.lines_by_note[NO_ADDRESS_NOTE].line_numbers,
        }
    else:
        candidates["Skipped by decision"] = sorted(table.skipped_lines)
    messages = [
        f"the list has {'more' if has_more else 'fewer'} members than --expected-count "
        f"{expected_count}. Find the rows that differ from your register, starting with these:",
        f"Header, line {header.first_line_number}: {header.cells}",
    ]
    if not has_more:
        messages += [
            f"Above the header, line {line_number}: {line.strip()[:100]!r}"
            for line_number, line in enumerate(members.columns.leading_lines, 1)
            if line.strip()
        ]
    for label, line_numbers in candidates.items():
        for line_number in line_numbers[:_MAX_EXAMPLE_COUNT]:
            cells = list(astuple(members.store.read_row(line_number).member))
            messages.append(f"{label}, line {line_number}: {cells}")
    messages += members.summarize_columns() if has_more else []
    messages += members.eligibility.describe_exclusions()
    raise InputError(
        "\n  ".join(messages) + "\n`ruvera roll check --output FILE` writes every member with its "
        "line, for a comparison in a spreadsheet."
    )


def write_members(path: Path, members: MemberList) -> list[Path]:
    """Write the line number and the fields of each member. Return the paths of the new files."""
    rows = (
        (str(line_number), *map(escape_cell, astuple(decode_row(encoded_row).member)))
        for line_number, encoded_row in members.iterate_encoded_rows()
    )
    return write_csv_parts(path, ("line", *MEMBER_COLUMNS), format_rows(rows))
