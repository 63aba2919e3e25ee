"""Distributed generation of the election key, and threshold decryption.

Key generation is Pedersen's protocol with proofs of knowledge. The server with index i holds the
value at position i + 1 of the sum of the dealers' polynomials. Every `context` is a digest that
binds the election and the acting server. Trustees generate and apply their part of the key with
the same functions, under their own indexes.
"""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from math import isqrt
from random import Random

from ruvera.crypto.dleq import DLEQ_PROOF_SIZE, prove_dleq, verify_dleq
from ruvera.crypto.elgamal import Ciphertext
from ruvera.crypto.group import (
    BASE,
    IDENTITY,
    ORDER,
    POINT_SIZE,
    SCALAR_SIZE,
    VALUE_GENERATOR,
    Point,
    decode_points,
    decode_scalars,
    encode_points,
    encode_scalars,
    generate_scalar,
    multiply_base,
    sum_points,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.sharing import (
    evaluate_commitments,
    evaluate_polynomial,
    generate_polynomial,
    interpolate_points,
)
from ruvera.errors import VerificationError
from ruvera.serialization import Record


class Dealing(Record, frozen=True):
    """Commitments to a random polynomial, and its value for each server, encrypted to it.

    `constant_proof` prevents a dealer from cancelling the other dealers' contributions.
    `ephemeral_proof` prevents it from copying another dealer's ephemeral key, which would make a
    complaint reveal a share of that other dealer.
    """

    commitments: bytes
    constant_proof: bytes
    ephemeral_key: bytes
    ephemeral_proof: bytes
    encrypted_shares: bytes


class JointKey:
    """The public half of a threshold key: commitments to the sum of the dealers' polynomials."""

    def __init__(self, commitments: Sequence[Point]) -> None:
        self.public_key = commitments[0]
        self._commitments = commitments
        self._verification_keys: dict[int, Point] = {}

    def get_verification_key(self, server_index: int) -> Point:
        """Return `BASE * key_share` for the server at `server_index`."""
        if server_index not in self._verification_keys:
            key = evaluate_commitments(self._commitments, server_index + 1)
            self._verification_keys[server_index] = key
        return self._verification_keys[server_index]


def create_dealing(
    context: bytes, exchange_keys: Sequence[Point], threshold: int, rng: Random
) -> Dealing:
    """Share a random secret so that any `threshold` owners of `exchange_keys` determine it."""
    coefficients = generate_polynomial(generate_scalar(rng), threshold, rng)
    commitments = [multiply_base(coefficient) for coefficient in coefficients]
    ephemeral_secret = generate_scalar(rng)
    ephemeral_key = multiply_base(ephemeral_secret)
    encrypted_shares = [
        evaluate_polynomial(coefficients, receiver_index + 1)
        + _derive_pad(exchange_key.multiply_secret(ephemeral_secret), receiver_index)
        for receiver_index, exchange_key in enumerate(exchange_keys)
    ]
    context = hash_fields("dealing-proof", context)
    return Dealing(
        commitments=encode_points(commitments),
        constant_proof=prove_dleq(context, [(BASE, commitments[0])], coefficients[0], rng),
        ephemeral_key=ephemeral_key.encode(),
        ephemeral_proof=prove_dleq(context, [(BASE, ephemeral_key)], ephemeral_secret, rng),
        encrypted_shares=encode_scalars(encrypted_shares),
    )


def verify_dealing(context: bytes, dealing: Dealing, server_count: int, threshold: int) -> None:
    """Verify the degree, lengths and proofs of `dealing`. Only receivers can verify the shares."""
    commitments = decode_points(dealing.commitments, threshold)
    if commitments[-1] == IDENTITY:
        raise VerificationError(f"dealing has a degree below {threshold - 1}")
    decode_scalars(dealing.encrypted_shares, server_count)
    context = hash_fields("dealing-proof", context)
    verify_dleq(context, [(BASE, commitments[0])], dealing.constant_proof)
    verify_dleq(context, [(BASE, Point.decode(dealing.ephemeral_key))], dealing.ephemeral_proof)


# The cache lets the speculative and the committed state share one set of verification keys.
@lru_cache(maxsize=4)
def combine_dealings(dealings: tuple[Dealing, ...]) -> JointKey:
    """Return the joint key of the verified `dealings`."""
    columns = zip(*map(_decode_commitments, dealings), strict=True)
    return JointKey([sum_points(column) for column in columns])


def recover_key_share(
    dealings: tuple[Dealing, ...], server_index: int, exchange_secret: int
) -> int:
    """Return a server's key share, or raise VerificationError if a dealer sent an invalid share."""
    key_share = 0
    for dealing in dealings:
        shared_point = Point.decode(dealing.ephemeral_key).multiply_secret(exchange_secret)
        key_share += _decrypt_share(dealing, server_index, shared_point)
    if multiply_base(key_share) != combine_dealings(dealings).get_verification_key(server_index):
        raise VerificationError(f"key share of server {server_index} does not match the dealings")
    return key_share % ORDER


def verify_dealt_sum(dealings: Sequence[Dealing], server_index: int, value: int) -> None:
    """Require that `value` is the sum of the valid shares of `dealings` for `server_index`."""
    points = (
        evaluate_commitments(_decode_commitments(item), server_index + 1) for item in dealings
    )
    if multiply_base(value) != sum_points(points):
        raise VerificationError(f"value of server {server_index} does not match the dealings")


def create_complaint(
    context: bytes, dealing: Dealing, server_index: int, exchange_secret: int, rng: Random
) -> bytes | None:
    """Return a proof that `dealing` has an invalid share for `server_index`, or None if valid."""
    ephemeral_key = Point.decode(dealing.ephemeral_key)
    shared_point = ephemeral_key.multiply_secret(exchange_secret)
    if _is_share_valid(dealing, server_index, shared_point):
        return None
    statement = [(BASE, multiply_base(exchange_secret)), (ephemeral_key, shared_point)]
    proof = prove_dleq(hash_fields("complaint-proof", context), statement, exchange_secret, rng)
    return shared_point.encode() + proof


def verify_complaint(
    context: bytes, dealing: Dealing, server_index: int, exchange_key: Point, complaint: bytes
) -> None:
    """Require that `complaint` proves that `dealing` has an invalid share for `server_index`."""
    shared_point = Point.decode(complaint[:POINT_SIZE])
    statement = [(BASE, exchange_key), (Point.decode(dealing.ephemeral_key), shared_point)]
    verify_dleq(hash_fields("complaint-proof", context), statement, complaint[POINT_SIZE:])
    if _is_share_valid(dealing, server_index, shared_point):
        raise VerificationError(f"complaint of server {server_index} is about a valid share")


def prove_key_share(context: bytes, key_share: int, rng: Random) -> bytes:
    """Return a proof of knowledge of `key_share`."""
    statement = [(BASE, multiply_base(key_share))]
    return prove_dleq(hash_fields("key-share-proof", context), statement, key_share, rng)


def verify_key_share(context: bytes, verification_key: Point, proof: bytes) -> None:
    """Require that `proof` shows knowledge of the key share of `verification_key`."""
    verify_dleq(hash_fields("key-share-proof", context), [(BASE, verification_key)], proof)


def create_decryption_share(
    context: bytes, ciphertexts: Sequence[Ciphertext], key_share: int, rng: Random
) -> bytes:
    """Return `ephemeral * key_share` for each of `ciphertexts`, followed by one proof."""
    bases = [ciphertext.ephemeral for ciphertext in ciphertexts]
    images = [base.multiply_secret(key_share) for base in bases]
    statement = [(BASE, multiply_base(key_share)), *zip(bases, images, strict=True)]
    proof = prove_dleq(hash_fields("decryption-proof", context), statement, key_share, rng)
    return encode_points(images) + proof


def verify_decryption_share(
    context: bytes, ciphertexts: Sequence[Ciphertext], verification_key: Point, share: bytes
) -> None:
    """Require that `share` is for `ciphertexts` and uses the key share of `verification_key`."""
    bases = [ciphertext.ephemeral for ciphertext in ciphertexts]
    images = _decode_decryption_share(share, len(bases))
    statement = [(BASE, verification_key), *zip(bases, images, strict=True)]
    verify_dleq(hash_fields("decryption-proof", context), statement, share[-DLEQ_PROOF_SIZE:])


def combine_decryption_shares(
    ciphertexts: Sequence[Ciphertext], shares: Mapping[int, bytes], max_value: int
) -> list[int]:
    """Return the values of `ciphertexts`, given a threshold of verified shares by server index.

    Raise VerificationError if a value is not between 0 and `max_value`.
    """
    targets = [item.commitment for item in remove_key_part(ciphertexts, shares)]
    return _solve_logarithms(targets, max_value)


def remove_key_part(
    ciphertexts: Sequence[Ciphertext], shares: Mapping[int, bytes]
) -> list[Ciphertext]:
    """Return `ciphertexts` under the rest of the key, given a threshold of one part's `shares`."""
    positions = tuple(holder_index + 1 for holder_index in shares)
    rows = [_decode_decryption_share(share, len(ciphertexts)) for share in shares.values()]
    return [
        Ciphertext(item.ephemeral, item.commitment - interpolate_points(positions, column))
        for item, column in zip(ciphertexts, zip(*rows, strict=True), strict=True)
    ]


def _solve_logarithms(targets: Sequence[Point], max_value: int) -> list[int]:
    """Return each target's logarithm to VALUE_GENERATOR, by baby-step giant-step with one table."""
    step_count = isqrt(max_value * len(targets) // 2) + 1
    baby_steps = {}
    multiple = IDENTITY
    for remainder in range(step_count):
        baby_steps[multiple.encode()] = remainder
        multiple += VALUE_GENERATOR
    giant_step, values = -multiple, []
    for target in targets:
        for offset in range(0, max_value + 1, step_count):
            if (value := offset + baby_steps.get(target.encode(), max_value + 1)) <= max_value:
                values.append(value)
                break
            target += giant_step
        else:
            raise VerificationError(f"decrypted value is not between 0 and {max_value}")
    return values


def _derive_pad(shared_point: Point, receiver_index: int) -> int:
    # The pad needs no authentication tag, because the commitments authenticate the share.
    return int.from_bytes(hash_fields("dealing-pad", shared_point.encode(), receiver_index))


def _decrypt_share(dealing: Dealing, receiver_index: int, shared_point: Point) -> int:
    offset = receiver_index * SCALAR_SIZE
    encrypted_share = int.from_bytes(dealing.encrypted_shares[offset : offset + SCALAR_SIZE])
    return encrypted_share - _derive_pad(shared_point, receiver_index)


def _is_share_valid(dealing: Dealing, receiver_index: int, shared_point: Point) -> bool:
    expected = evaluate_commitments(_decode_commitments(dealing), receiver_index + 1)
    return multiply_base(_decrypt_share(dealing, receiver_index, shared_point)) == expected


def _decode_commitments(dealing: Dealing) -> list[Point]:
    return decode_points(dealing.commitments, len(dealing.commitments) // POINT_SIZE)


def _decode_decryption_share(share: bytes, slot_count: int) -> list[Point]:
    return decode_points(share[:-DLEQ_PROOF_SIZE], slot_count)
