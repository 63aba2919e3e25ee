"""What `ruvera export --data` needs to know about an earlier release's data directory."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path

from ruvera.archive.entries import SubtotalCommitted, decode_entry
from ruvera.archive.evidence import verify_confirmed_set, verify_evidence_digests
from ruvera.archive.receipt import Checkpoint
from ruvera.archive.replay import RecordReplay
from ruvera.archive.result import StoredResult, build_stored_result
from ruvera.audit.record_reader import open_record_files
from ruvera.audit.stored_ledger import StoredProofs
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.runtime import Storage, Table
from ruvera.serialization import Bytes32, Decoder, Index, Record, Term, encode


class _StoredLock(Record, frozen=True):
    # The term, the size, the root and the certificate.
    lock: tuple[Term, Index, Bytes32, Checkpoint | None]
    replaced_records: tuple[LogRecord, ...] = ()


# A server stores one completion for each draft of a cluster.
_MAX_COMPLETION_COUNT = 8
_CHECKPOINT_DECODER = Decoder[Checkpoint](Checkpoint, "checkpoint")
_LOCK_DECODER = Decoder[_StoredLock](_StoredLock, "lock")


class _ArchivedStore(LedgerStore):
    def read_proofs(self) -> StoredProofs:
        keys = (b"ledger/checkpoint/" + number.to_bytes(8) for number in count())
        checkpoints = list(takewhile(bool, map(self._read_checkpoint_row, keys)))
        checkpoints.append(self._read_checkpoint_row(b"ledger/latest-checkpoint"))
        stored = self._read_row(_LOCK_DECODER, b"ledger/lock", "the lock")
        if stored is None:
            return StoredProofs(checkpoints)
        _, size, _, certificate = stored.lock
        return StoredProofs([*checkpoints, certificate], size, stored.replaced_records)

    def _read_checkpoint_row(self, key: bytes) -> Checkpoint | None:
        return self._read_row(_CHECKPOINT_DECODER, key, "a checkpoint")


def read_stored_proofs(storage: Storage) -> StoredProofs:
    """Return the certificates and the locked entries in `storage`."""
    return _ArchivedStore(storage).read_proofs()


def find_evidence(
    manifest: Manifest, storages: Sequence[Storage], payload: bytes
) -> tuple[bytes, bytes] | None:
    """Return the cluster ID and the evidence, empty if missing, if `payload` is a subtotal."""
    entry = decode_entry(payload)
    if not isinstance(entry, SubtotalCommitted):
        return None
    cluster_id = entry.subtotal.cluster_id
    for evidence in _list_candidates(storages, entry):
        with suppress(VerificationError):
            verify_evidence_digests(entry, evidence)
            if entry.completion_digest is None:  # The completion may be that of another draft.
                verify_confirmed_set(manifest, evidence)
            return cluster_id, evidence
    return cluster_id, b""


def compute_result(record_directory: Path) -> StoredResult | None:
    """Replay the ledger in `record_directory`, and return its result if it has one."""
    with open_record_files(record_directory) as files:
        replay = RecordReplay(files, None)
        for _ in replay.replay_entries():
            pass
    counts, member_count = replay.state.counts, replay.state.amendments.member_count
    return None if counts is None else build_stored_result(replay.manifest, counts, member_count)


def _list_candidates(storages: Sequence[Storage], entry: SubtotalCommitted) -> Iterator[bytes]:
    """Yield stored evidence of `entry`. Before release 0.3.0, a part's key had no digest."""
    subtotal = entry.subtotal
    draft_key, completion_key = subtotal.cluster_id + b"/1", subtotal.cluster_id + b"/2"
    for storage in storages:
        draft = storage.get(Table.EVIDENCE, draft_key + subtotal.draft_digest)
        draft = draft or storage.get(Table.EVIDENCE, draft_key)
        if draft is None:
            continue
        if completion := storage.get(
            Table.EVIDENCE, completion_key + (entry.completion_digest or b"")
        ):
            yield encode((draft, completion))
        for key, completion in storage.scan(Table.EVIDENCE, completion_key, _MAX_COMPLETION_COUNT):
            if key.startswith(completion_key):
                yield encode((draft, completion))
