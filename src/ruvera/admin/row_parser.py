"""Examines each row of a member list by itself. Batches of rows run in worker processes."""

import csv
import re
from array import array
from collections import defaultdict
from collections.abc import Callable, Collection
from copy import deepcopy
from functools import partial

from ruvera.admin.duplicates import encode_key
from ruvera.admin.eligibility import EligibilityFilter, ValueCounts
from ruvera.admin.member import (
    IdentityRule,
    Member,
    is_email_address,
    is_rounded_id,
    validate_member,
)
from ruvera.admin.member_columns import MemberColumns, is_column_name
from ruvera.admin.row_store import LineSample, MemberRow
from ruvera.admin.row_warnings import RowWarning
from ruvera.admin.total_rows import TotalCandidate, describe_total_candidate
from ruvera.errors import InputError
from ruvera.serialization import encode
from ruvera.text.csv_input import split_at_delimiters

# The first line number, the last line number, the cells and the last line of a row.
RawRow = tuple[int, int, list[str], str]
NO_ADDRESS_NOTE = "members without an email address"

# A spreadsheet or a data frame saves the ID 1001 as 1001.0, 1001,00, 1,001 or 1'001.00. Registers
# write 1.001 and 1 001 themselves, so those stay, and look-ups ignore the separator.
_FORMATTED_ID_PATTERN = re.compile(
    r"(?!\d+$)(0|[1-9]\d*|[1-9]\d{0,2}(?:[,'\u2019]\d{3})+)(?:[.,](\d{1,2}))?", re.ASCII
)
# An export writes ="007", so that a spreadsheet shows 007.
_TEXT_FORMULA_PATTERN = re.compile(r'="([^"]*)"')
# A repeated header, or a total, comment or separator row, would otherwise receive a voting code.
_NON_MEMBER_ID_PATTERN = re.compile(
    r"member.?id$|(grand |sub)?totals?($|[ :])|#( |$)|[\W_]+$", re.I
)
# A spreadsheet's error in any language, such as #N/A or #DIV/0!, or a database export's null.
_MISSING_VALUE_PATTERN = re.compile(
    r"#[¡¿]?[^\W\d]\D*(0!)?|err:\d+|\\N|[(<\[]?(null|nil|none|nan|n/?a|undefined|blank)[)>\]]?",
    re.I,
)
_find_digit = re.compile(r"\d").search
_find_letter = re.compile(r"[^\W\d_]").search
_match_date = re.compile(r"\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4}").fullmatch


class DecimalIdError(Exception):
    """An ID such as 101.1 shows that the decimal zero of an ID such as 101.0 is intended."""


def remove_number_format(member_id: str) -> str | None:
    """Return the integer that `member_id` formats, such as 1001 for 1,001.0, or None for 101.1.

    Any other ID is returned unchanged.
    """
    if match := _FORMATTED_ID_PATTERN.fullmatch(member_id):
        return None if int(match[2] or 0) else re.sub(r"\D", "", match[1])
    return member_id


class RowBatch:
    """What some consecutive rows contribute to the list. `encoded_rows` omits ineligible rows."""

    def __init__(self, eligibility: EligibilityFilter) -> None:
        self.eligibility = eligibility
        self.errors: list[tuple[int, str]] = []
        self.line_numbers = array("I")
        self.encoded_rows: list[bytes] = []
        self.warnings: dict[int, list[RowWarning]] = {}
        self.titles: dict[int, str] = {}
        self.id_keys: list[int] = []
        self.address_keys: list[int] = []
        self.total_candidates: list[TotalCandidate | None] = []
        self.value_counts: defaultdict[int, ValueCounts] = defaultdict(ValueCounts)
        self.lines_by_cell_count: defaultdict[int, LineSample] = defaultdict(LineSample)
        self.lines_by_note: defaultdict[str, LineSample] = defaultdict(LineSample)
        # Features that total rows have. Each line is 0 if its row has an email address.
        self.lines_by_feature: defaultdict[str, array[int]] = defaultdict(partial(array, "I"))


class RowParser:
    """The settings of one file. Every row becomes a member, a note, a warning or an error."""

    def __init__(
        self,
        columns: MemberColumns,
        eligibility: EligibilityFilter,
        identity_rule: IdentityRule,
        *,
        keeps_decimals: bool,
        pads_short_rows: bool,
    ) -> None:
        self._columns = columns
        self._header = columns.header
        self._header_member = columns.split_row(columns.header.cells)[0]
        self._eligibility = eligibility
        self._identity_rule = identity_rule
        self._keeps_decimals = keeps_decimals
        self._pads_short_rows = pads_short_rows

    def parse_batch(self, rows: list[RawRow]) -> RowBatch:
        """Return the results of `rows`, with sorted keys. Raise DecimalIdError."""
        batch = RowBatch(deepcopy(self._eligibility))
        for row in rows:
            try:
                self._parse_row(batch, *row)
            except InputError as error:
                batch.errors.append((row[0], str(error)))
        batch.id_keys.sort()
        batch.address_keys.sort()
        return batch

    def parse_leading_lines(
        self, list_features: Collection[str] | None, has_known_member: Callable[[str], bool] | None
    ) -> RowBatch:
        """Flag each line above the header unless it is a title, and `has_known_member` is false.

        `list_features` are the keys of `lines_by_feature` for the rows below the header, if any.
        """
        batch, header = RowBatch(deepcopy(self._eligibility)), self._header
        for line_number, line in enumerate(self._columns.leading_lines, 1):
            cells = next(csv.reader([line], delimiter=header.delimiter, skipinitialspace=True))
            row = MemberRow(*self._columns.split_row(cells))
            if not self._is_title(line, cells, row.member, list_features) or (
                has_known_member and has_known_member(line)
            ):
                description = (
                    f"{line.strip()[:100]!r} may be a member, but is above the header on line "
                    f"{header.first_line_number}; move the header above all members"
                )
                warning = RowWarning("above-header", description, is_certain=True)
                self._add_row(batch, line_number, row, [warning])
            elif "".join(cells).strip():
                batch.titles[line_number] = line.strip()
        return batch

    def _is_title(
        self, line: str, cells: list[str], member: Member, list_features: Collection[str] | None
    ) -> bool:
        """Return whether `line`, which parses as `cells` and `member`, has no field of a member."""
        member_id = member.member_id
        if is_column_name(member_id):
            return True
        if any(map(is_email_address, [*cells, *split_at_delimiters(line)])):
            return False
        is_complete = self._pads_short_rows or len(cells) >= self._columns.named_count
        # A spreadsheet stores a title in the first cell, whichever column that is.
        has_later_cell = bool("".join(cells[1:]).strip())
        has_name = has_later_cell and _find_letter(member.name) and not is_column_name(member.name)
        if (is_complete and has_name) or _MISSING_VALUE_PATTERN.fullmatch(member_id):
            return False
        if self._columns.is_email_the_id or not member_id:
            return True
        # A row with another delimiter parses as one cell, which starts with its ID.
        if not all(map(_list_id_features, [member_id, *split_at_delimiters(member_id)[:1]])):
            return False
        # Without a row below the header, the IDs may have any format.
        has_list_format = list_features is None or all(
            item in list_features for item in _list_id_features(member_id)
        )
        return not (has_list_format and (is_complete or has_later_cell))

    def _parse_row(
        self, batch: RowBatch, line_number: int, last_line_number: int, cells: list[str], line: str
    ) -> None:
        header, notes = self._header, batch.lines_by_note
        if not "".join(cells).strip():
            notes["blank rows skipped"].add_line(line_number)
            return
        if len(cells) > len(header.columns) and "".join(cells[len(header.columns) :]).strip():
            raise InputError(self._columns.describe_cell_count(len(cells)))
        member, other_cells = self._columns.split_row(cells)
        if self._columns.is_reordered_header(member.member_id, cells):
            raise InputError(
                "a second header has the columns in another order; give the rows below it the "
                f"order of line {header.first_line_number}, and delete it"
            )
        if match := _TEXT_FORMULA_PATTERN.fullmatch(member.member_id):
            member = Member(match[1].strip(), member.name, member.email)
        plain_id = remove_number_format(member.member_id)
        if plain_id != member.member_id and not self._keeps_decimals:
            if plain_id is None:
                raise DecimalIdError
            member = Member(plain_id, member.name, member.email)
            notes["IDs whose number format was removed"].add_line(line_number)
        if warning := self._find_invalid_id(member, len(cells)):
            batch.total_candidates.append(None)
            self._add_row(batch, line_number, MemberRow(member, other_cells), [warning])
            return
        batch.lines_by_cell_count[len(cells)].add_line(line_number)
        validate_member(member, "".join(other_cells))
        has_address = is_email_address(member.email)
        is_eligible, warnings = batch.eligibility.is_eligible(other_cells), []
        candidate = describe_total_candidate(line_number, member, cells, has_address, is_eligible)
        batch.total_candidates.append(candidate)
        if last_line_number > line_number and self._has_merged_rows(cells):
            description = f"quotation marks merge lines {line_number} to {last_line_number}"
            description += " into one member; remove stray ones"
            # An ineligible row is still reported, because the merged rows may be eligible.
            warnings.append(RowWarning("quotes", description, is_certain=not is_eligible))
        # Only in these cases does the number of cells not reveal a surplus separator.
        may_be_shifted = self._pads_short_rows or len(cells) > len(header.columns)
        if may_be_shifted and last_line_number == line_number and self._has_split_value(line):
            description = (
                f"only some {header.delimiter!r} are followed by a space; if one is part of a "
                "value, put quotation marks around that value"
            )
            warnings.append(RowWarning("separator", description, is_certain=not is_eligible))
        if not is_eligible:
            if warnings:
                self._add_row(batch, line_number, MemberRow(member, other_cells), warnings)
            return
        for index in self._columns.unknown_indexes:
            batch.value_counts[index].add_value(other_cells[index])
        if self._columns.may_be_header(line_number, cells):
            description = f"if this is the header, delete line {header.first_line_number}"
            warnings.append(RowWarning("header", description))
        if member.email and not has_address:
            warnings.append(RowWarning("email", f"{member.email!r} is not one email address"))
        if not member.email and "email" in header.columns:
            notes[NO_ADDRESS_NOTE].add_line(line_number)
        if is_rounded_id(member.member_id):
            description = (
                f"a spreadsheet rounded member_id {member.member_id!r} to scientific notation; "
                "export the list again with that column as text"
            )
            warnings.append(RowWarning("rounded-id", description))
        self._add_row(batch, line_number, MemberRow(member, other_cells), warnings)
        rule = self._identity_rule
        batch.id_keys.append(encode_key(rule.compute_id_key(member.member_id), line_number))
        if address := rule.compute_address_key(member, other_cells):
            batch.address_keys.append(encode_key(address, line_number))
        for feature in _list_features(member):
            batch.lines_by_feature[feature].append(0 if has_address else line_number)

    @staticmethod
    def _add_row(
        batch: RowBatch, line_number: int, row: MemberRow, warnings: list[RowWarning]
    ) -> None:
        batch.line_numbers.append(line_number)
        batch.encoded_rows.append(encode(row))
        if warnings:
            batch.warnings[line_number] = warnings

    def _find_invalid_id(self, member: Member, cell_count: int) -> RowWarning | None:
        """The kind "no-id" is separate from "non-member", because its row may be a member's."""
        member_id, header = member.member_id, self._header
        description = f"{member_id!r} is not a member_id"
        if not member_id:
            return RowWarning("no-id", "member_id is empty", is_certain=True)
        if _MISSING_VALUE_PATTERN.fullmatch(member_id):
            return RowWarning("no-id", f"{member_id!r} is an error or null value", is_certain=True)
        if _NON_MEMBER_ID_PATTERN.match(member_id) or member == self._header_member:
            return RowWarning("non-member", description, is_certain=True)
        if cell_count == 1 < len(header.columns) and re.search(r"[ ,;|]", member_id):
            description += f"; separate cells with {header.delimiter!r}"
            return RowWarning("no-id", description, is_certain=True)
        return None

    def _has_split_value(self, line: str) -> bool:
        """Return whether `line` has a separator as in "Berg, Eva", unlike its other separators."""
        delimiter = self._header.delimiter
        if f"{delimiter} " not in line:
            return False
        cells = next(csv.reader([line], delimiter=delimiter))[1:]
        is_spaced = [cell.startswith(" ") for cell in cells if cell.strip()]
        return any(is_spaced) and not all(is_spaced)

    def _has_merged_rows(self, cells: list[str]) -> bool:
        """Distinguish rows between two stray quotation marks from a postal address in lines."""
        columns, delimiter = self._header.columns, self._header.delimiter
        return len(cells) < len(columns) or any(
            cell.count(delimiter) >= (1 if column == "name" else len(columns) - 1)
            or self._is_row_start(cell.splitlines()[-1].split(delimiter), index)
            for index, (column, cell) in enumerate(zip(columns, cells, strict=False))
            if len(cell.splitlines()) > 1
        )

    def _is_row_start(self, cells: list[str], column_index: int) -> bool:
        """Return whether `cells` may be a row up to a stray quotation mark at `column_index`."""
        return len(cells) > max(column_index, 1) and (
            not cells[-1].strip() or is_email_address(self._columns.split_row(cells)[0].email)
        )


def _list_id_features(member_id: str) -> list[str]:
    features = []
    if not _find_digit(member_id):
        features.append("unlike most IDs, it has no digit")
    if " " in member_id:
        features.append("unlike most IDs, it has a space")
    if _match_date(member_id):
        features.append("unlike most IDs, it is a date")
    return features


def _list_features(member: Member) -> list[str]:
    features = _list_id_features(member.member_id)
    if not _find_letter(member.name):
        features.append("unlike most rows, it has no name")
    return features
