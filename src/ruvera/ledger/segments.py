"""Which subtotals' evidence is erasure-coded, and by which entries."""

from array import array
from bisect import bisect_right
from copy import copy


class SegmentTable:
    """Segments commit in any order, and never overlap."""

    def __init__(self) -> None:
        # The accepted SegmentEncoded entries, in ledger order.
        self.ledger_indexes = array("I")
        # The same segments, sorted by their first ordinals.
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
        """Return the index of the entry whose segment has `ordinal`, if any."""
        if ordinal >= self._end_ordinal or any(ordinal in gap for gap in self._gaps):
            return None
        return self._sorted_indexes[bisect_right(self._first_ordinals, ordinal) - 1]

    def add_segment(self, ordinals: range, ledger_index: int) -> None:
        """Add the segment of `ordinals`, which must be within a gap."""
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
        position = bisect_right(self._first_ordinals, ordinals.start)
        self._first_ordinals.insert(position, ordinals.start)
        self._sorted_indexes.insert(position, ledger_index)
        self.ledger_indexes.append(ledger_index)
