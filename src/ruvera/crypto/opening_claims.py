"""The batched check of many equations `commit_vector(opening) == commitment`.

One vector commitment checks a linear combination of all equations. Its 128-bit weights are hashed
from every opening and commitment, so a batch with a false equation passes with a probability of
2**-128 for each hash that a forger computes. See journal/decisions/batched-openings.md.
"""

from collections.abc import Sequence
from operator import mul
from typing import NamedTuple

from ruvera.crypto.challenges import derive_weights
from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.group import Point, encode_scalars, sum_points
from ruvera.crypto.hashing import hash_fields


class OpeningClaim(NamedTuple):
    """The unverified last equation of the proof `proof_name`: `opening` opens `commitment`."""

    proof_name: str
    opening: Opening
    commitment: Point


def find_false_claim(key: CommitmentKey, claims: Sequence[OpeningClaim]) -> int | None:
    """Return the index of a false one of `claims`, or None if all are true."""
    if not claims or _is_combination_true(key, claims):
        return None
    return next(
        index
        for index, claim in enumerate(claims)
        if key.commit_vector(claim.opening) != claim.commitment
    )


def _is_combination_true(key: CommitmentKey, claims: Sequence[OpeningClaim]) -> bool:
    weights = derive_weights("opening-weight", _hash_claims(key, claims), len(claims))
    columns = zip(*(claim.opening for claim in claims), strict=True)
    opening = [sum(map(mul, weights, column)) for column in columns]
    commitment = sum_points(map(mul, (claim.commitment for claim in claims), weights))
    return key.commit_vector(opening) == commitment


def _hash_claims(key: CommitmentKey, claims: Sequence[OpeningClaim]) -> bytes:
    data = b"".join(claim.commitment.encode() + encode_scalars(claim.opening) for claim in claims)
    return hash_fields("opening-claims", key.election_key.encode(), key.opening_size, data)
