"""Set sizes and quorums that devices, servers and auditors must agree on."""

from collections import Counter
from math import ceil

from ruvera.crypto.ballot import compute_ballot_sizes
from ruvera.crypto.group import POINT_SIZE, SCALAR_SIZE
from ruvera.crypto.hashing import DIGEST_SIZE
from ruvera.election.manifest import Manifest

MIN_SET_SIZE = 10
# The exclusive deposits that stay pending until the grace ends. They fill a set after two voids.
RESERVE_SIZE = MIN_SET_SIZE + 2
MAX_CLUSTER_SIZE = 50
# The dropouts that a roster or a dissolve should survive.
SPARE_MEMBER_COUNT = 2
# Fewer malicious members cannot both dissolve a cluster and complete it.
MIN_ACCOMPLICE_COUNT = 4
# The bytes by which a subtotal names each ballot, which every server receives. A digest only
# tells one voter's ballots apart, so it needs no collision resistance.
COMMITMENT_DIGEST_SIZE = 16
# A set has at most half of this many exclusive deposits, and as many fallback deposits.
MAX_SET_SIZE = 1000
MAX_DEPOSIT_BATCH_SIZE = 50
MAX_EVIDENCE_BYTES = 4 * 2**20
# The clusters that may reserve one voter.
MAX_RESERVATION_COUNT = 3
# Bounds the join header, keys, signature and framing of one deposit or trustee in a set's evidence.
_EVIDENCE_OVERHEAD_BYTES = 640
# An encoded voter index and a commitment digest.
_SUBTOTAL_BYTES_PER_VOTER = 5 + COMMITMENT_DIGEST_SIZE


def compute_threshold(member_count: int) -> int:
    """Return t: the partial sums that a subtotal needs, and the signatures in its evidence."""
    return ceil((member_count + MIN_ACCOMPLICE_COUNT) / 2)


def compute_dissolve_quorum(member_count: int) -> int:
    """Return how many Dissolve signatures prove that a cluster's sum cannot be assembled."""
    return member_count - compute_threshold(member_count) + MIN_ACCOMPLICE_COUNT


def compute_confirmation_quorum(member_count: int) -> int:
    """Return how many confirmations a device needs before it releases.

    Two such quorums share at least t members, whose shares would reveal every remainder anyway.
    A threshold of these members still releases if fewer than a quarter of the roster do not.
    """
    return compute_threshold(member_count) + ceil(member_count / 4) - 1


def compute_max_subtotal_bytes(manifest: Manifest) -> int:
    """Return the limit of a subtotal's ledger entry, which has two points for each slot."""
    set_bytes = _SUBTOTAL_BYTES_PER_VOTER * MAX_SET_SIZE
    return 8192 + set_bytes + 2 * POINT_SIZE * manifest.slot_count


def compute_max_deposits_per_kind(manifest: Manifest) -> int:
    """Return how many exclusive deposits a set may have, and how many fallback deposits."""
    layout, trustee_count = manifest.layout, manifest.trustee_count
    deposit_bytes = (
        sum(compute_ballot_sizes(layout.constraints))
        + POINT_SIZE * manifest.release_threshold
        + DIGEST_SIZE * trustee_count
        + _EVIDENCE_OVERHEAD_BYTES
    )
    trustee_bytes = SCALAR_SIZE * (layout.witness_size + 1) + _EVIDENCE_OVERHEAD_BYTES
    fitting_count = (MAX_EVIDENCE_BYTES - trustee_count * trustee_bytes) // deposit_bytes
    return min(MAX_SET_SIZE, fitting_count) // 2


def compute_max_subtotal_size(manifest: Manifest) -> int:
    """Return how many deposits fit into one subtotal. A larger set has pages."""
    return 2 * compute_max_deposits_per_kind(manifest)


def compute_max_deposit_rate(manifest: Manifest) -> float:
    """Return the deposits a second that all gateways together request: 300 for a yes/no ballot.

    A trustee's work for one deposit is about proportional to the witness size plus 3.
    """
    return 1200 / (manifest.layout.witness_size + 3)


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
