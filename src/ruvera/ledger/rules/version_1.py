"""The rules of version 1 entries, as written up to release 0.2.0, where they differ."""

from ruvera.crypto.hashing import hash_fields
from ruvera.election import entries, limits
from ruvera.election.checkpoint import verify_server_signatures
from ruvera.election.entries import Rejection, Verdict
from ruvera.ledger.rules import admissibility, clusters, keys, version_2
from ruvera.ledger.state import ElectionState


def judge_election_opened(
    state: ElectionState, entry: entries.ElectionOpened, _version: int
) -> Verdict:
    quorum = limits.compute_version_1_opening_quorum(state.manifest)
    return Verdict(keys.check_election_key(state, entry, quorum))


def judge_subtotal_committed(
    state: ElectionState, entry: entries.SubtotalCommitted, _version: int
) -> Verdict:
    if rejection := clusters.check_membership(state, entry.subtotal):
        return Verdict(rejection)
    exposure_counts = [state.exposures.counts[voter] for voter in entry.subtotal.voter_indexes]
    if exposure_counts.count(0) < limits.MIN_SET_SIZE:
        return Verdict(Rejection.TOO_FEW_UNEXPOSED)
    attester_count = limits.compute_version_1_attester_count(state.manifest)
    digest = version_2.compute_attestation_digest(state.manifest, entry)
    admissibility.verify_attested_subtotal(state.manifest, entry, digest, attester_count)
    return Verdict()


def judge_cluster_aborted(
    state: ElectionState, entry: entries.ClusterAborted, _version: int
) -> Verdict:
    return clusters.judge_dissolve_proof(state, entry) or Verdict()


def judge_election_closed(
    state: ElectionState, entry: entries.ElectionClosed, _version: int
) -> Verdict:
    manifest = state.manifest
    if len(entry.statements) < manifest.decryption_threshold:
        return Verdict(Rejection.NO_QUORUM)
    digest = hash_fields("close", manifest.digest)
    verify_server_signatures(manifest, digest, entry.statements, manifest.decryption_threshold)
    return Verdict()
