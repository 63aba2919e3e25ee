"""Whether the members of a stalled cluster would find companions after an abort that exposes them.

Such an abort strands each member without companions, while the absent ones' return counts them all.
"""

from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.lobby.messages import CompanionsWaiting, OldCastSeated
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.node.timing import ARRIVAL_SPREAD_S, DEVICE_TIMEOUT_S, PEER_TIMEOUT_S

# An announcement lasts until the next root makes its first one.
ANNOUNCEMENT_LIFETIME_S = ARRIVAL_SPREAD_S + 2 * PEER_TIMEOUT_S


class CompanionWatch:
    """Announces the root's companions. A false announcement only selects the shorter timeouts."""

    def __init__(self, context: NodeContext, traffic: TrafficMeter) -> None:
        self._context = context
        self._traffic = traffic
        self._due_s = inf
        self._received_s = -inf
        self._old_cast_sent_s = self._old_cast_received_s = -inf
        context.runtime.subscribe(OldCastSeated, self._handle_old_cast)
        context.runtime.subscribe(CompanionsWaiting, self._handle_announcement)

    def is_abort_useful(self, cluster_id: bytes) -> bool:
        """Return whether to abort the stalled `cluster_id` before CLUSTER_TIMEOUT_S."""
        cluster = self._context.state.open_clusters.get(cluster_id)
        if cluster is None or (cluster.opening is not None and not cluster.reserved_voters):
            return True
        age_s = self._context.runtime.get_monotonic_s() - self._received_s
        return age_s < ANNOUNCEMENT_LIFETIME_S or self._traffic.is_heavy()

    def announce_if_due(self, now_s: float, is_abort_useful: bool, remaining_s: float) -> None:
        """Call it on every tick with whether this server's lobby calls for an abort.

        `remaining_s` is the time until the end of the grace.
        """
        context = self._context
        if not is_abort_useful:
            self._due_s = inf
        elif self._due_s == inf:
            # If the companions have just regained their network, so have the absent members.
            self._due_s = now_s + min(ARRIVAL_SPREAD_S, remaining_s - DEVICE_TIMEOUT_S)
        elif now_s >= self._due_s and context.replica.leader_index is not None:
            self._due_s = now_s + PEER_TIMEOUT_S
            receivers = {cluster.coordinator for cluster in context.state.open_clusters.values()}
            receivers.add(context.replica.leader_index)
            context.runtime.broadcast(sorted(receivers), CompanionsWaiting())

    def report_old_cast(self, root: int) -> None:
        """Tell `root` that a seated cast of this gateway cannot wait for absent members."""
        now_s = self._context.runtime.get_monotonic_s()
        if now_s - self._old_cast_sent_s >= PEER_TIMEOUT_S:
            self._old_cast_sent_s = now_s
            self._context.runtime.send(root, OldCastSeated())

    def has_old_cast(self, now_s: float) -> bool:
        """Return whether a gateway has recently reported such a cast to this server."""
        return now_s - self._old_cast_received_s < ANNOUNCEMENT_LIFETIME_S

    def _handle_old_cast(self, _sender: int, _message: OldCastSeated) -> None:
        self._old_cast_received_s = self._context.runtime.get_monotonic_s()

    def _handle_announcement(self, _sender: int, _message: CompanionsWaiting) -> None:
        self._received_s = self._context.runtime.get_monotonic_s()
