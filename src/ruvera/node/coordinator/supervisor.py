"""The leader's watch over open clusters: it replaces failed coordinators."""

from ruvera.election.entries import ClusterAborted, ClusterReassigned, Entry, encode_entry
from ruvera.ledger.state import OpenCluster
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import AdoptionRequest
from ruvera.node.coordinator.round import ROUND_TIMEOUT_S
from ruvera.node.lifecycle.majority_clock import MajorityClock
from ruvera.node.live_clock import LiveClock
from ruvera.runtime import call_periodically

TICK_INTERVAL_S = 0.2
RESUBMIT_INTERVAL_S = 1.0
# Bounds a cluster whose coordinators stay live but never end it.
CLUSTER_TIMEOUT_S = 2.5 * ROUND_TIMEOUT_S
# After close, the members of a stalled cluster must be free while the last lobby still waits.
DRAIN_CLUSTER_TIMEOUT_S = 30.0
# A device can invent cluster IDs, and each adoption costs two ledger entries and a round.
ADOPTION_INTERVAL_PER_VOTER_S = 10.0
MAX_RECENT_ADOPTION_COUNT = 1000


def request_adoption(context: NodeContext, cluster_id: bytes, voter_index: int) -> None:
    """Ask to coordinate a cluster whose ClusterOpened was lost. The caller retries."""
    if (leader := context.replica.leader_index) is not None:
        context.runtime.send(leader, AdoptionRequest(cluster_id, voter_index))


class Supervisor:
    """Runs on every server and acts on the leader."""

    def __init__(self, context: NodeContext, majority_clock: MajorityClock) -> None:
        self._context = context
        self._majority_clock = majority_clock
        self._clock = LiveClock(context)
        self._first_seen_s: dict[bytes, float] = {}
        self._submitted_s: dict[bytes, float] = {}
        self._adoption_times_s: dict[int, float] = {}
        context.runtime.subscribe(AdoptionRequest, self._handle_adoption_request)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def _handle_adoption_request(self, sender: int, request: AdoptionRequest) -> None:
        replica, state, cluster_id = self._context.replica, self._context.state, request.cluster_id
        if (
            not replica.is_leader
            or cluster_id in self._submitted_s
            or cluster_id in state.open_clusters
            or state.get_cluster_end_index(cluster_id) is not None
            or request.voter_index in self._adoption_times_s
            or len(self._adoption_times_s) >= MAX_RECENT_ADOPTION_COUNT
        ):
            return
        now_s = self._clock.get_time_s()
        self._submitted_s[cluster_id] = self._adoption_times_s[request.voter_index] = now_s
        replica.submit(encode_entry(ClusterReassigned(cluster_id, sender, epoch=1)))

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
        self._adoption_times_s = {
            voter: time_s
            for voter, time_s in self._adoption_times_s.items()
            if now_s - time_s < ADOPTION_INTERVAL_PER_VOTER_S
        }
        live_servers = set(replica.live_servers)
        is_draining = self._majority_clock.get_time_after_close_s() >= 0
        timeout_s = DRAIN_CLUSTER_TIMEOUT_S if is_draining else CLUSTER_TIMEOUT_S
        for cluster_id, cluster in list(open_clusters.items()):
            entry: Entry
            if cluster_id in self._submitted_s:
                continue
            if now_s - self._first_seen_s[cluster_id] >= timeout_s:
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
