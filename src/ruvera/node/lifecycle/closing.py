"""This server's statements on the start and end of the grace, and on the two closing phases."""

from collections.abc import Iterator

from ruvera.election.closing_record import ClosingStore, RecordUpdate
from ruvera.election.entries import (
    ClosePrepared,
    ElectionClosed,
    Entry,
    GraceEnded,
    GraceStarted,
    Verdict,
    convert_to_ms,
)
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.statements import STATEMENT_TIMEOUT_S, Proposal, StatementExchange


class Closing:
    """Signs only the closing root of its own committed ledger, once every cluster there has ended.

    That root includes each checkpoint that the server has committed, and each subtotal that it has
    attested unless the cluster was aborted with consent.
    """

    def __init__(
        self,
        context: NodeContext,
        clock: ElectionClock,
        exchange: StatementExchange,
        store: ClosingStore,
    ) -> None:
        self._context = context
        self._clock = clock
        self._exchange = exchange
        self._store = store
        self._latest_proposals: dict[type, Proposal] = {}
        exchange.add_source(self._list_proposals)
        context.machine.subscribe(self._handle_entry)

    def describe_blocker(self) -> str | None:
        """Return what the close waits for, once the grace has ended or its start is overdue."""
        state, majority = self._context.state, self._context.manifest.majority
        if state.phase is not Phase.OPEN:
            return None
        if state.grace_ended_index is None:
            is_started = state.grace_started_index is not None
            if not self._clock.is_transition_overdue(STATEMENT_TIMEOUT_S):
                return None
            return (
                f"the grace {'ends' if is_started else 'starts'} once {majority} servers state "
                "that its time has come; check the servers' clocks"
            )
        if state.open_clusters:
            return f"closing waits for {len(state.open_clusters)} open clusters"
        if not all(proposal.is_endorsed for proposal in self._latest_proposals.values()):
            return (
                "this server has signed another closing root than that of its ledger; a leader "
                "forked the ledger, or committed entries were lost"
            )
        return (
            f"closing needs the signatures of {state.closing_quorum} servers; start the servers "
            "that are down, or run `ruvera recover` if they are lost"
        )

    def _list_proposals(self) -> Iterator[Proposal]:
        state, clock = self._context.state, self._clock
        if state.phase is not Phase.OPEN:
            return
        if state.grace_started_index is None:
            closes_at_ms = convert_to_ms(state.closes_at_s)
            yield Proposal(GraceStarted(closes_at_ms), clock.is_transition_due())
        elif state.grace_ended_index is None:
            ended_at_ms = convert_to_ms(state.compute_grace_end_s())
            yield Proposal(GraceEnded(ended_at_ms), clock.is_transition_due())
        elif state.is_total_final:
            yield from self._list_closing_proposals(state.compute_closing_root())

    def _list_closing_proposals(self, root: bytes) -> Iterator[Proposal]:
        term, prepared_term = self._context.replica.term, self._context.state.prepared_term
        if prepared_term is not None:
            yield self._record_proposal(
                ElectionClosed(term=prepared_term, root=root),
                lambda record: record.commit_root(root, prepared_term),
            )
        # A server that has since prepared another root can only commit a newer certificate.
        if prepared_term is None or prepared_term < term:
            yield self._record_proposal(
                ClosePrepared(term, root),
                lambda record: record.prepare_root(root, term, prepared_term),
            )

    def _record_proposal(
        self, entry: ClosePrepared | ElectionClosed, update: RecordUpdate
    ) -> Proposal:
        proposal = self._latest_proposals.get(type(entry))
        if proposal != Proposal(entry, is_endorsed=True):
            self._latest_proposals[type(entry)] = Proposal(entry, self._store.update_record(update))
        return self._latest_proposals[type(entry)]

    def _handle_entry(self, _index: int, _entry: Entry, verdict: Verdict) -> None:
        state = self._context.state
        if state.is_total_final and state.phase is Phase.OPEN and verdict.is_accepted:
            self._context.runtime.call_later(0.0, self._exchange.send_statements)
