"""Reads the registrar's member CSV into a temporary file, and reports each ambiguous line."""

import codecs
import csv
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from hashlib import sha256
from itertools import chain
from pathlib import Path
from tempfile import TemporaryFile

from ruvera.admin.eligibility import EligibilityFilter, ValueCounts
from ruvera.admin.member import IdentityRule
from ruvera.admin.member_columns import MemberColumns, NameColumns, read_columns
from ruvera.admin.member_table import MemberTable
from ruvera.admin.row_parser import DecimalIdError, RawRow, RowBatch, RowParser
from ruvera.admin.row_store import LineSample, RowStore, decode_row
from ruvera.admin.row_warnings import MAX_LISTED_ROWS, Decisions, UndecidedRowsError
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.election.roll import KEYS_PER_TASK, compute_process_count
from ruvera.errors import InputError
from ruvera.serialization import encode
from ruvera.text.count_format import format_count
from ruvera.text.csv_input import check_csv_file, read_bounded_lines

DEFAULT_ENCODING = "utf-8-sig"
_TYPICAL_ROW_BYTES = 60


@dataclass(frozen=True, slots=True)
class ReadOptions:
    """The officer's statements about a file. `column_names` maps a field to its column's name.

    For a list of members of an existing roll, `has_known_member` tests a line against that roll.
    The IDs then keep their number format, since the roll decides on it.
    """

    encoding: str = DEFAULT_ENCODING
    case_sensitive_ids: bool = False
    column_names: Mapping[str, str] = field(default_factory=dict)
    decisions: Decisions = field(default_factory=Decisions)
    eligibility_statements: Sequence[str] = ()
    date_format: str | None = None
    pads_short_rows: bool = False
    has_known_member: Callable[[str], bool] | None = None


class MemberList:
    """The members of one file in its order, and notes on the other rows."""

    def __init__(self, columns: MemberColumns, options: ReadOptions, store: RowStore) -> None:
        self.columns = columns
        self.options = options
        self.store = store
        self.eligibility = self._create_filter()
        self._identity_rule = IdentityRule(options.case_sensitive_ids)
        self.table = MemberTable(store, NameColumns(columns.other_names), self._identity_rule)
        self.lines_by_note: defaultdict[str, LineSample] = defaultdict(LineSample)
        self._lines_by_cell_count: defaultdict[int, LineSample] = defaultdict(LineSample)
        self._value_counts = {index: ValueCounts() for index in columns.unknown_indexes}
        self._errors: dict[int, str] = {}
        self._titles: dict[int, str] = {}

    def __len__(self) -> int:
        return len(self.store.line_numbers) - len(self.table.skipped_lines)

    def iterate_encoded_rows(self) -> Iterator[tuple[int, bytes]]:
        """Yield the line number and the encoded MemberRow of each member."""
        skipped_lines = self.table.skipped_lines
        return (item for item in self.store.iterate_encoded_rows() if item[0] not in skipped_lines)

    @cached_property
    def digest(self) -> bytes:
        """A digest of the IDs, names and emails that ignores the file's formatting."""
        digest = sha256()
        for _, encoded_row in self.iterate_encoded_rows():
            digest.update(encode(decode_row(encoded_row).member))
        return digest.digest()

    def summarize_columns(self) -> list[str]:
        """Return one line for each column that may bear on eligibility."""
        return [
            f"Column {self.columns.other_names[index]!r} ({counts.describe_values()})"
            for index, counts in self._value_counts.items()
            if counts.has_values
        ]

    @property
    def needs_eligibility_statement(self) -> bool:
        """Whether some column may bear on eligibility, and `options` have no statement."""
        return bool(self.summarize_columns()) and not self.options.eligibility_statements

    def list_notes(self) -> list[str]:
        """Return what the officer should know about the rows and the header."""
        notes, skipped_lines = [], sorted(self.table.skipped_lines)
        if (first_line_number := self.columns.header.first_line_number) > 1:
            notes.append(f"lines skipped above the header: {first_line_number - 1}")
        notes += [
            f"line {line_number} is read as a title, not a member: {title[:100]!r}"
            for line_number, title in self._titles.items()
        ]
        if self.columns.is_email_the_id:
            notes.append(
                "the email address is the member_id; --column member_id=NAME names another"
            )
        samples = self.lines_by_note | {
            "members with the email address of an earlier one": self.table.shared_email_lines,
            "rows skipped by decision": LineSample(len(skipped_lines), skipped_lines),
        }
        notes += [
            f"{description}: {sample.count}, the first on line {sample.line_numbers[0]}"
            for description, sample in samples.items()
            if sample.count
        ]
        return notes

    def parse_lines(self, lines: Iterator[str], process_count: int, keeps_decimals: bool) -> None:
        """Add the rows below the header, or raise an InputError that lists the faulty lines."""
        parser = RowParser(
            self.columns,
            self._create_filter(),
            self._identity_rule,
            keeps_decimals=keeps_decimals,
            pads_short_rows=self.options.pads_short_rows,
        )
        tasks = split_into_batches(self._read_rows(lines), KEYS_PER_TASK)
        with closing(map_in_processes(parser.parse_batch, tasks, process_count)) as batches:
            # The store needs the lines in order, so the first batch gives the format of the IDs.
            first_batch = next(batches, None) or parser.parse_batch([])
            list_features = first_batch.lines_by_feature if first_batch.id_keys else None
            leading_batch = parser.parse_leading_lines(list_features, self.options.has_known_member)
            for batch in chain([leading_batch, first_batch], batches):
                self._add_batch(batch)
                if len(self._errors) >= MAX_LISTED_ROWS:
                    break
        self._check_cell_counts()
        if self._errors:
            errors = sorted(self._errors.items())[:MAX_LISTED_ROWS]
            messages = [f"line {line_number}: {message}" for line_number, message in errors]
            if len(messages) == MAX_LISTED_ROWS:
                messages.append(f"stopped after {MAX_LISTED_ROWS} errors")
            raise InputError("\n  ".join(["correct these rows:", *messages]))
        self.eligibility.check_values_were_seen()

    def _create_filter(self) -> EligibilityFilter:
        statements, date_format = self.options.eligibility_statements, self.options.date_format
        return EligibilityFilter(statements, self.columns.other_names, date_format)

    def _read_rows(self, lines: Iterator[str]) -> Iterator[RawRow]:
        header, last_line = self.columns.header, ""
        remembered_lines = (last_line := line for line in lines)
        reader = csv.reader(
            remembered_lines, delimiter=header.delimiter, skipinitialspace=True, strict=True
        )
        line_number = header.line_number + 1
        try:
            for cells in reader:
                last_line_number = header.line_number + reader.line_num
                yield line_number, last_line_number, cells, last_line
                line_number = last_line_number + 1
        except csv.Error as error:
            self._errors[line_number] = f"check the quotation marks ({error})"

    def _add_batch(self, batch: RowBatch) -> None:
        self._errors.update(batch.errors)
        self._titles.update(batch.titles)
        self.table.add_batch(batch)
        self.eligibility.merge_counts(batch.eligibility)
        for index, counts in batch.value_counts.items():
            self._value_counts[index].merge_counts(counts)
        for note, sample in batch.lines_by_note.items():
            self.lines_by_note[note].merge_sample(sample)
        for cell_count, sample in batch.lines_by_cell_count.items():
            self._lines_by_cell_count[cell_count].merge_sample(sample)

    def _check_cell_counts(self) -> None:
        """Require one cell count of all rows. It differs from the header's only by empty cells."""
        samples, header_count = self._lines_by_cell_count, len(self.columns.header.columns)
        complete_counts = [count for count in samples if count >= self.columns.named_count]
        # The header and the rows need not agree on a trailing separator.
        expected_count = max(
            complete_counts, key=lambda count: (samples[count].count, -count), default=header_count
        )
        is_padded = self.options.pads_short_rows and min(samples, default=0) <= header_count
        if is_padded:
            expected_count = header_count
        for cell_count, sample in samples.items():
            if is_padded and cell_count < expected_count:
                self.lines_by_note[f"rows padded from {format_count(cell_count, 'cell')}"] = sample
            elif cell_count != expected_count:
                message = self.columns.describe_cell_count(cell_count, expected_count)
                self._errors.update(dict.fromkeys(sample.line_numbers, message))


@contextmanager
def open_member_list(path: Path, options: ReadOptions) -> Iterator[MemberList]:
    """Yield the members in `path`, or raise an InputError that lists faulty or flagged lines."""
    check_csv_file(path)
    encoding, keeps_decimals = options.encoding, options.has_known_member is not None
    with TemporaryFile() as stream:
        try:
            try:
                members = _parse_file(path, options, RowStore(stream), keeps_decimals)
            except DecimalIdError:
                stream.seek(0)
                members = _parse_file(path, options, RowStore(stream), keeps_decimals=True)
            undecided_rows = members.table.apply_decisions(options.decisions)
        except UnicodeError as error:
            raise InputError(
                f"{path} is not text in the encoding {encoding.removesuffix('-sig').upper()}. Save "
                'it as "CSV UTF-8", or name its encoding: --encoding cp1252 for Latin-1 or '
                "Windows-1252, --encoding utf-16 for UTF-16, or utf-16-le if it has no byte order "
                "mark"
            ) from error
        except LookupError as error:
            raise InputError(f"{encoding!r} is not a known text encoding") from error
        except InputError as error:
            raise InputError(f"{path}: {error}") from error
        if undecided_rows:
            raise UndecidedRowsError(path, undecided_rows)
        if not members:
            raise InputError(f"{path}: no members below the header, or none is eligible")
        yield members


def _parse_file(
    path: Path, options: ReadOptions, store: RowStore, keeps_decimals: bool
) -> MemberList:
    with path.open(encoding=options.encoding, newline="") as stream:
        has_mark = stream.buffer.peek().startswith(codecs.BOM_UTF8)  # type: ignore[attr-defined]
        if has_mark and not codecs.lookup(options.encoding).name.startswith("utf-8"):
            raise InputError("it starts with the byte order mark of UTF-8, so omit --encoding")
        columns, lines = read_columns(read_bounded_lines(stream), options.column_names)
        members = MemberList(columns, options, store)
        process_count = compute_process_count(path.stat().st_size // _TYPICAL_ROW_BYTES)
        members.parse_lines(lines, process_count, keeps_decimals)
    return members
