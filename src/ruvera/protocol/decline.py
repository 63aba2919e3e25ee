"""A device's answer to a second roster of its join, which may be unable to dissolve without it."""

from ruvera.crypto.signing import SigningKey
from ruvera.election.cluster import (
    MemberSignature,
    RosterKeys,
    compute_cluster_id,
    compute_dissolve_digest,
)
from ruvera.errors import VerificationError
from ruvera.protocol.device_state import Attempt
from ruvera.protocol.frames import Dissolve


def decline_roster(manifest_digest: bytes, attempt: Attempt, keys: RosterKeys) -> Dissolve:
    """Promise never to release in the cluster of `keys`. An attempt's seat never changes."""
    cluster_id = compute_cluster_id(manifest_digest, keys)
    signing_key = SigningKey(attempt.signing_seed)
    if attempt.seat is None or attempt.seat.cluster.cluster_id == cluster_id:
        raise VerificationError("the device cannot decline a roster without a seat in another")
    if signing_key.public_key not in keys.signing_keys:
        raise VerificationError("the roster does not contain this device's join")
    position = keys.signing_keys.index(signing_key.public_key) + 1
    signature = signing_key.sign(compute_dissolve_digest(cluster_id))
    return Dissolve(cluster_id, keys, MemberSignature(position, signature))
