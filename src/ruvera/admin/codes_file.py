"""The private codes files: the parts that an import writes, and the codes of amendments."""

import csv
import fcntl
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property
from io import TextIOWrapper
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import astuple

from ruvera.admin import csv_output
from ruvera.admin.codes_index import CodesIndex, IndexEntry, RowLocation
from ruvera.admin.csv_output import escape_cell, unescape_cell
from ruvera.admin.member import Member, compute_id_key, fold_search_text, normalize_text
from ruvera.count_format import format_count
from ruvera.csv_input import check_csv_file, read_bounded_lines
from ruvera.election.credentials import (
    Credential,
    format_code,
    format_link,
    parse_code,
    read_voter_index,
)
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll, verify_membership
from ruvera.errors import InputError, RuveraError

MEMBER_COLUMNS = Member.__struct_fields__
FIXED_COLUMNS = (*MEMBER_COLUMNS, "code", "link")
_CODE_INDEX, _LINK_INDEX = FIXED_COLUMNS.index("code"), FIXED_COLUMNS.index("link")


class CodeRow(NamedTuple):
    """The escaped `cells` of one row: FIXED_COLUMNS, then the member list's other columns."""

    cells: list[str]

    @property
    def member(self) -> Member:
        """The member as in the member list."""
        return Member(*map(unescape_cell, self.cells[:_CODE_INDEX]))

    @property
    def code(self) -> str:
        """The voting code."""
        return self.cells[_CODE_INDEX]

    @property
    def page_url(self) -> str:
        """The link without the code, or an empty string."""
        return self.cells[_LINK_INDEX].partition("#")[0]

    @property
    def other_cells(self) -> list[str]:
        """The cells of the member list's other columns, unescaped."""
        return [unescape_cell(cell) for cell in self.cells[len(FIXED_COLUMNS) :]]

    @property
    def search_text(self) -> str:
        """The folded text of all cells but the code and the link."""
        return fold_search_text(" ".join(remove_secrets(self.cells)))

    @property
    def voter_index(self) -> int:
        """The voter index in the code."""
        return read_voter_index(self.code)


def build_columns(other_columns: Iterable[str]) -> list[str]:
    """Return the header. A name that is taken, such as "code", gets a suffix."""
    columns = {name: name for name in FIXED_COLUMNS}
    for number, name in enumerate(other_columns, len(columns) + 1):
        while name.casefold() in columns:
            name += f"_{number}"
        columns[name.casefold()] = name
    return list(columns.values())


def build_row(
    member: Member, other_cells: Iterable[str], credential: Credential, page_url: str | None
) -> list[str]:
    """Return the escaped cells of one row."""
    code = format_code(credential)
    link = format_link(page_url, code) if page_url else ""
    return [*map(escape_cell, astuple(member)), code, link, *map(escape_cell, other_cells)]


def remove_secrets(cells: list[str]) -> list[str]:
    """Return a row or the header without the code and the link."""
    return cells[:_CODE_INDEX] + cells[len(FIXED_COLUMNS) :]


def get_amendments_path(codes_path: Path) -> Path:
    """Return the path of the file of reissued and added codes."""
    return codes_path.with_stem(f"{codes_path.stem}-amendments")


class CodesFile:
    """The file at `path`, its further parts, and its file of amendments."""

    def __init__(self, path: Path, on_slow_indexing: Callable[[], None] = lambda: None) -> None:
        self.path = path
        self._on_slow_indexing = on_slow_indexing
        self.amendments_path = get_amendments_path(path)
        rows = _read_csv(path)
        self.columns = [unescape_cell(name) for name in next(rows)[1]]
        self._first_row = CodeRow(next(rows, (0, [""] * len(self.columns)))[1])
        self._part_paths = list(takewhile(Path.exists, csv_output.iterate_part_paths(path)))
        self.page_url = self._first_row.page_url

    @cached_property
    def index(self) -> CodesIndex:
        """The index of the parts, which is built if it is missing or outdated."""
        entries = (
            IndexEntry(RowLocation(part_index, offset), row.member, row.search_text)
            for part_index, path in enumerate(self._part_paths)
            for offset, row in self._read_part(path)
        )
        index_path = self.path.with_name(f"{self.path.stem}-index.sqlite")
        return CodesIndex(index_path, self._part_paths, entries, self._on_slow_indexing)

    def check_election(self, manifest: Manifest, roll: Roll) -> None:
        """Raise InputError for another import's file, whose voter indexes are other members."""
        try:
            credential = parse_code(self._first_row.code)
            index, public_key = credential.voter_index, credential.derive_signing_key().public_key
            verify_membership(manifest, index, public_key, roll.prove_membership(index))
        except RuveraError as error:
            raise InputError(
                f"{self.path} is not the codes file that the import of this election wrote"
            ) from error

    def check_parts(self, roll_size: int) -> None:
        """Raise InputError if a part is missing."""
        if (row_count := self.index.count_rows()) < roll_size:
            raise InputError(
                f"{self.path} and its parts have {format_count(row_count, 'member')}, "
                f"expected {roll_size}"
            )

    def iterate_rows(self) -> Iterator[CodeRow]:
        """Yield the latest row of each member."""
        rows = (row for path in self._part_paths for _, row in self._read_part(path))
        return self._apply_amendments(rows)

    def read_candidates(self, locations: Iterable[RowLocation]) -> Iterator[CodeRow]:
        """Yield the latest rows of the members at `locations`, and of all amended members."""
        rows = (_read_row(self._part_paths[index], offset) for index, offset in locations)
        return self._apply_amendments(rows)

    def find_members(self, member_ids: Sequence[str]) -> list[CodeRow]:
        """Return the row of each ID, or else the one row that differs only in case."""
        expected_ids = dict.fromkeys(map(normalize_text, member_ids))
        keys = {item: compute_id_key(item.casefold()) for item in expected_ids}
        rows_by_key: dict[str, list[CodeRow]] = {key: [] for key in keys.values()}
        locations = {location for item in keys for location in self.index.find_by_keys(item, "")}
        for row in self.read_candidates(sorted(locations)):
            if (key := compute_id_key(row.member.member_id.casefold())) in rows_by_key:
                rows_by_key[key].append(row)
        return [self._select_row(item, rows_by_key[key]) for item, key in keys.items()]

    def append_row(self, cells: list[str]) -> None:
        """Durably add the row of a committed amendment."""
        with self.path.open("rb") as lock_stream:
            fcntl.flock(lock_stream, fcntl.LOCK_EX)
            if not self.amendments_path.exists():
                csv_output.write_csv_parts(self.amendments_path, self.columns, [])
            with self.amendments_path.open("a+b") as stream:
                # A text editor may have removed the last line's ending.
                stream.seek(-1, os.SEEK_END)
                separator = b"" if stream.read(1) == b"\n" else b"\r\n"
                stream.writelines([separator, *csv_output.format_rows([cells])])
                stream.flush()
                os.fsync(stream.fileno())

    def _apply_amendments(self, rows: Iterable[CodeRow]) -> Iterator[CodeRow]:
        amended_rows = {}
        if self.amendments_path.exists():
            amended_rows = {row.cells[0]: row for _, row in self._read_part(self.amendments_path)}
        for row in rows:
            yield amended_rows.pop(row.cells[0], row)
        yield from amended_rows.values()

    def _select_row(self, member_id: str, similar_rows: list[CodeRow]) -> CodeRow:
        key = member_id.casefold()
        rows = [row for row in similar_rows if row.member.member_id.casefold() == key]
        rows = [row for row in rows if row.member.member_id == member_id] or rows
        if not rows:
            # Another format may be another member, whose code must not be shown or withdrawn.
            hints = "".join(f"; it has {row.member.member_id!r}" for row in similar_rows)
            raise InputError(f"member_id {member_id!r} is not in {self.path}{hints}")
        if len(rows) > 1:
            member_ids = [row.member.member_id for row in rows]
            raise InputError(f"member_id {member_id!r} is ambiguous: {member_ids}")
        return rows[0]

    def _read_part(self, path: Path) -> Iterator[tuple[int, CodeRow]]:
        rows = _read_csv(path)
        if [unescape_cell(name) for name in next(rows)[1]] != self.columns:
            raise InputError(f"{path} and {self.path} have different columns")
        return ((offset, CodeRow(cells)) for offset, cells in rows)


def _read_row(path: Path, offset: int) -> CodeRow:
    with path.open("rb") as stream:
        stream.seek(offset)
        return CodeRow(next(csv.reader(TextIOWrapper(stream, "utf-8", newline=""))))


def _read_csv(path: Path) -> Iterator[tuple[int, list[str]]]:
    """Yield the byte offset and the cells of the header, and then of each row."""
    check_csv_file(path)
    byte_count = 0

    def count_bytes(line: str) -> str:
        nonlocal byte_count
        byte_count += len(line.encode())
        return line.removeprefix("\N{BYTE ORDER MARK}")

    try:
        with path.open(encoding="utf-8", newline="") as stream:
            reader = csv.reader(map(count_bytes, read_bounded_lines(stream)))
            header = next(reader, [])
            if tuple(header[: len(FIXED_COLUMNS)]) != FIXED_COLUMNS:
                raise csv.Error(f"expected the header {','.join(FIXED_COLUMNS)}")
            yield 0, header
            offset = byte_count
            for cells in reader:
                if len(cells) not in (0, len(header)):
                    raise csv.Error(
                        f"line {reader.line_num} has {format_count(len(cells), 'cell')}"
                    )
                if cells:
                    yield offset, cells
                offset = byte_count
    except (csv.Error, UnicodeError, InputError) as error:
        raise InputError(
            f"{path} is not an unmodified codes file of `ruvera roll import`: {error}"
        ) from error
