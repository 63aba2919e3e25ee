"""The rules that keep a recovery, or one unusable deposit, from costing a whole set."""

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind
from ruvera.election.deposit_entries import compute_fallback_digest
from ruvera.election.deposit_proof import verify_deposit_proof
from ruvera.election.entries import Rejection
from ruvera.election.record_lines import build_ledger_line, restore_ledger_entry
from ruvera.serialization import encode
from tests.support.amendments import sign_next_amendment
from tests.support.decisions import create_marks
from tests.support.deposit_ledgers import (
    DepositLedgerBuilder,
    create_restoration,
    open_deposit_ledger,
)


@pytest.fixture
def dropped():
    """A ledger whose last entry opens a set of the voters 0 to 9."""
    ledger = open_deposit_ledger()
    ledger.record_deposits(range(5))
    ledger.kept_size = len(ledger.log)
    ledger.record_deposits(range(5, 10))
    ledger.check_deposits()
    assert ledger.open_whole_set()
    return ledger


@pytest.fixture
def ledger(dropped):
    """The branch after a recovery, with the deposits of the voters 0 to 4."""
    ledger = DepositLedgerBuilder(dropped.election, dropped.log[: dropped.kept_size])
    assert ledger.append_recovery(range(ledger.manifest.quorum)).is_accepted
    ledger.resume_voting()
    ledger.rng.seed("another branch")
    return ledger


def test_restored_set_has_its_first_id_and_deposits(dropped, ledger):
    (first_set,) = dropped.state.deposits.open_sets.values()
    ledger.record_deposits([10])
    assert ledger.append_entry(create_restoration(dropped)).is_accepted
    deposits = ledger.state.deposits
    restored_set = deposits.open_sets[first_set.set_id]
    assert [x.summary for x in restored_set.members] == [x.summary for x in first_set.members]
    assert [item.voter_index for item in deposits.pending.iterate_deposits()] == [10]
    assert ledger.append_entry(create_restoration(dropped)).rejection == Rejection.VOTER_NOT_FREE
    assert ledger.commit_set(restored_set).is_accepted
    assert ledger.append_entry(create_restoration(dropped)).rejection == Rejection.VOTER_NOT_FREE
    assert ledger.state.deposits.list_uncounted() == [(10, "waiting")]


@pytest.mark.parametrize("trustee_count", [0, 2, 3])
def test_newer_deposit_is_never_replaced(dropped, ledger, trustee_count):
    ledger.record_deposits([9])
    newer_deposit = ledger.state.deposits.get_deposit(9)
    for trustee in range(trustee_count):
        ledger.append_entry(ledger.create_honest_checks(trustee))
    assert ledger.append_entry(create_restoration(dropped)).rejection == Rejection.VOTER_NOT_FREE
    assert ledger.state.deposits.get_deposit(9) == newer_deposit


def test_set_is_not_restored_after_a_newer_deposit_was_deleted(dropped, ledger):
    ledger.record_deposits([9])
    number = ledger.state.deposits.get_deposit(9).number
    for trustee in range(2):
        ledger.append_entry(ledger.create_checks(trustee, unusable=[number]))
    assert not ledger.state.has_deposit(9)
    assert ledger.append_entry(create_restoration(dropped)).rejection == Rejection.VOTER_NOT_FREE


def test_repeated_deposit_does_not_prevent_the_restoration(dropped, ledger):
    ledger.append_entry(ledger.attest_deposits([dropped.state.deposits.get_deposit(9).summary]))
    assert ledger.state.has_deposit(9)
    assert ledger.append_entry(create_restoration(dropped)).is_accepted


@pytest.mark.parametrize("is_upgrade_dropped", [False, True])
def test_restored_fallback_replaces_its_upgrade_but_not_the_reverse(is_upgrade_dropped):
    dropped = open_deposit_ledger()
    kept_log = list(dropped.log)
    (upgrade,) = dropped.create_summaries([10], True)
    fallback = replace(upgrade, is_exclusive=False, digest=compute_fallback_digest(upgrade.digest))
    member, pending = (upgrade, fallback) if is_upgrade_dropped else (fallback, upgrade)
    dropped.append_entry(dropped.attest_deposits([member]))
    dropped.record_deposits(range(10))
    dropped.check_deposits()
    assert dropped.open_whole_set()
    ledger = DepositLedgerBuilder(dropped.election, kept_log)
    assert ledger.append_recovery(range(ledger.manifest.quorum)).is_accepted
    ledger.resume_voting()
    ledger.append_entry(ledger.attest_deposits([pending]))
    assert ledger.append_entry(create_restoration(dropped)).is_accepted != is_upgrade_dropped
    deposit = ledger.state.deposits.get_deposit(10)
    assert deposit.summary == fallback
    assert (deposit.ledger_index is not None) == is_upgrade_dropped


def test_limit_restored_set_can_spend_the_reserve_of_later_deposits(dropped, ledger):
    ledger.record_deposits([10, 11, 12])
    assert ledger.append_entry(create_restoration(dropped)).is_accepted
    assert ledger.commit_set(*ledger.state.deposits.open_sets.values()).is_accepted
    ledger.end_grace()
    assert ledger.state.is_total_final
    assert ledger.state.deposits.list_uncounted() == [(x, "waiting") for x in (10, 11, 12)]


def test_opening_and_restoration_have_lines_in_the_record(dropped, ledger):
    ledger.append_entry(create_restoration(dropped))
    for pair in (dropped.log[-1], ledger.log[-1]):
        assert restore_ledger_entry(build_ledger_line(0, *pair)) == pair


def test_only_an_entry_that_names_a_restored_deposit_proves_it(dropped, ledger):
    ledger.append_entry(create_restoration(dropped))
    assert ledger.state.deposits.get_deposit(9).ledger_index is None
    ledger.record_deposits([9])
    for voter in (0, 9):
        proven = ledger.prove_entry(ledger.state.deposits.get_deposit(voter).ledger_index)
        digest = dropped.state.deposits.get_deposit(voter).digest
        assert verify_deposit_proof(ledger.manifest, proven, voter).digest == digest


def test_restoration_needs_the_proof_of_exactly_its_deposits(dropped, ledger):
    entry = create_restoration(dropped)
    first, *others = entry.deposits
    opening = dropped.prove_entry(len(dropped.log) - 1)
    assert encode(opening) == entry.opening
    checkpoint = replace(opening.checkpoint, signatures=b"")
    for forged in (
        replace(entry, deposits=(replace(first, voter_index=20), *others)),
        replace(entry, deposits=(replace(first, digest=bytes(32)), *others)),
        replace(entry, deposits=(*others, first)),
        replace(entry, recovery_digest=ledger.state.recovery_digest),
        replace(entry, opening=encode(dropped.prove_entry(opening.index - 1))),
        replace(entry, opening=encode(replace(opening, checkpoint=checkpoint))),
    ):
        verdict = ledger.append_entry(ledger.sign_as_trustee(forged))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED


def test_restoration_needs_the_signature_of_its_trustee(dropped, ledger):
    entry = create_restoration(dropped, trustee=1)
    for forged in (replace(entry, signature=b""), replace(entry, trustee=2)):
        assert ledger.append_entry(forged).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(entry).is_accepted


def expose_voter(ledger):
    ledger.open_cluster(range(9, 19), bytes(32))
    assert ledger.abort_cluster(bytes(32)).is_accepted


@pytest.mark.parametrize(
    ("change_ledger", "rejection"),
    [
        (lambda ledger: ledger.count_ballots(range(9, 19)), Rejection.VOTER_NOT_FREE),
        (lambda ledger: ledger.open_cluster(range(9, 19), bytes(32)), Rejection.VOTER_NOT_FREE),
        (
            lambda ledger: ledger.append_amendment(AmendmentKind.REVOKE, voter_index=9),
            Rejection.VOTER_NOT_FREE,
        ),
        (expose_voter, Rejection.SET_TOO_SMALL),
        (lambda ledger: ledger.end_grace(), Rejection.WRONG_PHASE),
    ],
    ids=["counted", "reserved", "revoked", "exposed", "final_total"],
)
def test_set_is_not_restored_after_a_change(dropped, ledger, change_ledger, rejection):
    change_ledger(ledger)
    assert ledger.append_entry(create_restoration(dropped)).rejection == rejection


@pytest.mark.parametrize("is_postal", [False, True])
def test_amendment_of_a_dropped_member_survives_a_second_recovery(dropped, ledger, is_postal):
    amendment = (
        create_marks(ledger.state, [9, *range(50, 100)])
        if is_postal
        else sign_next_amendment(ledger.state.amendments, AmendmentKind.REVOKE, voter_index=9)
    )
    second_branch = DepositLedgerBuilder(ledger.election, ledger.log)
    assert ledger.append_entry(amendment).is_accepted
    assert second_branch.append_recovery(range(ledger.manifest.quorum)).is_accepted
    assert second_branch.state.is_voting_paused
    restoration = create_restoration(dropped)
    assert second_branch.append_entry(restoration).rejection == Rejection.AWAITING_OFFICER
    assert second_branch.append_entry(amendment).is_accepted
    second_branch.resume_voting()
    assert second_branch.append_entry(restoration).rejection == Rejection.VOTER_NOT_FREE


def test_abandonment_first_drops_only_the_deposit_that_blocks_the_last_set():
    ledger = open_deposit_ledger()
    ledger.record_deposits(range(12))
    ledger.append_entry(ledger.create_checks(0, unusable=[3]))
    ledger.check_deposits()
    ledger.end_grace()
    assert ledger.open_set() is None
    assert ledger.append_entry(ledger.create_abandonment(has_officer=True)).is_accepted
    assert ledger.commit_set(ledger.open_set()).is_accepted
    assert ledger.state.deposits.list_uncounted() == [(3, "abandoned")]
    assert ledger.state.is_total_final
