"""Which deposits the ledger skips, and which voters a cluster or a subtotal cannot have."""

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, Rejection
from tests.support.deposit_ledgers import open_deposit_ledger

QUORUM = range(4)


@pytest.fixture
def ledger():
    return open_deposit_ledger()


def list_conflict_reasons(verdict):
    return [conflict.reason for conflict in verdict.conflicts]


def is_reservable(ledger, voter):
    return bool(ledger.state.open_clusters[ledger.open_cluster([voter])].reserved_voters)


def test_no_deposit_is_recorded_after_the_grace(ledger):
    ledger.end_grace()
    assert ledger.record_deposits([0]).rejection == Rejection.WRONG_PHASE


def test_no_deposit_is_recorded_until_the_officer_resumes(ledger):
    ledger.append_recovery(QUORUM)
    assert ledger.record_deposits([0]).rejection == Rejection.AWAITING_OFFICER
    ledger.resume_voting()
    assert ledger.record_deposits([0]).is_accepted


def test_deposit_of_a_counted_voter_is_skipped(ledger):
    ledger.count_ballots(range(10))
    assert list_conflict_reasons(ledger.record_deposits([0])) == ["counted"]
    assert not ledger.state.has_deposit(0)


def test_deposit_is_never_replaced(ledger):
    ledger.record_deposits([0])
    first_deposit = ledger.state.deposits.get_deposit(0)
    assert list_conflict_reasons(ledger.record_deposits([0])) == ["has_deposit"]
    assert ledger.state.deposits.get_deposit(0) == first_deposit


def test_deposit_under_a_withdrawn_key_is_skipped(ledger):
    entry = ledger.attest_deposits(ledger.create_summaries([0], True))
    assert ledger.append_amendment("reissue", voter_index=0, public_key=bytes(32)).is_accepted
    assert list_conflict_reasons(ledger.append_entry(entry)) == ["key_not_current"]


def test_recovery_clears_the_checks(ledger):
    ledger.record_deposits(range(22))
    ledger.check_deposits()
    ledger.append_recovery(QUORUM)
    ledger.resume_voting()
    assert ledger.open_set() is None
    ledger.check_deposits()
    assert ledger.open_set() is not None


def test_peer_subtotal_deletes_the_deposits_of_its_voters(ledger):
    ledger.record_deposits([0], is_exclusive=False)
    ledger.count_ballots(range(10))
    assert not ledger.state.has_deposit(0)


def test_set_subtotal_has_exactly_the_members_and_precedes_the_close(ledger):
    ledger.record_deposits(range(11))
    ledger.check_deposits()
    ledger.end_grace()
    open_set = ledger.open_set()
    for voters in range(10), range(12):
        entry = ledger.create_subtotal_entry(open_set.set_id, voters)
        assert ledger.append_entry(entry).rejection == Rejection.VOTER_NOT_RESERVED
    assert ledger.close_election().rejection == Rejection.WRONG_PHASE
    assert ledger.commit_set(open_set).is_accepted
    assert ledger.close_election().is_accepted


def test_set_id_differs_if_one_voter_has_another_deposit(ledger):
    summaries, set_ids = ledger.create_summaries(range(11), True), set()
    for digest in bytes(32), summaries[0].digest:
        branch = open_deposit_ledger()
        branch.append_entry(
            branch.attest_deposits([replace(summaries[0], digest=digest), *summaries[1:]])
        )
        branch.check_deposits()
        set_ids.add(branch.open_whole_set().set_id)
    assert len(set_ids) == 2


def test_close_waits_for_the_last_set(ledger):
    ledger.record_deposits(range(10))
    assert ledger.close_election().rejection == Rejection.WRONG_PHASE


@pytest.mark.parametrize("is_exclusive", [False, True])
def test_cluster_reserves_a_depositor_only_with_a_fallback(ledger, is_exclusive):
    ledger.record_deposits([0], is_exclusive)
    assert is_reservable(ledger, 0) != is_exclusive


def test_cluster_reserves_no_fallback_depositor_of_an_open_set(ledger):
    ledger.record_deposits(range(22))
    ledger.record_deposits([22], is_exclusive=False)
    ledger.check_deposits()
    assert 22 in ledger.open_set().voter_indexes
    assert not is_reservable(ledger, 22)


@pytest.mark.parametrize("dissolve_count", [2, 3])
def test_voter_is_reserved_three_times_at_most(ledger, dissolve_count):
    for _ in range(dissolve_count):
        cluster_id, proof = ledger.create_dissolve_proof(10, 10)
        ledger.open_cluster(range(10), cluster_id)
        assert ledger.append_entry(ClusterAborted(cluster_id, proof)).is_dissolved
    assert is_reservable(ledger, 0) == (dissolve_count < 3)
