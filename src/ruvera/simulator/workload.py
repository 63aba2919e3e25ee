"""The input formats of a simulation: trace.csv and faults.csv."""

import csv
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Annotated, Literal, TextIO, TypeVar, get_args

import msgspec

from ruvera.election.manifest import MAX_OPTION_COUNT, MAX_ROLL_SIZE
from ruvera.election.question import Answers
from ruvera.errors import InputError
from ruvera.text.csv_input import check_csv_file, find_header, read_bounded_lines

REGION_COUNT = 4
MAX_DURATION_S = 7 * 24 * 3600
MIN_SLOW_RTT_MS = 1000

Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION_S)]
Behavior = Literal["honest", "invalid_ballot", "bad_shares", "bad_partial_sum"]
Action = Literal["kill", "pause", "partition", "wipe", "rollback"]
# An option index, or the answers to several questions or choices, such as "0|2|1+4+9".
TraceChoice = Annotated[int, msgspec.Meta(ge=0, lt=MAX_OPTION_COUNT)] | str
RowT = TypeVar("RowT", bound=msgspec.Struct)

_KEYWORDS = {"behavior": get_args(Behavior), "action": get_args(Action)}
_TEXT_COLUMNS = ("target", "host")
_OPTIONAL_COLUMNS = ("reading_s", "leave_after_s")
_ANSWER_PATTERN = re.compile(r" *([0-9]{1,3} *(\+ *[0-9]{1,3} *)*)?")


class TraceRow(msgspec.Struct, frozen=True, gc=False, kw_only=True):
    """One device. The fields are the columns of trace.csv, in order."""

    arrival_s: Seconds
    voter_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_ROLL_SIZE)]
    region: Annotated[int, msgspec.Meta(ge=0, lt=REGION_COUNT)]
    choice: TraceChoice
    rtt_ms: Annotated[float, msgspec.Meta(ge=0, le=600_000)]
    vanish_at: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    return_after_s: Seconds | None = None
    behavior: Behavior = "honest"
    reading_s: Seconds | None = None
    leave_after_s: Seconds | None = None

    @property
    def start_s(self) -> float:
        """When the device first connects. It is negative for a ballot opened before voting."""
        return self.arrival_s - (self.reading_s or 0)


class Fault(msgspec.Struct, frozen=True):
    """One fault of servers or of a trustee. The fields are the columns of faults.csv, in order."""

    at_s: Seconds
    duration_s: Seconds
    action: Action
    target: str

    def __post_init__(self) -> None:
        if not re.fullmatch(r"leader|(server|region|random|trustee):[0-9]{1,6}", self.target):
            raise ValueError(
                "target must be server:N, region:N, leader, random:K or trustee:N, "
                f"not {self.target!r}"
            )

    def parse_target(self) -> tuple[str, int]:
        """Return the target's kind and its number, which is 0 for `leader`."""
        kind, _, number = self.target.partition(":")
        return kind, int(number or 0)


@dataclass(frozen=True, slots=True)
class Shard:
    """The trace rows whose row index is congruent to `index` modulo `count`."""

    index: int
    count: int


WHOLE_TRACE = Shard(0, 1)


def parse_choice(choice: TraceChoice) -> Answers:
    """Return the option indexes of each answer in `choice`."""
    return tuple(
        tuple(map(int, answer.split("+"))) if answer.strip() else ()
        for answer in str(choice).split("|")
    )


def format_choice(answers: Answers) -> TraceChoice:
    """Invert `parse_choice`."""
    text = "|".join("+".join(map(str, answer)) for answer in answers)
    return int(text) if text.isdigit() else text


def parse_shard(text: str) -> Shard:
    """Parse `I/K`, where 0 <= I < K."""
    match = re.fullmatch(r"([0-9]{1,6})/([0-9]{1,6})", text)
    if match is None or int(match[1]) >= int(match[2]):
        raise InputError(f"--shard must be I/K with 0 <= I < K, not {text!r}")
    return Shard(int(match[1]), int(match[2]))


def read_trace(path: Path, shard: Shard = WHOLE_TRACE) -> dict[int, TraceRow]:
    """Return the rows of `shard` by row index. Rows of other shards are not validated."""
    return dict(read_rows(path, TraceRow, shard))


def read_faults(path: Path, server_count: int, trustee_count: int = 0) -> list[Fault]:
    """Return the faults in `path`, after checking that each target exists."""
    valid_numbers = {
        "leader": range(1),
        "server": range(server_count),
        "region": range(REGION_COUNT),
        "random": range(1, server_count + 1),
    }
    faults = [fault for _, fault in read_rows(path, Fault)]
    for fault in faults:
        kind, number = fault.parse_target()
        if kind == "trustee" and number >= trustee_count:
            raise InputError(
                f"{path}: target {fault.target} is out of range; --trustees is {trustee_count}"
            )
        if kind != "trustee" and number not in (numbers := valid_numbers[kind]):
            raise InputError(
                f"{path}: target {fault.target} is out of range; with {server_count} servers "
                f"the number must be from {numbers[0]} to {numbers[-1]}"
            )
    return faults


def write_rows(file: TextIO, row_type: type[RowT], rows: Iterable[RowT]) -> None:
    """Write trace rows or faults as CSV, with a header."""
    writer = csv.writer(file, lineterminator="\n")
    writer.writerow(row_type.__struct_fields__)
    writer.writerows(map(msgspec.structs.astuple, rows))


def read_rows(
    path: Path, row_type: type[RowT], shard: Shard = WHOLE_TRACE
) -> Iterator[tuple[int, RowT]]:
    """Yield (row index, row) from a CSV file with a column for each field of `row_type`."""
    check_csv_file(path)
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            yield from _parse_rows(read_bounded_lines(file), row_type, shard)
    except UnicodeDecodeError as error:
        raise InputError(f'{path} is not UTF-8 text; save it as "CSV UTF-8"') from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def _parse_rows(
    lines: Iterator[str], row_type: type[RowT], shard: Shard
) -> Iterator[tuple[int, RowT]]:
    fields = row_type.__struct_fields__
    names = [name for name in fields if name not in _OPTIONAL_COLUMNS]
    header, lines = find_header(lines, names)
    if missing_names := [name for name in names if name not in header.columns]:
        raise InputError(f"line {header.line_number}: the header lacks {', '.join(missing_names)}")
    column_indexes = {name: header.columns.index(name) for name in fields if name in header.columns}
    column_count, last_index = len(header.columns), max(column_indexes.values())
    reader = csv.reader(lines, delimiter=header.delimiter, skipinitialspace=True, strict=True)
    numbered_rows = enumerate(cells for cells in reader if any(map(str.strip, cells)))
    try:
        for row_index, cells in islice(numbered_rows, shard.index, None, shard.count):
            if len(cells) <= last_index or any(map(str.strip, cells[column_count:])):
                raise csv.Error(f"expected {column_count} values, found {len(cells)}")
            values = {
                name: _parse_cell(name, cell)
                for name, index in column_indexes.items()
                if (cell := cells[index].strip()) or name == "choice"
            }
            yield row_index, msgspec.convert(values, row_type, strict=False)
    except (csv.Error, msgspec.ValidationError) as error:
        raise InputError(f"line {header.line_number + reader.line_num}: {error}") from error


def _parse_cell(column: str, cell: str) -> str | float:
    if column in _TEXT_COLUMNS:
        return cell
    if keywords := _KEYWORDS.get(column):
        if cell.lower() not in keywords:
            raise csv.Error(f"{column} is {cell[:40]!r}, expected one of {', '.join(keywords)}")
        return cell.lower()
    if (
        column == "choice"
        and not cell.isdigit()
        and all(map(_ANSWER_PATTERN.fullmatch, cell.split("|")))
    ):
        return cell
    try:
        return float(cell)
    except ValueError:
        example = (
            "option indexes such as 0|2|1+4+9" if column == "choice" else "a number such as 1200.5"
        )
        raise csv.Error(f"{column} is {cell[:40]!r}, expected {example}") from None
