"""Creation and verification of a join."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from ruvera.crypto.channel import ExchangeKey
from ruvera.crypto.elgamal import (
    Ciphertext,
    Opening,
    commit_secret,
    decode_ciphertexts,
    encode_ciphertexts,
    seal,
)
from ruvera.crypto.group import ORDER, Point, decode_points, encode_points, generate_scalar
from ruvera.crypto.proofs import prove_ballot, prove_sealed, verify_ballot, verify_sealed
from ruvera.crypto.signing import SigningKey, verify_signature
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import (
    compute_ballot_context,
    compute_ballot_digest,
    compute_gateway_digest,
    compute_join_id,
    compute_presence_digest,
)
from ruvera.protocol.frames import JoinHeader, PresenceProof, SealedBallot


class BallotPoints(NamedTuple):
    """The decoded points of a verified SealedBallot, one item for each slot."""

    commitments: Sequence[Point]
    sealed_share: Sequence[Ciphertext]


class SealedMask(NamedTuple):
    """The random share of a ballot that is sealed under the election key. It has no choice."""

    openings: list[Opening]
    ciphertexts: bytes
    proof: bytes


class PreparedJoin(NamedTuple):
    """The parts of one join that do not depend on the choice. Use it for one join only."""

    signing_key: SigningKey
    exchange_key: ExchangeKey
    context: bytes
    mask: SealedMask


def prepare_join(
    manifest: Manifest, election_key: Point, voter_index: int, rng: Random
) -> PreparedJoin:
    """Return fresh keys and a fresh mask for one join of `voter_index`."""
    signing_key, exchange_key = SigningKey(rng.randbytes(32)), ExchangeKey(rng.randbytes(32))
    context = compute_ballot_context(manifest.digest, voter_index, signing_key.public_key)
    mask = _seal_mask(election_key, context, manifest.slot_count, rng)
    return PreparedJoin(signing_key, exchange_key, context, mask)


def _seal_mask(election_key: Point, context: bytes, slot_count: int, rng: Random) -> SealedMask:
    openings = [(generate_scalar(rng), generate_scalar(rng)) for _ in range(slot_count)]
    ciphertexts = [seal(election_key, *opening) for opening in openings]
    proof = prove_sealed(election_key, context, ciphertexts, openings, rng)
    return SealedMask(openings, encode_ciphertexts(ciphertexts), proof)


def seal_ballot(
    election_key: Point,
    context: bytes,
    slot_values: Sequence[int],
    rng: Random,
    mask: SealedMask | None = None,
) -> tuple[SealedBallot, list[Opening]]:
    """Return the sealed ballot and, for each slot, the remainder to share with the cluster."""
    masks, sealed_share, proof = mask or _seal_mask(election_key, context, len(slot_values), rng)
    openings = [(value, generate_scalar(rng)) for value in slot_values]
    commitments = [commit_secret(election_key, *opening) for opening in openings]
    validity_proof = prove_ballot(election_key, context, commitments, openings, rng)
    ballot = SealedBallot(encode_points(commitments), validity_proof, sealed_share, proof)
    remainders = [
        ((value - mask_value) % ORDER, (blinding - mask_blinding) % ORDER)
        for (value, blinding), (mask_value, mask_blinding) in zip(openings, masks, strict=True)
    ]
    return ballot, remainders


def sign_header(manifest: Manifest, header: JoinHeader, voter_key: SigningKey) -> JoinHeader:
    """Return `header` with the signature of `voter_key`."""
    return replace(header, signature=voter_key.sign(compute_join_id(manifest.digest, header)))


def verify_header(manifest: Manifest, header: JoinHeader, voter_key: bytes) -> bytes:
    """Verify that `voter_key` signed `header`, and return the join ID."""
    join_id = compute_join_id(manifest.digest, header)
    verify_join_signature(header, join_id, voter_key)
    return join_id


def verify_join_signature(header: JoinHeader, join_id: bytes, voter_key: bytes) -> None:
    """Verify that `voter_key` signed `header`, whose `join_id` the caller has computed."""
    try:
        verify_signature(voter_key, join_id, header.signature)
    except VerificationError as error:
        raise VerificationError(f"join of voter {header.voter_index}: {error}") from error


def verify_gateway_signature(
    manifest: Manifest, header: JoinHeader, gateway: int, signature: bytes
) -> None:
    """Verify that the device of `header` made a Hello's `signature` for the server `gateway`."""
    digest = compute_gateway_digest(manifest.digest, manifest.servers[gateway].name)
    verify_signature(header.signing_key, digest, signature)


def verify_presence(
    manifest: Manifest, header: JoinHeader, gateway: int, proof: PresenceProof
) -> None:
    """Verify that the device of `header` made `proof` for the server with the index `gateway`."""
    name = manifest.servers[gateway].name
    digest = compute_presence_digest(manifest.digest, name, proof.challenge)
    verify_signature(header.signing_key, digest, proof.signature)


def accepts_version_1_proofs(manifest: Manifest) -> bool:
    """Return whether the election may hold joins and releases of a release before 0.4.0."""
    return manifest.version < 3


def verify_sealed_ballot(
    manifest: Manifest, election_key: Point, header: JoinHeader, ballot: SealedBallot
) -> BallotPoints:
    """Verify that `ballot` belongs to `header` and that both of its proofs hold."""
    context = compute_ballot_context(manifest.digest, header.voter_index, header.signing_key)
    is_legacy = accepts_version_1_proofs(manifest)
    try:
        if compute_ballot_digest(manifest, ballot) != header.ballot_digest:
            raise VerificationError("the digest differs from the signed ballot_digest")
        commitments = decode_points(ballot.commitments, manifest.slot_count)
        sealed_share = decode_ciphertexts(ballot.sealed_share, manifest.slot_count)
        verify_ballot(election_key, context, commitments, ballot.validity_proof, is_legacy)
        verify_sealed(election_key, context, sealed_share, ballot.sealed_share_proof, is_legacy)
    except VerificationError as error:
        raise VerificationError(f"ballot of voter {header.voter_index}: {error}") from error
    return BallotPoints(commitments, sealed_share)
