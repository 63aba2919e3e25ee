"""Decides how long a server without a leader waits for mirrors, and whose entries it may take.

A mirror has no key, so anyone can act as one. Its offer is therefore never stored or passed on,
all mirrors share one timeout, and only certified entries extend that timeout.
"""

from math import inf

from ruvera.consensus.branches import lacks_recovery
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import CopySummary, ProvedCommit
from ruvera.consensus.mirror_slices import get_history
from ruvera.consensus.startup.branch_choice import BranchChoice
from ruvera.consensus.startup.offer_table import MAX_STALLED_POLLS, OfferTable
from ruvera.consensus.startup.shown_copies import Holder, ShownCopy
from ruvera.consensus.startup.trustee_offers import TrusteeOffers

MIRROR_WAIT_S = 15.0
# A mirror repeats a request to an unreachable server within 5 s.
RECONNECTION_WAIT_S = 8.0
# With this many tokens, a further mirror goes unrecorded, so every start waits for the whole time.
MAX_TOKEN_COUNT = 64
# An upload of fewer entries for each poll of the peers eventually times out.
MIN_ENTRIES_PER_POLL = 16


class MirrorOffers:
    """The mirrors that have contacted this server, and their verified commits."""

    def __init__(
        self, context: ReplicaContext, peer_offers: OfferTable, choice: BranchChoice
    ) -> None:
        self.trustee_offers = TrusteeOffers(context)
        self._choice = choice
        self._copies = choice.copies
        self._context = context
        self._peer_offers = peer_offers
        self._tokens = set(context.store.read_mirror_tokens())
        self._answered_tokens: set[bytes] = set()
        self._peer_times_s: dict[int, float] = {}
        self._deadline_s = self._reconnection_deadline_s = 0.0
        self._stalled_poll_count = 0.0
        self._max_log_size = 0

    @property
    def is_collecting(self) -> bool:
        """Whether a mirror may have yet to show its checkpoint to this process."""
        context = self._context
        if self.trustee_offers.is_collecting:
            return True
        has_all = len(self._tokens) < MAX_TOKEN_COUNT and self._tokens <= self._answered_tokens
        # A server that may discard commits has often lost its tokens with its data.
        if context.is_ready or (has_all and not context.safety.may_discard_commits):
            return False
        deadline_s = max(self._reconnection_deadline_s, 0.0 if has_all else self._deadline_s)
        return context.clock.get_time_s() < deadline_s

    @property
    def is_pending(self) -> bool:
        """Whether this server must not yet vote in a cold start or a recovery."""
        has_time = self._stalled_poll_count < MAX_STALLED_POLLS
        is_fetching = has_time and self.find_missing_commit() is not None
        return self.is_collecting or is_fetching

    @property
    def has_heard_mirrors(self) -> bool:
        """Whether each running mirror, known or not, has had the time to supply its entries."""
        is_overdue = self._context.clock.get_time_s() >= self._reconnection_deadline_s
        return is_overdue and self.may_merge_entries() and not self.is_pending

    @property
    def has_restored_log(self) -> bool:
        """Whether a mirror has shown a commit, and the log has the key directory's commit too."""
        if not self._copies.list_mirror_commits():
            return False
        record = self._context.key_directory.read_record()
        size, root = record.committed_size, record.committed_root
        return size > 0 and self._context.log.has_prefix(size, root)

    def start(self) -> None:
        """Start the wait for the mirrors' checkpoints."""
        self._deadline_s = self._context.clock.get_time_s() + MIRROR_WAIT_S

    def record_peer(self, peer: int) -> None:
        """Record a message of `peer`, and wait again if it returns while no quorum is heard.

        This machine may have had no network, and then no mirror could reach it either.
        """
        if self._context.is_ready:
            return
        now_s, times_s = self._context.clock.get_time_s(), self._peer_times_s
        oldest_s = now_s - RECONNECTION_WAIT_S
        if times_s.get(peer, -inf) < oldest_s:
            heard_count = 1 + sum(time_s >= oldest_s for time_s in times_s.values())
            if heard_count < self._context.manifest.quorum:
                self._reconnection_deadline_s = now_s + RECONNECTION_WAIT_S
                self._stalled_poll_count = 0.0
        times_s[peer] = now_s

    def register_token(self, token: bytes) -> None:
        """Store that the mirror with `token` exists, so that each later start waits for it."""
        if token not in self._tokens and len(self._tokens) < MAX_TOKEN_COUNT:
            self._tokens.add(token)
            self._context.store.write_mirror_tokens(sorted(self._tokens))
            self._context.store.flush_writes()

    def add_offer(self, token: bytes, commit: ProvedCommit | None, summary: CopySummary) -> None:
        """Record the verified `commit` of the mirror with `token`. An empty mirror has none."""
        if token in self._tokens:
            self._answered_tokens.add(token)
        if commit is not None:
            holder = Holder(trustee=self.trustee_offers.find_trustee(token))
            self._choice.add_copy(ShownCopy(holder, commit, summary))

    def clear_offers(self) -> None:
        """Restart the timeout, since this server is a member of a ledger that commits."""
        self._stalled_poll_count = 0.0

    def find_missing_commit(self) -> ProvedCommit | None:
        """Return an offered commit that may extend this server's."""
        return next(filter(self.is_missing, self._copies.list_mirror_commits()), None)

    def find_uncommitted_offer(self) -> ProvedCommit | None:
        """Return a missing commit that may be merged, and whose entries the log already has."""
        log = self._context.log
        for commit in self._copies.list_mirror_commits() if self.may_merge_entries() else ():
            checkpoint = commit.checkpoint
            if self.is_missing(commit) and log.has_prefix(checkpoint.size, checkpoint.root):
                return commit
        return None

    def is_missing(self, commit: ProvedCommit) -> bool:
        """Return whether `commit` may extend this server's, and has every known recovery.

        A named root takes the place of the second condition.
        """
        copies, history = self._copies, get_history(commit)
        if not (copies.may_extend_log(commit) and self._choice.may_fetch_commit(commit)):
            return False
        others = filter(copies.may_extend_log, copies.list_mirror_commits())
        return self._choice.kept_root is not None or (
            all(get_history(item) <= history for item in self._peer_offers.list_commits())
            and not any(lacks_recovery(history, item.history) for item in others)
        )

    def may_merge_entries(self) -> bool:
        """Return whether the mirrors and a quorum have shown their commits, and no peer has more.

        A merged commit is final. Any quorum has an honest signer of each recovery.
        """
        manifest, offers = self._context.manifest, self._peer_offers
        answer_count = manifest.server_count - len(offers.list_unanswered_peers())
        has_source = offers.target is not None and bool(offers.list_sources(offers.target))
        return (
            answer_count >= manifest.quorum
            and (offers.is_target_lost or not has_source)
            and not self.is_collecting
        )

    def count_poll(self) -> None:
        """Count one poll against the timeout, less the entries that have arrived from anywhere."""
        size = self._context.log.size
        credit = max(size - self._max_log_size, 0) / MIN_ENTRIES_PER_POLL
        self._max_log_size = max(self._max_log_size, size)
        is_waiting = self.may_merge_entries() and self.find_missing_commit() is not None
        count = self._stalled_poll_count + is_waiting - credit
        self._stalled_poll_count = min(max(count, 0), MAX_STALLED_POLLS)

    def record_contradiction(self, commit: ProvedCommit) -> None:
        """Stop fetching `commit`, which contradicts this server's."""
        self._copies.contradicting_roots.add(commit.checkpoint.root)

    def describe_blocker(self) -> str:
        """Say what this server expects of mirrors while `is_pending`."""
        if self.trustee_offers.is_collecting:
            return self.trustee_offers.describe_blocker()
        if (commit := self.find_missing_commit()) is None:
            return f"cold start: waiting up to {MIRROR_WAIT_S:.0f} s for the mirrors' checkpoints"
        return (
            f"fetching the ledger: a mirror has shown {commit.checkpoint.size} entries, and this "
            f"server has {self._context.log.committed_size}. Keep the mirror and at least "
            f"{self._context.manifest.quorum} servers running"
        )
