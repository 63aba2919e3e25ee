"""The gateway: it assembles its parts, dispatches its devices' frames, and runs the timers."""

from collections.abc import Callable
from itertools import islice
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.deposits.recorder import DepositRecorder
from ruvera.node.deposits.reserve_history import ReserveHistory
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.gateway import admission, heartbeats
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_driver import CastDriver
from ruvera.node.gateway.cast_environment import CastEnvironment
from ruvera.node.gateway.cast_scheduler import CastScheduler
from ruvera.node.gateway.cast_state import CastState
from ruvera.node.gateway.cast_table import CastTable
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.dissolve_outbox import DissolveOutbox
from ruvera.node.gateway.idle_sessions import IdleSessions
from ruvera.node.gateway.ledger_events import LedgerEvents
from ruvera.node.gateway.load_control import LoadControl
from ruvera.node.gateway.overload_prover import OverloadProver
from ruvera.node.gateway.peer_events import PeerEvents
from ruvera.node.gateway.receipts import needs_receipt_barrier
from ruvera.node.gateway.reserve_certifier import ReserveCertifier
from ruvera.node.gateway.session import Connection, Session
from ruvera.node.gateway.session_state import State
from ruvera.node.gateway.session_table import SessionTable
from ruvera.node.gateway.set_filler import SetFiller
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol import frames
from ruvera.protocol.frames import RefusalReason
from ruvera.protocol.sizes import compute_max_device_frame_bytes, compute_max_join_bytes
from ruvera.runtime import ConditionalTimer, call_periodically

# Open pages leave the leader before they cast, and gradually, since a new leader is busy.
MAX_REFERRALS_PER_TICK = 10
LOAD_SAMPLE_INTERVAL_S = 2 * TICK_INTERVAL_S


class Gateway:
    """The devices that are connected to this server."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        evidence: EvidenceFetcher,
        rosters: RosterCache,
        clock: ElectionClock,
        recorder: DepositRecorder,
        reserve_history: ReserveHistory,
    ) -> None:
        self.deadlines = Deadlines(context.runtime, self._handle_deadline)
        self.max_frame_bytes = compute_max_device_frame_bytes(context.manifest)
        self.max_join_bytes = compute_max_join_bytes(context.manifest)
        self._context = context
        self._runtime = runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._recorder = recorder
        self._availability = Availability(context)
        self._outbox = DissolveOutbox(context)
        self._casts = casts = CastTable()
        self._certifier = ReserveCertifier(context, placement, casts)
        self._overload_prover = OverloadProver(context, placement, clock, casts.queue)
        self._idle = IdleSessions(context, clock, recorder, self._certifier.get_certificate)
        self._queue, availability = casts.queue, self._availability
        self._sessions = SessionTable(self._idle, casts)
        self._server_view: object = None
        self._environment = environment = CastEnvironment(
            context, placement, clock, LiveClock(context), availability, recorder
        )
        self._driver = driver = CastDriver(
            environment, casts, evidence, self._is_congested, self._schedule_admissions
        )
        self._set_filler = SetFiller(context, reserve_history, casts.queue, driver)
        self._peer_events = PeerEvents(context, rosters, availability, casts, driver)
        self.load = LoadControl(context, placement, clock, availability, casts.admitted)
        self._scheduler = CastScheduler(
            context, placement, clock, availability, self._sessions, driver, self.load
        )
        # Neither timer visits the sessions, which have their own deadlines.
        self._health_timer = ConditionalTimer(
            runtime, TICK_INTERVAL_S, self._check_health, lambda: bool(self._sessions)
        )
        self._load_timer = ConditionalTimer(
            runtime,
            LOAD_SAMPLE_INTERVAL_S,
            self._sample_load,
            lambda: bool(self._sessions) or self.load.limit.is_reduced,
        )
        self._ledger_events = LedgerEvents(context, self._idle, casts, driver)

    @property
    def heartbeat_policy(self) -> heartbeats.HeartbeatPolicy:
        """The heartbeat intervals for the current load."""
        return self.load.heartbeat_policy

    @property
    def evicted_count(self) -> int:
        """The number of sessions that this gateway has ended because it was full."""
        return self._scheduler.evicted_count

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
    def deposit_request_count(self) -> int:
        """The number of deposits that this gateway has requested."""
        return self._driver.deposit_request_count

    @property
    def deferred_deposit_count(self) -> int:
        """The number of fallback deposits that wait for spare capacity."""
        return len(self._driver.backlog)

    @property
    def is_overloaded(self) -> bool:
        """Whether a new cast would be queued."""
        return self._scheduler.is_overloaded

    @property
    def should_prioritize_replay(self) -> bool:
        """Whether a device could only be redirected, at the expense of the ledger's replay."""
        return self._context.replica.is_replaying

    def get_queue_wait_s(self) -> float:
        """Return how long the first queued cast has waited, or 0."""
        return self._queue.get_wait_s(self._runtime.get_monotonic_s())

    def get_max_connection_rate(self) -> float:
        """Return how many new device connections a second this gateway can afford."""
        return self._scheduler.get_max_connection_rate()

    def set_socket_limit(self, socket_count: int) -> None:
        """Keep at most `socket_count` casts and open pages."""
        self._scheduler.socket_limit = socket_count

    def start(self) -> None:
        """Start the timers."""
        self._outbox.start()
        self._certifier.start()
        self._set_filler.start()
        call_periodically(self._runtime, PEER_TIMEOUT_S, self._record_ledger_state)

    def open_session(self, connection: Connection) -> Session:
        """Return the session that the driver feeds with the frames of `connection`."""
        if not self._sessions:
            self.load.update_heartbeat_policy()
            self._health_timer.start()
            self._load_timer.start()
        session = Session(self._runtime, connection, self)
        self.handle_transition(session, State.CLOSED)
        return session

    def handle_transition(self, session: Session, previous_state: State) -> None:
        """Update the indexes after `session` has left `previous_state`, and end its cast."""
        self._sessions.handle_transition(session, previous_state)
        if previous_state is State.CASTING:
            self._driver.end_cast(self._casts.by_session[session])
        self._scheduler.enforce_pending_limit()

    def handle_frame(self, session: Session, frame: frames.DeviceFrame, data: bytes) -> None:
        """Process a frame that the state of `session` permits."""
        if isinstance(frame, frames.Open):
            self._handle_open(session, frame)
        elif isinstance(frame, frames.Hello):
            self._handle_hello(session, frame)
        elif cast := self._casts.by_session.get(session):
            if isinstance(frame, frames.Present):
                self._driver.advance_cast(cast)
            elif isinstance(frame, frames.Deposit):
                self._driver.perform_actions(cast, cast.handle_deposit(frame))
            elif isinstance(frame, frames.Dissolve) and self._scheduler.should_dissolve(cast):
                self._outbox.add_statement(cast.voter_index, frame.cluster_id, data)
            else:
                self._driver.perform_actions(cast, cast.handle_reply(frame, data))

    def handle_late_deposit(self, deposit: frames.Deposit) -> None:
        """Hold an authentic `deposit`, unless it is early or would unseat a cast of its voter."""
        voter_index = deposit.public.join.header.voter_index
        if voter_index in self._casts.by_voter or self._clock.get_time_until_opening_s() > 0:
            return
        if admission.is_authentic_deposit(self._context, deposit):
            self._driver.backlog.add_late_deposit(voter_index, deposit)

    def _is_congested(self) -> bool:
        is_busy = self.load.is_event_loop_busy or self._context.loads.is_busy
        return is_busy or self.is_overloaded or self._recorder.is_delayed

    def _schedule_admissions(self) -> None:
        self._scheduler.schedule_admissions()

    def _handle_deadline(self, session: Session) -> None:
        session.handle_deadline()
        cast = self._casts.by_session.get(session)
        if cast and cast.state is CastState.LOBBY and session.request_s < inf:
            self._driver.advance_cast(cast)

    def _call_after_barrier(
        self,
        session: Session,
        state: State,
        on_passed: Callable[[], None],
        on_failed: Callable[[], None],
        needs_all_commits: bool = True,
    ) -> None:
        """Wait in `state` until this ledger is current, or the barrier has timed out."""

        def handle_barrier(has_passed: bool) -> None:
            if session.state is state and has_passed:
                on_passed()
            elif session.state is state:
                on_failed()

        if not self._context.replica.is_live:
            raise admission.UndecidedError
        session.set_state(state)
        if needs_all_commits:
            self._context.replica.call_after_read_barrier(handle_barrier)
        else:
            self._context.replica.confirm_branch(handle_barrier)

    def _handle_open(self, session: Session, frame: frames.Open) -> None:
        context, clock = self._context, self._clock
        with admission.end_on_refusal(self._context, session, frame.voter_index):
            admission.verify_open(context, clock, frame)
            is_current = session.state is State.WELCOME_BARRIER
            may_refuse = not is_current and admission.may_welcome_refuse(context, clock, frame)
            if may_refuse or needs_receipt_barrier(context, frame.voter_index):
                self._call_after_barrier(
                    session,
                    State.WELCOME_BARRIER,
                    lambda: self._handle_open(session, frame),
                    lambda: self._handle_unconfirmed_open(session, frame),
                    needs_all_commits=may_refuse,
                )
                return
            if frame.voter_index in context.state.amendments.postal_voters:
                raise admission.RefusalError(RefusalReason.POSTAL)
            self._idle.add_session(session, frame)
            if not self._availability.is_available():
                session.redirect()
            elif (server := self.load.select_referral()) is not None:
                # The Welcome precedes this, since the device may reach no other server (K762).
                session.redirect(server_index=server)
        self._scheduler.enforce_session_limit()

    def _handle_unconfirmed_open(self, session: Session, frame: frames.Open) -> None:
        """Send a Welcome that cannot refuse the voter, or else redirect the device.

        A malicious server of a bare quorum can fail every barrier while the grace runs.
        """
        context = self._context
        if (
            self._clock.period is frames.Period.GRACE
            and context.is_voting_live
            and context.replica.is_on_live_branch
            and admission.has_current_key(context, frame)
            and not needs_receipt_barrier(context, frame.voter_index)
        ):
            self._idle.add_session(session, frame, has_grace_proof=False)
            self._scheduler.enforce_session_limit()
        else:
            session.redirect()

    def _handle_hello(self, session: Session, hello: frames.Hello) -> None:
        context = self._context
        with admission.end_on_refusal(self._context, session, hello.join.header.voter_index):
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
                    session,
                    State.HELLO_BARRIER,
                    lambda: self._handle_hello(session, hello),
                    session.redirect,
                )
                return
            cast = Cast(self._environment, session, hello, join_id)
            self._certifier.send_certificate(cast)
            self._scheduler.handle_cast(cast)
            if (deposit := session.take_early_deposit()) and session.state is State.CASTING:
                self._driver.perform_actions(cast, cast.handle_deposit(deposit))
            elif deposit:
                self.handle_late_deposit(deposit)
        self._scheduler.enforce_session_limit()

    def _check_health(self) -> None:
        if self._idle and self._context.replica.is_on_live_branch:
            self._idle.send_updates()
        if not self._availability.is_available():
            self._redirect_sessions(self._runtime.get_monotonic_s())
        elif self._idle and self.load.is_shedding_voters():
            for session in list(islice(self._idle.open_frames, MAX_REFERRALS_PER_TICK)):
                session.redirect(server_index=self._placement.select_gateway())
        self._check_servers()

    def _check_servers(self) -> None:
        """Advance the admitted casts if the servers or the root have changed."""
        self._environment.live_clock.get_time_s()
        context, root = self._context, self._placement.get_root_lobby()
        view = (context.replica.live_servers, context.liveness.unreachable_servers, root)
        if view != self._server_view:
            self._server_view = view
            self._driver.advance_casts(self._casts.admitted.values())

    def _record_ledger_state(self) -> None:
        """Date an outage that begins while this gateway has no session."""
        self._availability.get_outage_s()

    def _sample_load(self) -> None:
        self.load.adjust_limit()
        self.load.update_heartbeat_policy()
        self._scheduler.serve_queue()
        if self._queue:
            self._overload_prover.timer.start()

    def _redirect_sessions(self, now_s: float) -> None:
        due_casts = [cast for cast in self._queue if self._availability.is_hold_over(cast, now_s)]
        for cast in [*self._casts.admitted.values(), *due_casts, *self._casts.deposited]:
            cast.session.redirect()
        for session in list(self._idle.open_frames):
            session.redirect()
