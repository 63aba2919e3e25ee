"""Makes a recovery wait for the trustees' copies of the ledger.

A set cannot be summed twice, so a recovery that drops one can leave its voters, and all who needed
its reserve, uncounted. Any `t` trustees include an honest confirmer of each released set, whose
copy has that set and all that preceded it. A mirror's token proves no identity, so a trustee also
signs its checkpoint, for one server process.
"""

from math import inf

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.mirror_slices import LedgerSlice
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import verify_signature
from ruvera.errors import VerificationError
from ruvera.serialization import Index, Record, Signature

# For the remaining trustees, once the threshold has answered. Each retries within 5 s.
REMAINING_TRUSTEES_WAIT_S = 8.0


class TrusteeSignature(Record, frozen=True):
    """The signature of the trustee at the index `trustee` on `compute_offer_digest`."""

    trustee: Index
    signature: Signature


def compute_offer_digest(
    manifest_digest: bytes, nonce: bytes, ledger_slice: LedgerSlice | None
) -> bytes:
    """Return the message by which a trustee shows its last commit to the process with `nonce`."""
    root = b"" if ledger_slice is None else ledger_slice.commit.checkpoint.root
    return hash_fields("trustee-offer", manifest_digest, nonce, root)


class TrusteeOffers:
    """The trustees that have shown their checkpoints. BranchChoice requires their entries."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._is_waived = context.store.read_trustee_waiver()
        self._tokens: dict[int, bytes] = {}  # By trustee.
        self._deadline_s = inf

    @property
    def is_collecting(self) -> bool:
        """Whether this server's consent to a recovery still waits for a trustee's checkpoint."""
        context = self._context
        return (
            self._are_copies_required()
            and len(self._tokens) < context.manifest.trustee_count
            and context.clock.get_time_s() < self._deadline_s
        )

    @property
    def needs_signatures(self) -> bool:
        """Whether a trustee has yet to identify its copy, which status names even if waived."""
        context = self._context
        is_complete = len(self._tokens) == context.manifest.trustee_count
        return context.safety.has_recovery_consent and not is_complete

    def add_offer(
        self, token: bytes, signature: TrusteeSignature, ledger_slice: LedgerSlice | None
    ) -> None:
        """Count the trustee that has signed `ledger_slice`, or raise VerificationError."""
        context, manifest, trustee = self._context, self._context.manifest, signature.trustee
        if self._tokens.get(trustee) == token:
            return
        if trustee >= manifest.trustee_count:
            raise VerificationError(f"trustee {trustee} is not in the manifest")
        digest = compute_offer_digest(manifest.digest, context.nonce, ledger_slice)
        verify_signature(manifest.trustees[trustee].signing_key, digest, signature.signature)
        self._tokens.setdefault(trustee, token)
        if len(self._tokens) == manifest.trustee_threshold and self._deadline_s == inf:
            self._deadline_s = context.clock.get_time_s() + REMAINING_TRUSTEES_WAIT_S

    def find_trustee(self, token: bytes) -> int | None:
        """Return the index of the trustee whose first signed offer had `token`, if any."""
        return next((index for index, item in self._tokens.items() if item == token), None)

    def describe_blocker(self) -> str:
        """Name the trustees that this server waits for while `is_collecting`."""
        manifest = self._context.manifest
        trustees = self._tokens
        names = (item.name for i, item in enumerate(manifest.trustees) if i not in trustees)
        return (
            f"recovery needs the ledger copies of {manifest.trustee_threshold} trustees, and "
            f"{len(trustees)} have shown theirs. "
            f"Start `ruvera trustee run` of {', '.join(names)}"
            ". If too few can return, recover again with `ruvera recover --without-trustees`"
        )

    def _are_copies_required(self) -> bool:
        safety = self._context.safety
        # No recovery changes a signed close.
        return (
            safety.has_recovery_consent and not self._is_waived and safety.required_prefix is None
        )
