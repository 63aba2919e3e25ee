"""Passes the ledger's entries to the casts that they concern, and sends the receipts."""

from ruvera.election import deposit_entries, entries
from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.limits import RESERVE_SIZE
from ruvera.election.receipt import Receipt
from ruvera.node.context import NodeContext
from ruvera.node.gateway import admission
from ruvera.node.gateway.cast_driver import CastDriver
from ruvera.node.gateway.cast_table import CastTable
from ruvera.node.gateway.idle_sessions import IdleSessions
from ruvera.node.gateway.receipts import build_receipts, send_outcome
from ruvera.protocol import frames
from ruvera.protocol.frames import RefusalReason


class LedgerEvents:
    """Keeps no state of its own."""

    def __init__(
        self, context: NodeContext, idle: IdleSessions, casts: CastTable, driver: CastDriver
    ) -> None:
        self._context = context
        self._idle = idle
        self._casts = casts
        self._driver = driver
        context.machine.subscribe(self._handle_opening, entries.ClusterOpened)
        context.machine.subscribe(self._handle_subtotal, entries.SubtotalCommitted)
        context.machine.subscribe_unbatched(self._handle_entry)

    def _handle_opening(self, _index: int, entry: entries.Entry, verdict: entries.Verdict) -> None:
        casts_by_voter = self._casts.by_voter
        if casts_by_voter and isinstance(entry, entries.ClusterOpened) and verdict.is_accepted:
            for voter in sorted(casts_by_voter.keys() & entry.voter_indexes):
                for cast in list(casts_by_voter[voter]):
                    if not cast.is_attached(entry.cluster_id, entry.coordinator):
                        self._driver.advance_cast(cast)

    def _handle_subtotal(self, index: int, entry: entries.Entry, verdict: entries.Verdict) -> None:
        casts_by_voter = self._casts.by_voter
        if casts_by_voter and isinstance(entry, entries.SubtotalCommitted) and verdict.is_accepted:
            if voters := casts_by_voter.keys() & entry.subtotal.voter_indexes:
                for receipt in build_receipts(self._context, index, sorted(voters)):
                    self._send_receipt(receipt, entry.subtotal.cluster_id)
            self._advance_cluster(entry.subtotal.cluster_id)

    def _handle_entry(self, _index: int, entry: entries.Entry, verdict: entries.Verdict) -> None:
        casts_by_voter = self._casts.by_voter
        if isinstance(entry, ElectionCancelled) and verdict.is_accepted:
            for session in [*self._casts.by_session, *self._idle.open_frames]:
                session.finish(admission.build_refusal(self._context, RefusalReason.CANCELLED, 0))
        if not casts_by_voter or not verdict.is_accepted:
            return
        match entry:
            case entries.ClusterReassigned() | entries.ClusterAborted():
                self._advance_cluster(entry.cluster_id)
            case deposit_entries.DepositsRecorded():
                self._driver.advance_voters(summary.voter_index for summary in entry.deposits)
            case deposit_entries.DepositVoided() if (
                self._context.count_usable_reserve() < RESERVE_SIZE
            ):
                self._driver.advance_casts(self._casts.by_session.values())
            case deposit_entries.DepositVoided():
                self._driver.advance_voters([entry.voter_index])
            case deposit_entries.SetOpened() | deposit_entries.PagedSetRestored() if (
                self._context.state.deposits.paged_set
            ):
                self._driver.advance_casts(self._casts.by_session.values())
            case deposit_entries.SetOpened() | deposit_entries.SetRestored():
                *_, open_set = self._context.state.deposits.open_sets.values()
                self._driver.advance_voters(open_set.voter_indexes)
            case (
                deposit_entries.DepositsChecked(unusable=[_, *_])
                | deposit_entries.DepositsAbandoned()
                | entries.GraceEnded()
                | entries.ElectionClosed()
                | entries.Recovered()
            ):
                self._driver.advance_casts(self._casts.by_session.values())
            case Amended():
                is_postal = entry.kind is AmendmentKind.POSTAL
                reason = RefusalReason.POSTAL if is_postal else RefusalReason.WRONG_CODE
                for voter in sorted(casts_by_voter.keys() & entry.list_voters()):
                    for cast in list(casts_by_voter[voter]):
                        send_outcome(self._context, cast.session, frames.Refused(reason))

    def _advance_cluster(self, cluster_id: bytes) -> None:
        if casts := self._casts.by_cluster.get(cluster_id):
            self._driver.advance_casts(casts)

    def _send_receipt(self, receipt: Receipt, cluster_id: bytes) -> None:
        """A leader may have withheld this commit until after a recovery."""
        now_s, frame = self._context.runtime.get_monotonic_s(), frames.Counted(receipt)
        for cast in list(self._casts.by_voter.get(receipt.voter_index, ())):
            if cast.has_new_deal(cluster_id, now_s):
                cast.session.finish(frame)
            else:
                send_outcome(self._context, cast.session, frame)
