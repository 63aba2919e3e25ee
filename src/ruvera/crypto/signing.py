"""Ed25519 signatures. libsodium rejects small-order and non-canonical keys and signatures."""

from nacl.bindings import crypto_sign, crypto_sign_open, crypto_sign_seed_keypair
from nacl.exceptions import BadSignatureError

from ruvera.errors import VerificationError

SEED_SIZE = 32
PUBLIC_KEY_SIZE = 32
SIGNATURE_SIZE = 64


class SigningKey:
    """The Ed25519 key pair of a 32-byte `seed`."""

    __slots__ = ("_secret_key", "public_key", "seed")

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.public_key, self._secret_key = crypto_sign_seed_keypair(seed)

    def sign(self, message: bytes) -> bytes:
        """Return the detached signature of `message`."""
        return crypto_sign(message, self._secret_key)[:SIGNATURE_SIZE]


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> None:
    """Raise VerificationError unless `signature` is the signature of `message` by `public_key`."""
    # The binding reads 32 bytes from `public_key` without checking its length.
    if len(public_key) != PUBLIC_KEY_SIZE or len(signature) != SIGNATURE_SIZE:
        raise VerificationError(
            f"public key and signature have {len(public_key)} and {len(signature)} bytes, "
            f"expected {PUBLIC_KEY_SIZE} and {SIGNATURE_SIZE}"
        )
    try:
        crypto_sign_open(signature + message, public_key)
    except BadSignatureError as error:
        raise VerificationError("signature is invalid") from error
