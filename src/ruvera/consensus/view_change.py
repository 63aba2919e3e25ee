"""The candidate's role in a view change: a pre-vote that changes no term, then a vote."""

from collections.abc import Callable
from math import inf, log2

from msgspec.structs import replace

from ruvera.consensus.campaign import Campaign, FirstRound
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import (
    PreVoteRequest,
    TermEcho,
    VoteReply,
    VoteRequest,
    VoterStatus,
)
from ruvera.consensus.quorum import can_win
from ruvera.consensus.safety import is_valid_view
from ruvera.consensus.startup.lock_transfer import LockTransfer
from ruvera.consensus.succession import list_successors
from ruvera.consensus.terms import ReportedTerms
from ruvera.consensus.vote_policy import ELECTION_TIMEOUT_S, VotePolicy
from ruvera.election.checkpoint import QuorumKind

# A candidate waits for longer than a lease, so that the leases of its voters have expired too.
CANDIDACY_LEASE_COUNT = 1.5
REPLY_TIMEOUT_S = 1.0
# The candidate then tries another pre-vote. Votes from slow disks count until the term changes.
VOTE_TIMEOUT_S = 2.5
# The number of candidates doubles with each step, so that few run at once and yet a long
# sequence of failed servers is skipped quickly.
RANK_STEP_S = 0.3
# Bounds how long a candidate that cannot win, for example behind a one-way partition, keeps
# others from trying.
MAX_DEFERRAL_S = 3.0
# The interval between two elections that unproved terms cause doubles up to this. It halves in each
# period of this length without a demand, which keeps the long-term rate at one for each period.
MAX_REELECTION_INTERVAL_S = 256.0
# Only the voters that a cold start shows may sign it, so it waits for more than its quorum.
SPARE_VOTE_WAIT_S = 0.3
# A server that claims a higher lock gets this long to prove it or to win by itself, since a
# malicious server could make that claim for ever.
HIGHER_LOCK_WAIT_S = 60.0


class ViewChange:
    """Decides when this server campaigns. `on_elected` is called when it wins the current term."""

    def __init__(self, context: ReplicaContext, on_elected: Callable[[FirstRound], None]) -> None:
        # The latest replies to pre-votes, by server, until a leader has a checkpoint.
        self.last_voters: dict[int, VoterStatus] = {}
        self._context = context
        self._on_elected = on_elected
        self._terms = ReportedTerms(context)
        self.lock_transfer = LockTransfer(context, self.cancel_campaign)
        self._policy = VotePolicy(context, self._terms, self.lock_transfer)
        self._campaign: Campaign | None = None
        self._overdue_vote: Campaign | None = None
        self._won_pre_vote_id: int | None = None
        self._next_campaign_s: float | None = None
        self._deferred_until_s = 0.0
        self._yield_until_s = inf
        # For each candidate: its request whose term lacks echoes, and the time of its arrival.
        self._pending_requests: dict[int, tuple[VoteRequest, float]] = {}
        # A peer's first demand for an election is granted at once. All later ones share a limit.
        self._next_reelection_s, self._reelection_interval_s = -inf, REPLY_TIMEOUT_S
        self._reelection_requesters: set[int] = set()
        # What has been tried since the last leader that obtained a checkpoint.
        self._supported_candidates: set[int] = set()
        self._failed_kind: QuorumKind | None = None
        self._has_abandoned_campaign = False
        self._higher_lock_times_s: dict[tuple[int, bool], float] = {}

    def start(self) -> None:
        """Record that this server is reachable from now on."""
        self._policy.last_progress_s = self._context.clock.get_time_s()
        self.lock_transfer.start()

    def handle_tick(self) -> None:
        """Detect the leader's failure, and start or expire a campaign."""
        context = self._context
        now_s = context.clock.get_time_s()
        if self._policy.has_recent_leader(CANDIDACY_LEASE_COUNT):
            self.record_leader()
            return
        # A pre-vote is harmless, whereas a server without a leader refuses voters.
        context.has_leader &= now_s - context.last_append_s < ELECTION_TIMEOUT_S
        if self._campaign is not None:
            if now_s >= self._campaign.deadline_s:
                self._expire_campaign(self._campaign)
            return
        if self._next_campaign_s is None:
            self._next_campaign_s = now_s + self._compute_rank_delay_s()
        deferred_until_s = min(self._deferred_until_s, self._next_campaign_s + MAX_DEFERRAL_S)
        if now_s >= max(self._next_campaign_s, deferred_until_s) and not context.log.is_backlogged:
            self.start_pre_vote(now_s < self._deferred_until_s or self._has_abandoned_campaign)

    def record_leader(self) -> None:
        """Record that the current term has a leader, which may be this server."""
        context, checkpoint = self._context, self._context.log.checkpoint
        self._campaign = self._overdue_vote = self._next_campaign_s = None
        if checkpoint is not None and checkpoint.term == context.term:
            self.last_voters = {}
            self._policy.last_progress_s = context.last_append_s
            self._higher_lock_times_s.clear()
            self._supported_candidates.clear()
            self._failed_kind, self._has_abandoned_campaign = None, False

    def handle_disconnect(self, server: int) -> None:
        """Record that the connection to `server` has closed."""
        self._policy.record_disconnect(server)

    def cancel_campaign(self) -> None:
        """Ignore further replies to the current campaign."""
        self._campaign = self._overdue_vote = None

    def accept_later_term(self, sender: int, term: int) -> bool:
        """Return whether this leader must be elected again, so that `sender` can follow it."""
        self._terms.record_term(sender, term)
        now_s = self._context.clock.get_time_s()
        earliest_s = self._next_reelection_s if sender in self._reelection_requesters else -inf
        # The voters apply the same rate limit to this server as it does.
        if now_s < earliest_s or not self._policy.has_vote_budget(self._context.server_index):
            return False
        self._reelection_requesters.add(sender)
        idle_period_count = max(now_s - self._next_reelection_s, 0.0) / MAX_REELECTION_INTERVAL_S
        interval_s = max(self._reelection_interval_s * 0.5**idle_period_count, REPLY_TIMEOUT_S)
        self._next_reelection_s = now_s + interval_s
        self._reelection_interval_s = min(2 * interval_s, MAX_REELECTION_INTERVAL_S)
        return True

    def start_pre_vote(self, is_overdue: bool) -> None:
        """Ask every server for its status."""
        context = self._context
        campaign = self._create_campaign(None, REPLY_TIMEOUT_S)
        campaign.is_overdue, self._has_abandoned_campaign = is_overdue, False
        context.runtime.broadcast(
            context.peers, PreVoteRequest(campaign.request_id, campaign.status)
        )
        own_reply = VoteReply(campaign.request_id, campaign.status)
        self.handle_vote_reply(context.server_index, own_reply)

    def handle_pre_vote_request(self, sender: int, request: PreVoteRequest) -> None:
        """Report this server's status, and defer to a better candidate."""
        context = self._context
        self._terms.record_term(sender, request.status.term)
        if sender == context.term_owner and request.status.term >= context.term:
            context.has_leader = False  # The leader stepped down or restarted.
        reply = VoteReply(request.request_id, self._policy.build_status())
        context.runtime.send(sender, reply)
        if not reply.status.has_leader and self._should_defer(sender, request.status, reply.status):
            self._has_abandoned_campaign |= self._campaign is not None
            self._campaign = None
            self._deferred_until_s = self._compute_next_turn_s()

    def handle_vote_request(self, sender: int, request: VoteRequest) -> None:
        """Vote if possible, at once or when enough servers have echoed the term."""
        if self._policy.admit_request(sender, request):
            self._pending_requests[sender] = request, self._context.clock.get_time_s()
            self._answer_requests()

    def handle_term_echo(self, sender: int, echo: TermEcho) -> None:
        """Count `echo`, and answer the requests that waited for it."""
        self._terms.record_term(sender, echo.term)
        self._answer_requests()

    def _answer_requests(self) -> None:
        now_s = self._context.clock.get_time_s()
        for sender, (request, received_at_s) in list(self._pending_requests.items()):
            if now_s - received_at_s >= VOTE_TIMEOUT_S:
                del self._pending_requests[sender]
            elif request.status.term <= self._terms.compute_vote_limit():
                del self._pending_requests[sender]
                self._grant_vote(sender, request)

    def _grant_vote(self, sender: int, request: VoteRequest) -> None:
        """Only a candidate's first attempt postpones this server's own."""
        if self._policy.grant_vote(sender, request) and sender not in self._supported_candidates:
            self._supported_candidates.add(sender)
            self._next_campaign_s = self._compute_next_turn_s()

    def handle_vote_reply(self, sender: int, reply: VoteReply) -> None:
        """Count a reply, and advance the campaign if it completes a quorum."""
        context, campaign = self._context, self._campaign
        if self._overdue_vote is not None and reply.request_id == self._overdue_vote.request_id:
            campaign = self._overdue_vote
        has_leader = self._policy.has_recent_leader()
        if reply.request_id == self._won_pre_vote_id and self.last_voters:
            self.last_voters[sender] = reply.status
        if campaign is None or reply.request_id != campaign.request_id or has_leader:
            return
        self._terms.record_term(sender, reply.status.term)
        status = self._demote_superseded(sender, reply.status, campaign.status)
        campaign.add_reply(context.manifest, sender, replace(reply, status=status))
        if len(campaign.replies) < context.manifest.quorum:
            return
        is_complete = len(campaign.replies) == context.manifest.server_count
        if campaign.kind is None:
            self._try_vote(campaign, is_complete)
        else:
            self._try_view(campaign, campaign.kind, is_complete or campaign is self._overdue_vote)

    def _demote_superseded(
        self, server: int, status: VoterStatus, candidate: VoterStatus
    ) -> VoterStatus:
        """Return `status`, as that of a non-member if a later incarnation is in the log."""
        if status.rank > candidate.rank:
            return status  # Never counted, and this server's log may lack its Rejoined entry.
        if self._context.log.get_nonce(server, candidate.lock_size) == status.nonce:
            return status
        return replace(status, is_member=False)

    def _should_defer(self, sender: int, other: VoterStatus, own: VoterStatus) -> bool:
        if other.rank < own.rank or own.is_member > other.is_member or other.is_storing_vote:
            return False
        if self._campaign is None:
            return True
        if self._campaign.kind is not None or self._campaign.is_overdue:
            return False
        # Of two concurrent candidates with equal locks, exactly one must continue.
        return other.rank > own.rank or sender < self._context.server_index

    def _should_wait_for_higher_lock(self, pre_vote: Campaign) -> bool:
        now_s = self._context.clock.get_time_s()
        # A server can win a recovery only once it consents, so its timeout then starts again.
        has_consent = pre_vote.status.has_recovery_consent
        first_times_s = [
            self._higher_lock_times_s.setdefault(
                (server, has_consent and reply.status.has_recovery_consent), now_s
            )
            for server, reply in pre_vote.replies.items()
            if reply.status.rank > pre_vote.status.rank
            and not self.lock_transfer.offers.has_other_branch(server, reply.status.rank)
        ]
        return any(now_s - time_s < HIGHER_LOCK_WAIT_S for time_s in first_times_s)

    def _should_yield(self, pre_vote: Campaign) -> bool:
        """Return whether to leave the first election to a server of the first region in the order.

        The order of their starts would otherwise decide, and the leader's region affects each wait.
        """
        context, successors = self._context, list_successors(self._context)
        if context.term:
            return False
        region = context.get_region(successors[0])
        servers = [i for i in successors if context.get_region(i) == region]
        now_s = context.clock.get_time_s()
        self._yield_until_s = min(self._yield_until_s, now_s + MAX_DEFERRAL_S + REPLY_TIMEOUT_S)
        first_server = next((i for i in servers if i in pre_vote.replies), context.server_index)
        return first_server != context.server_index and now_s < self._yield_until_s

    def _expire_campaign(self, campaign: Campaign) -> None:
        self._campaign = None
        if campaign.kind is None:
            self.last_voters = campaign.get_voters()
            self._try_vote(campaign, is_complete=True)
        else:
            self._overdue_vote = campaign
            self._try_view(campaign, campaign.kind, is_complete=True)

    def _try_vote(self, pre_vote: Campaign, is_complete: bool) -> None:
        """Start a vote that can win. `is_complete` if every reachable server has replied."""
        manifest = self._context.manifest
        # A voter may promise a quorum of one kind and then withhold its vote or its signatures.
        for kind in sorted(QuorumKind, key=lambda kind: kind is self._failed_kind):
            if kind is not QuorumKind.MEMBERS and not is_complete:
                return
            if kind is not QuorumKind.MEMBERS and self.lock_transfer.is_pending:
                continue  # A reply has started a wait that `pre_vote.status` predates.
            if can_win(manifest, kind, pre_vote.status, pre_vote.get_voters().values()) and (
                kind is QuorumKind.MEMBERS or not self._should_wait_for_higher_lock(pre_vote)
            ):
                if self._should_yield(pre_vote):
                    self._campaign, self._deferred_until_s = None, self._compute_next_turn_s()
                    return
                self.last_voters |= pre_vote.get_voters()
                self._won_pre_vote_id = pre_vote.request_id
                self._start_vote(kind)
                return

    def _start_vote(self, kind: QuorumKind) -> None:
        context = self._context
        own_vote = context.cast_vote(self._terms.choose_next_term(), kind)
        if own_vote is None:
            return
        context.log.restore_locked_entries()
        self._failed_kind = kind
        if self._policy.has_vote_budget(context.server_index):
            self._policy.use_vote_budget(context.server_index)
        campaign = self._create_campaign(kind, VOTE_TIMEOUT_S)

        def build_request(server: int) -> VoteRequest:
            nonce = context.log.get_nonce(server, campaign.base.size)
            return VoteRequest(campaign.request_id, campaign.status, kind, nonce)

        def send_requests() -> None:
            for peer in context.peers:
                context.runtime.send(peer, build_request(peer))
            own_reply = self._policy.build_reply(build_request(context.server_index), own_vote)
            self.handle_vote_reply(context.server_index, own_reply)

        context.persist_vote(send_requests)

    def _try_view(self, campaign: Campaign, kind: QuorumKind, is_complete: bool) -> None:
        context = self._context
        first_round = campaign.build_first_round(context, kind)
        if not is_valid_view(context.manifest, first_round.view):
            return
        if kind is not QuorumKind.MEMBERS and not is_complete:
            deadline_s = context.clock.get_time_s() + SPARE_VOTE_WAIT_S
            campaign.deadline_s = min(campaign.deadline_s, deadline_s)
        elif context.accept_view(first_round.view):
            self.cancel_campaign()
            # A slow disk is live again only once it acknowledges, which it may never do in time.
            slow_servers = {i for i, voter in self.last_voters.items() if voter.has_slow_disk}
            context.live_servers = tuple(i for i in context.live_servers if i not in slow_servers)
            self._on_elected(first_round)

    def _create_campaign(self, kind: QuorumKind | None, timeout_s: float) -> Campaign:
        context, status = self._context, self._policy.build_status()
        request_id = context.runtime.rng.getrandbits(63)
        deadline_s = context.clock.get_time_s() + timeout_s
        self._next_campaign_s = None
        self._campaign = Campaign(kind, request_id, deadline_s, status, context.safety.lock)
        return self._campaign

    def _compute_next_turn_s(self) -> float:
        return self._context.clock.get_time_s() + ELECTION_TIMEOUT_S + self._compute_rank_delay_s()

    def _compute_rank_delay_s(self) -> float:
        rank = list_successors(self._context).index(self._context.server_index)
        return RANK_STEP_S * log2(1 + rank)
