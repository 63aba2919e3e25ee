"""The verification of ballot proofs and of sealed-share proofs, in their two formats.

A proof begins with its Fiat-Shamir challenge. The verifier recomputes the announcements from the
rest. The challenges of the first format are scalars, and those of the second have 128 bits.
"""

from collections.abc import Sequence
from functools import lru_cache

from ruvera.crypto.elgamal import Ciphertext, encode_ciphertexts
from ruvera.crypto.group import (
    BASE,
    ENDOMORPHISM_SCALAR,
    ORDER,
    SCALAR_SIZE,
    VALUE_GENERATOR,
    Generator,
    Point,
    combine_generators,
    decode_scalars,
    encode_points,
    sum_points,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.errors import VerificationError

_CHALLENGE_SIZE = 16
_NEGATED_VALUE_GENERATOR = -VALUE_GENERATOR
_FIXED_POINTS = (BASE.encode(), VALUE_GENERATOR.encode())
# Each of the two fixed points and the election key gets one table.
_get_generator = lru_cache(maxsize=4)(lambda encoding: Generator(Point.decode(encoding)))


class ProofVerifier:
    """Checks proofs that are bound to `context`. Manifest version 3 excludes the first format."""

    def __init__(self, key: bytes, context: bytes, manifest_version: int) -> None:
        self._base, self._value, self._key = map(_get_generator, (*_FIXED_POINTS, key))
        self._prefix = (context, key)
        self._accepts_first_format = manifest_version < 3

    def verify_ballot(self, commitments: Sequence[Point], proof: bytes) -> None:
        """Require that each of `commitments`, and their sum, holds 0 or 1."""
        bits = [*commitments, sum_points(commitments)] if len(commitments) > 1 else commitments
        announcements = []
        if self._accepts_first_format and len(proof) == SCALAR_SIZE * (1 + 3 * len(bits)):
            # Groth and Kohlweiss's proof.
            domain, (challenge, *responses) = (
                "ballot-proof",
                decode_scalars(proof, 1 + 3 * len(bits)),
            )
            for index, bit in enumerate(bits):
                value, blinding, product = responses[3 * index : 3 * index + 3]
                announcements.append(self._commit(value, blinding, bit * -challenge))
                announcements.append(
                    combine_generators([(self._key, product)], bit * (value - challenge))
                )
        else:
            # The OR proof of Cramer, Damgard and Schoenmakers.
            domain = "ballot-proof-2"
            (challenge, *zero_challenges), responses = _decode_proof(
                proof, 1 + len(bits), len(bits)
            )
            for index, (bit, zero_challenge) in enumerate(zip(bits, zero_challenges, strict=True)):
                for point, branch_challenge, response in (
                    (bit, zero_challenge, responses[2 * index]),
                    (
                        bit + _NEGATED_VALUE_GENERATOR,
                        zero_challenge ^ challenge,
                        responses[2 * index + 1],
                    ),
                ):
                    addend = point * -_expand_challenge(branch_challenge)
                    announcements.append(combine_generators([(self._key, response)], addend))
        if challenge != self._compute_challenge(domain, encode_points(commitments), announcements):
            raise VerificationError("ballot validity proof is invalid")

    def verify_sealed(self, ciphertexts: Sequence[Ciphertext], proof: bytes) -> None:
        """Require knowledge of one opening for both halves of each of `ciphertexts`."""
        count = len(ciphertexts)
        if self._accepts_first_format and len(proof) == SCALAR_SIZE * (1 + 2 * count):
            challenge, *responses = decode_scalars(proof, 1 + 2 * count)
            domain, scalar = "sealed-proof", -challenge
        else:
            [challenge], responses = _decode_proof(proof, 1, count)
            domain, scalar = "sealed-proof-2", -_expand_challenge(challenge)
        announcements = []
        for index, (ephemeral, commitment) in enumerate(ciphertexts):
            value, blinding = responses[2 * index : 2 * index + 2]
            announcements.append(combine_generators([(self._base, blinding)], ephemeral * scalar))
            announcements.append(self._commit(value, blinding, commitment * scalar))
        if challenge != self._compute_challenge(
            domain, encode_ciphertexts(ciphertexts), announcements
        ):
            raise VerificationError("sealed share proof is invalid")

    def _commit(self, value: int, blinding: int, addend: Point) -> Point:
        return combine_generators([(self._value, value), (self._key, blinding)], addend)

    def _compute_challenge(
        self, domain: str, statement: bytes, announcements: Sequence[Point]
    ) -> int:
        digest = hash_fields(domain, *self._prefix, statement, encode_points(announcements))
        if domain.endswith("-2"):
            return int.from_bytes(digest[:_CHALLENGE_SIZE])
        return int.from_bytes(digest) % ORDER


def _expand_challenge(challenge: int) -> int:
    return (challenge >> 64) * ENDOMORPHISM_SCALAR + challenge % 2**64


def _decode_proof(
    proof: bytes, challenge_count: int, pair_count: int
) -> tuple[list[int], list[int]]:
    """Return `challenge_count` challenges, and the `2 * pair_count` responses after them."""
    end_offset = challenge_count * _CHALLENGE_SIZE
    offsets = range(0, end_offset, _CHALLENGE_SIZE)
    challenges = [int.from_bytes(proof[offset : offset + _CHALLENGE_SIZE]) for offset in offsets]
    return challenges, list(decode_scalars(proof[end_offset:], 2 * pair_count))
