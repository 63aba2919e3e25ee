"""Copies the most advanced reachable log to a server before it votes in a recovery.

A candidate chooses the votes that it shows. In a recovery, a quorum of them can come from old or
empty disks, so a malicious candidate could drop commits that a reachable server still holds. A vote
that ranks as high as every reachable lock forces those commits into the base.

Key directories keep each last vote's term, so a dropped branch has the lower lock. A commit is
never replaced, so a server must neither get that branch from a leader first, nor vote with it.
"""

import logging
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from ruvera.consensus.catch_up import is_full_slice, list_trusted_records, verify_slice
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.forks import ForkDetector
from ruvera.consensus.messages import (
    CommitProofRequest,
    FetchReply,
    FetchRequest,
    Lock,
    LockOffer,
    LockRequest,
)
from ruvera.election.checkpoint import is_valid_checkpoint, verify_checkpoint
from ruvera.errors import VerificationError
from ruvera.runtime import ConditionalTimer

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
# A fetched commit is final, so an early offer must wait for the replies to this many polls.
INITIAL_POLL_COUNT = 2
# A request is repeated at each poll, up to this many times.
MAX_REQUEST_COUNT = 5
# Bounds the delay by a malicious peer, which may withhold entries or offer one lock after another.
MAX_TRANSFERS_PER_PEER = 4


class _Transfer(NamedTuple):
    """The outstanding request for the entries under `target`, whose certificate is verified.

    `prefix_root` is that of this server's entries before the requested ones.
    """

    source: int
    target: Lock
    request: FetchRequest
    prefix_root: bytes


class LockTransfer:
    """Both sides of the transfer. `on_log_changed` is called before each merge."""

    def __init__(
        self, context: ReplicaContext, forks: ForkDetector, on_log_changed: Callable[[], None]
    ) -> None:
        self._context = context
        self._forks = forks
        self._has_latest_branch = False
        self._on_log_changed = on_log_changed
        self._offers: dict[int, LockOffer] = {}
        self._transfer_counts: Counter[int] = Counter()
        self._transfer: _Transfer | None = None
        self._request_count = self._poll_count = 0

    @property
    def is_pending(self) -> bool:
        """Whether this server consents to a recovery, and has yet to fetch what a peer offers."""
        has_consent = self._context.safety.has_recovery_consent
        return has_consent and bool(
            self._transfer or self._list_targets() or self._forks.list_provers()
        )

    def may_follow_leader(self) -> bool:
        """Return False until a consenting server has first fetched the latest offered term."""
        context = self._context
        if self._has_latest_branch or not context.safety.has_recovery_consent:
            return True
        terms = [target.term for target in self._list_targets().values()]
        terms.append(self._transfer.target.term if self._transfer else 0)
        own_term = context.log.checkpoint.term if context.log.checkpoint else 0
        self._has_latest_branch = self._poll_count > INITIAL_POLL_COUNT and max(terms) <= own_term
        return self._has_latest_branch

    def start(self) -> None:
        """Poll the peers for as long as this server consents to a recovery."""
        runtime, safety = self._context.runtime, self._context.safety
        if safety.has_recovery_consent:
            ConditionalTimer(
                runtime, POLL_INTERVAL_S, self._poll_peers, lambda: safety.has_recovery_consent
            ).start()

    def _poll_peers(self) -> None:
        """Ask for higher locks, and start or repeat a transfer unless there is a leader."""
        context = self._context
        context.runtime.broadcast(context.peers, self._build_lock_request())
        self._poll_count += 1
        if (
            context.has_leader
            or context.log.is_backlogged
            or self._poll_count <= INITIAL_POLL_COUNT
        ):
            return
        if self._transfer is not None and self._request_count >= MAX_REQUEST_COUNT:
            logger.warning("server %d did not send the entries of its lock", self._transfer.source)
            self._transfer = None
        if self._transfer is None:
            self._start_transfer()
        else:
            self._request_count += 1
            context.runtime.send(self._transfer.source, self._transfer.request)

    def handle_lock_request(self, sender: int, request: LockRequest) -> None:
        """Offer this server's lock, or else its checkpoint, if `sender` lacks it."""
        context, log = self._context, self._context.log
        for certificate in filter(None, [log.lock.certificate, log.checkpoint]):
            has_prepared = log.is_stored(certificate.next_size, certificate.next_root)
            offer = LockOffer(certificate, has_prepared)
            target = _select_target(offer, request)
            if target is not None and log.is_stored(target.size, target.root):
                context.runtime.send(sender, offer)
                return

    def handle_lock_offer(self, sender: int, offer: LockOffer) -> None:
        """Keep the latest offer of `sender`. It is verified only if it is selected."""
        if self._transfer_counts[sender] < MAX_TRANSFERS_PER_PEER:
            self._offers[sender] = offer

    def handle_fetch_reply(self, sender: int, reply: FetchReply) -> None:
        """Merge a slice of the current transfer, and request the next."""
        context, log, transfer = self._context, self._context.log, self._transfer
        if transfer is None or (sender, reply.request) != (transfer.source, transfer.request):
            return
        if context.has_leader or log.is_backlogged or not context.safety.has_recovery_consent:
            # A malicious leader can cause this, so it must not count against the source.
            self._request_count = 0
            return
        self._transfer, target, first_index = None, transfer.target, reply.request.first_index
        if not log.has_prefix(first_index, transfer.prefix_root):  # A leader has replaced it.
            self._request_slice(sender, target, min(log.committed_size, target.size - 1))
            return
        end_index = first_index + len(reply.records)
        if end_index != target.size and not is_full_slice(reply.records):
            raise VerificationError(f"its slice ends at {end_index}, expected {target.size}")
        if reply.checkpoint is not None:
            verify_checkpoint(context.manifest, reply.checkpoint)
        if reply.verdict_proof is not None:
            verify_checkpoint(context.manifest, reply.verdict_proof.checkpoint)
        records = list_trusted_records(reply)
        if not records or not verify_slice(log.tree, reply):
            raise VerificationError(f"its lock contradicts the first {first_index} entries")
        self._on_log_changed()
        known_count = log.count_known_records(first_index, records)
        if known_count < len(records):
            if first_index + known_count < log.committed_size:
                raise VerificationError(f"its lock contradicts commit {first_index + known_count}")
            log.truncate(first_index + known_count)
            context.matched_size = min(context.matched_size, log.size)
            log.append_records(records[known_count:])
        for certificate in filter(None, [reply.checkpoint, target.certificate]):
            context.adopt_certificate(certificate)
        context.apply_commits()
        if end_index < target.size:
            self._request_slice(sender, target, end_index)

    def _build_lock_request(self) -> LockRequest:
        return LockRequest(*self._context.base.rank, self._context.log.committed_size)

    def _list_targets(self) -> dict[int, Lock]:
        request = self._build_lock_request()
        targets = {server: _select_target(offer, request) for server, offer in self._offers.items()}
        return {server: target for server, target in targets.items() if target is not None}

    def _start_transfer(self) -> None:
        """Fetch the best offer, from a random one of the servers that have made it."""
        context, targets = self._context, self._list_targets()
        sources = context.runtime.rng.sample(sorted(targets), len(targets))
        sources.sort(key=lambda item: targets[item].rank)
        for source in reversed(sources):
            target, offer = targets[source], self._offers.pop(source)
            self._transfer_counts[source] += 1
            if is_valid_checkpoint(context.manifest, offer.certificate):
                logger.info("fetching %d entries from server %d", target.size, source)
                context.enter_term(target.term)
                context.runtime.send(source, CommitProofRequest(context.log.committed_size))
                self._request_slice(
                    source, target, min(context.log.committed_size, target.size - 1)
                )
                return

    def _request_slice(self, source: int, target: Lock, first_index: int) -> None:
        context = self._context
        request = FetchRequest(first_index, target.size, target.root, context.log.committed_size)
        self._transfer = _Transfer(source, target, request, context.log.get_root(first_index))
        self._request_count = 1
        context.runtime.send(source, request)


def _select_target(offer: LockOffer, own: LockRequest) -> Lock | None:
    """Return the longest prefix of `offer` that would raise the lock or the commit of `own`."""
    item, own_rank = offer.certificate, (own.lock_term, own.lock_size)
    if item.kind is None:
        return None
    if offer.has_prepared_entries and item.next_size and (item.term, item.next_size) > own_rank:
        return Lock(item.term, item.next_size, item.next_root, item)
    if item.size > own.committed_size:
        return Lock(item.term, item.size, item.root, item)
    return None
