"""One server's replica of the ledger: the public interface, and the routing of messages."""

import logging
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from ruvera.consensus.campaign import FirstRound
from ruvera.consensus.catch_up import CatchUp
from ruvera.consensus.clock import TICK_INTERVAL_S
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.duplicates import handle_superseded, report_successor
from ruvera.consensus.endorsement import Endorser
from ruvera.consensus.errors import FORK_REMEDY
from ruvera.consensus.follower import Follower, RoundContent
from ruvera.consensus.forks import ForkDetector, handle_proof_request
from ruvera.consensus.leader import Leader
from ruvera.consensus.links import LinkProbe, LinkReply
from ruvera.consensus.liveness import LIVE_TIMEOUT_S
from ruvera.consensus.log import CHECKPOINT_INTERVAL_ENTRIES, StateMachine
from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    CommitProof,
    CommitProofRequest,
    Endorsement,
    EndorsementRequest,
    FetchProbe,
    FetchReply,
    FetchRequest,
    IgnoredEntry,
    LockOffer,
    LockRequest,
    OfferSent,
    PayloadPreview,
    PreVoteRequest,
    RejoinRequest,
    RelayRequest,
    SignaturePreview,
    Submit,
    Superseded,
    TermEcho,
    ViewRequest,
    VoteReply,
    VoteRequest,
    WritePending,
)
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES, verify_submission
from ruvera.consensus.quorum import count_required_servers, describe_slow_quorum
from ruvera.consensus.read_barrier import BarrierReply, BarrierRequest, ReadBarrier
from ruvera.consensus.recent_commits import CommitReport, CommitRequest, RecentCommits
from ruvera.consensus.relay import RELAY_GROUP_SIZE, Relay
from ruvera.consensus.startup.blockers import describe_missing_quorum
from ruvera.consensus.startup.lock_offers import OfferSender
from ruvera.consensus.startup.mirror_transfer import MirrorTransfer
from ruvera.consensus.startup.mode import StartupMode
from ruvera.consensus.startup.rollback import CommitRecorder
from ruvera.consensus.startup.segments import build_segment, load_segment
from ruvera.consensus.store import initialize_storage
from ruvera.consensus.submission_batcher import SubmissionBatcher
from ruvera.consensus.submission_queue import FORWARDING_SENDER
from ruvera.consensus.submissions import Submissions
from ruvera.consensus.view_change import ViewChange
from ruvera.consensus.witnesses import WitnessReport, WitnessRequest
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import Checkpoint, ProvenEntry
from ruvera.election.closing_record import KeyDirectoryStore, SegmentKind
from ruvera.election.manifest import Manifest
from ruvera.runtime import MessageT, Runtime, Storage, call_periodically
from ruvera.serialization import encode

__all__ = ["MAX_PAYLOAD_BYTES", "Replica", "initialize_storage"]

logger = logging.getLogger(__name__)

CHECKPOINT_SAVE_INTERVAL_S = 4.0
# At ten times the planned peak, a leader that keeps up sends half as many entries in a batch.
CONGESTED_BATCH_ENTRY_COUNT = 250


class Replica:
    """Replicates the log, and applies it to `machine`. See docs/ledger.md.

    `machine.commit(size)` is called only once `checkpoint` covers `size`, so its listeners may
    call `prove_entry`, `read_entries` and `submit`. `key_directory` keeps the last vote's term and
    the signed close, even if `storage` is lost.
    """

    def __init__(
        self,
        runtime: Runtime,
        storage: Storage,
        manifest: Manifest,
        signing_key: SigningKey,
        machine: StateMachine,
        key_directory: KeyDirectoryStore,
        relay_group_size: int = RELAY_GROUP_SIZE,
    ) -> None:
        self._context = context = ReplicaContext(
            runtime, storage, manifest, signing_key, machine, key_directory
        )
        self._relay_group_size = relay_group_size
        self._leader: Leader | None = None
        self._follower = Follower(context)
        self._submissions = Submissions(context)
        self._batcher = SubmissionBatcher(context)
        self._relay = Relay(context)
        self._catch_up = CatchUp(context, self._follower)
        self._fork_detector = ForkDetector(context)
        self._view_change = ViewChange(context, self._become_leader)
        self._lock_transfer = self._view_change.lock_transfer
        self.mirror_transfer = MirrorTransfer(context, self._lock_transfer)
        self._commit_recorder = CommitRecorder(context)
        self._barrier = ReadBarrier(context)
        self._recent_commits = RecentCommits(context, self._barrier)
        endorser = Endorser(context)
        context.term_listeners += [
            self._step_down,
            self._follower.reset_term_state,
            self._relay.discard_batch,
            endorser.discard_payloads,
            self._catch_up.reset_term_state,
            self._view_change.cancel_campaign,
        ]
        self._subscribe(PreVoteRequest, self._handle_pre_vote_request)
        self._subscribe(Superseded, partial(handle_superseded, context))
        self._subscribe(VoteRequest, self._view_change.handle_vote_request)
        self._subscribe(VoteReply, self._view_change.handle_vote_reply)
        self._subscribe(TermEcho, self._view_change.handle_term_echo)
        self._subscribe(Submit, self._route_submit)
        self._subscribe(IgnoredEntry, self._handle_complaint)
        self._subscribe(ViewRequest, self._handle_view_request)
        self._subscribe(RejoinRequest, self._handle_rejoin_request)
        self._subscribe(WritePending, self._handle_write_pending)
        self._subscribe(LinkProbe, lambda sender, _: runtime.send(sender, LinkReply()))
        self._subscribe(LinkReply, lambda sender, _: self.record_link_reply(sender))
        self._subscribe(Append, self._handle_append)
        self._subscribe(SignaturePreview, endorser.handle_preview)
        self._subscribe(PayloadPreview, endorser.handle_payload_preview)
        self._subscribe(EndorsementRequest, endorser.handle_request)
        self._subscribe(Endorsement, self._handle_endorsement)
        self._subscribe(RelayRequest, self._handle_relay_request)
        self._subscribe(AcknowledgementBatch, self._handle_acknowledgements)
        self._subscribe(FetchRequest, self._catch_up.handle_fetch_request)
        self._subscribe(FetchReply, self._handle_fetch_reply)
        self._subscribe(FetchProbe, self._lock_transfer.handle_probe)
        self._subscribe(OfferSent, self._lock_transfer.handle_offer_sent)
        # This request alone is answered during the replay.
        self._offer_sender = OfferSender(context, self._lock_transfer.branch_choice)
        runtime.subscribe(LockRequest, self._handle_lock_request)
        self._subscribe(LockOffer, self._lock_transfer.handle_lock_offer)
        self._subscribe(BarrierRequest, self._barrier.handle_request)
        self._subscribe(BarrierReply, self._barrier.handle_reply)
        self._subscribe(WitnessRequest, self._barrier.witnesses.handle_request)
        self._subscribe(WitnessReport, self._barrier.witnesses.handle_report)
        self._subscribe(CommitRequest, self._recent_commits.handle_request)
        self._subscribe(CommitReport, self._recent_commits.handle_report)
        self._subscribe(CommitProofRequest, partial(handle_proof_request, context))
        self._subscribe(CommitProof, self._fork_detector.handle_commit_proof)

    @property
    def is_replaying(self) -> bool:
        """Whether this server is still loading its stored log."""
        return self._context.mode is StartupMode.REPLAYING

    @property
    def is_ready(self) -> bool:
        """Whether this server has rejoined and caught up since its start, and so may answer."""
        return self._context.is_ready

    @property
    def contact_age_s(self) -> float:
        """The time since the last round of a leader."""
        return self._context.runtime.get_monotonic_s() - self._context.last_append_monotonic_s

    @property
    def is_live(self) -> bool:
        """Whether entries commit, and a leader recently listed this server among a live quorum."""
        context = self._context
        return (
            context.is_ready
            and context.has_leader
            and self.contact_age_s < LIVE_TIMEOUT_S
            and len(context.live_servers) >= context.manifest.quorum
            and context.server_index in context.live_servers
            and context.has_recent_commit
        )

    @property
    def is_on_live_branch(self) -> bool:
        """Whether this server is live by a report that cannot predate a recovery."""
        context = self._context
        return self.is_live and context.clock.get_time_s() >= context.stale_reports_expire_at_s

    @property
    def is_branch_confirmed(self) -> bool:
        """Whether the peers, and not just a leader, have shown that no recovery dropped commits."""
        return self.is_live and self._barrier.is_branch_confirmed

    @property
    def has_slow_disk(self) -> bool:
        """Whether this server's own writes take over SLOW_WRITE_S."""
        return self._context.disk_monitor.is_slow

    @property
    def is_quorum_stalled(self) -> bool:
        """Whether the last leader reported that stalled disks leave too few servers live."""
        return self._context.is_quorum_stalled

    @property
    def is_lagging(self) -> bool:
        """Whether the leader reports that this server's acknowledgements arrive late."""
        return self._context.server_index in self._context.lagging_servers

    @property
    def is_leader_congested(self) -> bool:
        """Whether the size of the last batch shows that entries queue at the leader."""
        return self._context.batch_entry_count >= CONGESTED_BATCH_ENTRY_COUNT

    @property
    def is_leader(self) -> bool:
        """Whether this server leads the current term."""
        return self._leader is not None

    @property
    def leader_index(self) -> int | None:
        """The leader that this server follows, if any."""
        return self._context.term_owner if self._context.has_leader else None

    @property
    def term(self) -> int:
        """The current term. Terms increase, but are not consecutive."""
        return self._context.term

    @property
    def live_servers(self) -> tuple[int, ...]:
        """The sorted servers that the last leader reported as ready, caught up and responsive."""
        return self._context.live_servers

    @property
    def lagging_servers(self) -> tuple[int, ...]:
        """The sorted servers that have a slow disk, or that are live and acknowledge late."""
        return self._context.lagging_servers

    @property
    def surge_endorsers(self) -> tuple[int, ...]:
        """The sorted servers that check every entry of a surge. Otherwise there are none."""
        return self._context.surge_endorsers

    @property
    def required_server_count(self) -> int:
        """How many servers must be reachable for the ledger to run, or to resume by itself."""
        voters = self._view_change.last_voters
        return count_required_servers(self._context.manifest, voters.values())

    @property
    def checkpoint(self) -> Checkpoint | None:
        """The verified certificate of the committed entries."""
        return self._context.log.checkpoint

    @property
    def committed_size(self) -> int:
        """The number of committed entries."""
        return self._context.log.committed_size

    def start(self) -> None:
        """Replay the stored log in slices, then rejoin the other servers."""
        self._context.runtime.call_later(0.0, self._replay_slice)

    def submit(self, payload: bytes) -> None:
        """Send `payload` to the leader. It may be lost; retry until its effect is committed."""
        verify_submission(payload)
        if self._leader is not None:
            self._leader.enqueue_payload(self._context.server_index, payload)
        else:
            self._submissions.send_payload(payload)

    def call_after_read_barrier(self, callback: Callable[[bool], None]) -> None:
        """Call `callback(True)` once this server has every commit made so far, by any server.

        If no quorum confirms that, it calls `callback(False)` instead: within about 3 s, or 11 s
        while the quorum needs a slow disk.
        """
        self._barrier.add_callback(callback)

    def confirm_commits(self, max_age_s: float, callback: Callable[[bool], None]) -> None:
        """Like `call_after_read_barrier`, for the commits that are older than `max_age_s`.

        It may call `callback` at once, and fails about 1 s later than a barrier at most.
        """
        self._recent_commits.add_callback(max_age_s, callback)

    def renew_commit_confirmation(self, max_age_s: float) -> None:
        """Like `confirm_commits`, but in advance of any caller, and without 2n² messages."""
        self._recent_commits.renew_confirmation(max_age_s)

    def confirm_branch(self, callback: Callable[[bool], None]) -> None:
        """Pass `callback`, within 3 s, whether the peers rule out a recovery."""
        self._barrier.add_branch_callback(callback, self.is_live)

    def route_read_barriers(
        self, network: Runtime, probe_server: Callable[[int], None]
    ) -> ReadBarrier:
        """Send the barriers' messages through `network`, and return their handler."""
        self._barrier.set_routing(network, probe_server)
        return self._barrier

    def set_load_source(self, get_load: Callable[[int], float]) -> None:
        """As the leader, prefer relays with a low `get_load(server)`."""
        self._context.get_load = get_load

    def evict_servers(self, servers: Iterable[int]) -> None:
        """On the leader, list `servers` as not live until each acknowledges another round."""
        if self._leader is not None:
            self._leader.evict_servers(servers)

    def handle_disconnect(self, server: int) -> None:
        """Suspect `server` before any timeout, since an exiting process closes its connections."""
        if self._leader is not None:
            self._leader.handle_disconnect(server)
        else:
            self._view_change.handle_disconnect(server)

    def take_link_probes(self, servers: Sequence[int], count: int) -> list[int]:
        """On the leader, return up to `count` of `servers`, whose links the caller then tests."""
        if self._leader is None:
            return []
        return self._leader.links.take_next_probes(servers, count, self._context.clock.get_time_s())

    def record_link_reply(self, server: int) -> None:
        """Record that `server` has directly answered a direct message of this server."""
        if self._leader is not None:
            self._leader.links.record_reply(server, self._context.clock.get_time_s())

    def suspect_leader(self, reason: str) -> None:
        """Stop following the leader for a while. It is deposed if a quorum does so."""
        if self._context.has_leader:
            self._context.suspect_leader(reason)

    def get_root(self, size: int) -> bytes:
        """Return the Merkle root of the first `size` entries, which must be committed."""
        if not 0 <= size <= self.committed_size:
            raise IndexError(f"size {size} is outside {self.committed_size} committed entries")
        return self._context.log.get_root(size)

    def read_entries(self, first_index: int, limit: int) -> list[tuple[bytes, bytes]]:
        """Return up to `limit` committed (payload, verdict) pairs from `first_index` on."""
        end_index = min(first_index + limit, self.committed_size)
        records = self._context.log.read_records(first_index, end_index)
        return [(record.payload, record.verdict) for record in records]

    def prove_entry(self, index: int) -> ProvenEntry:
        """Return the committed entry at `index` with its proof under `checkpoint`."""
        return self._context.log.prove_entry(index)

    def save_segment(self, kind: SegmentKind, required_size: int) -> None:
        """Keep the last commits in the key directory, for logs of under `required_size` entries."""
        context, log = self._context, self._context.log
        self._commit_recorder.load_close()
        stored = load_segment(context.key_directory, context.manifest, kind)
        is_stored = stored and log.has_prefix(stored.checkpoint.size, stored.checkpoint.root)
        # In a long ledger, only an early checkpoint lets the segment reach back to the opening.
        checkpoint = (
            log.find_checkpoint(required_size, required_size + 2 * CHECKPOINT_INTERVAL_ENTRIES)
            or log.checkpoint
        )
        if checkpoint is not None and not is_stored:
            segment = build_segment(log, checkpoint, required_size)
            if segment.first_index < required_size:
                context.key_directory.write_segment_later(kind, encode(segment))

    def describe_blocker(self) -> str | None:
        """Say why this replica is not live and what the operator must do, or return None."""
        context = self._context
        if self.is_live:
            return None
        if self.is_replaying:
            return f"replaying the stored ledger: {context.log.size} entries are loaded"
        if provers := self._fork_detector.list_provers():
            return (
                f"a later commit contradicts this server's ledger, as {len(provers)} servers "
                f"prove. If this lasts: {FORK_REMEDY}"
            )
        transfer = self._lock_transfer
        if not context.has_leader and (description := transfer.describe_blocker()):
            return description
        voters = self._view_change.last_voters
        if description := describe_slow_quorum(context.manifest, voters):
            return description
        if not context.has_leader:
            refusal = transfer.describe_lost_commit()
            choice = transfer.branch_choice
            branches = None
            if choice.copies.list_mirror_commits():
                branches = choice.describe_branches(needs_discard_consent=True)
            return describe_missing_quorum(context.manifest, voters, refusal, branches)
        if context.matched_size < self._follower.leader_size:
            return f"catching up: {context.matched_size} of {self._follower.leader_size} entries"
        required_prefix = context.safety.required_prefix
        if required_prefix and not context.log.has_prefix(*required_prefix):
            return (
                "the leader's log lacks the close that this server has signed; start a server "
                "whose data directory has it"
            )
        if context.disk_monitor.is_slow:
            return f"slow disk: this server's writes take over {SLOW_WRITE_S} s; check its storage"
        if not context.is_ready:
            return "rejoining: waiting for a quorum to commit this server's restart"
        return (
            f"waiting for the leader, server {context.term_owner}, to hear from this server and "
            "from a quorum; if this lasts, check the servers' network and disks"
        )

    def _subscribe(
        self, message_type: type[MessageT], handler: Callable[[int, MessageT], None]
    ) -> None:
        def handle_message(sender: int, message: MessageT) -> None:
            mode = self._context.mode
            if mode is not StartupMode.READY:
                if mode is StartupMode.REPLAYING:
                    return  # Until its whole log is loaded, this server counts as unreachable.
                self._lock_transfer.mirror_offers.record_peer(sender)
            handler(sender, message)

        self._context.runtime.subscribe(message_type, handle_message)

    def _handle_lock_request(self, sender: int, request: LockRequest) -> None:
        self._lock_transfer.mirror_offers.record_peer(sender)
        self._offer_sender.handle_lock_request(sender, request)

    def _replay_slice(self) -> None:
        context = self._context
        if not context.log.replay_slice():
            context.runtime.call_later(0.0, self._replay_slice)
            return
        context.finish_replay()
        self._view_change.start()
        call_periodically(context.runtime, TICK_INTERVAL_S, self._handle_tick)
        call_periodically(context.runtime, CHECKPOINT_SAVE_INTERVAL_S, context.log.save_checkpoint)

    def _handle_tick(self) -> None:
        self._context.disk_monitor.handle_tick()
        self._submissions.handle_tick()
        self._barrier.handle_tick()
        self._recent_commits.handle_tick()
        self._commit_recorder.handle_tick()
        self._lock_transfer.handle_tick()
        if self._leader is None:
            self._view_change.handle_tick()
        elif self._leader.has_quorum() and not self._context.log.is_backlogged:
            self._view_change.record_leader()
            self._leader.handle_tick()
        else:
            self._step_down()

    def _become_leader(self, first_round: FirstRound) -> None:
        logger.info("elected leader of term %d (%s)", self.term, first_round.view.kind.name)
        self._leader = Leader(self._context, first_round, self._relay_group_size)
        self._leader.start()

    def _step_down(self) -> None:
        if self._leader is not None:
            logger.info("stepped down as leader in term %d", self.term)
            self._leader.stop()
            self._leader = None

    def _handle_pre_vote_request(self, sender: int, request: PreVoteRequest) -> None:
        report_successor(self._context, sender, request.status.nonce)
        self._view_change.handle_pre_vote_request(sender, request)

    def _route_submit(self, sender: int, message: Submit) -> None:
        self._handle_submit(sender, message)
        if self._leader is None:
            self._batcher.add_payload(message.payload)

    def _handle_submit(self, sender: int, message: Submit) -> None:
        verify_submission(message.payload)
        if self._leader is not None:
            self._leader.enqueue_payload(sender, message.payload)

    def _handle_complaint(self, sender: int, message: IgnoredEntry) -> None:
        self._handle_submit(sender, Submit(message.payload))
        # A server that is still catching up would not see the entry commit in time.
        is_current = self.is_ready or self._context.matched_size >= self._follower.leader_size
        if (
            self._leader is None
            and is_current
            and self._context.machine.is_admissible(message.payload)
        ):
            self._submissions.handle_complaint(sender, message.payload)

    def _handle_fetch_reply(self, sender: int, reply: FetchReply) -> None:
        self._catch_up.handle_fetch_reply(sender, reply)
        self._lock_transfer.handle_fetch_reply(sender, reply)

    def _handle_view_request(self, sender: int, request: ViewRequest) -> None:
        if self._leader is not None and request.term == self.term:
            self._leader.send_view(sender)

    def _handle_rejoin_request(self, sender: int, request: RejoinRequest) -> None:
        if self._leader is not None:
            self._leader.handle_rejoin_request(sender, request)

    def _handle_write_pending(self, sender: int, message: WritePending) -> None:
        if self._leader is not None and message.term == self.term:
            self._leader.handle_write_pending(sender, message)

    def _handle_endorsement(self, sender: int, message: Endorsement) -> None:
        if self._leader is not None:
            self._leader.endorsements.handle_endorsement(sender, message)

    def _handle_append(self, sender: int, append: Append) -> None:
        self._follow_leader(sender, append, self._follower.verify_message(append))

    def _follow_leader(self, sender: int, append: Append, content: RoundContent) -> None:
        if self._lock_transfer.may_follow_leader():
            self._follower.handle_append(sender, append, content)
            self._catch_up.schedule_gap_check()

    def _handle_relay_request(self, sender: int, request: RelayRequest) -> None:
        content = self._follower.verify_message(request.message)
        self._relay.forward_request(request)
        self._follow_leader(self._context.server_index, request.message, content)

    def _handle_acknowledgements(self, sender: int, batch: AcknowledgementBatch) -> None:
        if self._leader is None:
            is_relay = self._context.term_owner != self._context.server_index
            if batch.term == self.term and batch.items and is_relay:
                self._relay.add_acknowledgement(sender, batch)
        elif batch.term == self.term:
            self._leader.handle_acknowledgements(batch.items)
            for payload in batch.payloads:
                self._handle_submit(FORWARDING_SENDER, Submit(payload))
        elif batch.term > self.term and self._view_change.accept_later_term(sender, batch.term):
            self._step_down()
            self._view_change.start_pre_vote(is_overdue=True)
