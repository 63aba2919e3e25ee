"""The last set takes every deposit, and has pages if those exceed one subtotal."""

import gc
import pickle
import sys

import pytest
from msgspec.structs import replace

from ruvera.crypto.group import BASE, IDENTITY, encode_points
from ruvera.election.deposit_entries import (
    SetOpened,
    SetRestored,
    compute_head_id,
)
from ruvera.election.entries import OfficerWaived, Rejection
from ruvera.election.limits import RESERVE_SIZE, compute_max_subtotal_bytes
from ruvera.ledger.rules import judge_entry
from ruvera.serialization import encode
from tests.support.deposit_ledgers import DepositLedgerBuilder
from tests.support.ledgers import attest_subtotal, get_state_fields
from tests.support.paged_sets import (
    create_ledger,
    drop_paged_set,
    freeze_deposits,
    restore_during_voting,
)

QUORUM = range(4)
MAX_SUBTOTAL_SIZE = 20


@pytest.fixture
def small_subtotals(monkeypatch):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", MAX_SUBTOTAL_SIZE)


@pytest.fixture
def ledger(small_subtotals):
    """62 deposits are frozen in a head and three pages."""
    return freeze_deposits(create_ledger(RESERVE_SIZE, 50))


def get_rejection(ledger, entry):
    return ledger.append_entry(entry).rejection


@pytest.mark.parametrize(
    ("exclusive_count", "fallback_count", "subtotal_count"),
    [(10, 0, 1), (10, 990, 1), (10, 991, 2), (1005, 0, 2), (10, 1001, 3), (12, 3000, 5)],
)
def test_last_set_counts_every_deposit(exclusive_count, fallback_count, subtotal_count):
    ledger = create_ledger(exclusive_count, fallback_count)
    ledger.end_grace()
    first_index = len(ledger.log)
    assert ledger.commit_set(ledger.open_set()).is_accepted
    state = ledger.state
    assert state.ballot_count == state.deposits.counted_count == exclusive_count + fallback_count
    assert (len(state.subtotal_indexes), state.deposits.set_count) == (subtotal_count, 1)
    assert not state.deposits.uncounted_count and ledger.close_election().is_accepted
    max_bytes = compute_max_subtotal_bytes(ledger.manifest)
    assert all(len(payload) <= max_bytes for payload, _ in ledger.log[first_index:])


def test_set_during_voting_keeps_its_limit():
    ledger = create_ledger(RESERVE_SIZE + 10, 1500)
    assert len(ledger.open_set().members) == 510 and ledger.state.deposits.paged_set is None


def test_frozen_deposits_wait_but_are_not_pending(ledger):
    deposits = ledger.state.deposits
    assert (len(deposits.pending), deposits.waiting_count, deposits.open_set_count) == (0, 62, 1)
    assert sorted(item.voter_index for item in deposits.iterate_waiting()) == list(range(62))
    assert deposits.get_pending_deposit(0) is None and deposits.is_excluded_from_clusters(0)
    assert get_rejection(ledger, ledger.create_checks(3, unusable=[0])) == Rejection.DUPLICATE
    assert not ledger.close_election().is_accepted


def test_page_is_counted_only_after_its_head(ledger):
    preparation = ledger.create_preparation(1)
    assert get_rejection(ledger, preparation.due_entry) == Rejection.CLUSTER_NOT_OPEN
    assert get_rejection(ledger, preparation) is None
    assert get_rejection(ledger, preparation) == Rejection.CLUSTER_NOT_OPEN
    ledger.prepare_pages()
    assert get_rejection(ledger, preparation.due_entry) == Rejection.CLUSTER_NOT_OPEN
    assert not ledger.state.ballot_count and ledger.commit_head().is_accepted
    assert get_rejection(ledger, preparation.due_entry) is None


def test_preparation_needs_the_deposits_of_its_page_and_attestations(ledger):
    entry = ledger.create_preparation(0)
    subtotal, completion = entry.subtotal, entry.completion
    for page_index in 1, 3:
        assert get_rejection(ledger, replace(entry, page_index=page_index)) == "cluster_not_open"
    for forgery, rejection in (
        (replace(subtotal, cluster_id=bytes(32)), "cluster_not_open"),
        (replace(subtotal, voter_indexes=subtotal.voter_indexes[::-1]), "voter_not_reserved"),
    ):
        assert get_rejection(ledger, ledger.attest_page(0, forgery, completion)) == rejection
    for forgery in (
        replace(entry, completion=encode_points([BASE + BASE] * 2)),
        replace(entry, attestations=entry.attestations[:1]),
        ledger.attest_page(0, subtotal, completion[:-1]),
    ):
        assert get_rejection(ledger, forgery) == "verification_failed"
    assert get_rejection(ledger, entry) is None


def test_two_pages_cannot_have_one_id(small_subtotals):
    """K800: the second would replace the first, whose commitments no verifier would then check."""
    ledger = create_ledger(10, 0)
    summaries = ledger.create_summaries(range(10, 30), is_exclusive=False)
    copies = [replace(item, voter_index=item.voter_index + 20) for item in summaries]
    assert ledger.append_entry(ledger.attest_deposits(summaries + copies)).is_accepted
    ledger.check_deposits()
    first, second = map(freeze_deposits(ledger).create_preparation, range(2))
    assert first.subtotal.cluster_id == second.subtotal.cluster_id
    assert get_rejection(ledger, second) is None
    assert get_rejection(ledger, first) == Rejection.DUPLICATE
    assert ledger.state.deposits.paged_set.head is None


def test_commitments_of_pages_may_cancel_out(ledger):
    for page_index, point in enumerate([BASE, IDENTITY - BASE, IDENTITY]):
        subtotal = ledger.create_preparation(page_index).subtotal
        entry = ledger.attest_page(page_index, subtotal, encode_points([point] * 2))
        assert get_rejection(ledger, entry) is None
    assert ledger.state.deposits.paged_set.head.page_commitments == encode_points([IDENTITY] * 2)


def test_set_has_no_id_and_no_head_until_all_pages_are_prepared(ledger):
    deposits = ledger.state.deposits
    for page_index in 2, 0, 1:
        assert not deposits.open_sets and not deposits.list_countable_parts()
        assert get_rejection(ledger, ledger.create_preparation(page_index)) is None
    (open_set,), head = deposits.open_sets.values(), deposits.paged_set.head
    assert head.voter_indexes == tuple(range(50, 60)) and len(open_set.members) == 62
    for cluster_id, voters in (
        (open_set.set_id, open_set.voter_indexes),
        (open_set.set_id, head.voter_indexes),
        (compute_head_id(open_set.set_id, encode_points([BASE] * 2)), head.voter_indexes),
        (head.cluster_id, range(51, 61)),
    ):
        assert get_rejection(ledger, ledger.create_subtotal_entry(cluster_id, voters))
    assert ledger.commit_head().is_accepted


def test_due_page_counts_once_and_only_as_prepared(ledger):
    ledger.prepare_pages()
    ledger.commit_head()
    for page in list(ledger.state.deposits.due_pages.values()):
        assert not ledger.close_election().is_accepted
        subtotal = page.entry.subtotal
        other = ledger.create_subtotal_entry(subtotal.cluster_id, subtotal.voter_indexes).subtotal
        entry = ledger.attest_page(0, other, encode_points([BASE] * 2)).due_entry
        assert get_rejection(ledger, entry) == Rejection.WRONG_PREFIX
        assert get_rejection(ledger, page.entry) is None
        assert get_rejection(ledger, page.entry) == Rejection.CLUSTER_NOT_OPEN
    assert ledger.close_election().is_accepted and ledger.state.ballot_count == 62


@pytest.mark.parametrize("is_head_counted", [False, True])
def test_abandonment_drops_all_parts_or_none(ledger, is_head_counted):
    ledger.prepare_pages()
    pages = list(ledger.state.deposits.prepared_pages.values())
    assert not is_head_counted or ledger.commit_head().is_accepted
    verdict = ledger.append_entry(ledger.create_abandonment(has_officer=True))
    assert verdict.is_accepted == ledger.state.is_online_total_final != is_head_counted
    assert all(ledger.append_entry(page.entry).is_accepted == is_head_counted for page in pages)
    assert ledger.state.is_online_total_final
    assert ledger.state.deposits.uncounted_count == (0 if is_head_counted else 62)


def test_recovery_reopens_the_pages_of_an_uncounted_head(ledger):
    deposits, old_entry = ledger.state.deposits, ledger.create_preparation(0)
    assert get_rejection(ledger, old_entry) is None
    ledger.prepare_pages()
    head = deposits.paged_set.head
    assert get_rejection(ledger, ledger.create_confirmation(head.set_id, 0)) is None
    ledger.append_recovery(QUORUM)
    assert get_rejection(ledger, ledger.create_subtotal_entry(head.cluster_id, head.voter_indexes))
    assert get_rejection(ledger, old_entry) == Rejection.WRONG_PREFIX
    assert not deposits.prepared_pages
    ledger.prepare_pages()
    assert deposits.paged_set.head == head and deposits.open_sets[head.set_id].confirmations
    assert ledger.commit_head().is_accepted
    ledger.append_recovery(QUORUM)
    ledger.commit_due_pages()
    assert ledger.close_election().is_accepted and ledger.state.ballot_count == 62


def test_copy_and_snapshot_are_independent_of_later_entries(ledger):
    ledger.append_entry(ledger.create_preparation(0))
    copy, replay = ledger.state.create_copy(), DepositLedgerBuilder(ledger.election, ledger.log)
    ledger.prepare_pages()
    ledger.commit_head()
    ledger.commit_due_pages()
    for state in copy, pickle.loads(pickle.dumps(copy)):
        assert get_state_fields(state)["deposits"] == get_state_fields(replay.state)["deposits"]


def test_version_4_has_no_pages(ledger):
    state, entry = ledger.state.create_copy(), ledger.create_preparation(0)
    state.manifest = replace(state.manifest, version=4)
    assert judge_entry(state, entry).rejection == Rejection.MALFORMED


def test_restored_set_has_the_same_id(ledger):
    ledger.prepare_pages()
    recovered, entry = drop_paged_set(ledger, ledger.state.deposits.paged_set.opened_index)
    assert get_rejection(recovered, entry) == "verification_failed"
    unproven = encode(replace(ledger.prove_entry(len(ledger.log) - 4), index=0))
    for changes, rejection in (
        ({"opening": unproven}, "verification_failed"),
        ({"excluded": entry.head[:1]}, "verification_failed"),
        ({"excluded": (0,)}, "deposit_not_pending"),
        ({"excluded": (62,)}, "deposit_not_pending"),
        ({"head": tuple(range(51, 61))}, "deposit_not_pending"),
        ({"recovery_digest": recovered.state.recovery_digest}, "deposit_not_pending"),
    ):
        forgery = recovered.sign_as_trustee(replace(entry, **changes))
        assert get_rejection(recovered, forgery) == rejection
    head = tuple(item.summary for item in ledger.state.deposits.paged_set.members.head)
    head_only = recovered.sign_as_trustee(SetRestored(1, entry.opening, b"", head))
    assert get_rejection(recovered, head_only) == "verification_failed"
    assert get_rejection(recovered, recovered.sign_as_trustee(entry)) is None
    assert get_rejection(recovered, recovered.sign_as_trustee(entry)) == "wrong_phase"
    recovered.prepare_pages()
    assert recovered.state.deposits.open_sets.keys() == ledger.state.deposits.open_sets.keys()


@pytest.mark.parametrize("is_rechecked", [False, True])
def test_restoration_excludes_later_deposits_unless_a_new_set_can_take_all(
    small_subtotals, is_rechecked
):
    ledger = create_ledger(RESERVE_SIZE, 50)
    kept_size = len(ledger.log)
    recovered, entry = drop_paged_set(freeze_deposits(ledger), kept_size)
    assert get_rejection(recovered, recovered.sign_as_trustee(entry)) == "awaiting_officer"
    recovered.resume_voting()
    cluster_id = recovered.open_cluster(range(80, 90))
    assert get_rejection(recovered, recovered.sign_as_trustee(entry)) == "voter_not_free"
    recovered.abort_cluster(cluster_id)
    recovered.record_deposits([70, 71])
    if is_rechecked:
        recovered.check_deposits()
    recovered.end_grace()
    assert get_rejection(recovered, recovered.sign_as_trustee(entry)) == "deposit_not_pending"
    entry = recovered.sign_as_trustee(replace(entry, excluded=(62, 63)))
    assert get_rejection(recovered, entry) == ("set_too_small" if is_rechecked else None)
    assert len(recovered.state.deposits.pending) == (64 if is_rechecked else 2)


def test_members_of_a_set_that_is_restored_during_voting_cannot_change(small_subtotals):
    ledger = restore_during_voting()
    assert ledger.state.list_unavailable_voters(range(70)) == list(range(62))
    assert [item.reason for item in ledger.record_deposits([0]).conflicts] == ["has_deposit"]
    assert not ledger.append_amendment("revoke", voter_index=0).is_accepted
    assert ledger.append_amendment("revoke", voter_index=99).is_accepted
    ledger.record_deposits(range(100, 110))
    ledger.record_deposits(range(110, 130), is_exclusive=False)
    ledger.check_deposits()
    ledger.end_grace()
    assert ledger.open_set() is None
    ledger.prepare_pages()
    head = ledger.state.deposits.paged_set.head
    subtotal = ledger.create_subtotal_entry(head.cluster_id, head.voter_indexes).subtotal
    assert not get_rejection(ledger, attest_subtotal(ledger.election, subtotal, head.prefix_digest))
    ledger.commit_due_pages()
    assert ledger.commit_set(ledger.open_set()).is_accepted
    assert ledger.close_election().is_accepted and ledger.state.ballot_count == 92


@pytest.mark.parametrize("is_head_counted", [False, True])
def test_waiver_of_the_officer_drops_all_parts_or_none(small_subtotals, is_head_counted):
    ledger = restore_during_voting()
    ledger.prepare_pages()
    assert not is_head_counted or ledger.commit_head().is_accepted
    ledger.append_recovery(QUORUM)
    assert ledger.append_joint_entry(OfficerWaived(ledger.state.recovery_digest)).is_accepted
    assert ledger.end_grace().is_accepted != is_head_counted
    ledger.commit_due_pages()
    assert ledger.close_election().is_accepted
    assert ledger.state.ballot_count == (62 if is_head_counted else 0)


def test_restoration_needs_every_deposit(small_subtotals):
    ledger = create_ledger(RESERVE_SIZE, 50)
    kept_size = len(ledger.log)
    ledger.record_deposits([70])
    ledger.check_deposits()
    recovered, entry = drop_paged_set(freeze_deposits(ledger), kept_size)
    recovered.resume_voting()
    recovered.record_deposits([71])
    recovered.end_grace()
    assert get_rejection(recovered, recovered.sign_as_trustee(entry)) == "deposit_not_pending"


def count_executed_lines(function):
    line_count = 0

    def trace_line(_frame, event, _argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_line

    previous_tracer = sys.gettrace()
    gc.disable()  # Collections run other tests' finalizers, which would be traced.
    sys.settrace(trace_line)
    try:
        function()
    finally:
        sys.settrace(previous_tracer)
        gc.enable()
    return line_count


def measure_entries(fallback_count):
    """Return the executed lines of an opening, a page, a restoration and an abandonment."""
    ledger = create_ledger(RESERVE_SIZE, fallback_count)
    ledger.end_grace()

    def measure_entry(target, entry):
        return count_executed_lines(lambda: target.append_entry(entry))

    kept_size = len(ledger.log)
    counts = [measure_entry(ledger, SetOpened(ledger.trustees))]
    counts.append(measure_entry(ledger, ledger.create_preparation(1)))
    assert ledger.state.deposits.prepared_pages
    recovered, entry = drop_paged_set(ledger, kept_size)
    counts.append(measure_entry(recovered, recovered.sign_as_trustee(entry)))
    counts.append(measure_entry(ledger, ledger.create_abandonment(has_officer=True)))
    assert recovered.state.deposits.paged_set and ledger.state.deposits.is_abandoned
    return counts


def test_work_of_an_entry_does_not_grow_with_the_last_set(small_subtotals):
    measure_entries(98)  # Fills the caches.
    for small_count, large_count in zip(measure_entries(98), measure_entries(898), strict=True):
        assert large_count < small_count + 400
