"""Group laws, encodings and field hashing."""

import pickle
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from random import Random
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from hypothesis import given
from hypothesis import strategies as st

from ruvera.crypto import group
from ruvera.crypto.group import (
    BASE,
    IDENTITY,
    ORDER,
    VALUE_GENERATOR,
    Generator,
    Point,
    combine_encoded_points,
    combine_generators,
    decode_points,
    decode_scalars,
    encode_points,
    encode_scalars,
    generate_scalars,
    multiply_base,
    sum_encoded_points,
    sum_points,
)
from ruvera.crypto.hashing import hash_fields
from ruvera.errors import VerificationError
from tests.support.strategies import points, reproducible, scalars, unreduced_scalars

FIELD_PRIME = 2**256 - 2**32 - 977
Y_AT_X_1 = pow(8, (FIELD_PRIME + 1) // 4, FIELD_PRIME)


@reproducible
@given(scalars.filter(bool))
def test_multiply_base_matches_openssl(scalar):
    public_key = ec.derive_private_key(scalar, ec.SECP256K1()).public_key()
    expected = public_key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    assert multiply_base(scalar).encode() == expected


@reproducible
@given(unreduced_scalars, unreduced_scalars)
def test_point_arithmetic_matches_scalar_arithmetic(left, right):
    point, other = multiply_base(left), multiply_base(right)
    assert point + other == multiply_base(left + right)
    assert point - other == multiply_base(left - right)
    assert point + point == multiply_base(2 * left)
    assert point - point == IDENTITY
    assert point * right == point.multiply_secret(right) == multiply_base(left * right)
    assert sum_points([point, -point, IDENTITY, other]) == other
    assert point == multiply_base(left), "an operation modified its operand"


def test_generated_scalars_are_reduced_and_nonzero():
    values = [0, ORDER - 2, ORDER - 1, 2**256 - 1]
    data = b"".join(value.to_bytes(32, "little") for value in values)
    rng = Mock(**{"randbytes.return_value": data})
    assert generate_scalars(rng, len(values)) == [1, ORDER - 1, 1, 2**256 - ORDER + 1]


@reproducible
@given(unreduced_scalars, unreduced_scalars, points)
def test_window_tables_match_multiplication(left, right, addend):
    expected = BASE * left + VALUE_GENERATOR * right + addend
    terms = [(Generator(BASE), left), (group.derive_generator("value-generator"), right)]
    assert combine_generators(terms, addend) == expected


@reproducible
@given(st.lists(points, max_size=4), st.lists(scalars, max_size=4))
def test_encodings_round_trip(point_list, scalar_list):
    assert decode_points(encode_points(point_list), len(point_list)) == point_list
    assert decode_scalars(encode_scalars(scalar_list), len(scalar_list)) == scalar_list
    assert pickle.loads(pickle.dumps(point_list)) == point_list


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(b"", id="empty"),
        pytest.param(b"\x02" + BASE.encode()[1:33], id="compressed"),
        pytest.param(b"\x06" + BASE.encode()[1:], id="hybrid"),
        pytest.param(BASE.encode()[:-1] + b"\x00", id="off-curve"),
        pytest.param(b"\x04" + bytes(64), id="origin"),
        pytest.param(
            b"\x04" + (FIELD_PRIME + 1).to_bytes(32) + Y_AT_X_1.to_bytes(32), id="unreduced"
        ),
    ],
)
def test_invalid_point_is_rejected(data):
    with pytest.raises(VerificationError):
        Point.decode(data)


@pytest.mark.parametrize("data", [ORDER.to_bytes(32), b"\xff" * 32, bytes(31), bytes(64)])
def test_invalid_scalar_is_rejected(data):
    with pytest.raises(VerificationError):
        decode_scalars(data, 1)


def test_identity_is_no_generator():
    with pytest.raises(VerificationError, match="identity"):
        Generator(IDENTITY)


def test_value_generator_is_a_hash_output():
    digests = [hash_fields("value-generator", counter) for counter in range(8)]
    assert VALUE_GENERATOR.encode()[1:33] in digests


def test_hash_fields_uses_the_specified_encoding():
    encoding = b"\0\0\0\x0aruvera/1/d" + b"\0\0\0\x02ab" + b"\0\0\0\x08" + b"\0\0\0\0\0\0\x01\x02"
    assert hash_fields("d", b"ab", 258) == sha256(encoding).digest()


def test_hash_fields_distinguishes_field_boundaries():
    inputs = [("a", b"bc"), ("ab", b"c"), ("a", b"b", b"c"), ("a", b"bc", b""), ("abc",)]
    assert len({hash_fields(*fields) for fields in inputs}) == len(inputs)


def test_window_table_grows_by_one_row_after_a_ballot_and_changes_no_result():
    generator, rng, row_counts = Generator(multiply_base(20270108)), Random(1), []
    scalars = [rng.getrandbits(300) for _ in range(group.MAX_USES_WITHOUT_TABLE + 32)]
    edge_scalars = [0, 1, 255, 256, 2**248, ORDER - 1, ORDER, -1]
    for scalar in [*edge_scalars, *scalars, *edge_scalars]:
        assert combine_generators([(generator, scalar)]) == generator.point * scalar
        row_counts.append(len(generator.rows))
    assert row_counts == [0] * group.MAX_USES_WITHOUT_TABLE + list(range(1, 33)) + [32] * 16


def test_sum_of_encodings_equals_the_sum_of_points():
    points = [BASE * 2, IDENTITY, BASE * 5, -BASE * 7, BASE * 2]
    for count in range(len(points) + 1):
        encodings = [point.encode() for point in points[:count]]
        assert sum_encoded_points(encodings) == sum_points(points[:count])
    with pytest.raises(VerificationError, match="not an uncompressed"):
        sum_encoded_points([BASE.encode(), BASE.encode()[:-1] + b"\0"])


def test_one_call_adds_at_most_one_table_row():
    generators = [Generator(multiply_base(index)) for index in range(1, 6)]
    for _ in range(group.MAX_USES_WITHOUT_TABLE + 3):
        combine_generators((generator, 5) for generator in generators)
    assert sum(len(generator.rows) for generator in generators) == 3


@reproducible
@given(st.lists(st.tuples(points, scalars | st.sampled_from([0, 1])), max_size=5))
def test_combination_of_encodings_equals_that_of_points(terms):
    result = combine_encoded_points([point.encode() for point, _ in terms], [s for _, s in terms])
    assert result == sum_points(point * scalar for point, scalar in terms)


@pytest.mark.parametrize("data", [b"\x06" + BASE.encode()[1:], BASE.encode()[:-1] + b"\x00"])
def test_combination_of_encodings_rejects_an_invalid_point(data):
    with pytest.raises(VerificationError):
        combine_encoded_points([BASE.encode(), data], [1, 2])


@reproducible
@given(points)
def test_compressed_encoding_round_trips(point):
    assert Point.decode_compressed(point.encode_compressed()) == point


@pytest.mark.parametrize(
    "data", [b"", BASE.encode(), BASE.encode()[:33], b"\x02" + bytes(32), b"\x02" + b"\xff" * 32]
)
def test_invalid_compressed_point_is_rejected(data):
    with pytest.raises(VerificationError):
        Point.decode_compressed(data)


def create_complete_generator(scalar):
    generator = Generator(multiply_base(scalar))
    for _ in range(group.SCALAR_SIZE):
        generator.add_row()
    return generator


def test_every_table_entry_is_correct():
    generator = create_complete_generator(7)
    for digit in range(256):
        scalar = int.from_bytes(bytes([digit] * group.SCALAR_SIZE))
        assert combine_generators([(generator, scalar)]) == multiply_base(7 * scalar)
    assert combine_generators([(generator, 3)], multiply_base(-21)) == IDENTITY


def test_table_of_an_unreferenced_generator_outlives_the_call():
    # More tables than one mapping holds, so a whole mapping loses its last other reference.
    terms = ((create_complete_generator(scalar), 5) for scalar in range(1, 10))
    assert combine_generators(terms) == multiply_base(5 * 45)


def test_threads_build_and_use_one_table():
    generator, rng = Generator(multiply_base(11)), Random(2)
    scalars = [rng.getrandbits(256) for _ in range(2 * group.MAX_USES_WITHOUT_TABLE)]
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda item: combine_generators([(generator, item)]), scalars))
    assert results == [multiply_base(11 * scalar) for scalar in scalars]
    assert len(generator.rows) == group.SCALAR_SIZE
