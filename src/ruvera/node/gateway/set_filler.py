"""Requests the exclusive deposits of a due set from queued casts.

The root lobby asks only casts that have not deposited yet, and a long queue leaves it none. A
queued cast's fallback is held on its gateway, so its upgrade can still precede it.
"""

from ruvera.election.limits import MIN_SET_SIZE, RESERVE_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.deposits.reserve_history import ReserveHistory
from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_driver import CastDriver
from ruvera.node.gateway.cast_state import CastState, DepositState
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S
from ruvera.protocol.depositor import EARLIEST_DEPOSIT_S
from ruvera.runtime import call_periodically


class SetFiller:
    """Awaits one deposit at a time, so all gateways together request few more than a set needs."""

    def __init__(
        self,
        context: NodeContext,
        history: ReserveHistory,
        queue: AdmissionQueue,
        driver: CastDriver,
    ) -> None:
        self._context = context
        self._history = history
        self._queue = queue
        self._driver = driver
        self._cast: Cast | None = None
        self._timeout_s = 0.0

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, PEER_TIMEOUT_S, self._request_if_due)

    def _request_if_due(self) -> None:
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        if self._is_awaiting_deposit() and now_s < self._timeout_s:
            return
        self._cast = None
        if (
            self._queue.get_wait_s(now_s) >= EARLIEST_DEPOSIT_S
            and context.is_voting_live
            and context.count_usable_reserve() < RESERVE_SIZE + MIN_SET_SIZE
            and self._history.is_set_due()
        ):
            # The last one would wait longest for a cluster.
            casts = (x for x in reversed(list(self._queue)) if x.deposit.may_become_exclusive())
            self._cast, self._timeout_s = next(casts, None), now_s + DEVICE_TIMEOUT_S
        if self._cast is not None:
            self._driver.perform_actions(self._cast, self._cast.request_exclusive_deposit())

    def _is_awaiting_deposit(self) -> bool:
        cast = self._cast
        return (
            cast is not None
            and cast.state is not CastState.ENDED
            and cast.deposit.state is not DepositState.PROVEN
        )
