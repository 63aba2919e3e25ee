"""The gateway: it admits devices, relays their frames, and reads their outcome from its ledger."""

from dataclasses import dataclass

from ruvera.election.entries import Entry, SubtotalCommitted, Verdict, decode_entry
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.gateway.admission import (
    RefusalError,
    UndecidedError,
    authenticate_hello,
    verify_new_join,
)
from ruvera.node.gateway.concurrency_limit import ConcurrencyLimit
from ruvera.node.gateway.dissolve_outbox import DissolveOutbox
from ruvera.node.gateway.expected_voters import ExpectedVoters
from ruvera.node.gateway.member_relay import MemberRelay
from ruvera.node.gateway.receipts import build_receipt
from ruvera.node.gateway.redirector import Redirector
from ruvera.node.gateway.session import MIN_HEARTBEAT_INTERVAL_S, Connection, Session
from ruvera.node.gateway.slow_voters import SlowVoters
from ruvera.node.gateway.ticket_sender import TicketSender
from ruvera.node.gateway.voting_period import TOKEN_WINDOW_S, VotingPeriod
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.placement import Placement
from ruvera.protocol import frames
from ruvera.protocol.evidence import extract_certificate
from ruvera.runtime import call_periodically
from ruvera.serialization import encode

TICK_INTERVAL_S = 0.2
# Long enough for a leader election. After that, a server in another region may do better.
OUTAGE_TOLERANCE_S = 1.5
OUTAGE_DISSOLVE_S = 120.0
LOBBY_TIMEOUT_S = 240.0
# Most voters are soon reserved, and then need no arrival token. It is therefore sent at once only
# this shortly before close, and otherwise in place of the first heartbeat or with a redirect.
IMMEDIATE_TOKEN_WINDOW_S = 20.0
TOKEN_DELAY_S = MIN_HEARTBEAT_INTERVAL_S - TICK_INTERVAL_S

MAX_SESSION_COUNT = 4000
MAX_SESSIONS_PER_VOTER = 3
CONGESTED_LAG_S = 0.08
# The lag of a large cluster's leader delays every voter, so it sheds its own voters first.
LEADER_CONGESTED_LAG_S = 0.02
MAX_EVENT_LOOP_LAG_S = 0.2


@dataclass(slots=True, eq=False)
class AdmittedJoin:
    """The join that a session serves."""

    session: Session
    hello: frames.Hello
    relay: MemberRelay
    tickets: TicketSender
    admitted_s: float
    is_ending: bool = False


class Gateway:
    """The devices that are connected to this server."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        evidence: EvidenceFetcher,
        rosters: RosterCache,
        period: VotingPeriod,
        slow_voters: SlowVoters,
    ) -> None:
        self.event_loop_lag_s = 0.0
        self._context = context
        self._placement = placement
        self._evidence = evidence
        self._rosters = rosters
        self._clock = LiveClock(context)
        self._period = period
        self._slow_voters = slow_voters
        self._expected_voters = ExpectedVoters(context, placement, period)
        self._redirector = Redirector(context.runtime, period, self._expected_voters)
        self._limit = ConcurrencyLimit()
        self._outbox = DissolveOutbox(context)
        self._last_live_s = context.runtime.get_monotonic_s() - OUTAGE_TOLERANCE_S
        self._sessions: dict[Session, AdmittedJoin | None] = {}
        self._dissolving_hellos: dict[Session, frames.Hello] = {}
        self._joins_by_id: dict[bytes, AdmittedJoin] = {}
        self._joins_by_voter: dict[int, list[AdmittedJoin]] = {}
        context.runtime.subscribe(ForwardRequest, self._handle_request)
        context.machine.subscribe(self._handle_entry)

    @property
    def session_count(self) -> int:
        """The number of connected devices."""
        return len(self._sessions)

    @property
    def is_overloaded(self) -> bool:
        """Whether the driver should refuse connections, so that admitted voters can finish."""
        return (
            self.event_loop_lag_s > MAX_EVENT_LOOP_LAG_S
            or self.session_count > MAX_SESSION_COUNT
            or not self._limit.admits_connection(len(self._joins_by_id))
        )

    @property
    def should_prioritize_replay(self) -> bool:
        """Whether a device can only be redirected, and needs no arrival token."""
        is_near_close = self._period.is_close_within(TOKEN_WINDOW_S)
        return self._context.replica.is_replaying and not is_near_close

    def start(self) -> None:
        """Start the timers."""
        self._outbox.start()
        self._expected_voters.start()
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def open_session(self, connection: Connection) -> Session:
        """Return the session that the driver feeds with the frames of `connection`."""
        session = Session(self._context.runtime, connection, self._handle_frame, self._end_session)
        self._sessions[session] = None
        return session

    def _get_outage_s(self) -> float:
        now_s = self._context.runtime.get_monotonic_s()
        if self._context.replica.is_live:
            self._last_live_s = now_s
        return now_s - self._last_live_s

    def _is_unavailable(self) -> bool:
        return not self._context.replica.is_ready or self._get_outage_s() >= OUTAGE_TOLERANCE_S

    def _handle_frame(
        self, session: Session, frame: frames.Hello | frames.ClusterReply, data: bytes
    ) -> None:
        if isinstance(frame, frames.Hello):
            try:
                self._handle_hello(session, frame)
            except RefusalError as error:
                session.finish(frames.Refused(error.reason))
            except UndecidedError:
                self._redirector.redirect_session(session, frame)
        elif join := self._sessions[session]:
            if frame.cluster_id == join.relay.cluster_id:
                join.relay.forward_reply(data)
        elif hello := self._dissolving_hellos.get(session):
            if isinstance(frame, frames.Dissolve):
                self._outbox.add_statement(hello.join.header.voter_index, frame.cluster_id, data)
            self._redirector.redirect_in_outage(session, hello, self._get_outage_s())

    def _handle_hello(self, session: Session, hello: frames.Hello) -> None:
        context, voter = self._context, hello.join.header.voter_index
        join_id = authenticate_hello(context, hello)
        if self._is_unavailable():
            if hello.cluster_id is not None and self._get_outage_s() >= OUTAGE_DISSOLVE_S:
                self._dissolving_hellos[session] = hello
                session.send_frame(encode(frames.DissolveRequest(hello.cluster_id)))
            else:
                self._redirector.redirect_in_outage(session, hello, self._get_outage_s())
            return
        if receipt := build_receipt(context, voter):
            session.finish(frames.Counted(receipt))
            return
        if previous := self._joins_by_id.get(join_id):
            previous.session.finish(frames.RetryAfter(0))
        is_new_voter = hello.cluster_id is None and not context.state.was_reserved(voter)
        voter_session_count = len(self._joins_by_voter.get(voter, ()))
        is_full = is_new_voter and not self._limit.admits_voter(len(self._joins_by_id))
        if is_full or voter_session_count >= MAX_SESSIONS_PER_VOTER:
            self._redirector.redirect_in_overload(session, hello)
            return
        if hello.cluster_id is None:
            self._period.verify_admission(hello)
            verify_new_join(context, hello)
        self._admit_join(session, hello, join_id)

    def _admit_join(self, session: Session, hello: frames.Hello, join_id: bytes) -> None:
        context, voter = self._context, hello.join.header.voter_index
        now_s = self._clock.get_time_s()
        hello = self._period.issue_token(session, hello, IMMEDIATE_TOKEN_WINDOW_S)
        relay = MemberRelay(context, self._clock, voter, join_id, hello.cluster_id)
        tickets = TicketSender(context, self._placement, hello, join_id)
        join = AdmittedJoin(session, hello, relay, tickets, now_s)
        self._sessions[session] = self._joins_by_id[join_id] = join
        self._joins_by_voter.setdefault(voter, []).append(join)
        if context.replica.is_live:
            self._advance_join(join, now_s)

    def _advance_join(self, join: AdmittedJoin, now_s: float) -> None:
        """Act on the ledger's state of a voter who is not counted."""
        state, relay = self._context.state, join.relay
        if relay.cluster_id is not None:
            end_index = state.get_cluster_end_index(relay.cluster_id) or state.closed_index
            if end_index is None:
                relay.follow_cluster(relay.cluster_id, now_s)
            elif not join.is_ending:
                self._exclude_join(join, relay.cluster_id, end_index)
        elif reserving_cluster := state.get_reserving_cluster(relay.voter_index):
            join.tickets.reset()
            relay.follow_cluster(reserving_cluster, now_s)
        elif state.closed_index is not None or now_s - join.admitted_s >= LOBBY_TIMEOUT_S:
            join.session.finish(frames.Refused(frames.RefusalReason.TOO_FEW_VOTERS))
        else:
            join.tickets.send_if_due()

    def _exclude_join(self, join: AdmittedJoin, cluster_id: bytes, end_index: int) -> None:
        join.is_ending = True
        self._expected_voters.add_voter(join.hello, round_trip_count=1)
        proven = self._context.replica.prove_entry(end_index)

        def send_exclusion(evidence: bytes | None) -> None:
            if self._sessions.get(join.session) is not join:
                return
            certificate = None if evidence is None else extract_certificate(cluster_id, evidence)
            self._release_join(join)
            join.session.send_frame(encode(frames.Excluded(cluster_id, proven, certificate)))
            join.session.expect_hello()

        entry = decode_entry(proven.payload)
        if isinstance(entry, SubtotalCommitted):
            self._evidence.fetch(entry, send_exclusion)
        else:
            send_exclusion(None)

    def _handle_request(self, sender: int, message: ForwardRequest) -> None:
        if message.is_roster:
            if self._context.state.get_cluster_end_index(message.cluster_id):
                return  # A deal in a cluster that has ended could only expose the device.
            self._rosters.add_roster(message.cluster_id, message.frame)
        for join_id in message.join_ids:
            join = self._joins_by_id.get(join_id)
            if join is not None and join.relay.accept_request(sender, message):
                join.session.send_frame(message.frame)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if self._joins_by_voter and isinstance(entry, SubtotalCommitted) and verdict.is_accepted:
            for voter in sorted(self._joins_by_voter.keys() & entry.subtotal.voter_indexes):
                if receipt := build_receipt(self._context, voter):
                    for join in list(self._joins_by_voter[voter]):
                        join.session.finish(frames.Counted(receipt))

    def _handle_tick(self) -> None:
        live_time_s, now_s = self._clock.get_time_s(), self._context.runtime.get_monotonic_s()
        is_live, is_unavailable = self._context.replica.is_live, self._is_unavailable()
        self._adjust_limit()
        self._slow_voters.report_if_due(join.hello for join in self._joins_by_id.values())
        # Near close, a device must notice a silent gateway in time to join the last cluster.
        until_close_s = self._context.manifest.closes_at_s - self._context.runtime.get_wall_time_s()
        for session, join in list(self._sessions.items()):
            if join is not None and is_unavailable:
                self._redirector.redirect_session(session, join.hello)
                continue
            if join is not None and is_live:
                if live_time_s - join.admitted_s >= TOKEN_DELAY_S:
                    join.hello = self._period.issue_token(session, join.hello)
                self._advance_join(join, live_time_s)
            session.check_timers(now_s, max_interval_s=abs(until_close_s))

    def _adjust_limit(self) -> None:
        voter_count, lag_s = len(self._joins_by_id), self.event_loop_lag_s
        if self._context.replica.is_leader and self._placement.is_exempt():
            self._limit.record_sample(voter_count, lag_s > LEADER_CONGESTED_LAG_S, min_limit=1)
        else:
            # The ledger's view also covers queues in the network, on the disk and at the leader.
            is_lagging = self._context.replica.is_lagging
            self._limit.record_sample(voter_count, is_lagging or lag_s > CONGESTED_LAG_S)

    def _release_join(self, join: AdmittedJoin) -> None:
        relay = join.relay
        if relay.cluster_id is None:
            join.tickets.withdraw()
        self._sessions[join.session] = None
        del self._joins_by_id[relay.join_id]
        self._joins_by_voter[relay.voter_index].remove(join)
        if not self._joins_by_voter[relay.voter_index]:
            del self._joins_by_voter[relay.voter_index]

    def _end_session(self, session: Session) -> None:
        if join := self._sessions[session]:
            self._release_join(join)
        del self._sessions[session]
        self._dissolving_hellos.pop(session, None)
