"""The clusters whose members may still return to the root lobby."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from heapq import nlargest
from math import inf
from typing import NamedTuple

from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    Entry,
    GraceStarted,
    Verdict,
)
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.aborts import MIN_ABORT_AGE_S
from ruvera.node.lobby.fault_watch import FaultWatch
from ruvera.node.lobby.messages import Ticket
from ruvera.node.lobby.rule import ROSTER_SIZE
from ruvera.node.lobby.seating import WaitingVoter
from ruvera.node.timing import (
    ARRIVAL_SPREAD_S,
    DEVICE_TIMEOUT_S,
    PEER_TIMEOUT_S,
    PROBE_DELAY_S,
    QUIET_PERIOD_S,
    ROOT_TURN_S,
    ROSTER_TIMEOUT_S,
    ROUND_TIMEOUT_S,
)


class _Cluster(NamedTuple):
    time_s: float
    voter_count: int


@dataclass(slots=True)
class Seat:
    """A voter in a roster whose ClusterOpened is not committed.

    `later_ticket` is the last one that arrived meanwhile from another gateway, as after a failover.
    """

    voter: WaitingVoter
    seated_s: float
    coordinator: int
    nonce: bytes
    later_ticket: Ticket | None = None


class ClusterWatch:
    """Follows this lobby's rosters and all open clusters, and calls `on_failure` if one fails.

    Every server follows the clusters, because it may host the next root.
    """

    def __init__(
        self, context: NodeContext, faults: FaultWatch, on_failure: Callable[[], None]
    ) -> None:
        self._context = context
        self._faults = faults
        self._on_failure = on_failure
        self._seats: dict[int, Seat] = {}
        # A voter can invent a cluster, but neither its reservations nor a server fault. Only the
        # clusters with one of these are recorded, with the time from which they count as stalled.
        self._open: dict[bytes, _Cluster] = {}
        self._adoption_times_s: dict[bytes, float] = {}
        # Adopted before their opening. A leader that does this is deposed only if rosters continue.
        self._preempted_clusters: set[bytes] = set()
        # Clusters that have ended, with the time until which they still count as stalled.
        self._ended: list[_Cluster] = []
        self._last_open_s = self._last_deferral_s = -inf
        # The clusters that were aborted in the grace with a report.
        self.reported_abort_count = 0
        self.last_lost_roster_s = -inf
        self._was_ready = False
        self._loss_times_s: dict[int, float] = {}  # by coordinator
        context.machine.subscribe(self._handle_entry)

    def find_seat(self, voter_index: int) -> Seat | None:
        """Return the seat of `voter_index` in a roster of this lobby that is about to open."""
        seat = self._seats.get(voter_index)
        return seat if seat and seat.coordinator in self._context.replica.live_servers else None

    def record_roster(self, voters: Iterable[WaitingVoter], coordinator: int, nonce: bytes) -> None:
        """Record that this lobby has sent a roster to `coordinator`."""
        self._last_open_s = now_s = self._context.runtime.get_monotonic_s()
        for voter in voters:
            self._seats[voter.ticket.voter_index] = Seat(voter, now_s, coordinator, nonce)

    def remove_roster(self, coordinator: int, nonce: bytes) -> list[Seat]:
        """Remove and return the seats of the roster that `coordinator` has cancelled."""
        seats = [
            self._seats.pop(voter_index)
            for voter_index, seat in list(self._seats.items())
            if (seat.coordinator, seat.nonce) == (coordinator, nonce)
        ]
        if seats:
            self._record_lost_roster(coordinator, self._context.runtime.get_monotonic_s())
        return seats

    def list_failing_coordinators(self) -> list[int]:
        """Return the last f other servers that have recently not opened a roster of this lobby.

        The ledger has no trace of such a roster, so it would suspend none of them.
        """
        runtime, times_s = self._context.runtime, self._loss_times_s
        oldest_s = runtime.get_monotonic_s() - ROOT_TURN_S
        servers = [
            server
            for server, time_s in times_s.items()
            if time_s > oldest_s and server != runtime.server_index
        ]
        return nlargest(self._context.manifest.fault_limit, servers, key=times_s.__getitem__)

    def _record_lost_roster(self, coordinator: int, now_s: float) -> None:
        self.last_lost_roster_s = now_s
        self._loss_times_s[coordinator] = now_s

    def is_cluster_open(self, now_s: float) -> bool:
        """Return whether a cluster is open, or has ended too recently for a member to return."""
        return now_s - self._last_open_s < PEER_TIMEOUT_S

    def count_stalled_voters(self, now_s: float) -> int:
        """Return how many voters may return exposed, from a stalled or recently ended cluster."""
        stalled = [item for item in self._open.values() if now_s >= item.time_s]
        return sum(cluster.voter_count for cluster in (*stalled, *self._ended))

    def needs_companions(self, now_s: float) -> bool:
        """Return whether a cluster whose abort was deferred is open, or has just ended."""
        return now_s - self._last_deferral_s < ARRIVAL_SPREAD_S

    def list_stalled_openings(self, now_s: float) -> list[ClusterOpened]:
        """Return the entry of each stalled cluster, except the adopted ones."""
        clusters = self._context.state.open_clusters
        return [
            cluster.opening
            for cluster_id, item in self._open.items()
            if now_s >= item.time_s and (cluster := clusters.get(cluster_id)) and cluster.opening
        ]

    def check_timers(self, now_s: float) -> None:
        """Probe the coordinator of a late roster, and give up a lost one. Call it on every tick."""
        if not self._was_ready:
            self._backdate_replayed_clusters(now_s)
        self._was_ready = self._context.replica.is_ready
        for cluster_id, adopted_s in list(self._adoption_times_s.items()):
            if cluster_id not in self._context.state.open_clusters:
                del self._adoption_times_s[cluster_id]
                self._preempted_clusters.discard(cluster_id)
            elif adopted_s < self._faults.last_fault_s + QUIET_PERIOD_S:
                # A roster that reached only some members before a fault may not even dissolve.
                self._open[cluster_id] = _Cluster(adopted_s, ROSTER_SIZE)
        if self._seats or self._open:
            self._last_open_s = now_s
        if any(
            now_s - item.time_s >= MIN_ABORT_AGE_S - ARRIVAL_SPREAD_S
            and (self.needs_companions(now_s) or key not in self._context.state.abort_requests)
            for key, item in self._open.items()
            if key not in self._preempted_clusters
        ):
            self._last_deferral_s = now_s
        for cluster_id in self._open.keys() - self._context.state.open_clusters.keys():
            self._end_cluster(cluster_id, is_exposed=False)
        self._ended = [item for item in self._ended if now_s < item.time_s]
        for voter_index, seat in list(self._seats.items()):
            if now_s - seat.seated_s >= ROSTER_TIMEOUT_S or not self.find_seat(voter_index):
                del self._seats[voter_index]
                self._record_lost_roster(seat.coordinator, now_s)
                self._on_failure()
            elif now_s - seat.seated_s >= PROBE_DELAY_S:
                self._context.liveness.probe_server(seat.coordinator)

    def _backdate_replayed_clusters(self, now_s: float) -> None:
        """Count each open cluster as deferred, since a new process does not know its age."""
        time_s = now_s - MIN_ABORT_AGE_S
        self._open = {key: item._replace(time_s=time_s) for key, item in self._open.items()}
        self._adoption_times_s = dict.fromkeys(self._adoption_times_s, time_s)
        if self._open:
            self._last_deferral_s = now_s

    def _end_cluster(self, cluster_id: bytes, is_exposed: bool) -> None:
        """Keep counting the cluster until its exposed members have returned.

        If a server fault stalled it, its companions stay for the next clusters, which may fail too.
        """
        stalled_s, voter_count = self._open.pop(cluster_id)
        now_s, fault_s = self._context.runtime.get_monotonic_s(), self._faults.last_departure_s
        until_s = now_s + ARRIVAL_SPREAD_S if is_exposed else now_s
        if stalled_s <= min(now_s, fault_s + DEVICE_TIMEOUT_S):
            until_s = max(until_s, fault_s + ROUND_TIMEOUT_S)
        if until_s > now_s:
            self._ended.append(_Cluster(until_s, voter_count))

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ClusterOpened):
            for voter_index in entry.voter_indexes if self._seats else ():
                seat = self._seats.pop(voter_index, None)
                if seat and seat.coordinator == entry.coordinator and not verdict.is_accepted:
                    self._loss_times_s[seat.coordinator] = self._context.runtime.get_monotonic_s()
            if entry.cluster_id in self._adoption_times_s:
                self._preempted_clusters.add(entry.cluster_id)
            voter_count = len(entry.voter_indexes) - len(verdict.unreserved_voters)
            if verdict.is_accepted and voter_count:
                now_s = self._context.runtime.get_monotonic_s()
                self._open[entry.cluster_id] = _Cluster(now_s + ARRIVAL_SPREAD_S, voter_count)
        elif isinstance(entry, ClusterReassigned) and verdict.is_accepted and entry.epoch == 1:
            if entry.cluster_id not in self._open:
                self._adoption_times_s[entry.cluster_id] = self._context.runtime.get_monotonic_s()
        elif isinstance(entry, ClusterAborted) and verdict.is_accepted:
            if entry.cluster_id in self._open:
                self._end_cluster(entry.cluster_id, is_exposed=not verdict.is_dissolved)
                self._on_failure()
            is_grace = self._context.state.grace_started_index is not None
            self.reported_abort_count += bool(is_grace and entry.reported_voters)
        elif isinstance(entry, GraceStarted) and verdict.is_accepted:
            # An extension repeats the grace, and a snapshot replays the aborts before it.
            self.reported_abort_count = 0
