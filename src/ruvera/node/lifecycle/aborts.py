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
        if not state.open_clusters:
            self._start_times_s = {}
            return
        # The clusters that one call sees first share their times, since a surge has hundreds.
        new_times_s: dict[int | None, float] = {}
        get_times_s = self._start_times_s.get
        self._start_times_s = {key: get_times_s(key, new_times_s) for key in state.open_clusters}
        ages_s: dict[int, float] = {}
        for key, start_times_s in {id(x): x for x in self._start_times_s.values()}.items():
            # One of f + 1 leaders is honest, and commits a subtotal that the others withheld.
            if len(start_times_s) <= context.manifest.fault_limit:
                start_times_s.setdefault(context.replica.leader_index, now_s)
            # Nearly every cluster ends sooner, and so costs no digest.
            if now_s - min(start_times_s.values()) >= MIN_ABORT_AGE_S / 2:
                ages_s[key] = now_s - max(start_times_s.values())
        for cluster_id, start_times_s in self._start_times_s.items() if ages_s else ():
            if (age_s := ages_s.get(id(start_times_s))) is not None:
                yield StatementDraft(ClusterAborted(cluster_id), age_s >= MIN_ABORT_AGE_S)
