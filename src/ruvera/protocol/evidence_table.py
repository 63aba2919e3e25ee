"""The layout of the evidence table of a server or a mirror.

A part's key is the cluster ID, a suffix for its kind, and its digest, so no write can replace a
part with other content.
"""

from ruvera.election.entries import compute_completion_digest
from ruvera.protocol.evidence import compute_draft_digest
from ruvera.runtime import Put, Storage, Table

DRAFT_SUFFIX = b"/1"
COMPLETION_SUFFIX = b"/2"


def read_evidence_parts(
    storage: Storage,
    cluster_id: bytes,
    draft_digest: bytes | None = None,
    completion_digest: bytes | None = None,
) -> tuple[bytes | None, bytes | None]:
    """Return the draft and the completion of `cluster_id`. A digest of None matches any part."""
    return (
        _read_part(storage, cluster_id + DRAFT_SUFFIX, draft_digest),
        _read_part(storage, cluster_id + COMPLETION_SUFFIX, completion_digest),
    )


def build_evidence_writes(cluster_id: bytes, draft: bytes, completion: bytes | None) -> list[Put]:
    """Return the operations that store the given parts."""
    parts = {DRAFT_SUFFIX + compute_draft_digest(draft): draft}
    if completion is not None:
        parts[COMPLETION_SUFFIX + compute_completion_digest(completion)] = completion
    return [Put(Table.EVIDENCE, cluster_id + suffix, part) for suffix, part in parts.items()]


def _read_part(storage: Storage, prefix: bytes, digest: bytes | None) -> bytes | None:
    if digest is not None:
        return storage.get(Table.EVIDENCE, prefix + digest)
    rows = storage.scan(Table.EVIDENCE, prefix, 1)
    return next((value for key, value in rows if key.startswith(prefix)), None)
