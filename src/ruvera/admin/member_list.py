"""Reads the registrar's member CSV. Every row becomes a member, a note or an error."""

import csv
import re
import unicodedata
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path

from ruvera.csv_input import Header, find_header, read_bounded_lines
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import MAX_ROLL_SIZE
from ruvera.errors import InputError
from ruvera.serialization import Decoder, Record, encode

DEFAULT_ENCODING = "utf-8-sig"
MAX_REPORTED_ERRORS = 100
_WORKBOOK_SUFFIXES = (".xlsx", ".xls", ".ods", ".numbers")
# Excel saves a long numeric ID as 1.23457E+11, which `roll lookup` then cannot find.
_ROUNDED_ID_PATTERN = re.compile(r"\d[.,]\d+E\+\d+")
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
# A repeated header, or a total, comment or separator row, would otherwise receive a voting code.
_NON_MEMBER_ID_PATTERN = re.compile(
    r"member.?id$|(grand |sub)?totals?($|[ :])|#( |$)|[\W_]+$", re.I
)


class Member(Record, frozen=True):
    """One row of the member list. `name` and `email` may be empty."""

    member_id: str
    name: str
    email: str


decode_member = Decoder[Member](Member, "member").decode


@dataclass(frozen=True, slots=True)
class MemberList:
    """The members in file order, encoded to save memory, and notes on what was skipped."""

    encoded_members: list[bytes]
    notes: list[str]

    def __len__(self) -> int:
        return len(self.encoded_members)

    def compute_digest(self) -> bytes:
        """Return a digest of the members that does not depend on the file's formatting."""
        digest = sha256()
        for encoded_member in self.encoded_members:
            digest.update(encoded_member)
        return digest.digest()


def normalize_text(text: str) -> str:
    """Return `text` trimmed, with single spaces, in Unicode normal form C."""
    return unicodedata.normalize("NFC", " ".join(text.split()))


def read_member_list(
    path: Path, encoding: str = DEFAULT_ENCODING, *, case_sensitive_ids: bool = False
) -> MemberList:
    """Return the members in `path`, or raise an InputError that lists the faulty lines."""
    if path.suffix.lower() in _WORKBOOK_SUFFIXES:
        raise InputError(f'{path} is a spreadsheet workbook; save it as "CSV UTF-8"')
    try:
        with path.open(encoding=encoding, newline="") as stream:
            lines = read_bounded_lines(stream)
            header = find_header(lines, Member.__struct_fields__)
            return _RowParser(header, case_sensitive_ids).parse_rows(lines)
    except UnicodeError as error:
        raise InputError(
            f"{path} is not text in the encoding {encoding.removesuffix('-sig').upper()}. Save it "
            'as "CSV UTF-8", or name its encoding: --encoding cp1252 for Latin-1 or Windows-1252, '
            "--encoding utf-16 for UTF-16"
        ) from error
    except LookupError as error:
        raise InputError(f"{encoding!r} is not a known text encoding") from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


class _RowParser:
    """Validates the rows below `header`, and collects all errors for one report."""

    def __init__(self, header: Header, case_sensitive_ids: bool) -> None:
        columns = header.columns
        self._header = header
        self._case_sensitive_ids = case_sensitive_ids
        # An absent column reads the empty cell with which `_parse_member` pads each row.
        self._column_indexes = [
            columns.index(name) if name in columns else -1 for name in Member.__struct_fields__
        ]
        self._line_numbers_by_id: dict[str, int] = {}
        self._encoded_members: list[bytes] = []
        self._errors: list[str] = []
        self._row_notes: dict[str, tuple[int, int]] = {}

    def parse_rows(self, lines: Iterator[str]) -> MemberList:
        for line_number, cells in self._read_rows(lines):
            try:
                self._add_member(line_number, self._parse_member(cells))
            except InputError as error:
                self._errors.append(f"line {line_number}: {error}")
                if len(self._errors) == MAX_REPORTED_ERRORS:
                    self._errors.append(f"stopped after {MAX_REPORTED_ERRORS} errors")
                    break
        if self._errors:
            raise InputError("\n  ".join(["correct these rows:", *self._errors]))
        if not self._encoded_members:
            raise InputError(f"no members below the header on line {self._header.line_number}")
        return MemberList(self._encoded_members, self._list_notes())

    def _read_rows(self, lines: Iterator[str]) -> Iterator[tuple[int, list[str]]]:
        header = self._header
        reader = csv.reader(lines, delimiter=header.delimiter, skipinitialspace=True, strict=True)
        line_number = header.line_number + 1
        try:
            for cells in reader:
                last_line_number = header.line_number + reader.line_num
                if last_line_number > line_number:
                    # Two stray quotation marks merge the rows between them into one.
                    self._count_note("rows with a line break inside quotation marks", line_number)
                if "".join(cells).strip():
                    yield line_number, cells
                else:
                    self._count_note("blank rows skipped", line_number)
                line_number = last_line_number + 1
        except csv.Error as error:
            self._errors.append(f"line {line_number}: check the quotation marks ({error})")

    def _parse_member(self, cells: list[str]) -> Member:
        column_count = len(self._header.columns)
        if "".join(cells[column_count:]).strip():
            raise InputError(
                f"{len(cells)} cells, but the header has {column_count}; put quotation marks "
                f"around a value that contains {self._header.delimiter!r}"
            )
        padded_cells = cells + [""] * column_count
        member = Member(*[normalize_text(padded_cells[index]) for index in self._column_indexes])
        member_id = member.member_id
        if not member_id:
            raise InputError("member_id is empty")
        if not member_id.isprintable():
            raise InputError(f"member_id {member_id!r} contains an unprintable character")
        if match := _CONTROL_CHARACTER_PATTERN.search(member.name + member.email):
            raise InputError(f"name or email contains the control character {match.group()!r}")
        is_free_text = len(cells) == 1 < column_count and re.search(r"[ ,;|]", member_id)
        if is_free_text or _NON_MEMBER_ID_PATTERN.match(member_id):
            raise InputError(
                f"{member_id!r} is not a member_id; remove a header, total or comment row, and "
                f"separate cells with {self._header.delimiter!r}"
            )
        return member

    def _add_member(self, line_number: int, member: Member) -> None:
        key = member.member_id if self._case_sensitive_ids else member.member_id.casefold()
        first_line_number = self._line_numbers_by_id.setdefault(key, line_number)
        if first_line_number != line_number:
            raise InputError(
                f"member_id {member.member_id!r} is a duplicate of line {first_line_number}"
            )
        if len(self._encoded_members) == MAX_ROLL_SIZE:
            raise InputError(f"a roll holds at most {MAX_ROLL_SIZE} members")
        if _ROUNDED_ID_PATTERN.fullmatch(member.member_id):
            self._count_note("IDs that a spreadsheet rounded to scientific notation", line_number)
        self._encoded_members.append(encode(member))

    def _count_note(self, description: str, line_number: int) -> None:
        row_count, first_line_number = self._row_notes.get(description, (0, line_number))
        self._row_notes[description] = (row_count + 1, first_line_number)

    def _list_notes(self) -> list[str]:
        notes = []
        if self._header.line_number > 1:
            notes.append(f"lines skipped above the header: {self._header.line_number - 1}")
        for column in self._header.columns:
            if column and column not in Member.__struct_fields__:
                notes.append(f"column ignored: {column!r}")
        for description, (row_count, line_number) in self._row_notes.items():
            notes.append(f"{description}: {row_count}, the first on line {line_number}")
        if len(self._encoded_members) < MIN_SET_SIZE:
            notes.append(f"too few members for an election, which needs {MIN_SET_SIZE}")
        return notes
