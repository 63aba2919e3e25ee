"""One cluster on its coordinator: the routes to its members, and its stage."""

from collections import Counter
from collections.abc import Iterable

from ruvera.election.cluster import (
    DissolveProof,
    MemberSignature,
    compute_cluster_id,
    compute_dissolve_digest,
    verify_member_signatures,
)
from ruvera.election.entries import ClusterAborted, ClusterSetFixed, SubtotalCommitted, encode_entry
from ruvera.election.limits import MAX_CLUSTER_SIZE, compute_dissolve_quorum
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.attachments import is_attachment_proved
from ruvera.node.coordinator.messages import AttachMember, ForwardReply, ForwardRequest
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.messages import Ticket
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import RetryingSubmitter, sign_entry
from ruvera.node.timing import PROBE_DELAY_S
from ruvera.protocol.frames import ClusterReply, Dissolve, Progress

# A successor does not know the roster, so it bounds the devices that claim a seat.
MAX_ROUTES_PER_GATEWAY = 2 * MAX_CLUSTER_SIZE


class RoundStage:
    """One step of a round. The base class requests nothing and ignores replies."""

    def __init__(self, cluster_round: "Round") -> None:
        self.round = cluster_round
        self._started_s = cluster_round.clock.get_time_s()

    def get_age_s(self) -> float:
        """Return the live time since this stage began."""
        return self.round.clock.get_time_s() - self._started_s

    def handle_unseated_voter(self, gateway: int, message: AttachMember) -> None:
        """Serve a reserved voter whose device has no roster."""

    def build_request(self, voter: int) -> bytes | None:
        """Return the frame that `voter` still has to answer in this stage, if any."""
        return None

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        """Record a member's frame, or raise VerificationError.

        Any server can claim to be a member's new gateway. Without `is_first_gateway`, an unsigned
        or invalid frame therefore must not count against anyone.
        """

    def advance(self) -> None:
        """Enter the next stage if its conditions hold. Called after every event and on a timer."""


class Ending(RoundStage):
    """Submits the entry that ends the cluster until the ledger holds it."""

    def __init__(self, cluster_round: "Round", entry: SubtotalCommitted | ClusterAborted) -> None:
        super().__init__(cluster_round)
        self._is_abort = isinstance(entry, ClusterAborted)
        self._payload = encode_entry(entry)
        self._submitter = RetryingSubmitter(cluster_round.context)

    def advance(self) -> None:
        if self._is_abort or self.round.context.may_count_ballots:
            self._submitter.submit_if_due(self._payload)


class Round:
    """Drives the stages of one cluster. A quorum of Dissolve statements ends it in any stage."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: LiveClock,
        rosters: RosterCache,
        cluster_id: bytes,
        tickets: Iterable[Ticket] = (),
    ) -> None:
        self.context = context
        self.placement = placement
        self.clock = clock
        self.rosters = rosters
        self.cluster_id = cluster_id
        # The encoded Roster, if this server has built it. `rosters` may evict its copy.
        self.roster: bytes | None = None
        self.replication: EvidenceReplication | None = None
        self.dissolve_signatures: dict[int, MemberSignature] = {}
        self.absent_voters: tuple[int, ...] = ()
        self.stage = RoundStage(self)
        self._set_submitter = RetryingSubmitter(context)
        # Each member's join ID on each gateway. A route is never replaced, since any server could.
        self._routes = {item.voter_index: {item.gateway: item.join_id} for item in tickets}
        self._route_counts: Counter[int] = Counter()
        # The latest claim of each route that no ticket names, by gateway and voter.
        self._attachments: dict[tuple[int, int], AttachMember] = {}
        # By gateway and voter.
        self._deposit_digests: dict[tuple[int, int], tuple[bytes, ...]] = {}
        self._has_roster = bool(self._routes)
        self._silent_voters: set[int] = set()
        self._handled_replies: set[tuple[int, int, type[ClusterReply]]] = set()

    def enter_stage(self, stage: RoundStage) -> None:
        """Make `stage` current and send its requests."""
        self.stage = stage
        self._silent_voters, self._handled_replies = set(), set()
        self._send_requests(self._routes)
        stage.advance()

    def fix_set(self, voters: tuple[int, ...]) -> None:
        """Submit `voters` as the cluster's only set, unless the ledger has one."""
        context = self.context
        cluster = context.state.open_clusters.get(self.cluster_id)
        if cluster is not None and not cluster.fixed_voters:
            entry = ClusterSetFixed(self.cluster_id, context.runtime.server_index, voters)
            self._set_submitter.submit_if_due(encode_entry(sign_entry(context, entry)))

    def list_gateways(self) -> set[int]:
        """Return the servers that serve a member, or have claimed to."""
        return {gateway for routes in self._routes.values() for gateway in routes}

    def attach_member(self, gateway: int, message: AttachMember) -> None:
        """Add a route to a member, and repeat the request that it has not answered."""
        voter = message.voter_index
        routes = self._routes.get(voter, {})
        if self._has_roster:
            is_member = message.join_id in routes.values()
        else:
            is_member = gateway in routes or self._route_counts[gateway] < MAX_ROUTES_PER_GATEWAY
        if not is_member:
            return
        self._route_counts[gateway] += gateway not in routes
        if gateway not in routes or (gateway, voter) in self._attachments:
            self._attachments[gateway, voter] = message
        self._routes[voter] = routes | {gateway: message.join_id}
        if self._has_roster or message.has_roster:
            self.send_request(voter)
        if not message.has_roster:
            self.stage.handle_unseated_voter(gateway, message)

    def send_roster(self, gateway: int, join_id: bytes) -> None:
        """Send the roster to a member that has missed it, and so cannot sign Dissolve."""
        if self.roster is not None and self._has_roster:
            request = ForwardRequest(self.cluster_id, (join_id,), self.roster, is_roster=True)
            self.context.runtime.send(gateway, request)
        else:
            self.rosters.send_roster(self.cluster_id, join_id, gateway)

    def restrict_members(self, tickets: Iterable[Ticket]) -> None:
        """Keep only the routes to the joins of `tickets`, each after its ticket's own gateway."""
        self._routes = {
            ticket.voter_index: {ticket.gateway: ticket.join_id}
            | {
                gateway: join_id
                for gateway, join_id in self._routes.get(ticket.voter_index, {}).items()
                if join_id == ticket.join_id
            }
            for ticket in tickets
        }
        self._has_roster = True

    def handle_reply(self, gateway: int, voter: int, reply: ClusterReply) -> None:
        """Process a member's frame, at most once for each stage, route and frame type."""
        routes, key = self._routes.get(voter, {}), (gateway, voter, type(reply))
        if isinstance(reply, Dissolve):
            self._handle_dissolve(reply)
        elif (
            gateway in routes
            and key not in self._handled_replies
            and (not isinstance(reply, Progress) or self._is_route_proved(gateway, voter))
        ):
            self._handled_replies.add(key)
            self._silent_voters.discard(voter)
            self.stage.handle_reply(voter, reply, gateway == next(iter(routes)))
        self.stage.advance()

    def record_deposit_digests(self, gateway: int, message: ForwardReply) -> None:
        """Record the deposits that a member's cast has made or follows."""
        if message.deposit_digests and gateway in self._routes.get(message.voter_index, ()):
            self._deposit_digests[gateway, message.voter_index] = message.deposit_digests

    def is_cast_superseded(self, voter: int) -> bool:
        """Return whether a deposit of a later cast preceded this cluster's reservation of `voter`.

        The proof of that deposit names no other ballot. The ledger orders the two entries, so no
        deposit that is recorded after this call changes the result.
        """
        state = self.context.state
        if (deposit := state.deposits.get_deposit(voter)) is None:
            return False
        if (deposit.ledger_index or 0) > (state.open_clusters[self.cluster_id].opened_index or 0):
            return False
        return not any(
            deposit.digest in self._deposit_digests.get((gateway, voter), ())
            and self._is_route_proved(gateway, voter)
            for gateway in self._routes.get(voter, ())
        )

    def _is_route_proved(self, gateway: int, voter: int) -> bool:
        message = self._attachments.get((gateway, voter))
        return message is None or is_attachment_proved(self.context, self.rosters, gateway, message)

    def check_timers(self) -> None:
        """Advance the stage. An overdue one continues until the servers abort the cluster."""
        if self.stage.get_age_s() >= PROBE_DELAY_S:
            for voter in self._silent_voters:
                self.context.liveness.probe_server(next(reversed(self._routes[voter])))
        self.stage.advance()

    def send_request(self, voter: int) -> None:
        """Send `voter` its pending request of the current stage."""
        self._send_requests([voter])

    def _send_requests(self, voters: Iterable[int]) -> None:
        receivers: dict[tuple[int, bytes], list[bytes]] = {}
        for voter in voters:
            if frame := self.stage.build_request(voter):
                self._silent_voters.add(voter)
                for gateway, join_id in self._routes[voter].items():
                    receivers.setdefault((gateway, frame), []).append(join_id)
        for (gateway, frame), join_ids in receivers.items():
            is_roster = frame is self.roster
            message = ForwardRequest(self.cluster_id, tuple(join_ids), frame, is_roster)
            self.context.runtime.send(gateway, message)

    def _handle_dissolve(self, frame: Dissolve) -> None:
        signatures = self.dissolve_signatures
        if isinstance(self.stage, Ending) or frame.signature.position in signatures:
            return
        if compute_cluster_id(self.context.manifest.digest, frame.keys) != self.cluster_id:
            raise VerificationError("the keys of a Dissolve belong to another cluster")
        digest = compute_dissolve_digest(self.cluster_id)
        verify_member_signatures(frame.keys, digest, [frame.signature], 1)
        signatures[frame.signature.position] = frame.signature
        if len(signatures) >= compute_dissolve_quorum(len(frame.keys.signing_keys)):
            proof = DissolveProof(frame.keys, tuple(signatures.values()))
            entry = ClusterAborted(self.cluster_id, proof, self.absent_voters)
            self.enter_stage(Ending(self, entry))
