"""Reads the evidence that a server and a mirror send each other."""

from collections.abc import Iterable

from ruvera.api.mirror_messages import (
    EVIDENCE_BATCH_BYTES,
    MAX_EVIDENCE_BATCH_COUNT,
    ClusterEvidence,
)
from ruvera.election.entries import SubtotalCommitted
from ruvera.protocol.evidence_table import read_evidence_parts
from ruvera.runtime import Storage


def read_cluster_evidence(
    storage: Storage, cluster_id: bytes, *digests: bytes | None
) -> ClusterEvidence | None:
    """Return the stored draft and completion that have `digests`, if both exist."""
    draft, completion = read_evidence_parts(storage, cluster_id, *digests)
    return ClusterEvidence(cluster_id, draft, completion) if draft and completion else None


def read_subtotal_evidence(storage: Storage, entry: SubtotalCommitted) -> ClusterEvidence | None:
    """Return the stored evidence that `entry` commits to, if it is complete."""
    digests = (entry.subtotal.draft_digest, entry.completion_digest)
    return read_cluster_evidence(storage, entry.subtotal.cluster_id, *digests)


def collect_batch(items: Iterable[ClusterEvidence | None]) -> tuple[ClusterEvidence, ...]:
    """Return the leading `items` that are not None, and consume no more than one batch."""
    batch, byte_count = [], 0
    for item in filter(None, items):
        batch.append(item)
        byte_count += len(item.draft) + len(item.completion)
        if byte_count >= EVIDENCE_BATCH_BYTES or len(batch) == MAX_EVIDENCE_BATCH_COUNT:
            break
    return tuple(batch)
