"""Set sizes and quorums that devices, servers and auditors must agree on."""

from collections import Counter
from math import ceil

from ruvera.election.manifest import Manifest

MIN_SET_SIZE = 10
MAX_CLUSTER_SIZE = 50
# Fewer malicious members cannot certify two sets, or both dissolve a cluster and complete it.
MIN_ACCOMPLICE_COUNT = 4


def get_commitment_digest_size(manifest: Manifest) -> int:
    """Return the bytes by which a subtotal names each ballot, which every server receives.

    A digest only tells one voter's ballots apart, so it needs no collision resistance.
    """
    return 32 if manifest.version < 3 else 16


def compute_threshold(manifest: Manifest, member_count: int) -> int:
    """Return t: the signatures in a certificate, and the partial sums that a subtotal needs."""
    if manifest.version == 1:
        return ceil(2 * member_count / 3)
    return ceil((member_count + MIN_ACCOMPLICE_COUNT) / 2)


def compute_dissolve_quorum(manifest: Manifest, member_count: int) -> int:
    """Return how many Dissolve signatures prove that a cluster's sum cannot be assembled."""
    return member_count - compute_threshold(manifest, member_count) + MIN_ACCOMPLICE_COUNT


def compute_confirmation_quorum(manifest: Manifest, member_count: int) -> int:
    """Return how many confirmations a coordinator needs before it sends a certificate.

    A threshold of these members still releases if fewer than a quarter of the roster do not.
    """
    return compute_threshold(manifest, member_count) + ceil(member_count / 4) - 1


def compute_version_1_attester_count(manifest: Manifest) -> int:
    """Return how many attestations a version 1 ledger entry needs."""
    return min(3, manifest.disk_majority)


def compute_attester_count(manifest: Manifest) -> int:
    """Return how many servers verify, store and sign each subtotal. At least one is honest."""
    return max(compute_version_1_attester_count(manifest), manifest.fault_limit + 1)


def compute_holder_count(manifest: Manifest) -> int:
    """Return how many servers store each cluster's evidence."""
    return max(min(5, manifest.disk_majority), compute_attester_count(manifest))


def compute_version_1_opening_quorum(manifest: Manifest) -> int:
    """Return how many confirmed key shares a version 1 ledger entry needs to open the election.

    This is two thirds of the servers, or fewer if the loss of one region leaves fewer but still
    a majority.
    """
    region_sizes = Counter(server.region for server in manifest.servers).values()
    candidates = [manifest.server_count - region_size for region_size in region_sizes]
    candidates.append(ceil(2 * manifest.server_count / 3))
    return min(count for count in candidates if count >= manifest.decryption_threshold)


def compute_opening_quorum(manifest: Manifest) -> int:
    """Return how many servers must prove that they hold a key share before the election opens.

    The honest servers among them can decrypt the result without the others.
    """
    return max(
        compute_version_1_opening_quorum(manifest),
        manifest.decryption_threshold + manifest.fault_limit,
    )
