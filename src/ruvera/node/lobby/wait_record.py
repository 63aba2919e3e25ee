"""The waits that the root lobby has measured. Every server has a copy, since the root may fail."""

from collections.abc import Iterable
from heapq import nsmallest
from math import inf
from typing import NamedTuple

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.lobby.messages import WaitsMeasured
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.seating import WaitingVoter
from ruvera.node.timing import (
    LAST_SEAT_WAIT_S,
    TICKET_LIFETIME_S,
    TICKET_REFRESH_INTERVAL_S,
)

# The voters of a burst are seated sooner, and so cost no message.
MIN_WAIT_S = 2 * TICKET_REFRESH_INTERVAL_S
MAX_WAIT_COUNT = 20 * MAX_CLUSTER_SIZE


class _Wait(NamedTuple):
    arrived_s: float
    announced_s: float
    ballot_count: int


class WaitRecord:
    """Believes the root, which could seat any roster in its own turn."""

    def __init__(self, context: NodeContext, placement: Placement) -> None:
        self._context = context
        self._placement = placement
        self._waits: dict[int, _Wait] = {}
        self._sent_s = -inf
        context.runtime.subscribe(WaitsMeasured, self._handle_waits)

    def get_arrival_s(self, voter: WaitingVoter, now_s: float) -> float:
        """Return when a root first had a ticket of the current cast of `voter`."""
        wait = self._find_wait(voter.ticket.voter_index, now_s)
        return min(voter.first_arrived_s, max(wait.arrived_s, voter.cast_s) if wait else inf)

    def announce_if_due(self, voters: Iterable[WaitingVoter], now_s: float) -> None:
        """Send the longest waits of the root's `voters` to all live servers."""
        if now_s - self._sent_s < TICKET_REFRESH_INTERVAL_S:
            return
        self._sent_s = now_s
        arrivals = ((self.get_arrival_s(item, now_s), item.ticket.voter_index) for item in voters)
        waits_ms = {
            voter_index: int(1000 * (now_s - arrived_s))
            for arrived_s, voter_index in nsmallest(MAX_CLUSTER_SIZE, arrivals)
            if now_s - arrived_s >= MIN_WAIT_S
        }
        if waits_ms:
            message = WaitsMeasured(tuple(waits_ms), tuple(waits_ms.values()))
            self._context.runtime.broadcast(self._context.replica.live_servers, message)

    def _find_wait(self, voter_index: int, now_s: float) -> _Wait | None:
        """A voter who was absent while others were counted must not keep its wait for the close."""
        wait, state = self._waits.get(voter_index), self._context.state
        if wait is None or now_s - wait.announced_s >= LAST_SEAT_WAIT_S:
            return None
        is_recent = now_s - wait.announced_s < TICKET_LIFETIME_S
        return wait if is_recent or wait.ballot_count == state.ballot_count else None

    def _handle_waits(self, sender: int, message: WaitsMeasured) -> None:
        if sender != self._placement.get_root_lobby():
            return
        now_s, state = self._context.runtime.get_monotonic_s(), self._context.state
        for voter_index, wait_ms in zip(message.voter_indexes, message.waits_ms, strict=False):
            self._waits.pop(voter_index, None)
            self._waits[voter_index] = _Wait(now_s - wait_ms / 1000, now_s, state.ballot_count)
            if len(self._waits) > MAX_WAIT_COUNT:
                del self._waits[next(iter(self._waits))]
