"""This server's consent to the abort of a cluster that has no dissolve proof."""

from collections.abc import Iterator

from ruvera.election.entries import ClusterAborted
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange
from ruvera.node.live_clock import LiveClock

# Enough to finish a cluster, and then to depose a leader that ignores its subtotal.
MIN_ABORT_AGE_S = timing.ROUND_TIMEOUT_S / 3


class AbortConsent:
    """Endorses an abort once the cluster has had the time to commit. Its members can deposit."""

    def __init__(self, context: NodeContext, exchange: StatementExchange) -> None:
        self._context = context
        self._clock = LiveClock(context)
        # When each open cluster was first seen under each of its first f + 1 leaders.
        self._start_times_s: dict[bytes, dict[int | None, float]] = {}
        exchange.add_source(self._list_drafts)

    def _list_drafts(self) -> Iterator[StatementDraft]:
        context, state, now_s = self._context, self._context.state, self._clock.get_time_s()
        self._start_times_s = {key: self._start_times_s.get(key, {}) for key in state.open_clusters}
        for cluster_id, start_times_s in self._start_times_s.items():
            # One of f + 1 leaders is honest, and commits a subtotal that the others withheld.
            if len(start_times_s) <= context.manifest.fault_limit:
                start_times_s.setdefault(context.replica.leader_index, now_s)
            age_s = now_s - max(start_times_s.values())
            # Nearly every cluster ends sooner, and so costs no digest.
            if now_s - min(start_times_s.values()) >= MIN_ABORT_AGE_S / 2:
                yield StatementDraft(ClusterAborted(cluster_id), age_s >= MIN_ABORT_AGE_S)
