"""Ed25519 and X25519 against a second implementation, and their invalid inputs."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from hypothesis import given
from hypothesis import strategies as st

from ruvera.crypto.channel import (
    TAG_SIZE,
    ExchangeKey,
    decrypt_once,
    encrypt_once,
    verify_exchange_key,
)
from ruvera.crypto.signing import SigningKey, verify_signature
from ruvera.errors import VerificationError
from tests.support.strategies import reproducible

seeds = st.binary(min_size=32, max_size=32)


@reproducible
@given(seeds, st.binary())
def test_signature_matches_openssl(seed, message):
    key = SigningKey(seed)
    assert key.sign(message) == Ed25519PrivateKey.from_private_bytes(seed).sign(message)
    verify_signature(key.public_key, message, key.sign(message))


def test_invalid_signatures_are_rejected():
    key = SigningKey(bytes(32))
    signature = key.sign(b"message")
    identity = (1).to_bytes(32, "little")
    for arguments in [
        (key.public_key, b"other", signature),
        (SigningKey(b"\x01" * 32).public_key, b"message", signature),
        (key.public_key[:-1], b"message", signature),
        (key.public_key + b"\x00", b"message", signature),
        (key.public_key, b"essage", signature + b"m"),
        (identity, b"message", identity + bytes(32)),
    ]:
        with pytest.raises(VerificationError):
            verify_signature(*arguments)


@reproducible
@given(seeds, seeds)
def test_shared_secret_is_symmetric_and_matches_openssl(seed, peer_seed):
    key, peer_key = ExchangeKey(seed), ExchangeKey(peer_seed)
    verify_exchange_key(key.public_key)
    peer_public_key = X25519PrivateKey.from_private_bytes(peer_seed).public_key()
    expected = X25519PrivateKey.from_private_bytes(seed).exchange(peer_public_key)
    assert key.derive_secret(peer_key.public_key) == expected
    assert peer_key.derive_secret(key.public_key) == expected


@pytest.mark.parametrize(
    "public_key",
    [
        b"\x09" * 31,
        bytes.fromhex("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
        bytes.fromhex("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
        *(u.to_bytes(32, "little") for u in (0, 1, 2**255 - 20, 2**255 - 19, 2**255 - 18, 2**255)),
    ],
    ids=bytes.hex,
)
def test_unusable_exchange_key_is_rejected(public_key):
    with pytest.raises(VerificationError):
        verify_exchange_key(public_key)
    with pytest.raises(VerificationError):
        ExchangeKey(bytes(32)).derive_secret(public_key)


@reproducible
@given(seeds, st.binary())
def test_encryption_round_trips_and_authenticates(key, plaintext):
    ciphertext = encrypt_once(key, plaintext)
    assert len(ciphertext) == len(plaintext) + TAG_SIZE
    assert decrypt_once(key, ciphertext) == plaintext
    for altered in (b"", ciphertext[:-1], bytes([ciphertext[0] ^ 1]) + ciphertext[1:]):
        with pytest.raises(VerificationError):
            decrypt_once(key, altered)
