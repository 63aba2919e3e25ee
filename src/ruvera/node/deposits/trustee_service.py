"""What a server answers to trustees, apart from the transport. See docs/http-api.md."""

from collections.abc import Sequence

from ruvera.api.trustee_messages import MAX_DEPOSIT_BATCH_COUNT, SubmissionReply
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.election.deposit_entries import Restoration, TrusteeSubmission
from ruvera.election.entries import Rejection, encode_entry, try_decode_entry
from ruvera.election.trustee_key_entries import TrusteeKeyEntry
from ruvera.ledger.rules import judge_entry
from ruvera.node.context import NodeContext
from ruvera.node.deposits.copier import DepositCopier
from ruvera.node.deposits.deferred_restorations import DeferredRestorations
from ruvera.node.deposits.deposit_table import DepositTable
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.node.token_bucket import TokenBucket
from ruvera.protocol.frames import Deposit

MAX_ENTRIES_PER_S = 20.0


class TrusteeService:
    """The caller has authenticated `trustee_index`. Nothing here waits for a trustee."""

    def __init__(self, context: NodeContext, table: DepositTable, copier: DepositCopier) -> None:
        self._context = context
        self._table = table
        self._copier = copier
        self._deferred_restorations = DeferredRestorations(context)
        self._buckets = [
            TokenBucket(context.runtime, PEER_TIMEOUT_S, lambda: MAX_ENTRIES_PER_S)
            for _ in context.manifest.trustees
        ]

    def read_deposits(self, digests: Sequence[bytes]) -> tuple[Deposit, ...]:
        """Return this server's own copies among `digests`, up to a batch."""
        return self._table.read_batch(digests)

    def submit_entry(self, trustee_index: int, payload: bytes) -> SubmissionReply:
        """Submit the trustee's own entry once, if the committed ledger would accept it."""
        context = self._context
        entry = try_decode_entry(payload) if len(payload) <= MAX_PAYLOAD_BYTES else None
        if (
            not isinstance(entry, TrusteeSubmission | TrusteeKeyEntry)
            or entry.trustee != trustee_index
        ):
            return SubmissionReply("not_own_entry")
        if not context.replica.is_live:
            return SubmissionReply("no_quorum")
        if not self._buckets[trustee_index].take_token():
            return SubmissionReply("rate_limited")
        verdict = judge_entry(context.state, entry)
        if verdict.is_accepted:
            context.replica.submit(encode_entry(entry))
        elif isinstance(entry, Restoration) and verdict.rejection == Rejection.AWAITING_OFFICER:
            self._deferred_restorations.add_entry(entry)
        return SubmissionReply(verdict.rejection and str(verdict.rejection))

    def exchange_missing_deposits(self, deposits: Sequence[Deposit]) -> tuple[bytes, ...]:
        """Store those of `deposits` that this server lacks, and return digests still missing.

        Raise VerificationError for an invalid one. The digests are a random sample, since the
        first ones may all be of deposits that no trustee has.
        """
        self._copier.store_copies(deposits)
        digests = [deposit.digest for deposit in self._copier.list_unfound_deposits()]
        sample_size = min(len(digests), MAX_DEPOSIT_BATCH_COUNT)
        return tuple(self._context.runtime.rng.sample(digests, sample_size))
