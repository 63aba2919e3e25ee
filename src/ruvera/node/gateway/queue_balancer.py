"""Moves queued casts to gateways that are further ahead, since gateways differ in load."""

from collections.abc import Callable
from itertools import islice
from math import ceil
from typing import Annotated

from msgspec import Meta

from ruvera.node.context import NodeContext
from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.cast import Cast
from ruvera.node.server_loads import SATURATED_LOAD
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.serialization import Index, Record

MAX_MOVES_PER_REPLY = 16
# A move costs a handshake and three round trips, so the peer must be ahead by this time. In a long
# queue it must also be ahead by a share of the wait, or voters would keep moving back and forth.
MIN_LEAD_S = PEER_TIMEOUT_S / 2
MIN_LEAD_SHARE = 0.15
# Without spare CPU time, a move only restores the order, and its handshake reduces the goodput.
MIN_SATURATED_LEAD_S = 10 * PEER_TIMEOUT_S


class QueueWaitRequest(Record, frozen=True, tag="queue_wait_request"):
    """Asks for a QueueWaitReply. A gateway that takes no voters does not answer."""


class QueueWaitReply(Record, frozen=True, tag="queue_wait_reply"):
    """How long the first cast in the sender's queue has waited, and how many casts it takes."""

    wait_ms: Index
    cast_count: Annotated[int, Meta(ge=1, le=MAX_MOVES_PER_REPLY)]


class QueueBalancer:
    """Queries random peers while this gateway has a queue. A cast that moves is first there."""

    def __init__(
        self, context: NodeContext, queue: AdmissionQueue, accepts_voters: Callable[[], bool]
    ) -> None:
        self._context = context
        self._queue = queue
        self._accepts_voters = accepts_voters
        self._queried_peers: set[int] = set()
        context.runtime.subscribe(QueueWaitRequest, self._handle_request)
        context.runtime.subscribe(QueueWaitReply, self._handle_reply)

    def query_peer(self) -> None:
        """Query one peer if a move could pay off. Call it on every tick."""
        runtime, live_servers = self._context.runtime, self._context.replica.live_servers
        if self._queue.get_wait_s(runtime.get_monotonic_s()) < self._get_min_lead_s():
            return
        if peers := [server for server in live_servers if server != runtime.server_index]:
            peer = runtime.rng.choice(peers)
            self._queried_peers.add(peer)
            runtime.send(peer, QueueWaitRequest())

    def _handle_request(self, sender: int, _request: QueueWaitRequest) -> None:
        if self._accepts_voters():
            runtime, now_s = self._context.runtime, self._context.runtime.get_monotonic_s()
            cast_count = min(MIN_LEAD_S * self._queue.estimate_rate(now_s), MAX_MOVES_PER_REPLY)
            wait_ms = int(self._queue.get_wait_s(now_s) * 1000)
            runtime.send(sender, QueueWaitReply(wait_ms, ceil(cast_count)))

    def _handle_reply(self, sender: int, reply: QueueWaitReply) -> None:
        if sender not in self._queried_peers:
            return
        self._queried_peers.remove(sender)
        now_s, peer_wait_s = self._context.runtime.get_monotonic_s(), reply.wait_ms / 1000
        first_casts = islice(self._queue, 2 * reply.cast_count)
        lead_s = self._get_min_lead_s()
        # The two gateways share the casts that precede the peer's first.
        for cast in [x for x in first_casts if _may_move(x, peer_wait_s, lead_s, now_s)][::2]:
            cast.session.redirect(server_index=sender)

    def _get_min_lead_s(self) -> float:
        is_saturated = self._context.loads.mean_load >= SATURATED_LOAD
        return MIN_SATURATED_LEAD_S if is_saturated else MIN_LEAD_S


def _may_move(cast: Cast, peer_wait_s: float, min_lead_s: float, now_s: float) -> bool:
    """Return whether the peer is far enough ahead, and `cast` has not just moved here."""
    wait_s = now_s - cast.started_s
    lead_s = wait_s - peer_wait_s - min_lead_s
    return min(lead_s, now_s - cast.arrived_s) > MIN_LEAD_SHARE * wait_s
