"""The lobby: it groups waiting voters into rosters without stranding a remainder.

Any lobby seals a cluster while enough voters stay behind for another. A lobby that fills too slowly
hands its tickets to the root lobby, and only the root seals a remainder, once arrivals stop.
"""

from collections import deque

from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened, Entry, Verdict
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.gateway.slow_voters import SlowVoters
from ruvera.node.gateway.ticket_sender import REFRESH_INTERVAL_S
from ruvera.node.lifecycle.drain_clock import DrainClock
from ruvera.node.lifecycle.majority_clock import MajorityClock
from ruvera.node.lobby.messages import (
    ExtendDrain,
    StartCluster,
    SubmitTickets,
    Ticket,
    WithdrawTicket,
)
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.remainder_hold import RemainderHold
from ruvera.node.lobby.seating import (
    MIN_SIZE_WITH_SPARE,
    Standing,
    WaitingVoter,
    choose_cluster_size,
    estimate_first_cast_s,
    get_standing,
    select_full_clusters,
    select_remainder,
)
from ruvera.node.pause_detector import PauseDetector
from ruvera.runtime import call_periodically

TICK_INTERVAL_S = 0.1
LINGER_S = 0.7
LOCAL_LINGER_S = 2.3
TICKET_LIFETIME_S = 8.0
SEALED_LIFETIME_S = 2.5
MAX_TICKET_COUNT = 10_000
# A report may be false, so the first remainders after close include voters with a single report.
# The limit bounds the dissolves that real dealers of invalid shares can cause.
MAX_REMAINDERS_WITH_REPORTED = 2


class Lobby:
    """The tickets that wait on this server, at most one for each voter."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: MajorityClock,
        drain_clock: DrainClock,
        slow_voters: SlowVoters,
    ) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._waiting: dict[int, WaitingVoter] = {}
        # Voters whose roster is sealed and whose reservation is not committed yet, with expiry.
        self._sealed: dict[int, float] = {}
        # These voters' returns are no arrivals, or one voter could hold the remainder forever.
        self._withdrawn: deque[int] = deque(maxlen=64)
        self._drain_remainder_count = 0
        self._hold = RemainderHold(context, clock, drain_clock, slow_voters)
        self._pause_detector = PauseDetector(context)
        context.runtime.subscribe(SubmitTickets, self._handle_tickets)
        context.runtime.subscribe(WithdrawTicket, self._handle_withdrawal)
        context.machine.subscribe(self._handle_entry)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, TICK_INTERVAL_S, self._handle_tick)

    def _handle_tickets(self, _sender: int, message: SubmitTickets) -> None:
        now_s = self._runtime.get_monotonic_s()
        if self._discard_backlog(now_s):
            return
        for ticket in message.tickets:
            self._add_ticket(ticket, now_s)
        reserve_count = self._get_reserve_count()
        cluster_size = choose_cluster_size(self._placement.get_cluster_rate())
        if len(self._waiting) >= cluster_size + reserve_count:
            self._remove_stale_tickets(now_s)
            candidates = self._list_candidates(max_report_count=0)
            for members in select_full_clusters(candidates, cluster_size, reserve_count):
                self._seal_cluster(members, is_last=False)

    def _discard_backlog(self, now_s: float) -> bool:
        """Drop all tickets if other lobbies may have them too, and return whether it did."""
        if not self._pause_detector.detect_backlog():
            return False
        self._waiting = {}
        # The remainder waits until the gateways have refreshed the tickets that are still valid.
        self._hold.hold_until(now_s + REFRESH_INTERVAL_S + LINGER_S)
        return True

    def _get_reserve_count(self) -> int:
        """Return 0 in a surge, where the root and the many part-filled lobbies are the reserve."""
        placement = self._placement
        is_root = placement.get_root_lobby() == self._runtime.server_index
        is_exempt = placement.is_local and placement.is_surging() and not is_root
        return 0 if is_exempt else MIN_SIZE_WITH_SPARE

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
            standing = get_standing(state, ticket)
            expires_s = now_s + TICKET_LIFETIME_S
            self._waiting[voter] = WaitingVoter(ticket, standing, joined_s, now_s, expires_s)
            if standing is Standing.FRESH and voter not in self._withdrawn:
                # A ticket that is submitted again after a lost seal is no new arrival.
                self._hold.record_arrival(voter, min(now_s, joined_s + LINGER_S))

    def _handle_withdrawal(self, sender: int, message: WithdrawTicket) -> None:
        current = self._waiting.get(message.voter_index)
        if current and (current.ticket.join_id, current.ticket.gateway) == (
            message.join_id,
            sender,
        ):
            del self._waiting[message.voter_index]
            self._withdrawn.append(message.voter_index)

    def _handle_entry(self, _index: int, entry: Entry, _verdict: Verdict) -> None:
        if self._sealed and isinstance(entry, ClusterOpened):
            for voter in entry.voter_indexes:
                self._sealed.pop(voter, None)

    def _handle_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        self._discard_backlog(now_s)
        self._expire_seals(now_s)
        self._hold.observe_ledger(has_unopened_roster=bool(self._sealed))
        if not self._context.replica.is_live:
            return
        self._remove_stale_tickets(now_s)
        is_closing = self._clock.get_time_after_close_s() >= 0
        # An open cluster extends the drain by itself, and in a surge every gateway has a lobby.
        if is_closing and not self._context.state.open_clusters:
            self._extend_drain()
        if not self._waiting:
            return
        root = self._placement.get_root_lobby()
        linger_s = LOCAL_LINGER_S if self._placement.is_local and not is_closing else LINGER_S
        if root == self._runtime.server_index:
            if not self._hold.is_held(self._waiting):
                self._seal_remainder(now_s, is_closing)
        elif now_s - next(iter(self._waiting.values())).arrived_s >= linger_s:
            tickets = tuple(
                replace(item.ticket, waited_ms=int((now_s - item.joined_s) * 1000))
                for item in self._waiting.values()
            )
            self._waiting = {}
            self._runtime.send(root, SubmitTickets(tickets))

    def _expire_seals(self, now_s: float) -> None:
        """Treat a roster that no coordinator opened as a fault."""
        for voter, expires_s in list(self._sealed.items()):
            if expires_s <= now_s:
                del self._sealed[voter]
                self._hold.record_fault(expires_s - SEALED_LIFETIME_S)

    def _remove_stale_tickets(self, now_s: float) -> None:
        state = self._context.state
        self._waiting = {
            voter: item
            for voter, item in self._waiting.items()
            if item.expires_s > now_s
            and state.get_reserving_cluster(voter) is None
            and state.get_receipt_index(voter) is None
        }

    def _extend_drain(self) -> None:
        """Keep the election open while the waiting and expected voters suffice for a cluster."""
        leader = self._context.replica.leader_index
        voter_count = sum(item.standing is Standing.FRESH for item in self._waiting.values())
        voter_count += self._hold.count_missing_voters(self._waiting)
        if leader is not None and (self._sealed or voter_count >= MIN_SET_SIZE):
            self._runtime.send(leader, ExtendDrain())

    def _list_candidates(self, max_report_count: int) -> list[WaitingVoter]:
        """Return the waiting voters; after close, those with up to `max_report_count` reports."""
        if self._clock.get_time_after_close_s() < 0:
            return list(self._waiting.values())
        state = self._context.state
        return [
            item
            for voter, item in self._waiting.items()
            if state.get_report_count(voter) <= max_report_count
        ]

    def _seal_remainder(self, now_s: float, is_closing: bool) -> None:
        waited_s = now_s - estimate_first_cast_s(self._waiting.values())
        max_report_count = int(self._drain_remainder_count < MAX_REMAINDERS_WITH_REPORTED)
        candidates = self._list_candidates(max_report_count)
        if members := select_remainder(candidates, waited_s, is_closing):
            if is_closing:
                self._drain_remainder_count += 1
            self._seal_cluster(members, is_last=True)

    def _seal_cluster(self, members: list[WaitingVoter], is_last: bool) -> None:
        expires_s = self._runtime.get_monotonic_s() + SEALED_LIFETIME_S
        tickets = tuple(item.ticket for item in members)
        for ticket in tickets:
            del self._waiting[ticket.join.header.voter_index]
            self._sealed[ticket.join.header.voter_index] = expires_s
        message = StartCluster(self._runtime.rng.randbytes(32), tickets, is_last)
        gateways = [ticket.gateway for ticket in tickets]
        self._runtime.send(self._placement.select_coordinator(gateways), message)
