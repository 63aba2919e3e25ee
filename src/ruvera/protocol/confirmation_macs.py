"""Pairwise MACs on a confirmed set, which spare a member the certificate's signature checks.

Only the two members of a pair can compute its MACs, and a sender does so only for the set that it
signs. A MAC convinces only its receiver, so servers and auditors still verify the signatures.
"""

from hmac import compare_digest

from ruvera.crypto.hashing import hash_fields
from ruvera.protocol.device_state import Seat
from ruvera.protocol.digests import compute_set_digest
from ruvera.protocol.frames import Certificate

MAC_SIZE = 16


def get_mac(macs: bytes, index: int) -> bytes:
    """Return the MAC at the 0-based `index` of the concatenation `macs`, or zeros if absent."""
    return macs[index * MAC_SIZE : (index + 1) * MAC_SIZE].ljust(MAC_SIZE, b"\0")


def compute_macs(seat: Seat, positions: tuple[int, ...]) -> bytes:
    """Return the MAC of the set `positions` from the member of `seat` to each position."""
    digest = compute_set_digest(seat.cluster.cluster_id, positions)
    return b"".join(
        _compute_mac(keys.mac_key, digest, seat.position, receiver)
        for receiver, keys in enumerate(seat.pair_keys, 1)
    )


def authenticate_signers(seat: Seat, certificate: Certificate) -> frozenset[int]:
    """Return the positions of the signers whose MAC for the member of `seat` is valid."""
    digest = compute_set_digest(seat.cluster.cluster_id, certificate.positions)
    pair_keys = dict(enumerate(seat.pair_keys, 1))
    senders = (signature.position for signature in certificate.signatures)
    return frozenset(
        sender
        for index, sender in enumerate(senders)
        if sender in pair_keys
        and compare_digest(
            get_mac(certificate.macs, index),
            _compute_mac(pair_keys[sender].mac_key, digest, sender, seat.position),
        )
    )


def _compute_mac(mac_key: bytes, set_digest: bytes, sender: int, receiver: int) -> bytes:
    # The positions keep a server from reflecting a MAC to its sender, or from attributing it to
    # a member who copied the sender's exchange key.
    return hash_fields("confirm-mac", mac_key, set_digest, sender, receiver)[:MAC_SIZE]
