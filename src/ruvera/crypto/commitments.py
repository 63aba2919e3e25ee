"""Pedersen commitments to a vector, blinded by the election key.

Binding needs only that nobody knows a logarithm of a slot generator, so the election's secret key
does not help to open a commitment in two ways.
"""

from collections.abc import Sequence
from functools import cached_property, lru_cache

from ruvera.crypto.group import (
    IDENTITY,
    Generator,
    Point,
    combine_generators,
    derive_generator,
    sum_points,
)

Opening = Sequence[int]
"""The values of a committed vector, followed by its blinding."""


class CommitmentKey:
    """The generators G_1 to G_W for `vector_size` values, and H, which is `election_key`."""

    def __init__(self, election_key: Point, vector_size: int) -> None:
        self.election_key = election_key
        self.opening_size = vector_size + 1
        self.value_generator = derive_generator("value-generator")
        self.blinding_generator = Generator(election_key)
        others = (derive_generator("slot-generator", index) for index in range(2, vector_size + 1))
        self._generators = [self.value_generator, *others, self.blinding_generator]

    def commit_value(self, value: int, blinding: int, addend: Point = IDENTITY) -> Point:
        """Return `G_1 * value + H * blinding`, plus `addend` at no extra inversion."""
        terms = ((self.value_generator, value), (self.blinding_generator, blinding))
        return combine_generators(terms, addend)

    def commit_vector(self, opening: Opening, addend: Point = IDENTITY) -> Point:
        """Return the commitment with `opening`, plus `addend` at no extra inversion."""
        return combine_generators(zip(self._generators, opening, strict=True), addend)

    def prepare_bit_commitment(self, blinding: int) -> Point:
        """Return the part of `commit_bits` that does not depend on the bits."""
        offset = -sum_points(points[0] for points in self._bit_points)
        return combine_generators([(self.blinding_generator, blinding)], offset)

    def commit_bits(self, bits: Sequence[int], prepared_point: Point) -> Point:
        """Return the commitment to `bits`, by the same curve operations for any bits."""
        pairs = zip(self._bit_points, bits, strict=True)
        return sum_points([prepared_point, *(points[bit] for points, bit in pairs)])

    def __reduce__(self) -> tuple[object, ...]:
        """Pickle without the tables. The receiving process has its own."""
        return get_commitment_key, (self.election_key, self.opening_size - 1)

    @cached_property
    def _bit_points(self) -> list[tuple[Point, Point]]:
        """`G_i * (bit + 1)` for each bit. An addition of `G_i * 0` would be skipped."""
        return [(item.point, item.point + item.point) for item in self._generators[:-1]]


@lru_cache(maxsize=8)
def get_commitment_key(election_key: Point, vector_size: int) -> CommitmentKey:
    """Return a cached CommitmentKey, which keeps the table of `election_key`."""
    return CommitmentKey(election_key, vector_size)
