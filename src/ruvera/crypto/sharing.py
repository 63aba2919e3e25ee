"""Shamir sharing over the scalar field, and its counterpart on commitments."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from math import gcd, lcm, prod
from operator import mul
from random import Random

from ruvera.crypto.group import IDENTITY, ORDER, Point, generate_scalars, sum_points
from ruvera.errors import VerificationError


def generate_polynomial(constant: int, coefficient_count: int, rng: Random) -> list[int]:
    """Return the coefficients, lowest degree first, of a random f with f(0) = `constant`."""
    if coefficient_count < 1:
        raise ValueError(f"coefficient_count must be at least 1, got {coefficient_count}")
    return [constant % ORDER, *generate_scalars(rng, coefficient_count - 1)]


def evaluate_polynomial(coefficients: Sequence[int], position: int) -> int:
    """Return the polynomial's value at `position`."""
    # Positions are small, so one final reduction is cheaper than one for each coefficient.
    value = 0
    for coefficient in reversed(coefficients):
        value = value * position + coefficient
    return value % ORDER


def evaluate_commitments(points: Sequence[Point], position: int) -> Point:
    """Return the commitment to f(`position`), given commitments to the coefficients of f."""
    value = IDENTITY
    for point in reversed(points):
        value = value * position + point
    return value


@lru_cache(maxsize=256)
def compute_lagrange_weights(positions: tuple[int, ...]) -> tuple[int, ...]:
    """Return weights w with f(0) = sum(w[i] * f(positions[i])) for degree < len(positions)."""
    return tuple(_divide(*fraction) for fraction in _compute_weight_fractions(positions))


@lru_cache(maxsize=256)
def compute_inverse_lagrange_weights(positions: tuple[int, ...]) -> tuple[int, ...]:
    """Return the modular inverse of each weight of `compute_lagrange_weights(positions)`."""
    fractions = _compute_weight_fractions(positions)
    return tuple(_divide(denominator, numerator) for numerator, denominator in fractions)


def interpolate_scalars(values: Mapping[int, int], target_position: int) -> int:
    """Return the value at `target_position` of the polynomial that has `values`, by position."""
    total = 0
    for position, value in values.items():
        others = values.keys() - {position}
        numerator = prod(target_position - other for other in others)
        total += value * _divide(numerator, prod(position - other for other in others))
    return total % ORDER


def interpolate_points(positions: tuple[int, ...], points: Sequence[Point]) -> Point:
    """Return the value at 0 of the polynomial that has `points` at `positions`."""
    weights, scale = _compute_integer_weights(positions)
    return sum_points(point * weight for point, weight in zip(points, weights, strict=True)) * scale


def interpolate_vectors(vectors: Mapping[int, Sequence[int]]) -> list[int]:
    """Return the value at 0 of the vector of polynomials that has `vectors`, by position."""
    weights, scale = _compute_integer_weights(tuple(vectors))
    columns = zip(*vectors.values(), strict=True)
    return [sum(map(mul, weights, column)) * scale % ORDER for column in columns]


@lru_cache(maxsize=8)
def _compute_integer_weights(positions: tuple[int, ...]) -> tuple[tuple[int, ...], int]:
    """Return the smallest integers, and the scalar that scales them to the Lagrange weights.

    In a cluster of 25 they have about 30 bits, which makes a multiplication three times as fast.
    """
    fractions = _compute_weight_fractions(positions)
    multiple = lcm(*(denominator for _, denominator in fractions))
    weights = [numerator * multiple // denominator for numerator, denominator in fractions]
    divisor = gcd(*weights)
    return tuple(weight // divisor for weight in weights), _divide(divisor, multiple)


def _compute_weight_fractions(positions: tuple[int, ...]) -> list[tuple[int, int]]:
    if not positions or min(positions) < 1 or len(set(positions)) != len(positions):
        raise VerificationError(f"positions must be distinct positive integers, got {positions}")
    product = prod(positions)
    return [
        (product // position, prod([other - position for other in positions if other != position]))
        for position in positions
    ]


def _divide(numerator: int, denominator: int) -> int:
    return numerator * pow(denominator, -1, ORDER) % ORDER
