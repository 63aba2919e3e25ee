"""The gateway: the order in which it serves its devices, and evicts them.

Seated members are served at once, other casts in the order in which they began, and open pages
last. A full gateway evicts in the opposite order.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import islice
from math import inf

from ruvera.election import entries
from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.gateway import admission, heartbeats
from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.admitted_casts import AdmittedCasts
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT, ConcurrencyLimit
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.dissolve_outbox import MIN_CLUSTER_AGE_S, DissolveOutbox
from ruvera.node.gateway.idle_sessions import IdleSessions
from ruvera.node.gateway.queue_balancer import QueueBalancer
from ruvera.node.gateway.receipts import build_receipt, build_receipts
from ruvera.node.gateway.session import Connection, Session
from ruvera.node.gateway.session_state import ADMITTED, State
from ruvera.node.gateway.session_table import SessionTable
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S, ROUND_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol import frames
from ruvera.protocol.frames import RefusalReason
from ruvera.runtime import ConditionalTimer, call_periodically
from ruvera.serialization import encode

# Casts and open pages together. journal/admission-queue.md has the memory of each.
MAX_SESSION_COUNT = 5000
MAX_PENDING_COUNT = 512
MAX_CASTS_PER_VOTER = 3
# An admission verifies proofs for over 1 ms, which must not delay the seated members for long.
MAX_ADMISSIONS_PER_ITERATION = 8
MAX_RETRY_DELAY_S = ROUND_TIMEOUT_S
CONGESTED_LAG_S = 0.08
# In a surge, lag in the ledger often comes from a relay or the leader, and fewer voters than this
# would leave the other servers idle.
MIN_SURGE_VOTER_COUNT = 2 * MIN_LIMIT
# The lag of a large cluster's leader delays every voter, so it sheds its own voters first.
LEADER_CONGESTED_LAG_S = CONGESTED_LAG_S / 4
# Accepting a device takes a fifth of a ballot's CPU time, so this surplus costs a tenth of goodput.
CONNECTIONS_PER_ADMISSION = 1.5
MIN_CONNECTION_RATE = 5.0
# Open pages leave the leader before they cast, and gradually, since a new leader is busy.
MAX_REFERRALS_PER_TICK = 10
LOAD_SAMPLE_INTERVAL_S = 2 * TICK_INTERVAL_S


class Gateway:
    """The devices that are connected to this server. The driver sets `event_loop_lag_s`."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        evidence: EvidenceFetcher,
        rosters: RosterCache,
        clock: ElectionClock,
    ) -> None:
        self.event_loop_lag_s = 0.0
        self.evicted_count = 0
        self.heartbeat_policy = heartbeats.HeartbeatPolicy()
        self.deadlines = Deadlines(context.runtime, self._handle_deadline)
        self._context = context
        self._runtime = runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._availability = Availability(context, clock)
        self._limit = ConcurrencyLimit()
        self._outbox = DissolveOutbox(context)
        self._idle = IdleSessions(context, clock)
        self._queue = AdmissionQueue()
        self._admitted = AdmittedCasts(context, placement, evidence, rosters, self._availability)
        self._sessions = SessionTable(self._idle, self._queue, self._admitted)
        self._balancer = QueueBalancer(context, self._queue, self._accepts_voters)
        self._is_admission_scheduled = False
        # Neither timer visits the sessions, which have their own deadlines.
        self._health_timer = ConditionalTimer(
            runtime, TICK_INTERVAL_S, self._check_health, lambda: bool(self._sessions)
        )
        self._load_timer = ConditionalTimer(
            runtime,
            LOAD_SAMPLE_INTERVAL_S,
            self._sample_load,
            lambda: bool(self._sessions) or self._limit.is_reduced,
        )
        context.machine.subscribe(self._handle_entry)

    @property
    def session_count(self) -> int:
        """The number of connected devices."""
        return len(self._sessions)

    @property
    def idle_count(self) -> int:
        """The number of open pages that have not cast yet."""
        return len(self._idle)

    @property
    def queued_count(self) -> int:
        """The number of casts that wait for admission."""
        return len(self._queue)

    @property
    def is_overloaded(self) -> bool:
        """Whether a new cast would be queued."""
        return bool(self._queue) or not self._limit.admits_voter(len(self._admitted))

    @property
    def should_prioritize_replay(self) -> bool:
        """Whether a device could only be redirected, at the expense of the ledger's replay."""
        return self._context.replica.is_replaying

    def get_queue_wait_s(self) -> float:
        """Return how long the first queued cast has waited, or 0."""
        return self._queue.get_wait_s(self._runtime.get_monotonic_s())

    def get_max_connection_rate(self) -> float:
        """Return how many new connections a second leave the CPU to the admitted casts.

        Once the queue can replace every admitted cast, a connection only lengthens it.
        See journal/surge-goodput.md.
        """
        if self._is_shedding_leader() and self._placement.is_surging():
            return MIN_CONNECTION_RATE
        if len(self._queue) < max(len(self._admitted), MIN_LIMIT):
            return inf
        rate = self._queue.estimate_rate(self._runtime.get_monotonic_s())
        return max(CONNECTIONS_PER_ADMISSION * rate if rate < inf else 0.0, MIN_CONNECTION_RATE)

    def start(self) -> None:
        """Start the timers."""
        self._outbox.start()
        call_periodically(self._runtime, PEER_TIMEOUT_S, self._record_ledger_state)

    def open_session(self, connection: Connection) -> Session:
        """Return the session that the driver feeds with the frames of `connection`."""
        if not self._sessions:
            self._update_heartbeat_policy()
            self._health_timer.start()
            self._load_timer.start()
        session = Session(self._runtime, connection, self)
        self.handle_transition(session, State.CLOSED)
        return session

    def handle_transition(self, session: Session, previous_state: State) -> None:
        """Update the indexes after `session` has left `previous_state`, and use freed capacity."""
        self._sessions.handle_transition(session, previous_state)
        if len(self._sessions.pending) > MAX_PENDING_COUNT:
            self._evict_session(next(iter(self._sessions.pending)), 0.0)
        if previous_state in ADMITTED:
            self._schedule_admissions()

    def handle_frame(self, session: Session, frame: frames.DeviceFrame, data: bytes) -> None:
        """Process a frame that the state of `session` permits."""
        if isinstance(frame, frames.Open):
            self._handle_open(session, frame)
        elif isinstance(frame, frames.Hello):
            self._handle_hello(session, frame)
        elif cast := self._sessions.casts.get(session):
            if isinstance(frame, frames.Present):
                self._admitted.advance_casts([cast])
            elif isinstance(frame, frames.PresenceProof):
                with self._end_on_refusal(session, cast.voter_index):
                    admission.record_presence(self._context, cast, frame)
                    self._admitted.advance_casts([cast])
            elif isinstance(frame, frames.Dissolve) and self._should_dissolve(cast):
                self._outbox.add_statement(cast.voter_index, frame.cluster_id, data)
            else:
                self._admitted.forward_reply(cast, frame.cluster_id, data)

    def _handle_deadline(self, session: Session) -> None:
        session.handle_deadline()
        if session.state is State.LOBBY and session.request_s < inf:
            self._admitted.advance_casts([self._sessions.casts[session]])

    @contextmanager
    def _end_on_refusal(self, session: Session, voter_index: int) -> Iterator[None]:
        try:
            yield
        except admission.RefusalError as error:
            session.finish(admission.build_refusal(self._context, error.reason, voter_index))
        except admission.UndecidedError:
            session.redirect()

    def _call_after_barrier(
        self, session: Session, state: State, callback: Callable[[], None]
    ) -> None:
        """Wait in `state` until this ledger has every commit. Otherwise the device tries again."""

        def handle_barrier(has_passed: bool) -> None:
            if session.state is state and has_passed:
                callback()
            elif session.state is state:
                session.redirect()

        if not self._context.replica.is_live:
            raise admission.UndecidedError
        session.set_state(state)
        self._context.replica.call_after_read_barrier(handle_barrier)

    def _handle_open(self, session: Session, frame: frames.Open) -> None:
        context, clock = self._context, self._clock
        with self._end_on_refusal(session, frame.voter_index):
            admission.verify_open(context, clock, frame)
            is_current = session.state is State.WELCOME_BARRIER
            if not is_current and admission.may_welcome_refuse(context, clock, frame):
                self._call_after_barrier(
                    session, State.WELCOME_BARRIER, lambda: self._handle_open(session, frame)
                )
                return
            self._idle.add_session(session, frame)
            if not self._availability.is_available():
                session.redirect()
        self._enforce_session_limit()

    def _handle_hello(self, session: Session, hello: frames.Hello) -> None:
        context = self._context
        with self._end_on_refusal(session, hello.join.header.voter_index):
            try:
                join_id = admission.authenticate_hello(context, hello)
            except admission.RefusalError as error:
                if (
                    error.reason is not RefusalReason.WRONG_CODE
                    or session.state is State.HELLO_BARRIER
                    or admission.are_amendments_final(context, self._clock)
                ):
                    raise
                # This ledger may lack the grant of a new code.
                self._call_after_barrier(
                    session, State.HELLO_BARRIER, lambda: self._handle_hello(session, hello)
                )
                return
            self._handle_cast(Cast(session, hello, join_id, self._runtime.get_monotonic_s()))
        self._enforce_session_limit()

    def _handle_cast(self, cast: Cast) -> None:
        context, session = self._context, cast.session
        self._availability.record_progress()
        if context.replica.is_ready and (receipt := build_receipt(context, cast.voter_index)):
            session.finish(frames.Counted(receipt))
        elif cast.voter_index in self._sessions.casts_by_voter and admission.is_replayed_hello(
            context, cast.hello
        ):
            session.redirect()
        elif self._count_other_joins(cast) >= MAX_CASTS_PER_VOTER:
            session.redirect(frames.MAX_BACKOFF_S)
        elif not self._availability.is_available():
            self._hold_or_redirect(cast)
        elif self._has_seat(cast) or not self.is_overloaded:
            self._admit_cast(cast)
        elif self._is_shedding_leader():
            session.redirect()
        else:
            self._queue_cast(cast, self._queue.estimate_drain_s(cast.arrived_s))

    def _count_other_joins(self, cast: Cast) -> int:
        """End any earlier connection of the join, and return the voter's other casts."""
        casts_by_voter = self._sessions.casts_by_voter
        for other in list(casts_by_voter.get(cast.voter_index, ())):
            if other.join_id == cast.join_id:
                other.session.redirect()
        return len(casts_by_voter.get(cast.voter_index, ()))

    def _has_seat(self, cast: Cast) -> bool:
        state = self._context.state
        return bool(cast.hello.cluster_id or state.get_reserving_cluster(cast.voter_index))

    def _is_shedding_leader(self) -> bool:
        return self._context.replica.is_leader and self._placement.is_exempt()

    def _accepts_voters(self) -> bool:
        return self._availability.is_available() and not self._is_shedding_leader()

    def _should_dissolve(self, cast: Cast) -> bool:
        stalled_s = min(self._availability.get_outage_s(), cast.hello.seated_ms / 1000)
        return stalled_s >= MIN_CLUSTER_AGE_S

    def _hold_or_redirect(self, cast: Cast) -> None:
        if cast.hello.cluster_id is not None and self._should_dissolve(cast):
            cast.session.send_frame(encode(frames.DissolveRequest(cast.hello.cluster_id)))
        elif not self._availability.should_hold_arrival(cast):
            cast.session.redirect()
            return
        self._queue_cast(cast, frames.MAX_BACKOFF_S)

    def _queue_cast(self, cast: Cast, expected_wait_s: float) -> None:
        self._sessions.add_cast(cast, State.QUEUED)
        self._update_heartbeat_policy()
        cast.session.announce_wait(expected_wait_s)

    def _admit_cast(self, cast: Cast) -> None:
        has_seat = self._has_seat(cast)
        if cast.hello.cluster_id is None:
            if not has_seat:
                admission.verify_period(self._clock)
            admission.verify_new_join(self._context, cast.hello)
        cast.session.restart_heartbeats()
        self._sessions.add_cast(cast, State.CLUSTER if has_seat else State.LOBBY)

    def _schedule_admissions(self) -> None:
        if self._queue and not self._is_admission_scheduled:
            self._is_admission_scheduled = True
            self._runtime.call_later(0.0, self._admit_queued_casts)

    def _admit_queued_casts(self) -> None:
        self._is_admission_scheduled = False
        if not self._availability.is_available():
            return
        now_s = self._runtime.get_monotonic_s()
        for _ in range(MAX_ADMISSIONS_PER_ITERATION):
            if not self._queue or not self._limit.admits_voter(len(self._admitted)):
                return
            cast = self._queue.serve_first(now_s)
            with self._end_on_refusal(cast.session, cast.voter_index):
                self._serve_queued_cast(cast, now_s)
        self._schedule_admissions()

    def _serve_queued_cast(self, cast: Cast, now_s: float) -> None:
        expiry_s = cast.compute_expiry_s(self._availability.has_met_outage(cast), cast.arrived_s)
        if now_s >= expiry_s and not self._has_seat(cast):
            self._evict_session(cast.session, MAX_RETRY_DELAY_S)
        else:
            self._admit_cast(cast)

    def _enforce_session_limit(self) -> None:
        casts = self._sessions.casts
        if self.idle_count + len(casts) <= MAX_SESSION_COUNT:
            return
        # A casting device returns before its turn, and is then queued ahead of later casts.
        drain_s = self._queue.estimate_drain_s(self._runtime.get_monotonic_s())
        delay_s = min(max(drain_s / 2, frames.MAX_BACKOFF_S), MAX_RETRY_DELAY_S)
        if self.idle_count:
            # Otherwise, a surplus of open pages would keep evicting each other.
            delay_s = MAX_RETRY_DELAY_S if self.idle_count > len(casts) else delay_s
            self._evict_session(next(iter(self._idle.open_frames)), delay_s)
        elif self._queue:
            self._evict_session(self._queue.get_last().session, delay_s)
        else:
            self._evict_session(next(reversed(casts)), 0.0)

    def _evict_session(self, session: Session, delay_s: float) -> None:
        self.evicted_count += 1
        session.redirect(delay_s)

    def _handle_entry(self, index: int, entry: entries.Entry, verdict: entries.Verdict) -> None:
        casts_by_voter = self._sessions.casts_by_voter
        if not casts_by_voter or not verdict.is_accepted:
            return
        match entry:
            case entries.ClusterOpened():
                for voter in sorted(casts_by_voter.keys() & entry.voter_indexes):
                    self._admitted.advance_casts(casts_by_voter[voter])
            case entries.SubtotalCommitted():
                voters = sorted(casts_by_voter.keys() & entry.subtotal.voter_indexes)
                for receipt in build_receipts(self._context, index, voters):
                    self._finish_casts(receipt.voter_index, frames.Counted(receipt))
                self._admitted.advance_cluster(entry.subtotal.cluster_id)
            case entries.ClusterReassigned() | entries.ClusterAborted():
                self._admitted.advance_cluster(entry.cluster_id)
            case entries.GraceEnded() | entries.ElectionClosed():
                self._admitted.advance_casts(self._admitted)
            case Amended() if entry.kind is not AmendmentKind.EXTEND:
                self._finish_casts(entry.voter_index, frames.Refused(RefusalReason.WRONG_CODE))

    def _finish_casts(self, voter_index: int, frame: frames.Counted | frames.Refused) -> None:
        for cast in list(self._sessions.casts_by_voter.get(voter_index, ())):
            if self._context.replica.is_ready:
                cast.session.finish(frame)
            else:
                cast.session.redirect()  # A cast may be held while this server catches up.

    def _check_health(self) -> None:
        if self._idle and self._context.replica.is_live:
            self._idle.send_updates()
        if not self._availability.is_available():
            self._redirect_sessions(self._runtime.get_monotonic_s())
        elif self._idle and self._is_shedding_leader():
            for session in list(islice(self._idle.open_frames, MAX_REFERRALS_PER_TICK)):
                session.redirect(server_index=self._placement.select_gateway())
        self._admitted.check_servers()

    def _record_ledger_state(self) -> None:
        """Date an outage that begins while this gateway has no session."""
        self._availability.get_outage_s()

    def _sample_load(self) -> None:
        self._adjust_limit()
        self._update_heartbeat_policy()
        if self._queue and self._availability.is_available():
            self._balancer.query_peer()
            self._schedule_admissions()

    def _update_heartbeat_policy(self) -> None:
        is_busy = self.event_loop_lag_s > CONGESTED_LAG_S / 2 or self._limit.is_reduced
        self._availability.is_busy = is_busy
        is_busy = is_busy or self._placement.is_surging()
        self.heartbeat_policy = heartbeats.HeartbeatPolicy(
            heartbeats.BUSY_INTERVAL_S if is_busy else heartbeats.FAST_INTERVAL_S,
            # Near close, both ends must notice the other's silence before the last clusters form.
            self._clock.get_time_until_close_s() - ROUND_TIMEOUT_S,
            self._availability.is_available(),
        )

    def _redirect_sessions(self, now_s: float) -> None:
        due_casts = [cast for cast in self._queue if self._availability.is_hold_over(cast, now_s)]
        for cast in [*self._admitted, *due_casts]:
            cast.session.redirect()
        for session in list(self._idle.open_frames):
            session.redirect()

    def _adjust_limit(self) -> None:
        voter_count, lag_s = len(self._admitted), self.event_loop_lag_s
        if self._is_shedding_leader():
            self._limit.record_sample(voter_count, lag_s > LEADER_CONGESTED_LAG_S, min_limit=1)
        else:
            # The ledger's view also covers queues in the network, on the disk and at the leader.
            is_exempt = voter_count <= MIN_SURGE_VOTER_COUNT and self._placement.is_surging()
            is_lagging = not is_exempt and (
                self._context.replica.is_lagging or self._admitted.has_lagging_coordinators()
            )
            is_congested = self._context.replica.is_leader_congested or lag_s > CONGESTED_LAG_S
            self._limit.record_sample(voter_count, is_lagging or is_congested)
