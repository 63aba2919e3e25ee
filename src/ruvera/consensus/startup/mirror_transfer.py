"""A server's exchange of ledger entries with mirrors, which connect to its public port."""

import logging

from ruvera.consensus.branches import CommitVerifier
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import CopySummary
from ruvera.consensus.mirror_slices import (
    LedgerSlice,
    build_slice,
    find_new_checkpoint,
    verify_ledger_slice,
)
from ruvera.consensus.safety import Prefix
from ruvera.consensus.startup.lock_transfer import LockTransfer
from ruvera.consensus.startup.mode import StartupMode
from ruvera.consensus.startup.trustee_offers import TrusteeSignature
from ruvera.crypto.merkle import EMPTY_ROOT

logger = logging.getLogger(__name__)


class MirrorTransfer:
    """Once merged, a mirror's entries are commits like any other, and the peers fetch them."""

    def __init__(self, context: ReplicaContext, lock_transfer: LockTransfer) -> None:
        self._context = context
        self._lock_transfer = lock_transfer
        self._offers = lock_transfer.mirror_offers
        self._verifier = CommitVerifier(context.manifest)
        # The end of the last merged slice, which may precede the next checkpoint.
        self._merged_prefix = Prefix(0, EMPTY_ROOT)

    @property
    def accepts_offers(self) -> bool:
        """Whether this server has loaded its log, and has no leader."""
        return self._context.mode is not StartupMode.REPLAYING and not self._context.has_leader

    @property
    def offer_nonce(self) -> bytes:
        """The nonce that a trustee signs with its checkpoint, or empty if none is awaited."""
        return self._context.nonce if self._offers.trustee_offers.needs_signatures else b""

    def build_slice(self, start: int) -> LedgerSlice | None:
        """Return the commits from `start` on, or None unless this server has caught up."""
        return build_slice(self._context.log, start) if self._context.is_ready else None

    def register_token(self, token: bytes) -> None:
        """Store that the mirror with `token` exists."""
        self._offers.register_token(token)

    def handle_slice(
        self,
        token: bytes,
        ledger_slice: LedgerSlice | None,
        signature: TrusteeSignature | None,
        summary: CopySummary,
    ) -> int | None:
        """Take a mirror's offer, and its entries if they are due, or raise VerificationError.

        Returns the index from which that mirror should upload entries now, if any.
        """
        if not self.accepts_offers:
            return None
        if ledger_slice is not None:
            verify_ledger_slice(self._verifier, ledger_slice)
            self._verifier.verify_summary(ledger_slice.commit, summary)
        if signature is not None:
            self._offers.trustee_offers.add_offer(token, signature, ledger_slice)
        self._offers.add_offer(
            token, None if ledger_slice is None else ledger_slice.commit, summary
        )
        if ledger_slice is None:
            return None
        first_index = self._find_needed_index(ledger_slice)
        if first_index is not None and ledger_slice.first_index <= first_index:
            self._merge_slice(ledger_slice)
        return self._find_needed_index(ledger_slice)

    def _find_needed_index(self, ledger_slice: LedgerSlice) -> int | None:
        log, offers = self._context.log, self._offers
        if not (
            self._lock_transfer.may_change_log()
            and offers.may_merge_entries()
            and offers.is_missing(ledger_slice.commit)
        ):
            return None
        merged_size = self._merged_prefix.size if log.has_prefix(*self._merged_prefix) else 0
        return max(log.committed_size, merged_size)

    def _merge_slice(self, ledger_slice: LedgerSlice) -> None:
        context, log = self._context, self._context.log
        first_index, end_index = ledger_slice.first_index, ledger_slice.end_index
        shared_size = ledger_slice.count_shared_entries(log)
        if shared_size < first_index and first_index > log.committed_size:
            self._merged_prefix = Prefix(0, EMPTY_ROOT)  # That slice was of another branch.
        elif shared_size < min(end_index, log.committed_size):
            self._offers.record_contradiction(ledger_slice.commit)
        elif end_index > log.committed_size:
            context.enter_term(ledger_slice.commit.checkpoint.term)
            self._lock_transfer.replace_records(first_index, ledger_slice.records)
            if end_index > self._merged_prefix.size or not log.has_prefix(*self._merged_prefix):
                self._merged_prefix = Prefix(end_index, log.get_root(end_index))
            if (checkpoint := find_new_checkpoint(log, ledger_slice)) is not None:
                logger.info("restoring %d entries with a mirror", checkpoint.size)
                self._lock_transfer.adopt_certificate(checkpoint)
                self._lock_transfer.offers.select_target()
