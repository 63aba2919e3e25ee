"""The rounds that this server coordinates, and the dispatch of their messages."""

from collections import defaultdict, deque
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened, ClusterReassigned, Entry, Verdict
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE, compute_confirmation_quorum
from ruvera.ledger.state import Phase
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.claims import TicketClaims
from ruvera.node.coordinator.confirming import Confirming
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.finishing import Certifying, Dissolving, Releasing
from ruvera.node.coordinator.join_attestations import attest_joins
from ruvera.node.coordinator.messages import (
    AttachMember,
    AttestJoins,
    ForwardReply,
    JoinsAttested,
    StandbyRoster,
)
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.coordinator.standby import RecoveredRoster, Standby
from ruvera.node.coordinator.takeover import Polling, resume_attesting
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.evidence.store import EvidenceStore
from ruvera.node.gateway.dissolve_outbox import MIN_CLUSTER_AGE_S
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.messages import CancelRoster, StartCluster, Ticket
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.tickets import verify_ticket
from ruvera.protocol.collectors import DealCollector
from ruvera.protocol.frames import ClusterReply, decode_device_frame
from ruvera.protocol.reserve_proof import pack_join_keys
from ruvera.runtime import ConditionalTimer
from ruvera.serialization import encode

# For each gateway, which may learn of a reassignment before the successor does.
MAX_EARLY_ATTACH_COUNT = MAX_CLUSTER_SIZE
MAX_ROUND_COUNT = 500
# A former coordinator's certificate can overtake a dissolve, which then has to be reconsidered.
# The new poll begins well before the servers abort the cluster.
REPOLL_AFTER_S = timing.DEVICE_TIMEOUT_S / 2
# Gateways soon collect Dissolve statements, and a certificate for the others could then leave
# neither group a quorum.
REPOLL_OUTAGE_S = MIN_CLUSTER_AGE_S - timing.DEVICE_TIMEOUT_S


class Coordinator:
    """Starts a round for each roster from a lobby and each cluster that the ledger assigns here."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        fetcher: EvidenceFetcher,
        store: EvidenceStore,
        rosters: RosterCache,
        election_clock: ElectionClock,
    ) -> None:
        self.rounds: dict[bytes, Round] = {}
        self._context = context
        self._placement = placement
        self._fetcher = fetcher
        self._store = store
        self._rosters = rosters
        self._election_clock = election_clock
        self._standby = Standby(context)
        self._clock = LiveClock(context)
        self._last_live_s = context.runtime.get_monotonic_s()
        self._claims = TicketClaims(context)
        self._early_attaches: dict[int, deque[AttachMember]] = defaultdict(
            lambda: deque(maxlen=MAX_EARLY_ATTACH_COUNT)
        )
        # Whether the ledger may assign this server a cluster without a round, as after a restart.
        self._may_have_orphans = True
        self._timer = ConditionalTimer(
            context.runtime,
            timing.TICK_INTERVAL_S,
            self._handle_tick,
            lambda: bool(self.rounds) or self._may_have_orphans,
        )
        context.runtime.subscribe(StartCluster, self._handle_start)
        context.runtime.subscribe(ForwardReply, self._handle_reply)
        context.runtime.subscribe(AttachMember, self._handle_attach)
        context.runtime.subscribe(EvidenceStored, self._handle_stored)
        context.runtime.subscribe(AttestJoins, partial(attest_joins, context, self._election_clock))
        context.runtime.subscribe(JoinsAttested, self._handle_attestation)
        context.machine.subscribe_openings(self._handle_assignments)
        context.machine.subscribe(self._handle_reassignment, ClusterReassigned)

    def start(self) -> None:
        """Take over the clusters of the previous process, once the ledger is live."""
        self._timer.start()

    def _handle_start(self, sender: int, message: StartCluster) -> None:
        context = self._context
        if sender in context.state.suspended_servers:
            return
        for ticket in () if sender == context.runtime.server_index else message.tickets:
            verify_ticket(context, ticket)
        joins = [ticket.join for ticket in message.tickets]
        deals = DealCollector(context.manifest, message.nonce, joins)
        context.reserve.collect_proof(
            pack_join_keys(deals.headers),
            self._placement.select_nearest_servers,
            partial(self._claim_tickets, sender, message, deals),
        )

    def _claim_tickets(
        self, lobby: int, message: StartCluster, deals: DealCollector, reserve_proof: bytes
    ) -> None:
        message = replace(message, reserve_proof=reserve_proof)
        start_round = partial(self._start_round, lobby, message, deals)
        # Members who deal in a region that is cut off must dissolve before they can join again.
        on_granted = partial(self._context.connectivity.call_when_connected, start_round)
        self._claims.claim_tickets(lobby, message, on_granted)

    def _start_round(self, lobby: int, message: StartCluster, deals: DealCollector) -> None:
        context = self._context
        # A roster that is dropped during a leader election would cost its members seconds.
        is_listed = context.runtime.server_index in context.replica.live_servers
        may_open = is_listed and context.replica.is_ready and not context.state.is_voting_paused
        is_stale = context.liveness.detect_backlog() or self._election_clock.has_grace_expired()
        if is_stale or not may_open or len(self.rounds) >= MAX_ROUND_COUNT:
            return
        voters = [ticket.voter_index for ticket in message.tickets]
        if sum(context.state.get_receipt_index(voter) is None for voter in voters) < MIN_SET_SIZE:
            return  # Replayed tickets could otherwise use up MAX_ROUND_COUNT.
        cluster_id = deals.cluster.cluster_id
        is_known = cluster_id in self.rounds or cluster_id in context.state.open_clusters
        if is_known or not self._is_responsible(cluster_id):
            return
        # A roster that another has overtaken cannot finish, and may not even dissolve.
        unavailable = tuple(context.state.list_unavailable_voters(voters))
        quorum = compute_confirmation_quorum(len(voters))
        if len(voters) - len(unavailable) < quorum:
            context.runtime.send(lobby, CancelRoster(message.nonce, unavailable))
            return
        cluster_round = self._create_round(cluster_id, message.tickets)
        stage = CollectingDeals(cluster_round, lobby, message, deals)
        self._rosters.add_roster(cluster_id, stage.roster)
        context.runtime.broadcast(stage.standbys, StandbyRoster(cluster_id, encode(message)))
        cluster_round.enter_stage(stage)

    def _handle_reply(self, sender: int, message: ForwardReply) -> None:
        reply = decode_device_frame(message.frame)
        if isinstance(reply, ClusterReply) and reply.cluster_id in self.rounds:
            cluster_round = self.rounds[reply.cluster_id]
            cluster_round.record_deposit_digests(sender, message)
            cluster_round.handle_reply(sender, message.voter_index, reply)

    def _handle_attach(self, sender: int, message: AttachMember) -> None:
        if cluster_round := self.rounds.get(message.cluster_id):
            cluster_round.attach_member(sender, message)
        else:
            self._early_attaches[sender].append(message)

    def _handle_attestation(self, sender: int, message: JoinsAttested) -> None:
        cluster_round = self.rounds.get(message.cluster_id)
        stage = cluster_round and cluster_round.stage
        if isinstance(stage, CollectingDeals) and stage.attestations and stage.opening is None:
            stage.attestations.add_attestation(sender, message.signature)
            stage.advance()

    def _handle_stored(self, sender: int, message: EvidenceStored) -> None:
        if not self._is_responsible(message.cluster_id):
            return  # A round outlives its cluster until the next tick.
        cluster_round = self.rounds.get(message.cluster_id)
        if cluster_round is not None and cluster_round.replication is not None:
            cluster_round.replication.handle_acknowledgement(sender, message)
            cluster_round.stage.advance()

    def _handle_reassignment(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ClusterReassigned) and verdict.is_accepted:
            self._handle_assignments([entry])

    def _handle_assignments(self, entries: Sequence[ClusterOpened | ClusterReassigned]) -> None:
        own_index = self._context.runtime.server_index
        for entry in entries:
            if entry.coordinator == own_index:
                self._advance_own_cluster(entry.cluster_id)

    def _advance_own_cluster(self, cluster_id: bytes) -> None:
        if cluster_round := self.rounds.get(cluster_id):
            cluster_round.stage.advance()
        else:
            self._may_have_orphans = True
            self._timer.start()
            # Deferred, because a later entry of the same commit may end the cluster.
            self._context.runtime.call_later(0, self._take_over_orphans)

    def _handle_tick(self) -> None:
        self._take_over_orphans()
        now_s = self._context.runtime.get_monotonic_s()
        is_long_outage = now_s - self._last_live_s >= REPOLL_OUTAGE_S
        is_interrupted = is_long_outage or not self._context.may_count_ballots
        if self._context.replica.is_live:
            self._last_live_s = now_s
        for cluster_id, cluster_round in list(self.rounds.items()):
            stage = cluster_round.stage
            if not self._is_responsible(cluster_id):
                # Dropping the stage frees the encrypted shares without waiting for the collector.
                self.rounds.pop(cluster_id).stage = RoundStage(cluster_round)
                cluster_round.replication = None
            elif (
                _needs_poll(stage, is_interrupted)
                and cluster_id in self._context.state.open_clusters
            ):
                self._poll_members(cluster_round)
            else:
                cluster_round.check_timers()

    def _is_responsible(self, cluster_id: bytes) -> bool:
        state, own_index = self._context.state, self._context.runtime.server_index
        if cluster := state.open_clusters.get(cluster_id):
            return cluster.coordinator == own_index
        if own_index in state.suspended_servers:
            return False
        can_open = state.phase is Phase.OPEN and state.grace_ended_index is None
        return can_open and state.get_cluster_end_index(cluster_id) is None

    def _take_over_orphans(self) -> None:
        context = self._context
        if not self._may_have_orphans or not context.replica.is_live:
            return
        self._may_have_orphans = False
        for cluster_id in list(context.state.open_clusters):
            if cluster_id not in self.rounds and self._is_responsible(cluster_id):
                self._take_over_cluster(cluster_id)

    def _take_over_cluster(self, cluster_id: bytes) -> None:
        cluster_round = self._create_round(cluster_id, ())
        if stage := resume_attesting(cluster_round, self._store):
            cluster_round.enter_stage(stage)
            return
        self._poll_members(cluster_round, self._standby.recover_roster(cluster_id))
        for gateway, messages in self._early_attaches.items():
            for message in messages:
                if message.cluster_id == cluster_id:
                    cluster_round.attach_member(gateway, message)

    def _poll_members(self, cluster_round: Round, roster: RecoveredRoster | None = None) -> None:
        holders = self._context.state.open_clusters[cluster_round.cluster_id].holders
        stage = Polling(cluster_round, self._fetcher, self._store, holders, roster)
        cluster_round.enter_stage(stage)

    def _create_round(self, cluster_id: bytes, tickets: tuple[Ticket, ...]) -> Round:
        cluster_round = Round(
            self._context, self._placement, self._clock, self._rosters, cluster_id, tickets
        )
        if not self.rounds:  # The timer has not been running.
            self._last_live_s = self._context.runtime.get_monotonic_s()
        self.rounds[cluster_id] = cluster_round
        self._timer.start()
        return cluster_round


def _needs_poll(stage: RoundStage, is_interrupted: bool) -> bool:
    """Return whether `stage` rests on answers or keys that may since have been superseded."""
    if isinstance(stage, Dissolving):
        return stage.has_released_member and stage.get_age_s() >= REPOLL_AFTER_S
    return is_interrupted and isinstance(stage, Confirming | Certifying | Releasing)
