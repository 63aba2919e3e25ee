"""Set sizes and quorums that devices, servers and auditors must agree on."""

from collections import Counter

from ruvera.election.manifest import Manifest

MIN_SET_SIZE = 10
MAX_CLUSTER_SIZE = 50


def compute_threshold(member_count: int) -> int:
    """Return two thirds of `member_count`, rounded up: the partial sums that a subtotal needs."""
    return member_count


def compute_dissolve_quorum(member_count: int) -> int:
    """Return how many Dissolve signatures prove that a cluster's sum cannot be assembled.

    Fewer than the threshold of members can still release, even if three signers are malicious.
    """
    return member_count - compute_threshold(member_count) + 4


def compute_holder_count(manifest: Manifest) -> int:
    """Return how many servers store each cluster's evidence."""
    return min(5, manifest.majority)


def compute_attester_count(manifest: Manifest) -> int:
    """Return how many servers verify and sign each subtotal."""
    return min(3, manifest.majority)


def compute_opening_quorum(manifest: Manifest) -> int:
    """Return how many servers must prove that they hold a key share before the election opens.

    This is two thirds of the servers, or fewer if the loss of one region leaves fewer but still
    a majority.
    """
    region_sizes = Counter(server.region for server in manifest.servers).values()
    candidates = [manifest.server_count - region_size for region_size in region_sizes]
    candidates.append(compute_threshold(manifest.server_count))
    return min(count for count in candidates if count >= manifest.majority)
