"""An operator's consent to close after a recovery that the officer cannot confirm."""

from collections.abc import Iterator

from ruvera.election.entries import OfficerWaived
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange
from ruvera.runtime import Put, Storage, Table

# The value is one byte, 1 for consent. The suffix is its format version.
STORAGE_KEY = b"officer_waiver/1"


def record_waiver_consent(storage: Storage, has_consent: bool) -> None:
    """Store `has_consent` for the stopped server of `storage`.

    Each recovery overwrites it on a quorum, so earlier consents cannot waive a later recovery.
    """
    storage.write([Put(Table.METADATA, STORAGE_KEY, bytes([has_consent]))])


class OfficerWaiver:
    """States the stored consent once the closing time has passed."""

    def __init__(
        self, context: NodeContext, clock: ElectionClock, exchange: StatementExchange
    ) -> None:
        self._context = context
        self._clock = clock
        self.has_consent = context.storage.get(Table.METADATA, STORAGE_KEY) == bytes([True])
        exchange.add_source(self._list_drafts)

    def _list_drafts(self) -> Iterator[StatementDraft]:
        state = self._context.state
        if state.phase is Phase.OPEN and state.is_grace_blocked and not state.is_awaiting_recovery:
            is_endorsed = self.has_consent and self._clock.get_time_until_close_s() <= 0
            yield StatementDraft(OfficerWaived(state.recovery_digest), is_endorsed)
