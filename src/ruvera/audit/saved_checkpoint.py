"""Compares a saved checkpoint with a whole ledger, which needs no quorum of running servers."""

from contextlib import closing
from pathlib import Path
from tempfile import gettempdir

from ruvera.audit.ledger_replay import LedgerReplay
from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.client.api import ApiClient
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus, verify_checkpoint
from ruvera.election.manifest import Manifest
from ruvera.election.record import SAVED_CHECKPOINT_FILE
from ruvera.errors import VerificationError
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.rollbacks import RootSource, classify_checkpoint
from ruvera.ledger.state import ElectionState


def compare_checkpoint(
    state: ElectionState, checkpoint: Checkpoint, get_root: RootSource
) -> CheckpointStatus | None:
    """Like `classify_checkpoint`, but return None if the ledger may only be a prefix of it."""
    status = classify_checkpoint(state, checkpoint, get_root)
    is_unknown = status is CheckpointStatus.CONTRADICTING and checkpoint.size > state.size
    return None if is_unknown else status


async def compare_with_servers(manifest: Manifest, saved: Checkpoint) -> CheckpointStatus | None:
    """Download the servers' ledger, and return `compare_checkpoint` for it."""
    with closing(LedgerSpool(Path(gettempdir()))) as spool:
        async with ApiClient(manifest) as api:
            latest = await api.get_checkpoint()
            if (latest.size, latest.root) == (saved.size, saved.root):
                return CheckpointStatus.INCLUDED
            async for entry in api.iterate_ledger():
                spool.append_entry(entry.payload, entry.verdict)
                if spool.size >= latest.size:
                    break
        if not spool.has_prefix(latest.size, latest.root):
            raise VerificationError("the downloaded ledger does not match its checkpoint")
        machine = ElectionMachine(manifest)
        for size, (payload, verdict) in enumerate(spool.iterate_entries(0, latest.size), 1):
            machine.append(payload, verdict)
            machine.commit(size)
        return compare_checkpoint(machine.committed, saved, spool.tree.get_root)


def find_unmatched_checkpoint(replay: LedgerReplay) -> Checkpoint | None:
    """Return the record's saved checkpoint, unless the finished `replay` accounts for it."""
    if (checkpoint := replay.saved_checkpoint) is None:
        return None
    try:
        verify_checkpoint(replay.state.manifest, checkpoint)
    except VerificationError as error:
        raise VerificationError(f"{SAVED_CHECKPOINT_FILE} is invalid: {error}") from error
    status = classify_checkpoint(replay.state, checkpoint, replay.tree.get_root)
    return checkpoint if status is CheckpointStatus.CONTRADICTING else None
