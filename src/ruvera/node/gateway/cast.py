"""The state machine of one cast on a gateway, from its Hello until its attempt ends.

    NEW -> QUEUED -> VERIFYING -> LOBBY <-> CLUSTER -> EXCLUDING
                                    '-> DEPOSITED

Any state may be followed by ENDED, and `cast_state` has the full table. The deposit runs beside
these states. Each event reads the ledger, changes only this cast, and returns the actions for the
gateway to perform. A Redirect or a Refuse is always the last one.
"""

from typing import NamedTuple

from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.gateway.actions import (
    Action,
    Redirect,
    Refuse,
    SendExclusion,
    SendFrame,
    SetDeadline,
)
from ruvera.node.gateway.admission import get_final_index
from ruvera.node.gateway.arrival import Arrival
from ruvera.node.gateway.cast_deposit import CastDeposit
from ruvera.node.gateway.cast_environment import CastEnvironment
from ruvera.node.gateway.cast_state import (
    ADMITTED,
    CAST_TRANSITIONS,
    CastState,
    DepositState,
    verify_transition,
)
from ruvera.node.gateway.member_relay import MemberRelay
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.ticket_lock import TicketLock
from ruvera.node.gateway.ticket_sender import TicketSender
from ruvera.node.timing import PROBE_DELAY_S, ROUND_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol import frames
from ruvera.protocol.frames import RefusalReason


class _Admission(NamedTuple):
    """The parts that exist only in the ADMITTED states after VERIFYING."""

    relay: MemberRelay
    tickets: TicketSender
    lock: TicketLock


class Cast(Arrival):
    """`cluster_id` is that of the cluster that seats or reserves the voter of an admitted cast.

    A cast only reads `session`, for the time of an unanswered heartbeat.
    """

    __slots__ = (
        "_actions",
        "_admission",
        "_arrival",
        "_context",
        "_dealt_cluster_id",
        "_environment",
        "cluster_id",
        "deposit",
        "session",
        "state",
    )

    def __init__(
        self, environment: CastEnvironment, session: Session, hello: frames.Hello, join_id: bytes
    ) -> None:
        super().__init__(hello, join_id, environment.context.runtime.get_monotonic_s())
        self.session = session
        self.state = CastState.NEW
        self.cluster_id: bytes | None = None
        self._environment = environment
        self._context = environment.context
        self._actions: list[Action] = []
        self._admission: _Admission | None = None
        self._dealt_cluster_id: bytes | None = None
        # The parts do not refer to the cast, so an ended one is in no reference cycle.
        self._arrival = Arrival(hello, join_id, self.arrived_s)
        self.deposit = CastDeposit(environment, self._arrival, self._actions)

    @property
    def relay(self) -> MemberRelay | None:
        """The connection to the coordinator, once the device of an admitted cast has a roster."""
        admission = self._admission
        return admission.relay if admission and admission.relay.cluster_id else None

    def has_seat(self) -> bool:
        """Return whether the Hello or the ledger names a cluster of the voter."""
        state = self._context.state
        return bool(self.hello.cluster_id or state.get_reserving_cluster(self.voter_index))

    def is_attached(self, cluster_id: bytes, coordinator: int) -> bool:
        """Return whether this cast already follows `cluster_id` on `coordinator`."""
        relay = self.relay
        return bool(relay and self.cluster_id == cluster_id and relay.coordinator == coordinator)

    def has_new_deal(self, cluster_id: bytes, now_s: float) -> bool:
        """Return whether the device first dealt in `cluster_id` too recently for any recovery."""
        is_new = self.hello.cluster_id is None and now_s - self.arrived_s < MAX_CONTACT_GAP_S
        return is_new and self._dealt_cluster_id == cluster_id

    def hold(self) -> list[Action]:
        """Wait for the end of an outage. The device may deposit meanwhile."""
        self._set_state(CastState.QUEUED)
        return self._take_actions()

    def enqueue(self) -> list[Action]:
        """Wait for capacity. The device may deposit meanwhile."""
        self._set_state(CastState.QUEUED)
        self.deposit.activate()
        return self.advance()

    def wait_for_set(self) -> list[Action]:
        """Wait for a set without an admission."""
        self._set_state(CastState.DEPOSITED)
        self.deposit.activate()
        return self.advance()

    def wait_for_verification(self) -> list[Action]:
        """Wait for `handle_join_verdict`. The device may deposit meanwhile."""
        self._set_state(CastState.VERIFYING)
        self.deposit.activate()
        return self.advance()

    def handle_join_verdict(self, is_valid: bool) -> list[Action]:
        """Process the verification of the join."""
        return self.admit() if is_valid else [Refuse(RefusalReason.INVALID_BALLOT)]

    def admit(self) -> list[Action]:
        """Find a seat for the verified join, or reconnect it to its cluster."""
        environment, context, arrival = self._environment, self._context, self._arrival
        self._set_state(CastState.CLUSTER if self.has_seat() else CastState.LOBBY)
        self._admission = _Admission(
            MemberRelay(
                context, environment.live_clock, arrival, self.deposit.digests, self._actions
            ),
            TicketSender(context, environment.placement, arrival, self._actions),
            TicketLock(context),
        )
        self.deposit.activate()
        if poll := self._admission.relay.build_poll():
            self._actions.append(SendFrame(poll))
        return self.advance()

    def end(self) -> list[Action]:
        """Withdraw the ticket. No event follows."""
        self._set_state(CastState.ENDED)
        return self._take_actions()

    def advance(self) -> list[Action]:
        """Act on the time, the ledger and the live servers. A needless call is harmless."""
        if self.deposit.advance() and self._admission and self.state is not CastState.EXCLUDING:
            self._advance_admission(self._admission)
        return self._take_actions()

    def handle_deposit(self, deposit: frames.Deposit) -> list[Action]:
        """Process the device's `deposit`."""
        self.deposit.handle_deposit(deposit)
        if self.relay and not self._context.state.get_reserving_cluster(self.voter_index):
            self.relay.repeat_reply()  # The deposit may be recorded before the reservation.
        return self.advance()

    def handle_deposit_verdict(self, is_valid: bool) -> list[Action]:
        """Process the verification of a deposit of this voter, which the recorder has if valid."""
        if self.deposit.state is not DepositState.RECEIVED:
            return []
        if not is_valid:
            return [Refuse(RefusalReason.INVALID_BALLOT)]
        self.deposit.handle_submission()
        return self.advance()

    def handle_lobby_request(self) -> list[Action]:
        """Process a lobby's request for an exclusive deposit."""
        self.deposit.handle_lobby_request()
        return self.advance()

    def request_exclusive_deposit(self) -> list[Action]:
        """Request one for a set, if `deposit.may_become_exclusive`."""
        self.deposit.request_exclusive()
        return self.advance()

    def handle_reply(self, reply: frames.ClusterReply, data: bytes) -> list[Action]:
        """Pass `data`, which encodes `reply`, to the coordinator of the cluster that it names."""
        if isinstance(reply, frames.Deal):
            self._dealt_cluster_id, self.deposit.has_dealt = reply.cluster_id, True
        if self._admission and self._admission.relay.cluster_id == reply.cluster_id:
            self._admission.relay.forward_reply(data)
        elif self._admission:
            self._admission.relay.forward_decline(reply.cluster_id, data)
        return self._take_actions()

    def handle_request(self, sender: int, message: ForwardRequest) -> list[Action]:
        """Process a frame that the coordinator `sender` has for the device."""
        if self._admission is None:
            return []
        relay, state = self._admission.relay, self._context.state
        is_new_seat = message.is_roster and relay.cluster_id is None
        if is_new_seat and state.is_needed_for_reserve(self.voter_index):
            return []  # Once the cluster reserves the voter, an AttachMember requests it again.
        if relay.accept_request(sender, message):
            self._actions.append(SendFrame(message.frame))
            if message.is_roster:
                self._admission.tickets.reset()
                return self.advance()
        elif self.state is CastState.CLUSTER and (
            request := relay.build_decline_request(sender, message)
        ):
            self._actions.append(SendFrame(request))
        return self._take_actions()

    def handle_discard(self, lobby: int) -> list[Action]:
        """Process the message that `lobby` has discarded its tickets."""
        if self._admission:
            self._admission.tickets.handle_discard(lobby)
        return self._take_actions()

    def claim_ticket(self, coordinator: int, nonce: bytes) -> bool:
        """Lock the ticket for the roster of `coordinator` and `nonce`, and return success."""
        return (
            self._admission is not None
            and (self.cluster_id or self._admission.relay.cluster_id) is None
            and self.deposit.may_take_seat()
            and self._context.runtime.get_monotonic_s() + PROBE_DELAY_S < self.last_seat_s
            and self._admission.lock.acquire(coordinator, nonce)
        )

    def release_ticket(self, coordinator: int, nonce: bytes) -> None:
        """Undo `claim_ticket`."""
        if self._admission:
            self._admission.lock.release(coordinator, nonce)

    def _take_actions(self) -> list[Action]:
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    def _set_state(self, state: CastState) -> None:
        if state is self.state:
            return
        verify_transition(CAST_TRANSITIONS, self.state, state)
        self.state = state
        if self._admission and state not in ADMITTED:
            self._admission.tickets.withdraw()
            self._admission = self.cluster_id = None

    def _advance_admission(self, admission: _Admission) -> None:
        now_s = self._context.runtime.get_monotonic_s()
        if not self._environment.availability.may_advance_casts():
            self._actions.append(SetDeadline(now_s + TICK_INTERVAL_S))
            return
        reserving_cluster_id = self._context.state.get_reserving_cluster(self.voter_index)
        self.cluster_id = admission.relay.cluster_id or reserving_cluster_id
        if self.cluster_id is None:
            self._wait_for_seat(admission.tickets, now_s)
        else:
            admission.tickets.reset()
            self._follow_cluster(admission.relay, self.cluster_id, now_s)

    def _wait_for_seat(self, tickets: TicketSender, now_s: float) -> None:
        self._set_state(CastState.LOBBY)
        state, actions, is_expired = self._context.state, self._actions, now_s >= self.last_seat_s
        if self.deposit.should_wait_for_set() or (
            is_expired and state.has_deposit(self.voter_index)
        ):
            self._set_state(CastState.DEPOSITED)
        elif get_final_index(state, self.voter_index):
            actions.append(Refuse(RefusalReason.CLOSED))
        elif is_expired:
            actions.append(Redirect(ROUND_TIMEOUT_S))  # The device's own deadline comes first.
        elif not self.deposit.may_take_seat():
            tickets.withdraw()
            actions.append(SetDeadline(self.last_seat_s))
        elif tickets.is_cut_off():
            # The ticket may have arrived by another route, so it stays while the device moves.
            tickets.reset()
            actions.append(Redirect(server=self._environment.placement.get_root_lobby()))
        else:
            due_s = tickets.send_if_due(self.session.request_s)
            actions.append(SetDeadline(min(due_s, self.last_seat_s)))

    def _follow_cluster(self, relay: MemberRelay, cluster_id: bytes, now_s: float) -> None:
        self._set_state(CastState.CLUSTER)
        state, actions = self._context.state, self._actions
        # The Hello may name a set, which excludes nobody and has no certificate.
        end_index = state.cluster_end_indexes.get(cluster_id)
        if end_index is not None and end_index != state.closed_index:
            self._set_state(CastState.EXCLUDING)
            actions.append(SendExclusion(cluster_id, end_index))
        elif cluster_id not in state.open_clusters and get_final_index(state, self.voter_index):
            actions.append(Refuse(RefusalReason.CLOSED))
        else:
            live_time_s = self._environment.live_clock.get_time_s()
            delay_s = relay.follow_cluster(cluster_id, live_time_s)
            actions.append(SetDeadline(now_s + delay_s))
            if relay.is_cut_off(live_time_s):
                actions.append(Redirect())
