"""The costly checks of a cluster's entries. They need no state, so another server can do them."""

from ruvera.crypto.group import decode_points
from ruvera.election import entries
from ruvera.election.checkpoint import verify_server_signatures
from ruvera.election.entries import ENTRY_VERSION, Entry
from ruvera.election.limits import compute_attester_count, get_commitment_digest_size
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.ledger.rules.indexes import verify_indexes


def verify_admissibility(manifest: Manifest, entry: Entry | None, version: int) -> None:
    """Require valid signatures and points in a current ClusterOpened or SubtotalCommitted."""
    if version != ENTRY_VERSION:
        return
    if isinstance(entry, entries.ClusterOpened):
        entries.verify_signed_entry(manifest, entry, entry.coordinator, version)
    elif isinstance(entry, entries.SubtotalCommitted):
        if entry.completion_digest is None or entry.prefix_digest is None:
            raise VerificationError("a subtotal needs a completion_digest and a prefix_digest")
        verify_attesters_hold_evidence(entry)
        digest = entries.compute_subtotal_digest(
            manifest.digest, entry.subtotal, entry.completion_digest, entry.prefix_digest
        )
        verify_attested_subtotal(manifest, entry, digest, compute_attester_count(manifest))


def verify_attesters_hold_evidence(entry: entries.SubtotalCommitted) -> None:
    """Require that `entry.holders` name every attester, so that one holder is honest."""
    if any(item.server_index not in entry.holders for item in entry.attestations):
        raise VerificationError("an attester is not among the holders")


def verify_attested_subtotal(
    manifest: Manifest, entry: entries.SubtotalCommitted, digest: bytes, attester_count: int
) -> None:
    """Require a well-formed subtotal with `attester_count` valid attestations of `digest`."""
    subtotal = entry.subtotal
    verify_indexes(entry.holders, manifest.server_count)
    expected_size = get_commitment_digest_size(manifest) * len(subtotal.voter_indexes)
    if len(subtotal.commitment_digests) != expected_size:
        raise VerificationError(f"commitment_digests must have {expected_size} bytes")
    decode_points(subtotal.ciphertexts, 2 * manifest.slot_count)
    verify_server_signatures(manifest, digest, entry.attestations, attester_count)
