"""Collects Dissolve statements during a long ledger outage.

Devices give up after five minutes. Without their statements, every cluster that the outage
interrupted would be aborted with all of its members exposed.
"""

from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.node.coordinator.supervisor import request_adoption
from ruvera.node.timing import PEER_TIMEOUT_S, ROUND_TIMEOUT_S
from ruvera.runtime import call_periodically

# A cluster of this age has ended unless the ledger is down for all, and not only for this server.
MIN_CLUSTER_AGE_S = 2 * ROUND_TIMEOUT_S
DELIVERY_INTERVAL_S = 2 * PEER_TIMEOUT_S
MAX_STATEMENT_COUNT = 20_000


class DissolveOutbox:
    """Holds one encoded Dissolve frame for each voter until its cluster has ended."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._statements: dict[int, tuple[bytes, bytes]] = {}

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, DELIVERY_INTERVAL_S, self._deliver_statements)

    def add_statement(self, voter_index: int, cluster_id: bytes, frame: bytes) -> None:
        """Keep `frame` for the coordinator of `cluster_id`."""
        if len(self._statements) < MAX_STATEMENT_COUNT:
            self._statements[voter_index] = (cluster_id, frame)

    def _deliver_statements(self) -> None:
        context, state = self._context, self._context.state
        if not context.replica.is_live:
            return
        unknown_clusters: dict[bytes, int] = {}
        for voter, (cluster_id, frame) in list(self._statements.items()):
            if cluster := state.open_clusters.get(cluster_id):
                context.runtime.send(cluster.coordinator, ForwardReply(voter, frame))
            elif state.closed_index is None and state.get_cluster_end_index(cluster_id) is None:
                unknown_clusters[cluster_id] = voter
            else:
                del self._statements[voter]
        for cluster_id, voter in unknown_clusters.items():
            request_adoption(context, cluster_id, voter)
