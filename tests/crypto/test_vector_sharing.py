"""Verifiable sharing of vectors, with dealers and receivers that cheat."""

from itertools import combinations
from random import Random

import pytest

from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.group import ORDER, encode_scalars, generate_scalars, multiply_base
from ruvera.crypto.sharing import interpolate_vectors
from ruvera.crypto.vector_sharing import (
    PreparedPolynomial,
    SumCollector,
    is_valid_partial_sum,
    sum_commitments,
    sum_shares,
)
from ruvera.errors import InvariantError, VerificationError

KEY = get_commitment_key(multiply_base(3**150), 4)


def sum_vectors(vectors):
    return [sum(column) % ORDER for column in zip(*vectors, strict=True)]


class Dealings:
    """Three dealers who prepared for the threshold 3."""

    def __init__(self, share_count=7, threshold=3):
        rng = Random(0)
        self.remainders = [generate_scalars(rng, KEY.opening_size) for _ in range(3)]
        dealings = [
            PreparedPolynomial(KEY, 3, rng).split_remainder(
                remainder, KEY.commit_vector(remainder), share_count, threshold
            )
            for remainder in self.remainders
        ]
        self.rows, self.shares = zip(*dealings, strict=True)
        self.commitments = sum_commitments(self.rows)
        self.partial_sums = {
            position: sum_shares(shares, position, share_count)
            for position, shares in enumerate(zip(*self.shares, strict=True), 1)
        }

    def collect_sum(self, items):
        collector = SumCollector(KEY, self.commitments)
        for position, partial_sum in items:
            collector.add_partial_sum(position, encode_scalars(partial_sum))
        return collector.opening


@pytest.mark.parametrize(("share_count", "threshold"), [(7, 3), (4, 2), (7, 5), (9, 3)])
def test_exactly_a_threshold_of_partial_sums_yields_the_sum(share_count, threshold):
    dealings = Dealings(share_count, threshold)
    expected = sum_vectors(dealings.remainders)
    assert list(map(sum_vectors, dealings.shares)) == dealings.remainders
    for item in dealings.partial_sums.items():
        assert is_valid_partial_sum(KEY, dealings.commitments, *item)
    for items in combinations(dealings.partial_sums.items(), threshold):
        assert dealings.collect_sum(items) == expected
        assert dealings.collect_sum(items[1:]) is None
        assert interpolate_vectors(dict(items[1:])) != expected


@pytest.mark.parametrize(
    "errors", [(1, 0, 0, 0, 0), (0, 0, 0, 1, 0), (0, 0, 0, 0, 1), (1, -1, 0, 0, 0)]
)
def test_receiver_detects_an_invalid_share_and_finds_its_dealer(errors):
    dealings = Dealings()
    shares = [row[4] for row in dealings.shares]
    shares[1] = sum_vectors([shares[1], errors])
    assert not is_valid_partial_sum(KEY, dealings.commitments, 5, sum_shares(shares, 5, 7))
    assert [
        is_valid_partial_sum(KEY, row, 5, sum_shares([share], 5, 7))
        for row, share in zip(dealings.rows, shares, strict=True)
    ] == [True, False, True]


def test_consistent_sharing_of_another_remainder_fails_for_every_receiver():
    commitment = KEY.commit_vector([0, 2, 3, 4, 5])
    polynomial = PreparedPolynomial(KEY, 3, Random(0))
    commitments, shares = polynomial.split_remainder([1, 2, 3, 4, 5], commitment, 7, 3)
    for position, share in enumerate(shares, 1):
        assert not is_valid_partial_sum(
            KEY, commitments, position, sum_shares([share], position, 7)
        )


def test_invalid_partial_sum_neither_displaces_nor_excludes_the_valid_one():
    dealings, invalid = Dealings(), [0] * KEY.opening_size
    first, second, third, fourth, *_ = dealings.partial_sums.items()
    for items in (
        [(1, invalid), first, second, third],
        [first, (1, invalid), second, third],
        [(1, invalid), (5, second[1]), second, third, fourth],
    ):
        assert dealings.collect_sum(items[:-1]) is None
        assert dealings.collect_sum(items) == sum_vectors(dealings.remainders)
    with pytest.raises(VerificationError, match="5 scalars"):
        dealings.collect_sum([(1, invalid[1:])])


@pytest.mark.parametrize(("share_count", "threshold"), [(2, 2), (16, 11), (50, 34), (50, 50)])
def test_largest_coefficients_do_not_carry_between_values(monkeypatch, share_count, threshold):
    coefficient = [-1 % ORDER] * KEY.opening_size
    monkeypatch.setattr("ruvera.crypto.vector_sharing.generate_scalars", lambda *_: coefficient)
    polynomial = PreparedPolynomial(KEY, threshold, Random(0))
    _, shares = polynomial.split_remainder(coefficient, KEY.election_key, share_count, threshold)
    for position, share in enumerate(shares, 1):
        expected = -sum(position**degree for degree in range(threshold)) % ORDER
        assert sum_shares([share], position, share_count) == [expected] * KEY.opening_size


def test_prepared_polynomial_serves_once():
    polynomial, arguments = PreparedPolynomial(KEY, 3, Random(0)), ([1] * 5, KEY.election_key)
    polynomial.split_remainder(*arguments, 7, 3)
    with pytest.raises(InvariantError, match="already called"):
        polynomial.split_remainder(*arguments, 6, 3)
