"""The rules of the paper ballots and of a cancellation."""

from ruvera.crypto.signing import verify_signature
from ruvera.election.amendments import AmendmentRejection
from ruvera.election.checkpoint import verify_server_signature
from ruvera.election.decision_entries import (
    CancellationRequested,
    ElectionCancelled,
    OperatorApproved,
    PaperCounted,
    compute_decision_digest,
    compute_waiver_subject,
)
from ruvera.election.entries import Rejection, Verdict
from ruvera.election.paper import verify_paper_entry
from ruvera.ledger.rules.statements import judge_statements
from ruvera.ledger.state import ElectionState


def judge_paper_counted(state: ElectionState, entry: PaperCounted) -> Verdict:
    # The form depends on the number of online ballots, so that must be final.
    if not (state.is_awaiting_paper and state.is_online_total_final and state.election_key):
        return Verdict(Rejection.WRONG_PHASE)
    digests = (state.recovery_digest, state.amendments.digest)
    if (entry.recovery_digest, entry.amendments_digest) != digests:
        return Verdict(Rejection.WRONG_PREFIX)
    _verify_officer_signature(state, entry)
    if entry.ballot_count > len(state.amendments.postal_voters):
        return Verdict(Rejection.TOO_MANY_BALLOTS)
    verify_paper_entry(state.manifest, state.election_key, entry, state.ballot_count)
    return Verdict()


def judge_cancellation_requested(state: ElectionState, entry: CancellationRequested) -> Verdict:
    if state.grace_ended_index is not None or state.decisions.approved_reason is not None:
        return Verdict(Rejection.WRONG_PHASE)
    if entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PREFIX)
    _verify_officer_signature(state, entry)
    is_next = entry.sequence == state.decisions.request_count + 1
    return Verdict(None if is_next else AmendmentRejection.WRONG_SEQUENCE)


def judge_operator_approved(state: ElectionState, entry: OperatorApproved) -> Verdict:
    manifest, decisions = state.manifest, state.decisions
    if decisions.request is not None and decisions.approved_reason is None:
        subject = compute_decision_digest(manifest.digest, decisions.request)
    elif state.is_awaiting_paper:
        subject = compute_waiver_subject(state.recovery_digest)
    else:
        return Verdict(Rejection.WRONG_PHASE)
    if entry.subject != subject:
        return Verdict(Rejection.WRONG_PREFIX)
    if entry.server in decisions.approvers | decisions.waivers:
        return Verdict(Rejection.DUPLICATE)
    digest = compute_decision_digest(manifest.digest, entry)
    verify_server_signature(manifest, entry.server, digest, entry.signature)
    return Verdict()


def judge_election_cancelled(state: ElectionState, entry: ElectionCancelled) -> Verdict:
    if state.decisions.approved_reason is None:
        return Verdict(Rejection.WRONG_PHASE)
    if entry.reason != state.decisions.approved_reason:
        return Verdict(Rejection.WRONG_ROOT)
    return judge_statements(state, entry)


def _verify_officer_signature(
    state: ElectionState, entry: PaperCounted | CancellationRequested
) -> None:
    digest = compute_decision_digest(state.manifest.digest, entry)
    verify_signature(state.manifest.officer_key or b"", digest, entry.signature)
