"""This server's consent to the abort of a cluster that has no dissolve proof."""

from collections.abc import Iterator

from ruvera.election.entries import ClusterAborted, Entry, Rejection, Verdict
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.statements import Proposal, StatementExchange
from ruvera.node.live_clock import LiveClock

# Enough to finish a cluster, and then to depose a leader that ignores its subtotal.
MIN_ABORT_AGE_S = 20.0
# After the grace, a cluster of this age is aborted even if no server requests it.
CLOSING_ABORT_AGE_S = 3 * MIN_ABORT_AGE_S


class AbortConsent:
    """Treats an abort that the ledger rejected for lack of statements as a request for them."""

    def __init__(self, context: NodeContext, exchange: StatementExchange) -> None:
        self._context = context
        self._clock = LiveClock(context)
        self._requests: dict[bytes, ClusterAborted] = {}
        # When each open cluster was first seen under each of its first f + 1 leaders.
        self._start_times_s: dict[bytes, dict[int | None, float]] = {}
        exchange.add_source(self._list_proposals)
        context.machine.subscribe(self._handle_entry)

    def _list_proposals(self) -> Iterator[Proposal]:
        context, state, now_s = self._context, self._context.state, self._clock.get_time_s()
        self._start_times_s = {key: self._start_times_s.get(key, {}) for key in state.open_clusters}
        for cluster_id in self._requests.keys() - state.open_clusters.keys():
            del self._requests[cluster_id]
        for cluster_id, start_times_s in self._start_times_s.items():
            # One of f + 1 leaders is honest, and commits a subtotal that the others withheld.
            if len(start_times_s) <= context.manifest.fault_limit:
                start_times_s.setdefault(context.replica.leader_index, now_s)
            age_s = now_s - max(start_times_s.values())
            if request := self._requests.get(cluster_id):
                yield Proposal(request, age_s >= MIN_ABORT_AGE_S)
            elif state.grace_ended_index is not None:
                entry = ClusterAborted(cluster_id, None, (), ())
                yield Proposal(entry, age_s >= CLOSING_ABORT_AGE_S)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ClusterAborted) and verdict.rejection == Rejection.NO_QUORUM:
            cluster_id = entry.cluster_id
            request = ClusterAborted(cluster_id, None, entry.absent_voters, entry.reported_voters)
            self._requests.setdefault(cluster_id, request)
