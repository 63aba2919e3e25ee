"""Proves to the ledger that a slow cluster is real, so that its abort counts every exposure.

A voter's second device knows nothing of the first one's sums, so only the ledger can count them.
"""

from ruvera.consensus.submissions import CENSORSHIP_AGE_S
from ruvera.election.entries import encode_entry
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.lifecycle.aborts import MIN_ABORT_AGE_S
from ruvera.runtime import call_periodically

# After two scans, there is still time to depose a leader that ignores the entry until the abort.
SCAN_INTERVAL_S = (MIN_ABORT_AGE_S - CENSORSHIP_AGE_S) / 2.5


class RosterRecorder:
    """Submits the cached roster of a cluster that is open in two scans, if the ledger needs it."""

    def __init__(self, context: NodeContext, rosters: RosterCache) -> None:
        self._context = context
        self._rosters = rosters
        self._scanned_ids: list[bytes] = []

    def start(self) -> None:
        """Start the scans."""
        call_periodically(self._context.runtime, SCAN_INTERVAL_S, self._submit_rosters)

    def _submit_rosters(self) -> None:
        state, replica = self._context.state, self._context.replica
        for cluster_id in self._scanned_ids if replica.is_live else ():
            if state.needs_roster(cluster_id) and (entry := self._rosters.build_entry(cluster_id)):
                replica.submit(encode_entry(entry))
        self._scanned_ids = [key for key in state.open_clusters if key in self._rosters]
