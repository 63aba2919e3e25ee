"""The rosters of other coordinators, with which this server could resume their clusters.

A gateway's copy of a roster is usually lost with the coordinator's region, and lacks the ballots.
"""

from typing import NamedTuple

from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import StandbyRoster
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.lobby.tickets import verify_ticket
from ruvera.protocol.collectors import DealCollector
from ruvera.protocol.reserve_proof import pack_join_keys, verify_reserve_proof
from ruvera.protocol.sizes import compute_max_roster_bytes
from ruvera.serialization import Decoder

# Applies to each sender, so a malicious one evicts only its own.
MAX_ROSTER_COUNT = 32

_decode_start = Decoder[StartCluster](StartCluster, "standby roster").decode


class RecoveredRoster(NamedTuple):
    """The verified message that started a cluster, and an empty collector for its deals."""

    start: StartCluster
    deals: DealCollector


class Standby:
    """Keeps the joins of open clusters in memory."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # The encoded StartCluster, by sender and cluster ID.
        self._starts: dict[tuple[int, bytes], bytes] = {}
        context.runtime.subscribe(StandbyRoster, self._handle_roster)

    def recover_roster(self, cluster_id: bytes) -> RecoveredRoster | None:
        """Return the roster of the open `cluster_id`, if its first coordinator sent a valid one."""
        context = self._context
        holders = context.state.open_clusters[cluster_id].holders
        data = self._starts.get((holders[0], cluster_id)) if holders else None
        if data is None:
            return None
        try:
            return self._verify_start(cluster_id, data)
        except VerificationError:
            return None

    def _verify_start(self, cluster_id: bytes, data: bytes) -> RecoveredRoster:
        start = _decode_start(data)
        for ticket in start.tickets:
            verify_ticket(self._context, ticket)
        joins = [ticket.join for ticket in start.tickets]
        deals = DealCollector(self._context.manifest, start.nonce, joins)
        if deals.cluster.cluster_id != cluster_id:
            raise VerificationError(f"the roster is not that of cluster {cluster_id.hex()}")
        join_keys = pack_join_keys(deals.headers)
        verify_reserve_proof(self._context.manifest, join_keys, start.reserve_proof)
        return RecoveredRoster(start, deals)

    def _handle_roster(self, sender: int, message: StandbyRoster) -> None:
        if len(message.start) > compute_max_roster_bytes(self._context.manifest):
            return
        state = self._context.state
        for key in [key for key in self._starts if state.get_cluster_end_index(key[1])]:
            del self._starts[key]
        self._starts[sender, message.cluster_id] = message.start
        keys = [key for key in self._starts if key[0] == sender]
        for key in keys[:-MAX_ROSTER_COUNT]:
            del self._starts[key]
