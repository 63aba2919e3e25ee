"""The leader's watch over open clusters: it replaces failed coordinators."""

from collections import Counter

from ruvera.election.entries import ClusterReassigned, encode_entry
from ruvera.ledger.state import OpenCluster
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import AdoptionRequest
from ruvera.node.coordinator.region_watch import RegionWatch
from ruvera.node.lifecycle.aborts import MIN_ABORT_AGE_S
from ruvera.node.live_clock import MAX_STEP_S, LiveClock
from ruvera.node.submission import sign_entry
from ruvera.runtime import ConditionalTimer

# A successor can then still dissolve the cluster before the servers abort it.
COORDINATOR_TIMEOUT_S = timing.DEVICE_TIMEOUT_S + 2 * timing.PEER_TIMEOUT_S
# A device can invent cluster IDs, and each adoption costs two ledger entries and a round.
ADOPTION_INTERVAL_PER_VOTER_S = timing.DEVICE_TIMEOUT_S
MAX_RECENT_ADOPTIONS_PER_SERVER = 200
# The most ticks that a LiveClock allows between its readings.
AGE_INTERVAL_S = MAX_STEP_S - timing.TICK_INTERVAL_S

timing.verify_ascending(COORDINATOR_TIMEOUT_S, MIN_ABORT_AGE_S)


def request_adoption(context: NodeContext, cluster_id: bytes, voter_index: int) -> None:
    """Ask to coordinate a cluster whose ClusterOpened was lost. The caller retries."""
    if (leader := context.replica.leader_index) is not None:
        context.runtime.send(leader, AdoptionRequest(cluster_id, voter_index))


class Supervisor:
    """Runs on every server and acts on the leader."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._clock = LiveClock(context)
        self._region_watch = RegionWatch(context)
        self._first_seen_s: dict[bytes, float] = {}
        self._submitted_s: dict[bytes, float] = {}
        # The time and the adopting server of each recent adoption, by voter.
        self._adoptions: dict[int, tuple[float, int]] = {}
        self._adoption_counts: Counter[int] = Counter()
        self._age_timer = ConditionalTimer(
            context.runtime,
            AGE_INTERVAL_S,
            self._update_ages,
            lambda: bool(context.state.open_clusters or self._first_seen_s),
        )
        self._timer = ConditionalTimer(
            context.runtime, timing.TICK_INTERVAL_S, self._handle_tick, self._needs_ticks
        )
        context.runtime.subscribe(AdoptionRequest, self._handle_adoption_request)
        context.machine.subscribe_commits(self._handle_commit)

    def _needs_ticks(self) -> bool:
        has_clusters = self._context.replica.is_leader and self._context.state.open_clusters
        return bool(has_clusters or self._submitted_s or self._adoptions)

    def _handle_commit(self) -> None:
        self._age_timer.start()
        if self._context.replica.is_leader:
            self._timer.start()

    def _update_ages(self) -> None:
        """Followers do this too, so that a change of leader restarts no timeout."""
        now_s, open_clusters = self._clock.get_time_s(), self._context.state.open_clusters
        if self._context.state.is_grace_blocked:
            self._first_seen_s = {}  # No cluster can finish until the officer resumes voting.
        self._first_seen_s = {key: self._first_seen_s.get(key, now_s) for key in open_clusters}

    def _handle_adoption_request(self, sender: int, request: AdoptionRequest) -> None:
        if not self._context.replica.is_leader:
            return
        # An adoption that followed an uncommitted opening would depose a working coordinator.
        state, cluster_id = self._context.machine.get_speculative_state(), request.cluster_id
        if (
            cluster_id in self._submitted_s
            or cluster_id in state.open_clusters
            or state.get_cluster_end_index(cluster_id) is not None
            or request.voter_index in self._adoptions
            or self._adoption_counts[sender] >= MAX_RECENT_ADOPTIONS_PER_SERVER
        ):
            return
        self._adoptions[request.voter_index] = self._clock.get_time_s(), sender
        self._adoption_counts[sender] += 1
        self._submit_entry(ClusterReassigned(cluster_id, sender, epoch=1))

    def _handle_tick(self) -> None:
        replica, now_s = self._context.replica, self._clock.get_time_s()
        self._submitted_s = {
            cluster_id: time_s
            for cluster_id, time_s in self._submitted_s.items()
            if now_s - time_s < timing.PEER_TIMEOUT_S
        }
        self._adoptions = {
            voter: (time_s, server)
            for voter, (time_s, server) in self._adoptions.items()
            if now_s - time_s < ADOPTION_INTERVAL_PER_VOTER_S
        }
        self._adoption_counts = Counter(server for _, server in self._adoptions.values())
        if not replica.is_leader or not replica.is_live:
            return
        self._region_watch.handle_tick()
        live_servers = set(replica.live_servers)
        # A reassignment then shares a commit with the opening, and skips a submitted subtotal.
        open_clusters = self._context.machine.get_speculative_state().open_clusters
        for cluster_id, cluster in list(open_clusters.items()):
            if cluster_id in self._submitted_s:
                continue
            age_s = now_s - self._first_seen_s.setdefault(cluster_id, now_s)
            is_overdue = age_s >= (cluster.epoch + 1) * COORDINATOR_TIMEOUT_S
            if cluster.coordinator in self._context.state.suspended_servers:
                is_overdue = age_s >= timing.DEVICE_TIMEOUT_S
            if is_overdue or cluster.coordinator not in live_servers:
                successor = self._select_successor(cluster)
                self._submit_entry(ClusterReassigned(cluster_id, successor, cluster.epoch + 1))

    def _submit_entry(self, entry: ClusterReassigned) -> None:
        self._submitted_s[entry.cluster_id] = self._clock.get_time_s()
        self._timer.start()
        self._context.replica.submit(encode_entry(sign_entry(self._context, entry)))

    def _select_successor(self, cluster: OpenCluster) -> int:
        context = self._context
        avoided = (
            context.liveness.exempt_servers
            | context.state.suspended_servers
            | {cluster.coordinator}
        )
        candidates = [server for server in context.replica.live_servers if server not in avoided]
        holders = [holder for holder in cluster.holders if holder in candidates]
        # The first of them is the standby, which has the roster.
        return context.runtime.rng.choice(holders[:1] or candidates or context.replica.live_servers)
