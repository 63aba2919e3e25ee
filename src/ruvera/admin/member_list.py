"""Reads the registrar's member CSV. Every row becomes a member, a note, a doubt or an error."""

import codecs
import csv
import re
from array import array
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from ruvera.admin.doubts import MAX_LISTED_ROWS, Decisions, Doubt, UndecidedRowsError
from ruvera.admin.eligibility import EligibilityFilter, ValueCounts
from ruvera.admin.member import Member, is_email_address, is_rounded_id, validate_member
from ruvera.admin.member_columns import MemberColumns, NameColumns, read_columns
from ruvera.admin.member_table import MemberTable
from ruvera.admin.shifted_rows import ShiftedRows
from ruvera.admin.short_rows import ShortRows
from ruvera.admin.total_rows import IdTotals, has_total_label
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.errors import InputError
from ruvera.text.count_format import format_count
from ruvera.text.csv_input import check_csv_file, read_bounded_lines

DEFAULT_ENCODING = "utf-8-sig"
# A spreadsheet or a data frame saves the ID 1001 as 1001.0, 1001,00, 1,001 or 1'001.00. Registers
# write 1.001 and 1 001 themselves, so those stay, and look-ups ignore the separator.
_FORMATTED_ID_PATTERN = re.compile(
    r"(?!\d+$)(0|[1-9]\d*|[1-9]\d{0,2}(?:[,'\u2019]\d{3})+)(?:[.,](\d{1,2}))?", re.ASCII
)
# A repeated header, or a total, comment or separator row, would otherwise receive a voting code.
_NON_MEMBER_ID_PATTERN = re.compile(
    r"member.?id$|(grand |sub)?totals?($|[ :])|#( |$)|[\W_]+$", re.I
)
# A spreadsheet's error in any language, such as #N/A or #DIV/0!, or a database export's null.
_MISSING_VALUE_PATTERN = re.compile(
    r"#[¡¿]?[^\W\d]\D*(0!)?|err:\d+|\\N|[(<\[]?(null|nil|none|nan|n/?a|undefined|blank)[)>\]]?",
    re.I,
)


@dataclass(frozen=True, slots=True)
class ReadOptions:
    """The officer's statements about a file. `column_names` maps a field to its column's name."""

    encoding: str = DEFAULT_ENCODING
    case_sensitive_ids: bool = False
    column_names: Mapping[str, str] = field(default_factory=dict)
    decisions: Decisions = field(default_factory=Decisions)
    eligibility_statements: Sequence[str] = ()
    date_format: str | None = None


@dataclass(frozen=True, slots=True)
class MemberList:
    """The members in file order, encoded to save memory, and notes on what was skipped.

    In `encoded_other_cells`, a line feed precedes the cell of each of `other_columns`.
    `column_summaries` describe the columns that may bear on eligibility.
    """

    encoded_members: list[bytes]
    other_columns: list[str]
    encoded_other_cells: list[bytes]
    column_summaries: list[str]
    exclusions: list[str]
    notes: list[str]
    case_sensitive_ids: bool

    def __len__(self) -> int:
        return len(self.encoded_members)

    def compute_digest(self) -> bytes:
        """Return a digest of the IDs, names and emails that ignores the file's formatting."""
        digest = sha256()
        for encoded_member in self.encoded_members:
            digest.update(encoded_member)
        return digest.digest()


def read_member_list(path: Path, options: ReadOptions) -> MemberList:
    """Return the members in `path`, or raise an InputError that lists faulty or doubtful lines."""
    check_csv_file(path)
    encoding = options.encoding
    try:
        try:
            parser = _parse_file(path, options, keeps_decimals=False)
        except _DecimalIdError:
            parser = _parse_file(path, options, keeps_decimals=True)
        skipped_indexes, undecided_rows = parser.table.apply_decisions(options.decisions)
    except UnicodeError as error:
        raise InputError(
            f"{path} is not text in the encoding {encoding.removesuffix('-sig').upper()}. Save it "
            'as "CSV UTF-8", or name its encoding: --encoding cp1252 for Latin-1 or Windows-1252, '
            "--encoding utf-16 for UTF-16, or utf-16-le if it has no byte order mark"
        ) from error
    except LookupError as error:
        raise InputError(f"{encoding!r} is not a known text encoding") from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    if undecided_rows:
        raise UndecidedRowsError(path, undecided_rows)
    members = parser.build_member_list(skipped_indexes)
    if not members:
        raise InputError(f"{path}: no members below the header, or none is eligible")
    return members


class _DecimalIdError(Exception):
    """An ID such as 101.1 shows that the decimal zero of an ID such as 101.0 is intended."""


def _parse_file(path: Path, options: ReadOptions, keeps_decimals: bool) -> "_RowParser":
    with path.open(encoding=options.encoding, newline="") as stream:
        has_mark = stream.buffer.peek().startswith(codecs.BOM_UTF8)  # type: ignore[attr-defined]
        if has_mark and not codecs.lookup(options.encoding).name.startswith("utf-8"):
            raise InputError("it starts with the byte order mark of UTF-8, so omit --encoding")
        columns, lines = read_columns(read_bounded_lines(stream), options.column_names)
        parser = _RowParser(columns, options, keeps_decimals)
        parser.parse_rows(lines)
    return parser


class _RowParser:
    """Validates the rows below the header, and collects all errors for one report."""

    def __init__(self, columns: MemberColumns, options: ReadOptions, keeps_decimals: bool) -> None:
        self._keeps_decimals = keeps_decimals
        self.table = MemberTable(
            NameColumns(columns.other_names), case_sensitive_ids=options.case_sensitive_ids
        )
        self._columns = columns
        self._header = columns.header
        self._header_member = columns.split_row(columns.header.cells)[0]
        self._filter = EligibilityFilter(
            options.eligibility_statements, columns.other_names, options.date_format
        )
        self._shifted_rows = [
            ShiftedRows(*item) for item in self._filter.get_stated_values().items()
        ]
        if options.decisions.keeps_kind("shifted"):
            self._shifted_rows.clear()
        self._value_counts = {index: ValueCounts() for index in columns.unknown_indexes}
        self._errors: list[str] = []
        # The first lines of the members' rows with at least the header's cells, by cell count.
        self._line_numbers_by_width: defaultdict[int, list[int]] = defaultdict(list)
        # The lines with a value below an unnamed last cell of the header, among `_row_count` rows.
        self._unnamed_value_lines = array("Q")
        self._row_count = 0
        self._id_totals = IdTotals()
        self._short_rows = ShortRows(self._header.columns, bool(self._filter.get_stated_values()))
        self._keeps_short_rows = options.decisions.keeps_kind("short")
        self._line_numbers_by_note: defaultdict[str, array[int]] = defaultdict(lambda: array("Q"))

    def parse_rows(self, lines: Iterator[str]) -> None:
        for line_number, last_line_number, cells in self._read_rows(lines):
            try:
                self._add_row(line_number, last_line_number, cells)
            except InputError as error:
                self._errors.append(f"line {line_number}: {error}")
                if len(self._errors) == MAX_LISTED_ROWS:
                    self._errors.append(f"stopped after {MAX_LISTED_ROWS} errors")
                    break
        # An empty surplus cell is the file's format if all rows have it. Otherwise an unquoted
        # delimiter may have shifted the cells of a row whose last cell is empty.
        for width, line_numbers in sorted(self._line_numbers_by_width.items())[1:]:
            for line_number in line_numbers[: max(0, MAX_LISTED_ROWS - len(self._errors))]:
                self._errors.append(f"line {line_number}: {self._describe_surplus(width)}")
        if 2 * len(self._unnamed_value_lines) < self._row_count:
            self._errors += [
                f"line {line_number}: a value is in the unnamed last column; put quotation marks "
                f"around a value that contains {self._header.delimiter!r}, or name that column"
                for line_number in self._unnamed_value_lines[:MAX_LISTED_ROWS]
            ]
        self._errors += [
            f"line {line_number}: {value!r} may be in the wrong column; put quotation marks around "
            f"a value that contains {self._header.delimiter!r}, or pass --keep shifted if none does"
            for column in self._shifted_rows
            for line_number, value in column.list_rows()[:MAX_LISTED_ROWS]
        ]
        self._report_short_rows()
        if self._errors:
            raise InputError("\n  ".join(["correct these rows:", *self._errors]))
        self._filter.check_values_were_seen()

    def build_member_list(self, skipped_indexes: list[int]) -> MemberList:
        table, skipped = self.table, set(skipped_indexes)
        members, other_cells = (
            [row for index, row in enumerate(rows) if index not in skipped]
            for rows in (table.encoded_members, table.encoded_other_cells)
        )
        notes = []
        if self._header.first_line_number > 1:
            notes.append(f"lines skipped above the header: {self._header.first_line_number - 1}")
        if self._columns.is_email_the_id:
            notes.append(
                "the email address is the member_id; --column member_id=NAME names another"
            )
        for description, line_numbers in (
            *self._line_numbers_by_note.items(),
            ("members with the email address of an earlier one", table.shared_email_line_numbers),
            ("rows skipped by decision", [table.line_numbers[index] for index in skipped_indexes]),
        ):
            if line_numbers:
                count = len(line_numbers)
                notes.append(f"{description}: {count}, the first on line {line_numbers[0]}")
        if len(members) < MIN_SET_SIZE:
            notes.append(f"too few members for an election, which needs {MIN_SET_SIZE}")
        names = self._columns.other_names
        summaries = [
            f"Column {names[index]!r} ({counts.describe_values()})"
            for index, counts in self._value_counts.items()
            if counts.has_values
        ]
        exclusions = self._filter.describe_exclusions()
        return MemberList(
            members,
            names,
            other_cells,
            summaries,
            exclusions,
            notes,
            bool(table.identity_rule.case_sensitive_ids),
        )

    def _read_rows(self, lines: Iterator[str]) -> Iterator[tuple[int, int, list[str]]]:
        """Yield the first line number, the last line number and the cells of each filled row."""
        header = self._header
        reader = csv.reader(lines, delimiter=header.delimiter, skipinitialspace=True, strict=True)
        line_number = header.line_number + 1
        try:
            for cells in reader:
                last_line_number = header.line_number + reader.line_num
                if "".join(cells).strip():
                    yield line_number, last_line_number, cells
                else:
                    self._line_numbers_by_note["blank rows skipped"].append(line_number)
                line_number = last_line_number + 1
        except csv.Error as error:
            self._errors.append(f"line {line_number}: check the quotation marks ({error})")

    def _add_row(self, line_number: int, last_line_number: int, cells: list[str]) -> None:
        if "".join(cells[len(self._header.columns) :]).strip():
            raise InputError(self._describe_surplus(len(cells)))
        member, other_cells = self._columns.split_row(cells)
        match = _FORMATTED_ID_PATTERN.fullmatch(member.member_id)
        if match and not self._keeps_decimals:
            if int(match[2] or 0):
                raise _DecimalIdError
            member = Member(re.sub(r"\D", "", match[1]), member.name, member.email)
            self._line_numbers_by_note["IDs whose number format was removed"].append(line_number)
        if doubt := self._find_invalid_id(member, len(cells)):
            self._id_totals.add_invalid_row()
            self.table.add_row(line_number, member, other_cells, [doubt])
            return
        validate_member(member, "".join(other_cells))
        self._row_count += 1
        has_address = is_email_address(member.email)
        label_cells = (cells[0], member.name) if member.name else cells
        label = None if has_address else next(filter(has_total_label, label_cells), None)
        self._id_totals.add_id(member.member_id, has_label=label is not None)
        if self._id_totals.may_be_total and not has_address:
            self.table.possible_total_line_numbers.add(line_number)
        self._short_rows.add_row(line_number, cells, has_address)
        for column in self._shifted_rows:
            column.add_row(line_number, len(cells), other_cells)
        if len(cells) >= len(self._header.columns):
            if not self._header.cells[-1] and cells[len(self._header.cells) - 1].strip():
                self._unnamed_value_lines.append(line_number)
            line_numbers = self._line_numbers_by_width[len(cells)]
            if len(line_numbers) < MAX_LISTED_ROWS:
                line_numbers.append(line_number)
        doubts, is_eligible = [], self._filter.is_eligible(other_cells)
        if last_line_number > line_number and self._has_merged_rows(cells):
            description = f"quotation marks merge lines {line_number} to {last_line_number}"
            description += " into one member; remove stray ones"
            # An ineligible row is still reported, because the merged rows may be eligible.
            doubts.append(Doubt("quotes", description, is_certain=not is_eligible))
        elif not is_eligible:
            return
        for index, counts in self._value_counts.items():
            counts.add_value(other_cells[index])
        if self._columns.may_be_header(line_number, cells):
            description = f"if this is the header, delete line {self._header.first_line_number}"
            doubts.append(Doubt("header", description))
        if not has_address and self._id_totals.is_total:
            doubts.append(Doubt("non-member", f"{label or cells[0]!r} may be the label of a total"))
        if member.email and not has_address:
            doubts.append(Doubt("email", f"{member.email!r} is not one email address"))
        notes = self._line_numbers_by_note
        if not member.email and "email" in self._header.columns:
            notes["members without an email address"].append(line_number)
        if is_rounded_id(member.member_id):
            description = (
                f"a spreadsheet rounded member_id {member.member_id!r} to scientific notation; "
                "export the list again with that column as text"
            )
            doubts.append(Doubt("rounded-id", description))
        self.table.add_row(line_number, member, other_cells, doubts)

    def _report_short_rows(self) -> None:
        for line_number, description in self._short_rows.describe_rows():
            is_eligible = self.table.add_doubt(line_number, Doubt("short", description))
            if not (is_eligible or self._keeps_short_rows) and len(self._errors) < MAX_LISTED_ROWS:
                self._errors.append(
                    f"line {line_number}: {description}, or pass --keep short if it is not eligible"
                )

    def _describe_surplus(self, cell_count: int) -> str:
        header = self._header
        return (
            f"{format_count(cell_count, 'cell')}, but the header has {len(header.columns)}; put "
            f"quotation marks around a value that contains {header.delimiter!r}, or remove the "
            f"extra {header.delimiter!r}"
        )

    def _find_invalid_id(self, member: Member, cell_count: int) -> Doubt | None:
        """The kind "no-id" is separate from "non-member", because its row may be a member's."""
        member_id, header = member.member_id, self._header
        description = f"{member_id!r} is not a member_id"
        if not member_id:
            return Doubt("no-id", "member_id is empty", is_certain=True)
        if _MISSING_VALUE_PATTERN.fullmatch(member_id):
            return Doubt("no-id", f"{member_id!r} is an error or null value", is_certain=True)
        if _NON_MEMBER_ID_PATTERN.match(member_id) or member == self._header_member:
            return Doubt("non-member", description, is_certain=True)
        if cell_count == 1 < len(header.columns) and re.search(r"[ ,;|]", member_id):
            description += f"; separate cells with {header.delimiter!r}"
            return Doubt("no-id", description, is_certain=True)
        return None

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
