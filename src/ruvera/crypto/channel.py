"""End-to-end encryption between two devices: X25519 and AES-256-GCM, as in WebCrypto."""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from nacl.bindings import crypto_scalarmult, crypto_scalarmult_base
from nacl.exceptions import CryptoError

from ruvera.errors import VerificationError

EXCHANGE_KEY_SIZE = 32
TAG_SIZE = 16

_ZERO_NONCE = bytes(12)
_FIELD_PRIME = 2**255 - 19
_SMALL_ORDER_COORDINATES = (
    0,
    1,
    325606250916557431795983626356110631294008115727848805560023387167927233504,
    39382357235489614581723060781553021112529911719440698176882885853963445705823,
    _FIELD_PRIME - 1,
)


class ExchangeKey:
    """The X25519 key pair whose private key is the 32-byte `seed`."""

    __slots__ = ("public_key", "seed")

    def __init__(self, seed: bytes) -> None:
        # The bindings read 32 bytes from each argument without checking its length.
        if len(seed) != EXCHANGE_KEY_SIZE:
            raise ValueError(f"seed has {len(seed)} bytes, expected {EXCHANGE_KEY_SIZE}")
        self.seed = seed
        self.public_key = crypto_scalarmult_base(seed)

    def derive_secret(self, peer_public_key: bytes) -> bytes:
        """Return the raw shared secret, which the caller must hash into a key."""
        if len(peer_public_key) != EXCHANGE_KEY_SIZE:
            raise VerificationError(
                f"X25519 public key has {len(peer_public_key)} bytes, expected {EXCHANGE_KEY_SIZE}"
            )
        try:
            return crypto_scalarmult(self.seed, peer_public_key)
        except CryptoError as error:
            raise VerificationError("X25519 public key has small order") from error


def verify_exchange_key(public_key: bytes) -> None:
    """Raise VerificationError unless `public_key` is canonical and `derive_secret` accepts it.

    A server checks this at admission: one unusable key would prevent a whole roster from dealing.
    """
    coordinate = int.from_bytes(public_key, "little")
    if len(public_key) != EXCHANGE_KEY_SIZE or coordinate >= _FIELD_PRIME:
        raise VerificationError("X25519 public key is not a canonical 32-byte encoding")
    if coordinate in _SMALL_ORDER_COORDINATES:
        raise VerificationError("X25519 public key has small order")


def encrypt_once(key: bytes, plaintext: bytes) -> bytes:
    """Return the ciphertext and tag. The nonce is fixed: never use `key` for another plaintext."""
    return AESGCM(key).encrypt(_ZERO_NONCE, plaintext, None)


def decrypt_once(key: bytes, ciphertext: bytes) -> bytes:
    """Return the plaintext of `encrypt_once`, or raise VerificationError."""
    try:
        return AESGCM(key).decrypt(_ZERO_NONCE, ciphertext, None)
    except InvalidTag as error:
        raise VerificationError("ciphertext failed authentication") from error
