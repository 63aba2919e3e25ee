"""The signatures, quorums and boundaries of the entries of deposits and sets."""

import gc
import sys

import pytest
from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind
from ruvera.election.deposit_entries import SetOpened
from ruvera.election.entries import Rejection
from ruvera.election.limits import compute_max_subtotal_bytes
from ruvera.election.receipt import RECEIPT_VERSION, Receipt, verify_receipt
from ruvera.ledger.awaited_trustees import list_awaited_trustees
from ruvera.server.deposit_status import build_deposit_status
from tests.support.deposit_ledgers import open_deposit_ledger
from tests.support.ledgers import add_signature, add_statements, sign_as_servers

QUORUM = range(4)


@pytest.fixture
def ledger():
    return open_deposit_ledger()


def get_rejection(ledger, entry):
    return ledger.append_entry(entry).rejection


def deposit_and_check(ledger, voters, is_exclusive=True):
    for start in range(0, len(voters), 50):
        assert ledger.record_deposits(voters[start : start + 50], is_exclusive).is_accepted
    ledger.check_deposits()


def test_deposits_need_attesters_among_the_holders_distinct_voters_and_the_election_key(ledger):
    summaries = ledger.create_summaries(range(2), True)
    entry = ledger.attest_deposits(summaries)
    for forgery in (
        ledger.attest_deposits(summaries, range(2)),
        ledger.attest_deposits(summaries, range(2, 5)),
        ledger.attest_deposits(ledger.create_summaries([0, 0], True)),
        replace(entry, deposits=(replace(summaries[0], is_exclusive=False), summaries[1])),
        replace(entry, election_key=bytes(65)),
    ):
        assert get_rejection(ledger, forgery) == Rejection.VERIFICATION_FAILED
        assert not ledger.machine.is_admissible(entries.encode_entry(forgery))
    ledger.state.election_key *= 2
    entry_for_other_key = ledger.attest_deposits(summaries)
    other_ledger = open_deposit_ledger()
    assert get_rejection(other_ledger, entry_for_other_key) == Rejection.WRONG_PREFIX
    assert get_rejection(other_ledger, entry) is None


def test_unknown_voter_does_not_reject_the_other_deposits(ledger):
    (conflict,) = ledger.record_deposits([1, 100]).conflicts
    assert (conflict.voter_index, conflict.reason) == (100, "key_not_current")
    assert ledger.state.has_deposit(1)


def test_check_needs_its_trustee_a_recorded_number_and_an_effect(ledger):
    ledger.record_deposits(range(2))
    entry = ledger.create_checks(0, exclusive=[0])
    for forgery in (
        replace(entry, trustee=1),
        replace(entry, trustee=4),
        replace(entry, exclusive=(1,)),
        ledger.create_checks(0, exclusive=[2]),
        ledger.create_checks(0, exclusive=[0], unusable=[0]),
    ):
        assert get_rejection(ledger, forgery) == Rejection.VERIFICATION_FAILED
    assert get_rejection(ledger, entry) is None
    assert get_rejection(ledger, ledger.create_checks(0, unusable=[0])) == Rejection.DUPLICATE
    ledger.append_recovery(QUORUM)
    assert get_rejection(ledger, entry) == Rejection.WRONG_PREFIX


def test_set_needs_a_threshold_of_distinct_trustees_and_leaves_the_reserve(ledger):
    deposit_and_check(ledger, range(21))
    assert ledger.open_set() is None
    deposit_and_check(ledger, [21])
    assert get_rejection(ledger, SetOpened((0, 1))) == Rejection.NO_QUORUM
    for trustees in (0, 1, 1), (0, 1, 4):
        assert get_rejection(ledger, SetOpened(trustees)) == Rejection.VERIFICATION_FAILED
    assert get_rejection(ledger, SetOpened((0, 1, 3))) == Rejection.SET_TOO_SMALL
    assert ledger.open_set().voter_indexes == tuple(range(10))


@pytest.mark.parametrize(("version", "expected_count"), [(4, 10), (5, 20)])
def test_reserve_grows_with_the_fallbacks_only_in_version_4(version, expected_count):
    ledger = open_deposit_ledger(1100, version=version)
    deposit_and_check(ledger, range(32))
    deposit_and_check(ledger, range(32, 533), is_exclusive=False)
    assert sum(item.is_exclusive for item in ledger.open_set().members) == expected_count


def test_no_statements_unlock_the_reserve_before_the_grace_ends(ledger):
    """K704: later members had no reserve."""
    deposit_and_check(ledger, range(12))
    entry = ledger.state.create_unlocking_entry(ledger.trustees)
    assert get_rejection(ledger, add_statements(ledger.election, entry, range(5))) == "malformed"
    assert ledger.open_set() is None
    ledger.end_grace()
    assert ledger.open_set().voter_indexes == tuple(range(12))


def test_exclusive_deposit_of_a_reserved_voter_is_no_part_of_the_reserve(ledger):
    """A second device has deposited, and the first one's cluster would delete that deposit."""
    ledger.open_cluster(range(11, 23))
    ledger.record_deposits(range(12))
    assert ledger.state.is_needed_for_reserve(50)
    ledger.record_deposits([23])
    assert not ledger.state.is_needed_for_reserve(50)


def test_version_4_unlocks_the_reserve_only_by_current_statements_of_an_honest_server():
    ledger = open_deposit_ledger(version=4)
    deposit_and_check(ledger, range(10))
    unsigned_entry = ledger.state.create_unlocking_entry(ledger.trustees)
    entry = add_statements(ledger.election, unsigned_entry, range(2))
    assert get_rejection(ledger, unsigned_entry) == Rejection.SET_TOO_SMALL
    assert get_rejection(ledger, replace(entry, statements=entry.statements[:1])) == "no_quorum"
    assert get_rejection(ledger, replace(entry, trustees=(2, 1, 0))) == "verification_failed"
    cluster_id = ledger.open_cluster(range(50, 60))
    assert ledger.open_set(has_statements=True) is None
    ledger.abort_cluster(cluster_id)
    assert get_rejection(ledger, entry) == Rejection.WRONG_PREFIX
    ledger.record_deposits([50], is_exclusive=False)
    assert ledger.open_set(has_statements=True) is None
    ledger.check_deposits()
    assert ledger.open_set(has_statements=True).voter_indexes == (*range(10), 50)


def test_nine_exclusive_deposits_fill_no_set_however_many_fallbacks_wait(ledger):
    ledger.abort_cluster(ledger.open_cluster(range(9, 30)))
    deposit_and_check(ledger, range(30))
    deposit_and_check(ledger, range(30, 60), is_exclusive=False)
    status = build_deposit_status(ledger.state, [])
    assert (status.waiting_count, status.missing_ballot_count) == (60, 1)
    ledger.end_grace()
    assert ledger.open_set() is None
    assert ledger.close_election().is_accepted
    assert ledger.state.deposits.list_uncounted() == [(voter, "waiting") for voter in range(60)]


def test_each_trustee_confirms_once_and_releases_once_after_a_threshold(ledger):
    ledger.record_deposits(range(22))
    assert len(list_awaited_trustees(ledger.state)) == 4
    ledger.check_deposits()
    assert list_awaited_trustees(ledger.state) == []
    set_id = ledger.open_set().set_id
    release = ledger.create_release(set_id, 0)
    for trustee in ledger.trustees:
        awaited_names = [f"trustee-{index}" for index in range(trustee, 4)]
        assert list_awaited_trustees(ledger.state) == awaited_names
        assert get_rejection(ledger, release) == Rejection.NO_QUORUM
        entry = ledger.create_confirmation(set_id, trustee)
        assert get_rejection(ledger, replace(entry, trustee=3)) == Rejection.VERIFICATION_FAILED
        assert [get_rejection(ledger, entry) for _ in range(2)] == [None, Rejection.DUPLICATE]
    short_release = ledger.sign_as_trustee(replace(release, partial_sum=b""))
    assert get_rejection(ledger, short_release) == Rejection.MALFORMED
    assert [get_rejection(ledger, release) for _ in range(2)] == [None, Rejection.DUPLICATE]
    assert get_rejection(ledger, ledger.create_confirmation(bytes(32), 0)) == "cluster_not_open"


def test_a_trustee_who_cannot_use_a_deposit_does_not_count_toward_the_threshold(ledger):
    ledger.record_deposits(range(12))
    ledger.append_entry(ledger.create_checks(0, unusable=[0]))
    ledger.check_deposits()
    ledger.end_grace()
    assert ledger.open_set() is None
    assert list_awaited_trustees(ledger.state) == ["trustee-0", "trustee-3"]
    ledger.append_entry(ledger.create_honest_checks(3))
    assert list_awaited_trustees(ledger.state) == []


def test_set_subtotal_needs_the_prefix_of_its_opening(ledger):
    deposit_and_check(ledger, range(22))
    open_set = ledger.open_set()
    assert ledger.append_amendment(AmendmentKind.REVOKE, voter_index=50).is_accepted
    entry = ledger.create_subtotal_entry(open_set.set_id, open_set.voter_indexes)
    ledger.state.deposits.open_sets.clear()
    later_entry = ledger.attest_subtotal(entry.subtotal)
    ledger.state.deposits.open_sets[open_set.set_id] = open_set
    assert get_rejection(ledger, later_entry) == Rejection.WRONG_PREFIX
    assert get_rejection(ledger, entry) is None
    assert ledger.state.get_cluster_end_index(open_set.set_id) == ledger.state.size - 1
    assert get_rejection(ledger, entry) == Rejection.CLUSTER_NOT_OPEN


def test_full_set_fits_its_entry_and_gives_receipts():
    ledger = open_deposit_ledger(1100)
    deposit_and_check(ledger, range(540))
    deposit_and_check(ledger, range(540, 1100), is_exclusive=False)
    open_set = ledger.open_set()
    assert open_set.voter_indexes == (*range(500), *range(540, 1040))
    assert ledger.commit_set(open_set).is_accepted
    entry = ledger.prove_entry(ledger.state.get_receipt_index(1039))
    # A voter index of a large roll has up to four more bytes.
    assert len(entry.payload) + 4 * 1000 <= compute_max_subtotal_bytes(ledger.manifest)
    receipt = Receipt(RECEIPT_VERSION, ledger.manifest.digest, 1039, entry)
    assert verify_receipt(ledger.manifest, receipt).ballot_count == 1000


@pytest.mark.parametrize(("version", "sizes"), [(4, [495, 10]), (5, [505])])
def test_last_sets_strand_no_deposit_that_exceeds_a_full_set(version, sizes):
    ledger = open_deposit_ledger(1100, version=version)
    deposit_and_check(ledger, range(505))
    ledger.end_grace()
    assert [len(ledger.open_set().members) for _ in sizes] == sizes


def test_opening_needs_attestations_of_its_voters_by_an_honest_server(ledger):
    election, entry = ledger.election, entries.ClusterOpened(bytes(32), 0, tuple(range(12)), (0,))
    entry = add_signature(election, entry, 0)
    for forgery in (
        replace(entry, attestations=entry.attestations[:1]),
        replace(entry, attestations=sign_as_servers(election, bytes(32), range(2))),
        replace(entry, voter_indexes=tuple(range(13))),
        replace(entry, granted_keys=(bytes(32),)),
    ):
        assert get_rejection(ledger, add_signature(election, forgery, 0)) == "verification_failed"
    assert get_rejection(ledger, entry) is None


def test_opening_reserves_a_reissued_voter_only_under_the_current_key(ledger):
    old_key, current_key = b"o" * 32, b"c" * 32
    for key in old_key, current_key:
        assert ledger.append_amendment("reissue", voter_index=0, public_key=key).is_accepted
    for keys, expected_voters in ((), (0,)), ((old_key,), (0,)), ((current_key,), ()):
        entry = entries.ClusterOpened(ledger.rng.randbytes(32), 0, (0,), (0,), granted_keys=keys)
        assert ledger.append_signed_entry(entry, 0) == entries.Verdict(None, expected_voters)


@pytest.mark.parametrize("kind", ["revoke", "reissue", "remove"])
def test_depositor_cannot_be_amended(ledger, kind):
    deposit_and_check(ledger, range(22))
    ledger.open_set()
    key = bytes(32 if kind == "reissue" else 0)
    for voter in 0, 21:
        verdict = ledger.append_amendment(kind, voter_index=voter, public_key=key)
        assert verdict.rejection == "voter_deposited"


@pytest.mark.parametrize(("has_officer", "signer_count"), [(True, 2), (False, 4)])
def test_abandonment_needs_the_end_of_the_grace_consent_and_no_progress(
    ledger, has_officer, signer_count
):
    def create_entry(count=signer_count):
        return ledger.create_abandonment(has_officer, range(count))

    deposit_and_check(ledger, range(22))
    open_set = ledger.open_set()
    assert get_rejection(ledger, create_entry()) == Rejection.WRONG_PHASE
    assert ledger.close_election().rejection == Rejection.WRONG_PHASE
    assert get_rejection(ledger, create_entry(signer_count - 1)) == Rejection.NO_QUORUM
    stale_entry = create_entry()
    forgery = add_statements(ledger.election, replace(stale_entry, officer_signature=bytes(64)))
    assert get_rejection(ledger, forgery) == Rejection.VERIFICATION_FAILED
    ledger.append_entry(ledger.create_confirmation(open_set.set_id, 0))
    assert get_rejection(ledger, stale_entry) == Rejection.WRONG_PREFIX
    assert get_rejection(ledger, create_entry()) is None
    assert ledger.commit_set(open_set).rejection == Rejection.CLUSTER_NOT_OPEN
    assert ledger.close_election().is_accepted
    assert ledger.state.deposits.list_uncounted() == [(voter, "abandoned") for voter in range(22)]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_waiver_abandons_the_deposits_unless_the_officer_resumes_in_time(ledger, is_resumed):
    ledger.record_deposits(range(10))
    ledger.append_recovery(QUORUM)
    assert ledger.append_joint_entry(
        entries.OfficerWaived(ledger.state.recovery_digest)
    ).is_accepted
    if is_resumed:
        assert ledger.resume_voting().is_accepted
    assert ledger.end_grace().is_accepted
    ledger.check_deposits()
    assert (ledger.open_set() is not None) == is_resumed
    assert ledger.state.deposits.is_abandoned != is_resumed


def test_recovery_does_not_reopen_a_final_total(ledger):
    ledger.record_deposits(range(10))
    for trustee in range(2):
        ledger.append_entry(ledger.create_checks(trustee, fallback=[0]))
    ledger.end_grace()
    assert ledger.state.is_total_final
    ledger.append_recovery(QUORUM)
    assert ledger.state.is_total_final


def count_executed_lines(pending_count):
    """Return the Python lines that one entry of each kind takes, beside other pending deposits."""
    ledger, line_count = open_deposit_ledger(1100), 0
    deposit_and_check(ledger, range(22))
    deposit_and_check(ledger, range(100, 100 + pending_count), is_exclusive=False)
    ledger.append_recovery(QUORUM)
    ledger.resume_voting()
    for trustee in ledger.trustees:
        ledger.append_entry(ledger.create_checks(trustee, exclusive=range(22)))
    for trustee in range(2):
        numbers = range(22, 22 + pending_count)
        ledger.append_entry(ledger.create_checks(trustee, fallback=numbers))

    def trace_line(_frame, event, _argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_line

    previous_tracer = sys.gettrace()
    gc.disable()  # Collections run callbacks and other tests' finalizers, which would be traced.
    sys.settrace(trace_line)
    try:
        ledger.record_deposits(range(30, 40), is_exclusive=False)
        assert ledger.append_entry(ledger.create_checks(2, unusable=range(22, 32))).is_accepted
        assert ledger.commit_set(ledger.open_set()).is_accepted
        ledger.abort_cluster(ledger.open_cluster(range(100, 112)))
        ledger.count_ballots(range(112, 124))
        ledger.append_recovery(QUORUM)
        ledger.resume_voting()
        ledger.end_grace()
        assert ledger.append_entry(ledger.create_abandonment(True)).is_accepted
    finally:
        sys.settrace(previous_tracer)
        gc.enable()
    return line_count


def test_work_of_an_entry_does_not_grow_with_the_pending_deposits():
    count_executed_lines(50)  # Fills the caches.
    assert count_executed_lines(450) < count_executed_lines(50) + 400


@pytest.mark.parametrize(
    ("version", "fallback_count", "is_accepted"),
    [(4, 490, True), (4, 501, False), (5, 490, True), (5, 501, True)],
)
def test_false_fallback_checks_cannot_spend_the_reserve_of_a_later_set(
    version, fallback_count, is_accepted
):
    ledger = open_deposit_ledger(600, version=version)
    deposit_and_check(ledger, range(20))
    deposit_and_check(ledger, range(20, 20 + fallback_count), is_exclusive=False)
    checks = ledger.create_checks(3, exclusive=range(10), fallback=range(10, 20 + fallback_count))
    assert ledger.append_entry(checks).is_accepted
    ledger.end_grace()
    assert ledger.append_entry(SetOpened((0, 1, 3))).is_accepted == is_accepted
    while ledger.open_set():
        pass
    assert not ledger.state.deposits.pending
