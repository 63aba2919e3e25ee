"""This server's own copies of evidence."""

from ruvera.node.evidence.messages import EvidenceResponse
from ruvera.protocol.evidence_table import read_evidence_parts
from ruvera.runtime import Storage


def read_evidence(storage: Storage, cluster_id: bytes, *digests: bytes | None) -> EvidenceResponse:
    """Return the stored parts of `cluster_id` with the draft's and the completion's `digests`."""
    return EvidenceResponse(cluster_id, *read_evidence_parts(storage, cluster_id, *digests))
