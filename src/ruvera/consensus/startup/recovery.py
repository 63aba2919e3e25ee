"""An operator's consent to resume the ledger without the quorum of a cold start."""

from typing import NamedTuple

from msgspec.structs import replace

from ruvera.consensus.errors import CorruptLedgerError
from ruvera.consensus.log import Log, StateMachine
from ruvera.consensus.store import KeptBranch, LedgerStore
from ruvera.election.checkpoint import is_valid_checkpoint
from ruvera.election.manifest import Manifest
from ruvera.runtime import Storage


class LogSummary(NamedTuple):
    """The position of a stored log, and how much of it a stored checkpoint covers."""

    last_term: int
    size: int
    committed_size: int


def verify_stored_log(storage: Storage, manifest: Manifest, machine: StateMachine) -> LogSummary:
    """Check the rows, the checkpoints and every later verdict, or raise CorruptLedgerError."""
    store = LedgerStore(storage)
    store.read_metadata(manifest)
    log = Log(manifest, store, machine)
    while not log.replay_slice():
        pass
    if log.checkpoint is not None and not is_valid_checkpoint(manifest, log.checkpoint):
        raise CorruptLedgerError(f"no quorum signed its checkpoint of size {log.committed_size}")
    machine.truncate(log.committed_size)
    records = log.read_records(log.committed_size, log.size)
    for index, record in enumerate(records, log.committed_size):
        if machine.append(record.payload, None, False, log.get_root) != record.verdict:
            raise CorruptLedgerError(f"the verdict of entry {index} violates the rules")
    return LogSummary(log.get_last_term(log.size), log.size, log.committed_size)


def record_recovery_consent(
    storage: Storage,
    manifest: Manifest,
    may_discard_commits: bool = False,
    are_trustees_waived: bool = False,
    kept_root: bytes | None = None,
) -> None:
    """Let the server of `storage`, which must be stopped, vote in a recovery until it rejoins."""
    store = LedgerStore(storage)
    store.write_metadata(replace(store.read_metadata(manifest), has_recovery_consent=True))
    store.write_discard_consent(may_discard_commits)
    store.write_trustee_waiver(are_trustees_waived)
    if kept_root is not None:
        store.write_missing_commit(None)  # A holder that still runs offers it again.
    stored = store.read_kept_branch()
    if (stored and stored.root) != kept_root:
        store.write_kept_branch(None if kept_root is None else KeptBranch(kept_root))
    store.flush_writes()
