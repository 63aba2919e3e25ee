"""The rules of a reported rollback, of a recovery, and of the officer's confirmation of that.

The confirmation fits no other recovery, even from the same backups: each signer of a recovery
checks that the Recovered entry covers the nonce of its own process.
"""

from ruvera.crypto.signing import verify_signature
from ruvera.election import entries
from ruvera.election.amendments import AmendmentRejection, VotingResumed, compute_resumption_digest
from ruvera.election.checkpoint import CheckpointStatus, verify_checkpoint, verify_server_signatures
from ruvera.election.entries import Rejection, Verdict
from ruvera.ledger.rollbacks import RootSource, classify_checkpoint
from ruvera.ledger.rules.statements import judge_statements
from ruvera.ledger.state import ElectionState

_REPORT_REJECTIONS = {
    CheckpointStatus.INCLUDED: Rejection.NO_CONTRADICTION,
    CheckpointStatus.RETIRED: Rejection.RETIRED,
    CheckpointStatus.REPORTED: Rejection.DUPLICATE,
}


def judge_rollback_reported(
    state: ElectionState, entry: entries.RollbackReported, get_root: RootSource
) -> Verdict:
    checkpoint = entry.get_checkpoint()
    if rejection := _REPORT_REJECTIONS.get(classify_checkpoint(state, checkpoint, get_root)):
        return Verdict(rejection)
    verify_checkpoint(state.manifest, checkpoint)
    return Verdict()


def judge_recovered(state: ElectionState, entry: entries.Recovered) -> Verdict:
    manifest = state.manifest
    # A candidate chooses the index that its voters sign. Their votes end every earlier term.
    if entry.index != state.size or entry.term < state.term:
        return Verdict(Rejection.DUPLICATE)
    digest = entries.compute_recovery_digest(manifest.digest, entry.term, entry.index)
    verify_server_signatures(manifest, digest, entry.statements, manifest.quorum)
    return Verdict()


def judge_voting_resumed(state: ElectionState, entry: VotingResumed) -> Verdict:
    manifest = state.manifest
    if state.unconfirmed_recovery is None or entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PHASE)
    digest = compute_resumption_digest(manifest.digest, entry)
    verify_signature(manifest.officer_key or b"", digest, entry.signature)
    is_complete = len(state.amendments.entries) >= entry.amendment_count
    return Verdict(None if is_complete else AmendmentRejection.WRONG_SEQUENCE)


def judge_officer_waived(state: ElectionState, entry: entries.OfficerWaived) -> Verdict:
    if not state.is_grace_blocked or entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PHASE)
    return judge_statements(state, entry)
