"""The lobby: it applies the rule of docs/lobby-and-close.md to the tickets on this server."""

from collections.abc import Callable, Collection
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from ruvera.election.exposure import compute_required_unexposed
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE, compute_confirmation_quorum
from ruvera.errors import VerificationError
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock, Period
from ruvera.node.lobby.cluster_watch import ClusterWatch
from ruvera.node.lobby.fault_watch import FaultWatch
from ruvera.node.lobby.messages import CancelRoster, SubmitTickets, Ticket, TicketsDiscarded
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.roster_sender import RosterSender
from ruvera.node.lobby.rule import SLOW_HOLD_FACTOR, LobbyWaitReason, SeatingRule
from ruvera.node.lobby.seating import (
    SeatingPolicy,
    WaitingVoter,
    batch_slow_voters,
    list_slow_voters,
    select_rosters,
)
from ruvera.node.lobby.tickets import TicketPool
from ruvera.runtime import call_periodically

# The root refreshes and hands over this many tickets within its timeouts.
MAX_COMPANION_COUNT = 20 * MAX_CLUSTER_SIZE
# An overloaded gateway may admit only 60 voters, and the reserve must not be most of them.
OVERLOAD_COMPANIONS_PER_SERVER = 10
# No honest root's hold is longer.
MAX_HOLD_S = SLOW_HOLD_FACTOR * timing.LOBBY_TIMEOUT_S
# A report may be false, so the reserve is seated in the grace with the voters who have a single
# report. The limit bounds the dissolves that real dealers of invalid shares can cause.
MAX_GRACE_DISSOLVE_COUNT = 2


class Lobby:
    """Forms rosters of the tickets on this server, or hands the tickets to the root lobby."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        is_overloaded: Callable[[], bool],
    ) -> None:
        self._is_overloaded = is_overloaded
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._rule = SeatingRule()
        self._pool = TicketPool(context, self._is_root)
        self._faults = FaultWatch(context, placement, self._record_fault)
        self._clusters = ClusterWatch(context, self._faults, self._record_fault)
        self._sender = RosterSender(context, placement, self._faults, self._clusters)
        self._wait_reason = LobbyWaitReason.TOO_FEW_VOTERS
        # The number of tickets at which a roster may be possible before the next tick.
        self._trigger_count = 0
        self._was_root = False
        # From the first ticket that is discarded as stale, until the gateways are told.
        self._has_backlog = False
        self._last_non_root_s = -inf
        context.runtime.subscribe(SubmitTickets, self._handle_tickets)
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

    def _handle_tickets(self, sender: int, message: SubmitTickets) -> None:
        if self._has_backlog or self._context.liveness.detect_backlog():
            self._has_backlog = True
            return
        now_s = self._runtime.get_monotonic_s()
        for ticket in message.tickets:
            if (seat := self._clusters.find_seat(ticket.voter_index)) is None:
                self._add_ticket(sender, ticket, now_s)
            elif sender == ticket.gateway != seat.voter.ticket.gateway:
                seat.later_ticket = ticket
        # A root can form or delay any roster in its own turn, so its statements are accepted.
        roots = self._placement.get_previous_root(), self._placement.get_root_lobby()
        if message.lobby_waits_ms and sender in roots:
            for ticket, wait_ms in zip(message.tickets, message.lobby_waits_ms, strict=False):
                self._pool.backdate_arrival(ticket.voter_index, now_s - wait_ms / 1000)
            self._update_close_times(now_s)
            self._rule.raise_hold(now_s, now_s + min(message.hold_ms / 1000, MAX_HOLD_S))
        if self.voter_count >= self._trigger_count and self._faults.check_ledger(now_s):
            self._pool.remove_stale_tickets(now_s)
            self._seat_voters(now_s)

    def _add_ticket(self, sender: int, ticket: Ticket, now_s: float) -> None:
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
            self._rule.raise_hold(now_s, now_s + timing.ARRIVAL_SPREAD_S)
            ticket = seat.voter.ticket
            if ticket.voter_index in message.refused_voters:
                self._sender.record_refused_claim(ticket.join_id)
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
        if self._pool.expire_penalties(now_s):
            self._record_fault()  # The other members of the failed cluster are about to follow.
        if not self._faults.check_ledger(now_s):
            self._wait_reason = LobbyWaitReason.LEDGER_DOWN
            return
        if self._pool.voters:
            self._seat_voters(now_s)
        self._was_root = self._is_root()
        if not self._was_root:
            self._last_non_root_s = now_s
            self._hand_over_voters(self._list_due_voters(now_s), now_s)

    def _record_fault(self) -> None:
        if self._clock.period is not Period.BEFORE_OPENING:
            now_s = self._runtime.get_monotonic_s()
            self._update_close_times(now_s)
            self._rule.record_fault(now_s)

    def _update_close_times(self, now_s: float) -> None:
        closes_at_s = now_s + self._clock.get_time_until_close_s()
        grace_ends_at_s = max(now_s, closes_at_s) + self._clock.get_remaining_grace_s()
        self._rule.set_close_times(now_s, closes_at_s, grace_ends_at_s)

    def _seat_voters(self, now_s: float) -> None:
        self._wait_reason = LobbyWaitReason.TOO_FEW_VOTERS
        if self._clock.period is Period.CLOSED:
            return
        size, reserve_count = self._placement.get_roster_size(), 0
        if self._is_root():
            reserve_count = self._apply_rule(now_s, size)
        elif self._was_root:
            self._hand_over_voters(list(self._pool.voters.values()), now_s)
        else:
            # Unless the traffic is heavy, the root has no reserve for this lobby's remainder. These
            # voters may also be that reserve, from a root that began the next turn a moment sooner.
            if not self._placement.traffic.is_heavy():
                self._update_close_times(now_s)
                reserve_count = self._compute_reserve_count(now_s)
            self._seat_oldest(now_s, size, reserve_count)
        self._trigger_count = size + reserve_count
        if self.voter_count >= 2 * self._trigger_count:
            # Most of these voters cannot be seated, and each new ticket would scan them all.
            self._trigger_count += self.voter_count

    def _apply_rule(self, now_s: float, size: int) -> int:
        """Seat the root's voters, and return the size of its reserve."""
        rule, voters = self._rule, self._list_reliable_voters()
        self._update_close_times(now_s)
        # Until the previous root's handover has arrived, its tickets seem to be new or absent.
        has_all_tickets = now_s - self._last_non_root_s >= timing.HANDOVER_DELAY_S
        if voters and has_all_tickets:
            # A voter who returns does not show that traffic is slow, so the longest wait is taken
            # at the newest voter's cast. Exposed and reported voters wait for other reasons.
            newest = max(voters, key=lambda voter: voter.first_arrived_s)
            get_report_count = self._context.state.get_report_count
            arrivals_s = (
                voter.first_arrived_s
                for voter in voters
                if not voter.exposure_count and not get_report_count(voter.ticket.voter_index)
            )
            rule.record_ticket(newest.first_arrived_s, newest.cast_s - min(arrivals_s, default=inf))

        reserve_count = self._compute_reserve_count(now_s)
        self._seat_oldest(now_s, size, reserve_count)
        if not has_all_tickets:
            return reserve_count

        voters = sorted(self._list_reliable_voters(), key=lambda voter: voter.cast_s)
        oldest_cast_age_s = self._compute_oldest_age_s(voters, now_s)
        reason = rule.find_wait_reason(now_s, len(voters), self._clusters.is_cluster_open(now_s))
        if reason is None and self._should_await_silent_devices(voters, now_s):
            reason = LobbyWaitReason.SILENT_DEVICES
        self._wait_reason = reason or LobbyWaitReason.TOO_FEW_UNEXPOSED
        if reason is None:
            self._seat_everyone(now_s)
        elif overdue_count := rule.count_overdue_voters(len(voters), oldest_cast_age_s):
            needs_companions = any(voter.exposure_count for voter in voters)
            self._seat_everyone(now_s, excluded=() if needs_companions else voters[overdue_count:])
        return reserve_count

    def _compute_oldest_age_s(self, voters: list[WaitingVoter], now_s: float) -> float:
        """Return the age for line 5. `voters` are in the order of the casts that they state."""
        # Casts grow old together in an outage, and must not be split while their devices return.
        if len(voters) < MIN_SET_SIZE or now_s < self._faults.reconnection_end_s:
            return 0.0
        age_s = now_s - voters[0].cast_s
        if self._rule.hold_until_s < self._rule.closes_at_s:
            return age_s
        # One voter who overstates its wait would use up the reserve, and strand the last voters.
        measured_s = now_s - min(voter.first_arrived_s for voter in voters)
        measured_s += self._faults.get_recent_outage_s(now_s)
        return max(min(age_s, measured_s), now_s - voters[MIN_SET_SIZE - 1].cast_s)

    def _list_reliable_voters(self) -> list[WaitingVoter]:
        return [voter for voter in self._pool.voters.values() if voter.is_reliable]

    def _compute_reserve_count(self, now_s: float) -> int:
        """Include the companions of the waiting voters and of the stalled clusters' members."""
        # A roster has room for about as many unreliable members as exposed ones.
        exposure_counts = [
            max(voter.exposure_count, not voter.is_reliable) for voter in self._pool.voters.values()
        ]
        exposure_counts += [1] * self._clusters.count_stalled_voters(now_s)
        companion_count = min(compute_required_unexposed(exposure_counts), MAX_COMPANION_COUNT)
        if self._is_overloaded():  # The queued casts are the other companions.
            server_count = len(self._context.replica.live_servers)
            companion_count = min(companion_count, OVERLOAD_COMPANIONS_PER_SERVER * server_count)
        return self._rule.compute_reserve_count(now_s, companion_count)

    def _should_await_silent_devices(self, voters: list[WaitingVoter], now_s: float) -> bool:
        """Return whether the last roster would depend on devices that may have vanished.

        It could not even dissolve without them. Within DEVICE_TIMEOUT_S, they answer or are
        withdrawn.
        """
        quorum = compute_confirmation_quorum(self._context.manifest, len(voters))
        return (
            sum(not voter.ticket.is_silent for voter in voters) < quorum
            and now_s < self._rule.hold_until_s + timing.DEVICE_TIMEOUT_S
            and self._rule.can_wait(now_s)
        )

    def _seat_oldest(self, now_s: float, size: int, reserve_count: int) -> None:
        candidates = self._list_candidates(now_s, max_report_count=0)
        candidates = [voter for voter in candidates if not voter.ticket.is_silent]
        if self._placement.traffic.is_heavy():
            candidates = batch_slow_voters(candidates, now_s, self._placement.is_surging())
        self._start_clusters(candidates, SeatingPolicy(size, reserve_count))

    def _seat_everyone(self, now_s: float, excluded: Collection[WaitingVoter] = ()) -> None:
        is_grace = self._clock.period is Period.GRACE
        can_retry = not is_grace or self._clock.get_remaining_grace_s() >= timing.ROOT_TURN_S
        can_retry &= self._clusters.reported_abort_count < MAX_GRACE_DISSOLVE_COUNT
        candidates = self._list_candidates(now_s, max_report_count=int(can_retry))
        policy = SeatingPolicy(
            MIN_SET_SIZE,
            seats_everyone=True,
            max_reported_count=MAX_CLUSTER_SIZE if is_grace else 1,
        )
        self._start_clusters([voter for voter in candidates if voter not in excluded], policy)

    def _list_candidates(self, now_s: float, max_report_count: int) -> list[WaitingVoter]:
        """Return the voters whose backoff has passed, or in the grace those with few reports."""
        voters = self._pool.voters.values()
        if self._clock.period is Period.GRACE:
            return [voter for voter in voters if voter.report_count <= max_report_count]
        return [voter for voter in voters if now_s - voter.arrived_s >= voter.backoff_s]

    def _start_clusters(self, candidates: list[WaitingVoter], policy: SeatingPolicy) -> None:
        for roster in select_rosters(self._context.manifest, candidates, policy):
            for voter in roster:
                self._pool.remove_seated_voter(voter.ticket.voter_index)
            self._sender.send_roster(roster, is_last=policy.seats_everyone)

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
        tickets = tuple(
            replace(voter.ticket, waited_ms=_convert_to_ms(now_s - voter.joined_s))
            for voter in voters
        )
        waits_ms = tuple(_convert_to_ms(now_s - voter.first_arrived_s) for voter in voters)
        hold_ms = _convert_to_ms(self._rule.hold_until_s - now_s)
        for ticket in tickets:
            del self._pool.voters[ticket.voter_index]
        root = self._placement.get_root_lobby()
        self._runtime.send(root, SubmitTickets(tickets, waits_ms, hold_ms))
        self._context.liveness.probe_server(root)


def _convert_to_ms(duration_s: float) -> int:
    return int(1000 * min(max(duration_s, 0.0), MAX_HOLD_S))
