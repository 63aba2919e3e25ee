"""The lobby: it receives tickets, and applies the rule to them or hands them to the root."""

from collections.abc import Callable
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.lifecycle.clock import ElectionClock, Period
from ruvera.node.lobby.cluster_watch import ClusterWatch
from ruvera.node.lobby.fault_watch import FaultWatch
from ruvera.node.lobby.incident_check import IncidentCheck
from ruvera.node.lobby.lapse_watch import LapseWatch
from ruvera.node.lobby.messages import (
    CancelRoster,
    HandOverLapses,
    LobbyWaitReason,
    SubmitTickets,
    Ticket,
    TicketsDiscarded,
)
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.roster_builder import RosterBuilder
from ruvera.node.lobby.roster_sender import RosterSender
from ruvera.node.lobby.rule import SLOW_HOLD_FACTOR
from ruvera.node.lobby.rule_driver import RuleDriver
from ruvera.node.lobby.seating import (
    WaitingVoter,
    list_slow_voters,
)
from ruvera.node.lobby.tickets import TicketPool
from ruvera.node.lobby.wait_record import WaitRecord
from ruvera.protocol.sizes import compute_max_join_bytes
from ruvera.runtime import call_periodically

# These include the largest reserve. Gateways repeat any others.
MAX_HANDOVER_COUNT = 1500
# Fits into a peer frame.
MAX_HANDOVER_BYTES = 6 * 2**20
# No honest root's hold is longer.
MAX_HOLD_S = SLOW_HOLD_FACTOR * timing.LOBBY_TIMEOUT_S


class Lobby:
    """Forms rosters of the tickets on this server, or hands the tickets to the root lobby."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        roster_cache: RosterCache,
        clock: ElectionClock,
        is_overloaded: Callable[[], bool],
    ) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._roster_cache = roster_cache
        self._clock = clock
        self._pool = TicketPool(context, self._is_root)
        self._faults = FaultWatch(context, placement, self._record_fault)
        self._clusters = ClusterWatch(context, self._faults, self._record_fault)
        self._lapses = LapseWatch(context, self._pool, self._clusters)
        self._waits = WaitRecord(context, placement)
        self._sender = RosterSender(context, placement, self._faults, self._clusters)
        self._incidents = IncidentCheck(context, roster_cache)
        self._rosters = RosterBuilder(
            context, placement, clock, self._pool, self._clusters, self._sender, self._incidents
        )
        self._driver = RuleDriver(
            context,
            clock,
            self._pool,
            self._faults,
            self._clusters,
            self._lapses,
            self._waits,
            self._rosters,
            placement.traffic,
            is_overloaded,
        )
        self._wait_reason = LobbyWaitReason.TOO_FEW_VOTERS
        # The number of tickets at which a roster may be possible before the next tick.
        self._trigger_count = 0
        self._was_root = False
        # From the first ticket that is discarded as stale, until the gateways are told.
        self._has_backlog = False
        self._last_non_root_s = -inf
        context.runtime.subscribe(SubmitTickets, self._handle_tickets)
        context.runtime.subscribe(HandOverLapses, self._handle_lapses)
        context.runtime.subscribe(CancelRoster, self._handle_cancellation)

    @property
    def voter_count(self) -> int:
        """The number of voters who wait in this lobby."""
        return len(self._pool.voters)

    @property
    def wait_reason(self) -> LobbyWaitReason | None:
        """Why those voters wait, or None if there are none."""
        return self._wait_reason if self._pool.voters else None

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, timing.TICK_INTERVAL_S, self._handle_tick)

    def _is_root(self) -> bool:
        return self._placement.get_root_lobby() == self._runtime.server_index

    def _is_recent_root(self, server: int) -> bool:
        """A root can form or delay any roster in its own turn, so its statements are accepted."""
        return server in (self._placement.get_previous_root(), self._placement.get_root_lobby())

    def _handle_lapses(self, sender: int, message: HandOverLapses) -> None:
        if self._is_recent_root(sender):
            self._lapses.apply_handover(self._runtime.get_monotonic_s(), message)

    def _record_departures(self, now_s: float) -> None:
        self._lapses.record_departures(now_s, self._rosters.get_late_member_timeout_s())

    def _handle_tickets(self, sender: int, message: SubmitTickets) -> None:
        if self._has_backlog or self._context.liveness.detect_backlog():
            self._has_backlog = True
            return
        now_s = self._runtime.get_monotonic_s()
        ticket_error: VerificationError | None = None
        # Any server can put a replay into a gateway's lobby, whose handover must not vouch for it.
        source = None if message.lobby_waits_ms else sender
        for ticket in message.tickets[:MAX_HANDOVER_COUNT]:
            if (seat := self._clusters.find_seat(ticket.voter_index)) is None:
                try:
                    self._add_ticket(source, ticket, now_s)
                except VerificationError as error:
                    ticket_error = error  # This ledger may only lack the voter's amendment.
            elif source == ticket.gateway != seat.voter.ticket.gateway:
                seat.later_ticket = ticket
        if message.lobby_waits_ms and self._is_recent_root(sender):
            for ticket, wait_ms in zip(message.tickets, message.lobby_waits_ms, strict=False):
                self._pool.backdate_arrival(ticket.voter_index, now_s - wait_ms / 1000)
            self._driver.update_close_times(now_s)
            self._driver.rule.raise_hold(now_s, now_s + min(message.hold_ms / 1000, MAX_HOLD_S))
        if self.voter_count >= self._trigger_count and self._faults.check_ledger(now_s):
            self._pool.remove_stale_tickets(now_s)
            self._seat_voters(now_s)
        if ticket_error is not None:
            raise ticket_error

    def _add_ticket(self, sender: int | None, ticket: Ticket, now_s: float) -> None:
        self._pool.add_ticket(sender, ticket, now_s)
        # A wrong clock only costs a claim.
        delay_s = abs(self._runtime.get_wall_time_s() - ticket.sent_at_s)
        voter = self._pool.voters.get(ticket.voter_index)
        if voter and (ticket.needs_claim or delay_s >= timing.PEER_TIMEOUT_S):
            voter.needs_claim_until_s = now_s + timing.TICKET_LIFETIME_S

    def _handle_cancellation(self, sender: int, message: CancelRoster) -> None:
        now_s = self._runtime.get_monotonic_s()
        for seat in self._clusters.remove_roster(sender, message.nonce):
            # The refused voters may be failing over.
            self._driver.rule.raise_hold(now_s, now_s + timing.ARRIVAL_SPREAD_S)
            ticket = seat.voter.ticket
            if ticket.voter_index in message.refused_voters:
                self._sender.record_refused_claim(ticket.join_id)
                self._lapses.record_lapse(now_s, ticket.voter_index)
            else:
                self._pool.voters.setdefault(ticket.voter_index, seat.voter)
            if seat.later_ticket is not None:
                with suppress(VerificationError):
                    self._add_ticket(seat.later_ticket.gateway, seat.later_ticket, now_s)

    def _handle_tick(self) -> None:
        now_s = self._runtime.get_monotonic_s()
        if self._context.liveness.detect_backlog():
            self._has_backlog |= bool(self._pool.voters)
            self._pool.voters.clear()
        elif self._has_backlog:
            self._has_backlog = False
            self._runtime.broadcast(self._context.replica.live_servers, TicketsDiscarded())
        self._pool.remove_stale_tickets(now_s)
        self._clusters.check_timers(now_s)
        is_abort_useful = self._was_root and self._driver.is_abort_useful(
            now_s, self._roster_cache, self._placement.companions.has_old_cast(now_s)
        )
        self._placement.companions.announce_if_due(
            now_s, is_abort_useful, self._driver.rule.grace_ends_at_s - now_s
        )
        if self._pool.expire_penalties(now_s):
            self._record_fault()  # The other members of the failed cluster are about to follow.
        if not self._faults.check_ledger(now_s):
            self._wait_reason = LobbyWaitReason.LEDGER_DOWN
            return
        self._lapses.check_timers(now_s, self._was_root)
        if self._pool.voters:
            self._seat_voters(now_s)
        if self._was_root:
            self._record_departures(now_s)
            if not self._is_root():
                self._lapses.send_handover(now_s, self._placement.get_root_lobby())
        self._was_root = self._is_root()
        if self._was_root:
            self._waits.announce_if_due(self._pool.voters.values(), now_s)
        else:
            self._last_non_root_s = now_s
            self._hand_over_voters(self._list_due_voters(now_s), now_s)

    def _record_fault(self) -> None:
        if self._clock.period is not Period.BEFORE_OPENING:
            self._driver.record_fault(self._runtime.get_monotonic_s())

    def _seat_voters(self, now_s: float) -> None:
        self._wait_reason = LobbyWaitReason.TOO_FEW_VOTERS
        if self._clock.has_grace_expired():
            return
        self._driver.update_close_times(now_s)
        size, reserve_count = self._placement.get_roster_size(), 0
        if self._is_root():
            reserve_count = self._apply_rule(now_s, size)
        elif self._was_root:
            self._hand_over_voters(list(self._pool.voters.values()), now_s)
        elif self._placement.traffic.is_heavy():
            self._rosters.seat_oldest(now_s, size, reserve_count=0)
        else:
            # The root may have no reserve for this lobby's remainder. These voters may also be
            # that reserve, from a root that began the next turn a moment sooner.
            reserve_count = self._driver.seat_surplus(now_s, size)
        self._trigger_count = size + reserve_count
        if self.voter_count >= 2 * self._trigger_count:
            # Most of these voters cannot be seated, and each new ticket would scan them all.
            self._trigger_count += self.voter_count

    def _apply_rule(self, now_s: float, size: int) -> int:
        """Seat the root's voters, and return the size of its reserve."""
        driver = self._driver
        self._record_departures(now_s)
        self._check_incidents(now_s)
        if now_s - self._last_non_root_s < timing.HANDOVER_DELAY_S:
            # Until the previous root's handover has arrived, its tickets seem to be new or absent.
            return driver.seat_surplus(now_s, size)
        driver.record_newest_ticket()
        reserve_count = driver.seat_surplus(now_s, size)
        if reason := driver.seat_after_hold(now_s):
            driver.seat_overdue_voters(now_s)
        self._wait_reason = reason or LobbyWaitReason.TOO_FEW_UNEXPOSED
        return reserve_count

    def _check_incidents(self, now_s: float) -> None:
        if self._placement.traffic.is_heavy():
            return  # The servers soon evict a real roster too, and spare seats are plentiful.
        if self._incidents.dismiss_invented_incidents(self._pool.voters.values(), now_s):
            self._driver.rule.raise_hold(now_s, now_s + timing.TICK_INTERVAL_S)

    def _list_due_voters(self, now_s: float) -> list[WaitingVoter]:
        """Return all voters if this lobby is too slow to seat them, and otherwise the slow ones."""
        voters = list(self._pool.voters.values())
        oldest_s = min((voter.arrived_s for voter in voters), default=inf)
        if voters and now_s - oldest_s >= self._placement.get_handover_delay_s():
            return voters
        return list_slow_voters(voters, self._placement.is_surging())

    def _hand_over_voters(self, voters: list[WaitingVoter], now_s: float) -> None:
        if not voters:
            return
        for voter in voters:
            del self._pool.voters[voter.ticket.voter_index]
        fitting_count = MAX_HANDOVER_BYTES // compute_max_join_bytes(self._context.manifest)
        voters = voters[: min(MAX_HANDOVER_COUNT, fitting_count)]
        tickets = tuple(
            replace(voter.ticket, waited_ms=_convert_to_ms(now_s - voter.joined_s))
            for voter in voters
        )
        waits_ms = tuple(_convert_to_ms(now_s - voter.first_arrived_s) for voter in voters)
        hold_ms = _convert_to_ms(self._driver.rule.hold_until_s - now_s)
        root = self._placement.get_root_lobby()
        self._runtime.send(root, SubmitTickets(tickets, waits_ms, hold_ms))
        self._context.liveness.probe_server(root)


def _convert_to_ms(duration_s: float) -> int:
    return int(1000 * min(max(duration_s, 0.0), MAX_HOLD_S))
