"""Publication of this server's decryption share of the sum of all subtotals."""

import logging

from ruvera.crypto.threshold import create_decryption_share
from ruvera.election.checkpoint import verify_checkpoint
from ruvera.election.entries import (
    DecryptionShared,
    ElectionClosed,
    Entry,
    Verdict,
    compute_key_context,
    encode_entry,
)
from ruvera.errors import VerificationError
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.evidence.sampled_audit import SampledAudit
from ruvera.node.lifecycle.key_generation import KeyGeneration
from ruvera.node.submission import RetryingSubmitter

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.25


class Decryption:
    """The only code that applies the key share to a ciphertext.

    It handles no message and takes no ciphertext. Its input is the total in this server's own
    committed state, which is final once a majority checkpoint covers ElectionClosed.
    """

    def __init__(
        self, context: NodeContext, key_generation: KeyGeneration, audit: SampledAudit
    ) -> None:
        self._context = context
        self._key_generation = key_generation
        self._audit = audit
        self._submitter = RetryingSubmitter(context)
        self._payload: bytes | None = None
        self._is_polling = False
        context.machine.subscribe(self._handle_entry)

    def start(self) -> None:
        """Begin to submit the share if the election is closed. Repeated calls have no effect."""
        if self._context.state.phase is Phase.CLOSED and not self._is_polling:
            self._is_polling = True
            self._context.runtime.call_later(0, self._poll_ledger)

    def describe_blocker(self) -> str | None:
        """Return why a closed election has no result yet, or None."""
        state = self._context.state
        if state.phase is not Phase.CLOSED:
            return None
        if state.decryption_error is not None:
            return (
                f"the sum of the subtotals is invalid ({state.decryption_error}); run "
                "`ruvera export --without-result` and `ruvera verify` to find the forged subtotal"
            )
        progress = (
            f"{len(state.decryption_shares)} of the {self._context.manifest.majority} required "
            "decryption shares are stored"
        )
        if self._key_generation.get_key_share() is None:
            return f"{progress}; this server has no valid key share"
        return f"{progress}; start the servers that are down, and check whether any found a forgery"

    def _handle_entry(self, _index: int, entry: Entry, _verdict: Verdict) -> None:
        if isinstance(entry, ElectionClosed):
            self.start()

    def _poll_ledger(self) -> None:
        context, state = self._context, self._context.state
        is_stored = context.runtime.server_index in state.decryption_shares
        if is_stored or state.phase is not Phase.CLOSED or self._audit.has_found_forgery:
            return
        context.runtime.call_later(POLL_INTERVAL_S, self._poll_ledger)
        if context.replica.is_live:
            self._payload = self._payload or self._create_payload()
            if self._payload is not None:
                self._submitter.submit_if_due(self._payload)

    def _create_payload(self) -> bytes | None:
        key_share = self._key_generation.get_key_share()
        checkpoint = self._context.replica.checkpoint
        if key_share is None or checkpoint is None:
            return None
        # A follower matches only the root of a checkpoint. Without this check, a leader could
        # show each server a log with fewer subtotals, and collect shares of that partial sum.
        try:
            verify_checkpoint(self._context.manifest, checkpoint)
        except VerificationError as error:
            logger.error("withholding the decryption share: invalid checkpoint: %s", error)
            return None
        runtime = self._context.runtime
        proof_context = compute_key_context(self._context.manifest.digest, runtime.server_index)
        total = self._context.state.encrypted_total.get_ciphertexts()
        share = create_decryption_share(proof_context, total, key_share, runtime.rng)
        return encode_entry(DecryptionShared(runtime.server_index, share))
