"""The zero-knowledge proof that a vector commitment P holds a witness v that meets its constraints.

Q is the constraints' combination by the powers of y, which is hashed from P. For the response
f = a + d * v to the challenge d,

    Q(f, d) = t0 + d * t1 + d**2 * Q(v, 1).

The prover commits to t0 and t1 before the challenge, so it can answer only if Q(v, 1) is 0.

The proof includes S, the commitment to a, unless the witness has one bit.
"""

from random import Random
from typing import NamedTuple

from ruvera.crypto.challenges import (
    CHALLENGE_SIZE,
    derive_challenge,
    encode_responses,
    expand_challenge,
)
from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.constraints import ConstraintSystem
from ruvera.crypto.group import (
    COMPRESSED_POINT_SIZE,
    POINT_SIZE,
    SCALAR_SIZE,
    Point,
    decode_scalars,
    generate_scalars,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.opening_claims import OpeningClaim
from ruvera.errors import VerificationError

_DOMAIN = "ballot-proof-3"
_NAME = "ballot validity proof"
_NONCE_POINT_OFFSET = CHALLENGE_SIZE + COMPRESSED_POINT_SIZE


class ValidityNonces(NamedTuple):
    """The randomness of one proof. Two proofs with the same nonces reveal the ballot."""

    opening: Opening
    constant_blinding: int
    linear_blinding: int
    commitment: Point


def compute_validity_proof_size(constraints: ConstraintSystem) -> int:
    """Return the size in bytes of a proof."""
    return _get_responses_offset(constraints) + SCALAR_SIZE * (constraints.witness_size + 2)


def generate_validity_nonces(key: CommitmentKey, rng: Random) -> ValidityNonces:
    """Return the part of a proof that does not depend on the witness."""
    *opening, constant_blinding, linear_blinding = generate_scalars(rng, key.opening_size + 2)
    return ValidityNonces(opening, constant_blinding, linear_blinding, key.commit_vector(opening))


def prove_validity(
    key: CommitmentKey,
    constraints: ConstraintSystem,
    context: bytes,
    commitment: bytes,
    opening: Opening,
    nonces: ValidityNonces,
) -> bytes:
    """Return the proof for the compressed `commitment`. It verifies only for a valid `opening`."""
    digest = _derive_combiner(key, context, commitment)
    combiner, masks = int.from_bytes(digest), nonces.opening[:-1]
    shifted_masks = [mask + value for mask, value in zip(masks, opening[:-1], strict=True)]
    constant_term = constraints.evaluate_constraints(masks, 0, combiner)
    linear_term = constraints.evaluate_constraints(shifted_masks, 1, combiner) - constant_term
    constant_point = key.commit_value(constant_term, nonces.constant_blinding)
    linear_point = key.commit_value(linear_term, nonces.linear_blinding)
    challenge = derive_challenge(_DOMAIN, digest, [nonces.commitment, constant_point, linear_point])
    responses = encode_responses(
        challenge, [*nonces.opening, nonces.constant_blinding], [*opening, nonces.linear_blinding]
    )
    nonce_point = nonces.commitment.encode() if constraints.is_vector else b""
    return challenge + linear_point.encode_compressed() + nonce_point + responses


def reduce_validity_proof(
    key: CommitmentKey,
    constraints: ConstraintSystem,
    context: bytes,
    commitment: bytes,
    proof: bytes,
) -> tuple[Point, list[OpeningClaim]]:
    """Return P, which holds a valid ballot if the claims are true, or raise VerificationError."""
    point, offset = Point.decode_compressed(commitment), _get_responses_offset(constraints)
    linear_point = Point.decode_compressed(proof[CHALLENGE_SIZE:_NONCE_POINT_OFFSET])
    *responses, blinding = decode_scalars(proof[offset:], key.opening_size + 1)
    digest, scalar = _derive_combiner(key, context, commitment), expand_challenge(proof)
    if constraints.is_vector:
        nonce_point = Point.decode(proof[_NONCE_POINT_OFFSET:offset])
        claims = [OpeningClaim(_NAME, responses, nonce_point + point * scalar)]
    else:
        nonce_point, claims = key.commit_vector(responses, point * -scalar), []
    value = constraints.evaluate_constraints(responses[:-1], scalar, int.from_bytes(digest))
    constant_point = key.commit_value(value, blinding, linear_point * -scalar)
    announcements = [nonce_point, constant_point, linear_point]
    if proof[:CHALLENGE_SIZE] != derive_challenge(_DOMAIN, digest, announcements):
        raise VerificationError(f"{_NAME} is invalid")
    return point, claims


def _get_responses_offset(constraints: ConstraintSystem) -> int:
    return _NONCE_POINT_OFFSET + POINT_SIZE * constraints.is_vector


def _derive_combiner(key: CommitmentKey, context: bytes, commitment: bytes) -> bytes:
    return hash_fields("ballot-constraints", context, key.election_key.encode(), commitment)
