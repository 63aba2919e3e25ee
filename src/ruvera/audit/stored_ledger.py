"""Reads the ledger's certificates and the evidence from a stopped server's storage."""

from collections.abc import Sequence
from itertools import count, takewhile
from pathlib import Path
from typing import Any, NamedTuple

from ruvera.audit.record_reader import open_record
from ruvera.audit.stored_fragments import find_coded_evidence
from ruvera.audit.verify import build_ledger_result, replay_ledger
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore
from ruvera.election.entries import SubtotalCommitted, try_decode_entry
from ruvera.election.manifest import Manifest
from ruvera.election.result import ElectionResult
from ruvera.protocol.evidence import encode_evidence, has_committed_digests
from ruvera.protocol.evidence_table import read_evidence_parts
from ruvera.runtime import Storage


class StoredProofs(NamedTuple):
    """Unverified `checkpoints` of any format, or None for a missing one.

    The server has locked `lock_size` entries. Its log no longer has the last of them, which are
    `replaced_records`.
    """

    checkpoints: Sequence[Any]
    lock_size: int = 0
    replaced_records: Sequence[LogRecord] = ()


def read_stored_proofs(storage: Storage) -> StoredProofs:
    """Return the certificates and the locked entries in `storage`."""
    store = LedgerStore(storage)
    checkpoints = [
        *takewhile(bool, map(store.read_checkpoint, count())),
        store.read_latest_checkpoint(),
    ]
    if (stored := store.read_lock()) is None:
        return StoredProofs(checkpoints)
    return StoredProofs(
        [*checkpoints, stored.lock.certificate], stored.lock.size, stored.replaced_records
    )


def find_evidence(
    manifest: Manifest, storages: Sequence[Storage], payload: bytes
) -> tuple[bytes, bytes] | None:
    """Return the cluster ID and the evidence, empty if missing, if `payload` is a subtotal."""
    entry = try_decode_entry(payload)
    if not isinstance(entry, SubtotalCommitted):
        return None
    cluster_id = entry.subtotal.cluster_id
    for storage in storages:
        digests = (entry.subtotal.draft_digest, entry.completion_digest)
        draft, completion = read_evidence_parts(storage, cluster_id, *digests)
        if draft and completion and has_committed_digests(entry, draft, completion):
            return cluster_id, encode_evidence(draft, completion)
    parts = find_coded_evidence(manifest, tuple(storages), entry)
    return cluster_id, encode_evidence(parts.draft, parts.completion) if parts else b""


def compute_result(record_directory: Path) -> ElectionResult | None:
    """Replay the ledger in `record_directory`, and return its result if it has one."""
    with open_record(record_directory) as reader:
        return build_ledger_result(replay_ledger(reader, None).state)
