"""Copies the most advanced reachable log to a server before it votes in a cold start or recovery.

A candidate chooses the votes that it shows, and a quorum of them can come from old or empty disks.
A vote that ranks as high as every offered lock forces the offered commits into the base.

A commit is never replaced, so a server must neither fetch a dropped branch, nor vote with one.
"""

import logging
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from ruvera.consensus.catch_up import SliceSize, is_full_slice, list_trusted_records, verify_slice
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.errors import SupersededError
from ruvera.consensus.messages import (
    CommitProofRequest,
    FetchProbe,
    FetchReply,
    FetchRequest,
    LockOffer,
    LockRequest,
    LogRecord,
    OfferSent,
)
from ruvera.consensus.safety import Prefix
from ruvera.consensus.startup.branch_choice import BranchChoice
from ruvera.consensus.startup.lock_offers import build_lock_request
from ruvera.consensus.startup.mirror_offers import MirrorOffers
from ruvera.consensus.startup.mode import StartupEvent, StartupMode
from ruvera.consensus.startup.offer_table import Branch, OfferTable, Target
from ruvera.consensus.startup.rollback import read_recorded_commit
from ruvera.consensus.startup.segments import LedgerSegment, load_segment
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.election.checkpoint import Checkpoint, verify_checkpoint
from ruvera.election.closing_record import SegmentKind
from ruvera.errors import VerificationError

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
# A fetched commit is final, so an early offer must wait for the replies to this many polls.
INITIAL_POLL_COUNT = 2
# Members elect a leader within this time, and need no transfer for that.
MEMBER_POLL_DELAY_S = 3.0
MAX_SOURCE_DELAY_S = 8.0


@dataclass(slots=True)
class _Request:
    """An outstanding request. `prefix_root` is that of this server's entries before its slice."""

    target: Target
    message: FetchRequest
    prefix_root: bytes
    sent_at_s: float


@dataclass(slots=True)
class _Progress:
    """The end of the last verified slice of one branch, and the highest such end so far."""

    prefix: Prefix
    max_size: int = 0


class LockTransfer:
    """The fetching side. `on_log_changed` is called before each change of the log or the lock.

    Each source has at most one outstanding request. A link delivers in order, so a request is
    repeated only if the source has echoed a later probe, and never while its reply is in transit.
    """

    def __init__(self, context: ReplicaContext, on_log_changed: Callable[[], None]) -> None:
        self.branch_choice = BranchChoice(context)
        self.offers = OfferTable(context, self.branch_choice)
        self.mirror_offers = MirrorOffers(context, self.offers, self.branch_choice)
        self._context = context
        self._on_log_changed = on_log_changed
        self._segments: dict[SegmentKind, LedgerSegment] = {}
        self._requests: dict[int, _Request] = {}
        self._reply_durations_s: dict[int, float] = {}
        self._slice_sizes: defaultdict[int, SliceSize] = defaultdict(SliceSize)
        self._progress: defaultdict[Branch, _Progress] = defaultdict(
            lambda: _Progress(Prefix(0, EMPTY_ROOT))
        )
        self._poll_count = self._polled_committed_size = 0
        self._next_poll_s = 0.0

    @property
    def is_pending(self) -> bool:
        """Whether this server has yet to fetch what a peer or a mirror offers, or would drop it."""
        return (
            self.offers.target is not None
            or self.offers.is_waiting_for_replay
            or self.mirror_offers.is_pending
            or self._lacks_segment(SegmentKind.OPENING)
            or self.branch_choice.is_pending
        )

    def may_follow_leader(self) -> bool:
        """Return False until a consenting server has first fetched the latest offered branch."""
        context, target = self._context, self.offers.target
        if context.mode is not StartupMode.SELECTING_BRANCH:
            return True
        own_term = context.log.checkpoint.term if context.log.checkpoint else 0
        is_on_branch = target is None or target.lock.term == own_term
        if self._poll_count > INITIAL_POLL_COUNT and is_on_branch:
            context.advance_mode(StartupEvent.BRANCH_SELECTED)
            return True
        return False

    def describe_blocker(self) -> str | None:
        """Name the holder and the number of the entries that this server waits for, if any."""
        context, target = self._context, self.offers.target
        if (target is None or self.offers.is_target_lost) and self.mirror_offers.is_pending:
            return self.mirror_offers.describe_blocker()
        is_fetching = target is not None and not (
            self.offers.is_target_lost or self.offers.is_contradicting(target)
        )
        if not is_fetching and (description := self.branch_choice.describe_blocker()):
            return description
        if target is None or (self.offers.is_target_lost and not context.mode.has_recovery_consent):
            return None
        name = context.manifest.servers[target.holder].name
        remedy = f"If this makes no progress, start {name}"
        if self.offers.is_target_lost and (peers := self.offers.list_unanswered_peers()):
            name = f"the key directory of {name}"
            remedy = "Start " + ", ".join(context.manifest.servers[peer].name for peer in peers)
        description = (
            f"fetching the ledger: {name} has shown {target.lock.size} entries, and this server "
            f"has {context.log.committed_size}. {remedy} or repair the network"
        )
        if target.commit is None:
            return description
        return (
            f"{description}. They may include receipted ballots, which only "
            f"{context.manifest.quorum} operators can discard, with "
            "`ruvera recover --discard-unavailable-commits`"
        )

    def describe_lost_commit(self) -> str | None:
        """Name the server and the size of a commit that only its key directory proves, if any."""
        if (target := self.offers.target) is None or not self.offers.is_target_lost:
            return None
        name = self._context.manifest.servers[target.holder].name
        return (
            f"cold start refused: the key directory of {name} proves {target.lock.size} "
            "committed entries, which no reachable server has offered. Start a server that has "
            "them; if all copies are lost, see `ruvera recover`"
        )

    def start(self) -> None:
        """Resume the wait for the entries that an earlier process lacked."""
        context = self._context
        self._next_poll_s = context.clock.get_time_s() + POLL_INTERVAL_S
        for kind in SegmentKind if context.mode.has_recovery_consent else ():
            if segment := load_segment(context.key_directory, context.manifest, kind):
                self._segments[kind] = segment
        commit, log = read_recorded_commit(context), context.log
        # A backup may hold the entries of a commit, and predate its certificate.
        if (
            commit
            and (item := commit.checkpoint).size > log.committed_size
            and log.has_prefix(item.size, item.root)
        ):
            self.adopt_certificate(item)
        self.branch_choice.record_commit(self.branch_choice.copies.get_own_commit())
        self.offers.start()
        self.mirror_offers.start()

    def handle_tick(self) -> None:
        """Poll the peers while this server has no leader, or consents to a recovery."""
        context, now_s = self._context, self._context.clock.get_time_s()
        has_committed = context.log.committed_size > self._polled_committed_size
        self._polled_committed_size = context.log.committed_size
        if context.is_ready and context.has_leader and has_committed:
            self._poll_count = 0
            self._requests.clear()
            self._progress.clear()
            self.branch_choice.clear_copies()
            self.offers.clear_offers()
            self.mirror_offers.clear_offers()
        if now_s < self._next_poll_s:
            return
        self._next_poll_s += POLL_INTERVAL_S
        self.offers.select_target()
        is_electing = context.is_ready and now_s - context.last_append_s < MEMBER_POLL_DELAY_S
        if context.mode.has_recovery_consent or not (context.has_leader or is_electing):
            self._poll_peers()

    def handle_lock_offer(self, sender: int, offer: LockOffer) -> None:
        """Verify and record `offer`, and fetch it if it is the best."""
        if self._poll_count:
            self.offers.add_offer(sender, offer)
            self._continue_transfer()

    def handle_offer_sent(self, sender: int, message: OfferSent) -> None:
        """Ask again for an offer that has not arrived."""
        if self._poll_count and message.digest != (digest := self.offers.get_offer_digest(sender)):
            request = replace(self._build_request(), offer_digest=digest, lost_offer=message)
            self._context.runtime.send(sender, request)

    def handle_probe(self, sender: int, probe: FetchProbe) -> None:
        """Echo `probe`. An echo shows that `sender` runs, and has no earlier reply in transit."""
        request = self._requests.get(sender)
        if not probe.is_echo:
            self._context.runtime.send(sender, replace(probe, is_echo=True))
        elif request is not None and request.sent_at_s == probe.requested_at_s:
            del self._requests[sender]
            self._slice_sizes[sender].record_failure()
            self._continue_transfer()
        elif request is None:
            targets = [t for t in self._list_targets() if sender in self._list_further_sources(t)]
            if targets:
                self._request_slice(targets[0], sender)

    def handle_fetch_reply(self, sender: int, reply: FetchReply) -> None:
        """Merge a slice, and request the next. An unusable reply counts as lost."""
        context, request = self._context, self._requests.get(sender)
        if request is None or reply.request != request.message or not self.may_change_log():
            return
        if not reply.records:
            return  # The source's log has changed since its offer.
        target, first_index = request.target, reply.request.first_index
        end_index = first_index + len(reply.records)
        if end_index != target.lock.size and not is_full_slice(reply):
            raise VerificationError(f"its slice ends at {end_index}, expected {target.lock.size}")
        if reply.checkpoint is not None:
            verify_checkpoint(context.manifest, reply.checkpoint)
        if reply.verdict_proof is not None:
            verify_checkpoint(context.manifest, reply.verdict_proof.checkpoint)
        is_connected = verify_slice(context.log.tree, reply)
        del self._requests[sender]
        self._reply_durations_s[sender] = context.clock.get_time_s() - request.sent_at_s
        self._slice_sizes[sender].record_reply(self._reply_durations_s[sender])
        # A leader or another source may have replaced the entries before the slice.
        is_current = context.log.has_prefix(first_index, request.prefix_root)
        if is_current and self._is_needed(target, end_index):
            self._merge_slice(target, reply, is_connected)
            self._continue_transfer(sender)

    def may_change_log(self) -> bool:
        """Return whether the peers have had time to offer, and no leader changes the log."""
        context = self._context
        return self._poll_count > INITIAL_POLL_COUNT and not (
            context.has_leader or context.log.is_backlogged or self.offers.is_waiting_for_replay
        )

    def _build_request(self) -> LockRequest:
        requires_offer = self._context.mode.has_recovery_consent
        requires_offer |= self.mirror_offers.find_missing_commit() is not None
        return replace(build_lock_request(self._context), requires_offer=requires_offer)

    def _poll_peers(self) -> None:
        context, offers = self._context, self.offers
        request = self._build_request()
        digests = {peer: offers.get_offer_digest(peer) for peer in context.peers}
        context.runtime.broadcast([peer for peer in digests if not digests[peer]], request)
        for peer in filter(digests.get, digests):
            context.runtime.send(peer, replace(request, offer_digest=digests[peer]))
        self._poll_count += 1
        if context.has_leader or context.log.is_backlogged:
            return  # A malicious leader can cause this, so it must not count against a source.
        for source, item in self._requests.items():
            context.runtime.send(source, FetchProbe(item.sent_at_s))
        offers.count_poll()
        self.mirror_offers.count_poll()
        self._continue_transfer()
        # The mirror may have stopped since its offer, and an upload would add no entry.
        if self.may_change_log() and (commit := self.mirror_offers.find_uncommitted_offer()):
            self.adopt_certificate(commit.checkpoint)
            offers.select_target()
        if offers.target is not None and offers.is_contradicting(offers.target):
            proof_request = CommitProofRequest(context.log.committed_size)
            context.runtime.broadcast(offers.list_sources(offers.target), proof_request)
        # Any of these may have stopped since its offer, so the first to echo gets the request.
        sources = {i for target in self._list_targets() for i in self._list_further_sources(target)}
        context.runtime.broadcast(sorted(sources), FetchProbe(None))

    def _list_targets(self) -> list[Target]:
        """Return the current target, or else the expired ones, whose holders may have returned."""
        offers = self.offers
        targets = [offers.target] if offers.target else offers.list_expired_targets()
        return [t for t in targets if self.may_change_log() and not offers.is_contradicting(t)]

    def _continue_transfer(self, source: int | None = None) -> None:
        """Adopt the targets that this log holds, and request the next, preferably from `source`."""
        context, log, offers = self._context, self._context.log, self.offers
        if offers.is_target_lost and self.may_change_log():
            self._restore_segments()
        previous_target = None
        while (target := offers.target) and target != previous_target and self.may_change_log():
            previous_target, lock = target, target.lock
            if offers.is_contradicting(target):
                return
            is_locked = log.lock.term == lock.term and log.lock.size >= lock.size
            if is_locked and not offers.list_sources(target):
                self._restore_locked_entries()
            if lock.certificate is None or not log.has_prefix(lock.size, lock.root):
                if source is not None and source in offers.list_sources(target):
                    self._request_slice(target, source)
                elif not self._requests and (sources := offers.list_sources(target)):
                    self._request_slice(target, context.runtime.rng.choice(sources))
                return
            self.adopt_certificate(lock.certificate)
            offers.select_target()
        if offers.target is None and self.may_change_log():
            self._restore_segments()

    def _restore_segments(self) -> None:
        """Append the opening and the close from the key directory, since no peer offers them."""
        for kind, segment in self._segments.items():
            # Rolled-back servers store the opening of their own branch, so the mirrors come first.
            is_due = kind is not SegmentKind.OPENING or self.mirror_offers.has_heard_mirrors
            if is_due and self._lacks_segment(kind):
                logger.info("restoring %d entries with the key directory", segment.checkpoint.size)
                self.replace_records(segment.first_index, segment.records)
                self.adopt_certificate(segment.checkpoint)
                self.offers.select_target()

    def _lacks_segment(self, kind: SegmentKind) -> bool:
        """Return whether to restore the segment of `kind`. No named root overrides a close."""
        context, segment, choice = self._context, self._segments.get(kind), self.branch_choice
        return (
            segment is not None
            and context.mode.has_recovery_consent
            and context.log.committed_size < segment.required_size
            and (kind is not SegmentKind.OPENING or choice.may_merge_root(segment.checkpoint.root))
            and segment.extends_log(context.log)
        )

    def replace_records(self, first_index: int, records: Sequence[LogRecord]) -> None:
        """Make the verified `records` the entries from `first_index` on."""
        context, log = self._context, self._context.log
        known_count = log.count_known_records(first_index, records)
        if known_count < len(records):
            self._on_log_changed()
            log.truncate(first_index + known_count)
            context.matched_size = min(context.matched_size, log.size)
            log.append_records(records[known_count:])
            if log.incarnations.is_superseded(context.server_index, context.nonce):
                raise SupersededError(context.manifest.servers[context.server_index].name)

    def _restore_locked_entries(self) -> None:
        context, log = self._context, self._context.log
        if not log.has_prefix(log.lock.size, log.lock.root):
            self._on_log_changed()
            log.restore_locked_entries()
            context.matched_size = log.committed_size

    def _list_further_sources(self, target: Target) -> list[int]:
        """Return the peers to ask for `target`: one more each time that the wait has doubled."""
        now_s = self._context.clock.get_time_s()
        requests = [item for item in self._requests.values() if item.target.branch == target.branch]
        wait_s = min((now_s - item.sent_at_s for item in requests), default=inf)
        if wait_s < min(POLL_INTERVAL_S * 2 ** (len(requests) - 1), MAX_SOURCE_DELAY_S):
            return []
        sources = [peer for peer in self.offers.list_sources(target) if peer not in self._requests]
        # A source that is known to be as slow would only send a duplicate.
        return [peer for peer in sources if wait_s > 2 * self._reply_durations_s.get(peer, 0.0)]

    def _request_slice(self, target: Target, source: int) -> None:
        context, log, now_s = self._context, self._context.log, self._context.clock.get_time_s()
        if target.branch not in self._progress:
            logger.info("fetching %d entries from server %d", target.lock.size, source)
        first_index = min(self._find_verified_size(target), target.lock.size - 1)
        message = FetchRequest(
            first_index,
            target.lock.size,
            target.lock.root,
            log.committed_size,
            self._slice_sizes[source].byte_count,
        )
        self._requests[source] = _Request(target, message, log.get_root(first_index), now_s)
        context.runtime.send(source, message)

    def _find_verified_size(self, target: Target) -> int:
        """Return how many entries of this log are committed, or known to be those of `target`."""
        log, prefix = self._context.log, self._progress[target.branch].prefix
        return max(log.committed_size, prefix.size if log.has_prefix(*prefix) else 0)

    def _is_needed(self, target: Target, end_index: int) -> bool:
        self.offers.select_target()
        if (current := self.offers.target) is None:
            is_new = end_index > self._progress[target.branch].max_size
            return is_new and target in self.offers.list_expired_targets()
        is_new = end_index > self._find_verified_size(target) or end_index == current.lock.size
        return is_new and target.branch == current.branch

    def _merge_slice(self, target: Target, reply: FetchReply, is_connected: bool) -> None:
        context, log, first_index = self._context, self._context.log, reply.request.first_index
        records, progress = list_trusted_records(reply), self._progress[target.branch]
        known_count = log.count_known_records(first_index, records)
        conflict_index, end_index = first_index + known_count, first_index + len(records)
        if not is_connected and first_index > log.committed_size:
            progress.prefix = Prefix(0, EMPTY_ROOT)  # Two branches have reused one term.
        elif not is_connected or conflict_index < min(end_index, log.committed_size):
            self.offers.record_contradiction(target)
        else:
            context.enter_term(target.lock.term)
            self.replace_records(first_index, records)
            progress.prefix = Prefix(end_index, log.get_root(end_index))
            if end_index > progress.max_size:
                progress.max_size = end_index
                self.offers.record_progress(target)
            checkpoint = reply.checkpoint
            if checkpoint is not None and log.committed_size < checkpoint.size <= end_index:
                self.adopt_certificate(checkpoint)
        self.offers.select_target()

    def adopt_certificate(self, certificate: Checkpoint) -> None:
        """Lock and commit the entries of the verified `certificate`."""
        self._on_log_changed()
        self._context.enter_term(certificate.term)
        self._context.adopt_certificate(certificate)
        self._context.apply_commits()
        self.branch_choice.record_commit(self.branch_choice.copies.get_own_commit())
        self._polled_committed_size = self._context.log.committed_size
