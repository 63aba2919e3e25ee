"""After a recovery, voting waits until the officer confirms that no amendment is missing."""

import dataclasses

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind, AmendmentRejection, sign_resumption
from ruvera.election.entries import OfficerWaived, Rejection, TermStarted
from tests.support.deposit_ledgers import count_in_last_set
from tests.support.elections import OFFICER_KEY, create_test_election
from tests.support.ledgers import append_cluster_opening, create_resumption, open_ledger

ELECTION = create_test_election(5, 40)
QUORUM = range(4)


@pytest.fixture
def ledger():
    return open_ledger(ELECTION)


def test_no_cluster_opens_until_the_ledger_has_the_officers_number_of_amendments(ledger):
    cluster_id = ledger.open_cluster(range(10))
    ledger.append_recovery(QUORUM)
    resumption = sign_resumption(ledger.manifest, OFFICER_KEY, ledger.state.recovery_digest, 1)
    assert ledger.append_entry(resumption).rejection == AmendmentRejection.WRONG_SEQUENCE
    assert append_cluster_opening(ledger, 1, range(10, 20)).rejection == Rejection.AWAITING_OFFICER
    subtotal = ledger.create_subtotal_entry(cluster_id, range(10))
    assert ledger.append_entry(subtotal).rejection == Rejection.CLUSTER_NOT_OPEN
    ledger.append_amendment(AmendmentKind.REVOKE, voter_index=10)
    assert ledger.append_entry(resumption).is_accepted
    assert count_in_last_set(ledger, range(10)) == list(range(10))
    assert append_cluster_opening(ledger, 1, range(10, 20)).unreserved_voters == (10,)


def test_grace_neither_starts_nor_ends_before_the_confirmation(ledger):
    for append_transition in (ledger.start_grace, ledger.end_grace):
        ledger.append_recovery(QUORUM)
        assert append_transition().rejection == Rejection.AWAITING_OFFICER
        assert ledger.resume_voting().is_accepted
        assert append_transition().is_accepted


def test_confirmation_cannot_be_forged_or_reused_for_another_recovery(ledger):
    ledger.append_amendment(AmendmentKind.REVOKE, voter_index=0)
    ledger.append_recovery(QUORUM)
    first = create_resumption(ledger.state)
    ledger.append_recovery(QUORUM)
    second = create_resumption(ledger.state)
    other_recovery = sign_resumption(ledger.manifest, OFFICER_KEY, bytes(32), 1)
    for entry in (first, other_recovery):
        assert ledger.append_entry(entry).rejection == Rejection.WRONG_PHASE
    for entry in (
        replace(second, signature=first.signature),
        replace(second, signature=other_recovery.signature),
        replace(second, amendment_count=0),
    ):
        assert ledger.append_entry(entry).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(second).is_accepted
    assert ledger.append_entry(second).rejection == Rejection.WRONG_PHASE


def test_confirmation_does_not_fit_a_second_recovery_from_the_same_backups(ledger):
    restored_ledger = open_ledger(ELECTION)
    assert ledger.append_recovery(QUORUM, b"first").is_accepted
    assert restored_ledger.append_recovery(QUORUM, b"second").is_accepted
    verdict = restored_ledger.append_entry(create_resumption(ledger.state))
    assert verdict.rejection == Rejection.WRONG_PHASE


def test_confirmation_cannot_be_replayed_together_with_its_recovery(ledger):
    restored_ledger = open_ledger(ELECTION)
    ledger.open_cluster(range(10))
    restored_ledger.append_recovery(QUORUM, b"second")
    for item in (ledger, restored_ledger):
        assert item.append_recovery(QUORUM, b"first").is_accepted
    assert ledger.log[-1] == restored_ledger.log[-1]
    verdict = restored_ledger.append_entry(create_resumption(ledger.state))
    assert verdict.rejection == Rejection.WRONG_PHASE


def test_consents_from_an_earlier_term_record_no_recovery(ledger):
    # A candidate chooses the index that its voters sign, so it can name one that is still ahead.
    assert ledger.append_entry(TermStarted(2, 2)).is_accepted
    assert ledger.append_recovery(QUORUM, b"nonce").rejection == Rejection.DUPLICATE
    assert not ledger.state.recoveries and ledger.state.unconfirmed_recovery is None


def append_waiver(ledger, signers=QUORUM):
    return ledger.append_joint_entry(OfficerWaived(ledger.state.recovery_digest), signers)


def test_quorums_waiver_allows_the_close_but_no_cluster(ledger):
    ledger.append_recovery(QUORUM)
    assert append_waiver(ledger, range(3)).rejection == Rejection.NO_QUORUM
    assert append_waiver(ledger).is_accepted
    assert append_cluster_opening(ledger, 1).rejection == Rejection.AWAITING_OFFICER
    assert ledger.close_election().is_accepted
    assert ledger.state.is_officer_waived


def test_waiver_fits_only_its_own_recovery(ledger):
    ledger.append_recovery(QUORUM)
    waiver = OfficerWaived(ledger.state.recovery_digest)
    assert ledger.append_joint_entry(waiver, QUORUM).is_accepted
    ledger.append_recovery(QUORUM)
    assert ledger.append_joint_entry(waiver, QUORUM).rejection == Rejection.WRONG_PHASE
    assert ledger.start_grace().rejection == Rejection.AWAITING_OFFICER


@pytest.mark.parametrize("has_grace_ended", [False, True])
def test_officer_overrides_a_waiver_until_the_grace_ends(ledger, has_grace_ended):
    ledger.append_recovery(QUORUM)
    append_waiver(ledger)
    if has_grace_ended:
        ledger.end_grace()
    assert ledger.resume_voting().is_accepted != has_grace_ended
    assert ledger.state.is_officer_waived == has_grace_ended
    assert append_waiver(ledger).rejection == Rejection.WRONG_PHASE


def test_close_after_the_grace_needs_no_officer(ledger):
    ledger.end_grace()
    assert ledger.append_recovery(QUORUM).is_accepted
    assert ledger.state.unconfirmed_recovery is None
    assert ledger.close_election().is_accepted


def test_election_without_an_officers_key_resumes_by_itself():
    manifest = replace(ELECTION.manifest, officer_key=None)
    ledger = open_ledger(dataclasses.replace(ELECTION, manifest=manifest))
    assert ledger.append_recovery(QUORUM).is_accepted
    assert append_cluster_opening(ledger, 1, range(10)).is_accepted
