"""Messages to and from the holders of evidence."""

from ruvera.serialization import Bytes32, Record, Signature


class StoreEvidence(Record, frozen=True, tag="store_evidence"):
    """Asks a holder to store one or both parts of a cluster's evidence."""

    cluster_id: Bytes32
    draft: bytes | None
    completion: bytes | None
    should_attest: bool


class EvidenceStored(Record, frozen=True, tag="evidence_stored"):
    """Acknowledges the fsync of the draft, and of the completion too if `is_complete`."""

    cluster_id: Bytes32
    is_complete: bool
    attestation: Signature | None


class EvidenceRequest(Record, frozen=True, tag="evidence_request"):
    """Asks for the stored evidence of a cluster."""

    cluster_id: Bytes32


class EvidenceResponse(Record, frozen=True, tag="evidence_response"):
    """The parts of a cluster's evidence that the sender has."""

    cluster_id: Bytes32
    draft: bytes | None
    completion: bytes | None
