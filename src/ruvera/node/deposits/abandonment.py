"""This server's statement that the trustees have stalled, so that the election can close."""

from collections.abc import Iterator

from ruvera.crypto.signing import verify_signature
from ruvera.election.deposit_entries import DepositsAbandoned, compute_abandonment_digest
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange
from ruvera.node.live_clock import LiveClock
from ruvera.runtime import Put, Storage, Table

MIN_STALL_S = 600.0
# The value is one byte, 1 for consent. The suffix is its format version.
STORAGE_KEY = b"abandon_deposits/1"


def record_abandonment_consent(storage: Storage, has_consent: bool) -> None:
    """Store the operator's `has_consent` for the stopped server of `storage`."""
    storage.write([Put(Table.METADATA, STORAGE_KEY, bytes([has_consent]))])


class Abandonment:
    """Endorses DepositsAbandoned after MIN_STALL_S, with the officer's or operator's consent."""

    def __init__(self, context: NodeContext, exchange: StatementExchange) -> None:
        self._context = context
        self._clock = LiveClock(context)
        self.has_consent = context.storage.get(Table.METADATA, STORAGE_KEY) == bytes([True])
        self._officer_signatures: dict[bytes, bytes] = {}  # Only for the current recovery digest.
        self._progress: tuple[bytes, int] | None = None
        self._progress_s = 0.0
        exchange.add_source(self._list_drafts)

    def accept_officer_signature(self, signature: bytes) -> None:
        """Keep the officer's consent until a restart or a recovery, or raise VerificationError."""
        manifest, recovery_digest = self._context.manifest, self._context.state.recovery_digest
        digest = compute_abandonment_digest(manifest.digest, recovery_digest)
        verify_signature(manifest.officer_key or b"", digest, signature)
        self._officer_signatures = {recovery_digest: signature}

    def _list_drafts(self) -> Iterator[StatementDraft]:
        state, now_s = self._context.state, self._clock.get_time_s()
        if state.grace_ended_index is None or state.deposits.is_settled:
            self._progress = None
            return
        if (progress := (state.recovery_digest, state.deposits.progress_count)) != self._progress:
            self._progress, self._progress_s = progress, now_s
        is_stalled = now_s - self._progress_s >= MIN_STALL_S
        yield StatementDraft(DepositsAbandoned(*progress), is_stalled and self.has_consent)
        if signature := self._officer_signatures.get(state.recovery_digest):
            yield StatementDraft(DepositsAbandoned(*progress, signature), is_stalled)
