from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.crypto import threshold
from ruvera.crypto.elgamal import Ciphertext
from ruvera.crypto.group import (
    BASE,
    IDENTITY,
    ORDER,
    POINT_SIZE,
    VALUE_GENERATOR,
    Point,
    generate_scalar,
    multiply_base,
)
from ruvera.errors import VerificationError
from tests.support.ciphertexts import seal
from tests.support.ledgers import corrupt_key_share

SERVER_COUNT = 5
THRESHOLD = 3
CONTEXTS = [bytes([index]) * 32 for index in range(SERVER_COUNT)]
SECRETS = [generate_scalar(Random(f"secret-{index}")) for index in range(SERVER_COUNT)]
EXCHANGE_KEYS = [multiply_base(secret) for secret in SECRETS]
DEALINGS = tuple(
    threshold.create_dealing(CONTEXTS[dealer], EXCHANGE_KEYS, THRESHOLD, Random(dealer))
    for dealer in range(THRESHOLD)
)
JOINT_KEY = threshold.combine_dealings(DEALINGS)


def create_decryption_shares(ciphertexts, server_indexes):
    shares = {}
    for index in server_indexes:
        key_share = threshold.recover_key_share(DEALINGS, index, SECRETS[index])
        shares[index] = threshold.create_decryption_share(
            CONTEXTS[index], ciphertexts, key_share, Random(f"nonce-{index}")
        )
    return shares


def seal_values(*values):
    rng = Random("blinding")
    return [seal(JOINT_KEY.public_key, value, generate_scalar(rng)) for value in values]


@pytest.mark.parametrize("servers", list(combinations(range(SERVER_COUNT), THRESHOLD)))
def test_every_majority_decrypts(servers):
    ciphertexts = seal_values(0, 37, 100)
    shares = create_decryption_shares(ciphertexts, reversed(servers))
    assert threshold.combine_decryption_shares(ciphertexts, shares, 100) == [0, 37, 100]


@pytest.mark.parametrize("servers", list(combinations(range(SERVER_COUNT), THRESHOLD - 1)))
def test_no_minority_decrypts(servers):
    ciphertexts = seal_values(37)
    shares = create_decryption_shares(ciphertexts, servers)
    with pytest.raises(VerificationError, match="not between"):
        threshold.combine_decryption_shares(ciphertexts, shares, 10_000)


@pytest.mark.parametrize("max_value", [0, 1, 3, 4, 15, 16, 17, 2_000_000])
def test_decryption_covers_exactly_the_range(max_value):
    values = [0, max_value // 2, max_value]
    ciphertexts = seal_values(*values)
    shares = create_decryption_shares(ciphertexts, range(THRESHOLD))
    assert threshold.combine_decryption_shares(ciphertexts, shares, max_value) == values
    for value in (max_value + 1, ORDER - 1):
        ciphertexts = seal_values(value)
        shares = create_decryption_shares(ciphertexts, range(THRESHOLD))
        with pytest.raises(VerificationError, match="not between"):
            threshold.combine_decryption_shares(ciphertexts, shares, max_value)


def test_decryption_share_is_bound_to_server_context_and_ciphertexts():
    ciphertexts = seal_values(1, 2)
    share = create_decryption_shares(ciphertexts, [0])[0]
    key = JOINT_KEY.get_verification_key(0)
    threshold.verify_decryption_share(CONTEXTS[0], ciphertexts, key, share)
    for arguments in [
        (CONTEXTS[1], ciphertexts, key, share),
        (CONTEXTS[0], ciphertexts[::-1], key, share),
        (CONTEXTS[0], ciphertexts, JOINT_KEY.get_verification_key(1), share),
        (CONTEXTS[0], ciphertexts, key, BASE.encode() + share[POINT_SIZE:]),
        (CONTEXTS[0], ciphertexts, key, share[:-1]),
        (CONTEXTS[0], ciphertexts, key, bytes(len(share))),
    ]:
        with pytest.raises(VerificationError):
            threshold.verify_decryption_share(*arguments)


def test_dealing_is_bound_to_its_dealer():
    threshold.verify_dealing(CONTEXTS[0], DEALINGS[0], SERVER_COUNT, THRESHOLD)
    with pytest.raises(VerificationError):
        threshold.verify_dealing(CONTEXTS[1], DEALINGS[0], SERVER_COUNT, THRESHOLD)


INVALID_DEALING_FIELDS = {
    "high_degree": {"commitments": DEALINGS[0].commitments + BASE.encode()},
    "low_degree": {"commitments": DEALINGS[0].commitments[:-POINT_SIZE]},
    "zero_coefficient": {"commitments": DEALINGS[0].commitments[:-POINT_SIZE] + bytes(POINT_SIZE)},
    "unknown_constant": {"commitments": DEALINGS[1].commitments},
    "missing_share": {"encrypted_shares": DEALINGS[0].encrypted_shares[:-32]},
    "copied_ephemeral_key": {
        "ephemeral_key": DEALINGS[1].ephemeral_key,
        "ephemeral_proof": DEALINGS[1].ephemeral_proof,
    },
}


@pytest.mark.parametrize("case", INVALID_DEALING_FIELDS)
def test_invalid_dealing_is_rejected(case):
    dealing = replace(DEALINGS[0], **INVALID_DEALING_FIELDS[case])
    with pytest.raises(VerificationError):
        threshold.verify_dealing(CONTEXTS[0], dealing, SERVER_COUNT, THRESHOLD)


def test_complaint_verifies_only_for_an_invalid_share():
    invalid = corrupt_key_share(DEALINGS[0], 4)
    assert threshold.create_complaint(CONTEXTS[3], invalid, 3, SECRETS[3], Random(0)) is None
    complaint = threshold.create_complaint(CONTEXTS[4], invalid, 4, SECRETS[4], Random(0))
    threshold.verify_complaint(CONTEXTS[4], invalid, 4, EXCHANGE_KEYS[4], complaint)
    with pytest.raises(VerificationError, match="about a valid share"):
        threshold.verify_complaint(CONTEXTS[4], DEALINGS[0], 4, EXCHANGE_KEYS[4], complaint)
    wrong_point = BASE.encode() + complaint[POINT_SIZE:]
    with pytest.raises(VerificationError, match="proof is invalid"):
        threshold.verify_complaint(CONTEXTS[4], DEALINGS[0], 4, EXCHANGE_KEYS[4], wrong_point)


def test_no_secret_reaches_the_variable_time_multiplication(monkeypatch):
    ciphertexts = seal_values(1)
    scalars = []
    multiply = Point.__mul__

    def record_scalar(point, scalar):
        scalars.append(scalar)
        return multiply(point, scalar)

    monkeypatch.setattr(Point, "__mul__", record_scalar)
    dealing = threshold.create_dealing(CONTEXTS[0], EXCHANGE_KEYS, THRESHOLD, Random(9))
    threshold.create_complaint(CONTEXTS[1], corrupt_key_share(dealing, 1), 1, SECRETS[1], Random(0))
    key_share = threshold.recover_key_share(DEALINGS, 0, SECRETS[0])
    threshold.prove_key_share(CONTEXTS[0], key_share, Random(0))
    create_decryption_shares(ciphertexts, [0])
    assert max(scalars) <= SERVER_COUNT


def test_slots_with_different_values_share_one_table():
    values = [0, 10_000, 1, 9_999, 158, 159, 5_000]
    ciphertexts = [Ciphertext(IDENTITY, VALUE_GENERATOR * value) for value in values]
    share = threshold.create_decryption_share(bytes(32), ciphertexts, 7, Random(0))
    assert threshold.combine_decryption_shares(ciphertexts, {0: share}, 10_000) == values
