"""The ledger entries of the trustees' part of the election key, and what their signers sign."""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import verify_signature
from ruvera.crypto.threshold import Dealing
from ruvera.election.manifest import MAX_TRUSTEE_COUNT, Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Index, Record, Signature, encode


class TrusteeSignature(Record, frozen=True):
    """The signature of the trustee at the index `trustee`."""

    trustee: Index
    signature: Signature


TrusteeSignatures = Annotated[tuple[TrusteeSignature, ...], Meta(max_length=MAX_TRUSTEE_COUNT)]


class TrusteeKeyDealt(Record, frozen=True, tag="trustee_key_dealt"):
    """One trustee's signed contribution to the trustees' part."""

    trustee: Index
    dealing: Dealing
    signature: Signature


class TrusteeKeyConfirmed(Record, frozen=True, tag="trustee_key_confirmed"):
    """A proof that `trustee` holds its key share, and its signature on the whole election key."""

    trustee: Index
    proof: bytes
    signature: Signature


class TotalEndorsed(Record, frozen=True, tag="total_endorsed"):
    """A trustee's statement that it has verified the total of `root`, and decrypts no other."""

    trustee: Index
    root: Bytes32
    signature: Signature


class TrusteeDecryptionShared(Record, frozen=True, tag="trustee_decryption_shared"):
    """One trustee's decryption share, with its proof, of the endorsed total."""

    trustee: Index
    share: bytes


TrusteeKeyEntry = TrusteeKeyDealt | TrusteeKeyConfirmed | TotalEndorsed | TrusteeDecryptionShared


def compute_trustee_key_context(manifest_digest: bytes, trustee_index: int) -> bytes:
    """Return the context that binds a dealing or a key proof to one election and one trustee."""
    return hash_fields("trustee-key-context", manifest_digest, trustee_index)


def compute_trustee_dealing_digest(manifest_digest: bytes, dealer: int, dealing: Dealing) -> bytes:
    """Return the message that the trustee `dealer` signs to publish `dealing`."""
    return hash_fields("trustee-key-dealing", manifest_digest, dealer, encode(dealing))


def compute_election_key_digest(manifest_digest: bytes, election_key: bytes) -> bytes:
    """Return the message by which a trustee states that `election_key` includes its dealing."""
    return hash_fields("election-key", manifest_digest, election_key)


def compute_endorsement_digest(
    manifest_digest: bytes, root: bytes, uncounted_voters: Iterable[int]
) -> bytes:
    """Return the message of a TotalEndorsed. `uncounted_voters` deposited, and are not counted."""
    return hash_fields("total-endorsement", manifest_digest, root, *sorted(uncounted_voters))


def verify_trustee_signature(
    manifest: Manifest, trustee_index: int, digest: bytes, signature: bytes
) -> None:
    """Raise VerificationError unless the trustee at `trustee_index` signed `digest`."""
    if not 0 <= trustee_index < manifest.trustee_count:
        raise VerificationError(f"trustee {trustee_index} is not in the manifest")
    verify_signature(manifest.trustees[trustee_index].signing_key, digest, signature)


def verify_key_signatures(
    manifest: Manifest, election_key: bytes, signatures: TrusteeSignatures
) -> None:
    """Require the signatures of `t` trustees on `election_key`, if trustees hold a part of it."""
    signer_count = len({item.trustee for item in signatures})
    if signer_count < manifest.trustee_key_threshold:
        raise VerificationError(
            f"the election key has the signatures of {signer_count} trustees, "
            f"expected {manifest.trustee_key_threshold}"
        )
    digest = compute_election_key_digest(manifest.digest, election_key)
    for item in signatures:
        verify_trustee_signature(manifest, item.trustee, digest, item.signature)
