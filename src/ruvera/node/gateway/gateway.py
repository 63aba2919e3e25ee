"""The gateway: the order in which it serves its devices, and evicts them.

Seated members are served at once, other casts in the order in which they began, and open pages
last. A full gateway evicts in the opposite order.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.election.entries import Entry, SubtotalCommitted, Verdict
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.gateway import admission
from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.admitted_casts import AdmittedCasts
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT, ConcurrencyLimit
from ruvera.node.gateway.dissolve_outbox import MIN_CLUSTER_AGE_S, DissolveOutbox
from ruvera.node.gateway.idle_sessions import IdleSessions
from ruvera.node.gateway.queue_balancer import QueueBalancer
from ruvera.node.gateway.receipts import build_receipt
from ruvera.node.gateway.session import (
    SESSION_TICK_INTERVAL_S,
    SLOW_TICK_INTERVAL_S,
    Connection,
    GatewayFrame,
    Session,
)
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import ROUND_TIMEOUT_S
from ruvera.protocol import frames
from ruvera.protocol.frames import RefusalReason, WaitReason
from ruvera.runtime import call_periodically
from ruvera.serialization import encode

# Casts and open pages together. journal/admission-queue.md has the memory of each.
MAX_SESSION_COUNT = 5000
# Sessions whose next frame must be an Open or a Hello.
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
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._availability = Availability(context)
        self._limit = ConcurrencyLimit()
        self._outbox = DissolveOutbox(context)
        self._pending_sessions: dict[Session, None] = {}
        self._idle = IdleSessions(context, clock)
        self._queue = AdmissionQueue()
        self._balancer = QueueBalancer(context, self._queue, self._accepts_voters)
        self._admitted = AdmittedCasts(
            context, placement, evidence, rosters, self._handle_exclusion
        )
        self._casts: dict[Session, Cast] = {}
        self._casts_by_voter: dict[int, list[Cast]] = {}
        self._is_admission_scheduled = False
        context.machine.subscribe(self._handle_entry)

    @property
    def session_count(self) -> int:
        """The number of connected devices."""
        return len(self._pending_sessions) + self.idle_count + len(self._casts)

    @property
    def idle_count(self) -> int:
        """The number of open pages that have not cast yet."""
        return len(self._idle.voter_indexes)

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

    def start(self) -> None:
        """Start the timers."""
        self._outbox.start()
        call_periodically(self._runtime, SESSION_TICK_INTERVAL_S, self._handle_tick)
        call_periodically(self._runtime, SLOW_TICK_INTERVAL_S, self._handle_slow_tick)

    def open_session(self, connection: Connection) -> Session:
        """Return the session that the driver feeds with the frames of `connection`."""
        session = Session(self._runtime, connection, self._handle_frame, self._release_session)
        self._add_pending_session(session)
        return session

    def _add_pending_session(self, session: Session) -> None:
        self._pending_sessions[session] = None
        if len(self._pending_sessions) > MAX_PENDING_COUNT:
            self._evict_session(next(iter(self._pending_sessions)), 0.0)

    def _handle_frame(self, session: Session, frame: GatewayFrame, data: bytes) -> None:
        if isinstance(frame, frames.Open | frames.Hello):
            self._release_session(session)
            with self._end_on_refusal(session):
                if isinstance(frame, frames.Open):
                    self._handle_open(session, frame)
                else:
                    self._handle_hello(session, frame)
            self._enforce_session_limit()
        elif cast := self._casts.get(session):
            if isinstance(frame, frames.Dissolve) and self._should_dissolve(cast):
                self._outbox.add_statement(cast.voter_index, frame.cluster_id, data)
            else:
                self._admitted.forward_reply(cast, frame.cluster_id, data)

    @contextmanager
    def _end_on_refusal(self, session: Session) -> Iterator[None]:
        try:
            yield
        except admission.RefusalError as error:
            session.finish(admission.build_refusal(self._context, error.reason))
        except admission.UndecidedError:
            session.redirect()

    def _handle_open(self, session: Session, frame: frames.Open) -> None:
        admission.verify_open(self._context, self._clock, frame)
        self._idle.add_session(session, frame.voter_index)
        if not self._availability.is_available():
            session.redirect()

    def _handle_hello(self, session: Session, hello: frames.Hello) -> None:
        context, now_s = self._context, self._runtime.get_monotonic_s()
        cast = Cast(session, hello, admission.authenticate_hello(context, hello), now_s)
        if context.replica.is_ready and (receipt := build_receipt(context, cast.voter_index)):
            session.finish(frames.Counted(receipt))
        elif not self._register_cast(cast):
            session.redirect(frames.MAX_BACKOFF_S)
        elif not self._availability.is_available():
            self._hold_or_redirect(cast)
        elif self._has_seat(cast) or not self.is_overloaded:
            self._admit_cast(cast)
        elif self._is_shedding_leader():
            session.redirect()
        else:
            self._queue.add_cast(cast)
            session.announce_wait(WaitReason.QUEUED, self._queue.estimate_drain_s(now_s))

    def _register_cast(self, cast: Cast) -> bool:
        """Replace any earlier connection of the join. Return False if the voter has too many."""
        for other in list(self._casts_by_voter.get(cast.voter_index, ())):
            if other.join_id == cast.join_id:
                other.session.redirect()
        voter_casts = self._casts_by_voter.setdefault(cast.voter_index, [])
        if len(voter_casts) >= MAX_CASTS_PER_VOTER:
            return False
        voter_casts.append(cast)
        self._casts[cast.session] = cast
        return True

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
        self._queue.add_cast(cast)
        cast.session.announce_wait(WaitReason.OUTAGE, frames.MAX_BACKOFF_S)

    def _admit_cast(self, cast: Cast) -> None:
        if cast.hello.cluster_id is None:
            if not self._has_seat(cast):
                admission.verify_period(self._clock)
            admission.verify_new_join(self._context, cast.hello)
        cast.session.restart_heartbeats()
        self._admitted.add_cast(cast)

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
            cast = self._queue.pop_first(now_s)
            with self._end_on_refusal(cast.session):
                self._serve_queued_cast(cast, now_s)
        self._schedule_admissions()

    def _serve_queued_cast(self, cast: Cast, now_s: float) -> None:
        if self._has_seat(cast):
            self._admit_cast(cast)
        elif cast.is_expired(now_s):
            self._evict_session(cast.session, MAX_RETRY_DELAY_S)
        else:
            self._admit_cast(cast)

    def _enforce_session_limit(self) -> None:
        if self.idle_count + len(self._casts) <= MAX_SESSION_COUNT:
            return
        # A casting device returns before its turn, and is then queued ahead of later casts.
        drain_s = self._queue.estimate_drain_s(self._runtime.get_monotonic_s())
        delay_s = min(max(drain_s / 2, frames.MAX_BACKOFF_S), MAX_RETRY_DELAY_S)
        if self.idle_count:
            # Otherwise, a surplus of open pages would keep evicting each other.
            delay_s = MAX_RETRY_DELAY_S if self.idle_count > len(self._casts) else delay_s
            self._evict_session(next(iter(self._idle.voter_indexes)), delay_s)
        elif self._queue:
            self._evict_session(self._queue.get_last().session, delay_s)
        else:
            self._evict_session(next(reversed(self._casts)), 0.0)

    def _evict_session(self, session: Session, delay_s: float) -> None:
        self.evicted_count += 1
        session.redirect(delay_s)

    def _handle_exclusion(self, cast: Cast) -> None:
        self._release_session(cast.session)
        cast.session.expect_hello()
        self._add_pending_session(cast.session)

    def _release_session(self, session: Session) -> None:
        """Remove `session` from the pending or idle sessions, or end its cast."""
        self._pending_sessions.pop(session, None)
        self._idle.discard_session(session)
        if cast := self._casts.pop(session, None):
            self._queue.discard_cast(cast)
            self._admitted.discard_cast(cast)
            self._casts_by_voter[cast.voter_index].remove(cast)
            if not self._casts_by_voter[cast.voter_index]:
                del self._casts_by_voter[cast.voter_index]
            self._schedule_admissions()

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if not self._casts or not verdict.is_accepted:
            return
        if isinstance(entry, SubtotalCommitted):
            for voter in sorted(self._casts_by_voter.keys() & entry.subtotal.voter_indexes):
                if receipt := build_receipt(self._context, voter):
                    self._finish_casts(voter, frames.Counted(receipt))
        elif isinstance(entry, Amended) and entry.kind is not AmendmentKind.EXTEND:
            self._finish_casts(entry.voter_index, frames.Refused(RefusalReason.WRONG_CODE))

    def _finish_casts(self, voter_index: int, frame: frames.Counted | frames.Refused) -> None:
        for cast in list(self._casts_by_voter.get(voter_index, ())):
            if self._context.replica.is_ready:
                cast.session.finish(frame)
            else:
                cast.session.redirect()  # A cast may be held while this server catches up.

    def _handle_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        self._adjust_limit()
        if self._context.replica.is_live:
            self._idle.send_updates()
        if self._availability.is_available():
            self._balancer.query_peer()
            self._schedule_admissions()
        else:
            self._redirect_sessions(now_s)
        self._admitted.advance_casts()
        # Near close, both ends must notice the other's silence before the last clusters form.
        max_interval_s = self._clock.get_time_until_close_s() - ROUND_TIMEOUT_S
        for session in [*self._pending_sessions, *(cast.session for cast in self._admitted)]:
            session.check_timers(now_s, max_interval_s)

    def _handle_slow_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        reason = WaitReason.QUEUED if self._availability.is_available() else WaitReason.OUTAGE
        for cast in self._queue:
            cast.session.wait_reason = reason
            cast.session.check_timers(now_s)
        for session in list(self._idle.voter_indexes):
            session.check_timers(now_s)

    def _redirect_sessions(self, now_s: float) -> None:
        due_casts = [cast for cast in self._queue if self._availability.is_hold_over(cast, now_s)]
        for cast in [*self._admitted, *due_casts]:
            cast.session.redirect()
        for session in list(self._idle.voter_indexes):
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
            self._limit.record_sample(voter_count, is_lagging or lag_s > CONGESTED_LAG_S)
