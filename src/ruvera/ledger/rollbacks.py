"""Decides whether a checkpoint proves that the ledger has lost committed entries.

No commit contradicts a healthy ledger, however a report races with it: the report contains the
checkpoint's root, so it can only follow the entries under that root. A recovery may drop commits
on purpose, so it retires the recovery digests that it knows. See docs/ledger.md#rollbacks.
"""

from collections.abc import Callable

from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.ledger.state import ElectionState

# Returns the Merkle root of the first `size` entries of a state's ledger.
RootSource = Callable[[int], bytes]


def find_closed_root(state: ElectionState, size: int, get_root: RootSource) -> bytes:
    """Return the root up to the close or the cancellation, if the first `size` entries have one.

    No later entry holds a ballot, so two ledgers with this root have the same receipts.
    """
    index = state.closed_index
    return get_root(index + 1) if index is not None and index < size else b""


def classify_checkpoint(
    state: ElectionState, checkpoint: Checkpoint, get_root: RootSource
) -> CheckpointStatus:
    """Compare `checkpoint` with the ledger of `state`, without verifying its signatures.

    A checkpoint beyond `state.size` is CONTRADICTING, so a caller that may lag must catch up.
    `next_root` is only prepared, and a healthy ledger may replace it.
    """
    if checkpoint.size <= state.size and get_root(checkpoint.size) == checkpoint.root:
        return CheckpointStatus.INCLUDED
    if checkpoint.recovery_digest in state.retired_digests:
        return CheckpointStatus.RETIRED
    if checkpoint.recovery_digest in state.reported_digests:
        return CheckpointStatus.REPORTED
    return CheckpointStatus.CONTRADICTING
