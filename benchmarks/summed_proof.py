"""Compares each member's proof of its sealed share with one proof of their sum.

Run from the repository root: python -m benchmarks.summed_proof
"""

from random import Random
from statistics import median
from time import thread_time
from timeit import Timer

from ruvera.crypto.elgamal import (
    Opening,
    decode_ciphertexts,
    encode_ciphertexts,
    seal,
    sum_ciphertexts,
)
from ruvera.crypto.group import ORDER, Point, generate_scalars, multiply_base
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.proofs import prove_sealed, verify_sealed
from ruvera.errors import VerificationError

CLUSTER_SIZE = 24
REPEAT_COUNT = 200


def compute_challenge(shares: bytes, announcements: bytes) -> int:
    """Stand in for the cluster ID, which would cover every member's share and announcement."""
    return int.from_bytes(hash_fields("summed-proof", shares, announcements)) % ORDER


def compute_response(opening: Opening, nonce: Opening, challenge: int) -> Opening:
    """Return the pair that a member would add to its deal."""
    return (nonce[0] + challenge * opening[0]) % ORDER, (nonce[1] + challenge * opening[1]) % ORDER


def verify_sum(key: Point, shares: bytes, announcements: bytes, response: Opening) -> None:
    """Raise VerificationError unless `response` shows knowledge of an opening of the sum."""
    challenge = compute_challenge(shares, announcements)
    share, announcement = (
        sum_ciphertexts(decode_ciphertexts(data, CLUSTER_SIZE)) for data in (shares, announcements)
    )
    expected = [
        first + second * challenge for first, second in zip(announcement, share, strict=True)
    ]
    if list(seal(key, *response)) != expected:
        raise VerificationError("summed proof is invalid")


def main() -> None:
    rng, key, context = Random(0), multiply_base(3**150), bytes(32)
    openings, nonces = (
        [tuple(generate_scalars(rng, 2)) for _ in range(CLUSTER_SIZE)] for _ in range(2)
    )
    ciphertexts = [seal(key, *opening) for opening in openings]
    shares = encode_ciphertexts(ciphertexts)
    announcements = encode_ciphertexts(seal(key, *nonce) for nonce in nonces)
    challenge = compute_challenge(shares, announcements)
    responses = [compute_response(*pair, challenge) for pair in zip(openings, nonces, strict=True)]
    response = tuple(map(sum, zip(*responses, strict=True)))
    proofs = [
        prove_sealed(key, context, [ciphertext], [opening], rng)
        for ciphertext, opening in zip(ciphertexts, openings, strict=True)
    ]

    def verify_each() -> None:
        decoded_shares = decode_ciphertexts(shares, CLUSTER_SIZE)
        for ciphertext, proof in zip(decoded_shares, proofs, strict=True):
            verify_sealed(key, context, [ciphertext], proof)
        sum_ciphertexts(decoded_shares)

    timers = [
        Timer(operation, timer=thread_time)
        for operation in (verify_each, lambda: verify_sum(key, shares, announcements, response))
    ]
    samples = [[timer.timeit(1) for timer in timers] for _ in range(REPEAT_COUNT)]
    each_s, summed_s = map(median, zip(*samples, strict=True))
    print(f"us for each cluster: individual {each_s * 1e6:.0f}, summed {summed_s * 1e6:.0f}")

    difference = responses[0][0] - compute_response(openings[0], nonces[0], challenge - 1)[0]
    print(f"two responses with one nonce reveal the mask: {difference % ORDER == openings[0][0]}")


if __name__ == "__main__":
    main()
