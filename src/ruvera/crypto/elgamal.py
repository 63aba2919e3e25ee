"""Pedersen commitments and exponential ElGamal under the election key."""

from collections.abc import Iterable
from typing import NamedTuple

from ruvera.crypto.group import (
    ORDER,
    VALUE_GENERATOR,
    Point,
    combine_generators,
    decode_points,
    encode_points,
    multiply_base,
    sum_points,
)

Opening = tuple[int, int]
"""The (value, blinding) pair that opens a commitment."""


PADDED_BITS = (2 * ORDER, 2 * ORDER + 1)
"""0 and 1 modulo ORDER. The time of integer arithmetic depends on sizes, and these are equal."""


class Ciphertext(NamedTuple):
    """An ElGamal ciphertext, whose second half is a Pedersen commitment to its value."""

    ephemeral: Point
    commitment: Point


def commit(key: Point, value: int, blinding: int, addend: Point | None = None) -> Point:
    """Return `VALUE_GENERATOR * value + key * blinding`, plus `addend` at no extra inversion."""
    return combine_generators(((VALUE_GENERATOR, value), (key, blinding)), addend)


def commit_secret(key: Point, value: int, blinding: int) -> Point:
    """Return `commit(key, value, blinding)` by the same curve operations for every `value`.

    A multiplication by 0 would be skipped, so the random `blinding` also masks `value`.
    """
    return combine_generators(
        ((VALUE_GENERATOR, value + blinding), (VALUE_GENERATOR, -blinding), (key, blinding))
    )


def seal(key: Point, value: int, blinding: int) -> Ciphertext:
    """Encrypt `value` under `key` with the randomness `blinding`."""
    return Ciphertext(multiply_base(blinding), commit(key, value, blinding))


def sum_ciphertexts(items: Iterable[Ciphertext]) -> Ciphertext:
    """Return a ciphertext of the sum of the values of `items`."""
    ciphertexts = list(items)
    return Ciphertext(
        sum_points([ciphertext.ephemeral for ciphertext in ciphertexts]),
        sum_points([ciphertext.commitment for ciphertext in ciphertexts]),
    )


def encode_ciphertexts(items: Iterable[Ciphertext]) -> bytes:
    """Return the ephemeral point and then the commitment of each of `items`."""
    return encode_points([point for ciphertext in items for point in ciphertext])


def decode_ciphertexts(data: bytes, count: int) -> list[Ciphertext]:
    """Return exactly `count` validated ciphertexts from `data`, or raise VerificationError."""
    points = decode_points(data, 2 * count)
    return [Ciphertext(*pair) for pair in zip(points[::2], points[1::2], strict=True)]
