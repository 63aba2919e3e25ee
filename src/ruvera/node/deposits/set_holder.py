"""A holder's side of a set's evidence: it verifies, stores and attests it for any server."""

from functools import partial

from ruvera.election.entries import compute_completion_digest, compute_subtotal_digest
from ruvera.election.limits import MAX_EVIDENCE_BYTES
from ruvera.errors import VerificationError
from ruvera.ledger.deposits import OpenSet
from ruvera.node.context import NodeContext
from ruvera.node.deposits.messages import StoreSetEvidence, UploadAttested
from ruvera.node.deposits.set_verifier import SetVerifier
from ruvera.protocol.evidence import VerifiedSetDraft, compute_draft_digest
from ruvera.protocol.evidence_table import build_evidence_writes

# For each set and sender. An honest server's evidence differs only if it lost its disk.
MAX_VARIANT_COUNT = 3

# By the evidence's digests. The reply is None until the evidence is valid and durable.
_Replies = dict[bytes, UploadAttested | None]


class SetHolder:
    """Accepts evidence only for a set that is open in this server's ledger."""

    def __init__(self, context: NodeContext, verifier: SetVerifier) -> None:
        self._context = context
        self._verifier = verifier
        self._replies: dict[bytes, dict[int, _Replies]] = {}  # By set ID and sender.
        context.runtime.subscribe(StoreSetEvidence, self._handle_store)

    def _handle_store(self, sender: int, message: StoreSetEvidence) -> None:
        context, open_sets = self._context, self._context.state.deposits.open_sets
        if len(message.draft) + len(message.completion) > MAX_EVIDENCE_BYTES:
            raise VerificationError(f"the evidence of a set exceeds {MAX_EVIDENCE_BYTES} bytes")
        open_set = open_sets.get(message.set_id)
        if open_set is None or not context.replica.is_ready or not context.may_count_ballots:
            return
        self._replies = {key: self._replies.get(key, {}) for key in open_sets}
        replies = self._replies[message.set_id].setdefault(sender, {})
        key = compute_draft_digest(message.draft) + compute_completion_digest(message.completion)
        if reply := replies.get(key):
            context.runtime.send(sender, reply)
        elif key not in replies and len(replies) < MAX_VARIANT_COUNT:
            replies[key] = None

            def send_reply(reply: UploadAttested) -> None:
                replies[key] = reply
                context.runtime.send(sender, reply)

            def store_evidence(draft: VerifiedSetDraft) -> None:
                reply = self._attest_evidence(open_set, draft, message.completion)
                writes = build_evidence_writes(message.set_id, message.draft, message.completion)
                context.storage.write(writes, partial(send_reply, reply))

            self._verifier.verify_draft(open_set, message.draft, store_evidence)

    def _attest_evidence(
        self, open_set: OpenSet, draft: VerifiedSetDraft, completion: bytes
    ) -> UploadAttested:
        digest = compute_subtotal_digest(
            self._context.manifest.digest,
            draft.verify_completion(completion),
            compute_completion_digest(completion),
            open_set.prefix_digest,
        )
        return UploadAttested(digest, self._context.identity.signing_key.sign(digest))
