"""The MessagePack bodies of the routes under /v1/mirror; see docs/http-api.md."""

from typing import Annotated

from msgspec import Meta

from ruvera.consensus.messages import CopySummary
from ruvera.consensus.mirror_slices import LedgerSlice
from ruvera.consensus.startup.trustee_offers import TrusteeSignature
from ruvera.serialization import Bytes32, Index, Record

LEDGER_PATH = "/v1/mirror/ledger"
EVIDENCE_PATH = "/v1/mirror/evidence"
DEMAND_PATH = "/v1/mirror/demand"
UPLOAD_PATH = "/v1/mirror/upload"

# A batch of evidence ends with the item that reaches this size.
EVIDENCE_BATCH_BYTES = 2**20
# A full batch, and the largest item.
MAX_BODY_BYTES = 6 * 2**20
MAX_EVIDENCE_BATCH_COUNT = 40
MAX_DEMANDED_CLUSTER_COUNT = 256
# Shorter than a client's delay before it asks another server too.
LEDGER_POLL_TIMEOUT_S = 0.5


class ClusterEvidence(Record, frozen=True):
    """Both parts of one cluster's evidence. Their digests in the ledger authenticate them."""

    cluster_id: Bytes32
    draft: bytes
    completion: bytes


EvidenceBatch = Annotated[tuple[ClusterEvidence, ...], Meta(max_length=MAX_EVIDENCE_BATCH_COUNT)]


class MirrorDemand(Record, frozen=True):
    """What a server needs: a mirror's checkpoint, entries from `first_index` on, and evidence.

    A trustee signs its checkpoint together with `nonce`, unless that is empty.
    """

    needs_checkpoint: bool
    first_index: Index | None
    cluster_ids: Annotated[tuple[Bytes32, ...], Meta(max_length=MAX_DEMANDED_CLUSTER_COUNT)]
    nonce: bytes = b""


class MirrorUpload(Record, frozen=True):
    """Answers a MirrorDemand. `ledger_slice` is None only if the mirror has no commit.

    `token` is a secret of one mirror and one server, so that nobody ends the wait for that mirror.
    """

    token: Bytes32
    ledger_slice: LedgerSlice | None
    evidence: EvidenceBatch = ()
    trustee_signature: TrusteeSignature | None = None
    summary: CopySummary = CopySummary()
