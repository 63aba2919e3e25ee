"""What the malicious servers share: their keys, their attacks and their archive."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import Enum

from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import ServerSignature
from tests.support.malicious_archive import Archive


@dataclass
class Coalition:
    """`attacks` may change during a run."""

    signing_keys: dict[int, SigningKey]
    attacks: set[Enum]
    # How often each attack was applied to each message or entry type.
    counts: Counter[tuple[Enum, type]] = field(default_factory=Counter)
    archive: Archive = field(default_factory=Archive)
    certified_round_count: int = 0

    def sign_digest(
        self, digest: bytes, other_signatures: Mapping[int, bytes | None] | None = None
    ) -> tuple[ServerSignature, ...]:
        """Return each malicious server's signature on `digest`, and `other_signatures`."""
        signatures = dict(other_signatures or {})
        signatures.update((index, key.sign(digest)) for index, key in self.signing_keys.items())
        return tuple(ServerSignature(*item) for item in sorted(signatures.items()) if item[1])
