"""The casts that a gateway serves: it relays their frames, and its ledger gives their outcome."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import get_args

from msgspec import Struct

from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.gateway.admission import build_refusal, get_final_index
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.member_relay import MemberRelay
from ruvera.node.gateway.ticket_sender import TicketSender
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S
from ruvera.protocol import frames
from ruvera.protocol.evidence import extract_certificate
from ruvera.serialization import Decoder, encode


class _TaggedFrame(Struct, array_like=True):
    tag: str


_decode_tagged_frame = Decoder[_TaggedFrame](_TaggedFrame, "forwarded frame").decode
_ROSTER_TAGS = {frames.Roster.__struct_config__.tag}
_REQUEST_TAGS = {request.__struct_config__.tag for request in get_args(frames.ClusterRequest)}


@dataclass(slots=True, eq=False)
class _Attempt:
    cast: Cast
    relay: MemberRelay
    tickets: TicketSender
    is_ending: bool = False


class AdmittedCasts:
    """Calls `on_exclusion` for a cast whose attempt has ended while its session stays open."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        evidence: EvidenceFetcher,
        rosters: RosterCache,
        on_exclusion: Callable[[Cast], None],
    ) -> None:
        self._context = context
        self._placement = placement
        self._evidence = evidence
        self._rosters = rosters
        self._on_exclusion = on_exclusion
        self._live_clock = LiveClock(context)
        self._attempts: dict[bytes, _Attempt] = {}
        context.runtime.subscribe(ForwardRequest, self._handle_request)

    def __len__(self) -> int:
        return len(self._attempts)

    def __iter__(self) -> Iterator[Cast]:
        """Iterate over a copy, so that the caller may remove casts."""
        return iter([attempt.cast for attempt in self._attempts.values()])

    def add_cast(self, cast: Cast) -> None:
        """Find a seat for the verified `cast`, or reconnect it to its cluster."""
        context, cluster_id = self._context, cast.hello.cluster_id
        relay = MemberRelay(context, self._live_clock, cast.voter_index, cast.join_id, cluster_id)
        tickets = TicketSender(context, self._placement, cast)
        attempt = self._attempts[cast.join_id] = _Attempt(cast, relay, tickets)
        if context.replica.is_live:
            self._advance_attempt(attempt, self._live_clock.get_time_s())

    def discard_cast(self, cast: Cast) -> None:
        """Remove `cast` if it is admitted."""
        attempt = self._attempts.pop(cast.join_id, None)
        if attempt is None or attempt.relay.cluster_id is not None:
            return
        runtime = self._context.runtime
        if runtime.get_monotonic_s() - cast.arrived_s < DEVICE_TIMEOUT_S:
            attempt.tickets.withdraw()
        else:
            # A device changes its gateway after a long wait, and must not miss the last roster.
            runtime.call_later(PEER_TIMEOUT_S, attempt.tickets.withdraw)

    def forward_reply(self, cast: Cast, cluster_id: bytes, frame: bytes) -> None:
        """Pass the device's `frame` to the coordinator, if `cast` has a seat in `cluster_id`."""
        attempt = self._attempts.get(cast.join_id)
        if attempt is not None and attempt.relay.cluster_id == cluster_id:
            attempt.relay.forward_reply(frame)

    def has_lagging_coordinators(self) -> bool:
        """Return whether most of the seated casts depend on a server that lags."""
        lagging_servers = self._context.replica.lagging_servers
        attempts = self._attempts.values() if lagging_servers else ()
        coordinators = [item.relay.coordinator for item in attempts if item.relay.cluster_id]
        return 2 * sum(server in lagging_servers for server in coordinators) > len(coordinators)

    def advance_casts(self) -> None:
        """Act on the ledger's state of every cast. Call it on every tick."""
        live_time_s = self._live_clock.get_time_s()
        if self._context.replica.is_live:
            for attempt in list(self._attempts.values()):
                self._advance_attempt(attempt, live_time_s)

    def _advance_attempt(self, attempt: _Attempt, live_time_s: float) -> None:
        context, cast, relay = self._context, attempt.cast, attempt.relay
        state = context.state
        cluster_id = relay.cluster_id or state.get_reserving_cluster(cast.voter_index)
        if cluster_id is None:
            self._wait_for_seat(attempt)
        elif end_index := state.get_cluster_end_index(cluster_id) or state.closed_index:
            if not attempt.is_ending:
                self._send_exclusion(attempt, cluster_id, end_index)
        else:
            cast.session.wait_reason = frames.WaitReason.CLUSTER
            attempt.tickets.reset()
            relay.follow_cluster(cluster_id, live_time_s)
            if relay.is_cut_off(live_time_s):
                cast.session.redirect()

    def _wait_for_seat(self, attempt: _Attempt) -> None:
        context, cast, session = self._context, attempt.cast, attempt.cast.session
        is_over = get_final_index(context.state) is not None
        if is_over or cast.is_expired(context.runtime.get_monotonic_s()):
            session.finish(build_refusal(context, frames.RefusalReason.TOO_FEW_VOTERS))
        elif attempt.tickets.is_cut_off():
            # The ticket may have arrived by another route, so it stays while the device moves.
            attempt.tickets.reset()
            session.redirect(server_index=self._placement.get_root_lobby())
        elif session.get_silence_s() > PEER_TIMEOUT_S / 2 + 2 * cast.hello.response_time_ms / 1000:
            # A roster with many vanished members cannot even dissolve, and exposes the others.
            attempt.tickets.withdraw()
        else:
            session.wait_reason = frames.WaitReason.LOBBY
            attempt.tickets.send_if_due()

    def _send_exclusion(self, attempt: _Attempt, cluster_id: bytes, end_index: int) -> None:
        attempt.is_ending = True
        cast, proven = attempt.cast, self._context.replica.prove_entry(end_index)

        def send_frame(evidence: bytes | None) -> None:
            if self._attempts.get(cast.join_id) is not attempt:
                return
            certificate = None if evidence is None else extract_certificate(cluster_id, evidence)
            cast.session.send_frame(encode(frames.Excluded(cluster_id, proven, certificate)))
            self._on_exclusion(cast)

        entry = decode_entry(proven.payload)
        if isinstance(entry, SubtotalCommitted):
            self._evidence.fetch(entry, send_frame)
        else:
            send_frame(None)

    def _handle_request(self, sender: int, message: ForwardRequest) -> None:
        _verify_request(message)
        if message.is_roster:
            if self._context.state.get_cluster_end_index(message.cluster_id):
                return  # A deal in a cluster that has ended could only expose the device.
            self._rosters.add_roster(message.cluster_id, message.frame)
        for join_id in message.join_ids:
            attempt = self._attempts.get(join_id)
            if attempt is not None and attempt.relay.accept_request(sender, message):
                attempt.cast.session.send_frame(message.frame)


def _verify_request(message: ForwardRequest) -> None:
    """Verify that the frame is a coordinator's, so that no peer can refuse or stall a voter."""
    if len(message.frame) > frames.MAX_SERVER_FRAME_BYTES:
        raise VerificationError(f"a forwarded frame of {len(message.frame)} bytes is too large")
    tag = _decode_tagged_frame(message.frame).tag
    if tag not in (_ROSTER_TAGS if message.is_roster else _REQUEST_TAGS):
        raise VerificationError(f"a coordinator cannot send the frame {tag[:32]!r}")
    if len(message.join_ids) > MAX_CLUSTER_SIZE:
        raise VerificationError(f"a request names {len(message.join_ids)} members of one cluster")
