"""Set sizes and quorums that devices, servers and auditors must agree on."""

from collections import Counter
from math import ceil

from ruvera.crypto.group import POINT_SIZE
from ruvera.election.manifest import Manifest

MIN_SET_SIZE = 10
MAX_CLUSTER_SIZE = 50
# Fewer malicious members cannot certify two sets, or both dissolve a cluster and complete it.
MIN_ACCOMPLICE_COUNT = 4
# The bytes by which a subtotal names each ballot, which every server receives. A digest only
# tells one voter's ballots apart, so it needs no collision resistance.
COMMITMENT_DIGEST_SIZE = 16


def compute_threshold(member_count: int) -> int:
    """Return t: the signatures in a certificate, and the partial sums that a subtotal needs."""
    return ceil((member_count + MIN_ACCOMPLICE_COUNT) / 2)


def compute_dissolve_quorum(member_count: int) -> int:
    """Return how many Dissolve signatures prove that a cluster's sum cannot be assembled."""
    return member_count - compute_threshold(member_count) + MIN_ACCOMPLICE_COUNT


def compute_confirmation_quorum(member_count: int) -> int:
    """Return how many confirmations a coordinator needs before it sends a certificate.

    A threshold of these members still releases if fewer than a quarter of the roster do not.
    """
    return compute_threshold(member_count) + ceil(member_count / 4) - 1


def compute_max_subtotal_bytes(manifest: Manifest) -> int:
    """Return the limit of a subtotal's ledger entry, which has two points for each slot."""
    return 8192 + 2 * POINT_SIZE * manifest.slot_count


def compute_attester_count(manifest: Manifest) -> int:
    """Return how many servers verify, store and sign each subtotal. At least one is honest."""
    return max(min(3, manifest.disk_majority), manifest.fault_limit + 1)


def compute_holder_count(manifest: Manifest) -> int:
    """Return how many servers store each cluster's evidence."""
    return max(min(5, manifest.disk_majority), compute_attester_count(manifest))


def compute_opening_quorum(manifest: Manifest) -> int:
    """Return how many servers must prove that they hold a key share before the election opens.

    The honest servers among them can decrypt the result without the others. The quorum is also
    at least two thirds of the servers, or fewer if the loss of one region leaves fewer but still
    a majority.
    """
    region_sizes = Counter(server.region for server in manifest.servers).values()
    candidates = [manifest.server_count - region_size for region_size in region_sizes]
    candidates.append(ceil(2 * manifest.server_count / 3))
    available_count = min(count for count in candidates if count >= manifest.decryption_threshold)
    return max(available_count, manifest.decryption_threshold + manifest.fault_limit)
