"""This server's statements on the start and end of the grace, and on the closing root."""

from collections.abc import Iterator
from functools import partial
from math import ceil

from ruvera.election.checkpoint import is_valid_checkpoint
from ruvera.election.closing_record import KeyDirectoryStore, SegmentKind
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.entries import (
    ElectionClosed,
    Entry,
    GraceEnded,
    GraceStarted,
    GraceTicked,
    Verdict,
    convert_to_ms,
)
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.statements import STATEMENT_TIMEOUT_S, StatementDraft, StatementExchange
from ruvera.text.count_format import format_count


class Closing:
    """Signs one closing root ever: that of its committed ledger, once it is final.

    An approved cancellation is such a root, so no total can be closed after it.
    """

    def __init__(
        self,
        context: NodeContext,
        clock: ElectionClock,
        exchange: StatementExchange,
        store: KeyDirectoryStore,
    ) -> None:
        self._context = context
        self._clock = clock
        self._exchange = exchange
        self._store = store
        # Whether the key directory allows the closing root, once it has answered.
        self._is_root_allowed: bool | None = None
        self._is_write_started = False
        exchange.add_source(self._list_drafts)
        context.machine.subscribe_commits(self._handle_commit)
        context.machine.subscribe(self._handle_grace_tick, GraceTicked)

    def describe_blocker(self) -> str | None:
        """Return what the close waits for, once the grace has ended or its start is overdue."""
        state, majority = self._context.state, self._context.manifest.clock_majority
        if state.phase is not Phase.OPEN:
            return None
        if state.decisions.approved_reason is not None:
            return self._describe_root_blocker()
        if state.grace_ended_index is None:
            is_started = state.grace_started_index is not None
            wait_s = self._clock.get_extension_deadline_s() - self._clock.get_time_s()
            if wait_s > 0 and self._clock.has_grace_expired():
                return (
                    f"the grace is over; after an outage, the close waits another {ceil(wait_s)} s "
                    "for `ruvera amend extend`"
                )
            # The median can be past the end although no majority of all clocks is known to be.
            is_late = wait_s < -STATEMENT_TIMEOUT_S and self._clock.has_grace_expired()
            if not is_late and not self._clock.is_transition_overdue(STATEMENT_TIMEOUT_S):
                return None
            return (
                f"the grace {'ends' if is_started else 'starts'} once {majority} servers state "
                "that its time has come; if this lasts, check the servers' clocks"
            )
        if state.open_clusters:
            return f"closing waits for {format_count(len(state.open_clusters), 'open cluster')}"
        if not state.deposits.is_settled:
            return (
                f"closing waits for {format_count(state.deposits.waiting_count, 'deposit')}; "
                f"{state.manifest.trustee_threshold} trustees must run "
                "`ruvera trustee run` together"
            )
        if state.is_awaiting_paper:
            voters = format_count(len(state.amendments.postal_voters), "postal voter")
            return (
                f"closing waits for the paper ballots of {voters}; the officer must run "
                f"`ruvera postal count`, or {state.manifest.quorum} operators `ruvera postal waive`"
            )
        return self._describe_root_blocker()

    def _describe_root_blocker(self) -> str:
        if self._is_write_started and self._is_root_allowed is None:
            return (
                "this server is writing the closing root to its key directory; if this lasts, "
                "check that volume"
            )
        if self._is_root_allowed is False:
            return (
                "this server has signed another closing root than that of its ledger, so committed "
                "entries were lost; restore a data directory that has them"
            )
        return (
            f"closing needs the signatures of {self._context.manifest.quorum} servers; start the "
            "servers that are down, from backups of their key directories if necessary"
        )

    def _list_drafts(self) -> Iterator[StatementDraft]:
        state, clock = self._context.state, self._clock
        if state.closed_index is not None:
            # The close may have happened without this process, or under an earlier release.
            if not self._is_write_started:
                self._record_root(state.compute_closing_root())
            return
        if state.phase is not Phase.OPEN or state.is_awaiting_recovery:
            return
        if (reason := state.decisions.approved_reason) is not None:
            is_stored = self._record_root(state.compute_closing_root())
            yield StatementDraft(ElectionCancelled(reason), is_stored)
            return
        if state.is_grace_blocked:
            return
        if state.grace_started_index is None:
            closes_at_ms = convert_to_ms(state.closes_at_s)
            yield StatementDraft(GraceStarted(closes_at_ms), clock.is_transition_due())
        elif state.grace_ended_index is None:
            ended_at_ms = convert_to_ms(state.compute_grace_end_s())
            yield StatementDraft(GraceEnded(ended_at_ms), clock.is_transition_due())
        elif state.is_total_final:
            root = state.compute_closing_root()
            yield StatementDraft(ElectionClosed(root=root), self._record_root(root))

    def _record_root(self, root: bytes) -> bool:
        """Return whether the key directory holds the final `root`, and start its write once."""
        manifest, certificate = self._context.manifest, self._context.replica.checkpoint
        if (
            not self._is_write_started
            and certificate
            and is_valid_checkpoint(manifest, certificate)
        ):
            self._is_write_started = True
            self._store.update_record_later(
                lambda record: record.sign_root(root, certificate),
                partial(self._finish_write, certificate.size),
            )
        return bool(self._is_root_allowed)

    def _finish_write(self, committed_size: int, is_stored: bool) -> None:
        self._is_root_allowed = is_stored
        if is_stored:
            self._context.replica.save_segment(SegmentKind.CLOSE, committed_size)
            self._handle_commit()

    def _handle_grace_tick(self, _index: int, _entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted and self._context.state.has_used_grace:
            self._context.runtime.call_later(0.0, self._exchange.send_statements)

    def _handle_commit(self) -> None:
        state = self._context.state
        is_root_final = state.is_total_final or state.decisions.approved_reason is not None
        if is_root_final and state.phase is Phase.OPEN:
            self._context.runtime.call_later(0.0, self._exchange.send_statements)
