"""Publication of this server's decryption share of the sum of all subtotals."""

import logging

from ruvera.crypto.threshold import create_decryption_share
from ruvera.election.checkpoint import verify_checkpoint, verify_server_signatures
from ruvera.election.closing_record import KeyDirectoryStore
from ruvera.election.entries import (
    DecryptionShared,
    ElectionClosed,
    Entry,
    Verdict,
    compute_key_context,
    compute_statement_digest,
    encode_entry,
)
from ruvera.errors import VerificationError
from ruvera.ledger.awaited_trustees import list_awaited_key_trustees
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.key_generation import KeyGeneration
from ruvera.node.lifecycle.statements import TICK_INTERVAL_S
from ruvera.node.submission import RetryingSubmitter

logger = logging.getLogger(__name__)


class Decryption:
    """The only code that applies the key share to a ciphertext.

    It handles no message and takes no ciphertext. Its input is the total in this server's own
    committed state, which a quorum must have signed, and the key directory allows one such total.
    If trustees hold a part of the key, their shares come first.
    """

    def __init__(
        self, context: NodeContext, key_generation: KeyGeneration, store: KeyDirectoryStore
    ) -> None:
        self._context = context
        self._key_generation = key_generation
        self._store = store
        self._submitter = RetryingSubmitter(context)
        self._payload: bytes | None = None
        self._refusal: str | None = None
        # Whether the key directory allows the decryption of each root, or None during the write.
        self._write_results: dict[bytes, bool | None] = {}
        context.machine.subscribe(self._handle_entry, ElectionClosed)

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
        if names := list_awaited_key_trustees(state):
            return (
                f"the result needs {state.manifest.trustee_key_threshold} trustees, and waits for "
                f"{', '.join(names)}; each must keep `ruvera trustee run` running, and confirm "
                "the turnout when it asks"
            )
        return (
            f"{len(state.decryption_shares)} of the {self._context.manifest.decryption_threshold} "
            "required decryption shares are stored; "
            f"{self._refusal or 'start the servers that are down'}"
        )

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, ElectionClosed) and verdict.is_accepted:
            self._context.runtime.call_later(0.0, self._submit_share)

    def _submit_share(self) -> None:
        context, state = self._context, self._context.state
        is_stored = context.runtime.server_index in state.decryption_shares
        if is_stored or state.phase is not Phase.CLOSED:
            return
        context.runtime.call_later(TICK_INTERVAL_S, self._submit_share)
        # The leader decides who is live, and must not be able to suppress a share that way.
        if not context.replica.is_ready or not state.trustee_key.is_decrypted:
            return
        try:
            if self._payload is None:
                if (share := self._create_share()) is None:
                    return
                self._payload = encode_entry(share)
        except VerificationError as error:
            refusal = f"this server withholds its share: {error}"
            if refusal != self._refusal:
                logger.error("%s", refusal)
            self._refusal = refusal
        else:
            self._refusal = None
            self._submitter.submit_if_due(self._payload)

    def _create_share(self) -> DecryptionShared | None:
        """Return this server's share, or None until the key directory durably holds its root."""
        context, runtime = self._context, self._context.runtime
        key_share = self._key_generation.get_key_share()
        if key_share is None:
            raise VerificationError("it has no valid key share")
        root = context.state.compute_closing_root()
        if root not in self._write_results:
            self._verify_close(root)
            self._write_results[root] = None
            self._store.update_record_later(
                lambda record: record.decrypt_root(root),
                lambda is_stored: self._write_results.update({root: is_stored}),
            )
        if self._write_results[root] is None:
            self._refusal = "this server is writing to its key directory"
            return None
        if not self._write_results[root]:
            raise VerificationError("it has released a share of another total")
        proof_context = compute_key_context(context.manifest.digest, runtime.server_index)
        total = context.state.encrypted_total.get_ciphertexts()
        share = create_decryption_share(proof_context, total, key_share, runtime.rng)
        return DecryptionShared(runtime.server_index, share)

    def _verify_close(self, root: bytes) -> None:
        """Require a quorum's statements on `root`, without trusting the verdict on the close."""
        manifest, entry = self._context.manifest, self._context.state.closing_entry
        if entry is None or entry.root != root:
            raise VerificationError("the closed root is not that of its ledger")
        digest = compute_statement_digest(manifest.digest, entry)
        verify_server_signatures(manifest, digest, entry.statements, manifest.quorum)
        if (checkpoint := self._context.replica.checkpoint) is None:
            raise VerificationError("it has no checkpoint")
        verify_checkpoint(manifest, checkpoint)
