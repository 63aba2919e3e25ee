"""A trustee's keys for one election."""

from dataclasses import dataclass, field
from random import Random

from ruvera.crypto.group import generate_scalar, multiply_base
from ruvera.crypto.signing import SEED_SIZE, SigningKey
from ruvera.election.manifest import TrusteeInfo


@dataclass(frozen=True, slots=True)
class TrusteeIdentity:
    """A trustee's secret keys. `exchange_key` is a secp256k1 scalar."""

    signing_key: SigningKey
    exchange_key: int = field(repr=False)

    def build_trustee_info(self, name: str) -> TrusteeInfo:
        """Return the manifest's description of the trustee with this identity."""
        exchange_key = multiply_base(self.exchange_key).encode()
        return TrusteeInfo(name, self.signing_key.public_key, exchange_key)


def generate_trustee_identity(rng: Random) -> TrusteeIdentity:
    """Return fresh keys for a trustee."""
    return TrusteeIdentity(SigningKey(rng.randbytes(SEED_SIZE)), generate_scalar(rng))
