"""The rules of version 2 entries, as written by release 0.3.0, where they differ."""

from ruvera.crypto.hashing import hash_fields
from ruvera.election import entries
from ruvera.election.entries import Rejection, Verdict
from ruvera.election.exposure import is_balanced
from ruvera.election.limits import compute_attester_count
from ruvera.election.manifest import Manifest
from ruvera.ledger.rules import admissibility, clusters
from ruvera.ledger.rules.statements import verify_statements
from ruvera.ledger.state import ElectionState
from ruvera.protocol.roster import verify_roster_frame
from ruvera.serialization import encode


def compute_attestation_digest(manifest: Manifest, entry: entries.SubtotalCommitted) -> bytes:
    """Return the message of the attestations in an `entry` of version 1 or 2."""
    optional_fields = () if entry.completion_digest is None else (entry.completion_digest,)
    return hash_fields("subtotal", manifest.digest, encode(entry.subtotal), *optional_fields)


def judge_subtotal_committed(
    state: ElectionState, entry: entries.SubtotalCommitted, _version: int
) -> Verdict:
    manifest, exposure_counts = state.manifest, state.exposures.counts
    if rejection := clusters.check_membership(state, entry.subtotal):
        return Verdict(rejection)
    if not is_balanced(exposure_counts[voter] for voter in entry.subtotal.voter_indexes):
        return Verdict(Rejection.TOO_FEW_UNEXPOSED)
    admissibility.verify_attesters_hold_evidence(entry)
    digest = compute_attestation_digest(manifest, entry)
    admissibility.verify_attested_subtotal(
        manifest, entry, digest, compute_attester_count(manifest)
    )
    return Verdict()


def judge_roster_recorded(
    state: ElectionState, entry: entries.RosterRecorded, _version: int
) -> Verdict:
    if entry.cluster_id not in state.open_clusters:
        return Verdict(Rejection.CLUSTER_NOT_OPEN)
    if entry.cluster_id in state.legacy.recorded_voters:
        return Verdict(Rejection.DUPLICATE)
    headers = verify_roster_frame(state.manifest, entry.cluster_id, entry.roster)
    if entry.voter_indexes != tuple(header.voter_index for header in headers):
        return Verdict(Rejection.VERIFICATION_FAILED)
    return Verdict()


def judge_close_prepared(
    state: ElectionState, entry: entries.ClosePrepared, version: int
) -> Verdict:
    if not state.is_total_final:
        return Verdict(Rejection.WRONG_PHASE)
    if state.legacy.prepared_term is not None and entry.term <= state.legacy.prepared_term:
        return Verdict(Rejection.DUPLICATE)
    return _judge_certificate(state, entry, version)


def judge_election_closed(
    state: ElectionState, entry: entries.ElectionClosed, version: int
) -> Verdict:
    if state.legacy.prepared_term is None:
        return Verdict(Rejection.WRONG_PHASE)
    return _judge_certificate(state, entry, version)


def _judge_certificate(
    state: ElectionState, entry: entries.ClosePrepared | entries.ElectionClosed, version: int
) -> Verdict:
    if entry.root != state.compute_closing_root():
        return Verdict(Rejection.WRONG_ROOT)
    if not _is_closing_quorum(state, [item.server_index for item in entry.statements]):
        return Verdict(Rejection.NO_QUORUM)
    verify_statements(state.manifest, entry, version)
    return Verdict()


def _is_closing_quorum(state: ElectionState, signers: list[int]) -> bool:
    """Return whether `signers` are enough of all servers, or of the latest recovery's."""
    manifest = state.manifest
    if len(signers) > (manifest.server_count + 2 * manifest.fault_limit) // 2:
        return True
    recovered_servers = set(state.recoveries[-1].signers if state.recoveries else ())
    quorum = max(
        manifest.decryption_threshold, len(recovered_servers) // 2 + manifest.fault_limit + 1
    )
    return len(recovered_servers.intersection(signers)) >= quorum
