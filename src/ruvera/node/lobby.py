"""The lobby: it groups waiting voters into rosters without stranding a remainder.

Any lobby seals a cluster while enough voters stay behind for another. A lobby that fills too slowly
hands its tickets to the root lobby, and only the root seals a remainder, once arrivals stop.
"""

from collections import deque
from math import inf

from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, ClusterOpened, Entry, Verdict
from ruvera.node.context import NodeContext
from ruvera.node.failover_window import FAILOVER_DURATION_S, FAULT_DETECTION_S, FailoverWindow
from ruvera.node.majority_clock import MAX_BOUNDS_LAG_S, MajorityClock
from ruvera.node.messages import StartCluster, SubmitTickets, Ticket, WithdrawTicket
from ruvera.node.pause_detector import PauseDetector
from ruvera.node.placement import Placement
from ruvera.node.seating import (
    CLUSTER_SIZE,
    MIN_SIZE_WITH_SPARE,
    Standing,
    WaitingVoter,
    get_standing,
    select_full_clusters,
    select_remainder,
)
from ruvera.node.session import compute_heartbeat_interval_s
from ruvera.node.ticket_sender import REFRESH_INTERVAL_S
from ruvera.runtime import call_periodically

TICK_INTERVAL_S = 0.1
LINGER_S = 0.7
LOCAL_LINGER_S = 2.3
IDLE_S = 1.0
# A device with a 500 ms round trip needs 2 s for each connection, and may be redirected once.
ARRIVAL_IDLE_S = 5.0
# The members of an aborted cluster return within one round trip and LINGER_S.
RETRY_HOLD_S = 3.0
# An open cluster may still return voters, so the remainder waits this long for it to end.
OPEN_CLUSTER_WAIT_S = 15.0
HOLD_BEFORE_CLOSE_S = 20.0
DRAIN_WAIT_S = 6.0
# Voters who arrive after a slowly filled cluster may be too few for another one. Such a cluster
# waits for close if its oldest member still gets a receipt before the gateway's lobby timeout.
SLOW_FILL_S = 45.0
MAX_WAIT_FOR_CLOSE_S = 215.0
# The time from a missed heartbeat until the device's ticket is here again.
RECONNECT_S = 3.5
TICKET_LIFETIME_S = 8.0
SEALED_LIFETIME_S = 2.5
MAX_TICKET_COUNT = 10_000


class Lobby:
    """The tickets that wait on this server, at most one for each voter."""

    def __init__(self, context: NodeContext, placement: Placement, clock: MajorityClock) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._waiting: dict[int, WaitingVoter] = {}
        # Voters whose roster is sealed and whose reservation is not committed yet, with expiry.
        self._sealed: dict[int, float] = {}
        # These voters' returns are no arrivals, or one voter could hold the remainder forever.
        self._withdrawn: deque[int] = deque(maxlen=64)
        self._last_arrival_s = self._last_open_cluster_s = self._last_fault_s = -inf
        self._last_retry_s = self._refresh_end_s = -inf
        self._failover = FailoverWindow(context)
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
        if len(self._waiting) >= CLUSTER_SIZE + reserve_count:
            self._remove_stale_tickets(now_s)
            for members in select_full_clusters(self._waiting.values(), reserve_count):
                self._seal_cluster(members, is_last=False)

    def _discard_backlog(self, now_s: float) -> bool:
        """Drop all tickets if other lobbies may have them too, and return whether it did."""
        if not self._pause_detector.detect_backlog():
            return False
        self._waiting = {}
        # The remainder waits until the gateways have refreshed the tickets that are still valid.
        self._refresh_end_s = now_s + REFRESH_INTERVAL_S + LINGER_S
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
                self._record_arrival(voter, min(now_s, joined_s + LINGER_S))

    def _record_arrival(self, voter: int, arrival_s: float) -> None:
        if self._context.state.was_reserved(voter) and self._get_time_after_close_s() < 0:
            self._last_retry_s = max(self._last_retry_s, arrival_s)
        else:
            self._last_arrival_s = max(self._last_arrival_s, arrival_s)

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
        elif isinstance(entry, ClusterAborted):
            self._last_retry_s = self._runtime.get_monotonic_s()

    def _handle_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        self._discard_backlog(now_s)
        self._detect_faults(now_s)
        if self._context.state.open_clusters or self._sealed:
            self._last_open_cluster_s = now_s
        if not self._context.replica.is_live:
            return
        self._remove_stale_tickets(now_s)
        if not self._waiting:
            return
        root = self._placement.get_root_lobby()
        is_filling = self._placement.is_local and self._get_time_after_close_s() < 0
        linger_s = LOCAL_LINGER_S if is_filling else LINGER_S
        if root == self._runtime.server_index:
            if self._have_arrivals_stopped(now_s):
                self._seal_remainder(now_s)
        elif now_s - next(iter(self._waiting.values())).arrived_s >= linger_s:
            tickets = tuple(
                replace(item.ticket, waited_ms=int((now_s - item.joined_s) * 1000))
                for item in self._waiting.values()
            )
            self._waiting = {}
            self._runtime.send(root, SubmitTickets(tickets))

    def _detect_faults(self, now_s: float) -> None:
        """Note a ledger outage, a lost server, or a roster that no coordinator opened."""
        self._failover.detect_fault()
        lost_seal_times_s = [
            end_s - SEALED_LIFETIME_S for end_s in self._sealed.values() if end_s <= now_s
        ]
        self._last_fault_s = max(
            self._last_fault_s, self._failover.last_fault_s, *lost_seal_times_s
        )
        self._sealed = {voter: end_s for voter, end_s in self._sealed.items() if end_s > now_s}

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
        latest_s = self._clock.get_bounds().latest_s + MAX_BOUNDS_LAG_S
        return min(self._runtime.get_wall_time_s(), latest_s) - self._context.manifest.closes_at_s

    def _have_arrivals_stopped(self, now_s: float) -> bool:
        after_close_s = self._get_time_after_close_s()
        if -HOLD_BEFORE_CLOSE_S <= after_close_s < FAULT_DETECTION_S or now_s < self._refresh_end_s:
            return False
        if now_s < self._get_hold_end_s() and after_close_s < DRAIN_WAIT_S:
            return False
        idle_s = now_s - self._last_arrival_s
        return idle_s >= (ARRIVAL_IDLE_S if after_close_s < 0 else IDLE_S) and (
            now_s - self._last_open_cluster_s >= IDLE_S
            or idle_s >= OPEN_CLUSTER_WAIT_S
            or after_close_s >= DRAIN_WAIT_S
        )

    def _get_hold_end_s(self) -> float:
        # A device notices a silent gateway after a heartbeat interval, which grows with its wait.
        waited_s = self._last_fault_s - min(item.joined_s for item in self._waiting.values())
        fault_hold_s = max(
            FAILOVER_DURATION_S, compute_heartbeat_interval_s(waited_s) + RECONNECT_S
        )
        return max(self._last_fault_s + fault_hold_s, self._last_retry_s + RETRY_HOLD_S)

    def _seal_remainder(self, now_s: float) -> None:
        join_times_s = [item.joined_s for item in self._waiting.values()]
        waited_s, after_close_s = now_s - min(join_times_s), self._get_time_after_close_s()
        is_filling_slowly = max(join_times_s) - min(join_times_s) >= SLOW_FILL_S
        if is_filling_slowly and waited_s - MAX_WAIT_FOR_CLOSE_S <= after_close_s < 0:
            return
        if members := select_remainder(self._waiting.values(), waited_s, after_close_s >= 0):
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
