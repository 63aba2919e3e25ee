"""Non-interactive zero-knowledge proofs about ballots and sealed shares.

A proof is a list of scalars: one Fiat-Shamir challenge, then the responses of each statement.
The verifier recomputes the prover's announcements from them and compares the challenge. The
challenge hashes the caller's `context` digest, the key, the statement and the announcements.

The ballot proof is Groth and Kohlweiss's proof that a commitment holds a bit. Its prover has no
branch on the bit and needs only fixed-base multiplications, which a browser can precompute.
"""

from collections.abc import Sequence
from random import Random

from ruvera.crypto.elgamal import Ciphertext, Opening, commit, encode_ciphertexts, seal
from ruvera.crypto.group import (
    BASE,
    ORDER,
    Point,
    combine_generators,
    decode_scalars,
    encode_points,
    encode_scalars,
    generate_scalar,
    sum_points,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.errors import VerificationError

_BALLOT_DOMAIN = "ballot-proof"
_SEALED_DOMAIN = "sealed-proof"


def prove_ballot(
    key: Point,
    context: bytes,
    commitments: Sequence[Point],
    openings: Sequence[Opening],
    rng: Random,
) -> bytes:
    """Prove that each of `commitments`, and their sum, holds 0 or 1.

    If `openings` is not a valid ballot, the result fails verification.
    """
    bits = list(openings)
    if len(bits) > 1:
        bits.append((sum(value for value, _ in bits), sum(blinding for _, blinding in bits)))
    nonces = [[generate_scalar(rng) for _ in range(3)] for _ in bits]
    announcements = []
    for (value, _), (value_nonce, blinding_nonce, product_nonce) in zip(bits, nonces, strict=True):
        announcements.append(commit(key, value_nonce, blinding_nonce))
        announcements.append(commit(key, value_nonce * value, product_nonce))
    statement = encode_points(commitments)
    challenge = _compute_challenge(_BALLOT_DOMAIN, key, context, statement, announcements)
    scalars = [challenge]
    for (value, blinding), (value_nonce, blinding_nonce, product_nonce) in zip(
        bits, nonces, strict=True
    ):
        value_response = value_nonce + challenge * value
        scalars.append(value_response)
        scalars.append(blinding_nonce + challenge * blinding)
        scalars.append(product_nonce + (challenge - value_response) * blinding)
    return encode_scalars(scalars)


def verify_ballot(key: Point, context: bytes, commitments: Sequence[Point], proof: bytes) -> None:
    """Raise VerificationError unless `proof` shows that `commitments` is a valid ballot."""
    bits = list(commitments)
    if len(bits) > 1:
        bits.append(sum_points(bits))
    challenge, responses = _decode_proof(proof, len(bits), 3)
    announcements = []
    for commitment, (value, blinding, product) in zip(bits, responses, strict=True):
        announcements.append(commit(key, value, blinding, commitment * -challenge))
        announcements.append(combine_generators([(key, product)], commitment * (value - challenge)))
    statement = encode_points(commitments)
    if challenge != _compute_challenge(_BALLOT_DOMAIN, key, context, statement, announcements):
        raise VerificationError("ballot validity proof is invalid")


def prove_sealed(
    key: Point,
    context: bytes,
    ciphertexts: Sequence[Ciphertext],
    openings: Sequence[Opening],
    rng: Random,
) -> bytes:
    """Prove knowledge of one opening for both halves of each of `ciphertexts`."""
    nonces = [(generate_scalar(rng), generate_scalar(rng)) for _ in openings]
    announcements = [point for nonce in nonces for point in seal(key, *nonce)]
    statement = encode_ciphertexts(ciphertexts)
    challenge = _compute_challenge(_SEALED_DOMAIN, key, context, statement, announcements)
    scalars = [challenge]
    for (value, blinding), (value_nonce, blinding_nonce) in zip(openings, nonces, strict=True):
        scalars.append(value_nonce + challenge * value)
        scalars.append(blinding_nonce + challenge * blinding)
    return encode_scalars(scalars)


def verify_sealed(
    key: Point, context: bytes, ciphertexts: Sequence[Ciphertext], proof: bytes
) -> None:
    """Raise VerificationError unless `proof` shows knowledge of the openings of `ciphertexts`."""
    challenge, responses = _decode_proof(proof, len(ciphertexts), 2)
    announcements = []
    for (ephemeral, commitment), (value, blinding) in zip(ciphertexts, responses, strict=True):
        announcements.append(combine_generators([(BASE, blinding)], ephemeral * -challenge))
        announcements.append(commit(key, value, blinding, commitment * -challenge))
    statement = encode_ciphertexts(ciphertexts)
    if challenge != _compute_challenge(_SEALED_DOMAIN, key, context, statement, announcements):
        raise VerificationError("sealed share proof is invalid")


def _compute_challenge(
    domain: str, key: Point, context: bytes, statement: bytes, announcements: Sequence[Point]
) -> int:
    digest = hash_fields(domain, context, key.encode(), statement, encode_points(announcements))
    return int.from_bytes(digest) % ORDER


def _decode_proof(
    proof: bytes, statement_count: int, response_count: int
) -> tuple[int, list[list[int]]]:
    """Return the challenge, and `response_count` responses for each statement."""
    if statement_count < 1:
        raise VerificationError("proof covers no slot")
    scalars = decode_scalars(proof, 1 + statement_count * response_count)
    offsets = range(1, len(scalars), response_count)
    return scalars[0], [scalars[offset : offset + response_count] for offset in offsets]
