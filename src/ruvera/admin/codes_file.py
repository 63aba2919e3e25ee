"""The private codes files: the parts that an import writes, and the codes of amendments."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property
from io import TextIOWrapper
from itertools import dropwhile, takewhile
from pathlib import Path

from msgspec.structs import astuple

from ruvera.admin import csv_output
from ruvera.admin.codes_index import CodesIndex, RowLocation
from ruvera.admin.csv_output import escape_cell, unescape_cell
from ruvera.admin.import_options import list_imported_paths, read_import_options
from ruvera.admin.member import (
    IdentityRule,
    Member,
    compute_id_key,
    fold_search_text,
    normalize_text,
)
from ruvera.admin.staged_file import StagedFile
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.credentials import (
    Credential,
    format_code,
    format_link,
    has_valid_checksum,
    parse_code,
    read_voter_index,
)
from ruvera.election.files import lock_path
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll, verify_membership
from ruvera.errors import InputError, RuveraError
from ruvera.text.count_format import format_count
from ruvera.text.csv_input import check_csv_file, read_bounded_lines

MEMBER_COLUMNS = Member.__struct_fields__
FIXED_COLUMNS = (*MEMBER_COLUMNS, "code", "link")
_CODE_INDEX, _LINK_INDEX = FIXED_COLUMNS.index("code"), FIXED_COLUMNS.index("link")
# The directory of a mailing's files is beside the codes.
MAIL_DIRECTORY_PREFIX = "mail-"
_EXPORT_ADVICE = "pass the codes file of `ruvera roll import`, and no reminder list or letters file"


@dataclass(slots=True)
class CodeRow:
    """The escaped `cells` of one row: FIXED_COLUMNS, then the member list's other columns.

    A row of the file of amendments `is_amended`, and replaces the member's `previous` row, if any.
    """

    cells: list[str]
    is_amended: bool = field(default=False, compare=False)
    previous: "CodeRow | None" = field(default=None, compare=False, repr=False)

    def iterate_versions(self) -> Iterator["CodeRow"]:
        """Yield this row, and then the member's earlier rows."""
        row: CodeRow | None = self
        while row is not None:
            yield row
            row = row.previous

    def derive_public_key(self, manifest: Manifest) -> bytes:
        """Return the public key of the code in the election of `manifest`."""
        try:
            return manifest.derive_voter_key(parse_code(self.code)).public_key
        except InputError as error:
            raise InputError(
                f"the code of {self.member.member_id!r} is damaged in the codes files; restore "
                f"its row from a backup ({error})"
            ) from error

    def is_granted(self, log: AmendmentLog) -> bool:
        """Return whether the roll or `log` ever gave the voter index to this row's code.

        Otherwise the row is from another election or a dropped amendment, and the index may be
        another member's.
        """
        if not self.is_amended and self.voter_index < log.manifest.roll_size:
            return True
        public_key = self.derive_public_key(log.manifest)
        return any(item.public_key == public_key for item in log.get_history(self.voter_index))

    def find_voter_index(self, log: AmendmentLog) -> int | None:
        """Return the member's voter index in `log`: the current one, or else a removed one."""
        indexes = [row.voter_index for row in self.iterate_versions() if row.is_granted(log)]
        return max(indexes, key=log.is_member, default=None)

    def lacks_reissue(self, log: AmendmentLog, voter_index: int) -> bool:
        """Return whether the member's last grant is a reissue of which no version has the code.

        That reissue may have corrected the address, which the ledger does not store.
        """
        grants = [item for item in log.get_history(voter_index) if item.public_key]
        if not grants or grants[-1].kind is not AmendmentKind.REISSUE:
            return False
        keys = (row.derive_public_key(log.manifest) for row in self.iterate_versions())
        return grants[-1].public_key not in keys

    def replace_link(self, page_url: str) -> list[str]:
        """Return the cells with a link to `page_url`."""
        link = format_link(page_url, self.code)
        return [*self.cells[:_LINK_INDEX], link, *self.cells[_LINK_INDEX + 1 :]]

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


def _check_is_first_part(path: Path) -> None:
    """A later part would get a file of amendments that the first part's readers do not see."""
    if match := re.fullmatch(r"(.+)-part[0-9]+", path.stem):
        first_path = path.with_stem(match[1])
        if path in takewhile(Path.exists, csv_output.iterate_part_paths(first_path)):
            raise InputError(f"{path} is a later part of the codes; pass --codes {first_path}")


class CodesFile:
    """The file at `path`, its further parts, and its file of amendments."""

    def __init__(self, path: Path, on_slow_indexing: Callable[[], None] = lambda: None) -> None:
        _check_is_first_part(path)
        self.path = path
        self._on_slow_indexing = on_slow_indexing
        self.amendments_path = get_amendments_path(path)
        rows = _read_csv(path)
        self.columns = [unescape_cell(name) for name in next(rows)[1]]
        self._first_row = CodeRow(next(rows, (0, [""] * len(self.columns)))[1])
        self._part_paths = list(takewhile(Path.exists, csv_output.iterate_part_paths(path)))
        self.page_url = self._first_row.page_url
        self.is_email_the_id = self._first_row.member.member_id == self._first_row.member.email
        self._amendments_file = StagedFile(self.amendments_path, is_private=True)
        options = read_import_options(path, self._first_row.code)
        self.identity_rule = IdentityRule(options.case_sensitive_ids if options else None)
        self._member_count = options.member_count if options else 0
        self._frozen_rows: list[CodeRow] | None = None
        self._has_import_options = options is not None

    @cached_property
    def index(self) -> CodesIndex:
        """The index of the parts, which is built if it is missing or outdated."""
        rows = (
            (part_index, offset, row.cells)
            for part_index, path in enumerate(self._part_paths)
            for offset, row in self._read_part(path)
        )
        index_path = self.path.with_name(f"{self.path.stem}-index.sqlite")
        return CodesIndex(index_path, self._part_paths, rows, _describe_row, self._on_slow_indexing)

    def check_election(self, manifest: Manifest, roll: Roll) -> None:
        """Raise InputError unless the parts have exactly the members of the election's import."""
        for path in self._part_paths:
            _, row = next(self._read_part(path), (0, self._first_row))
            try:
                index, public_key = row.voter_index, row.derive_public_key(manifest)
                verify_membership(manifest, index, public_key, roll.prove_membership(index))
            except RuveraError as error:
                raise InputError(
                    f"{path} is not the codes file that the import of this election wrote"
                ) from error
        self._member_count = manifest.roll_size
        self.identity_rule = IdentityRule(manifest.case_sensitive_ids)
        self.check_parts()
        # An export ends with the added members, who can make up for the omitted ones.
        part_index, offset = self.index.find_last_row()
        last_row = _read_row(self._part_paths[part_index], offset)
        if self.index.count_rows() > roll.size or (
            has_valid_checksum(last_row.code) and last_row.voter_index >= roll.size
        ):
            raise InputError(
                f"{self.path} has rows that the import of this election did not write; "
                f"{_EXPORT_ADVICE}"
            )

    def check_is_no_export(self) -> None:
        """Raise InputError if this is an export of another codes file, which may have all rows.

        Its amendments would go to a file that the readers of the original do not see.
        """
        if self._has_import_options:
            return
        directory, first_row = self.path.absolute().parent, self._first_row
        if directory.match(f"{MAIL_DIRECTORY_PREFIX}{'[0-9a-f]' * 16}"):
            directory = directory.parent
        for path in list_imported_paths(directory, self.path.suffix):
            rows: list[CodeRow] = []
            with suppress(InputError):
                if not path.samefile(self.path):
                    rows += CodesFile(path).find_near_matches(first_row.member.member_id)
            if any(item.code == first_row.code for row in rows for item in row.iterate_versions()):
                raise InputError(
                    f"{self.path} is an export or a copy of the codes; pass --codes {path}"
                )

    def check_parts(self, roll_size: int | None = None) -> None:
        """Raise InputError if a part is missing. `roll_size` is that of the import by default."""
        roll_size = roll_size or self._member_count
        if (row_count := self.index.count_rows()) < roll_size:
            paths = csv_output.iterate_part_paths(self.path)
            raise InputError(
                f"{self.path} and its parts have {format_count(row_count, 'member')}, "
                f"expected {roll_size}; is {next(dropwhile(Path.exists, paths))} missing? "
                f"Otherwise, {_EXPORT_ADVICE}"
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
        """Return the latest row of each distinct ID, or raise InputError."""
        fold_id = self.identity_rule.fold_id
        expected_ids = {fold_id(item): item for item in map(normalize_text, member_ids)}
        locations = {item for key in expected_ids for item in self.index.find_by_keys(key, "")}
        rows = {fold_id(row.member.member_id): row for row in self.read_candidates(locations)}
        for key, member_id in expected_ids.items():
            if key not in rows:
                self.check_parts()
                # Another format may be another member, whose code must not be shown or withdrawn.
                hints = "".join(
                    f"; it has {row.member.member_id!r}"
                    for row in self.find_near_matches(member_id)
                )
                raise InputError(f"member_id {member_id!r} is not in {self.path}{hints}")
        return [rows[key] for key in expected_ids]

    def find_near_matches(self, query: str) -> Iterator[CodeRow]:
        """Yield the rows with the address `query`, or with that ID in any case and format."""
        text = normalize_text(query).casefold()
        id_key = compute_id_key(text)
        return (
            row
            for row in self.read_candidates(self.index.find_by_keys(text, text))
            if text == row.member.email.casefold() != ""
            or id_key == compute_id_key(row.member.member_id.casefold())
        )

    def stage_row(self, cells: list[str]) -> None:
        """Durably store the row of an amendment that is about to be submitted. Hold the lock."""
        if self.amendments_path.exists():
            # A text editor may have removed the last line's ending.
            data = self.amendments_path.read_bytes().rstrip(b"\r\n") + b"\r\n"
        else:
            data = csv_output.format_header(self.columns)
        self._amendments_file.stage_content(data + next(csv_output.format_rows([cells])))

    def read_staged_row(self) -> CodeRow | None:
        """Return the row of an amendment whose outcome is unknown, if there is one."""
        try:
            rows = [row for _, row in self._read_part(self._amendments_file.pending_path)]
        except FileNotFoundError:
            return None
        return CodeRow(rows[-1].cells, is_amended=True) if rows else None

    def publish_staged_row(self, log: AmendmentLog) -> CodeRow | None:
        """If `log` has granted the staged row, add it to the file of amendments and return it."""
        row = self.read_staged_row()
        if row is None or not row.is_granted(log):
            return None
        self._amendments_file.publish_content()
        return row

    def discard_staged_row(self) -> None:
        """Delete the staged row, whose amendment can no longer commit."""
        self._amendments_file.discard_content()

    @contextmanager
    def freeze_amendments(self, on_contention: Callable[[], None]) -> Iterator[None]:
        """Keep `ruvera amend` waiting, and ignore its later rows from now on.

        The rows then match the ledger's amendments that are fetched in this context.
        """
        with lock_path(self.path.resolve().parent, on_contention):
            self._frozen_rows = self._read_amended_rows()
            yield

    def _read_amended_rows(self) -> list[CodeRow]:
        path = self.amendments_path
        return [row for _, row in self._read_part(path)] if path.exists() else []

    def _apply_amendments(self, rows: Iterable[CodeRow]) -> Iterator[CodeRow]:
        fold_id = self.identity_rule.fold_id
        latest_rows: dict[str, CodeRow] = {}
        frozen_rows = self._frozen_rows
        for row in self._read_amended_rows() if frozen_rows is None else frozen_rows:
            key = fold_id(row.cells[0])
            latest_rows[key] = CodeRow(row.cells, True, latest_rows.get(key))
        for row in rows:
            if latest_row := latest_rows.pop(fold_id(row.cells[0]), None):
                [*latest_row.iterate_versions()][-1].previous = row
            yield latest_row or row
        yield from latest_rows.values()

    def _read_part(self, path: Path) -> Iterator[tuple[int, CodeRow]]:
        rows = _read_csv(path)
        if [unescape_cell(name) for name in next(rows)[1]] != self.columns:
            raise InputError(f"{path} and {self.path} have different columns")
        return ((offset, CodeRow(cells)) for offset, cells in rows)


def _describe_row(cells: list[str]) -> tuple[Member, str]:
    row = CodeRow(cells)
    return row.member, row.search_text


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
