"""Decides which of its peers' offers a server without a leader must fetch next."""

from collections import Counter
from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

from msgspec.structs import replace

from ruvera.consensus.branches import (
    CommitVerifier,
    is_superseded,
    lacks_recovery,
    prove_commit,
    select_latest_commit,
)
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import Lock, LockOffer, ProvedCommit
from ruvera.consensus.safety import list_locks
from ruvera.consensus.startup.branch_choice import BranchChoice
from ruvera.consensus.startup.lock_offers import hash_offer
from ruvera.consensus.startup.rollback import read_recorded_commit
from ruvera.consensus.startup.shown_copies import Holder, ShownCopy
from ruvera.errors import VerificationError

# After this many polls without a verified slice, a transfer has stalled.
MAX_STALLED_POLLS = 60
# Within this many polls, a peer that holds a commit without its certificate has adopted it.
ADOPTION_POLL_COUNT = 6

# A term, and the recoveries before it if they are known. All its certificates lie on one log.
Branch = tuple[int, frozenset[bytes] | None]


class Target(NamedTuple):
    """A prefix that `holder` has offered. Without `commit`, it may be only prepared."""

    holder: int
    lock: Lock
    commit: ProvedCommit | None = None

    @property
    def branch(self) -> Branch:
        """Equal for two targets of which one extends the other."""
        return self.lock.term, self.commit.history if self.commit else None


class _Part(Enum):
    COMMIT = auto()
    RELAYED_COMMIT = auto()
    LOST_COMMIT = auto()
    KEPT_COMMIT = auto()
    LOCK = auto()


def _create_commit_target(commit: ProvedCommit) -> Target:
    item = commit.checkpoint
    return Target(commit.holder, Lock(item.term, item.size, item.root, item), commit)


class OfferTable:
    """The verified offers since the ledger last made progress.

    A proved commit stays, whatever becomes of its holder. Stalls are counted for each peer, so a
    malicious one gains nothing by offering one certificate after another.
    """

    def __init__(self, context: ReplicaContext, choice: BranchChoice) -> None:
        # What this server must fetch before it votes in a cold start or a recovery.
        self.target: Target | None = None
        # Whether only a key directory proves `target`.
        self.is_target_lost = False
        self._context = context
        self._choice = choice
        self._verifier = CommitVerifier(context.manifest)
        self._offers: dict[int, tuple[LockOffer, bytes]] = {}
        self._targets: dict[tuple[int, _Part], Target] = {}
        self._stall_counts: Counter[tuple[int, _Part] | bytes] = Counter()  # Also by root.
        self._replay_poll_counts: Counter[int] = Counter()
        self._answered_poll_counts: Counter[int] = Counter()
        if (commit := context.missing_commit) is not None:
            self._record_commit(commit.holder, _Part.COMMIT, commit)

    @property
    def is_waiting_for_replay(self) -> bool:
        """Whether a peer is loading a log that its stored certificate may not describe in full."""
        return self._context.mode.has_recovery_consent and any(
            offer.is_replaying and self._replay_poll_counts[peer] < MAX_STALLED_POLLS
            for peer, (offer, _) in self._offers.items()
        )

    def start(self) -> None:
        """Select the first target, once the replay has shown whether this server lost data."""
        context = self._context
        if not context.safety.has_data and (commit := read_recorded_commit(context)):
            self._record_commit(context.server_index, _Part.LOST_COMMIT, commit)
        self.select_target()

    def get_offer_digest(self, peer: int) -> bytes:
        """Return the digest of the latest offer of `peer`, or an empty one."""
        return self._offers[peer][1] if peer in self._offers else b""

    def add_offer(self, sender: int, offer: LockOffer) -> None:
        """Record `offer`, or raise VerificationError."""
        lock, commit, summary = offer.lock, offer.commit, offer.summary
        if summary.close and (commit is None or summary.close.checkpoint != commit.checkpoint):
            self._verifier.verify_close(summary.close)
            self._choice.record_lost_close(sender)
            summary = replace(summary, close=None)
        if lock is not None:
            if lock.certificate is None or lock not in list_locks(lock.certificate):
                raise VerificationError(f"no certificate proves the offered lock {lock.rank}")
            self._verifier.verify_certificate(lock.certificate)
        if commit is not None:
            if commit.holder != sender or (commit.recoveries is None) != offer.is_replaying:
                raise VerificationError("the offered commit has a false holder or recoveries")
            self._verifier.verify_commit(commit)
            self._verifier.verify_summary(commit, summary)
            self._record_commit(sender, _Part.COMMIT, commit)
            if not offer.is_replaying:
                self._choice.add_copy(ShownCopy(Holder(sender), commit, summary))
        # Only its holder can complete a commit without recoveries, which may be a dropped one.
        others = {_Part.RELAYED_COMMIT: offer.missing_commit, _Part.LOST_COMMIT: offer.lost_commit}
        if offer.kept_commit and offer.kept_commit.checkpoint.root == self._choice.kept_root:
            others[_Part.KEPT_COMMIT] = offer.kept_commit
        for part, other in others.items():
            if other is not None and other.recoveries is not None:
                self._verifier.verify_commit(other)
                self._record_commit(sender, part, other)
        self._offers[sender] = offer, hash_offer(offer)
        if lock is not None:
            self._targets[sender, _Part.LOCK] = Target(sender, lock)
        self.select_target()

    def clear_offers(self) -> None:
        """Forget all offers, since this server is a member of a ledger that commits."""
        self._offers.clear()
        self._targets.clear()
        self._stall_counts.clear()
        self._replay_poll_counts.clear()
        self._answered_poll_counts.clear()
        self.select_target()

    def select_target(self) -> None:
        """Update `target`, and store the proved entries that this server lacks."""
        context, targets = self._context, self._list_missing_targets()
        if not targets and self.target is None and context.missing_commit is None:
            return
        lost = [targets.pop(key) for key in list(targets) if key[1] is _Part.LOST_COMMIT]
        self.target = _select_best(t for key, t in targets.items() if not self._has_expired(key))
        lost_target = _select_best(lost)
        self.is_target_lost = lost_target is not None and (
            self.target is None or _lacks_recovery(self.target, lost_target, context)
        )
        if self.is_target_lost:
            self.target = lost_target
        best = _select_best(item for item in targets.values() if item.commit)
        context.set_missing_commit(best.commit if best else None)

    def list_unanswered_peers(self) -> list[int]:
        """Return the peers that may hold more than they have offered so far."""
        counts = self._answered_poll_counts
        return [peer for peer in self._context.peers if counts[peer] < ADOPTION_POLL_COUNT]

    def list_commits(self) -> list[ProvedCommit]:
        """Return every commit that a peer or a key directory has proved."""
        return [target.commit for target in self._targets.values() if target.commit is not None]

    def list_expired_targets(self) -> list[Target]:
        """Return the missing prefixes for which this server no longer waits."""
        return [t for key, t in self._list_missing_targets().items() if self._has_expired(key)]

    def list_sources(self, target: Target) -> list[int]:
        """Return the peers whose latest offer shows that they may hold `target`."""
        offers = {
            peer: offer for peer, (offer, _) in self._offers.items() if not offer.is_replaying
        }
        locks = {peer: offer.lock for peer, offer in offers.items() if offer.lock is not None}
        higher = [peer for peer, lock in locks.items() if lock.rank >= target.lock.rank]
        sources = {peer for peer in higher if locks[peer].term == target.lock.term}
        sources.update(
            i
            for i, o in offers.items()
            if any(c and c.checkpoint.root == target.lock.root for c in (o.commit, o.kept_commit))
        )
        # A later term's lock extends every commit, unless a recovery has dropped it.
        return sorted(sources or (higher if target.commit else ()))

    def count_poll(self) -> None:
        """Count one poll against `target`, and against each peer that replays."""
        is_fetching = not self.is_waiting_for_replay
        self._replay_poll_counts.update(i for i, (o, _) in self._offers.items() if o.is_replaying)
        self._answered_poll_counts.update(
            i for i, (o, _) in self._offers.items() if not o.is_replaying
        )
        if self.target is not None and is_fetching:
            root = self.target.lock.root
            keys = [key for key, item in self._targets.items() if item.lock.root == root]
            self._stall_counts.update([root, *keys])
            self.select_target()

    def record_progress(self, target: Target) -> None:
        """Restart the timeout of `target`, of which a further slice has arrived."""
        del self._stall_counts[target.lock.root]
        for key, item in self._targets.items():
            if item.lock.root == target.lock.root:
                del self._stall_counts[key]

    def record_contradiction(self, target: Target) -> None:
        """Record that `target` contradicts a commit of this server, and so cannot be fetched."""
        self._choice.copies.contradicting_roots.add(target.lock.root)

    def is_contradicting(self, target: Target) -> bool:
        """Return whether `target` is known to contradict a commit of this server."""
        return target.lock.root in self._choice.copies.contradicting_roots

    def has_other_branch(self, peer: int, rank: tuple[int, int]) -> bool:
        """Return whether the lock of `peer`, with `rank`, is known to contradict a commit here."""
        target = self._targets.get((peer, _Part.LOCK))
        if target is None or target.lock.rank != rank:
            return False
        return self.is_contradicting(target) or not self._may_fetch(peer, _Part.LOCK, target)

    def _record_commit(self, sender: int, part: _Part, commit: ProvedCommit) -> None:
        self._choice.record_commit(commit)
        if part is _Part.LOST_COMMIT:
            self._choice.record_lost_commit(sender, commit)
        known = self._targets.get((sender, part))
        if known is None or known.commit is None or not is_superseded(commit, known.commit):
            self._targets[sender, part] = _create_commit_target(commit)

    def _list_missing_targets(self) -> dict[tuple[int, _Part], Target]:
        if not self._targets:
            return {}
        context, log = self._context, self._context.log
        own_commit, own_rank = prove_commit(log, context.server_index), context.safety.lock.rank

        def is_missing(target: Target) -> bool:
            lock = target.lock
            if target.commit is not None:
                is_known = lock.size <= log.committed_size and log.has_prefix(lock.size, lock.root)
                return not is_known and is_superseded(own_commit, target.commit)
            return lock.rank > own_rank and not self.is_contradicting(target)

        # No entry after the close holds a ballot.
        is_search_over = context.mode.has_recovery_consent and (
            context.safety.may_discard_commits
            or context.has_signed_close
            or not self.list_unanswered_peers()
        )

        def is_discarded(part: _Part, lock: Lock) -> bool:
            """This log may hold a lost commit without its certificate."""
            is_lost = part is _Part.LOST_COMMIT and not log.has_prefix(lock.size, lock.root)
            return is_lost and is_search_over

        return {
            key: target
            for key, target in self._targets.items()
            if not is_discarded(key[1], target.lock)
            and is_missing(target)
            and self._may_fetch(*key, target)
        }

    def _may_fetch(self, sender: int, part: _Part, target: Target) -> bool:
        """Return whether any consent allows `target`. A lock extends its holder's commit."""
        choice = self._choice
        if target.commit is not None:
            # The search for a key directory's commit ends once the named root rules that out.
            is_awaited = part is _Part.LOST_COMMIT and choice.kept_root is None
            return is_awaited or choice.may_fetch_commit(target.commit)
        commit = self._offers[sender][0].commit
        is_allowed = (
            commit is None or choice.copies.is_committed(commit) or choice.may_fetch_commit(commit)
        )
        return is_allowed and choice.may_merge_root(target.lock.root)

    def _has_expired(self, key: tuple[int, _Part]) -> bool:
        target = self._targets[key]
        poll_count = max(self._stall_counts[key], self._stall_counts[target.lock.root])
        # A peer has supplied a contradicting commit, so that one is not unavailable.
        may_discard = self._context.safety.may_discard_commits and not self.is_contradicting(target)
        may_expire = target.commit is None or may_discard
        return may_expire and poll_count >= MAX_STALLED_POLLS


def _lacks_recovery(target: Target, lost: Target, context: ReplicaContext) -> bool:
    """Return whether `lost` follows a recovery that may have dropped `target`."""
    commit = target.commit or prove_commit(context.log, context.server_index)
    return lacks_recovery(commit.history if commit else frozenset(), lost.branch[1])


def _select_best(targets: Iterable[Target]) -> Target | None:
    """Return the latest commit among `targets`, or else the highest lock."""
    items = list(targets)
    if commits := [item.commit for item in items if item.commit is not None]:
        return _create_commit_target(select_latest_commit(commits))
    return max(items, key=lambda item: item.lock.rank, default=None)
