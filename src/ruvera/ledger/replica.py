"""One server's replica of the ledger: the public interface, and the routing of messages."""

import logging
from collections.abc import Callable

from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import Checkpoint, ProvenEntry
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.ledger.catch_up import CatchUp
from ruvera.ledger.clock import TICK_INTERVAL_S
from ruvera.ledger.context import ReplicaContext
from ruvera.ledger.election import LeaderElection
from ruvera.ledger.follower import Follower
from ruvera.ledger.incarnations import is_consensus_entry
from ruvera.ledger.leader import Leader
from ruvera.ledger.liveness import LIVE_TIMEOUT_S
from ruvera.ledger.log import StateMachine
from ruvera.ledger.messages import (
    AcknowledgementBatch,
    Append,
    Commit,
    FetchReply,
    FetchRequest,
    PreVoteRequest,
    RejoinRequest,
    RelayRequest,
    Submit,
    VoteReply,
    VoteRequest,
    VoterStatus,
)
from ruvera.ledger.relay import RELAY_GROUP_SIZE, Relay
from ruvera.ledger.store import initialize_storage
from ruvera.runtime import MessageT, Runtime, Storage, call_periodically

__all__ = ["MAX_PAYLOAD_BYTES", "Replica", "initialize_storage"]

logger = logging.getLogger(__name__)

MAX_PAYLOAD_BYTES = 256 * 1024
# From about 250 entries a second, submissions wait for the next acknowledgement.
MIN_ROUND_ENTRIES_TO_DEFER = 20
MAX_DEFERRED_PAYLOADS = 16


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
    ) -> None:
        self._context = context = ReplicaContext(runtime, storage, manifest, signing_key, machine)
        self._relay_group_size = relay_group_size
        self._is_replayed = False
        self._leader: Leader | None = None
        self._follower = Follower(context)
        self._relay = Relay(context)
        self._catch_up = CatchUp(context, self._follower)
        self._election = LeaderElection(context, self._become_leader)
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
        self._subscribe(RejoinRequest, self._handle_rejoin_request)
        self._subscribe(Append, self._handle_leader_message)
        self._subscribe(Commit, self._handle_leader_message)
        self._subscribe(RelayRequest, self._handle_relay_request)
        self._subscribe(AcknowledgementBatch, self._handle_acknowledgements)
        self._subscribe(FetchRequest, self._catch_up.handle_fetch_request)
        self._subscribe(FetchReply, self._catch_up.handle_fetch_reply)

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
    def lagging_servers(self) -> tuple[int, ...]:
        """The live servers whose acknowledgements arrive late, as the leader reports them."""
        return self._context.lagging_servers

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
    def checkpoint(self) -> Checkpoint | None:
        """The majority-signed checkpoint of the committed entries."""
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
        _verify_payload(payload)
        if self._leader is not None:
            self._leader.enqueue_payload(payload)
        elif (
            self._context.round_entry_count >= MIN_ROUND_ENTRIES_TO_DEFER
            and len(self._context.deferred_payloads) < MAX_DEFERRED_PAYLOADS
        ):
            self._context.deferred_payloads.append(payload)
        elif self.leader_index is not None:
            self._context.runtime.send(self.leader_index, Submit(payload))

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
            return self._election.describe_blocker()
        if context.matched_size < self._follower.leader_size:
            return f"catching up: {context.matched_size} of {self._follower.leader_size} entries"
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
            if self._is_replayed:
                handler(sender, message)

        self._context.runtime.subscribe(message_type, handle_message)

    def _replay_slice(self) -> None:
        context = self._context
        if not context.log.replay_slice():
            context.runtime.call_later(0.0, self._replay_slice)
            return
        context.matched_size = context.log.committed_size
        self._is_replayed = True
        self._election.start()
        call_periodically(context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        if self._leader is None:
            self._election.handle_tick()
        elif self._leader.has_quorum() and not self._context.log.is_backlogged:
            self._leader.handle_tick()
        else:
            self._step_down()

    def _become_leader(self, voters: dict[int, VoterStatus], is_cold_start: bool) -> None:
        logger.info("elected leader of term %d (cold start: %s)", self.term, is_cold_start)
        self._leader = Leader(self._context, voters, is_cold_start, self._relay_group_size)
        self._leader.start()

    def _step_down(self) -> None:
        if self._leader is not None:
            logger.info("stepped down as leader in term %d", self.term)
            self._leader.stop()
            self._leader = None

    def _handle_submit(self, sender: int, message: Submit) -> None:
        if self._leader is not None:
            self.submit(message.payload)

    def _handle_rejoin_request(self, sender: int, request: RejoinRequest) -> None:
        if self._leader is not None and request.term == self.term:
            self._leader.handle_rejoin_request(sender, request)

    def _handle_leader_message(self, sender: int, message: Append | Commit) -> None:
        if isinstance(message, Append):
            self._follower.handle_append(sender, message)
        else:
            self._follower.handle_checkpoint(message.checkpoint)
        self._catch_up.schedule_gap_check()

    def _handle_relay_request(self, sender: int, request: RelayRequest) -> None:
        self._relay.forward_request(request)
        # Deferred, so that the forwarded copies leave before this server applies the round.
        own_index = self._context.server_index
        self._context.runtime.call_later(
            0.0, lambda: self._handle_leader_message(own_index, request.message)
        )

    def _handle_acknowledgements(self, sender: int, batch: AcknowledgementBatch) -> None:
        self._context.observe_term(batch.term)
        if batch.term < self.term:
            return
        if self._leader is not None:
            self._leader.handle_acknowledgements(batch.items)
            for payload in batch.payloads:
                self.submit(payload)
        elif self._context.term_owner != self._context.server_index:
            self._relay.add_acknowledgements(batch.items, batch.payloads)


def _verify_payload(payload: bytes) -> None:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise VerificationError(
            f"ledger entry of {len(payload)} bytes exceeds the limit of {MAX_PAYLOAD_BYTES}"
        )
    if is_consensus_entry(payload):
        raise VerificationError("TermStarted and Rejoined entries cannot be submitted")
