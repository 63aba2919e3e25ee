"""The lobby groups tickets into rosters. It holds nobody back, since anyone can deposit instead.

A lobby seats a full roster at once, and MIN_ROSTER_SIZE or more after ROSTER_WAIT_S. It forwards
the tickets that it cannot seat soon to the root, which also requests the exclusive deposits.
Gateways repeat their tickets, so no state needs to survive a lobby.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened, Entry, Verdict
from ruvera.election.limits import (
    MIN_SET_SIZE,
    RESERVE_SIZE,
    SPARE_MEMBER_COUNT,
    compute_confirmation_quorum,
)
from ruvera.errors import VerificationError
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.deposits.reserve_history import ReserveHistory
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.exclusive_requests import ExclusiveRequests
from ruvera.node.lobby.messages import (
    CancelRoster,
    LobbyWaitReason,
    StartCluster,
    SubmitTickets,
    Ticket,
    TicketsDiscarded,
    WithdrawTicket,
)
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.tickets import is_slow_ticket, verify_ticket
from ruvera.runtime import call_periodically

# The smallest roster that survives two dropouts.
MIN_ROSTER_SIZE = MIN_SET_SIZE + SPARE_MEMBER_COUNT
ROSTER_WAIT_S = 1.0
# A message of this many tickets fits into a peer frame, whatever the ballot.
MAX_BATCH_SIZE = 50
MAX_TICKET_COUNT = 10_000
# In heavy traffic, a slow device waits this long for a roster of slow devices.
SLOW_ROSTER_WAIT_S = timing.DEVICE_TIMEOUT_S / 2
# The roster of an older cast could reach its gateway after the cast's last seat.
MAX_SEATED_CAST_AGE_S = timing.LAST_SEAT_WAIT_S - timing.DEVICE_TIMEOUT_S


@dataclass(slots=True)
class _WaitingTicket:
    """Times are monotonic. `joined_s` rests on the gateway's statement."""

    ticket: Ticket
    joined_s: float
    arrived_s: float
    expires_s: float
    needs_claim: bool = False


class _Seat(NamedTuple):
    """A ticket in a roster whose ClusterOpened is not committed."""

    item: _WaitingTicket
    coordinator: int
    nonce: bytes
    expires_s: float


class Lobby:
    """Keeps the latest ticket of each voter. A voter whom a replay displaces still deposits."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        reserve_history: ReserveHistory,
    ) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._requests = ExclusiveRequests(context, reserve_history)
        # Both by voter index, in order of arrival.
        self._waiting: dict[int, _WaitingTicket] = {}
        self._seats: dict[int, _Seat] = {}
        self._live_servers: tuple[int, ...] = ()
        # Until this time, a waiting join may be in the roster of a failed server too.
        self._claim_until_s = -inf
        # From the first ticket that is discarded as stale, until the gateways are told.
        self._has_backlog = False
        context.runtime.subscribe(SubmitTickets, self._handle_tickets)
        context.runtime.subscribe(WithdrawTicket, self._handle_withdrawal)
        context.runtime.subscribe(CancelRoster, self._handle_cancellation)
        context.machine.subscribe_openings(self._remove_rosters)
        context.machine.subscribe_unbatched(self._handle_rejected_opening, ClusterOpened)

    @property
    def voter_count(self) -> int:
        """The number of voters who wait in this lobby."""
        return len(self._waiting)

    @property
    def wait_reason(self) -> LobbyWaitReason | None:
        """Why those voters wait, or None if there are none."""
        if not self._waiting:
            return None
        is_live = self._context.is_voting_live
        return LobbyWaitReason.TOO_FEW_VOTERS if is_live else LobbyWaitReason.LEDGER_DOWN

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, timing.TICK_INTERVAL_S, self._handle_tick)

    def _is_root(self) -> bool:
        return self._placement.get_root_lobby() == self._runtime.server_index

    def _is_open(self) -> bool:
        return self._context.is_voting_live and not self._clock.has_grace_expired()

    def _is_slow(self, ticket: Ticket) -> bool:
        # `is_surging` costs more than the comparison, and only raises its limit.
        return is_slow_ticket(ticket, False) and is_slow_ticket(
            ticket, self._placement.is_surging()
        )

    def _handle_tickets(self, sender: int, message: SubmitTickets) -> None:
        if self._has_backlog or self._context.liveness.detect_backlog():
            self._has_backlog = True
            return
        now_s = self._runtime.get_monotonic_s()
        if self._context.replica.live_servers != self._live_servers:
            # Gateways repeat a failed coordinator's tickets at once, before the next tick.
            self._remove_lost_seats(now_s)
        ticket_error: VerificationError | None = None
        for ticket in message.tickets[:MAX_BATCH_SIZE]:
            try:
                self._add_ticket(sender, ticket, now_s)
            except VerificationError as error:
                ticket_error = error  # This ledger may only lack the voter's amendment.
        # Tickets that cannot be seated must not make each new one scan them all.
        size = self._placement.get_roster_size()
        if size <= len(self._waiting) < 4 * size and self._is_open():
            self._seat_voters(now_s)
        if ticket_error is not None:
            raise ticket_error

    def _add_ticket(self, sender: int, ticket: Ticket, now_s: float) -> None:
        voter = ticket.voter_index
        if voter in self._seats or self._requests.is_requested(voter):
            return
        item, joined_s = self._waiting.get(voter), now_s - ticket.waited_ms / 1000
        if item and (item.ticket.join, item.ticket.gateway) == (ticket.join, ticket.gateway):
            if sender == ticket.gateway:  # A forwarded copy may be older.
                item.ticket = replace(item.ticket, is_silent=ticket.is_silent)
                item.expires_s = now_s + timing.TICKET_LIFETIME_S
        elif joined_s > item.joined_s if item else len(self._waiting) < MAX_TICKET_COUNT:
            if sender != self._runtime.server_index:
                verify_ticket(self._context, ticket)
            self._waiting.pop(voter, None)
            if self._list_unavailable_voters([voter]):
                return
            may_request = self._is_root() and self._is_open()
            if may_request and self._requests.request_if_needed(
                ticket, self._is_slow(ticket), len(self._waiting)
            ):
                return
            item = _WaitingTicket(ticket, joined_s, now_s, now_s + timing.TICKET_LIFETIME_S)
            self._waiting[voter] = item
        else:
            return
        # A wrong clock only costs a claim.
        delay_s = abs(self._runtime.get_wall_time_s() - ticket.sent_at_s)
        item.needs_claim |= ticket.needs_claim or delay_s >= timing.PEER_TIMEOUT_S

    def _list_unavailable_voters(self, voters: list[int]) -> list[int]:
        return self._context.state.list_unavailable_voters(voters)

    def _handle_withdrawal(self, sender: int, message: WithdrawTicket) -> None:
        item = self._waiting.get(message.voter_index)
        if item and (item.ticket.join_id, item.ticket.gateway) == (message.join_id, sender):
            del self._waiting[message.voter_index]

    def _handle_cancellation(self, sender: int, message: CancelRoster) -> None:
        for voter, seat in list(self._seats.items()):
            if (seat.coordinator, seat.nonce) == (sender, message.nonce):
                del self._seats[voter]
                if voter not in message.refused_voters:
                    self._waiting[voter] = seat.item

    def _handle_rejected_opening(self, _index: int, entry: Entry, _verdict: Verdict) -> None:
        if isinstance(entry, ClusterOpened):
            self._remove_rosters([entry])

    def _remove_rosters(self, openings: Sequence[ClusterOpened]) -> None:
        if self._seats or self._waiting:
            for entry in openings:
                for voter in self._seats.keys() & entry.voter_indexes:
                    del self._seats[voter]
            # A ticket that outlasted a reservation would be stale, since its device joins anew.
            self._remove_stale_tickets(self._runtime.get_monotonic_s())

    def _handle_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        if self._context.liveness.detect_backlog():
            self._has_backlog |= bool(self._waiting)
            self._waiting.clear()
        elif self._has_backlog:
            self._has_backlog = False
            self._runtime.broadcast(self._context.replica.live_servers, TicketsDiscarded())
        self._remove_lost_seats(now_s)
        self._requests.remove_finished_requests()
        if not self._waiting:
            return
        self._remove_stale_tickets(now_s)
        if self._is_open():
            self._seat_voters(now_s)
            if not self._is_root():
                self._forward_tickets(now_s)

    def _remove_stale_tickets(self, now_s: float) -> None:
        stale_voters = self._list_unavailable_voters(list(self._waiting))
        stale_voters += (voter for voter, item in self._waiting.items() if item.expires_s <= now_s)
        for voter in stale_voters:
            self._waiting.pop(voter, None)

    def _remove_lost_seats(self, now_s: float) -> None:
        live_servers = self._context.replica.live_servers
        has_loss = live_servers != self._live_servers and any(
            server not in live_servers for server in self._live_servers
        )
        self._live_servers = live_servers
        for voter, seat in list(self._seats.items()):
            if seat.expires_s <= now_s or seat.coordinator not in live_servers:
                del self._seats[voter]
                has_loss = True
            elif seat.expires_s - now_s <= timing.ROSTER_TIMEOUT_S - timing.PROBE_DELAY_S:
                self._context.liveness.probe_server(seat.coordinator)
        if has_loss:
            self._claim_until_s = now_s + timing.TICKET_LIFETIME_S

    def _seat_voters(self, now_s: float) -> None:
        """In heavy traffic, slow devices share rosters. Others fill one up after a timeout."""
        size, is_heavy = self._placement.get_roster_size(), self._placement.traffic.is_heavy()
        state = self._context.state
        lacks_reserve = state.deposits.pending.unreserved_exclusive_count < RESERVE_SIZE
        queues: tuple[list[_WaitingTicket], list[_WaitingTicket]] = [], []
        for item in self._waiting.values():
            ticket, waited_s = item.ticket, now_s - item.joined_s
            # A device whose cast times out during the round would stall its cluster.
            has_time = waited_s + ticket.earlier_wait_ms / 1000 < MAX_SEATED_CAST_AGE_S
            # No server would prove the reserve for a voter whom it still needs.
            is_needed = lacks_reserve and state.is_needed_for_reserve(ticket.voter_index)
            if has_time and not ticket.is_silent and not is_needed:
                queues[is_heavy and self._is_slow(ticket)].append(item)
        if any(now_s - item.joined_s >= SLOW_ROSTER_WAIT_S for item in queues[1]):
            # One at a time, each of them would delay another cluster.
            queues = queues[1] + queues[0], []
        for queue in queues:
            while len(queue) >= size or (
                len(queue) >= MIN_ROSTER_SIZE
                and now_s - min(item.joined_s for item in queue) >= ROSTER_WAIT_S
            ):
                self._send_roster(queue[:size], now_s)
                del queue[:size]

    def _send_roster(self, roster: list[_WaitingTicket], now_s: float) -> None:
        tickets, nonce = tuple(item.ticket for item in roster), self._runtime.rng.randbytes(32)
        coordinator = self._placement.select_coordinator([ticket.gateway for ticket in tickets])
        for ticket in tickets:
            item = self._waiting.pop(ticket.voter_index)
            seat = _Seat(item, coordinator, nonce, now_s + timing.ROSTER_TIMEOUT_S)
            self._seats[ticket.voter_index] = seat
        certain_count = sum(not item.needs_claim for item in roster)
        needs_claim = certain_count < compute_confirmation_quorum(len(roster))
        message = StartCluster(
            nonce,
            tickets,
            sent_at_s=self._runtime.get_wall_time_s(),
            needs_claim=needs_claim or now_s < self._claim_until_s,
        )
        self._runtime.send(coordinator, message)

    def _forward_tickets(self, now_s: float) -> None:
        """Send the root the slow devices' tickets, or all if this lobby fills no roster in time."""
        items = list(self._waiting.values())
        oldest_s = min((item.arrived_s for item in items), default=now_s)
        if now_s - oldest_s < self._placement.get_handover_delay_s():
            items = [item for item in items if self._is_slow(item.ticket)]
        tickets = tuple(
            replace(
                self._waiting.pop(item.ticket.voter_index).ticket,
                waited_ms=int(1000 * min(now_s - item.joined_s, timing.CAST_DEADLINE_S)),
                needs_claim=item.needs_claim,
            )
            for item in items[:MAX_BATCH_SIZE]
        )
        if tickets:
            root = self._placement.get_root_lobby()
            self._runtime.send(root, SubmitTickets(tickets))
            self._context.liveness.probe_server(root)
