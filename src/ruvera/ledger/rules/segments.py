"""The rule for the erasure coding of evidence."""

from ruvera.election.entries import Rejection, Verdict
from ruvera.election.segment_entries import SegmentEncoded
from ruvera.ledger.rules.indexes import verify_indexes
from ruvera.ledger.state import ElectionState


def judge_segment_encoded(state: ElectionState, entry: SegmentEncoded) -> Verdict:
    """Accept a segment of a gap, or a replacement in a run, if a quorum stores its fragments."""
    manifest = state.manifest
    if entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PREFIX)
    if not (
        state.segments.is_within_run(entry.ordinals)
        if entry.is_replacement
        else state.segments.is_within_gap(entry.ordinals, len(state.subtotal_indexes))
    ):
        return Verdict(Rejection.DUPLICATE)
    verify_indexes(entry.absent_servers, manifest.server_count)
    if manifest.server_count - len(entry.absent_servers) < manifest.quorum:
        return Verdict(Rejection.NO_QUORUM)
    return Verdict()
