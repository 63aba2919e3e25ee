"""When a server grants a vote that its safety rules allow."""

from math import inf

from ruvera.consensus.campaign import compute_consent_digest
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import Vote, VoteReply, VoteRequest, VoterStatus
from ruvera.consensus.quorum import COLD_START_DELAY_S, is_intact
from ruvera.consensus.startup.lock_transfer import LockTransfer
from ruvera.consensus.terms import ReportedTerms
from ruvera.election.checkpoint import QuorumKind

ELECTION_TIMEOUT_S = 1.2
# A server supports no other candidate while it has heard from a leader within its lease. Large
# rounds show a load under which a working leader and its relays stall for longer.
MIN_LEADER_LEASE_S = 0.4
LEADER_LEASE_PER_ENTRY_S = 0.004
MAX_LEADER_LEASE_S = 0.8
# The lease for ELECTION_TIMEOUT_S after the connection to the leader has closed. It does not end at
# once, since relays may deliver the rounds of a leader that works.
DISCONNECTED_LEASE_S = 0.1
# Times f, the least mean time between two votes for one candidate. Each vote ends all campaigns in
# earlier terms, so f malicious candidates must leave time for an honest one.
VOTE_INTERVAL_S = 2 * ELECTION_TIMEOUT_S
VOTE_BURST_COUNT = 3


class VotePolicy:
    """Reports this server's status, and signs its votes."""

    def __init__(
        self, context: ReplicaContext, terms: ReportedTerms, transfer: LockTransfer
    ) -> None:
        # The start of this process, or the last round of a leader that had a checkpoint.
        self.last_progress_s = 0.0
        self._context = context
        self._terms = terms
        self._transfer = transfer
        self._next_vote_s = [-inf] * context.manifest.server_count
        self._disconnect_times_s = [-inf] * context.manifest.server_count

    def record_disconnect(self, server: int) -> None:
        """Record that the connection to `server` has closed."""
        self._disconnect_times_s[server] = self._context.clock.get_time_s()

    def has_recent_leader(self, lease_count: float = 1.0) -> bool:
        """Return whether this server has heard from its leader within `lease_count` leases."""
        context = self._context
        lease_s = MIN_LEADER_LEASE_S + LEADER_LEASE_PER_ENTRY_S * context.peak_round_entry_count
        now_s = context.clock.get_time_s()
        if now_s - self._disconnect_times_s[context.term_owner] < ELECTION_TIMEOUT_S:
            lease_s = DISCONNECTED_LEASE_S
        silence_s = now_s - context.last_append_s
        return context.has_leader and silence_s < lease_count * min(lease_s, MAX_LEADER_LEASE_S)

    def build_status(self) -> VoterStatus:
        """Return this server's current status."""
        context = self._context
        is_overdue = context.clock.get_time_s() - self.last_progress_s >= COLD_START_DELAY_S
        safety, is_fetching = context.safety, self._transfer.is_pending
        return VoterStatus(
            term=context.term,
            lock_term=safety.lock.term,
            lock_size=safety.lock.size,
            nonce=context.nonce,
            is_member=context.is_ready,
            has_data=safety.has_data,
            has_leader=self.has_recent_leader(),
            has_cold_start_delay_elapsed=is_overdue and not is_fetching,
            has_recovery_consent=safety.has_recovery_consent,
            has_slow_disk=context.disk_monitor.is_slow or context.disk_monitor.is_vote_overdue,
            is_storing_vote=context.disk_monitor.is_storing_vote,
            is_fetching_lock=is_fetching,
            has_old_data=context.provenance.has_old_data,
            is_initialized_late=safety.is_initialized_late,
            may_recover_without_data=context.has_signed_close
            or self._transfer.branch_choice.may_discard_lost_commit
            or self._transfer.mirror_offers.has_restored_log,
        )

    def has_vote_budget(self, candidate: int) -> bool:
        """Return whether the rate limit allows another vote for `candidate`."""
        return self._context.clock.get_time_s() >= self._next_vote_s[candidate]

    def use_vote_budget(self, candidate: int) -> None:
        """Count a vote for `candidate` against its rate limit."""
        interval_s = VOTE_INTERVAL_S * self._context.manifest.fault_limit
        oldest_s = self._context.clock.get_time_s() - (VOTE_BURST_COUNT - 1) * interval_s
        self._next_vote_s[candidate] = max(self._next_vote_s[candidate], oldest_s) + interval_s

    def admit_request(self, sender: int, request: VoteRequest) -> bool:
        """Return whether `request` may get a vote, and echo its term if that is distant."""
        if not self._may_vote(sender, request) or not self.has_vote_budget(sender):
            return False
        self.use_vote_budget(sender)
        if request.status.term > self._terms.compute_vote_limit():
            self._terms.echo_term(request.status.term)
        return True

    def grant_vote(self, sender: int, request: VoteRequest) -> bool:
        """Return whether the admitted `request` gets a vote, which is sent once it is durable."""
        context, term = self._context, request.status.term
        if not self._may_vote(sender, request):
            return False
        if (vote := context.cast_vote(term, request.kind, is_intact(request.status))) is None:
            return False
        reply = self.build_reply(request, vote)
        context.persist_vote(lambda: context.runtime.send(sender, reply))
        return True

    def build_reply(self, request: VoteRequest, vote: Vote) -> VoteReply:
        """Return `vote` with this server's signatures for the first entries of the term."""
        context, candidate = self._context, request.status
        rejoin_signature = recovery_signature = None
        if request.kind is not QuorumKind.MEMBERS:
            rejoin_signature = context.sign_rejoin(request.voter_nonce)
        if request.kind is QuorumKind.RECOVERY:
            digest = compute_consent_digest(context.manifest, candidate.term, candidate.lock_size)
            recovery_signature = context.signing_key.sign(digest)
        status = self.build_status()
        return VoteReply(request.request_id, status, vote, rejoin_signature, recovery_signature)

    def _may_vote(self, sender: int, request: VoteRequest) -> bool:
        context, own, candidate = self._context, self.build_status(), request.status
        return (
            context.safety.may_vote(request.kind, is_intact(candidate))
            and (request.kind is QuorumKind.MEMBERS or not own.is_fetching_lock)
            and not self._transfer.offers.has_other_branch(sender, candidate.rank)
            and not own.is_collecting_locks
            and candidate.term > own.term
            and candidate.term % context.manifest.server_count == sender
            and candidate.rank >= own.rank
            and (not own.has_leader or sender == context.term_owner)
            and not context.log.is_backlogged
            and not context.suspicions.is_banned(sender)
        )
