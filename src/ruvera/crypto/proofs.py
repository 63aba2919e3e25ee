"""Non-interactive zero-knowledge proofs about ballots and sealed shares.

A proof begins with its Fiat-Shamir challenge, which hashes the caller's `context` digest, the key,
the statement and the announcements. The verifier recomputes the announcements from the rest of the
proof, and compares the challenge.

The ballot proof is the OR proof of Cramer, Damgard and Schoenmakers. Its prover needs only
fixed-base multiplications, which a browser can precompute.
"""

from collections.abc import Sequence
from random import Random

from ruvera.crypto import version_1_proofs
from ruvera.crypto.elgamal import (
    Ciphertext,
    Opening,
    commit,
    commit_secret,
    encode_ciphertexts,
    seal,
)
from ruvera.crypto.group import (
    BASE,
    ENDOMORPHISM_SCALAR,
    ORDER,
    SCALAR_SIZE,
    VALUE_GENERATOR,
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

CHALLENGE_SIZE = 16

_BALLOT_DOMAIN = "ballot-proof-2"
_SEALED_DOMAIN = "sealed-proof-2"
_NEGATED_VALUE_GENERATOR = -VALUE_GENERATOR


def expand_challenge(challenge: int) -> int:
    """Return the scalar of a 128-bit `challenge`. Distinct challenges have distinct scalars.

    libsecp256k1 splits this scalar into its 64-bit halves, and so needs half of the doublings.
    """
    high_half, low_half = divmod(challenge, 2**64)
    return high_half * ENDOMORPHISM_SCALAR + low_half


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
    # For each bit: the challenge of the simulated branch, and the nonce of each branch.
    secrets = [
        (generate_scalar(rng) % 2**128, (generate_scalar(rng), generate_scalar(rng))) for _ in bits
    ]
    announcements = [
        commit_secret(key, (branch - value) * expand_challenge(simulated_challenge), nonce)
        for (value, _), (simulated_challenge, nonces) in zip(bits, secrets, strict=True)
        for branch, nonce in enumerate(nonces)
    ]
    statement = encode_points(commitments)
    challenge = _compute_challenge(_BALLOT_DOMAIN, key, context, statement, announcements)
    challenges, responses = [challenge], []
    for (value, blinding), (simulated_challenge, nonces) in zip(bits, secrets, strict=True):
        real_challenge = simulated_challenge ^ challenge
        # This selects without reducing a padded `value` to 0 or 1.
        selection = real_challenge + value * (simulated_challenge - real_challenge)
        zero_challenge = selection % ORDER % 2**128
        challenges.append(zero_challenge)
        responses.append(nonces[0] + expand_challenge(zero_challenge) * blinding)
        responses.append(nonces[1] + expand_challenge(zero_challenge ^ challenge) * blinding)
    return _encode_proof(challenges, responses)


def verify_ballot(
    key: Point,
    context: bytes,
    commitments: Sequence[Point],
    proof: bytes,
    accepts_version_1: bool = False,
) -> None:
    """Raise VerificationError unless `proof` shows that `commitments` is a valid ballot."""
    bits = list(commitments)
    if len(bits) > 1:
        bits.append(sum_points(bits))
    statement = encode_points(commitments)
    if accepts_version_1 and len(proof) == SCALAR_SIZE * (1 + 3 * len(bits)):
        is_valid = version_1_proofs.is_ballot_proof(key, context, statement, bits, proof)
    else:
        (challenge, *zero_challenges), responses = _decode_proof(proof, 1 + len(bits), len(bits))
        announcements = []
        for bit, zero_challenge, pair in zip(bits, zero_challenges, responses, strict=True):
            for point, branch_challenge, response in (
                (bit, zero_challenge, pair[0]),
                (bit + _NEGATED_VALUE_GENERATOR, zero_challenge ^ challenge, pair[1]),
            ):
                addend = point * -expand_challenge(branch_challenge)
                announcements.append(combine_generators([(key, response)], addend))
        is_valid = challenge == _compute_challenge(
            _BALLOT_DOMAIN, key, context, statement, announcements
        )
    if not is_valid:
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
    scalar, responses = expand_challenge(challenge), []
    for (value, blinding), (value_nonce, blinding_nonce) in zip(openings, nonces, strict=True):
        responses.append(value_nonce + scalar * value)
        responses.append(blinding_nonce + scalar * blinding)
    return _encode_proof([challenge], responses)


def verify_sealed(
    key: Point,
    context: bytes,
    ciphertexts: Sequence[Ciphertext],
    proof: bytes,
    accepts_version_1: bool = False,
) -> None:
    """Raise VerificationError unless `proof` shows knowledge of the openings of `ciphertexts`."""
    statement = encode_ciphertexts(ciphertexts)
    if accepts_version_1 and len(proof) == SCALAR_SIZE * (1 + 2 * len(ciphertexts)):
        is_valid = version_1_proofs.is_sealed_proof(key, context, statement, ciphertexts, proof)
    else:
        [challenge], responses = _decode_proof(proof, 1, len(ciphertexts))
        scalar, announcements = -expand_challenge(challenge), []
        for (ephemeral, commitment), (value, blinding) in zip(ciphertexts, responses, strict=True):
            announcements.append(combine_generators([(BASE, blinding)], ephemeral * scalar))
            announcements.append(commit(key, value, blinding, commitment * scalar))
        is_valid = challenge == _compute_challenge(
            _SEALED_DOMAIN, key, context, statement, announcements
        )
    if not is_valid:
        raise VerificationError("sealed share proof is invalid")


def _compute_challenge(
    domain: str, key: Point, context: bytes, statement: bytes, announcements: Sequence[Point]
) -> int:
    digest = hash_fields(domain, context, key.encode(), statement, encode_points(announcements))
    return int.from_bytes(digest[:CHALLENGE_SIZE])


def _encode_proof(challenges: Sequence[int], responses: Sequence[int]) -> bytes:
    encoded_challenges = [challenge.to_bytes(CHALLENGE_SIZE) for challenge in challenges]
    return b"".join(encoded_challenges) + encode_scalars(responses)


def _decode_proof(
    proof: bytes, challenge_count: int, pair_count: int
) -> tuple[list[int], list[tuple[int, int]]]:
    """Return `challenge_count` challenges, and the `pair_count` pairs of responses after them."""
    if pair_count < 1:
        raise VerificationError("proof covers no slot")
    end_offset = challenge_count * CHALLENGE_SIZE
    responses = decode_scalars(proof[end_offset:], 2 * pair_count)
    offsets = range(0, end_offset, CHALLENGE_SIZE)
    challenges = [int.from_bytes(proof[offset : offset + CHALLENGE_SIZE]) for offset in offsets]
    return challenges, list(zip(responses[::2], responses[1::2], strict=True))
