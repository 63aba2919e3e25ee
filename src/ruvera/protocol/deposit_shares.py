"""A trustee's shares of deposits: decryption, the proof that one is invalid, and a set's release.

`public` is always a deposit that `verify_public_deposit` has accepted, unless a function says
otherwise. `exchange_key` is the trustee's secret scalar.
"""

from collections.abc import Iterable
from random import Random

from ruvera.crypto.channel import decrypt_once
from ruvera.crypto.commitments import Opening
from ruvera.crypto.dleq import Statement, prove_dleq, verify_dleq
from ruvera.crypto.group import BASE, Point, decode_scalars, encode_scalars
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.vector_sharing import is_valid_partial_sum, sum_shares
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.deposit import (
    compute_deposit_digest,
    decode_deposit_commitments,
    derive_deposit_share_key,
    verify_encrypted_share,
)
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import PublicDeposit
from ruvera.protocol.join import get_ballot_key, is_ballot_of_header
from ruvera.serialization import Decoder, Index, Record, encode


class VoidProof(Record, frozen=True):
    """What anyone needs to decrypt the share of `trustee_index`, and to see that it is invalid."""

    public: PublicDeposit
    trustee_index: Index
    encrypted_share: bytes
    shared_point: bytes
    proof: bytes


decode_void_proof = Decoder[VoidProof](VoidProof, "void proof").decode


def open_share(
    manifest: Manifest,
    election_key: Point,
    public: PublicDeposit,
    trustee_index: int,
    exchange_key: int,
    encrypted_share: bytes,
) -> Opening | None:
    """Return the share, or None if the voter has signed one that does not decrypt or match.

    Raise VerificationError if `encrypted_share` is not the signed one: its supplier is at fault.
    """
    point = Point.decode(public.ephemeral_key).multiply_secret(exchange_key)
    return _decrypt_share(manifest, election_key, public, trustee_index, point, encrypted_share)


def create_void_proof(
    manifest: Manifest,
    public: PublicDeposit,
    trustee_index: int,
    exchange_key: int,
    encrypted_share: bytes,
    rng: Random,
) -> bytes:
    """Return an encoded VoidProof. It publishes the share, so `open_share` must have been None."""
    point = Point.decode(public.ephemeral_key).multiply_secret(exchange_key)
    context, statement = _build_void_statement(manifest, public, trustee_index, point)
    proof = prove_dleq(context, statement, exchange_key, rng)
    return encode(VoidProof(public, trustee_index, encrypted_share, point.encode(), proof))


def verify_void_proof(manifest: Manifest, election_key: Point, void: VoidProof) -> bytes:
    """Verify that the share in the untrusted `void` is invalid, and return its deposit's digest.

    The proof concerns a voter only if the ledger has recorded that digest for the voter.
    """
    public, index, point = void.public, void.trustee_index, Point.decode(void.shared_point)
    # The deposit digest covers the ballot only through the header.
    if not is_ballot_of_header(manifest, public.join.header, public.join.ballot):
        raise VerificationError("the void proof has another ballot than its join header names")
    share = _decrypt_share(manifest, election_key, public, index, point, void.encrypted_share)
    if share is not None:
        raise VerificationError(f"the share for trustee {index} is valid")
    verify_dleq(*_build_void_statement(manifest, public, index, point), void.proof)
    return compute_deposit_digest(manifest.digest, public)


def compute_release(manifest: Manifest, trustee_index: int, shares: Iterable[Opening]) -> bytes:
    """Return the encoded partial sum of a set, given the trustee's share of each deposit."""
    return encode_scalars(sum_shares(shares, trustee_index + 1, len(manifest.trustees)))


def _decrypt_share(
    manifest: Manifest,
    election_key: Point,
    public: PublicDeposit,
    trustee_index: int,
    shared_point: Point,
    encrypted_share: bytes,
) -> Opening | None:
    verify_encrypted_share(manifest, public, trustee_index, encrypted_share)
    key = get_ballot_key(manifest, election_key)
    join_id = compute_join_id(manifest.digest, public.join.header)
    share_key = derive_deposit_share_key(join_id, trustee_index, shared_point)
    try:
        share = decode_scalars(decrypt_once(share_key, encrypted_share), key.opening_size)
    except VerificationError:
        return None
    position, commitments = trustee_index + 1, decode_deposit_commitments(manifest, public)
    opening = sum_shares([share], position, len(manifest.trustees))
    return share if is_valid_partial_sum(key, commitments, position, opening) else None


def _build_void_statement(
    manifest: Manifest, public: PublicDeposit, trustee_index: int, shared_point: Point
) -> tuple[bytes, Statement]:
    """Return the context and the statement that `shared_point` is the Diffie-Hellman secret."""
    digest = compute_deposit_digest(manifest.digest, public)
    return hash_fields("deposit-void", digest, trustee_index + 1), [
        (BASE, Point.decode(manifest.trustees[trustee_index].exchange_key)),
        (Point.decode(public.ephemeral_key), shared_point),
    ]
