"""The keys that a member derives from its X25519 secret with each clustermate.

Each direction of a pair has its own share key. A member keeps only the keys of the shares that it
receives, because those of the shares that it sends would decrypt its whole deal.
"""

from collections.abc import Sequence
from random import Random

from ruvera.crypto.channel import ExchangeKey
from ruvera.crypto.hashing import hash_fields
from ruvera.protocol.frames import JoinHeader
from ruvera.serialization import Record


class PairKeys(Record, frozen=True):
    """What a member stores for one clustermate."""

    incoming_share_key: bytes
    mac_key: bytes


def derive_pair_secrets(
    exchange_key: ExchangeKey, headers: Sequence[JoinHeader], own_position: int, rng: Random
) -> tuple[bytes, ...]:
    """Return the secret shared with each member. The one at `own_position` is random."""
    return tuple(
        rng.randbytes(32)
        if position == own_position
        else exchange_key.derive_secret(header.exchange_key)
        for position, header in enumerate(headers, 1)
    )


def derive_share_key(pair_secret: bytes, cluster_id: bytes, sender: int, receiver: int) -> bytes:
    """Return the key of the one share from the position `sender` to the position `receiver`."""
    return hash_fields("share-key", pair_secret, cluster_id, sender, receiver)


def derive_pair_keys(
    pair_secrets: Sequence[bytes], cluster_id: bytes, own_position: int
) -> tuple[PairKeys, ...]:
    """Return the keys that the member at `own_position` needs after its deal."""
    return tuple(
        PairKeys(
            derive_share_key(secret, cluster_id, position, own_position),
            hash_fields("mac-key", secret),
        )
        for position, secret in enumerate(pair_secrets, 1)
    )
