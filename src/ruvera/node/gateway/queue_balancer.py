"""Keeps the queues of all gateways about equally long in time, although regions differ in load."""

from collections.abc import Callable

from ruvera.node.context import NodeContext
from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.protocol.frames import MAX_BACKOFF_S
from ruvera.serialization import Index, Record

SAMPLE_COUNT = 8
# A move costs a handshake and at most this backoff, so a smaller difference does not justify it.
MIN_DIFFERENCE_S = MAX_BACKOFF_S


class QueueWaitRequest(Record, frozen=True, tag="queue_wait_request"):
    """Asks for a QueueWaitReply."""


class QueueWaitReply(Record, frozen=True, tag="queue_wait_reply"):
    """How long the first cast in the sender's queue has waited."""

    wait_ms: Index


class QueueBalancer:
    """Samples random peers while this gateway has a queue, and sends voters on if they are ahead.

    A voter who moves is first in the next queue. At most every second one moves, and a peer that
    lies changes one sample.
    """

    def __init__(
        self, context: NodeContext, queue: AdmissionQueue, accepts_voters: Callable[[], bool]
    ) -> None:
        self._context = context
        self._queue = queue
        self._accepts_voters = accepts_voters
        self._queried_peers: set[int] = set()
        self._peer_waits_s: dict[int, float] = {}
        context.runtime.subscribe(QueueWaitRequest, self._handle_request)
        context.runtime.subscribe(QueueWaitReply, self._handle_reply)

    def sample_peer(self) -> None:
        """Query one peer if the queue is long. Call it on every tick."""
        runtime, live_servers = self._context.runtime, self._context.replica.live_servers
        if self._queue.get_wait_s(runtime.get_monotonic_s()) < MIN_DIFFERENCE_S / 2:
            self._peer_waits_s.clear()
        elif peers := [server for server in live_servers if server != runtime.server_index]:
            peer = runtime.rng.choice(peers)
            self._queried_peers.add(peer)
            runtime.send(peer, QueueWaitRequest())

    def select_peer(self, wait_s: float) -> int | None:
        """Return the gateway to which a cast that has waited `wait_s` should move, if any."""
        waits_s, rng = self._peer_waits_s, self._context.runtime.rng
        peers = [peer for peer in waits_s if waits_s[peer] + MIN_DIFFERENCE_S < wait_s]
        # This share lets the gateways that are ahead serve as many voters as the others.
        if peers and rng.random() < len(peers) / (len(peers) + len(waits_s)):
            return rng.choice(peers)
        return None

    def _handle_request(self, sender: int, _request: QueueWaitRequest) -> None:
        if self._accepts_voters():
            runtime = self._context.runtime
            wait_s = self._queue.get_wait_s(runtime.get_monotonic_s())
            runtime.send(sender, QueueWaitReply(int(wait_s * 1000)))

    def _handle_reply(self, sender: int, reply: QueueWaitReply) -> None:
        if sender in self._queried_peers:
            self._queried_peers.remove(sender)
            self._peer_waits_s.pop(sender, None)
            self._peer_waits_s[sender] = reply.wait_ms / 1000
            if len(self._peer_waits_s) > SAMPLE_COUNT:
                del self._peer_waits_s[next(iter(self._peer_waits_s))]
