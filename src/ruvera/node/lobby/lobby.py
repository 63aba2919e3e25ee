"""The lobby: it groups waiting voters into rosters by the rules of docs/lobby-and-close.md."""

from collections.abc import Iterable

from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, ClusterOpened, Entry, Verdict
from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock, Period
from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.reserve import Reserve, WaitReason
from ruvera.node.lobby.seating import (
    MAX_ABSENCE_COUNT,
    USUAL_ROSTER_SIZE,
    SeatingPolicy,
    WaitingVoter,
    batch_slow_voters,
    compute_min_size,
    estimate_longest_wait_s,
    select_rosters,
)
from ruvera.node.lobby.tickets import TicketPool
from ruvera.runtime import call_periodically

# A report may be false, so the reserve is seated in the grace with the voters who have a single
# report. The limit bounds the dissolves that real dealers of invalid shares can cause.
MAX_GRACE_DISSOLVE_COUNT = 2


class Lobby:
    """Forms rosters of the tickets on this server, or hands the tickets to the root lobby."""

    def __init__(self, context: NodeContext, placement: Placement, clock: ElectionClock) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._clock = clock
        self._pool = TicketPool(context, self._is_root)
        self._reserve = Reserve(clock, placement.traffic)
        # The time and coordinator of each roster whose ClusterOpened is not committed, by voter.
        self._seated: dict[int, tuple[float, int]] = {}
        self._wait_reason = WaitReason.TOO_FEW_VOTERS
        # The number of tickets at which a roster may be possible before the next tick.
        self._trigger_count = 0
        self._ballot_count = 0
        self._next_watch_s = 0.0
        self._root = context.runtime.server_index
        self._live_server_count = 0
        self._grace_dissolve_count = 0
        context.runtime.subscribe(SubmitTickets, self._handle_tickets)
        context.machine.subscribe(self._handle_entry)

    @property
    def voter_count(self) -> int:
        """The number of voters who wait in this lobby."""
        return len(self._pool.voters)

    @property
    def wait_reason(self) -> WaitReason | None:
        """Why those voters wait, or None if there are none."""
        return self._wait_reason if self._pool.voters else None

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, timing.TICK_INTERVAL_S, self._handle_tick)

    def _is_root(self) -> bool:
        return self._placement.get_root_lobby() == self._runtime.server_index

    def _handle_tickets(self, sender: int, message: SubmitTickets) -> None:
        if self._context.liveness.detect_backlog():
            return
        now_s = self._runtime.get_monotonic_s()
        for ticket in message.tickets:
            if ticket.voter_index in self._seated:
                continue
            voter = self._pool.add_ticket(sender, ticket, now_s)
            if voter is not None:
                self._record_arrival(voter, now_s)
        # A root can form any roster in its own turn, so it gains nothing by overstating a wait.
        if sender in (self._placement.get_previous_root(), self._placement.get_root_lobby()):
            for ticket, wait_ms in zip(message.tickets, message.lobby_waits_ms, strict=False):
                self._pool.backdate_arrival(ticket.voter_index, now_s - wait_ms / 1000)
        if self.voter_count >= self._trigger_count and self._context.is_voting_live:
            self._pool.remove_stale_tickets(now_s)
            self._form_rosters(now_s)

    def _record_arrival(self, voter: WaitingVoter, now_s: float) -> None:
        if self.voter_count <= MIN_SET_SIZE:
            # A return restarts the quiet period only while no roster is possible anyway.
            self._reserve.record_return(voter.joined_s)
        if voter.first_arrived_s == now_s:
            self._reserve.record_arrival(voter.joined_s, voter.claimed_cast_s)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ClusterAborted) and entry.dissolve_proof and verdict.is_dissolved:
            self._reserve.record_dissolve(len(entry.dissolve_proof.keys.signing_keys))
            if entry.reported_voters and self._context.state.grace_started_index is not None:
                self._grace_dissolve_count += 1
        if self._seated and isinstance(entry, ClusterOpened):
            for voter_index in entry.voter_indexes:
                self._seated.pop(voter_index, None)

    def _handle_tick(self) -> None:
        context, now_s = self._context, self._runtime.get_monotonic_s()
        if has_backlog := context.liveness.detect_backlog():
            self._pool.voters.clear()
        self._pool.remove_stale_tickets(now_s)
        if self._pool.expire_penalties(now_s):
            self._reserve.record_arrival(now_s)
        self._watch_clusters(now_s)
        if has_backlog or not context.is_voting_live:
            self._reserve.record_arrival(now_s)
            self._wait_reason = WaitReason.LEDGER_DOWN
        elif self._pool.voters:
            self._form_rosters(now_s)
            if not self._is_root():
                self._hand_over_if_due(now_s)

    def _watch_clusters(self, now_s: float) -> None:
        state = self._context.state
        if self._ballot_count != state.ballot_count:
            self._ballot_count = state.ballot_count
            self._pool.forget_departed_voters()
        # An idle lobby watches too, because it may be the next root.
        if self._pool.voters or now_s >= self._next_watch_s:
            self._next_watch_s = now_s + timing.PEER_TIMEOUT_S
            self._reserve.watch_clusters(state.open_clusters, now_s)
        if self._seated or not self._is_root():
            self._reserve.record_pending_voters(now_s)
        live_servers = self._context.replica.live_servers
        if self._root not in live_servers:
            self._reserve.record_arrival(now_s)  # Its tickets and its devices are on their way.
        elif len(live_servers) < self._live_server_count:
            self._reserve.record_gateway_failure(now_s)
        self._live_server_count = len(live_servers)
        self._root = self._placement.get_root_lobby()
        for voter_index, (seated_s, coordinator) in list(self._seated.items()):
            if now_s - seated_s >= timing.ROSTER_TIMEOUT_S:
                del self._seated[voter_index]
                self._reserve.record_arrival(now_s)
            elif now_s - seated_s >= timing.PROBE_DELAY_S:
                self._context.liveness.probe_server(coordinator)

    def _hand_over_if_due(self, now_s: float) -> None:
        voters, root = list(self._pool.voters.values()), self._placement.get_root_lobby()
        oldest_s = now_s - self._placement.get_handover_delay_s()
        if all(voter.arrived_s > oldest_s for voter in voters):
            voters = [voter for voter in voters if voter.is_slow]
        if voters:
            tickets = tuple(
                replace(voter.ticket, waited_ms=_convert_wait_to_ms(now_s - voter.joined_s))
                for voter in voters
            )
            waits_ms = tuple(_convert_wait_to_ms(now_s - voter.first_arrived_s) for voter in voters)
            for ticket in tickets:
                del self._pool.voters[ticket.voter_index]
            self._runtime.send(root, SubmitTickets(tickets, waits_ms))
            self._context.liveness.probe_server(root)

    def _form_rosters(self, now_s: float) -> None:
        reliable = [voter for voter in self._pool.voters.values() if voter.is_reliable]
        # A smaller roster would not help an exposed voter, who needs more companions.
        unexposed = [voter for voter in reliable if not voter.exposure_count]
        wait_s = estimate_longest_wait_s(unexposed, now_s)
        is_root, period = self._is_root(), self._clock.period
        min_size = MIN_SET_SIZE if period is Period.GRACE else compute_min_size(wait_s)
        size = self._placement.get_roster_size()
        if len(reliable) >= size:
            self._placement.traffic.detect_burst(now_s - reliable[len(reliable) // 2].arrived_s)
        reserve_count = self._reserve.compute_count(reliable, is_root, wait_s)
        if not is_root and self._placement.is_surging():
            reserve_count = 0  # The many partly filled lobbies of a surge are a reserve together.
        if len(reliable) < min_size or period is Period.CLOSED:
            self._wait_reason = WaitReason.TOO_FEW_VOTERS
        elif reason := (
            self._reserve.find_wait_reason(reliable, now_s)
            if is_root
            else WaitReason.TOO_FEW_VOTERS
        ):
            self._wait_reason = reason
            candidates = self._list_candidates(now_s, max_report_count=0)
            if self._placement.traffic.is_heavy():
                candidates = batch_slow_voters(candidates, now_s)
            self._start_clusters(candidates, SeatingPolicy(size, reserve_count), is_last=False)
        else:
            self._wait_reason = WaitReason.TOO_FEW_UNEXPOSED
            is_last = self._reserve.is_closing(wait_s) or not self._placement.traffic.is_steady()
            self._seat_everyone(now_s, min_size, is_last or min_size < USUAL_ROSTER_SIZE)
        self._trigger_count = size + reserve_count
        if self.voter_count >= 2 * self._trigger_count:
            # Most of these voters cannot be seated, and each new ticket would scan them all.
            self._trigger_count += self.voter_count

    def _seat_everyone(self, now_s: float, min_size: int, is_last: bool) -> None:
        is_grace = self._clock.period is Period.GRACE
        can_retry = not is_grace or self._clock.get_remaining_grace_s() >= timing.ROOT_TURN_S
        max_report_count = int(can_retry and self._grace_dissolve_count < MAX_GRACE_DISSOLVE_COUNT)
        policy = SeatingPolicy(
            min_size, seats_everyone=True, max_reported_count=MAX_CLUSTER_SIZE if is_grace else 1
        )
        self._start_clusters(self._list_candidates(now_s, max_report_count), policy, is_last)

    def _list_candidates(self, now_s: float, max_report_count: int) -> list[WaitingVoter]:
        """Return the voters whose backoff has passed, or in the grace those with few reports."""
        voters = self._pool.voters.values()
        if self._clock.period is Period.GRACE:
            return [voter for voter in voters if voter.report_count <= max_report_count]
        return [voter for voter in voters if now_s - voter.arrived_s >= _compute_backoff_s(voter)]

    def _start_clusters(
        self, candidates: Iterable[WaitingVoter], policy: SeatingPolicy, is_last: bool
    ) -> None:
        for roster in select_rosters(self._context.manifest, candidates, policy):
            tickets = tuple(voter.ticket for voter in roster)
            coordinator = self._placement.select_coordinator([item.gateway for item in tickets])
            for ticket in tickets:
                self._pool.remove_seated_voter(ticket.voter_index)
                self._seated[ticket.voter_index] = self._runtime.get_monotonic_s(), coordinator
            nonce = self._runtime.rng.randbytes(32)
            self._runtime.send(coordinator, StartCluster(nonce, tickets, is_last))


def _convert_wait_to_ms(wait_s: float) -> int:
    return int(1000 * min(wait_s, timing.CAST_DEADLINE_S))


def _compute_backoff_s(voter: WaitingVoter) -> float:
    """Return a delay that also separates a reported voter from its accusers."""
    failure_count = voter.report_count + max(0, voter.absence_count - MAX_ABSENCE_COUNT)
    return timing.DEVICE_TIMEOUT_S * failure_count**2
