"""Proofs that one secret scalar maps each of several bases to its image.

With one base this is a Schnorr proof of knowledge, and with more a Chaum-Pedersen proof of equal
discrete logarithms. The secrets are long-lived, so the prover does all of its multiplications
with libsecp256k1's constant-time routines.
"""

from collections.abc import Sequence
from random import Random

from coincurve import PrivateKey

from ruvera.crypto.group import (
    ORDER,
    SCALAR_SIZE,
    Point,
    decode_scalars,
    encode_points,
    encode_scalars,
    generate_scalar,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.errors import VerificationError

DLEQ_PROOF_SIZE = 2 * SCALAR_SIZE

Statement = Sequence[tuple[Point, Point]]
"""Pairs (base, image) with `image == base * secret`."""


def prove_dleq(context: bytes, statement: Statement, secret: int, rng: Random) -> bytes:
    """Return the challenge and response that prove knowledge of the nonzero `secret`."""
    nonce = generate_scalar(rng)
    announcements = [base.multiply_secret(nonce) for base, _ in statement]
    challenge = encode_scalars([_compute_challenge(context, statement, announcements)])
    response = PrivateKey(encode_scalars([secret])).multiply(challenge).add(encode_scalars([nonce]))
    return challenge + response.secret


def verify_dleq(context: bytes, statement: Statement, proof: bytes) -> None:
    """Raise VerificationError unless `proof` is valid for `statement` in `context`."""
    challenge, response = decode_scalars(proof, 2)
    announcements = [base * response + image * -challenge for base, image in statement]
    if challenge != _compute_challenge(context, statement, announcements):
        raise VerificationError("discrete logarithm proof is invalid")


def _compute_challenge(context: bytes, statement: Statement, announcements: list[Point]) -> int:
    points = encode_points([point for pair in statement for point in pair])
    digest = hash_fields("dleq-proof", context, points, encode_points(announcements))
    return int.from_bytes(digest) % ORDER
