"""Messages to and from the holders of evidence."""

from ruvera.election.entries import SubtotalCommitted
from ruvera.serialization import Bytes32, Index, Record, Signature


class StoreEvidence(Record, frozen=True, tag="store_evidence"):
    """Asks a holder to store evidence. Without `draft`, the sender's previous one applies.

    An attester also sends an AttestationCopy to `submitter`.
    """

    cluster_id: Bytes32
    draft: bytes | None
    completion: bytes | None
    should_attest: bool
    submitter: Index | None = None


class EvidenceStored(Record, frozen=True, tag="evidence_stored"):
    """Acknowledges the fsync of the parts with these digests. `permit` is for the draft's set."""

    cluster_id: Bytes32
    draft_digest: Bytes32
    completion_digest: Bytes32 | None
    attestation: Signature | None
    permit: Signature | None = None

    @property
    def is_complete(self) -> bool:
        """Whether the sender has stored both parts."""
        return self.completion_digest is not None


class AttestationCopy(Record, frozen=True, tag="attestation_copy"):
    """An attestation of durable evidence. The coordinator adds `entry` for the submitter."""

    cluster_id: Bytes32
    attestation: Signature
    entry: SubtotalCommitted | None = None


class EvidenceRequest(Record, frozen=True, tag="evidence_request"):
    """Asks for the stored parts with these digests. None matches any part."""

    cluster_id: Bytes32
    draft_digest: Bytes32 | None = None
    completion_digest: Bytes32 | None = None


class EvidenceResponse(Record, frozen=True, tag="evidence_response"):
    """The requested parts that the sender has."""

    cluster_id: Bytes32
    draft: bytes | None
    completion: bytes | None

    @property
    def is_complete(self) -> bool:
        """Whether both parts are present."""
        return self.draft is not None and self.completion is not None


class EvidenceMissing(Record, frozen=True, tag="evidence_missing"):
    """A server's message to itself: it may lack evidence that it was asked for or must hold."""

    cluster_id: Bytes32
