"""A holder's side of evidence storage: it verifies, stores and attests what a coordinator sends."""

import logging
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial

from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    ClusterSetFixed,
    Entry,
    Subtotal,
    SubtotalCommitted,
    Verdict,
    compute_completion_digest,
    compute_subtotal_digest,
)
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.copies import read_evidence
from ruvera.node.evidence.draft_verifier import create_draft_job, verify_draft_currency
from ruvera.node.evidence.messages import (
    AttestationCopy,
    EvidenceMissing,
    EvidenceRequest,
    EvidenceStored,
    StoreEvidence,
)
from ruvera.node.evidence.permits import sign_release_permit
from ruvera.protocol.evidence import VerifiedDraft, compute_draft_digest
from ruvera.protocol.evidence_table import build_evidence_writes
from ruvera.protocol.sizes import compute_max_roster_bytes
from ruvera.runtime import DeleteRange, Put, Table

logger = logging.getLogger(__name__)

# Both limits apply to each sender, so a malicious one exhausts only its own.
MAX_OPEN_DRAFT_COUNT = 128  # Of the largest size.
MAX_DEFERRED_MESSAGE_COUNT = 16
MAX_WAITING_MESSAGE_COUNT = 4  # For each cluster. A retry repeats all parts.
PART_OVERHEAD_BYTES = 1024


def verify_cluster_draft(context: NodeContext, cluster_id: bytes, data: bytes) -> VerifiedDraft:
    """Verify that `data` is a valid draft of `cluster_id`."""
    draft = create_draft_job(context, cluster_id, data)()
    verify_draft_currency(context, cluster_id, draft)
    return draft


def get_prefix_digest(context: NodeContext, subtotal: Subtotal) -> bytes:
    """Return the digest of the ledger prefix that fixes the keys of the voters of `subtotal`."""
    cluster = context.state.open_clusters.get(subtotal.cluster_id)
    if cluster is None or not set(cluster.reserved_voters).issuperset(subtotal.voter_indexes):
        raise VerificationError(f"cluster {subtotal.cluster_id.hex()} does not reserve its set")
    return cluster.prefix_digest


def attest_subtotal(context: NodeContext, subtotal: Subtotal, completion_digest: bytes) -> bytes:
    """Return this server's signature on a `subtotal` that it derived from verified evidence."""
    if not context.may_count_ballots:
        raise VerificationError("no subtotal is attested until the officer confirms the recovery")
    digests = (completion_digest, get_prefix_digest(context, subtotal))
    digest = compute_subtotal_digest(context.manifest.digest, subtotal, *digests)
    return context.identity.signing_key.sign(digest)


@contextmanager
def _log_dropped_evidence(sender: int) -> Iterator[None]:
    try:
        yield
    except VerificationError as error:
        logger.warning("dropped evidence from server %d: %s", sender, error)


@dataclass(slots=True)
class _Draft:
    """A received draft. It and each completion are verified at most once."""

    data: bytes
    verified: VerifiedDraft | None = None
    attestations: dict[bytes, bytes] = field(default_factory=dict)


@dataclass(slots=True)
class _Upload:
    """One coordinator's latest draft of an open cluster, and the size of each key that it wrote."""

    draft: _Draft
    sizes: dict[bytes, int] = field(default_factory=dict)


class EvidenceStore:
    """Accepts evidence only from a cluster's coordinator, and acknowledges it only after fsync."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._max_part_bytes = compute_max_roster_bytes(context.manifest)
        self._uploads: dict[bytes, dict[int, _Upload]] = {}
        self._open_bytes: Counter[int] = Counter()
        self._deferred: dict[int, deque[StoreEvidence]] = defaultdict(
            lambda: deque(maxlen=MAX_DEFERRED_MESSAGE_COUNT)
        )
        # By sender and cluster ID, while a job runs: the messages that follow the job's message.
        self._waiting: dict[tuple[int, bytes], deque[StoreEvidence]] = {}
        context.runtime.subscribe(StoreEvidence, self._handle_store)
        context.runtime.subscribe(EvidenceRequest, self._handle_request)
        context.machine.subscribe_openings(self._retry_deferred)
        context.machine.subscribe_subtotals(self._handle_subtotals)
        context.machine.subscribe(
            self._handle_entry, ClusterAborted, ClusterReassigned, ClusterSetFixed
        )
        self._awaiting_set: dict[bytes, tuple[int, StoreEvidence]] = {}

    def find_verified_draft(self, cluster_id: bytes, data: bytes) -> VerifiedDraft | None:
        """Return the draft `data` if this server has verified it for a coordinator of the cluster.

        Raise VerificationError if its members' keys no longer hold.
        """
        for upload in self._uploads.get(cluster_id, {}).values():
            if upload.draft.verified is not None and upload.draft.data == data:
                verify_draft_currency(self._context, cluster_id, upload.draft.verified)
                return upload.draft.verified
        return None

    def _handle_store(
        self, sender: int, message: StoreEvidence, draft: _Draft | None = None
    ) -> None:
        """Store and answer `message`. After each job it is handled again, with its `draft`."""
        context, cluster_id = self._context, message.cluster_id
        if max(len(message.draft or b""), len(message.completion or b"")) > self._max_part_bytes:
            raise VerificationError(f"a part of the evidence exceeds {self._max_part_bytes} bytes")
        if not context.replica.is_ready or context.state.get_cluster_end_index(cluster_id):
            return
        cluster = context.state.open_clusters.get(cluster_id)
        if cluster is None or cluster.coordinator != sender:
            # The entry that appoints `sender` may not have reached this server yet.
            self._deferred[sender].append(message)
            return
        if (waiting := self._waiting.get((sender, cluster_id))) is not None:
            waiting.append(message)
            return
        upload = self._uploads.get(cluster_id, {}).get(sender)
        if draft is None:
            if upload is not None and message.draft in (None, upload.draft.data):
                draft = upload.draft
            elif message.draft is not None:
                draft = _Draft(message.draft, self.find_verified_draft(cluster_id, message.draft))
            else:
                return
        if job := self._create_job(draft, message):
            self._waiting[sender, cluster_id] = deque(maxlen=MAX_WAITING_MESSAGE_COUNT)
            context.runtime.run_job(job, partial(self._handle_result, sender, message, draft))
            return
        if not cluster.fixed_voters:
            self._awaiting_set[cluster_id] = sender, message
        reply = self._build_reply(draft, message)
        writes = self._record_upload(sender, message, draft, upload)
        submitter = message.submitter if message.submitter in cluster.holders else None
        context.storage.write(writes, partial(self._send_reply, sender, reply, submitter))

    def _create_job(
        self, draft: _Draft, message: StoreEvidence
    ) -> Callable[[], VerifiedDraft | Subtotal] | None:
        """Return the next verification that the reply to `message` needs, if any."""
        if draft.verified is None:
            if not message.should_attest:
                return None
            return create_draft_job(self._context, message.cluster_id, draft.data)
        completion = message.completion
        if completion is None or compute_completion_digest(completion) in draft.attestations:
            return None
        return partial(draft.verified.verify_completion, completion)

    def _handle_result(
        self,
        sender: int,
        message: StoreEvidence,
        draft: _Draft,
        result: VerifiedDraft | Subtotal | VerificationError,
    ) -> None:
        context, cluster_id = self._context, message.cluster_id
        waiting = self._waiting.pop((sender, cluster_id))
        if not context.replica.is_ready or context.state.get_cluster_end_index(cluster_id):
            return
        with _log_dropped_evidence(sender):
            if isinstance(result, VerificationError):
                raise result
            if isinstance(result, VerifiedDraft):
                verify_draft_currency(context, cluster_id, result)
                draft.verified = result
            else:
                digest = compute_completion_digest(message.completion or b"")
                draft.attestations = {digest: attest_subtotal(context, result, digest)}
            self._handle_store(sender, message, draft)
        for later_message in waiting:
            self._handle_deferred(sender, later_message)

    def _send_reply(self, coordinator: int, reply: EvidenceStored, submitter: int | None) -> None:
        runtime = self._context.runtime
        if submitter is not None and reply.attestation is not None:
            runtime.send(submitter, AttestationCopy(reply.cluster_id, reply.attestation))
        runtime.send(coordinator, reply)

    def _build_reply(self, draft: _Draft, message: StoreEvidence) -> EvidenceStored:
        """Return the acknowledgement of `message`, or raise VerificationError."""
        context, cluster_id = self._context, message.cluster_id
        draft_digest = compute_draft_digest(draft.data)
        if message.completion is None:
            permit = sign_release_permit(context, cluster_id, draft.data)
            return EvidenceStored(cluster_id, draft_digest, None, None, permit)
        digest = compute_completion_digest(message.completion)
        return EvidenceStored(cluster_id, draft_digest, digest, draft.attestations.get(digest))

    def _record_upload(
        self, sender: int, message: StoreEvidence, draft: _Draft, upload: _Upload | None
    ) -> list[Put]:
        """Return the writes that `sender` has not caused yet, and count them toward its limit."""
        upload = upload or _Upload(draft)
        writes = build_evidence_writes(message.cluster_id, draft.data, message.completion)
        writes = [item for item in writes if item.key not in upload.sizes]
        sizes = {item.key: len(item.value) + PART_OVERHEAD_BYTES for item in writes}
        open_bytes = self._open_bytes[sender] + sum(sizes.values())
        if open_bytes > (max_bytes := MAX_OPEN_DRAFT_COUNT * self._max_part_bytes):
            raise VerificationError(f"its open clusters have over {max_bytes} bytes of evidence")
        self._open_bytes[sender] = open_bytes
        upload.draft = draft
        upload.sizes |= sizes
        self._uploads.setdefault(message.cluster_id, {})[sender] = upload
        return writes

    def _handle_request(self, sender: int, request: EvidenceRequest) -> None:
        context = self._context
        stored = read_evidence(
            context.storage, request.cluster_id, request.draft_digest, request.completion_digest
        )
        context.runtime.send(sender, stored)
        if request.draft_digest is not None and not stored.is_complete:
            context.runtime.send(context.runtime.server_index, EvidenceMissing(request.cluster_id))

    def _handle_subtotals(self, entries: Sequence[SubtotalCommitted]) -> None:
        for entry in entries:
            if (subtotal := entry.subtotal).cluster_id in self._uploads:
                digests = (subtotal.draft_digest, entry.completion_digest)
                self._end_cluster(subtotal.cluster_id, digests)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if not verdict.is_accepted:
            return
        if isinstance(entry, ClusterAborted):
            # A cluster can be adopted under a later set's ID, and then shares that set's keys.
            # The ledger does not know the IDs of open pages.
            deposits = self._context.state.deposits
            if not deposits.is_set(entry.cluster_id) and deposits.paged_set is None:
                self._end_cluster(entry.cluster_id, ())
        elif isinstance(entry, ClusterSetFixed):
            if waiting := self._awaiting_set.pop(entry.cluster_id, None):
                self._context.runtime.call_later(0, partial(self._handle_deferred, *waiting))
        elif isinstance(entry, ClusterReassigned):
            self._retry_deferred([entry])

    def _retry_deferred(self, assignments: Sequence[ClusterOpened | ClusterReassigned]) -> None:
        for entry in assignments if self._deferred else ():
            for message in self._deferred.pop(entry.coordinator, ()):
                handle_message = partial(self._handle_deferred, entry.coordinator, message)
                self._context.runtime.call_later(0, handle_message)

    def _handle_deferred(self, sender: int, message: StoreEvidence) -> None:
        with _log_dropped_evidence(sender):
            self._handle_store(sender, message)

    def _end_cluster(self, cluster_id: bytes, committed_digests: tuple[bytes, ...]) -> None:
        """Delete the uploaded parts of `cluster_id` that have none of `committed_digests`."""
        for sender, upload in self._uploads.pop(cluster_id, {}).items():
            self._open_bytes[sender] -= sum(upload.sizes.values())
            if keys := [key for key in upload.sizes if not key.endswith(committed_digests)]:
                self._context.storage.write([DeleteRange(Table.EVIDENCE, key, key) for key in keys])
