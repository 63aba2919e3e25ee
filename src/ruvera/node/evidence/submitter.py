"""The submission of a subtotal by a holder in the leader's region.

The attestations then need not return to the coordinator first. The coordinator still submits the
same bytes, which the leader drops as a retry, so a submitter that fails only forfeits the gain.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature
from ruvera.election.entries import ClusterAborted, Entry, SubtotalCommitted, Verdict, encode_entry
from ruvera.election.limits import compute_max_subtotal_bytes
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.messages import AttestationCopy
from ruvera.serialization import encode


@dataclass(slots=True)
class _Submission:
    """The coordinator's incomplete entry, and each holder's first attestation."""

    entry: SubtotalCommitted | None = None
    attestations: dict[int, bytes] = field(default_factory=dict)


class SubtotalSubmitter:
    """Submits an entry, at most once, when every holder in its ClusterOpened has attested it."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._submissions: defaultdict[bytes, _Submission] = defaultdict(_Submission)
        context.runtime.subscribe(AttestationCopy, self._handle_attestation)
        context.machine.subscribe_subtotals(self._handle_subtotals)
        context.machine.subscribe(self._handle_abort, ClusterAborted)

    def _handle_attestation(self, sender: int, message: AttestationCopy) -> None:
        context = self._context
        cluster = context.state.open_clusters.get(message.cluster_id)
        if cluster is None or not {sender, context.runtime.server_index} <= set(cluster.holders):
            return
        max_bytes = compute_max_subtotal_bytes(context.manifest)
        if message.entry is not None and len(encode(message.entry)) > max_bytes:
            raise VerificationError(f"an attestation's entry exceeds {max_bytes} bytes")
        submission = self._submissions[message.cluster_id]
        if sender in submission.attestations:
            return
        submission.attestations[sender] = message.attestation
        if sender == cluster.coordinator:
            submission.entry = message.entry
        if submission.entry is None or len(submission.attestations) < len(cluster.holders):
            return
        signatures = (ServerSignature(*item) for item in sorted(submission.attestations.items()))
        holders = tuple(sorted(cluster.holders))
        payload = encode_entry(
            replace(submission.entry, holders=holders, attestations=tuple(signatures))
        )
        if not context.machine.is_admissible(payload):
            raise VerificationError(f"the entry of cluster {message.cluster_id.hex()} is invalid")
        context.replica.submit(payload)

    def _handle_subtotals(self, entries: Sequence[SubtotalCommitted]) -> None:
        if self._submissions:
            for entry in entries:
                self._submissions.pop(entry.subtotal.cluster_id, None)

    def _handle_abort(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ClusterAborted) and verdict.is_accepted:
            self._submissions.pop(entry.cluster_id, None)
