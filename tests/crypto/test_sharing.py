"""Shamir sharing, and the homomorphism of commitments and ciphertexts."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.elgamal import (
    decode_ciphertexts,
    encode_ciphertexts,
    sum_ciphertexts,
)
from ruvera.crypto.group import ORDER, VALUE_GENERATOR, multiply_base
from ruvera.crypto.sharing import (
    compute_inverse_lagrange_weights,
    compute_lagrange_weights,
    evaluate_commitments,
    evaluate_polynomial,
    generate_polynomial,
    interpolate_points,
)
from ruvera.errors import VerificationError
from tests.support.ciphertexts import seal
from tests.support.strategies import reproducible, rngs, scalars

SECRET_KEY = 3**150
KEY = multiply_base(SECRET_KEY)


@reproducible
@given(scalars, st.integers(2, 34), rngs)
def test_threshold_of_shares_reconstructs_and_fewer_do_not(secret, threshold, rng):
    polynomial = generate_polynomial(secret, threshold, rng)
    positions = tuple(rng.sample(range(1, 51), threshold))
    shares = [multiply_base(evaluate_polynomial(polynomial, position)) for position in positions]
    assert interpolate_points(positions, shares) == multiply_base(secret)
    assert interpolate_points(positions[1:], shares[1:]) != multiply_base(secret)


@reproducible
@given(st.lists(st.integers(1, 200), min_size=1, unique=True).map(tuple))
def test_inverse_weights_invert_weights(positions):
    weights, inverses = (
        compute_lagrange_weights(positions),
        compute_inverse_lagrange_weights(positions),
    )
    assert {
        weight * inverse % ORDER for weight, inverse in zip(weights, inverses, strict=True)
    } == {1}


@reproducible
@given(st.lists(st.tuples(scalars, scalars), min_size=1, max_size=8), st.integers(0, 200))
def test_share_opens_evaluated_commitments(openings, position):
    share = [evaluate_polynomial(column, position) for column in zip(*openings, strict=True)]
    commitments = [get_commitment_key(KEY, 1).commit_value(*opening) for opening in openings]
    assert evaluate_commitments(commitments, position) == get_commitment_key(KEY, 1).commit_vector(
        share
    )


@pytest.mark.parametrize("positions", [(), (0, 1), (-1, 2), (1, 2, 1)])
def test_invalid_positions_are_rejected(positions):
    with pytest.raises(VerificationError, match="distinct positive"):
        compute_lagrange_weights(positions)


@reproducible
@given(st.lists(st.tuples(scalars, scalars), max_size=5))
def test_sum_of_ciphertexts_decrypts_to_sum_of_values(openings):
    data = encode_ciphertexts(seal(KEY, *opening) for opening in openings)
    total = sum_ciphertexts(decode_ciphertexts(data, len(openings)))
    expected = VALUE_GENERATOR * sum(value for value, _ in openings)
    assert total.commitment - total.ephemeral * SECRET_KEY == expected
