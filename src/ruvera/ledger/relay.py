"""Fan-out through rotating relays (PigPaxos): the leader's side and the relay's side."""

from collections.abc import Collection, Sequence

from ruvera.ledger.context import ReplicaContext
from ruvera.ledger.messages import (
    Acknowledgement,
    AcknowledgementBatch,
    Append,
    Commit,
    RelayRequest,
)

# A group size of 1 is direct fan-out. It saves two hops inside a region but costs the leader
# three messages a round for each follower; see journal/ledger-fan-out.md.
RELAY_GROUP_SIZE = 17
# Smaller groups save the leader too little to justify the additional hops.
MIN_RELAY_GROUP_SIZE = 4
# The longest time for which a slow or failed server delays the acknowledgements of its group.
FLUSH_DELAY_S = 0.005


class FanOut:
    """Sends the leader's messages to all followers, through one relay for each group."""

    def __init__(self, context: ReplicaContext, max_group_size: int) -> None:
        self._runtime = context.runtime
        self._groups: list[tuple[int, ...]] = []
        self._direct_followers: list[int] = []
        regions: dict[int, list[int]] = {}
        for peer in context.peers:
            regions.setdefault(context.get_region(peer), []).append(peer)
        for servers in regions.values():
            group_count = -(-len(servers) // max_group_size)
            if len(servers) // group_count < MIN_RELAY_GROUP_SIZE:
                self._direct_followers += servers
            else:
                self._groups += [tuple(servers[i::group_count]) for i in range(group_count)]

    def send_message(
        self, message: Append | Commit, last_round_s: Sequence[float], silent: Collection[int]
    ) -> None:
        """Send `message`, by way of servers that acknowledged their group's latest round."""
        for group in self._groups:
            latest_s = max([last_round_s[server] for server in group])
            candidates = [server for server in group if last_round_s[server] == latest_s]
            reply_count = sum([server not in silent for server in group])
            request = RelayRequest(group, reply_count, message)
            self._runtime.send(self._runtime.rng.choice(candidates), request)
        if self._direct_followers:
            self._runtime.broadcast(self._direct_followers, message)

    def send_probe(self, heartbeat: Append, silent: Collection[int]) -> None:
        """Send `heartbeat` directly to the `silent` servers that their relays may not reach."""
        receivers = [server for group in self._groups for server in group if server in silent]
        self._runtime.broadcast(receivers, heartbeat)


class Relay:
    """Forwards the leader's messages to a group, and batches the group's acknowledgements."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._batch: list[Acknowledgement] = []
        self._missing_reply_count = 0

    def forward_request(self, request: RelayRequest) -> None:
        """Send the message of `request` to the other servers of its group."""
        context = self._context
        receivers = [server for server in request.group if server != context.server_index]
        context.runtime.broadcast(receivers, request.message)
        if isinstance(request.message, Append):
            self._missing_reply_count = request.expected_reply_count

    def add_acknowledgements(self, items: Sequence[Acknowledgement]) -> None:
        """Queue `items` of the current term for its leader."""
        batch = self._batch
        is_first = not batch
        batch += items
        self._missing_reply_count -= len(items)
        if self._missing_reply_count == 0 or len(batch) >= self._context.manifest.server_count:
            self._flush_batch(batch)
        elif is_first:
            self._context.runtime.call_later(FLUSH_DELAY_S, lambda: self._flush_batch(batch))

    def discard_batch(self) -> None:
        """Drop the queued acknowledgements, whose term has ended."""
        self._batch = []

    def _flush_batch(self, batch: list[Acknowledgement]) -> None:
        if batch and batch is self._batch:
            self._batch = []
            message = AcknowledgementBatch(self._context.term, tuple(batch))
            self._context.runtime.send(self._context.term_owner, message)
