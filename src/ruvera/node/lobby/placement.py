"""Which servers host lobbies, coordinate clusters and hold evidence.

Every server derives this from the ledger and the leader's list of live servers. Servers that
disagree for a moment only cost time.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from itertools import chain, zip_longest
from statistics import mode

from ruvera.crypto.hashing import hash_fields
from ruvera.election.entries import ClusterOpened
from ruvera.election.limits import compute_attester_count
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.traffic import (
    RATE_WINDOW_S,
    ROOT_TICKET_RATE,
    ROSTER_SIZE,
    RateMeter,
    TrafficMeter,
)
from ruvera.node.timing import (
    HANDOVER_DELAY_S,
    ROOT_TURN_S,
    TICKET_REFRESH_INTERVAL_S,
)

# Rates are events a second. A region adds lobbies, so that none of them saturates its server.
CLUSTER_RATE_PER_LOBBY = 16
MIN_SERVERS_PER_LOBBY = 4
# In a smaller region, the leader's share of the clusters would overload the other servers.
MIN_REGION_SIZE_TO_EXEMPT_LEADER = 5
# The same holds for a surge's endorsers, if they are more than this share of their region.
MAX_EXEMPT_ENDORSER_SHARE = 0.25
# The CPU time of a cluster's gateways and coordinator, in units of one attester's. It includes
# their packets; see journal/decisions/ballot-cpu.md.
COORDINATION_COST = 9.0
SURGE_HOLDERS_PER_REGION = 2
# The nearest regions supply a cluster's holders only below this mean load.
MAX_NEAR_LOAD = 0.55
# Applied at each new cluster, so that a region's load reflects about the last 100.
LOAD_DECAY_FACTOR = 0.99
# A gateway that fills clusters alone and coordinates them forwards no frame, but its voters wait
# longer for a roster. It does so when that wait is short, or when its region is so busy that
# capacity matters more. See journal/decisions/local-clusters.md.
LOCAL_TICKET_RATE = 70.0
SURGE_LOCAL_TICKET_RATE = 19.0
SURGE_CLUSTER_RATE = 24.0
MIN_SURGE_REGION_SIZE = 8
LOCAL_EXIT_FACTOR = 0.65
# From this regional rate, the number of ledger entries matters more than the wait for a roster.
LARGE_ROSTER_CLUSTER_RATE = 20.0
LARGE_ROSTER_SIZE = 24
# A third of ROOT_TURN_S suffices for the tickets' refreshes and a roster.
MIN_GRACE_TURN_COUNT = 3
SHORT_GRACE_S = MIN_GRACE_TURN_COUNT * ROOT_TURN_S


class Placement:
    """Assigns roles to the live servers."""

    def __init__(self, context: NodeContext, clock: ElectionClock) -> None:
        self._clock = clock
        self._root = context.runtime.server_index
        self._context = context
        self._regions = [server.region for server in context.manifest.servers]
        self._own_region = self._regions[context.runtime.server_index]
        self.traffic = TrafficMeter(context)
        self._tickets = RateMeter(context.runtime, RATE_WINDOW_S / 2)
        self._was_local = self._was_surging = False
        self._region_loads = dict.fromkeys(self._regions, 0.0)
        self._attester_count = compute_attester_count(context.manifest)
        self._view: object = None
        self._workers: dict[int, list[int]] = {}
        context.machine.subscribe_openings(self._record_loads)

    @property
    def is_local(self) -> bool:
        """Whether this gateway fills its own clusters. That ends when its tickets stop."""
        return self._was_local and self._tickets.get_rate() > 0

    def select_lobby(self) -> int:
        """Record a new ticket of this gateway, update `is_local`, and return the ticket's lobby."""
        runtime, workers = self._context.runtime, self._get_workers(self._own_region)
        self._tickets.record_event()
        min_rate = SURGE_LOCAL_TICKET_RATE if self.is_surging() else LOCAL_TICKET_RATE
        min_rate *= LOCAL_EXIT_FACTOR if self.is_local else 1
        ticket_rate = self._tickets.get_rate()
        self._was_local = ticket_rate >= min_rate and runtime.server_index in workers
        if runtime.rng.random() < self._compute_root_share(ticket_rate):
            return self._root
        if self.is_local:
            return runtime.server_index
        lobby_count = 1 + int(self.traffic.get_regional_cluster_rate() / CLUSTER_RATE_PER_LOBBY)
        lobby_count = max(1, min(lobby_count, len(workers) // MIN_SERVERS_PER_LOBBY))
        return workers[self._context.runtime.rng.randrange(lobby_count) if lobby_count > 1 else 0]

    def get_root_lobby(self) -> int:
        """Return the lobby that slow lobbies hand their voters to."""
        self._refresh_workers()
        return self._root

    def get_turn(self) -> int:
        """Return the index of the root's turn. No single root may span a short grace."""
        turn_s, grace_s = ROOT_TURN_S, self._context.manifest.grace_s
        if grace_s < SHORT_GRACE_S and self._clock.get_time_until_close_s() <= 0:
            turn_s *= max(grace_s / SHORT_GRACE_S, 1 / MIN_GRACE_TURN_COUNT)
        return max(0, int(self._clock.get_time_s() // turn_s))

    def select_root(self, turn: int, servers: Iterable[int]) -> int:
        """Use rendezvous hashing, so that the failure of another server does not move the root."""
        leader = self._context.replica.leader_index
        return min(
            servers, key=lambda server: (server == leader, hash_fields("root-lobby", turn, server))
        )

    def get_handover_delay_s(self) -> float:
        """Return how long this server's lobby tries to fill a roster, unless it is the root."""
        if self.is_local:
            # A refresh goes to the root, which must not get a ticket that is still here.
            return TICKET_REFRESH_INTERVAL_S - HANDOVER_DELAY_S
        return HANDOVER_DELAY_S if self.traffic.is_heavy() else 0.0

    def get_roster_size(self) -> int:
        """Return the size of a roster while voters keep arriving."""
        is_large = self.traffic.get_regional_cluster_rate() >= LARGE_ROSTER_CLUSTER_RATE
        return LARGE_ROSTER_SIZE if is_large else ROSTER_SIZE

    def select_coordinator(self, gateways: list[int]) -> int:
        """Return the coordinator for members on `gateways`: a random one where most of them are."""
        own_index = self._context.runtime.server_index
        if self.is_local and 2 * gateways.count(own_index) > len(gateways):
            return own_index
        unreachable = self._context.liveness.unreachable_servers
        region = mode(self._regions[gateway] for gateway in gateways)
        workers = [item for item in self._get_workers(region) if item not in unreachable]
        return self._context.loads.select_server(workers or [own_index])

    def select_gateway(self) -> int:
        """Return a random server that takes roles: of this region, unless some are busy."""
        if self._context.loads.has_reports:
            return self.select_spare_server()
        return self._context.runtime.rng.choice(self._get_workers(self._own_region))

    def select_spare_server(self) -> int:
        """Return a server of any region that takes roles, and probably has spare CPU time."""
        self._refresh_workers()
        return self._context.loads.select_server(list(chain(*self._workers.values())))

    def select_nearest_servers(self, count: int, excluded: Collection[int]) -> list[int]:
        """Return up to `count` other live servers at random: of this region, then the nearest."""
        context = self._context
        avoided = {context.runtime.server_index, *excluded}
        unreachable = context.liveness.unreachable_servers
        servers = [item for item in self._get_workers(self._own_region) if item not in avoided]
        if len(servers) >= count and not unreachable:
            return context.loads.sample_servers(servers, count)
        return sorted(
            (server for server in context.replica.live_servers if server not in avoided),
            key=lambda server: (
                server in unreachable,
                self._regions[server] != self._own_region,
                self._regions[server] != context.connectivity.nearest_region,
                context.runtime.rng.random(),
            ),
        )[:count]

    def select_first_holders(self, count: int) -> list[int]:
        """Return up to `count` holders, besides this server, for a cluster that it opens.

        A large region without a surge has CPU time to spare, and so minimizes the delay: half of
        them are its own, and the others on the way to the leader or else in the nearest region.
        """
        context, own_index = self._context, self._context.runtime.server_index
        leader, region = context.replica.leader_index, context.connectivity.nearest_region
        if leader is not None and self._regions[leader] != self._own_region:
            region = self._regions[leader]
        if region is not None and not self.is_surging():
            avoided = {own_index, *context.liveness.unreachable_servers}
            remote, local = (
                [server for server in self._workers.get(item, ()) if server not in avoided]
                for item in (region, self._own_region)
            )
            is_large = min(len(remote), len(local)) >= max(count, MIN_SURGE_REGION_SIZE)
            if is_large and max(map(context.loads.get_mean_load, (remote, local))) < MAX_NEAR_LOAD:
                sample_servers = context.loads.sample_servers
                remote = sample_servers(remote, count - count // 2)
                return remote + sample_servers(local, count // 2)
        return self.select_holders(count, [own_index])

    def select_holders(self, count: int, excluded: Collection[int]) -> list[int]:
        """Return up to `count` random live servers, spread over the regions.

        The first holders also attest, so they are those with spare CPU time.
        """
        self._refresh_workers()
        is_measured = self._context.loads.has_reports
        list_candidates = (
            self._list_holders_by_load if is_measured else self._list_holders_by_region
        )
        liveness = self._context.liveness
        avoided = liveness.unreachable_servers | liveness.exempt_servers
        servers = [*list_candidates(count, excluded), *self._context.replica.live_servers]
        holders = [server for server in dict.fromkeys(servers) if server not in excluded]
        return sorted(holders, key=avoided.__contains__)[:count]

    def _list_holders_by_load(self, count: int, excluded: Collection[int]) -> list[int]:
        """Limit each region's share of the first holders, so that they span three regions."""
        servers = [item for item in chain(*self._workers.values()) if item not in excluded]
        sample = self._context.loads.sample_servers(servers, min(4 * count, len(servers)))
        counts, ranks = Counter([self._own_region]), {}
        for server in sample:
            ranks[server] = counts[self._regions[server]] // SURGE_HOLDERS_PER_REGION
            counts[self._regions[server]] += 1
        sample.sort(key=ranks.__getitem__)
        # With one other holder, only a remote one protects the evidence from a region's loss.
        remote = next((item for item in sample if self._regions[item] != self._own_region), None)
        return sample if remote is None else [remote, *sample]

    def _list_holders_by_region(self, count: int, excluded: Collection[int]) -> list[int]:
        """The other regions lead, in ascending order of their clusters. In a surge each has two."""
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
        samples = [[server for server in sample if server not in excluded] for sample in samples]
        first_count = SURGE_HOLDERS_PER_REGION if self.is_surging() else 1
        candidates = [server for sample in samples for server in sample[:first_count]]
        return candidates + [x for row in zip_longest(*samples) for x in row if x is not None]

    def is_exempt(self) -> bool:
        """Return whether this server takes no role, because it leads, endorses or has failed."""
        return self._context.runtime.server_index not in self._get_workers(self._own_region)

    def is_surging(self) -> bool:
        """Return whether this is a large region with over twice its share of the planned peak.

        Overload lowers the cluster rate too, so a surge does not end while the servers are busy.
        """
        self._was_surging = (self._was_surging and self._context.loads.is_busy) or (
            self.traffic.get_regional_cluster_rate() >= SURGE_CLUSTER_RATE
            and len(self._get_workers(self._own_region)) >= MIN_SURGE_REGION_SIZE
        )
        return self._was_surging

    def _compute_root_share(self, ticket_rate: float) -> float:
        """Return the share of this gateway's tickets, `ticket_rate` a second, that the root needs.

        The root's own region supplies as many as it can. A roster with many members in a region
        that fails might not even dissolve.
        """
        if not self.traffic.is_heavy():
            # The ledger does not show a sudden surge yet, which must not flood the root.
            server_count = max(len(self._context.replica.live_servers), 1)
            return ROOT_TICKET_RATE / max(ticket_rate * server_count, 1.0)
        region = self._regions[self._root]
        regional_rate = ROSTER_SIZE * self.traffic.get_regional_cluster_rate(region)
        if region == self._own_region:
            return ROOT_TICKET_RATE / max(regional_rate, 1.0)
        # `regional_rate` includes what the other regions send, which halves the effect.
        missing_rate = min(2 * ROOT_TICKET_RATE - regional_rate, ROOT_TICKET_RATE)
        return missing_rate / max(self.traffic.get_voter_rate(), 1.0)

    def _record_loads(self, openings: Sequence[ClusterOpened]) -> None:
        loads, regions = self._region_loads, self._regions
        for region in loads:
            loads[region] *= LOAD_DECAY_FACTOR ** len(openings)
        for entry in openings:
            loads[regions[entry.coordinator]] += COORDINATION_COST
            for attester in entry.holders[1 : self._attester_count]:
                loads[regions[attester]] += 1

    def _get_workers(self, region: int) -> list[int]:
        self._refresh_workers()
        return self._workers.get(region) or self._workers[min(self._workers)]

    def _refresh_workers(self) -> None:
        """Group the usable servers by region. A large one omits the leader and the endorsers."""
        replica = self._context.replica
        excluded = self._context.liveness.exempt_servers | self._context.state.suspended_servers
        turn = self.get_turn()
        endorsers = replica.surge_endorsers
        view = (turn, replica.live_servers, replica.leader_index, endorsers, excluded)
        if view == self._view:
            return
        self._view = view
        self._workers = {}
        usable_servers = [server for server in replica.live_servers if server not in excluded]
        for server in usable_servers or [self._context.runtime.server_index]:
            self._workers.setdefault(self._regions[server], []).append(server)
        for workers in self._workers.values():
            workers.sort(key=lambda server: server == replica.leader_index)
            is_large = len(workers) >= MIN_REGION_SIZE_TO_EXEMPT_LEADER
            if is_large and workers[-1] == replica.leader_index:
                workers.pop()
        self._root = root = self.select_root(turn, chain(*self._workers.values()))
        # The leader chooses the endorsers, so they must not move the root.
        for workers in self._workers.values():
            others = [server for server in workers if server == root or server not in endorsers]
            if len(others) >= (1 - MAX_EXEMPT_ENDORSER_SHARE) * len(workers):
                workers[:] = others
        # As its region's first lobby, the root has clustermates for the voters that it is handed.
        self._workers[self._regions[root]].sort(key=lambda server: server != root)
