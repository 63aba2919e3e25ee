"""The lobby: it groups waiting voters into rosters without stranding a remainder.

Any lobby seals a cluster while enough voters stay behind for another. A lobby that fills too slowly
hands its tickets to the root lobby, and only the root seals a remainder, once arrivals stop.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened, Entry, Verdict
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.messages import StartCluster, SubmitTickets, Ticket, WithdrawTicket
from ruvera.node.placement import Placement
from ruvera.runtime import call_periodically

CLUSTER_SIZE = 25
MIN_USUAL_SIZE = 20
MIN_SIZE_WITH_SPARE = MIN_SET_SIZE + 2
SMALL_CLUSTER_WAIT_S = 60.0
LAST_RESORT_WAIT_S = 150.0
# A voter who missed this many deals no longer counts toward a minimum.
MAX_ABSENCE_COUNT = 2

TICK_INTERVAL_S = 0.1
LINGER_S = 0.7
IDLE_S = 1.0
# An open cluster may still return voters, so the remainder waits this long for it to end.
OPEN_CLUSTER_WAIT_S = 15.0
HOLD_BEFORE_CLOSE_S = 20.0
DRAIN_WAIT_S = 6.0
TICKET_LIFETIME_S = 8.0
SEALED_LIFETIME_S = 2.5
MAX_TICKET_COUNT = 10_000


@dataclass(slots=True)
class WaitingVoter:
    """A ticket with its times on this server's clock. A fresh voter is unexposed and reliable."""

    ticket: Ticket
    joined_s: float
    arrived_s: float
    expires_s: float
    is_reliable: bool
    is_fresh: bool


class Lobby:
    """The tickets that wait on this server, at most one for each voter."""

    def __init__(self, context: NodeContext, placement: Placement) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._waiting: dict[int, WaitingVoter] = {}
        # Voters whose roster is sealed and whose reservation is not committed yet, with expiry.
        self._sealed: dict[int, float] = {}
        self._last_arrival_s = self._last_open_cluster_s = 0.0
        context.runtime.subscribe(SubmitTickets, self._handle_tickets)
        context.runtime.subscribe(WithdrawTicket, self._handle_withdrawal)
        context.machine.subscribe(self._handle_entry)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, TICK_INTERVAL_S, self._handle_tick)

    def _handle_tickets(self, _sender: int, message: SubmitTickets) -> None:
        now_s = self._runtime.get_monotonic_s()
        for ticket in message.tickets:
            self._add_ticket(ticket, now_s)
        if len(self._waiting) >= CLUSTER_SIZE + MIN_SIZE_WITH_SPARE:
            self._remove_stale_tickets(now_s)
            self._seal_full_clusters()

    def _add_ticket(self, ticket: Ticket, now_s: float) -> None:
        state, voter = self._context.state, ticket.join.header.voter_index
        if voter >= self._context.manifest.roll_size or voter in self._sealed:
            return
        joined_s = now_s - ticket.waited_ms / 1000
        if current := self._waiting.get(voter):
            # The latest join wins, because the earlier one may be from a page that was closed.
            if (
                ticket.join_id == current.ticket.join_id
                and ticket.gateway == current.ticket.gateway
            ):
                current.expires_s = now_s + TICKET_LIFETIME_S
            elif joined_s > current.joined_s:
                current.ticket, current.joined_s = ticket, joined_s
                current.expires_s = now_s + TICKET_LIFETIME_S
        elif len(self._waiting) < MAX_TICKET_COUNT:
            is_reliable = state.get_absence_count(voter) < MAX_ABSENCE_COUNT
            is_exposed = ticket.join.header.is_exposed or state.is_exposed(voter)
            is_fresh = is_reliable and not is_exposed
            self._waiting[voter] = WaitingVoter(
                ticket, joined_s, now_s, now_s + TICKET_LIFETIME_S, is_reliable, is_fresh
            )
            if is_fresh:
                self._last_arrival_s = now_s

    def _handle_withdrawal(self, sender: int, message: WithdrawTicket) -> None:
        current = self._waiting.get(message.voter_index)
        if current and (current.ticket.join_id, current.ticket.gateway) == (
            message.join_id,
            sender,
        ):
            del self._waiting[message.voter_index]

    def _handle_entry(self, _index: int, entry: Entry, _verdict: Verdict) -> None:
        if self._sealed and isinstance(entry, ClusterOpened):
            for voter in entry.voter_indexes:
                self._sealed.pop(voter, None)

    def _handle_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        self._sealed = {voter: end_s for voter, end_s in self._sealed.items() if end_s > now_s}
        if self._context.state.open_clusters or self._sealed:
            self._last_open_cluster_s = now_s
        if not self._context.replica.is_live:
            self._last_arrival_s = now_s
            return
        self._remove_stale_tickets(now_s)
        if not self._waiting:
            return
        root = self._placement.get_root_lobby()
        if root == self._runtime.server_index:
            if self._have_arrivals_stopped(now_s):
                self._seal_remainder(now_s)
        elif now_s - next(iter(self._waiting.values())).arrived_s >= LINGER_S:
            tickets = tuple(
                replace(item.ticket, waited_ms=int((now_s - item.joined_s) * 1000))
                for item in self._waiting.values()
            )
            self._waiting = {}
            self._runtime.send(root, SubmitTickets(tickets))

    def _remove_stale_tickets(self, now_s: float) -> None:
        state = self._context.state
        self._waiting = {
            voter: item
            for voter, item in self._waiting.items()
            if item.expires_s > now_s
            and state.get_reserving_cluster(voter) is None
            and state.get_receipt_index(voter) is None
        }

    def _get_time_after_close_s(self) -> float:
        return self._runtime.get_wall_time_s() - self._context.manifest.closes_at_s

    def _have_arrivals_stopped(self, now_s: float) -> bool:
        after_close_s = self._get_time_after_close_s()
        if -HOLD_BEFORE_CLOSE_S <= after_close_s < IDLE_S:
            return False
        idle_s = now_s - self._last_arrival_s
        return idle_s >= IDLE_S and (
            now_s - self._last_open_cluster_s >= IDLE_S
            or idle_s >= OPEN_CLUSTER_WAIT_S
            or after_close_s >= DRAIN_WAIT_S
        )

    def _seal_full_clusters(self) -> None:
        fresh = [item for item in self._waiting.values() if item.is_fresh]
        others = [item for item in self._waiting.values() if not item.is_fresh]
        while True:
            other_count = min(len(others), CLUSTER_SIZE // 5)
            fresh_count = CLUSTER_SIZE - other_count
            if len(fresh) < fresh_count + MIN_SIZE_WITH_SPARE:
                return
            self._seal_cluster(fresh[:fresh_count] + others[:other_count], is_last=False)
            del fresh[:fresh_count], others[:other_count]

    def _seal_remainder(self, now_s: float) -> None:
        waiting = sorted(
            self._waiting.values(), key=lambda item: (not item.is_fresh, not item.is_reliable)
        )
        fresh_count = sum(item.is_fresh for item in waiting)
        reliable_count = sum(item.is_reliable for item in waiting)
        waited_s = now_s - min(item.joined_s for item in waiting)
        if waited_s >= LAST_RESORT_WAIT_S or self._get_time_after_close_s() >= 0:
            can_seal = fresh_count >= MIN_SET_SIZE
        else:
            can_seal = fresh_count >= MIN_SIZE_WITH_SPARE and (
                reliable_count >= MIN_USUAL_SIZE or waited_s >= SMALL_CLUSTER_WAIT_S
            )
        if can_seal:
            # The reliable members alone must exceed the threshold of two thirds.
            size = min(MAX_CLUSTER_SIZE, reliable_count + reliable_count // 5)
            self._seal_cluster(waiting[:size], is_last=True)

    def _seal_cluster(self, members: list[WaitingVoter], is_last: bool) -> None:
        expires_s = self._runtime.get_monotonic_s() + SEALED_LIFETIME_S
        tickets = tuple(item.ticket for item in members)
        for ticket in tickets:
            del self._waiting[ticket.join.header.voter_index]
            self._sealed[ticket.join.header.voter_index] = expires_s
        message = StartCluster(self._runtime.rng.randbytes(32), tickets, is_last)
        self._runtime.send(self._placement.select_coordinator(), message)
