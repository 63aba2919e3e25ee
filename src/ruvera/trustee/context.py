"""What the parts of a trustee share."""

from dataclasses import dataclass
from random import Random

from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll
from ruvera.election.trustee_identity import TrusteeIdentity
from ruvera.runtime import Storage
from ruvera.trustee.network import TrusteeNetwork


@dataclass(frozen=True, slots=True)
class TrusteeContext:
    """`roll` is verified, and `index` is that of `identity` in `manifest.trustees`."""

    manifest: Manifest
    roll: Roll
    identity: TrusteeIdentity
    index: int
    storage: Storage
    network: TrusteeNetwork
    rng: Random
