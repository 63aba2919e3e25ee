"""The order in which a gateway serves its devices, and evicts them.

Seated members are served at once, other casts in the order in which they began, and open pages
last. A full gateway evicts in the opposite order, but first the devices that only wait for a set.
"""

from functools import partial
from math import inf

from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.gateway import admission
from ruvera.node.gateway.actions import Action
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_driver import CastDriver
from ruvera.node.gateway.cast_state import CastState, DepositState
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT
from ruvera.node.gateway.dissolve_outbox import MIN_CLUSTER_AGE_S
from ruvera.node.gateway.load_control import LoadControl
from ruvera.node.gateway.queue_balancer import QueueBalancer
from ruvera.node.gateway.receipts import build_receipt, send_outcome
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_table import SessionTable
from ruvera.node.join_verifier import verify_join
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S, ROUND_TIMEOUT_S
from ruvera.protocol import frames
from ruvera.serialization import encode

# Casts and open pages together. journal/decisions/admission-queue.md has the memory of each.
# A one-core server among 200 serves about this many within a cast's deadline.
MAX_SESSION_COUNT = 10_000
MAX_PENDING_COUNT = 512
MAX_CASTS_PER_VOTER = 3
# An admission verifies proofs for over 1 ms, which must not delay the seated members for long.
MAX_ADMISSIONS_PER_ITERATION = 8
MAX_RETRY_DELAY_S = ROUND_TIMEOUT_S
# No cast gets a seat before the reserve exists. Verifying more would delay its commit, until which
# every deposit is exclusive. See journal/decisions/device-timer.md.
MAX_ADMITTED_WITHOUT_RESERVE = RESERVE_SIZE // 2
# Seated members and earlier casts must still reach a full gateway.
MIN_CONNECTION_RATE = 5.0
# A shorter wait is a burst.
MIN_BACKLOG_WAIT_S = 2 * PEER_TIMEOUT_S


class CastScheduler:
    """Admits casts within the concurrency limit, queues the others, and bounds the sessions."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        availability: Availability,
        sessions: SessionTable,
        driver: CastDriver,
        load: LoadControl,
    ) -> None:
        self.evicted_count = 0
        self.socket_limit = inf
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._availability = availability
        self._sessions = sessions
        self._casts = casts = sessions.casts
        self._idle, self._queue, self._admitted = sessions.idle, casts.queue, casts.admitted
        self._driver = driver
        self._load = load
        self._balancer = QueueBalancer(context, self._queue, self._accepts_voters)
        self._is_admission_scheduled = self._has_held_casts = False
        context.loads.set_backlog_source(self.has_backlog)

    @property
    def is_overloaded(self) -> bool:
        """Whether a new cast would be queued."""
        return bool(self._queue) or not self._load.limit.admits_voter(len(self._admitted))

    def has_backlog(self) -> bool:
        """Return whether casts or deposits wait for this gateway's capacity."""
        wait_s = self._queue.get_wait_s(self._runtime.get_monotonic_s())
        is_queue_slow = wait_s >= MIN_BACKLOG_WAIT_S and self._availability.is_available()
        return is_queue_slow or self._driver.backlog.is_long

    def get_max_connection_rate(self) -> float:
        """Return how many new devices a second this gateway can keep.

        A queued device costs almost nothing, while the retries of a refused one can cost more than
        its handshake. So this depends on the free sessions, and never on the goodput.
        See journal/decisions/overload-admission.md.
        """
        if self._load.is_shedding_voters() and self._placement.is_surging():
            return MIN_CONNECTION_RATE
        if len(self._queue) < max(len(self._admitted), MIN_LIMIT):
            return inf  # A new cast would soon be served, and so replaces an open page.
        free_count = self._get_session_limit() - len(self._sessions)
        return max(free_count / PEER_TIMEOUT_S, MIN_CONNECTION_RATE)

    def handle_cast(self, cast: Cast) -> None:
        """Answer, admit, queue or redirect the authenticated `cast`, or raise its refusal."""
        context, session = self._context, cast.session
        self._availability.record_progress()
        if context.replica.is_ready and (receipt := build_receipt(context, cast.voter_index)):
            send_outcome(context, session, frames.Counted(receipt))
        elif self._may_be_replay(cast) and admission.is_replayed_hello(context, cast.hello):
            session.redirect()
        elif self._count_other_joins(cast) >= MAX_CASTS_PER_VOTER:
            session.redirect(frames.MAX_BACKOFF_S)
        elif not self._availability.is_available():
            self._hold_or_redirect(cast)
        elif (
            cast.has_seat()
            or cast.deposit.should_wait_for_set()
            or (not self._queue and self._admits_cast(cast))
        ):
            self._admit_cast(cast)
        elif self._load.is_shedding_voters():
            session.redirect()
        else:
            admission.verify_period(self._clock)
            drain_s = self._queue.estimate_drain_s(cast.arrived_s)
            self._queue_cast(cast, cast.enqueue(), drain_s)

    def enforce_pending_limit(self) -> None:
        """Evict the oldest pending session if there are over MAX_PENDING_COUNT."""
        if len(self._sessions.pending) > MAX_PENDING_COUNT:
            self._evict_session(next(iter(self._sessions.pending)), 0.0)

    def schedule_admissions(self) -> None:
        """Admit queued casts up to the limit, after the current event."""
        if self._queue and not self._is_admission_scheduled:
            self._is_admission_scheduled = True
            self._runtime.call_later(0.0, self._admit_queued_casts)

    def serve_queue(self) -> None:
        """Admit queued casts up to the limit, and look for a peer with a shorter queue."""
        if self._queue and self._availability.is_available():
            self._enqueue_held_casts()
            # No gateway seats such a cast sooner, and a redirect would make it deposit exclusively.
            if self._queue and not self._is_needed_for_reserve(self._queue.get_first()):
                self._balancer.query_peer()
            self.schedule_admissions()

    def enforce_session_limit(self) -> None:
        """Evict the session with the lowest priority if there are too many."""
        casts = self._casts.by_session
        if len(self._idle) + len(casts) <= self._get_session_limit():
            return
        # A casting device returns before its turn, and is then queued ahead of later casts.
        drain_s = self._queue.estimate_drain_s(self._runtime.get_monotonic_s())
        delay_s = min(max(drain_s / 2, frames.MAX_BACKOFF_S), MAX_RETRY_DELAY_S)
        if self._casts.deposited:
            self._evict_session(next(iter(self._casts.deposited)).session, MAX_RETRY_DELAY_S)
        elif self._idle:
            # Otherwise, a surplus of open pages would keep evicting each other.
            delay_s = MAX_RETRY_DELAY_S if len(self._idle) > len(casts) else delay_s
            self._evict_session(next(iter(self._idle.open_frames)), delay_s)
        elif self._queue:
            self._evict_session(self._queue.get_last().session, delay_s)
        else:
            self._evict_session(next(reversed(casts)), 0.0)

    def should_dissolve(self, cast: Cast) -> bool:
        """Return whether an outage has stalled the cluster of `cast` for MIN_CLUSTER_AGE_S."""
        stalled_s = min(self._availability.get_outage_s(), cast.hello.seated_ms / 1000)
        return stalled_s >= MIN_CLUSTER_AGE_S

    def _get_session_limit(self) -> float:
        return min(MAX_SESSION_COUNT, self.socket_limit)

    def _admits_cast(self, cast: Cast) -> bool:
        admitted_count = len(self._admitted)
        return self._load.limit.admits_voter(admitted_count) and (
            admitted_count < MAX_ADMITTED_WITHOUT_RESERVE or not self._is_needed_for_reserve(cast)
        )

    def _is_needed_for_reserve(self, cast: Cast) -> bool:
        return self._context.state.is_needed_for_reserve(cast.voter_index)

    def _may_be_replay(self, cast: Cast) -> bool:
        """Return whether the voter has another cast here, or has already missed a cluster."""
        has_absence = self._context.state.deposits.has_failed_reservation(cast.voter_index)
        return has_absence or cast.voter_index in self._casts.by_voter

    def _count_other_joins(self, cast: Cast) -> int:
        """End any earlier connection of the join, and return the voter's other casts."""
        casts_by_voter = self._casts.by_voter
        for other in list(casts_by_voter.get(cast.voter_index, ())):
            if other.join_id == cast.join_id:
                other.session.redirect()
        return len(casts_by_voter.get(cast.voter_index, ()))

    def _accepts_voters(self) -> bool:
        return self._availability.is_available() and not self._load.is_shedding_voters()

    def _hold_or_redirect(self, cast: Cast) -> None:
        if cast.hello.cluster_id is not None and self.should_dissolve(cast):
            cast.session.send_frame(encode(frames.DissolveRequest(cast.hello.cluster_id)))
        elif not self._availability.should_hold_arrival(cast):
            cast.session.redirect()
            return
        self._has_held_casts = True
        self._queue_cast(cast, cast.hold(), frames.MAX_BACKOFF_S)

    def _enqueue_held_casts(self) -> None:
        """Let the casts of an ended outage deposit while they wait for capacity."""
        is_open = self._clock.period in (frames.Period.OPEN, frames.Period.GRACE)
        if self._has_held_casts and is_open:
            self._has_held_casts = False
            for cast in [x for x in self._queue if x.deposit.state is DepositState.INACTIVE]:
                self._driver.perform_actions(cast, cast.enqueue())

    def _queue_cast(self, cast: Cast, actions: list[Action], expected_wait_s: float) -> None:
        self._driver.perform_actions(cast, actions)
        self._load.update_heartbeat_policy()
        cast.session.announce_wait(expected_wait_s)

    def _admit_cast(self, cast: Cast) -> None:
        has_seat = cast.has_seat()
        if not has_seat and cast.deposit.should_wait_for_set():
            self._driver.perform_actions(cast, cast.wait_for_set())
            return
        if cast.hello.cluster_id is not None:
            admission.verify_opening(self._clock)
            actions = cast.admit()
        else:
            if not has_seat:
                admission.verify_period(self._clock)
            if self._context.state.election_key is None:
                # The device got the key from a server whose ledger is ahead.
                raise admission.UndecidedError
            verify_join(self._context, cast.hello.join, partial(self._handle_join_verdict, cast))
            actions = cast.wait_for_verification()
        cast.session.restart_heartbeats()
        self._driver.perform_actions(cast, actions)

    def _handle_join_verdict(self, cast: Cast, is_valid: bool) -> None:
        if cast.state is CastState.VERIFYING:
            self._driver.perform_actions(cast, cast.handle_join_verdict(is_valid))

    def _admit_queued_casts(self) -> None:
        self._is_admission_scheduled = False
        if not self._availability.is_available():
            return
        now_s = self._runtime.get_monotonic_s()
        for _ in range(MAX_ADMISSIONS_PER_ITERATION):
            if not self._queue or not self._admits_cast(self._queue.get_first()):
                return
            cast = self._queue.serve_first(now_s)
            with admission.end_on_refusal(self._context, cast.session, cast.voter_index):
                self._serve_queued_cast(cast, now_s)
        self.schedule_admissions()

    def _serve_queued_cast(self, cast: Cast, now_s: float) -> None:
        # `handle_cast` has not looked for a receipt if this server was not ready then.
        if receipt := build_receipt(self._context, cast.voter_index):
            send_outcome(self._context, cast.session, frames.Counted(receipt))
        elif now_s >= cast.last_seat_s and not cast.has_seat():
            self._evict_session(cast.session, MAX_RETRY_DELAY_S)
        else:
            self._admit_cast(cast)

    def _evict_session(self, session: Session, delay_s: float) -> None:
        self.evicted_count += 1
        session.redirect(delay_s)
