"""Compares a saved checkpoint with a whole ledger, which needs no quorum of running servers."""

from ruvera.audit.ledger_replay import LedgerReplay
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus, verify_checkpoint
from ruvera.election.record import SAVED_CHECKPOINT_FILE
from ruvera.errors import VerificationError
from ruvera.ledger.rollbacks import RootSource, classify_checkpoint, find_closed_root
from ruvera.ledger.state import ElectionState


def compare_checkpoint(
    state: ElectionState, checkpoint: Checkpoint, get_root: RootSource, closed_root: bytes = b""
) -> CheckpointStatus | None:
    """Like `classify_checkpoint`, but return None if the ledger may only be a prefix of it.

    Such a ledger counts as INCLUDED if it has the checkpoint's `closed_root`, and so its ballots.
    """
    status = classify_checkpoint(state, checkpoint, get_root)
    is_unknown = status is CheckpointStatus.CONTRADICTING and checkpoint.size > state.size
    if is_unknown and closed_root and closed_root == find_closed_root(state, state.size, get_root):
        return CheckpointStatus.INCLUDED
    return None if is_unknown else status


def find_unmatched_checkpoint(replay: LedgerReplay) -> Checkpoint | None:
    """Return the record's saved checkpoint, unless the finished `replay` accounts for it.

    A retired digest does not: the exporter may have found a branch that began after the recovery.
    """
    if (checkpoint := replay.saved_checkpoint) is None:
        return None
    try:
        verify_checkpoint(replay.state.manifest, checkpoint)
    except VerificationError as error:
        raise VerificationError(f"{SAVED_CHECKPOINT_FILE} is invalid: {error}") from error
    status = classify_checkpoint(replay.state, checkpoint, replay.tree.get_root)
    is_matched = status in (CheckpointStatus.INCLUDED, CheckpointStatus.REPORTED)
    return None if is_matched else checkpoint
