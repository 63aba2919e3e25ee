"""The 128-bit Fiat-Shamir challenges of the ballot's proofs, and the responses to them.

A proof begins with its challenge. The verifier recomputes the announcements from the rest of the
proof, and compares the challenge. The announcement of a vector of several values is in the proof
instead, so that one vector commitment can check those of many proofs.
"""

from collections.abc import Iterable, Sequence

from ruvera.crypto.group import ENDOMORPHISM_SCALAR, ORDER, Point, encode_points, encode_scalars
from ruvera.crypto.hashing import hash_fields

CHALLENGE_SIZE = 16


def derive_challenge(domain: str, statement_digest: bytes, announcements: Iterable[Point]) -> bytes:
    """Return the challenge of a proof of the statement that `statement_digest` covers."""
    return hash_fields(domain, statement_digest, encode_points(announcements))[:CHALLENGE_SIZE]


def expand_challenge(data: bytes) -> int:
    """Return the scalar of the first 16 bytes of `data`. Distinct bytes have distinct scalars.

    libsecp256k1 splits this scalar into its 64-bit halves, and so needs half of the doublings.
    """
    high_half, low_half = divmod(int.from_bytes(data[:CHALLENGE_SIZE]), 2**64)
    return (high_half * ENDOMORPHISM_SCALAR + low_half) % ORDER


def derive_weights(domain: str, seed: bytes, count: int) -> list[int]:
    """Return the `count` weights of a random linear combination of what `seed` covers.

    The first weight is 1, which costs no soundness: an error in that term alone cannot cancel.
    """
    return [1, *(expand_challenge(hash_fields(domain, seed, i)) for i in range(2, count + 1))]


def encode_responses(challenge: bytes, nonces: Sequence[int], secrets: Sequence[int]) -> bytes:
    """Return `nonce + challenge * secret` for each of `secrets`."""
    scalar = expand_challenge(challenge)
    return encode_scalars(
        nonce + scalar * secret for nonce, secret in zip(nonces, secrets, strict=True)
    )
