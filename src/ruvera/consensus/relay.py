"""Fan-out through rotating relays (PigPaxos): the leader's side and the relay's side."""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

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
# three messages a round for each follower; see journal/ledger-fan-out.md.
RELAY_GROUP_SIZE = 17
# Smaller groups save the leader too little to justify the additional hops.
MIN_RELAY_GROUP_SIZE = 4
# The time for which a slow or failed server delays the acknowledgements of its group.
FLUSH_DELAY_S = 0.005
# Followers finish a large round at more different times, which would split it into many batches.
FLUSH_DELAY_PER_ENTRY_S = 0.001
MAX_FLUSH_DELAY_S = 0.1
# Keeps a batch, with its deferred payloads, within one peer frame.
MAX_BATCH_ITEMS = 50


class _Receivers(NamedTuple):
    groups_by_region: list[list[tuple[int, ...]]]
    direct_servers: list[int]


class FanOut:
    """Sends the leader's messages to all followers: once to each region, then through relays."""

    def __init__(self, context: ReplicaContext, max_group_size: int) -> None:
        self._context = context
        self._runtime = context.runtime
        self._max_group_size = max_group_size
        self._all_followers = self._group_servers(context.peers)
        self._direct_followers = self._all_followers.direct_servers
        self.set_standby_servers(())

    def set_standby_servers(self, servers: Collection[int]) -> None:
        """Defer rounds for `servers` from now on. Call it only after `send_message`."""
        self.standby_servers = frozenset(servers)
        self._deferred_rounds: list[Append] = []
        peers = self._context.peers
        self._standby = self._group_servers(i for i in peers if i in self.standby_servers)
        self._active = self._group_servers(i for i in peers if i not in self.standby_servers)

    def send_deferrable_round(
        self, message: Append, last_round_s: Sequence[float], silent: Collection[int]
    ) -> None:
        """Send `message` now, but to the standby servers only with the next `send_message`."""
        self._send_batch(self._active, [message], last_round_s, silent)
        if self.standby_servers:
            self._deferred_rounds.append(message)

    def send_message(
        self, message: Append, last_round_s: Sequence[float], silent: Collection[int]
    ) -> None:
        """Send `message` to all followers, after any rounds that were deferred for them."""
        deferred_rounds, self._deferred_rounds = self._deferred_rounds, []
        if deferred_rounds:
            self._send_batch(self._active, [message], last_round_s, silent)
            self._send_batch(self._standby, [*deferred_rounds, message], last_round_s, silent)
        else:
            self._send_batch(self._all_followers, [message], last_round_s, silent)

    def send_probe(self, heartbeat: Append, silent: Collection[int]) -> None:
        """Send `heartbeat` directly to the `silent` servers that their relays may not reach."""
        receivers = [server for server in sorted(silent) if server not in self._direct_followers]
        self._runtime.broadcast(receivers, heartbeat)

    def _group_servers(self, servers: Iterable[int]) -> _Receivers:
        receivers = _Receivers([], [])
        regions: dict[int, list[int]] = {}
        for server in servers:
            regions.setdefault(self._context.get_region(server), []).append(server)
        for members in regions.values():
            group_count = -(-len(members) // self._max_group_size)
            if len(members) // group_count < MIN_RELAY_GROUP_SIZE:
                receivers.direct_servers.extend(members)
            else:
                groups = [tuple(members[i::group_count]) for i in range(group_count)]
                receivers.groups_by_region.append(groups)
        return receivers

    def _send_batch(
        self,
        receivers: _Receivers,
        messages: list[Append],
        last_round_s: Sequence[float],
        silent: Collection[int],
    ) -> None:
        """Send `messages` by way of servers that acknowledged their group's latest round.

        They take the same relays, so that each hop writes and reads them together.
        """
        rng = self._runtime.rng
        silent = {*silent, *messages[-1].passive_servers}
        for region in receivers.groups_by_region:
            groups = []
            for servers in region:
                latest_s = max([last_round_s[server] for server in servers])
                relay = rng.choice(
                    [server for server in servers if last_round_s[server] == latest_s]
                )
                reply_count = sum([server not in silent for server in servers])
                groups.append(RelayGroup(relay, servers, reply_count))
            groups.sort(key=lambda group: (-last_round_s[group.relay], rng.random()))
            for message in messages:
                request = RelayRequest(groups[0], tuple(groups[1:]), message)
                self._runtime.send(groups[0].relay, request)
        for message in messages if receivers.direct_servers else ():
            self._runtime.broadcast(receivers.direct_servers, message)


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
        verify_deferred_payloads(message.payloads)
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
