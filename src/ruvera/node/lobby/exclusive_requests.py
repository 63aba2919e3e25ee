"""Which tickets the root lobby answers with a request for an exclusive deposit.

It keeps the ledger's reserve full, and asks for ten more, which make a set possible, when a
deposit has waited too long. Only the root does so, since every lobby would fill the same gap.
"""

from collections import deque

from ruvera.election.limits import MIN_SET_SIZE
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.messages import RequestExclusiveDeposit, Ticket

# The other half of a cast's deadline is for ten more casts and their set.
TURNOVER_AGE_S = timing.CAST_DEADLINE_S / 2
# The last reserve waits for the end of the grace, so it must consist of the last casts.
CLOSING_TURNOVER_AGE_S = 15.0
# A slow device would delay its clustermates, and needs only one round trip for a deposit.
SLOW_DEVICE_EXTRA_COUNT = 50
# The gateway of an older cast has requested a deposit itself, or is about to.
MAX_CAST_AGE_S = 1.5 * timing.PEER_TIMEOUT_S
# Besides the device's response time, until its deposit is committed.
REQUEST_TIMEOUT_S = 2 * timing.PEER_TIMEOUT_S


class ExclusiveRequests:
    """Counts a request as a deposit until the ledger has it, or until it times out."""

    def __init__(self, context: NodeContext, clock: ElectionClock) -> None:
        self._context = context
        self._clock = clock
        self._expiry_times_s: dict[int, float] = {}  # by voter index
        # Each monotonic time at which the ledger had more deposits, and the next number then.
        self._samples: deque[tuple[float, int]] = deque()

    def is_requested(self, voter_index: int) -> bool:
        """Return whether this lobby awaits the deposit of `voter_index`."""
        return voter_index in self._expiry_times_s

    def request_if_needed(self, ticket: Ticket, is_slow: bool) -> bool:
        """Request a deposit for the new, verified `ticket`, and return whether it did."""
        runtime, deposits = self._context.runtime, self._context.state.deposits
        is_old = (ticket.waited_ms + ticket.earlier_wait_ms) / 1000 >= MAX_CAST_AGE_S
        if is_old or ticket.is_silent or self._context.state.has_deposit(ticket.voter_index):
            return False
        self._remove_finished_requests()
        extra_count = SLOW_DEVICE_EXTRA_COUNT if is_slow else MIN_SET_SIZE * self._is_set_due()
        missing_count = deposits.reserve_size - deposits.pending.exclusive_count
        if len(self._expiry_times_s) >= missing_count + extra_count:
            return False
        response_time_s = min(ticket.response_time_ms / 1000, timing.DEVICE_TIMEOUT_S)
        expires_s = runtime.get_monotonic_s() + REQUEST_TIMEOUT_S + response_time_s
        self._expiry_times_s[ticket.voter_index] = expires_s
        runtime.send(ticket.gateway, RequestExclusiveDeposit(ticket.voter_index, ticket.join_id))
        return True

    def check_timers(self) -> None:
        """Record the deposits' ages. Call it on every tick, since the root moves."""
        samples, next_number = self._samples, self._context.state.deposits.recorded_count
        now_s = self._context.runtime.get_monotonic_s()
        if not samples or samples[-1][1] != next_number:
            samples.append((now_s, next_number))
        while len(samples) > 1 and now_s - samples[1][0] >= TURNOVER_AGE_S:
            samples.popleft()
        self._remove_finished_requests()

    def _is_set_due(self) -> bool:
        oldest = next(self._context.state.deposits.pending.iterate_deposits(), None)
        if oldest is None:
            return False
        now_s = self._context.runtime.get_monotonic_s()
        recorded_s = next(
            (time_s for time_s, next_number in self._samples if oldest.number < next_number), now_s
        )
        is_closing = self._clock.get_time_until_close_s() <= timing.CLOSING_PERIOD_S
        return now_s - recorded_s >= (CLOSING_TURNOVER_AGE_S if is_closing else TURNOVER_AGE_S)

    def _remove_finished_requests(self) -> None:
        state, now_s = self._context.state, self._context.runtime.get_monotonic_s()
        self._expiry_times_s = {
            voter: expires_s
            for voter, expires_s in self._expiry_times_s.items()
            if now_s < expires_s and not state.has_deposit(voter)
        }
