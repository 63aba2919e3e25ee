"""Delivery of the cluster protocol's messages across a broken link, through a third server."""

from collections.abc import Callable, Iterable
from typing import Any

from ruvera.consensus.read_barrier import BarrierReply, BarrierRequest
from ruvera.consensus.replica import Replica
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import verify_server_signature
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.node.coordinator import messages as coordinator_messages
from ruvera.node.deposits import messages as deposit_messages
from ruvera.node.evidence import messages as evidence_messages
from ruvera.node.lifecycle import majority_time
from ruvera.node.liveness import LivenessMonitor
from ruvera.node.lobby import messages as lobby_messages
from ruvera.node.reserve_prover import ReserveRequest, ReserveStatement
from ruvera.runtime import MessageT, ResultT, Runtime
from ruvera.serialization import Decoder, Index, Record, Signature, encode

# The intermediate server can replay a message at any time, so each of these must tolerate that.
RoutedMessage = (
    lobby_messages.SubmitTickets
    | lobby_messages.WithdrawTicket
    | lobby_messages.RequestExclusiveDeposit
    | lobby_messages.StartCluster
    | lobby_messages.ClaimTickets
    | lobby_messages.ClaimReply
    | lobby_messages.ReleaseTickets
    | lobby_messages.CancelRoster
    | coordinator_messages.ForwardRequest
    | coordinator_messages.ForwardReply
    | coordinator_messages.AttachMember
    | coordinator_messages.RosterRequest
    | coordinator_messages.RosterCopy
    | coordinator_messages.StandbyRoster
    | coordinator_messages.AttestJoins
    | coordinator_messages.JoinsAttested
    | ReserveRequest
    | ReserveStatement
    | evidence_messages.StoreEvidence
    | evidence_messages.EvidenceStored
    | evidence_messages.EvidenceRequest
    | evidence_messages.EvidenceResponse
    | deposit_messages.StoreDeposits
    | deposit_messages.UploadAttested
    | majority_time.TimeRequest
    | majority_time.TimeReply
    | BarrierRequest
    | BarrierReply
)

_decode_message = Decoder[RoutedMessage](RoutedMessage, "routed message").decode


class Envelope(Record, frozen=True, tag="envelope"):
    """An encoded RoutedMessage, signed by its `origin`."""

    origin: Index
    destination: Index
    payload: bytes
    signature: Signature


class RoutingRuntime:
    """A Runtime that sends a RoutedMessage for an unreachable server through another one."""

    def __init__(
        self,
        runtime: Runtime,
        manifest: Manifest,
        signing_key: SigningKey,
        replica: Replica,
        liveness: LivenessMonitor,
    ) -> None:
        self.server_index = runtime.server_index
        self.rng = runtime.rng
        # Bound here, since a ballot reads the clock about 80 times.
        self.get_monotonic_s = runtime.get_monotonic_s
        self._runtime = runtime
        self._manifest = manifest
        self._signing_key = signing_key
        self._replica = replica
        self._liveness = liveness
        barrier = replica.route_read_barriers(self, liveness.probe_server)
        self._handlers: dict[type[Record], Callable[[int, Any], None]] = {
            BarrierRequest: barrier.handle_request,
            BarrierReply: barrier.handle_reply,
        }
        # The origin of the envelope being handled. A reply to it does not wait for a probe.
        self._routed_origin: int | None = None
        runtime.subscribe(Envelope, self._handle_envelope)

    def get_wall_time_s(self) -> float:
        return self._runtime.get_wall_time_s()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._runtime.call_later(delay_s, callback)

    def run_job(
        self, job: Callable[[], ResultT], on_result: Callable[[ResultT | VerificationError], None]
    ) -> None:
        self._runtime.run_job(job, on_result)

    def subscribe(
        self, message_type: type[MessageT], handler: Callable[[int, MessageT], None]
    ) -> None:
        self._handlers[message_type] = handler
        self._runtime.subscribe(message_type, handler)

    def send(self, receiver_index: int, message: Record) -> None:
        is_unreachable = (
            receiver_index in self._liveness.unreachable_servers
            or receiver_index == self._routed_origin
        )
        if is_unreachable and isinstance(message, RoutedMessage):
            message = self._create_envelope(receiver_index, message)
            receiver_index = self._select_next_hop(receiver_index)
        self._runtime.send(receiver_index, message)
        self._liveness.loads.attach_report(receiver_index)

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        if self._liveness.unreachable_servers and isinstance(message, RoutedMessage):
            for receiver_index in receiver_indexes:
                self.send(receiver_index, message)
        else:
            self._runtime.broadcast(receiver_indexes, message)

    def send_indirectly(self, receiver_index: int, message: Record) -> None:
        """Route the RoutedMessage `message`, which cannot wait for a probe of the link."""
        envelope = self._create_envelope(receiver_index, message)
        self._runtime.send(self._select_next_hop(receiver_index), envelope)

    def _create_envelope(self, destination: int, message: Record) -> Envelope:
        payload = encode(message)
        digest = self._compute_digest(self.server_index, destination, payload)
        return Envelope(self.server_index, destination, payload, self._signing_key.sign(digest))

    def _select_next_hop(self, destination: int) -> int:
        """Prefer the leader, which reaches every server that it lists as live."""
        replica, unreachable = self._replica, self._liveness.unreachable_servers
        candidates = sorted(
            set(replica.live_servers) - unreachable - {self.server_index, destination}
        )
        leader = replica.leader_index
        if destination in replica.lagging_servers:
            # No route reaches an overloaded server sooner, and its traffic must spare the leader.
            is_link_broken = self._liveness.is_link_broken(destination)
            candidates = [server for server in candidates if is_link_broken and server != leader]
        if not candidates:
            return destination
        return leader if leader in candidates else self.rng.choice(candidates)

    def _handle_envelope(self, sender: int, envelope: Envelope) -> None:
        origin, destination = envelope.origin, envelope.destination
        if destination != self.server_index:
            if sender != origin or destination >= self._manifest.server_count:
                raise VerificationError(
                    f"server {sender} cannot route from server {origin} to server {destination}"
                )
            self._runtime.send(destination, envelope)
            return
        digest = self._compute_digest(origin, destination, envelope.payload)
        verify_server_signature(self._manifest, origin, digest, envelope.signature)
        self._liveness.probe_server(origin)
        message = _decode_message(envelope.payload)
        if handler := self._handlers.get(type(message)):
            self._routed_origin = origin
            try:
                handler(origin, message)
            finally:
                self._routed_origin = None

    def _compute_digest(self, origin: int, destination: int, payload: bytes) -> bytes:
        return hash_fields("envelope", self._manifest.digest, origin, destination, payload)
