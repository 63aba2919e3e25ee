"""The recent traffic, which every server reads from its ledger."""

from collections import deque
from collections.abc import Sequence

from ruvera.election.entries import ClusterOpened
from ruvera.node.context import NodeContext
from ruvera.node.timing import HANDOVER_DELAY_S, PEER_TIMEOUT_S
from ruvera.runtime import Runtime

# Sizes that are divisible by 4 need the smallest share of confirmations.
ROSTER_SIZE = 20
RATE_WINDOW_S = 4 * PEER_TIMEOUT_S
MAX_EVENT_COUNT = 4096
# At this rate the root fills two rosters within HANDOVER_DELAY_S.
ROOT_TICKET_RATE = 2 * ROSTER_SIZE / HANDOVER_DELAY_S


class RateMeter:
    """Counts the events of a sliding window."""

    def __init__(self, runtime: Runtime, window_s: float = RATE_WINDOW_S) -> None:
        self._runtime = runtime
        self._window_s = window_s
        self._times_s: deque[float] = deque(maxlen=MAX_EVENT_COUNT)

    def record_event(self, time_s: float | None = None) -> None:
        """Record an event at the monotonic `time_s`, by default now."""
        self._times_s.append(self._runtime.get_monotonic_s() if time_s is None else time_s)

    def get_rate(self) -> float:
        """Return the events a second."""
        oldest_s = self._runtime.get_monotonic_s() - self._window_s
        while self._times_s and self._times_s[0] < oldest_s:
            self._times_s.popleft()
        return len(self._times_s) / self._window_s


class TrafficMeter:
    """Follows the clusters that open, in all regions and in each one."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._clusters = RateMeter(context.runtime)
        self._regional_clusters = {
            server.region: RateMeter(context.runtime) for server in context.manifest.servers
        }
        context.machine.subscribe_openings(self._record_openings)

    def get_voter_rate(self) -> float:
        """Return about how many voters a second all lobbies seat."""
        return ROSTER_SIZE * self._clusters.get_rate()

    def get_regional_cluster_rate(self, region: int | None = None) -> float:
        """Return the clusters a second that `region` opens, by default this server's."""
        if region is None:
            region = self._context.manifest.servers[self._context.runtime.server_index].region
        return self._regional_clusters[region].get_rate()

    def is_heavy(self) -> bool:
        """Return whether more voters arrive than the root lobby needs."""
        return self.get_voter_rate() >= ROOT_TICKET_RATE

    def _record_openings(self, openings: Sequence[ClusterOpened]) -> None:
        context = self._context
        if context.replica.is_ready:
            servers, now_s = context.manifest.servers, context.runtime.get_monotonic_s()
            for entry in openings:
                self._clusters.record_event(now_s)
                self._regional_clusters[servers[entry.coordinator].region].record_event(now_s)
