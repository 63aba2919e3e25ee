"""The leader's search for invented clusters, whose voters would stay reserved for minutes."""

from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.timing import DEVICE_TIMEOUT_S

# Nearly every cluster ends sooner, and so costs no request.
MIN_AGE_S = DEVICE_TIMEOUT_S
# Spans four requests to every live server.
REQUEST_TIMEOUT_S = DEVICE_TIMEOUT_S


class RosterCheck:
    """Requires a roster with a signed join of each voter whom a stalled cluster reserves."""

    def __init__(self, context: NodeContext, rosters: RosterCache) -> None:
        self._context = context
        self._rosters = rosters
        self._request_ages_s: dict[bytes, float] = {}
        # An earlier cluster may have lost its roster in a restart of every server.
        self._first_index: int | None = None
        context.machine.subscribe_commits(self._handle_commit)

    def is_invented(self, cluster_id: bytes, age_s: float) -> bool:
        """Return whether the roster stays missing although the first coordinator is live.

        Call it on every tick, with the live time for which `cluster_id` has been open.
        """
        cluster = self._context.state.open_clusters[cluster_id]
        if (
            age_s < MIN_AGE_S
            or cluster.opening is None
            or self._first_index is None
            or (cluster.opened_index or 0) < self._first_index
            or cluster.opening.coordinator not in self._context.replica.live_servers
            or self._rosters.has_joins(cluster_id, cluster.opening.voter_indexes)
        ):
            self._request_ages_s.pop(cluster_id, None)
            return False
        return age_s - self._request_ages_s.setdefault(cluster_id, age_s) >= REQUEST_TIMEOUT_S

    def _handle_commit(self) -> None:
        state = self._context.state
        if self._first_index is None and self._context.replica.is_ready:
            self._first_index = state.size
        for cluster_id in [key for key in self._request_ages_s if key not in state.open_clusters]:
            del self._request_ages_s[cluster_id]
