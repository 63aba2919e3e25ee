"""What a server offers to a peer that has no leader."""

from functools import cached_property

from msgspec.structs import replace

from ruvera.consensus.branches import prove_commit, summarize_copy
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import LockOffer, LockRequest, OfferSent, ProvedCommit
from ruvera.consensus.startup.branch_choice import BranchChoice
from ruvera.consensus.startup.mode import StartupMode
from ruvera.consensus.startup.rollback import read_recorded_commit
from ruvera.consensus.startup.segments import load_close_proof
from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import ProvenEntry
from ruvera.serialization import encode


class OfferSender:
    """An offer holds certificates, so it is repeated only once its receiver reports it lost."""

    def __init__(self, context: ReplicaContext, choice: BranchChoice) -> None:
        self._context = context
        self._choice = choice
        self._last_offers: dict[int, OfferSent] = {}
        self._recorded_commit = read_recorded_commit(context)

    @cached_property
    def _recorded_close(self) -> ProvenEntry | None:
        return load_close_proof(self._context.key_directory, self._context.manifest)

    def handle_lock_request(self, sender: int, request: LockRequest) -> None:
        """Send an offer if `sender` may lack a part of it, or has an outdated one."""
        context, own = self._context, build_lock_request(self._context)
        lost_commit = None if context.safety.has_data else self._recorded_commit
        is_replaying = context.mode is StartupMode.REPLAYING
        may_have_more = (
            is_replaying
            or lost_commit is not None
            or context.missing_commit is not None
            or (own.lock_term, own.lock_size) > (request.lock_term, request.lock_size)
            or own.committed_size > request.committed_size
            or own.recovery_count > request.recovery_count
        )
        if not (may_have_more or request.offer_digest or request.requires_offer):
            return
        offer = _build_stored_offer(context) if is_replaying else _build_offer(context)
        offer = replace(offer, lost_commit=lost_commit, kept_commit=self._choice.find_kept_commit())
        if request.requires_offer and offer.summary.close is None and self._recorded_close:
            offer = replace(offer, summary=replace(offer.summary, close=self._recorded_close))
        digest, last = hash_offer(offer), self._last_offers.get(sender)
        if digest == request.offer_digest:
            self._last_offers.pop(sender, None)
        elif last is not None and last.digest == digest and last != request.lost_offer:
            context.runtime.send(sender, last)
        else:
            self._last_offers[sender] = OfferSent(digest, context.runtime.get_monotonic_s())
            context.runtime.send(sender, offer)


def build_lock_request(context: ReplicaContext) -> LockRequest:
    """Return the position of this server's log."""
    log = context.log
    recovery_count = sum(index < log.committed_size for index in log.recovery_indexes)
    return LockRequest(*context.safety.lock.rank, log.committed_size, recovery_count)


def _build_offer(context: ReplicaContext) -> LockOffer:
    lock, commit = context.safety.lock, prove_commit(context.log, context.server_index)
    summary = summarize_copy(context.log)
    return LockOffer(lock if lock.size else None, commit, context.missing_commit, summary=summary)


def _build_stored_offer(context: ReplicaContext) -> LockOffer:
    lock = context.log.lock
    certificates = [context.store.read_latest_checkpoint(), lock.certificate]
    commits = [ProvedCommit(context.server_index, c, None) for c in certificates if c and c.size]
    return LockOffer(
        lock if lock.size else None,
        max(commits, key=lambda commit: commit.rank, default=None),
        context.missing_commit,
        is_replaying=True,
    )


def hash_offer(offer: LockOffer) -> bytes:
    return hash_fields("lock-offer", encode(offer))
