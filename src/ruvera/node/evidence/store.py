"""A holder's copies of cluster evidence: it stores, attests and serves them."""

from dataclasses import dataclass

from ruvera.election.entries import (
    ClusterAborted,
    Entry,
    Subtotal,
    SubtotalCommitted,
    Verdict,
    compute_subtotal_digest,
)
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.messages import (
    EvidenceRequest,
    EvidenceResponse,
    EvidenceStored,
    StoreEvidence,
)
from ruvera.protocol.evidence import VerifiedDraft, verify_draft
from ruvera.runtime import DeleteRange, Put, Storage, Table

DRAFT_SUFFIX = b"/1"
COMPLETION_SUFFIX = b"/2"
MAX_PENDING_DRAFT_COUNT = 1024


def read_evidence(storage: Storage, cluster_id: bytes) -> EvidenceResponse:
    """Return the stored parts of the evidence of `cluster_id`."""
    draft = storage.get(Table.EVIDENCE, cluster_id + DRAFT_SUFFIX)
    completion = storage.get(Table.EVIDENCE, cluster_id + COMPLETION_SUFFIX)
    return EvidenceResponse(cluster_id, draft, completion)


def build_evidence_writes(
    cluster_id: bytes, draft: bytes | None, completion: bytes | None
) -> list[Put]:
    """Return the operations that store the given parts."""
    parts = ((DRAFT_SUFFIX, draft), (COMPLETION_SUFFIX, completion))
    return [Put(Table.EVIDENCE, cluster_id + suffix, part) for suffix, part in parts if part]


def verify_cluster_draft(context: NodeContext, cluster_id: bytes, data: bytes) -> VerifiedDraft:
    """Verify that `data` is a valid draft of `cluster_id`."""
    election_key = context.state.election_key
    if election_key is None:
        raise VerificationError("a draft arrived before the election key")
    draft = verify_draft(context.manifest, election_key, data, context.roll, context.verified_joins)
    if draft.cluster.cluster_id != cluster_id:
        raise VerificationError(f"the draft is not for cluster {cluster_id.hex()}")
    return draft


def attest_subtotal(context: NodeContext, subtotal: Subtotal) -> bytes:
    """Return this server's signature on a `subtotal` that it derived from verified evidence."""
    digest = compute_subtotal_digest(context.manifest.digest, subtotal)
    return context.identity.signing_key.sign(digest)


@dataclass(slots=True)
class PendingDraft:
    """The draft of an open cluster and its latest completion, each verified at most once."""

    data: bytes
    verified: VerifiedDraft | None = None
    attested_completion: bytes | None = None
    attestation: bytes | None = None


class EvidenceStore:
    """Acknowledges evidence only after fsync."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._pending: dict[bytes, PendingDraft] = {}
        context.runtime.subscribe(StoreEvidence, self._handle_store)
        context.runtime.subscribe(EvidenceRequest, self._handle_request)
        context.machine.subscribe(self._handle_entry)

    def _handle_store(self, sender: int, message: StoreEvidence) -> None:
        context, cluster_id = self._context, message.cluster_id
        if not context.replica.is_ready or context.state.get_cluster_end_index(cluster_id):
            return
        if message.draft is not None and cluster_id not in self._pending:
            if len(self._pending) >= MAX_PENDING_DRAFT_COUNT:
                del self._pending[next(iter(self._pending))]
            self._pending[cluster_id] = PendingDraft(message.draft)
        draft = self._pending.get(cluster_id)
        if draft is None or message.draft not in (None, draft.data):
            return
        attestation = None
        if message.should_attest:
            draft.verified = draft.verified or verify_cluster_draft(context, cluster_id, draft.data)
            if message.completion is not None:
                if message.completion != draft.attested_completion:
                    subtotal = draft.verified.verify_completion(message.completion)
                    draft.attestation = attest_subtotal(context, subtotal)
                    draft.attested_completion = message.completion
                attestation = draft.attestation
        reply = EvidenceStored(cluster_id, message.completion is not None, attestation)
        context.storage.write(
            build_evidence_writes(cluster_id, message.draft, message.completion),
            lambda: context.runtime.send(sender, reply),
        )

    def _handle_request(self, sender: int, message: EvidenceRequest) -> None:
        self._context.runtime.send(sender, read_evidence(self._context.storage, message.cluster_id))

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if not self._pending or not verdict.is_accepted:
            return
        if isinstance(entry, SubtotalCommitted):
            self._pending.pop(entry.subtotal.cluster_id, None)
        elif isinstance(entry, ClusterAborted) and entry.cluster_id in self._pending:
            del self._pending[entry.cluster_id]
            keys = (entry.cluster_id + DRAFT_SUFFIX, entry.cluster_id + COMPLETION_SUFFIX)
            self._context.storage.write([DeleteRange(Table.EVIDENCE, *keys)])
