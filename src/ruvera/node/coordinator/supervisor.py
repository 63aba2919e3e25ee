"""The leader's watch over open clusters: it replaces failed coordinators."""

from collections import Counter

from ruvera.election.entries import AbortRequested, ClusterReassigned, encode_entry
from ruvera.ledger.state import OpenCluster
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import AdoptionRequest, AmendmentBlocked
from ruvera.node.coordinator.region_watch import RegionWatch
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.coordinator.roster_check import RosterCheck
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.live_clock import MAX_STEP_S, LiveClock
from ruvera.node.lobby.companions import CompanionWatch
from ruvera.node.submission import sign_entry
from ruvera.node.timing import CLUSTER_TIMEOUT_S
from ruvera.runtime import ConditionalTimer

# Unless members are absent, an honest coordinator ends its round sooner, so any other is replaced.
COORDINATOR_TIMEOUT_S = timing.ROUND_TIMEOUT_S + timing.DEVICE_TIMEOUT_S
# After the closing time, the reserve waits for the members of a stalled cluster. Without a reserve,
# the coordinator is replaced instead.
GRACE_CLUSTER_TIMEOUT_S = timing.ROUND_TIMEOUT_S / 2
# With trustees, a successor can then still dissolve the cluster before its abort at 20 s.
STANDING_COORDINATOR_TIMEOUT_S = timing.DEVICE_TIMEOUT_S + 2 * timing.PEER_TIMEOUT_S
# A device can invent cluster IDs, and each adoption costs two ledger entries and a round.
ADOPTION_INTERVAL_PER_VOTER_S = timing.DEVICE_TIMEOUT_S
MAX_RECENT_ADOPTIONS_PER_SERVER = 200
# The most ticks that a LiveClock allows between its readings.
AGE_INTERVAL_S = MAX_STEP_S - timing.TICK_INTERVAL_S

timing.verify_ascending(timing.ROUND_TIMEOUT_S, COORDINATOR_TIMEOUT_S, CLUSTER_TIMEOUT_S / 2)


def request_adoption(context: NodeContext, cluster_id: bytes, voter_index: int) -> None:
    """Ask to coordinate a cluster whose ClusterOpened was lost. The caller retries."""
    if (leader := context.replica.leader_index) is not None:
        context.runtime.send(leader, AdoptionRequest(cluster_id, voter_index))


def report_blocked_amendment(context: NodeContext, voter_index: int) -> None:
    """Ask to abort the cluster of `voter_index`, if it awaits the officer. The caller retries."""
    leader, cluster_id = (
        context.replica.leader_index,
        context.state.get_reserving_cluster(voter_index),
    )
    if context.state.is_grace_blocked and leader is not None and cluster_id is not None:
        context.runtime.send(leader, AmendmentBlocked(cluster_id))


class Supervisor:
    """Runs on every server and acts on the leader."""

    def __init__(
        self,
        context: NodeContext,
        election_clock: ElectionClock,
        companions: CompanionWatch,
        rosters: RosterCache,
    ) -> None:
        self._companions = companions
        self._context = context
        self._election_clock = election_clock
        self._clock = LiveClock(context)
        self._region_watch = RegionWatch(context)
        self._roster_check = RosterCheck(context, rosters)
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
        context.runtime.subscribe(AmendmentBlocked, self._handle_blocked_amendment)
        context.machine.subscribe_commits(self._handle_commit)

    def get_cluster_age_s(self, cluster_id: bytes) -> float:
        """Return the live time for which this process has seen `cluster_id` open."""
        now_s = self._clock.get_time_s()
        return now_s - self._first_seen_s.get(cluster_id, now_s)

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

    def _handle_blocked_amendment(self, _sender: int, message: AmendmentBlocked) -> None:
        context, state, cluster_id = self._context, self._context.state, message.cluster_id
        if (
            context.replica.is_leader
            and state.is_grace_blocked
            and cluster_id in state.open_clusters
            and cluster_id not in state.abort_requests
            and cluster_id not in self._submitted_s
        ):
            self._submit_entry(AbortRequested(cluster_id, context.runtime.server_index))

    def _handle_adoption_request(self, sender: int, request: AdoptionRequest) -> None:
        replica, state, cluster_id = self._context.replica, self._context.state, request.cluster_id
        if (
            not replica.is_leader
            or cluster_id in self._submitted_s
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
        replica, open_clusters = self._context.replica, self._context.state.open_clusters
        now_s = self._clock.get_time_s()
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
        is_past_close = self._election_clock.get_time_until_close_s() <= 0
        epoch_timeout_s = GRACE_CLUSTER_TIMEOUT_S if is_past_close else COORDINATOR_TIMEOUT_S
        if has_trustees := bool(self._context.manifest.trustees):
            epoch_timeout_s = STANDING_COORDINATOR_TIMEOUT_S
        for cluster_id, cluster in list(open_clusters.items()):
            if cluster_id in self._submitted_s:
                continue
            age_s = now_s - self._first_seen_s.setdefault(cluster_id, now_s)
            is_aborting = cluster_id in self._context.state.abort_requests
            is_overdue = age_s >= (cluster.epoch + 1) * (
                COORDINATOR_TIMEOUT_S if is_aborting else epoch_timeout_s
            )
            if cluster.coordinator in self._context.state.suspended_servers:
                is_overdue = age_s >= timing.DEVICE_TIMEOUT_S
            is_awaited = is_past_close and self._companions.is_abort_useful(cluster_id)
            timeout_s = GRACE_CLUSTER_TIMEOUT_S if is_awaited else CLUSTER_TIMEOUT_S
            if not (is_aborting or has_trustees) and (
                age_s >= timeout_s or self._roster_check.is_invented(cluster_id, age_s)
            ):
                self._submit_entry(AbortRequested(cluster_id, self._context.runtime.server_index))
            elif is_overdue or cluster.coordinator not in live_servers:
                successor = self._select_successor(cluster)
                self._submit_entry(ClusterReassigned(cluster_id, successor, cluster.epoch + 1))

    def _submit_entry(self, entry: AbortRequested | ClusterReassigned) -> None:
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
