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
    """Return no bytes unless the first `size` entries have the close or the cancellation.

    Otherwise return the root up to it, or up to their last recovery or rollback report if that is
    later. So two ledgers with this root have the same receipts, and show the same losses.
    """
    if state.closed_index is None or state.closed_index >= size:
        return b""
    indexes = [item.ledger_index for item in state.rollbacks]
    indexes += [item.ledger_index for item in state.recoveries]
    return get_root(max([state.closed_index, *(index for index in indexes if index < size)]) + 1)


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
