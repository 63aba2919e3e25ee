"""Which servers host lobbies, coordinate clusters and hold evidence.

Every server derives this from the ledger and the leader's list of live servers. Servers that
disagree for a moment only cost time.
"""

from collections import deque
from collections.abc import Collection
from itertools import zip_longest

from ruvera.election.entries import ClusterOpened, Entry, Verdict
from ruvera.election.limits import compute_attester_count
from ruvera.node.context import NodeContext

RATE_WINDOW_S = 4.0
# A region adds a lobby for about every 400 tickets a second, so that no lobby host becomes hot.
CLUSTERS_PER_LOBBY_PER_S = 16
MIN_SERVERS_PER_LOBBY = 4
# In a smaller region, the leader's share of the clusters would overload the other servers.
MIN_REGION_SIZE_TO_EXEMPT_LEADER = 5
# The CPU time of a cluster's gateways and coordinator, in units of one attester's.
COORDINATION_COST = 5.0
# Applied at each new cluster, so that a region's load reflects about the last 100.
LOAD_DECAY_FACTOR = 0.99
# A gateway that fills clusters alone and coordinates them forwards no frame, but its voters wait
# longer for a roster. It does so when that wait is short, or when its region is so busy that
# capacity matters more. See journal/local-clusters.md.
LOCAL_TICKETS_PER_S = 70.0
SURGE_LOCAL_TICKETS_PER_S = 19.0
SURGE_CLUSTERS_PER_S = 24.0
MIN_SURGE_REGION_SIZE = 8
# In a smaller region, local clusters save too little CPU time to justify the wait.
MIN_LOCAL_REGION_SIZE = 3
LOCAL_EXIT_FACTOR = 0.65
TICKET_WINDOW_S = 2.0


class Placement:
    """Assigns roles to the live servers."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._regions = [server.region for server in context.manifest.servers]
        self._own_region = self._regions[context.runtime.server_index]
        self._active_region = self._regions[0]
        self._opening_times_s: deque[float] = deque(maxlen=4096)
        self._ticket_times_s: deque[float] = deque(maxlen=4096)
        self._was_local = False
        self._region_loads = dict.fromkeys(self._regions, 0.0)
        self._attester_count = compute_attester_count(context.manifest)
        self._view: tuple[tuple[int, ...], int | None] | None = None
        self._workers: dict[int, list[int]] = {}
        context.machine.subscribe(self._handle_entry)

    @property
    def is_local(self) -> bool:
        """Whether this gateway fills its own clusters. That ends when its tickets stop."""
        return self._was_local and self._compute_rate(self._ticket_times_s, TICKET_WINDOW_S) > 0

    def select_lobby(self) -> int:
        """Record a new ticket of this gateway, update `is_local`, and return the ticket's lobby."""
        runtime, workers = self._context.runtime, self._get_workers(self._own_region)
        self._ticket_times_s.append(runtime.get_monotonic_s())
        min_rate = SURGE_LOCAL_TICKETS_PER_S if self.is_surging() else LOCAL_TICKETS_PER_S
        min_rate *= LOCAL_EXIT_FACTOR if self.is_local else 1
        ticket_rate = self._compute_rate(self._ticket_times_s, TICKET_WINDOW_S)
        may_be_local = len(workers) >= MIN_LOCAL_REGION_SIZE and not self.is_exempt()
        self._was_local = may_be_local and ticket_rate >= min_rate
        if self.is_local:
            return runtime.server_index
        lobby_count = 1 + int(self.get_cluster_rate() / CLUSTERS_PER_LOBBY_PER_S)
        lobby_count = max(1, min(lobby_count, len(workers) // MIN_SERVERS_PER_LOBBY))
        return workers[self._context.runtime.rng.randrange(lobby_count) if lobby_count > 1 else 0]

    def get_root_lobby(self) -> int:
        """Return the lobby that slow lobbies merge into, in the most recently active region."""
        return self._get_workers(self._active_region)[0]

    def list_root_candidates(self) -> list[int]:
        """Return the servers that can host the root lobby, now or after one more failure."""
        self._refresh_workers()
        return [server for workers in self._workers.values() for server in workers[:2]]

    def select_coordinator(self, gateways: list[int]) -> int:
        """Return the coordinator for members on `gateways`: a random one unless they are local."""
        own_index = self._context.runtime.server_index
        if self.is_local and 2 * gateways.count(own_index) > len(gateways):
            return own_index
        return self._context.runtime.rng.choice(self._get_workers(self._own_region))

    def select_holders(self, count: int, excluded: Collection[int]) -> list[int]:
        """Return up to `count` random live servers, spread over the regions.

        The first holders also attest, so the other regions lead, in ascending order of load.
        """
        self._refresh_workers()
        rng = self._context.runtime.rng
        regions = sorted(
            self._workers,
            key=lambda region: (
                region == self._own_region,
                self._region_loads[region] / len(self._workers[region]),
                rng.random(),
            ),
        )
        samples = [
            rng.sample(workers, min(len(workers), count + len(excluded)))
            for workers in map(self._workers.__getitem__, regions)
        ]
        candidates = [server for row in zip_longest(*samples) for server in row]
        candidates.append(self._context.replica.leader_index)
        return [
            server
            for server in dict.fromkeys(candidates)
            if server is not None and server not in excluded
        ][:count]

    def get_cluster_rate(self) -> float:
        """Return the clusters a second that this region has recently opened."""
        return self._compute_rate(self._opening_times_s, RATE_WINDOW_S)

    def is_exempt(self) -> bool:
        """Return whether this server takes no role, because it leads or is not live."""
        return self._context.runtime.server_index not in self._get_workers(self._own_region)

    def is_surging(self) -> bool:
        """Return whether this is a large region with over twice its share of the planned peak."""
        is_large = len(self._get_workers(self._own_region)) >= MIN_SURGE_REGION_SIZE
        return is_large and self.get_cluster_rate() >= SURGE_CLUSTERS_PER_S

    def _compute_rate(self, times_s: deque[float], window_s: float) -> float:
        oldest_s = self._context.runtime.get_monotonic_s() - window_s
        while times_s and times_s[0] < oldest_s:
            times_s.popleft()
        return len(times_s) / window_s

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ClusterOpened) and verdict.is_accepted:
            self._active_region = self._regions[entry.coordinator]
            self._record_load(entry)
            if self._active_region == self._own_region and self._context.replica.is_ready:
                self._opening_times_s.append(self._context.runtime.get_monotonic_s())

    def _record_load(self, entry: ClusterOpened) -> None:
        loads = self._region_loads
        for region in loads:
            loads[region] *= LOAD_DECAY_FACTOR
        loads[self._regions[entry.coordinator]] += COORDINATION_COST
        for attester in entry.holders[1 : self._attester_count]:
            loads[self._regions[attester]] += 1

    def _get_workers(self, region: int) -> list[int]:
        self._refresh_workers()
        return self._workers.get(region) or self._workers[min(self._workers)]

    def _refresh_workers(self) -> None:
        """Group the live servers by region. The leader is last, or omitted in a large region."""
        replica = self._context.replica
        view = (replica.live_servers, replica.leader_index)
        if view == self._view:
            return
        self._view = view
        self._workers = {}
        for server in replica.live_servers or (self._context.runtime.server_index,):
            self._workers.setdefault(self._regions[server], []).append(server)
        for workers in self._workers.values():
            workers.sort(key=lambda server: server == replica.leader_index)
            is_large = len(workers) >= MIN_REGION_SIZE_TO_EXEMPT_LEADER
            if is_large and workers[-1] == replica.leader_index:
                workers.pop()
