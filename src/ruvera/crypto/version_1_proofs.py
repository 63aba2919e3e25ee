"""The proofs that evidence and device states hold under a manifest of version 1 or 2.

Such a proof is a list of scalars: the challenge, then the responses of each statement.
"""

from collections.abc import Sequence

from ruvera.crypto.elgamal import Ciphertext, commit
from ruvera.crypto.group import (
    BASE,
    ORDER,
    Point,
    combine_generators,
    decode_scalars,
    encode_points,
)
from ruvera.crypto.hashing import hash_fields


def is_ballot_proof(
    key: Point, context: bytes, statement: bytes, bits: Sequence[Point], proof: bytes
) -> bool:
    """Return whether `proof` is Groth and Kohlweiss's proof that each of `bits` holds 0 or 1."""
    challenge, *responses = decode_scalars(proof, 1 + 3 * len(bits))
    announcements = []
    for index, commitment in enumerate(bits):
        value, blinding, product = responses[3 * index : 3 * index + 3]
        announcements.append(commit(key, value, blinding, commitment * -challenge))
        announcements.append(combine_generators([(key, product)], commitment * (value - challenge)))
    return challenge == _compute_challenge("ballot-proof", key, context, statement, announcements)


def is_sealed_proof(
    key: Point, context: bytes, statement: bytes, ciphertexts: Sequence[Ciphertext], proof: bytes
) -> bool:
    """Return whether `proof` shows knowledge of the openings of `ciphertexts`."""
    challenge, *responses = decode_scalars(proof, 1 + 2 * len(ciphertexts))
    announcements = []
    for index, (ephemeral, commitment) in enumerate(ciphertexts):
        value, blinding = responses[2 * index : 2 * index + 2]
        announcements.append(combine_generators([(BASE, blinding)], ephemeral * -challenge))
        announcements.append(commit(key, value, blinding, commitment * -challenge))
    return challenge == _compute_challenge("sealed-proof", key, context, statement, announcements)


def _compute_challenge(
    domain: str, key: Point, context: bytes, statement: bytes, announcements: Sequence[Point]
) -> int:
    digest = hash_fields(domain, context, key.encode(), statement, encode_points(announcements))
    return int.from_bytes(digest) % ORDER
