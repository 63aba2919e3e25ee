"""The recent traffic, which every server reads from its ledger."""

from collections import deque
from math import inf

from ruvera.election.entries import ClusterOpened, Entry, Verdict
from ruvera.node.context import NodeContext
from ruvera.node.lobby.seating import USUAL_ROSTER_SIZE
from ruvera.node.timing import (
    ARRIVAL_SPREAD_S,
    HANDOVER_DELAY_S,
    PEER_TIMEOUT_S,
    SMALL_ROSTER_WAIT_S,
)
from ruvera.runtime import Runtime

RATE_WINDOW_S = 4 * PEER_TIMEOUT_S
MAX_EVENT_COUNT = 4096
# Traffic is steady once clusters have opened for this long, without a gap of this length.
STEADY_DURATION_S = SMALL_ROSTER_WAIT_S / 2
# In steady traffic, a full roster's median wait is half of the time since the last cluster.
MAX_BURST_WAIT_SHARE = 1 / 8


class RateMeter:
    """Counts the events of a sliding window."""

    def __init__(self, runtime: Runtime, window_s: float = RATE_WINDOW_S) -> None:
        self._runtime = runtime
        self._window_s = window_s
        self._times_s: deque[float] = deque(maxlen=MAX_EVENT_COUNT)

    def record_event(self) -> None:
        """Record an event at the current time."""
        self._times_s.append(self._runtime.get_monotonic_s())

    def get_rate(self) -> float:
        """Return the events a second."""
        oldest_s = self._runtime.get_monotonic_s() - self._window_s
        while self._times_s and self._times_s[0] < oldest_s:
            self._times_s.popleft()
        return len(self._times_s) / self._window_s


class TrafficMeter:
    """Follows the clusters that open, in all regions and in this server's."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._clusters = RateMeter(context.runtime)
        self._regional_clusters = RateMeter(context.runtime)
        self._first_opening_s = self._last_opening_s = self._burst_end_s = -inf
        context.machine.subscribe(self._handle_entry)

    def get_voter_rate(self) -> float:
        """Return about how many voters a second all lobbies seat."""
        return USUAL_ROSTER_SIZE * self._clusters.get_rate()

    def get_regional_cluster_rate(self) -> float:
        """Return the clusters a second that this server's region opens."""
        return self._regional_clusters.get_rate()

    def is_heavy(self) -> bool:
        """Return whether the busier regions fill rosters by themselves within HANDOVER_DELAY_S."""
        return self.get_voter_rate() * HANDOVER_DELAY_S >= 2 * USUAL_ROSTER_SIZE

    def detect_burst(self, median_wait_s: float) -> None:
        """Suspend steady traffic if a lobby has filled a roster with a short `median_wait_s`."""
        now_s = self._context.runtime.get_monotonic_s()
        gap_s = now_s - self._last_opening_s
        if gap_s >= PEER_TIMEOUT_S and median_wait_s < MAX_BURST_WAIT_SHARE * gap_s:
            self._burst_end_s = now_s + 2 * ARRIVAL_SPREAD_S

    def is_steady(self) -> bool:
        """Return whether further voters can be expected, as they cannot at the end of a burst."""
        now_s = self._context.runtime.get_monotonic_s()
        if now_s < self._burst_end_s:
            return False
        gap_s = now_s - self._last_opening_s
        return gap_s < STEADY_DURATION_S <= self._last_opening_s - self._first_opening_s

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        context = self._context
        if isinstance(entry, ClusterOpened) and verdict.is_accepted and context.replica.is_ready:
            now_s, servers = context.runtime.get_monotonic_s(), context.manifest.servers
            if now_s - self._last_opening_s >= STEADY_DURATION_S:
                self._first_opening_s = now_s
            self._last_opening_s = now_s
            self._clusters.record_event()
            if servers[entry.coordinator].region == servers[context.runtime.server_index].region:
                self._regional_clusters.record_event()
