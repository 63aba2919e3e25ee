"""Exponential ElGamal ciphertexts under the election key."""

from collections.abc import Iterable
from typing import NamedTuple

from ruvera.crypto.group import (
    Point,
    decode_points,
    encode_points,
    split_points,
    sum_encoded_points,
    sum_points,
)


class Ciphertext(NamedTuple):
    """An ElGamal ciphertext, whose second half is a Pedersen commitment to its value."""

    ephemeral: Point
    commitment: Point


def sum_ciphertexts(items: Iterable[Ciphertext]) -> Ciphertext:
    """Return a ciphertext of the sum of the values of `items`."""
    ciphertexts = list(items)
    return Ciphertext(
        sum_points([ciphertext.ephemeral for ciphertext in ciphertexts]),
        sum_points([ciphertext.commitment for ciphertext in ciphertexts]),
    )


def sum_encoded_ciphertexts(rows: Iterable[bytes], count: int) -> list[Ciphertext]:
    """Return the `count` column sums of `rows`, each of which encodes `count` ciphertexts."""
    columns = zip(*(split_points(row, 2 * count) for row in rows), strict=True)
    sums = [sum_encoded_points(column) for column in columns]
    return list(map(Ciphertext, sums[::2], sums[1::2]))


def encode_ciphertexts(items: Iterable[Ciphertext]) -> bytes:
    """Return the ephemeral point and then the commitment of each of `items`."""
    return encode_points([point for ciphertext in items for point in ciphertext])


def decode_ciphertexts(data: bytes, count: int) -> list[Ciphertext]:
    """Return exactly `count` validated ciphertexts from `data`, or raise VerificationError."""
    points = decode_points(data, 2 * count)
    return [Ciphertext(*pair) for pair in zip(points[::2], points[1::2], strict=True)]
