"""The casts that a gateway serves: it relays their frames, and its ledger gives their outcome."""

from collections.abc import Iterable, Iterator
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
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_deposits import CastDeposits
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.member_relay import MemberRelay
from ruvera.node.gateway.session_state import State
from ruvera.node.gateway.ticket_lock import TicketLock
from ruvera.node.gateway.ticket_sender import TicketSender
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.messages import ClaimReply, ClaimTickets, ReleaseTickets, TicketsDiscarded
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import (
    PROBE_DELAY_S,
    ROUND_TIMEOUT_S,
    TICK_INTERVAL_S,
)
from ruvera.protocol import frames
from ruvera.protocol.evidence import extract_certificate
from ruvera.protocol.frames import RefusalReason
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
    lock: TicketLock
    # The cluster that seats or reserves the voter.
    cluster_id: bytes | None = None


class AdmittedCasts:
    """Advances a cast on its own deadline, and on each event that concerns it."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        evidence: EvidenceFetcher,
        rosters: RosterCache,
        availability: Availability,
        deposits: CastDeposits,
    ) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._evidence = evidence
        self._rosters = rosters
        self._availability = availability
        self._deposits = deposits
        self._live_clock = LiveClock(context)
        self._deadlines = Deadlines(context.runtime, self._advance_attempt)
        self._attempts: dict[bytes, _Attempt] = {}
        self._casts_by_cluster: dict[bytes, list[Cast]] = {}
        self._server_view: object = None
        context.runtime.subscribe(ForwardRequest, self._handle_request)
        context.runtime.subscribe(TicketsDiscarded, self._handle_discard)
        context.runtime.subscribe(ClaimTickets, self._handle_claim)
        context.runtime.subscribe(ReleaseTickets, self._handle_release)

    def __len__(self) -> int:
        return len(self._attempts)

    def __iter__(self) -> Iterator[Cast]:
        """Iterate over a copy, so that the caller may remove casts."""
        return iter([attempt.cast for attempt in self._attempts.values()])

    def add_cast(self, cast: Cast) -> None:
        """Find a seat for the verified `cast`, or reconnect it to its cluster."""
        relay = MemberRelay(self._context, self._live_clock, cast)
        tickets = TicketSender(self._context, self._placement, cast)
        attempt = _Attempt(cast, relay, tickets, TicketLock(self._context))
        self._attempts[cast.join_id] = attempt
        if poll := relay.build_poll():
            cast.session.send_frame(poll)
        self._advance_attempt(attempt)

    def remove_cast(self, cast: Cast) -> None:
        """Remove the admitted `cast`, and its ticket."""
        attempt = self._attempts.pop(cast.join_id)
        self._deadlines.discard_item(attempt)
        self._set_cluster(attempt, None)
        attempt.tickets.withdraw()

    def forward_reply(self, cast: Cast, reply: frames.ClusterReply, frame: bytes) -> None:
        """Pass `frame`, which encodes `reply`, to the coordinator of the cluster that it names."""
        attempt = self._attempts.get(cast.join_id)
        if attempt is not None and attempt.relay.cluster_id == reply.cluster_id:
            attempt.relay.forward_reply(frame)
        elif attempt is not None:
            attempt.relay.forward_decline(reply.cluster_id, frame)

    def has_lagging_coordinators(self) -> bool:
        """Return whether most of the seated casts depend on a server that lags."""
        lagging_servers = self._context.replica.lagging_servers
        attempts = self._attempts.values() if lagging_servers else ()
        coordinators = [item.relay.coordinator for item in attempts if item.relay.cluster_id]
        return 2 * sum(server in lagging_servers for server in coordinators) > len(coordinators)

    def advance_casts(self, casts: Iterable[Cast]) -> None:
        """Act on the current state of those of `casts` that are admitted."""
        for cast in list(casts):
            if attempt := self._attempts.get(cast.join_id):
                self._advance_attempt(attempt)

    def advance_cluster(self, cluster_id: bytes) -> None:
        """Act on an entry of `cluster_id`."""
        if casts := self._casts_by_cluster.get(cluster_id):
            self.advance_casts(casts)

    def check_servers(self) -> None:
        """Advance every cast if the servers or the root have changed. Call it on every tick."""
        self._live_clock.get_time_s()
        context, root = self._context, self._placement.get_root_lobby()
        view = (context.replica.live_servers, context.liveness.unreachable_servers, root)
        if view != self._server_view:
            self._server_view = view
            self.advance_casts(self)

    def _advance_attempt(self, attempt: _Attempt) -> None:
        cast, state = attempt.cast, self._context.state
        if cast.session.state is State.EXCLUDING:
            return
        if not self._availability.may_advance_casts():
            self._schedule_attempt(attempt, TICK_INTERVAL_S)
            return
        cluster_id = attempt.relay.cluster_id or state.get_reserving_cluster(cast.voter_index)
        self._set_cluster(attempt, cluster_id)
        if cluster_id is None:
            self._wait_for_seat(attempt)
            return
        cast.session.set_state(State.CLUSTER)
        attempt.tickets.reset()
        end_index = state.get_cluster_end_index(cluster_id)
        if end_index is not None and end_index != state.closed_index:
            self._send_exclusion(attempt, cluster_id, end_index)
        elif cluster_id not in state.open_clusters and get_final_index(state, cast.voter_index):
            self._refuse_cast(cast, RefusalReason.CLOSED)
        else:
            live_time_s = self._live_clock.get_time_s()
            self._schedule_attempt(attempt, attempt.relay.follow_cluster(cluster_id, live_time_s))
            if attempt.relay.is_cut_off(live_time_s):
                cast.session.redirect()

    def _schedule_attempt(self, attempt: _Attempt, delay_s: float) -> None:
        self._deadlines.schedule_item(attempt, self._runtime.get_monotonic_s() + delay_s)

    def _set_cluster(self, attempt: _Attempt, cluster_id: bytes | None) -> None:
        if attempt.cluster_id == cluster_id:
            return
        if attempt.cluster_id is not None:
            self._casts_by_cluster[attempt.cluster_id].remove(attempt.cast)
            if not self._casts_by_cluster[attempt.cluster_id]:
                del self._casts_by_cluster[attempt.cluster_id]
        if cluster_id is not None:
            self._casts_by_cluster.setdefault(cluster_id, []).append(attempt.cast)
        attempt.cluster_id = cluster_id

    def _wait_for_seat(self, attempt: _Attempt) -> None:
        cast, session, tickets = attempt.cast, attempt.cast.session, attempt.tickets
        session.set_state(State.LOBBY)
        state, is_expired = self._context.state, self._runtime.get_monotonic_s() >= cast.last_seat_s
        if self._deposits.should_wait_for_set(cast) or (
            is_expired and state.has_deposit(cast.voter_index)
        ):
            session.set_state(State.DEPOSITED)
        elif get_final_index(state, cast.voter_index):
            self._refuse_cast(cast, RefusalReason.CLOSED)
        elif is_expired:
            session.redirect(ROUND_TIMEOUT_S)  # The device's own deadline comes first.
        elif not self._deposits.may_take_seat(cast):
            tickets.withdraw()
            self._deadlines.schedule_item(attempt, cast.last_seat_s)
        elif tickets.is_cut_off():
            # The ticket may have arrived by another route, so it stays while the device moves.
            tickets.reset()
            session.redirect(server_index=self._placement.get_root_lobby())
        else:
            self._deadlines.schedule_item(attempt, min(tickets.send_if_due(), cast.last_seat_s))

    def _refuse_cast(self, cast: Cast, reason: RefusalReason) -> None:
        cast.session.finish(build_refusal(self._context, reason, cast.voter_index))

    def _send_exclusion(self, attempt: _Attempt, cluster_id: bytes, end_index: int) -> None:
        session, proven = attempt.cast.session, self._context.replica.prove_entry(end_index)
        session.set_state(State.EXCLUDING)

        def send_frame(evidence: bytes | None) -> None:
            if session.state is not State.EXCLUDING:
                return
            certificate = None if evidence is None else extract_certificate(cluster_id, evidence)
            frame = frames.Excluded(cluster_id, proven, certificate)
            session.send_frame(encode(frame))
            session.set_state(State.EXCLUDED)

        entry = decode_entry(proven.payload)
        if isinstance(entry, SubtotalCommitted):
            self._evidence.fetch(entry, send_frame)
        else:
            send_frame(None)

    def _handle_discard(self, sender: int, _message: TicketsDiscarded) -> None:
        for attempt in self._attempts.values():
            attempt.tickets.handle_discard(sender)

    def _handle_claim(self, sender: int, message: ClaimTickets) -> None:
        roster_due_s = self._runtime.get_monotonic_s() + PROBE_DELAY_S
        refused_join_ids = tuple(
            join_id
            for join_id in message.join_ids
            if (attempt := self._attempts.get(join_id)) is None
            or (attempt.cluster_id or attempt.relay.cluster_id) is not None
            or not self._deposits.may_take_seat(attempt.cast)
            or roster_due_s >= attempt.cast.last_seat_s
            or not attempt.lock.acquire(sender, message.nonce)
        )
        self._runtime.send(sender, ClaimReply(message.nonce, refused_join_ids))

    def _handle_release(self, sender: int, message: ReleaseTickets) -> None:
        for join_id in message.join_ids:
            if attempt := self._attempts.get(join_id):
                attempt.lock.release(sender, message.nonce)

    def _must_defer_roster(self, attempt: _Attempt) -> bool:
        """Once the cluster reserves the voter, an AttachMember requests the roster again."""
        is_seated = attempt.relay.cluster_id is not None
        return not is_seated and self._context.state.is_needed_for_reserve(attempt.cast.voter_index)

    def _handle_request(self, sender: int, message: ForwardRequest) -> None:
        _verify_request(message)
        if message.is_roster:
            if self._context.state.get_cluster_end_index(message.cluster_id):
                return  # A deal in a cluster that has ended could only expose the device.
            self._rosters.add_roster(message.cluster_id, message.frame)
        for join_id in message.join_ids:
            attempt = self._attempts.get(join_id)
            if attempt is not None and message.is_roster and self._must_defer_roster(attempt):
                continue
            if attempt is not None and attempt.relay.accept_request(sender, message):
                attempt.cast.session.send_frame(message.frame)
                if message.is_roster:
                    self._availability.record_progress()
                    attempt.tickets.reset()
                    self._advance_attempt(attempt)
            elif (
                attempt
                and attempt.cast.session.state is State.CLUSTER
                and (request := attempt.relay.build_decline_request(sender, message))
            ):
                attempt.cast.session.send_frame(request)


def _verify_request(message: ForwardRequest) -> None:
    """Verify the tag of a coordinator's frame. With another, a peer could refuse a voter."""
    if len(message.frame) > frames.MAX_SERVER_FRAME_BYTES:
        raise VerificationError(f"a forwarded frame of {len(message.frame)} bytes is too large")
    tag = _decode_tagged_frame(message.frame).tag
    if tag not in (_ROSTER_TAGS if message.is_roster else _REQUEST_TAGS):
        raise VerificationError(f"a coordinator cannot send the frame {tag[:32]!r}")
    if len(message.join_ids) > MAX_CLUSTER_SIZE:
        raise VerificationError(f"a request names {len(message.join_ids)} members of one cluster")
