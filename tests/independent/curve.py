"""Arithmetic on secp256k1 for the checks, without product code."""

from contextlib import suppress
from functools import cache
from itertools import count

from coincurve import PublicKey
from coincurve.utils import GROUP_ORDER_INT as ORDER

from tests.independent.public_record import POINT_SIZE, hash_fields

BASE = PublicKey.from_secret((1).to_bytes(32))


def decode_points(data):
    return [
        PublicKey(data[start : start + POINT_SIZE]) for start in range(0, len(data), POINT_SIZE)
    ]


def encode_points(points):
    return b"".join(point.format(compressed=False) for point in points)


def sum_products(terms):
    """Return the sum of `scalar * point` over the (scalar, point) pairs in `terms`."""
    return PublicKey.combine_keys(
        [point.multiply((scalar % ORDER).to_bytes(32)) for scalar, point in terms if scalar % ORDER]
    )


@cache
def derive_generator(index):
    """Return `G_index`."""
    fields = ("value-generator",) if index == 1 else ("slot-generator", index)
    for counter in count():
        with suppress(ValueError):
            return PublicKey(b"\2" + hash_fields(*fields, counter))
