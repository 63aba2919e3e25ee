"""Fan-out through rotating relays (PigPaxos): the leader's side and the relay's side."""

from collections.abc import Collection, Sequence
from itertools import chain

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import (
    Acknowledgement,
    AcknowledgementBatch,
    Append,
    RelayGroup,
    RelayRequest,
)
from ruvera.consensus.submissions import verify_deferred_payloads
from ruvera.errors import VerificationError

# A group size of 1 is direct fan-out. It saves two hops inside a region but costs the leader
# three messages a round for each follower; see journal/decisions/ledger-fan-out.md.
RELAY_GROUP_SIZE = 17
# Smaller groups save the leader too little to justify the additional hops.
MIN_RELAY_GROUP_SIZE = 4
# The time for which a slow or failed server delays the acknowledgements of its group.
FLUSH_DELAY_S = 0.005
# Followers finish a large round at more different times, which would split it into many batches.
FLUSH_DELAY_PER_ENTRY_S = 0.001
# Each commit waits for it twice, and a longer round has a larger batch.
MAX_FLUSH_DELAY_S = 0.02
# Keeps a batch, with its deferred payloads, within one peer frame.
MAX_BATCH_ITEMS = 50


class FanOut:
    """Sends the leader's messages to all followers: once to each region, then through relays."""

    def __init__(self, context: ReplicaContext, max_group_size: int) -> None:
        self._context = context
        self._runtime = context.runtime
        self._groups_by_region: list[list[tuple[int, ...]]] = []
        self._direct_followers: list[int] = []
        regions: dict[int, list[int]] = {}
        for peer in context.peers:
            regions.setdefault(context.get_region(peer), []).append(peer)
        for servers in regions.values():
            group_count = -(-len(servers) // max_group_size)
            if len(servers) // group_count < MIN_RELAY_GROUP_SIZE:
                self._direct_followers += servers
            else:
                groups = [tuple(servers[i::group_count]) for i in range(group_count)]
                self._groups_by_region.append(groups)

    def list_relayed_servers(self) -> list[int]:
        """Return the followers that get their rounds from relays."""
        return [peer for peer in self._context.peers if peer not in self._direct_followers]

    def list_failed_servers(self, silent: Collection[int]) -> set[int]:
        """Return the `silent` servers that are not live, unless a quorum needs them."""
        live_servers = self._context.live_servers
        has_quorum = len(live_servers) >= self._context.manifest.quorum
        return set(silent).difference(live_servers) if silent and has_quorum else set()

    def send_message(
        self, message: Append, last_round_s: Sequence[float], silent: Collection[int]
    ) -> None:
        """Send `message`, by way of servers that acknowledged a recent round.

        A group that has failed gets only probes. After a pause, it would otherwise relay and
        acknowledge every queued round.
        """
        failed = self.list_failed_servers(silent)
        unawaited = {*silent, *message.passive_servers}
        for region in self._groups_by_region:
            working_groups = [servers for servers in region if not failed.issuperset(servers)]
            if not working_groups:
                continue
            first_relay = self._draw_relay([*chain(*working_groups)], last_round_s, silent)
            groups = [
                RelayGroup(
                    first_relay
                    if first_relay in servers
                    else self._draw_relay(servers, last_round_s, silent),
                    servers,
                    sum([server not in unawaited for server in servers]),
                )
                for servers in working_groups
            ]
            groups.sort(key=lambda group: group.relay != first_relay)
            self._runtime.send(first_relay, RelayRequest(groups[0], tuple(groups[1:]), message))
        if self._direct_followers:
            self._runtime.broadcast(self._direct_followers, message)

    def _draw_relay(
        self, servers: Sequence[int], last_round_s: Sequence[float], silent: Collection[int]
    ) -> int:
        """Return a random one of `servers` among those with the f + 1 latest acknowledgements.

        With the latest alone, a relay would keep its role by delaying the others. Of more than
        f + 1 such servers it omits the busier half, so a false load at most doubles a share.
        """
        servers = [server for server in servers if server not in silent] or servers
        times_s = sorted([last_round_s[server] for server in servers], reverse=True)
        rank = min(self._context.manifest.fault_limit, len(servers) // 2)
        loads = {i: self._context.get_load(i) for i in servers if last_round_s[i] >= times_s[rank]}
        max_load = sorted(loads.values())[max(rank, len(loads) // 2)]
        return self._runtime.rng.choice([i for i, load in loads.items() if load <= max_load])

    def send_probe(self, heartbeat: Append, silent: Collection[int]) -> None:
        """Send `heartbeat` directly to the `silent` servers that their relays may not reach."""
        receivers = [server for server in sorted(silent) if server not in self._direct_followers]
        self._runtime.broadcast(receivers, heartbeat)


class Relay:
    """Forwards the leader's messages to a group, and batches the group's acknowledgements."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._batch: list[Acknowledgement] = []
        self._payloads: list[bytes] = []
        self._missing_reply_count = 0
        self._flush_delay_s = FLUSH_DELAY_S

    def forward_request(self, request: RelayRequest) -> None:
        """Send the message of `request` to the other servers of its group."""
        context = self._context
        groups = (request.group, *request.other_groups)
        servers = [server for group in groups for server in group.servers]
        if (
            any(group.relay not in group.servers for group in groups)
            or len(set(servers)) < len(servers)
            or max(servers) >= context.manifest.server_count
        ):
            raise VerificationError("relay groups must be disjoint sets of servers with a relay")
        for group in request.other_groups:
            context.runtime.send(group.relay, RelayRequest(group, (), request.message))
        receivers = [server for server in request.group.servers if server != context.server_index]
        context.runtime.broadcast(receivers, request.message)
        self._missing_reply_count = request.group.expected_reply_count
        entry_count = len(request.message.payloads)
        self._flush_delay_s = FLUSH_DELAY_S + FLUSH_DELAY_PER_ENTRY_S * entry_count

    def add_acknowledgement(self, sender: int, message: AcknowledgementBatch) -> None:
        """Queue the acknowledgement of `sender`, of the current term, for the leader."""
        if [item.server for item in message.items] != [sender]:
            raise VerificationError(
                f"server {sender} may send a relay only its own acknowledgement"
            )
        verify_deferred_payloads(self._context.manifest, message.payloads)
        batch = self._batch
        is_first = not batch
        batch += message.items
        self._payloads += message.payloads
        self._missing_reply_count -= 1
        if self._missing_reply_count == 0 or len(batch) >= MAX_BATCH_ITEMS:
            self._flush_batch(batch)
        elif is_first:
            self._context.runtime.call_later(
                min(self._flush_delay_s, MAX_FLUSH_DELAY_S), lambda: self._flush_batch(batch)
            )

    def discard_batch(self) -> None:
        """Drop the queued acknowledgements and payloads."""
        self._batch, self._payloads = [], []

    def _flush_batch(self, batch: list[Acknowledgement]) -> None:
        if batch and batch is self._batch:
            message = AcknowledgementBatch(self._context.term, tuple(batch), tuple(self._payloads))
            self.discard_batch()
            self._context.runtime.send(self._context.term_owner, message)
