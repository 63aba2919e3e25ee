"""Leader election and cold start: a pre-vote that changes no term, then a vote."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from math import log2

from msgspec.structs import replace

from ruvera.ledger.context import ReplicaContext
from ruvera.ledger.messages import PreVoteRequest, VoteReply, VoteRequest, VoterStatus
from ruvera.ledger.quorum import (
    COLD_START_DELAY_S,
    describe_missing_quorum,
    has_cold_start_quorum,
    has_member_quorum,
)

ELECTION_TIMEOUT_S = 1.2
# A server supports no candidate while it has heard from a leader within this time.
LEADER_LEASE_S = 0.8
REPLY_TIMEOUT_S = 1.0
# The vote waits for two consecutive fsyncs, the candidate's and the voter's.
VOTE_TIMEOUT_S = 2.5
# The number of candidates doubles with each step, so that few run at once and yet a long
# sequence of failed servers is skipped quickly.
RANK_STEP_S = 0.3
# Bounds how long a candidate that cannot win, for example behind a one-way partition, keeps
# others from trying.
MAX_DEFERRAL_S = 3.0


class _Phase(Enum):
    PRE_VOTE = auto()
    VOTE = auto()
    COLD_START_VOTE = auto()


@dataclass(slots=True)
class _Campaign:
    phase: _Phase
    request_id: int
    deadline_s: float
    status: VoterStatus
    voters: dict[int, VoterStatus]
    # Started because MAX_DEFERRAL_S elapsed, and so not given up for another candidate.
    is_overdue: bool = False


class LeaderElection:
    """The candidate and voter roles.

    `on_elected(voters, is_cold_start)` is called when this server wins the current term.
    """

    def __init__(
        self, context: ReplicaContext, on_elected: Callable[[dict[int, VoterStatus], bool], None]
    ) -> None:
        self._context = context
        self._on_elected = on_elected
        self._campaign: _Campaign | None = None
        self._last_voters: list[VoterStatus] = []
        self._started_s = 0.0
        self._next_campaign_s: float | None = None
        self._deferred_until_s = 0.0

    def start(self) -> None:
        """Record that this server is reachable from now on."""
        self._started_s = self._context.clock.get_time_s()

    def describe_blocker(self) -> str:
        """Say why there is no leader, from the replies to this server's last pre-vote."""
        return describe_missing_quorum(self._context.manifest, self._last_voters)

    def handle_tick(self) -> None:
        """Detect the leader's failure, and start or expire a campaign."""
        context = self._context
        now_s = context.clock.get_time_s()
        if context.has_leader and now_s - context.last_append_s < ELECTION_TIMEOUT_S:
            self._campaign = self._next_campaign_s = None
            self._last_voters = []
            return
        context.has_leader = False
        if self._campaign is not None:
            if now_s >= self._campaign.deadline_s:
                self._expire_campaign(self._campaign)
            return
        if self._next_campaign_s is None:
            self._next_campaign_s = now_s + self._compute_rank_delay_s()
        deferred_until_s = min(self._deferred_until_s, self._next_campaign_s + MAX_DEFERRAL_S)
        if now_s >= max(self._next_campaign_s, deferred_until_s) and not context.log.is_backlogged:
            self._start_pre_vote(is_overdue=now_s < self._deferred_until_s)

    def cancel_campaign(self) -> None:
        """Ignore further replies to the current campaign."""
        self._campaign = None

    def handle_pre_vote_request(self, sender: int, request: PreVoteRequest) -> None:
        """Report this server's status, and defer to a better candidate."""
        context = self._context
        if sender == context.term_owner and request.status.term >= context.term:
            context.has_leader = False  # The leader stepped down or restarted.
        status = self._build_status()
        context.runtime.send(sender, VoteReply(request.request_id, status))
        if not status.has_leader and self._should_defer(sender, request.status, status):
            self._campaign = None
            self._deferred_until_s = context.clock.get_time_s() + ELECTION_TIMEOUT_S
            self._deferred_until_s += self._compute_rank_delay_s()

    def handle_vote_request(self, sender: int, request: VoteRequest) -> None:
        """Grant the vote, once its term is durable, if the candidate's log is not behind."""
        context, status = self._context, self._build_status()
        if request.status.term <= context.term or status.has_leader or context.log.is_backlogged:
            return
        if request.status.log_position < status.log_position:
            return
        if not context.is_member and not request.is_cold_start:
            return
        context.observe_term(request.status.term)
        context.is_cold_start_voter = request.is_cold_start
        self._next_campaign_s = (
            context.clock.get_time_s() + ELECTION_TIMEOUT_S + self._compute_rank_delay_s()
        )
        reply = VoteReply(request.request_id, self._build_status())
        context.call_when_durable(lambda: context.runtime.send(sender, reply))

    def handle_vote_reply(self, sender: int, reply: VoteReply) -> None:
        """Count a reply, and advance the campaign if it completes a quorum."""
        context, campaign = self._context, self._campaign
        if campaign is None or reply.request_id != campaign.request_id or context.has_leader:
            return
        campaign.voters[sender] = self._demote_superseded(sender, reply.status, campaign.status)
        manifest, voters = context.manifest, campaign.voters.values()
        if len(voters) < manifest.majority:
            return
        if campaign.phase is _Phase.PRE_VOTE:
            if has_member_quorum(manifest, campaign.status, voters):
                self._start_vote(_Phase.VOTE, campaign)
            elif len(voters) == manifest.server_count:
                self._try_cold_start(campaign)
            return
        is_cold_start = campaign.phase is _Phase.COLD_START_VOTE
        has_quorum = has_cold_start_quorum if is_cold_start else has_member_quorum
        if has_quorum(manifest, campaign.status, voters):
            self._campaign = None
            self._on_elected(campaign.voters, is_cold_start)

    def _demote_superseded(
        self, server: int, status: VoterStatus, candidate: VoterStatus
    ) -> VoterStatus:
        """Return `status`, as that of a non-member if a later incarnation is in the log."""
        if status.log_position > candidate.log_position:
            return status  # Never counted, and this server's log may lack its Rejoined entry.
        if self._context.log.incarnations.is_current(server, status.nonce):
            return status
        return replace(status, is_member=False)

    def _should_defer(self, sender: int, other: VoterStatus, own: VoterStatus) -> bool:
        if other.log_position < own.log_position or own.is_member > other.is_member:
            return False
        if self._campaign is None:
            return True
        if self._campaign.phase is not _Phase.PRE_VOTE or self._campaign.is_overdue:
            return False
        # Of two concurrent candidates with equal logs, exactly one must continue.
        return other.log_position > own.log_position or sender < self._context.server_index

    def _start_pre_vote(self, is_overdue: bool) -> None:
        campaign = self._create_campaign(_Phase.PRE_VOTE, REPLY_TIMEOUT_S)
        campaign.is_overdue = is_overdue
        self._send_request(PreVoteRequest(campaign.request_id, campaign.status))

    def _expire_campaign(self, campaign: _Campaign) -> None:
        self._campaign = None
        if campaign.phase is _Phase.PRE_VOTE:
            self._last_voters = list(campaign.voters.values())
            # Only now has every reachable server had the time to report a more advanced log.
            self._try_cold_start(campaign)

    def _try_cold_start(self, pre_vote: _Campaign) -> None:
        if has_cold_start_quorum(self._context.manifest, pre_vote.status, pre_vote.voters.values()):
            self._start_vote(_Phase.COLD_START_VOTE, pre_vote)

    def _start_vote(self, phase: _Phase, pre_vote: _Campaign) -> None:
        context = self._context
        term = max(status.term for status in pre_vote.voters.values()) + 1
        context.observe_term(term + (context.server_index - term) % context.manifest.server_count)
        context.is_cold_start_voter = phase is _Phase.COLD_START_VOTE
        campaign = self._create_campaign(phase, VOTE_TIMEOUT_S)
        request = VoteRequest(campaign.request_id, campaign.status, context.is_cold_start_voter)
        context.call_when_durable(lambda: self._send_request(request))

    def _create_campaign(self, phase: _Phase, timeout_s: float) -> _Campaign:
        request_id = self._context.runtime.rng.getrandbits(63)
        deadline_s = self._context.clock.get_time_s() + timeout_s
        self._next_campaign_s = None
        self._campaign = _Campaign(phase, request_id, deadline_s, self._build_status(), {})
        return self._campaign

    def _send_request(self, request: PreVoteRequest | VoteRequest) -> None:
        context = self._context
        context.runtime.broadcast(context.peers, request)
        self.handle_vote_reply(context.server_index, VoteReply(request.request_id, request.status))

    def _build_status(self) -> VoterStatus:
        context, log = self._context, self._context.log
        leaderless_s = context.clock.get_time_s() - max(context.last_append_s, self._started_s)
        return VoterStatus(
            term=context.term,
            last_term=log.get_last_term(log.size),
            size=log.size,
            nonce=context.nonce,
            is_member=context.is_member,
            has_data=context.has_data,
            has_leader=context.has_leader and leaderless_s < LEADER_LEASE_S,
            has_cold_start_delay_elapsed=leaderless_s >= COLD_START_DELAY_S,
        )

    def _compute_rank_delay_s(self) -> float:
        """Return this server's delay in an order of succession that all servers compute alike.

        Live servers come first. Regions alternate, with the last leader's at the end of each
        cycle, since it may have failed as a whole.
        """
        context = self._context
        live_servers = set(context.live_servers)
        leader_region = context.get_region(context.term_owner)
        counts: Counter[tuple[bool, int]] = Counter()
        keys = []
        for index, server in enumerate(context.manifest.servers):
            is_suspect = index not in live_servers
            counts[is_suspect, server.region] += 1
            cycle = counts[is_suspect, server.region]
            keys.append((is_suspect, cycle, server.region == leader_region, index))
        rank = sorted(keys).index(keys[context.server_index])
        return RANK_STEP_S * log2(1 + rank)
