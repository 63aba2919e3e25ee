"""Ed25519 signatures.

Verification gives libsodium's verdicts: it uses the cofactorless equation, and rejects small-order
points and non-canonical encodings. vodozemac is faster; see journal/decisions/ballot-cpu.md.
"""

from binascii import b2a_base64

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair
from vodozemac import Ed25519PublicKey, Ed25519Signature, KeyException, SignatureException

from ruvera.errors import VerificationError

SEED_SIZE = 32
PUBLIC_KEY_SIZE = 32
SIGNATURE_SIZE = 64

_FIELD_PRIME = 2**255 - 19
_ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
_SMALL_ORDER_YS = (0, 1, _FIELD_PRIME - 1, _ORDER_8_Y, _FIELD_PRIME - _ORDER_8_Y)
# An encoded point is its y coordinate, followed by the sign bit of its x coordinate.
_FORBIDDEN_POINTS = frozenset(
    (y + sign_bit).to_bytes(PUBLIC_KEY_SIZE, "little")
    for y in (*_SMALL_ORDER_YS, *range(_FIELD_PRIME, 2**255))
    for sign_bit in (0, 2**255)
)


class SigningKey:
    """The Ed25519 key pair of a 32-byte `seed`."""

    __slots__ = ("_secret_key", "public_key", "seed")

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.public_key, self._secret_key = crypto_sign_seed_keypair(seed)

    def sign(self, message: bytes) -> bytes:
        """Return the detached signature of `message`."""
        return crypto_sign(message, self._secret_key)[:SIGNATURE_SIZE]


class VerifyingKey:
    """A decoded `public_key`. Decoding takes a tenth of the time of a verification."""

    __slots__ = ("_key",)

    def __init__(self, public_key: bytes) -> None:
        _check_encoding("public key", public_key, PUBLIC_KEY_SIZE)
        try:
            self._key = Ed25519PublicKey.from_base64(_encode_base64(public_key))
        except KeyException as error:
            raise VerificationError("signature is invalid: the public key is no point") from error

    def verify(self, message: bytes, signature: bytes) -> None:
        """Raise VerificationError unless `signature` is this key's signature of `message`."""
        _check_encoding("signature", signature, SIGNATURE_SIZE)
        try:
            self._key.verify_signature(
                message, Ed25519Signature.from_base64(_encode_base64(signature))
            )
        except SignatureException as error:
            raise VerificationError("signature is invalid") from error


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> None:
    """Raise VerificationError unless `signature` is the signature of `message` by `public_key`."""
    VerifyingKey(public_key).verify(message, signature)


def _check_encoding(name: str, data: bytes, expected_size: int) -> None:
    if len(data) != expected_size:
        raise VerificationError(f"{name} has {len(data)} bytes, expected {expected_size}")
    if data[:PUBLIC_KEY_SIZE] in _FORBIDDEN_POINTS:
        raise VerificationError(
            f"signature is invalid: the point of the {name} is non-canonical or has small order"
        )


def _encode_base64(data: bytes) -> str:
    return b2a_base64(data).rstrip(b"=\n").decode()
