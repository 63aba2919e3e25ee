"""The rules of a recovery, and of the officer's confirmation that it lost no amendment.

The confirmation fits no other recovery, even from the same backups: each signer of a recovery
checks that the Recovered entry covers the nonce of its own process.
"""

from ruvera.crypto.signing import verify_signature
from ruvera.election import entries
from ruvera.election.amendments import AmendmentRejection, VotingResumed, compute_resumption_digest
from ruvera.election.checkpoint import verify_server_signatures
from ruvera.election.entries import Rejection, Verdict
from ruvera.ledger.rules.statements import judge_statements
from ruvera.ledger.state import ElectionState


def judge_recovered(state: ElectionState, entry: entries.Recovered, _version: int) -> Verdict:
    manifest = state.manifest
    is_older_manifest = manifest.version < entries.ENTRY_VERSION
    # A candidate chooses the index that its voters sign. Their votes end every earlier term.
    is_outdated = entry.term < state.term and not is_older_manifest
    if entry.index != state.size or is_outdated:
        return Verdict(Rejection.DUPLICATE)
    quorum = manifest.decryption_threshold if is_older_manifest else manifest.quorum
    digest = entries.compute_recovery_digest(manifest.digest, entry.term, entry.index)
    verify_server_signatures(manifest, digest, entry.statements, quorum)
    return Verdict()


def judge_voting_resumed(state: ElectionState, entry: VotingResumed, _version: int) -> Verdict:
    manifest = state.manifest
    if state.unconfirmed_recovery is None or entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PHASE)
    digest = compute_resumption_digest(manifest.digest, entry)
    verify_signature(manifest.officer_key or b"", digest, entry.signature)
    is_complete = len(state.amendments.entries) >= entry.amendment_count
    return Verdict(None if is_complete else AmendmentRejection.WRONG_SEQUENCE)


def judge_officer_waived(
    state: ElectionState, entry: entries.OfficerWaived, version: int
) -> Verdict:
    if not state.is_grace_blocked or entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PHASE)
    return judge_statements(state, entry, version)
