"""Lets a few servers check a round's signatures in place of all others.

An endorser signs that a certificate is valid and that each payload is admissible. Neither depends
on its log. The leader's signature on a round states the same, so with f endorsements one of the
f + 1 signers is honest.
"""

from collections.abc import Callable, Sequence

from ruvera.consensus.authentication import compute_content_digest
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import Append, Endorsement, EndorsementRequest, SignaturePreview
from ruvera.consensus.payloads import verify_round_size
from ruvera.election.checkpoint import (
    Checkpoint,
    ServerSignature,
    compute_checkpoint_digest,
    pack_signatures,
    unpack_signatures,
    verify_checkpoint,
    verify_server_signature,
    verify_server_signatures,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError

# The round then leaves unendorsed.
ENDORSEMENT_TIMEOUT_S = 0.15
# A large batch shows a load under which endorsers lag, and which 200 verifications would worsen.
ENDORSEMENT_TIMEOUT_PER_ENTRY_S = 0.005
MAX_ENDORSEMENT_TIMEOUT_S = 0.75
# Endorsers get this share of a quorum's signatures early, while the farthest are under way.
PREVIEW_SHARE = 0.8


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


class Endorser:
    """The endorser's side. It keeps the verified signatures of the leader's last preview."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._verified_signatures: dict[bytes, set[ServerSignature]] = {}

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
        verify_round_size(request.payloads)
        if certificate is not None:
            digest = compute_checkpoint_digest(context.manifest.digest, certificate)
            verified = self._verified_signatures.get(digest, ())
            verify_checkpoint(context.manifest, certificate, verified)
        if not all(map(context.machine.is_admissible, request.payloads)):
            raise VerificationError(f"server {sender} asks to endorse an inadmissible entry")
        digest = compute_content_digest(context.manifest, certificate, request.payloads)
        context.runtime.send(sender, Endorsement(digest, context.signing_key.sign(digest)))


class EndorsementCollector:
    """The leader's side. It has one request outstanding at a time."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._digest = b""
        self._signatures: dict[int, bytes] = {}
        self._on_finished: Callable[[bytes | None], None] | None = None
        self._previewed_endorsers: Sequence[int] = ()

    def send_preview(self, certificate: Checkpoint, endorsers: Sequence[int]) -> None:
        """Send `endorsers` the incomplete `certificate`, and ask the same ones next."""
        self._previewed_endorsers = endorsers
        self._context.runtime.broadcast(endorsers, SignaturePreview(certificate))

    def request_endorsements(
        self,
        certificate: Checkpoint | None,
        payloads: tuple[bytes, ...],
        endorsers: Sequence[int],
        on_finished: Callable[[bytes | None], None],
    ) -> None:
        """Call `on_finished` with f packed endorsements, or with None. It may be at once."""
        runtime, manifest = self._context.runtime, self._context.manifest
        endorsers, self._previewed_endorsers = self._previewed_endorsers or endorsers, ()
        if not uses_endorsers(manifest) or len(endorsers) < manifest.fault_limit:
            on_finished(None)
        elif manifest.fault_limit == 0:
            on_finished(b"")
        else:
            self._digest = compute_content_digest(manifest, certificate, payloads)
            self._signatures = {}
            signatures = self._signatures
            self._on_finished = on_finished
            runtime.broadcast(endorsers, EndorsementRequest(certificate, payloads))
            timeout_s = ENDORSEMENT_TIMEOUT_S + ENDORSEMENT_TIMEOUT_PER_ENTRY_S * len(payloads)
            runtime.call_later(
                min(timeout_s, MAX_ENDORSEMENT_TIMEOUT_S), lambda: self._expire_request(signatures)
            )

    def handle_endorsement(self, sender: int, message: Endorsement) -> None:
        """Count `message` if it answers the outstanding request."""
        context = self._context
        is_expected = self._on_finished is not None and message.digest == self._digest
        if is_expected and sender != context.server_index:
            verify_server_signature(context.manifest, sender, message.digest, message.signature)
            self._signatures[sender] = message.signature
            if len(self._signatures) == context.manifest.fault_limit:
                items = [ServerSignature(*item) for item in self._signatures.items()]
                self._finish_request(pack_signatures(items))

    def _expire_request(self, signatures: dict[int, bytes]) -> None:
        if signatures is self._signatures:
            self._finish_request(None)

    def _finish_request(self, endorsements: bytes | None) -> None:
        on_finished, self._on_finished = self._on_finished, None
        if on_finished is not None:
            on_finished(endorsements)
