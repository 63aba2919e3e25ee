"""The clusters of each voter that a leader has taken from their first coordinators."""

from collections import defaultdict

from ruvera.election.entries import AbortRequested, ClusterOpened, ClusterReassigned, Entry, Verdict
from ruvera.ledger.failed_reservations import MAX_FAILURE_COUNT
from ruvera.node.context import NodeContext


class TakeoverLog:
    """Detects a leader that fails only a chosen voter's clusters.

    See journal/decisions/replayed-joins.md.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # The first coordinator of each taken cluster, by leader and voter.
        self._coordinators = defaultdict[tuple[int, int], dict[bytes, int]](dict)
        context.machine.subscribe(self._handle_entry, ClusterReassigned, AbortRequested)

    def record_takeover(self, opening: ClusterOpened) -> None:
        """Record that the leader has reassigned, preempted or aborted the cluster of `opening`."""
        state = self._context.state
        # A server that replays the ledger would suspect the leader later than the others, alone.
        for voter in opening.voter_indexes if self._context.replica.is_ready else ():
            if voter < state.amendments.index_count:
                self._coordinators[state.leader, voter][opening.cluster_id] = opening.coordinator

    def check_leader(self) -> str | None:
        """Return the reason to suspect the leader, if any. Each takeover supports at most one."""
        state, reason = self._context.state, None
        fault_limit = state.manifest.fault_limit
        for (leader, voter), coordinators in list(self._coordinators.items()):
            if state.get_receipt_index(voter) is not None:
                del self._coordinators[leader, voter]
            elif (
                leader == state.leader
                and len(coordinators) > MAX_FAILURE_COUNT * fault_limit
                # A malicious coordinator can make an honest leader replace it.
                and len(set(coordinators.values())) > fault_limit > 0
            ):
                del self._coordinators[leader, voter]
                reason = f"it took over {len(coordinators)} clusters of voter {voter}"
        return reason

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if not isinstance(entry, ClusterReassigned | AbortRequested) or not verdict.is_accepted:
            return
        # A snapshot's entries are replayed on its final state, in which the cluster may have ended.
        cluster = self._context.state.open_clusters.get(entry.cluster_id)
        opening = cluster.opening if cluster else None
        if opening is not None and (
            isinstance(entry, ClusterReassigned) or entry.requester != opening.coordinator
        ):
            self.record_takeover(opening)
