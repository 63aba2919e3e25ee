"""The rows of a member list in a temporary file, and compact sets of their line numbers."""

import os
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, islice, pairwise
from typing import BinaryIO

from ruvera.admin.member import Member
from ruvera.admin.row_warnings import MAX_LISTED_ROWS
from ruvera.serialization import Decoder, Record

_ROWS_PER_READ = 4096


class MemberRow(Record, frozen=True):
    """A member, and the normalized cells of the list's other columns."""

    member: Member
    other_cells: list[str]


decode_row = Decoder[MemberRow](MemberRow, "member row").decode


@dataclass(slots=True)
class LineSample:
    """The number of some lines, and the first MAX_LISTED_ROWS of them."""

    count: int = 0
    line_numbers: list[int] = field(default_factory=list)

    def add_line(self, line_number: int) -> None:
        """Count a line that follows the earlier ones."""
        self.count += 1
        if self.count <= MAX_LISTED_ROWS:
            self.line_numbers.append(line_number)

    def merge_sample(self, other: "LineSample") -> None:
        """Count the lines of `other`, which follow the earlier ones."""
        self.count += other.count
        self.line_numbers = (self.line_numbers + other.line_numbers)[:MAX_LISTED_ROWS]


class RowStore:
    """Encoded rows by ascending line number, in the empty file `stream`. A row takes 12 bytes."""

    def __init__(self, stream: BinaryIO) -> None:
        self.line_numbers = array("I")
        self._offsets = array("Q", [0])
        self._stream = stream

    def append_rows(self, line_numbers: Iterable[int], encoded_rows: Sequence[bytes]) -> None:
        """Store rows that follow the earlier ones."""
        self.line_numbers.extend(line_numbers)
        offsets = accumulate(map(len, encoded_rows), initial=self._offsets[-1])
        self._offsets.extend(islice(offsets, 1, None))
        self._stream.write(b"".join(encoded_rows))
        self._stream.flush()

    def read_row(self, line_number: int) -> MemberRow:
        """Return the row that starts at `line_number`."""
        index = bisect_left(self.line_numbers, line_number)
        return decode_row(self._read_range(index, index + 1)[0])

    def iterate_encoded_rows(self) -> Iterator[tuple[int, bytes]]:
        """Yield the line number and the encoding of each row."""
        for start in range(0, len(self.line_numbers), _ROWS_PER_READ):
            end = start + _ROWS_PER_READ
            yield from zip(self.line_numbers[start:end], self._read_range(start, end), strict=True)

    def _read_range(self, start_index: int, end_index: int) -> list[bytes]:
        offsets = self._offsets[start_index : end_index + 1]
        base = offsets[0]
        data = os.pread(self._stream.fileno(), offsets[-1] - base, base)
        return [data[start - base : end - base] for start, end in pairwise(offsets)]
