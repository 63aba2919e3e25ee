"""Compares `verify_signature` with libsodium, by which earlier releases judged their ledgers."""

from hashlib import sha512
from itertools import accumulate, product
from random import Random

import pytest
from nacl.bindings import (
    crypto_core_ed25519_add,
    crypto_scalarmult_ed25519_base_noclamp,
    crypto_sign_open,
)
from nacl.exceptions import BadSignatureError

from ruvera.crypto.signing import SigningKey, verify_signature
from ruvera.errors import VerificationError

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
ORDER_8_POINT = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
TORSION_POINTS = list(accumulate([ORDER_8_POINT] * 8, crypto_core_ed25519_add))
# Small-order points with an unreduced y, or with the sign bit of x = 0.
NON_CANONICAL_POINTS = [
    value.to_bytes(32, "little")
    for value in (
        *(FIELD_PRIME + y + sign_bit for y in (0, 1) for sign_bit in (0, 2**255)),
        2**255 + 1,
        2**255 + FIELD_PRIME - 1,
    )
]
# For about one message in eight, torsion components cancel in the verification equation.
MESSAGES = [bytes([index]) for index in range(48)]
SECRET, NONCE = 2**200 + 7, 2**190 + 11


def multiply_base(scalar):
    return crypto_scalarmult_ed25519_base_noclamp(scalar.to_bytes(32, "little"))


def list_points(scalar):
    """Return the encodings of all points whose prime-order component is `scalar` times the base."""
    if scalar == 0:
        return TORSION_POINTS + NON_CANONICAL_POINTS
    return [crypto_core_ed25519_add(multiply_base(scalar), point) for point in TORSION_POINTS]


def create_signature(public_key, secret, nonce_point, nonce, message):
    challenge = int.from_bytes(sha512(nonce_point + public_key + message).digest(), "little")
    return nonce_point + ((nonce + challenge * secret) % GROUP_ORDER).to_bytes(32, "little")


def compare_verdicts(public_key, message, signature):
    """Require the same verdict of both verifiers, and return it."""
    try:
        crypto_sign_open(signature + message, public_key)
    except BadSignatureError:
        with pytest.raises(VerificationError):
            verify_signature(public_key, message, signature)
        return False
    verify_signature(public_key, message, signature)
    return True


@pytest.mark.parametrize("secret", [0, SECRET], ids=["small_order_key", "mixed_order_key"])
@pytest.mark.parametrize("nonce", [0, NONCE], ids=["small_order_nonce", "mixed_order_nonce"])
def test_verdicts_agree_on_torsion_components(secret, nonce):
    verdicts = {
        compare_verdicts(key, message, create_signature(key, secret, point, nonce, message))
        for key, point, message in product(list_points(secret), list_points(nonce), MESSAGES)
    }
    assert verdicts == ({False, True} if secret and nonce else {False})


def test_unreduced_scalars_are_rejected():
    key = SigningKey(bytes(32))
    for message, multiple in product(MESSAGES, range(15)):
        signature = key.sign(message)
        scalar = int.from_bytes(signature[32:], "little") + multiple * GROUP_ORDER
        signature = signature[:32] + scalar.to_bytes(32, "little")
        assert compare_verdicts(key.public_key, message, signature) == (multiple == 0)


def test_every_bit_flip_is_rejected():
    key = SigningKey(bytes(32))
    value = int.from_bytes(key.public_key + key.sign(b"m") + b"m")
    for bit_index in range(8 * 97):
        data = (value ^ 1 << bit_index).to_bytes(97)
        assert not compare_verdicts(data[:32], data[96:], data[32:96])


def test_verdicts_agree_on_random_input():
    rng = Random(1)
    for message_size in range(500):
        key, message = SigningKey(rng.randbytes(32)), rng.randbytes(message_size)
        assert compare_verdicts(key.public_key, message, key.sign(message))
        assert not compare_verdicts(rng.randbytes(32), message, rng.randbytes(64))
