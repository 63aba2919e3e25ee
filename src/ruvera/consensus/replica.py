"""One server's replica of the ledger: the public interface, and the routing of messages."""

import logging
from collections.abc import Callable

from ruvera.consensus.campaign import Mandate
from ruvera.consensus.catch_up import CatchUp
from ruvera.consensus.clock import TICK_INTERVAL_S
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.election import LeaderElection
from ruvera.consensus.follower import Follower
from ruvera.consensus.forks import ForkResolver
from ruvera.consensus.leader import Leader
from ruvera.consensus.liveness import LIVE_TIMEOUT_S
from ruvera.consensus.log import StateMachine
from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    AuthorityRequest,
    Commit,
    Complaint,
    FetchReply,
    FetchRequest,
    ForkNotice,
    ForkProof,
    PreVoteRequest,
    RejoinRequest,
    RelayRequest,
    Submit,
    VoteReply,
    VoteRequest,
)
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES, verify_submission
from ruvera.consensus.quorum import count_required_servers, describe_missing_quorum
from ruvera.consensus.read_barrier import BarrierReply, BarrierRequest, ReadBarrier
from ruvera.consensus.relay import RELAY_GROUP_SIZE, Relay
from ruvera.consensus.store import initialize_storage
from ruvera.consensus.submissions import Submissions
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import Checkpoint, ProvenEntry
from ruvera.election.manifest import Manifest
from ruvera.runtime import MessageT, Runtime, Storage, call_periodically

__all__ = ["MAX_PAYLOAD_BYTES", "Replica", "initialize_storage"]

logger = logging.getLogger(__name__)

CHECKPOINT_SAVE_INTERVAL_S = 4.0


class Replica:
    """Replicates the log with Raft, and applies it to `machine`. See docs/ledger.md.

    `machine.commit(size)` is called only once `checkpoint` covers `size`, so its listeners may
    call `prove_entry`, `read_entries` and `submit`.
    """

    def __init__(
        self,
        runtime: Runtime,
        storage: Storage,
        manifest: Manifest,
        signing_key: SigningKey,
        machine: StateMachine,
        relay_group_size: int = RELAY_GROUP_SIZE,
        is_admissible: Callable[[bytes], bool] = lambda _: True,
    ) -> None:
        self._context = context = ReplicaContext(runtime, storage, manifest, signing_key, machine)
        self._relay_group_size = relay_group_size
        self._is_admissible = is_admissible
        self._is_replayed = False
        self._leader: Leader | None = None
        forks = ForkResolver(context, self._step_down)
        self._follower = Follower(context, forks.handle_conflict)
        self._submissions = Submissions(context)
        self._relay = Relay(context)
        self._catch_up = CatchUp(context, self._follower)
        self._election = LeaderElection(context, self._become_leader)
        self._barrier = ReadBarrier(context)
        context.term_listeners += [
            self._step_down,
            self._follower.reset_term_state,
            self._relay.discard_batch,
            self._catch_up.reset_term_state,
            self._election.cancel_campaign,
        ]
        self._subscribe(PreVoteRequest, self._election.handle_pre_vote_request)
        self._subscribe(VoteRequest, self._election.handle_vote_request)
        self._subscribe(VoteReply, self._election.handle_vote_reply)
        self._subscribe(Submit, self._handle_submit)
        self._subscribe(Complaint, self._handle_complaint)
        self._subscribe(AuthorityRequest, self._handle_authority_request)
        self._subscribe(RejoinRequest, self._handle_rejoin_request)
        self._subscribe(Append, self._handle_leader_message)
        self._subscribe(Commit, self._handle_leader_message)
        self._subscribe(RelayRequest, self._handle_relay_request)
        self._subscribe(AcknowledgementBatch, self._handle_acknowledgements)
        self._subscribe(FetchRequest, self._catch_up.handle_fetch_request)
        self._subscribe(FetchReply, self._catch_up.handle_fetch_reply)
        self._subscribe(BarrierRequest, self._barrier.handle_request)
        self._subscribe(BarrierReply, self._barrier.handle_reply)
        self._subscribe(ForkNotice, forks.handle_notice)
        self._subscribe(ForkProof, forks.handle_proof)

    @property
    def is_replaying(self) -> bool:
        """Whether this server is still loading its stored log."""
        return not self._is_replayed

    @property
    def is_ready(self) -> bool:
        """Whether this server has rejoined and caught up since its start, and so may answer."""
        return self._context.is_member

    @property
    def is_live(self) -> bool:
        """Whether a leader recently reported this server and a majority as live."""
        context = self._context
        contact_age_s = context.runtime.get_monotonic_s() - context.last_append_monotonic_s
        return (
            context.is_member
            and context.has_leader
            and contact_age_s < LIVE_TIMEOUT_S
            and len(context.live_servers) >= context.manifest.majority
            and context.server_index in context.live_servers
        )

    @property
    def is_lagging(self) -> bool:
        """Whether the leader reports that this server's acknowledgements arrive late."""
        return self._context.server_index in self._context.lagging_servers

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
    def required_server_count(self) -> int:
        """How many servers must be reachable for the ledger to run, or to resume by itself."""
        return count_required_servers(self._context.manifest, self._election.last_voters)

    @property
    def checkpoint(self) -> Checkpoint | None:
        """The checkpoint of the committed entries. Its signatures may not be verified yet."""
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

        If no quorum confirms that, it calls `callback(False)` instead, within about 3 s.
        """
        self._barrier.add_callback(callback)

    def suspect_leader(self, reason: str) -> None:
        """Stop following the leader for a while. It is deposed if a majority does so."""
        if self._context.has_leader:
            self._context.suspect_leader(reason)

    def verify_latest_checkpoint(self) -> Checkpoint | None:
        """Return `checkpoint` if a majority signed it, and otherwise the last one that is valid."""
        return self._context.verify_latest_checkpoint()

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

    def describe_blocker(self) -> str | None:
        """Say why this replica is not live and what the operator must do, or return None."""
        context = self._context
        if self.is_live:
            return None
        if not self._is_replayed:
            return f"replaying the stored ledger: {context.log.size} entries are loaded"
        if not context.has_leader:
            return describe_missing_quorum(context.manifest, self._election.last_voters)
        if context.matched_size < self._follower.leader_size:
            return f"catching up: {context.matched_size} of {self._follower.leader_size} entries"
        if context.disk_monitor.is_slow:
            return f"slow disk: this server's writes take over {SLOW_WRITE_S} s; check its storage"
        if not context.is_member:
            return "rejoining: waiting for a majority to commit this server's restart"
        return (
            f"waiting for the leader, server {context.term_owner}, to hear from this server and "
            "from a majority; if this lasts, check the servers' network and disks"
        )

    def _subscribe(
        self, message_type: type[MessageT], handler: Callable[[int, MessageT], None]
    ) -> None:
        def handle_message(sender: int, message: MessageT) -> None:
            # Until its whole log is loaded, this server counts as unreachable.
            if self._context.is_running:
                handler(sender, message)

        self._context.runtime.subscribe(message_type, handle_message)

    def _replay_slice(self) -> None:
        context = self._context
        if not context.log.replay_slice():
            context.runtime.call_later(0.0, self._replay_slice)
            return
        context.matched_size = context.log.committed_size
        self._is_replayed = context.is_running = True
        self._election.start()
        self._repeat_while_running(TICK_INTERVAL_S, self._handle_tick)
        self._repeat_while_running(CHECKPOINT_SAVE_INTERVAL_S, context.log.save_verified_checkpoint)

    def _repeat_while_running(self, interval_s: float, callback: Callable[[], None]) -> None:
        context = self._context
        call_periodically(
            context.runtime, interval_s, lambda: callback() if context.is_running else None
        )

    def _handle_tick(self) -> None:
        self._context.disk_monitor.handle_tick()
        self._submissions.handle_tick()
        self._barrier.handle_tick()
        if self._leader is None:
            self._follower.handle_tick()
            self._election.handle_tick()
        elif self._leader.has_quorum() and not self._context.log.is_backlogged:
            self._election.record_leader()
            self._leader.handle_tick()
        else:
            self._step_down()

    def _become_leader(self, mandate: Mandate) -> None:
        logger.info("elected leader of term %d (%s)", self.term, mandate.authority.kind.name)
        self._leader = Leader(self._context, mandate, self._relay_group_size)
        self._leader.start()

    def _step_down(self) -> None:
        if self._leader is not None:
            logger.info("stepped down as leader in term %d", self.term)
            self._leader.stop()
            self._leader = None

    def _handle_submit(self, sender: int, message: Submit) -> None:
        verify_submission(message.payload)
        if self._leader is not None and self._is_admissible(message.payload):
            self._leader.enqueue_payload(sender, message.payload)

    def _handle_complaint(self, sender: int, message: Complaint) -> None:
        self._handle_submit(sender, Submit(message.payload))
        # A server that is still catching up would not see the entry commit in time.
        is_current = self.is_ready or self._context.matched_size >= self._follower.leader_size
        if self._leader is None and is_current and self._is_admissible(message.payload):
            self._submissions.handle_complaint(sender, message.payload)

    def _handle_authority_request(self, sender: int, request: AuthorityRequest) -> None:
        if self._leader is not None and request.term == self.term:
            self._leader.send_authority(sender)

    def _handle_rejoin_request(self, sender: int, request: RejoinRequest) -> None:
        if self._leader is not None:
            self._leader.handle_rejoin_request(sender, request)

    def _handle_leader_message(self, sender: int, message: Append | Commit) -> None:
        self._follower.verify_message(message)
        self._follow_leader(sender, message)

    def _follow_leader(self, sender: int, message: Append | Commit) -> None:
        if not self._context.is_running:
            return
        if isinstance(message, Append):
            self._follower.handle_append(sender, message)
        else:
            self._follower.handle_checkpoint(message.checkpoint)
        self._catch_up.schedule_gap_check()

    def _handle_relay_request(self, sender: int, request: RelayRequest) -> None:
        context = self._context
        self._follower.verify_message(request.message)
        self._relay.forward_request(request)
        # Deferred, so that the forwarded copies leave before this server applies the round.
        context.runtime.call_later(
            0.0, lambda: self._follow_leader(context.server_index, request.message)
        )

    def _handle_acknowledgements(self, sender: int, batch: AcknowledgementBatch) -> None:
        if self._leader is None:
            is_relay = self._context.term_owner != self._context.server_index
            if batch.term == self.term and batch.items and is_relay:
                self._relay.add_acknowledgement(sender, batch)
        elif batch.term == self.term:
            self._leader.handle_acknowledgements(batch.items)
            for payload in batch.payloads:
                self._handle_submit(sender, Submit(payload))
        elif batch.term > self.term and self._election.accept_later_term(sender, batch.term):
            self._step_down()
            self._election.start_pre_vote(is_overdue=True)
