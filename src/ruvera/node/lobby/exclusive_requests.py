"""Which tickets the root lobby answers with a request for an exclusive deposit.

It keeps the ledger's reserve full, and asks for ten more, which make a set possible, when a
deposit has waited too long. Only the root does so, since every lobby would fill the same gap.
"""

from ruvera.election.limits import MIN_SET_SIZE, RESERVE_SIZE
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.deposits.reserve_history import ReserveHistory
from ruvera.node.lobby.messages import RequestExclusiveDeposit, Ticket
from ruvera.protocol.depositor import EARLIEST_DEPOSIT_S

# A slow device would delay its clustermates, and needs only one round trip for a deposit.
SLOW_DEVICE_EXTRA_COUNT = 50
# Besides the device's response time, until its deposit is committed.
REQUEST_TIMEOUT_S = 2 * timing.PEER_TIMEOUT_S


class ExclusiveRequests:
    """Counts a request as a deposit until the ledger has it, or until it times out."""

    def __init__(self, context: NodeContext, history: ReserveHistory) -> None:
        self._context = context
        self._history = history
        self._expiry_times_s: dict[int, float] = {}  # by voter index

    def is_requested(self, voter_index: int) -> bool:
        """Return whether this lobby awaits the deposit of `voter_index`."""
        return voter_index in self._expiry_times_s

    def request_if_needed(self, ticket: Ticket, is_slow: bool, waiting_count: int) -> bool:
        """Request a deposit for the new, verified `ticket`, and return whether it did."""
        runtime = self._context.runtime
        # The device of an older cast has deposited by its timer, or is about to.
        is_old = (ticket.waited_ms + ticket.earlier_wait_ms) / 1000 >= EARLIEST_DEPOSIT_S
        if is_old or ticket.is_silent or self._context.state.has_deposit(ticket.voter_index):
            return False
        self.remove_finished_requests()
        extra_count = (
            SLOW_DEVICE_EXTRA_COUNT if is_slow else MIN_SET_SIZE * self._history.is_set_due()
        )
        missing_count = RESERVE_SIZE - self._context.count_usable_reserve()
        if missing_count > 0 and waiting_count >= 2 * RESERVE_SIZE:
            # Every roster waits for the whole reserve, so it must not depend on one device.
            extra_count = max(extra_count, RESERVE_SIZE - MIN_SET_SIZE)
        if len(self._expiry_times_s) >= missing_count + extra_count:
            return False
        response_time_s = min(ticket.response_time_ms / 1000, timing.DEVICE_TIMEOUT_S)
        expires_s = runtime.get_monotonic_s() + REQUEST_TIMEOUT_S + response_time_s
        self._expiry_times_s[ticket.voter_index] = expires_s
        runtime.send(ticket.gateway, RequestExclusiveDeposit(ticket.voter_index, ticket.join_id))
        return True

    def remove_finished_requests(self) -> None:
        """Forget the requests that are recorded or have timed out."""
        state, now_s = self._context.state, self._context.runtime.get_monotonic_s()
        self._expiry_times_s = {
            voter: expires_s
            for voter, expires_s in self._expiry_times_s.items()
            if now_s < expires_s and not state.has_deposit(voter)
        }
