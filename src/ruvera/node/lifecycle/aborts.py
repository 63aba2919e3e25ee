"""This server's consent to the abort of a cluster that has no dissolve proof."""

from collections.abc import Iterator

from ruvera.election.entries import AbortRequested, ClusterAborted
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.evidence.store import EvidenceStore
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange
from ruvera.node.live_clock import LiveClock

# Enough to finish a cluster, and then to depose a leader that ignores its subtotal.
MIN_ABORT_AGE_S = timing.ROUND_TIMEOUT_S / 3
# After the grace, a cluster of this age is aborted even if no server requests it.
CLOSING_ABORT_AGE_S = timing.ROUND_TIMEOUT_S
# The time for the larger quorum of `has_no_draft`, before its signers endorse a plain abort too.
NO_DRAFT_TIMEOUT_S = timing.PEER_TIMEOUT_S


class AbortConsent:
    """Endorses a requested abort only once the cluster has had the time to commit."""

    def __init__(
        self, context: NodeContext, exchange: StatementExchange, store: EvidenceStore
    ) -> None:
        self._context = context
        self._store = store
        # The ledger's size once this process was ready. No earlier process saw a later opening.
        self._ready_size: int | None = None
        self._refusal_times_s: dict[bytes, float] = {}
        self._clock = LiveClock(context)
        # When each open cluster was first seen under each of its first f + 1 leaders.
        self._start_times_s: dict[bytes, dict[int | None, float]] = {}
        exchange.add_source(self._list_drafts)

    def _list_drafts(self) -> Iterator[StatementDraft]:
        context, state, now_s = self._context, self._context.state, self._clock.get_time_s()
        self._start_times_s = {key: self._start_times_s.get(key, {}) for key in state.open_clusters}
        self._refusal_times_s = {
            key: time_s
            for key, time_s in self._refusal_times_s.items()
            if key in state.open_clusters
        }
        if self._ready_size is None:
            self._ready_size = state.size
        for cluster_id, start_times_s in self._start_times_s.items():
            # One of f + 1 leaders is honest, and commits a subtotal that the others withheld.
            if len(start_times_s) <= context.manifest.fault_limit:
                start_times_s.setdefault(context.replica.leader_index, now_s)
            age_s = now_s - max(start_times_s.values())
            if request := state.abort_requests.get(cluster_id):
                is_due = age_s >= MIN_ABORT_AGE_S
                opened_index = state.open_clusters[cluster_id].opened_index
                # An earlier process may have stored a draft on a disk that is now lost.
                is_recent = opened_index is not None and opened_index >= self._ready_size
                if is_due and is_recent and self._store.refuse_drafts(cluster_id):
                    self._refusal_times_s.setdefault(cluster_id, now_s)
                yield from self._list_requested_aborts(request, is_due, now_s)
            elif state.grace_ended_index is not None:
                entry = ClusterAborted(cluster_id, None, (), ())
                yield StatementDraft(entry, age_s >= CLOSING_ABORT_AGE_S)

    def _list_requested_aborts(
        self, request: AbortRequested, is_due: bool, now_s: float
    ) -> Iterator[StatementDraft]:
        """Prefer the abort that exposes no voter, since the cluster may be invented."""
        fields = (request.cluster_id, None, request.absent_voters, request.reported_voters)
        refused_s = self._refusal_times_s.get(request.cluster_id)
        has_no_draft = refused_s is not None
        yield StatementDraft(ClusterAborted(*fields, has_no_draft=True), is_due and has_no_draft)
        is_waiting = refused_s is not None and now_s - refused_s < NO_DRAFT_TIMEOUT_S
        yield StatementDraft(ClusterAborted(*fields), is_due and not is_waiting)
