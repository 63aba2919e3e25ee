"""A ballot's random pad, encrypted slot by slot under the election key, and its proof.

    (A_i, D_i) = (B * k_i, G_1 * m_i + H * k_i) for each slot        M = commit_vector(m, s)

The proof shows knowledge of (m, s), and that the ciphertexts hold the same m. It folds all
ciphertexts into one, with 128-bit weights that are hashed from them. The pads of the slack bits
are not encrypted.

A witness of one bit has s = k_1, so M is D_1. M, its announcement and the last response are
omitted.
"""

from operator import mul
from random import Random
from typing import NamedTuple

from ruvera.crypto.challenges import (
    CHALLENGE_SIZE,
    derive_challenge,
    derive_weights,
    encode_responses,
    expand_challenge,
)
from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.constraints import ConstraintSystem
from ruvera.crypto.group import (
    BASE,
    COMPRESSED_POINT_SIZE,
    POINT_SIZE,
    SCALAR_SIZE,
    Generator,
    Point,
    combine_encoded_points,
    combine_generators,
    decode_scalars,
    encode_points,
    generate_scalars,
    multiply_base,
    split_points,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.opening_claims import OpeningClaim
from ruvera.errors import VerificationError

_DOMAIN = "pad-proof"
_NAME = "pad proof"
_BASE_GENERATOR = Generator(BASE)


class Pad(NamedTuple):
    """The secret (m, s), the encoded ciphertexts and M, and their proof."""

    opening: Opening
    sealed_pad: bytes
    proof: bytes


def compute_pad_sizes(constraints: ConstraintSystem) -> tuple[int, int]:
    """Return the size in bytes of a sealed pad, and that of its proof."""
    commitment_size = COMPRESSED_POINT_SIZE if constraints.is_vector else 0
    return (
        _get_ciphertexts_size(constraints) + commitment_size,
        _get_responses_offset(constraints) + SCALAR_SIZE * _count_responses(constraints),
    )


def get_pad_ciphertexts(constraints: ConstraintSystem, sealed_pad: bytes) -> bytes:
    """Return the encoded ciphertexts of `sealed_pad`."""
    return sealed_pad[: _get_ciphertexts_size(constraints)]


def decode_pad_commitment(constraints: ConstraintSystem, sealed_pad: bytes) -> Point:
    """Return M, or raise VerificationError."""
    if constraints.is_vector:
        return Point.decode_compressed(sealed_pad[_get_ciphertexts_size(constraints) :])
    return Point.decode(sealed_pad[POINT_SIZE:])


def generate_pad(
    key: CommitmentKey, constraints: ConstraintSystem, context: bytes, rng: Random
) -> Pad:
    """Return a fresh pad, whose proof is bound to `context`."""
    opening = generate_scalars(rng, key.opening_size)
    slot_count = constraints.slot_count
    secrets = generate_scalars(rng, slot_count) if constraints.is_vector else opening[-1:]
    sealed_pad = encode_points(
        point
        for value, secret in zip(opening, secrets, strict=False)
        for point in (multiply_base(secret), key.commit_value(value, secret))
    )
    if constraints.is_vector:
        sealed_pad += key.commit_vector(opening).encode_compressed()
    proof = prove_pad(key, constraints, context, sealed_pad, opening, secrets, rng)
    return Pad(opening, sealed_pad, proof)


def prove_pad(
    key: CommitmentKey,
    constraints: ConstraintSystem,
    context: bytes,
    sealed_pad: bytes,
    opening: Opening,
    slot_secrets: list[int],
    rng: Random,
) -> bytes:
    """Prove that `sealed_pad` was made from `opening` and from `slot_secrets`, the k_i."""
    seed, weights = _derive_weights(key, constraints, context, sealed_pad)
    nonces = generate_scalars(rng, _count_responses(constraints))
    secrets = [*opening, sum(map(mul, weights, slot_secrets))][: len(nonces)]
    announcements = [
        multiply_base(nonces[-1]),
        key.commit_value(sum(map(mul, weights, nonces)), nonces[-1]),
    ]
    if constraints.is_vector:
        announcements.append(key.commit_vector(nonces[:-1]))
    challenge = derive_challenge(_DOMAIN, seed, announcements)
    responses = encode_responses(challenge, nonces, secrets)
    return challenge + encode_points(announcements[2:]) + responses


def reduce_pad_proof(
    key: CommitmentKey,
    constraints: ConstraintSystem,
    context: bytes,
    sealed_pad: bytes,
    proof: bytes,
) -> tuple[Point, list[OpeningClaim]]:
    """Return M, whose pad is in the ciphertexts if the claims hold, or raise VerificationError."""
    commitment, claims = decode_pad_commitment(constraints, sealed_pad), []
    offset = _get_responses_offset(constraints)
    points = split_points(get_pad_ciphertexts(constraints, sealed_pad), 2 * constraints.slot_count)
    responses = decode_scalars(proof[offset:], _count_responses(constraints))
    seed, weights = _derive_weights(key, constraints, context, sealed_pad)
    scalar = -expand_challenge(proof)
    ephemeral_addend = combine_encoded_points(points[0::2], weights) * scalar
    value_addend = combine_encoded_points(points[1::2], weights) * scalar
    announcements = [
        combine_generators([(_BASE_GENERATOR, responses[-1])], ephemeral_addend),
        key.commit_value(sum(map(mul, weights, responses)), responses[-1], value_addend),
    ]
    if constraints.is_vector:
        announcements.append(Point.decode(proof[CHALLENGE_SIZE:offset]))
        claims.append(OpeningClaim(_NAME, responses[:-1], announcements[-1] + commitment * -scalar))
    if proof[:CHALLENGE_SIZE] != derive_challenge(_DOMAIN, seed, announcements):
        raise VerificationError(f"{_NAME} is invalid")
    return commitment, claims


def _derive_weights(
    key: CommitmentKey, constraints: ConstraintSystem, context: bytes, sealed_pad: bytes
) -> tuple[bytes, list[int]]:
    """Return the digest of the statement, and the weight of each slot."""
    seed = hash_fields("pad-fold", context, key.election_key.encode(), sealed_pad)
    return seed, derive_weights("pad-weight", seed, constraints.slot_count)


def _get_responses_offset(constraints: ConstraintSystem) -> int:
    return CHALLENGE_SIZE + POINT_SIZE * constraints.is_vector


def _count_responses(constraints: ConstraintSystem) -> int:
    return constraints.witness_size + 1 + constraints.is_vector


def _get_ciphertexts_size(constraints: ConstraintSystem) -> int:
    return 2 * POINT_SIZE * constraints.slot_count
