"""Creation and public verification of a deposit: a join, and its remainder shared among trustees.

The polynomial has `k` coefficients, so `k` trustees determine a sum and `k - 1` learn nothing. Each
share is encrypted under the Diffie-Hellman secret of the deposit's ephemeral key and its trustee's
exchange key. A void proof publishes that secret, so the ephemeral key has a proof of knowledge that
is bound to the join: nobody can copy another deposit's key to have its secret published.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from ruvera.crypto.ballot import decode_remainder_commitment
from ruvera.crypto.channel import encrypt_once
from ruvera.crypto.commitments import Opening
from ruvera.crypto.dleq import prove_dleq, verify_dleq
from ruvera.crypto.group import (
    BASE,
    IDENTITY,
    Point,
    decode_points,
    encode_points,
    encode_scalars,
    generate_scalar,
    multiply_base,
)
from ruvera.crypto.hashing import DIGEST_SIZE, hash_fields
from ruvera.crypto.signing import SigningKey, verify_signature
from ruvera.crypto.vector_sharing import PreparedPolynomial
from ruvera.election.deposit_entries import compute_fallback_digest
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import compute_ballot_digest, compute_join_id
from ruvera.protocol.frames import Deposit, Join, PublicDeposit
from ruvera.protocol.join import NO_JOINS, get_ballot_key, verify_header, verify_sealed_ballots
from ruvera.protocol.shares import get_share
from ruvera.protocol.sizes import compute_share_size


@dataclass(frozen=True, slots=True)
class VerifiedDeposit:
    """A deposit whose signatures and proofs hold. `commitments[0]` is its ballot's P - M."""

    public: PublicDeposit
    digest: bytes
    commitments: list[Point]


def compute_deposit_digest(manifest_digest: bytes, public: PublicDeposit) -> bytes:
    """Return the digest that the join's key signs, and by which the ledger names the deposit.

    It covers the join's signature, since a withdrawn key could otherwise sign an invalid copy.
    """
    digest = hash_fields(
        "deposit",
        manifest_digest,
        compute_join_id(manifest_digest, public.join.header),
        public.join.header.signature,
        public.commitments,
        public.ephemeral_key,
        public.ephemeral_proof,
        public.share_digests,
    )
    return digest if public.is_exclusive else compute_fallback_digest(digest)


def derive_deposit_share_key(join_id: bytes, trustee_index: int, shared_point: Point) -> bytes:
    """Return the key of the one share for `trustee_index`."""
    return hash_fields("deposit-share", join_id, trustee_index + 1, shared_point.encode())


def split_deposit(
    manifest: Manifest, election_key: Point, join: Join, remainder: Opening, rng: Random
) -> tuple[list[Point], list[Opening]]:
    """Return the commitments and the trustees' shares of `remainder`, under a new polynomial."""
    threshold = manifest.release_threshold
    polynomial = PreparedPolynomial(get_ballot_key(manifest, election_key), threshold, rng)
    commitment = decode_remainder_commitment(manifest.layout.constraints, join.ballot)
    return polynomial.split_remainder(remainder, commitment, len(manifest.trustees), threshold)


def create_deposit(
    manifest: Manifest,
    join: Join,
    signing_key: SigningKey,
    commitments: Sequence[Point],
    shares: Sequence[Opening],
    is_exclusive: bool,
    rng: Random,
) -> Deposit:
    """Encrypt and sign the result of `split_deposit`. `signing_key` is the key of `join`."""
    join_id, secret = compute_join_id(manifest.digest, join.header), generate_scalar(rng)
    ephemeral_key = multiply_base(secret)
    encrypted_shares = []
    for index, (trustee, share) in enumerate(zip(manifest.trustees, shares, strict=True)):
        shared_point = Point.decode(trustee.exchange_key).multiply_secret(secret)
        key = derive_deposit_share_key(join_id, index, shared_point)
        encrypted_shares.append(encrypt_once(key, encode_scalars(share)))
    public = PublicDeposit(
        join=join,
        is_exclusive=is_exclusive,
        commitments=encode_points(commitments[1:]),
        ephemeral_key=ephemeral_key.encode(),
        ephemeral_proof=prove_dleq(
            _compute_key_context(join_id), [(BASE, ephemeral_key)], secret, rng
        ),
        share_digests=b"".join(map(_compute_share_digest, encrypted_shares)),
        signature=b"",
    )
    signature = signing_key.sign(compute_deposit_digest(manifest.digest, public))
    return Deposit(replace(public, signature=signature), b"".join(encrypted_shares))


def upgrade_deposit(manifest: Manifest, fallback: Deposit, signing_key: SigningKey) -> Deposit:
    """Return `fallback` as an exclusive deposit. `signing_key` is the key of its join."""
    public = replace(fallback.public, is_exclusive=True)
    signature = signing_key.sign(compute_deposit_digest(manifest.digest, public))
    return Deposit(replace(public, signature=signature), fallback.shares)


def decode_deposit_commitments(manifest: Manifest, public: PublicDeposit) -> list[Point]:
    """Return the commitments to all coefficients, without verifying a proof."""
    constant = decode_remainder_commitment(manifest.layout.constraints, public.join.ballot)
    return [constant, *decode_points(public.commitments, manifest.release_threshold - 1)]


def verify_public_deposit(
    manifest: Manifest,
    election_key: Point,
    public: PublicDeposit,
    voter_key: bytes,
    verified_joins: Mapping[Join, Point] = NO_JOINS,
) -> VerifiedDeposit:
    """Verify everything but the shares. The caller has established the voter's `voter_key`.

    `verified_joins` has each join whose signature and proofs the caller has verified.
    """
    return verify_public_deposits(manifest, election_key, [public], [voter_key], verified_joins)[0]


def _verify_without_join(manifest: Manifest, public: PublicDeposit) -> VerifiedDeposit:
    header = public.join.header
    digest = compute_deposit_digest(manifest.digest, public)
    try:
        if public.is_exclusive and header.exposure_count:
            raise VerificationError(f"it is exclusive with exposure_count {header.exposure_count}")
        if len(public.share_digests) != DIGEST_SIZE * len(manifest.trustees):
            raise VerificationError("it lacks one share digest for each trustee")
        verify_signature(header.signing_key, digest, public.signature)
        if (ephemeral_key := Point.decode(public.ephemeral_key)) == IDENTITY:
            raise VerificationError("ephemeral_key is the identity")
        context = _compute_key_context(compute_join_id(manifest.digest, header))
        verify_dleq(context, [(BASE, ephemeral_key)], public.ephemeral_proof)
        commitments = decode_deposit_commitments(manifest, public)
    except VerificationError as error:
        raise VerificationError(f"deposit of voter {header.voter_index}: {error}") from error
    return VerifiedDeposit(public, digest, commitments)


def verify_public_deposits(
    manifest: Manifest,
    election_key: Point,
    publics: Sequence[PublicDeposit],
    voter_keys: Sequence[bytes],
    verified_joins: Mapping[Join, Point] = NO_JOINS,
) -> list[VerifiedDeposit]:
    """Run `verify_public_deposit` for each of `publics`, with its item of `voter_keys`."""
    deposits, new_joins = [], []
    for public, voter_key in zip(publics, voter_keys, strict=True):
        deposits.append(_verify_without_join(manifest, public))
        if public.join not in verified_joins:
            verify_header(manifest, public.join.header, voter_key)
            new_joins.append(public.join)
    verify_sealed_ballots(manifest, election_key, new_joins)
    return deposits


def verify_deposit(
    manifest: Manifest,
    election_key: Point,
    deposit: Deposit,
    voter_key: bytes,
    verified_joins: Mapping[Join, Point] = NO_JOINS,
) -> VerifiedDeposit:
    """Verify all that a server can: the public part, and that it names the encrypted shares."""
    verify_deposit_shares(manifest, deposit)
    return verify_public_deposit(manifest, election_key, deposit.public, voter_key, verified_joins)


def verify_deposit_copy(manifest: Manifest, deposit: Deposit, digest: bytes) -> None:
    """Verify the parts of `deposit` that its `digest` omits. An honest server verified the rest."""
    public, header = deposit.public, deposit.public.join.header
    if compute_ballot_digest(public.join.ballot) != header.ballot_digest:
        raise VerificationError(f"ballot of voter {header.voter_index} differs from ballot_digest")
    verify_deposit_shares(manifest, deposit)
    verify_signature(header.signing_key, digest, public.signature)


def verify_deposit_shares(manifest: Manifest, deposit: Deposit) -> None:
    """Verify that the encrypted shares of `deposit` are those that its public part names."""
    expected_size = len(manifest.trustees) * compute_share_size(manifest)
    if len(deposit.shares) != expected_size:
        raise VerificationError(
            f"deposit has {len(deposit.shares)} bytes of shares, expected {expected_size}"
        )
    for index in range(len(manifest.trustees)):
        share = get_encrypted_share(manifest, deposit, index)
        verify_encrypted_share(manifest, deposit.public, index, share)


def get_encrypted_share(manifest: Manifest, deposit: Deposit, trustee_index: int) -> bytes:
    """Return the encrypted share for `trustee_index`."""
    return get_share(deposit.shares, trustee_index, compute_share_size(manifest))


def verify_encrypted_share(
    manifest: Manifest, public: PublicDeposit, trustee_index: int, encrypted_share: bytes
) -> None:
    """Verify that `public` names `encrypted_share` as the share for `trustee_index`."""
    if not 0 <= trustee_index < len(manifest.trustees):
        raise VerificationError(f"the manifest has no trustee with index {trustee_index}")
    expected_digest = get_share(public.share_digests, trustee_index, DIGEST_SIZE)
    if _compute_share_digest(encrypted_share) != expected_digest:
        raise VerificationError(
            f"the share for trustee {trustee_index} differs from its digest in the deposit"
        )


def _compute_share_digest(encrypted_share: bytes) -> bytes:
    return hash_fields("deposit-share-digest", encrypted_share)


def _compute_key_context(join_id: bytes) -> bytes:
    return hash_fields("deposit-key", join_id)
