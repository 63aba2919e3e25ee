"""Reads the committed segments."""

from bisect import bisect_left
from collections.abc import Iterable

from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.election.segment_entries import SegmentEncoded
from ruvera.errors import InvariantError
from ruvera.node.context import NodeContext


def read_segment_entry(context: NodeContext, ledger_index: int) -> SegmentEncoded:
    """Return the accepted segment at `ledger_index`."""
    ((payload, _),) = context.replica.read_entries(ledger_index, 1)
    if not isinstance(entry := decode_entry(payload), SegmentEncoded):
        raise InvariantError(f"ledger entry {ledger_index} is not a segment")
    return entry


def read_subtotal_entries(context: NodeContext, ordinals: Iterable[int]) -> list[SubtotalCommitted]:
    """Return the committed subtotals with `ordinals`."""
    indexes = map(context.state.subtotal_indexes.__getitem__, ordinals)
    return list(filter(None, map(context.read_subtotal_entry, indexes)))


def find_segment(context: NodeContext, ledger_index: int) -> tuple[SegmentEncoded, int] | None:
    """Return the segment of the subtotal at `ledger_index`, and the subtotal's offset in it."""
    ordinal = bisect_left(context.state.subtotal_indexes, ledger_index)
    if (segment_index := context.state.segments.find_ledger_index(ordinal)) is None:
        return None
    segment = read_segment_entry(context, segment_index)
    return segment, ordinal - segment.first_ordinal
