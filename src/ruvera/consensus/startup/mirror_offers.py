"""Decides how long a server without a leader waits for mirrors, and whose entries it may take.

A mirror has no key, so anyone can act as one. Its offer is therefore never stored or passed on,
all mirrors share one timeout, and only certified entries extend that timeout.
"""

from math import inf

from ruvera.consensus.branches import is_superseded, prove_commit
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import ProvedCommit
from ruvera.consensus.mirror_slices import get_history
from ruvera.consensus.startup.offer_table import MAX_STALLED_POLLS, OfferTable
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

    def __init__(self, context: ReplicaContext, peer_offers: OfferTable) -> None:
        self.trustee_offers = TrusteeOffers(context, self.is_missing)
        self._context = context
        self._peer_offers = peer_offers
        self._tokens = set(context.store.read_mirror_tokens())
        self._answered_tokens: set[bytes] = set()
        self._peer_times_s: dict[int, float] = {}
        self._deadline_s = self._reconnection_deadline_s = 0.0
        # The highest commit of each history that no other offered history extends.
        self._commits: dict[frozenset[bytes], ProvedCommit] = {}
        self._contradicting_roots: set[bytes] = set()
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
        return self.is_collecting or is_fetching or self.trustee_offers.is_pending

    @property
    def has_restored_log(self) -> bool:
        """Whether a mirror has shown a commit, and the log has the key directory's commit too."""
        if not self._commits:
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

    def add_offer(self, token: bytes, commit: ProvedCommit | None) -> None:
        """Record the verified `commit` of the mirror with `token`. An empty mirror has none."""
        if token in self._tokens:
            self._answered_tokens.add(token)
        if commit is None or commit.checkpoint.root in self._contradicting_roots:
            return
        history = get_history(commit)
        known = self._commits.get(history, commit)
        commits = self._commits | {history: max(known, commit, key=lambda item: item.rank)}
        self._commits = {
            key: item for key, item in commits.items() if not any(key < other for other in commits)
        }

    def clear_offers(self) -> None:
        """Forget all offers, since this server is a member of a ledger that commits."""
        self._commits.clear()
        self._contradicting_roots.clear()
        self._stalled_poll_count = 0.0

    def find_missing_commit(self) -> ProvedCommit | None:
        """Return an offered commit that may extend this server's."""
        return next(filter(self.is_missing, self._commits.values()), None)

    def find_uncommitted_offer(self) -> ProvedCommit | None:
        """Return a missing commit that may be merged, and whose entries the log already has."""
        log = self._context.log
        for commit in self._commits.values() if self.may_merge_entries() else ():
            checkpoint = commit.checkpoint
            if self.is_missing(commit) and log.has_prefix(checkpoint.size, checkpoint.root):
                return commit
        return None

    def is_missing(self, commit: ProvedCommit) -> bool:
        """Return whether `commit` is longer than this server's, and has every known recovery."""
        log, history = self._context.log, get_history(commit)
        own_commit = prove_commit(log, self._context.server_index)
        known_commits = [own_commit, *self._peer_offers.list_commits()]
        return (
            commit.checkpoint.size > log.committed_size
            and commit.checkpoint.root not in self._contradicting_roots
            and is_superseded(own_commit, commit)
            and all(get_history(item) <= history for item in known_commits)
            and not any(history < other for other in self._commits)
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
        """Stop waiting for `commit`, which contradicts this server's. Its mirror reports that."""
        self._contradicting_roots.add(commit.checkpoint.root)
        self._commits = {key: item for key, item in self._commits.items() if item != commit}

    def describe_blocker(self) -> str:
        """Say what this server expects of mirrors while `is_pending`."""
        if self.trustee_offers.is_pending:
            return self.trustee_offers.describe_blocker()
        if (commit := self.find_missing_commit()) is None:
            return f"cold start: waiting up to {MIRROR_WAIT_S:.0f} s for the mirrors' checkpoints"
        return (
            f"fetching the ledger: a mirror has shown {commit.checkpoint.size} entries, and this "
            f"server has {self._context.log.committed_size}. Keep the mirror and at least "
            f"{self._context.manifest.quorum} servers running"
        )
