"""Builds ledgers of millions of ballots quickly.

Entries have real signatures, but evidence is filler that only has the committed digests.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from ruvera.api.mirror_messages import ClusterEvidence
from ruvera.election import entries
from ruvera.election.limits import compute_holder_count
from ruvera.protocol.evidence import compute_draft_digest
from tests.support.ledgers import LedgerBuilder, add_signature, create_subtotal

CLUSTER_SIZE = 24
ACCEPTED = entries.encode_verdict(entries.Verdict())


def create_filler_evidence(cluster_id: bytes) -> ClusterEvidence:
    """Return parts with the sizes of CLUSTER_SIZE yes/no ballots."""
    return ClusterEvidence(cluster_id, cluster_id * 520, cluster_id * 32)


def append_clusters(ledger: LedgerBuilder, count: int) -> Iterator[entries.SubtotalCommitted]:
    """Append `count` clusters with random voters and holders, and yield each one's subtotal."""
    manifest, rng, key = ledger.manifest, ledger.rng, ledger.state.election_key
    voters = rng.sample(range(manifest.roll_size), count * CLUSTER_SIZE)
    for _ in range(count):
        evidence = create_filler_evidence(cluster_id := rng.randbytes(32))
        members = tuple(voters.pop() for _ in range(CLUSTER_SIZE))
        holders = rng.sample(range(manifest.server_count), compute_holder_count(manifest))
        opening = entries.ClusterOpened(cluster_id, holders[0], members, tuple(holders))
        opening = add_signature(ledger.election, opening, holders[0])
        ledger.append_payload(entries.encode_entry(opening), ACCEPTED)
        subtotal = create_subtotal(manifest, key, cluster_id, members, [7], rng)
        subtotal = replace(subtotal, draft_digest=compute_draft_digest(evidence.draft))
        entry = ledger.attest_subtotal(subtotal, 0, evidence.completion, tuple(sorted(holders)))
        ledger.append_payload(entries.encode_entry(entry), ACCEPTED)
        yield entry
