"""Sizes and limits, in bytes, that follow from the manifest's ballot."""

from ruvera.crypto.ballot import compute_ballot_sizes
from ruvera.crypto.channel import TAG_SIZE
from ruvera.crypto.group import POINT_SIZE, SCALAR_SIZE
from ruvera.election.limits import MAX_CLUSTER_SIZE, MAX_EVIDENCE_BYTES, compute_threshold
from ruvera.election.manifest import Manifest

# The most frequent size of a roster.
EXPECTED_CLUSTER_SIZE = 20
# Bounds the fields of a message that do not grow with the ballot.
_FIXED_FIELDS_BYTES = 4096
# Bounds the header, signatures and digests that accompany one ballot in a ticket or a draft.
_JOIN_FIELDS_BYTES = 2048


def compute_share_size(manifest: Manifest) -> int:
    """Return the size of one encrypted share."""
    return SCALAR_SIZE * (manifest.layout.witness_size + 1) + TAG_SIZE


def compute_max_join_bytes(manifest: Manifest) -> int:
    """Return the limit of one ballot with its header, in any message."""
    return sum(compute_ballot_sizes(manifest.layout.constraints)) + _JOIN_FIELDS_BYTES


def compute_max_roster_bytes(manifest: Manifest) -> int:
    """Return the limit of a message with all ballots of a cluster: its tickets, or its draft."""
    return MAX_CLUSTER_SIZE * compute_max_join_bytes(manifest) + _FIXED_FIELDS_BYTES


def compute_max_evidence_bytes(manifest: Manifest, ballot_count: int) -> int:
    """Return about the largest evidence of a cluster or a set with `ballot_count` ballots."""
    return min(MAX_EVIDENCE_BYTES, ballot_count * compute_max_join_bytes(manifest))


def count_clusters_within(manifest: Manifest, max_bytes: int) -> int:
    """Return how many clusters of the most frequent size have evidence of at most `max_bytes`."""
    return max(1, max_bytes // (EXPECTED_CLUSTER_SIZE * compute_max_join_bytes(manifest)))


def compute_max_device_frame_bytes(manifest: Manifest) -> int:
    """Return the limit of a device's frame: the largest Deal, which exceeds any Deposit."""
    commitments_size = POINT_SIZE * compute_threshold(MAX_CLUSTER_SIZE)
    return MAX_CLUSTER_SIZE * compute_share_size(manifest) + commitments_size + _FIXED_FIELDS_BYTES
