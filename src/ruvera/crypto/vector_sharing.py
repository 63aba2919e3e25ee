"""Pedersen's verifiable sharing of a ballot's remainder, and the opening of a sum of remainders.

A dealer commits to the `threshold` coefficient vectors of a polynomial f, of which the constant is
its remainder. The receiver at a position p from 1 to `share_count` gets f(p) times the Lagrange
weight of p, so all shares add up to the remainder. A partial sum is a receiver's sum of shares from
several dealers, without the weight. Any `threshold` partial sums determine the sum of remainders.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence
from random import Random

from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.group import (
    ORDER,
    SCALAR_SIZE,
    Point,
    decode_scalars,
    generate_scalars,
    sum_points,
)
from ruvera.crypto.sharing import (
    compute_inverse_lagrange_weights,
    compute_lagrange_weights,
    evaluate_commitments,
    interpolate_vectors,
)
from ruvera.errors import InvariantError


class PreparedPolynomial:
    """The random coefficients of one dealing, with commitments for an expected `threshold`.

    Never persist or copy it. Two dealings from one instance would reveal their difference.
    """

    def __init__(self, key: CommitmentKey, threshold: int, rng: Random) -> None:
        self._key = key
        self._rng = rng
        self._coefficients: list[Opening] = []
        self._commitments: list[Point] = []
        self._is_used = False
        self._draw_coefficients(threshold)

    def split_remainder(
        self, remainder: Opening, commitment: Point, share_count: int, threshold: int
    ) -> tuple[list[Point], list[Opening]]:
        """Return the commitments, from that of `remainder` upward, and each position's share."""
        if self._is_used:
            raise InvariantError("split_remainder was already called for this PreparedPolynomial")
        self._is_used = True
        self._draw_coefficients(threshold)
        weights = compute_lagrange_weights(_list_positions(share_count))
        rows = _evaluate_vectors(self._coefficients[: threshold - 1], share_count)
        shares: list[Opening] = [
            [weight * (item + offset) % ORDER for item, offset in zip(remainder, row, strict=True)]
            for weight, row in zip(weights, rows, strict=True)
        ]
        return [commitment, *self._commitments[: threshold - 1]], shares

    def _draw_coefficients(self, threshold: int) -> None:
        """Draw the coefficients that are missing for `threshold`, and commit to them."""
        if threshold < 2:
            raise ValueError(f"threshold must be at least 2, got {threshold}")
        while len(self._coefficients) < threshold - 1:
            self._coefficients.append(generate_scalars(self._rng, self._key.opening_size))
            self._commitments.append(self._key.commit_vector(self._coefficients[-1]))


def _evaluate_vectors(coefficients: Sequence[Opening], share_count: int) -> Iterator[Iterable[int]]:
    """Yield the unreduced f(p) - f(0) for each position p, given `coefficients` from degree 1 up.

    Each vector is packed into one integer, with fields so wide that no carry leaves one. A step of
    Horner's method is then one operation for the whole vector.
    """
    growth = len(coefficients) * share_count ** len(coefficients)
    field_size = SCALAR_SIZE + (growth.bit_length() + 7) // 8
    layout = struct.Struct(f"{field_size}s" * len(coefficients[0]))
    packed_vectors = [
        int.from_bytes(b"".join([item.to_bytes(field_size) for item in vector]))
        for vector in reversed(coefficients)
    ]
    for position in _list_positions(share_count):
        value = 0
        for vector in packed_vectors:
            value = (value + vector) * position
        yield map(int.from_bytes, layout.unpack(value.to_bytes(layout.size)))


def sum_shares(shares: Iterable[Opening], position: int, share_count: int) -> Opening:
    """Return the partial sum of `shares`, which dealers made for `position`."""
    inverse = compute_inverse_lagrange_weights(_list_positions(share_count))[position - 1]
    return [sum(column) * inverse % ORDER for column in zip(*shares, strict=True)]


def sum_commitments(rows: Iterable[Sequence[Point]]) -> list[Point]:
    """Return the commitments to the sum of polynomials, given those to each polynomial."""
    return [sum_points(column) for column in zip(*rows, strict=True)]


def is_valid_partial_sum(
    key: CommitmentKey, commitments: Sequence[Point], position: int, partial_sum: Opening
) -> bool:
    """Return whether `partial_sum` is the value at `position` of the committed polynomial."""
    return key.commit_vector(partial_sum) == evaluate_commitments(commitments, position)


class SumCollector:
    """Holds partial sums until a threshold of valid ones yields the `opening` of `commitments[0]`.

    It checks single partial sums only if their combination is wrong.
    """

    def __init__(self, key: CommitmentKey, commitments: Sequence[Point]) -> None:
        self.opening: Opening | None = None
        self.partial_sums: dict[int, Opening] = {}
        self._key = key
        self._commitments = commitments
        self._valid_positions: set[int] = set()

    def add_partial_sum(self, position: int, data: bytes) -> None:
        """Keep `data` unless `position` has a valid partial sum, or raise VerificationError."""
        if self.opening is not None or (position in self.partial_sums and self._is_valid(position)):
            return
        self.partial_sums[position] = decode_scalars(data, self._key.opening_size)
        if len(self.partial_sums) < len(self._commitments):
            return
        opening = interpolate_vectors(self.partial_sums)
        if self._key.commit_vector(opening) == self._commitments[0]:
            self.opening = opening
        else:
            items = self.partial_sums.items()
            self.partial_sums = {index: item for index, item in items if self._is_valid(index)}

    def _is_valid(self, position: int) -> bool:
        if position not in self._valid_positions and is_valid_partial_sum(
            self._key, self._commitments, position, self.partial_sums[position]
        ):
            self._valid_positions.add(position)
        return position in self._valid_positions


def _list_positions(share_count: int) -> tuple[int, ...]:
    return tuple(range(1, share_count + 1))
