"""The two input formats of a simulation: trace.csv and faults.csv."""

import csv
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Annotated, Literal, TextIO, TypeVar

import msgspec

from ruvera.election.manifest import MAX_OPTION_COUNT, MAX_ROLL_SIZE
from ruvera.errors import InputError

REGION_COUNT = 4
MAX_DURATION_S = 7 * 24 * 3600

Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION_S)]
Behavior = Literal["honest", "invalid_ballot", "bad_shares", "bad_partial_sum"]
Action = Literal["kill", "pause", "partition", "wipe", "rollback"]
RowT = TypeVar("RowT", bound=msgspec.Struct)


class TraceRow(msgspec.Struct, frozen=True, gc=False, kw_only=True):
    """One device. The fields are the columns of trace.csv, in order."""

    arrival_s: Seconds
    voter_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_ROLL_SIZE)]
    region: Annotated[int, msgspec.Meta(ge=0, lt=REGION_COUNT)]
    choice: Annotated[int, msgspec.Meta(ge=0, lt=MAX_OPTION_COUNT)]
    rtt_ms: Annotated[float, msgspec.Meta(ge=0, le=600_000)]
    vanish_at: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    return_after_s: Seconds | None = None
    behavior: Behavior = "honest"


class Fault(msgspec.Struct, frozen=True):
    """One server fault. The fields are the columns of faults.csv, in order."""

    at_s: Seconds
    duration_s: Seconds
    action: Action
    target: str

    def __post_init__(self) -> None:
        if not re.fullmatch(r"leader|(server|region|random):[0-9]{1,6}", self.target):
            raise ValueError(
                f"target must be server:N, region:N, leader or random:K, not {self.target!r}"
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


def parse_shard(text: str) -> Shard:
    """Parse `I/K`, where 0 <= I < K."""
    match = re.fullmatch(r"([0-9]{1,6})/([0-9]{1,6})", text)
    if match is None or int(match[1]) >= int(match[2]):
        raise InputError(f"--shard must be I/K with 0 <= I < K, not {text!r}")
    return Shard(int(match[1]), int(match[2]))


def read_trace(path: Path, shard: Shard = WHOLE_TRACE) -> dict[int, TraceRow]:
    """Return the rows of `shard` by row index. Rows of other shards are not validated."""
    return dict(read_rows(path, TraceRow, shard))


def read_faults(path: Path, server_count: int) -> list[Fault]:
    """Return the faults in `path`, after checking each target against `server_count`."""
    valid_numbers = {
        "leader": range(1),
        "server": range(server_count),
        "region": range(REGION_COUNT),
        "random": range(1, server_count + 1),
    }
    faults = [fault for _, fault in read_rows(path, Fault)]
    for fault in faults:
        kind, number = fault.parse_target()
        if number not in (numbers := valid_numbers[kind]):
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
    """Yield (row index, row) from a CSV file whose columns are the fields of `row_type`."""
    with path.open(newline="", encoding="utf-8-sig") as file:
        reader = csv.reader(file)
        try:
            header = [name.strip() for name in next(reader, [])]
            if sorted(header) != sorted(row_type.__struct_fields__):
                raise InputError(
                    f"{path}: expected the columns {','.join(row_type.__struct_fields__)}, "
                    f"found {','.join(header)[:200]!r}"
                )
            numbered_rows = enumerate(filter(None, reader))
            for row_index, cells in islice(numbered_rows, shard.index, None, shard.count):
                if len(cells) != len(header):
                    raise csv.Error(f"expected {len(header)} values, found {len(cells)}")
                pairs = zip(header, map(str.strip, cells), strict=True)
                values = {name: _parse_cell(name, cell) for name, cell in pairs if cell}
                yield row_index, msgspec.convert(values, row_type, strict=False)
        except (csv.Error, msgspec.ValidationError, UnicodeDecodeError) as error:
            raise InputError(f"{path}, line {reader.line_num}: {error}") from error


def _parse_cell(column: str, cell: str) -> str | float:
    if column in ("behavior", "action", "target", "host"):
        return cell
    try:
        return float(cell)
    except ValueError:
        raise csv.Error(f"{column} must be a number, not {cell[:40]!r}") from None
