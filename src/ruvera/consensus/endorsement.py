"""Lets a few servers check a round's signatures in place of all others.

An endorser signs that a certificate is valid and that each payload is admissible. Neither depends
on its log. The leader's signature on a round states the same, so with f endorsements one of the
f + 1 signers is honest. An honest leader knows it from its own checks, or from f + 1 endorsements.
"""

from ruvera.consensus.authentication import compute_content_digest, hash_append
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import (
    Append,
    Endorsement,
    EndorsementRequest,
    PayloadPreview,
    SignaturePreview,
)
from ruvera.consensus.payloads import verify_round_size
from ruvera.consensus.submission_queue import MAX_UNCOMMITTED_BYTES, MAX_UNCOMMITTED_ENTRIES
from ruvera.election.checkpoint import (
    ServerSignature,
    compute_checkpoint_digest,
    unpack_signatures,
    verify_checkpoint,
    verify_server_signatures,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


def uses_endorsers(manifest: Manifest) -> bool:
    """Return whether endorsements save followers two thirds of a certificate's signatures."""
    return manifest.quorum >= 3 * (manifest.fault_limit + 1)


def is_endorsed(manifest: Manifest, append: Append, content_digest: bytes) -> bool:
    """Return whether `append` has endorsements. Raise VerificationError for invalid ones."""
    if append.endorsements is None:
        return False
    signatures = unpack_signatures(append.endorsements)
    if any(item.server_index == append.term % manifest.server_count for item in signatures):
        raise VerificationError(f"the leader of term {append.term} has endorsed its own round")
    verify_server_signatures(manifest, content_digest, signatures, manifest.fault_limit)
    return True


def has_valid_mac(context: ReplicaContext, append: Append, content_digest: bytes) -> bool:
    """Return whether `append.macs` prove to this server that the leader and f others signed it."""
    if not append.macs or not append.endorsements:
        return False
    manifest = context.manifest
    signers = (item.server_index for item in unpack_signatures(append.endorsements))
    digests = dict.fromkeys(signers, content_digest)
    digests[append.term % manifest.server_count] = hash_append(content_digest, append)
    return (
        len(digests) == manifest.fault_limit + 1
        and max(digests) < manifest.server_count
        and context.peer_keys.has_round_mac(append.macs, digests)
    )


class Endorser:
    """The endorser's side. It keeps what it has verified of the leader's previews."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._verified_signatures: dict[bytes, set[ServerSignature]] = {}
        self.discard_payloads()

    def discard_payloads(self) -> None:
        """Drop the previewed payloads."""
        self._admissible_payloads: dict[int, bytes] = {}

    def handle_payload_preview(self, sender: int, preview: PayloadPreview) -> None:
        """Keep the admissible payloads of `preview`, within the limits of the leader's queue."""
        context, payloads = self._context, self._admissible_payloads
        if sender != context.term_owner:
            return
        verify_round_size(preview.payloads)
        byte_count = sum(map(len, payloads.values()))
        if len(payloads) < MAX_UNCOMMITTED_ENTRIES and byte_count < MAX_UNCOMMITTED_BYTES:
            for number, payload in enumerate(preview.payloads, preview.first_number):
                if context.machine.is_admissible(payload):
                    payloads[number] = payload

    def handle_preview(self, sender: int, preview: SignaturePreview) -> None:
        """Verify the signatures of `preview`, or raise VerificationError."""
        if sender == self._context.term_owner:
            manifest = self._context.manifest
            digest = compute_checkpoint_digest(manifest.digest, preview.certificate)
            signatures = unpack_signatures(preview.certificate.signatures)
            verify_server_signatures(manifest, digest, signatures, required_count=0)
            self._verified_signatures = {digest: set(signatures)}

    def handle_request(self, sender: int, request: EndorsementRequest) -> None:
        """Answer the leader's `request`, or raise VerificationError."""
        context, certificate = self._context, request.certificate
        if sender != context.term_owner:
            return
        payloads = self._take_payloads(request)
        if payloads is None:
            return  # A preview was lost, or had an inadmissible payload.
        verify_round_size(payloads)
        if certificate is not None:
            digest = compute_checkpoint_digest(context.manifest.digest, certificate)
            verified = self._verified_signatures.get(digest, ())
            verify_checkpoint(context.manifest, certificate, verified)
        unchecked_payloads = (item for item in request.payloads if isinstance(item, bytes))
        if not all(map(context.machine.is_admissible, unchecked_payloads)):
            raise VerificationError(f"server {sender} asks to endorse an inadmissible entry")
        digest = compute_content_digest(context.manifest, certificate, payloads)
        macs = context.peer_keys.compute_round_macs(digest)
        context.runtime.send(sender, Endorsement(digest, context.signing_key.sign(digest), macs))

    def _take_payloads(self, request: EndorsementRequest) -> tuple[bytes, ...] | None:
        """Resolve the numbers in `request`. Batches keep their order, so earlier ones expire."""
        previewed = self._admissible_payloads
        last_number = max([item for item in request.payloads if isinstance(item, int)], default=-1)
        self._admissible_payloads = {i: item for i, item in previewed.items() if i > last_number}
        try:
            return tuple([x if isinstance(x, bytes) else previewed[x] for x in request.payloads])
        except KeyError:
            return None
