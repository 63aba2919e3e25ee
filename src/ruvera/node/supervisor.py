"""The leader's watch over open clusters: it replaces failed coordinators."""

from ruvera.election.entries import ClusterAborted, ClusterReassigned, Entry, encode_entry
from ruvera.ledger.state import OpenCluster
from ruvera.node.context import NodeContext
from ruvera.node.live_clock import LiveClock
from ruvera.node.round import ROUND_TIMEOUT_S
from ruvera.runtime import call_periodically

TICK_INTERVAL_S = 0.2
RESUBMIT_INTERVAL_S = 1.0
# Bounds a cluster whose coordinators stay live but never end it.
CLUSTER_TIMEOUT_S = 2.5 * ROUND_TIMEOUT_S


class Supervisor:
    """Runs on every server and acts on the leader."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._clock = LiveClock(context)
        self._first_seen_s: dict[bytes, float] = {}
        self._submitted_s: dict[bytes, float] = {}

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        replica, open_clusters = self._context.replica, self._context.state.open_clusters
        if not replica.is_leader or not replica.is_live:
            self._first_seen_s = {}
            return
        now_s = self._clock.get_time_s()
        self._first_seen_s = {key: self._first_seen_s.get(key, now_s) for key in open_clusters}
        self._submitted_s = {
            cluster_id: time_s
            for cluster_id, time_s in self._submitted_s.items()
            if now_s - time_s < RESUBMIT_INTERVAL_S
        }
        live_servers = set(replica.live_servers)
        for cluster_id, cluster in list(open_clusters.items()):
            entry: Entry
            if cluster_id in self._submitted_s:
                continue
            if now_s - self._first_seen_s[cluster_id] >= CLUSTER_TIMEOUT_S:
                entry = ClusterAborted(cluster_id, None, (), ())
            elif live_servers and cluster.coordinator not in live_servers:
                successor = self._select_successor(cluster)
                entry = ClusterReassigned(cluster_id, successor, cluster.epoch + 1)
            else:
                continue
            self._submitted_s[cluster_id] = now_s
            replica.submit(encode_entry(entry))

    def _select_successor(self, cluster: OpenCluster) -> int:
        live_servers = self._context.replica.live_servers
        live_holders = [holder for holder in cluster.holders if holder in live_servers]
        return self._context.runtime.rng.choice(live_holders or live_servers)
