"""What a server answers to mirrors, apart from the transport. See docs/mirror-guide.md."""

from collections.abc import Iterable

from ruvera.api.evidence_batches import collect_batch, read_subtotal_evidence
from ruvera.api.mirror_messages import (
    MAX_DEMANDED_CLUSTER_COUNT,
    ClusterEvidence,
    MirrorDemand,
    MirrorUpload,
)
from ruvera.election.entries import SubtotalCommitted
from ruvera.node.context import NodeContext
from ruvera.node.evidence.messages import EvidenceMissing
from ruvera.node.evidence.repair import EvidenceRepair


class MirrorService:
    """Nothing here waits for a mirror, and a request causes no traffic but a holder's repair."""

    def __init__(self, context: NodeContext, repair: EvidenceRepair) -> None:
        self._context = context
        self._repair = repair
        self._transfer = context.replica.mirror_transfer
        # Demands cycle through the missing clusters, since a mirror may lack the first ones.
        self._undemanded_clusters: list[bytes] = []

    @property
    def accepts_uploads(self) -> bool:
        """Whether this server needs a mirror's checkpoint, entries or evidence."""
        return self._transfer.accepts_offers or bool(self._repair.missing_clusters)

    def read_evidence(self, ledger_indexes: Iterable[int]) -> tuple[ClusterEvidence, ...]:
        """Return this server's own copies for the entries at `ledger_indexes`, up to a batch."""
        context = self._context
        entries = filter(None, map(context.read_attested_entry, ledger_indexes))
        return collect_batch(map(self._read_copy, entries))

    def handle_contact(self, token: bytes) -> MirrorDemand:
        """Remember the mirror with `token`, and return what this server needs of it."""
        self._transfer.register_token(token)
        return self._build_demand(None)

    def handle_upload(self, upload: MirrorUpload) -> MirrorDemand:
        """Store what is needed of `upload`, or raise VerificationError."""
        first_index = self._transfer.handle_slice(
            upload.token, upload.ledger_slice, upload.trustee_signature, upload.summary
        )
        for item in upload.evidence:
            self._repair.restore_copy(item.cluster_id, item.draft, item.completion)
        return self._build_demand(first_index)

    def _read_copy(self, entry: SubtotalCommitted) -> ClusterEvidence | None:
        runtime = self._context.runtime
        if (evidence := read_subtotal_evidence(self._context.storage, entry)) is None:
            runtime.send(runtime.server_index, EvidenceMissing(entry.subtotal.cluster_id))
        return evidence

    def _build_demand(self, first_index: int | None) -> MirrorDemand:
        missing = self._repair.missing_clusters
        clusters = self._undemanded_clusters or sorted(missing)
        self._undemanded_clusters = clusters[MAX_DEMANDED_CLUSTER_COUNT:]
        cluster_ids = tuple(filter(missing.__contains__, clusters[:MAX_DEMANDED_CLUSTER_COUNT]))
        transfer = self._transfer
        return MirrorDemand(transfer.accepts_offers, first_index, cluster_ids, transfer.offer_nonce)
