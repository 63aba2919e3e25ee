"""Which subtotals' evidence is erasure-coded, and by which entries."""

from array import array
from bisect import bisect_left, bisect_right
from copy import copy


class SegmentTable:
    """Segments commit in any order. A run is a maximal range with the same latest segment."""

    def __init__(self) -> None:
        # The accepted SegmentEncoded entries, in ledger order.
        self.ledger_indexes = array("I")
        # The runs and their segments, sorted by their first ordinals.
        self._first_ordinals = array("I")
        self._sorted_indexes = array("I")
        # No segment has an ordinal from `_end_ordinal` on, or in one of `_gaps`.
        self._end_ordinal = 0
        self._gaps: tuple[range, ...] = ()

    def __copy__(self) -> "SegmentTable":
        result = SegmentTable()
        vars(result).update({name: copy(value) for name, value in vars(self).items()})
        return result

    def list_gaps(self, subtotal_count: int) -> list[range]:
        """Return the maximal ranges of ordinals below `subtotal_count` that are in no segment."""
        return list(filter(None, [*self._gaps, range(self._end_ordinal, subtotal_count)]))

    def is_within_gap(self, ordinals: range, subtotal_count: int) -> bool:
        """Return whether all `ordinals` are below `subtotal_count` and in no segment."""
        gaps = self.list_gaps(subtotal_count)
        return any(ordinals.start in gap and ordinals.stop <= gap.stop for gap in gaps)

    def find_ledger_index(self, ordinal: int) -> int | None:
        """Return the index of the entry whose segment is the latest with `ordinal`, if any."""
        if ordinal >= self._end_ordinal or any(ordinal in gap for gap in self._gaps):
            return None
        return self._sorted_indexes[bisect_right(self._first_ordinals, ordinal) - 1]

    def find_run(self, ordinal: int) -> range:
        """Return the run that has `ordinal`, or an empty range if no segment has it."""
        if self.find_ledger_index(ordinal) is None:
            return range(0)
        position = bisect_right(self._first_ordinals, ordinal)
        gap_starts = [gap.start for gap in self._gaps if gap.start > ordinal]
        stop = min([*self._first_ordinals[position : position + 1], *gap_starts, self._end_ordinal])
        return range(self._first_ordinals[position - 1], stop)

    def is_within_run(self, ordinals: range) -> bool:
        """Return whether `ordinals` are a part of one run, but not all of it."""
        run = self.find_run(ordinals.start)
        return ordinals.stop <= run.stop and ordinals != run

    def add_segment(self, ordinals: range, ledger_index: int) -> None:
        """Add the segment of `ordinals`, which must be within a gap or a run."""
        position = bisect_left(self._first_ordinals, ordinals.start)
        if ordinals.stop < (run := self.find_run(ordinals.start)).stop:
            previous_index = self._sorted_indexes[bisect_left(self._first_ordinals, run.start)]
            end_position = position + (run.start == ordinals.start)
            self._first_ordinals[position:end_position] = array("I", [ordinals.stop])
            self._sorted_indexes[position:end_position] = array("I", [previous_index])
        self._gaps = tuple(
            part
            for gap in self.list_gaps(ordinals.stop)
            for part in (
                range(gap.start, min(gap.stop, ordinals.start)),
                range(max(gap.start, ordinals.stop), gap.stop),
            )
            if part
        )
        self._end_ordinal = max(self._end_ordinal, ordinals.stop)
        self._first_ordinals.insert(position, ordinals.start)
        self._sorted_indexes.insert(position, ledger_index)
        self.ledger_indexes.append(ledger_index)
