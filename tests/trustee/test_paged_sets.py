"""A trustee's part in a paged set, against all servers and all other trustees."""

import pytest

from ruvera.election.deposit_entries import (
    DepositsChecked,
    DepositVoided,
    PagedSetRestored,
    SetConfirmed,
    SetReleased,
)
from ruvera.ledger.pending_deposits import Check
from tests.support.deposit_ballots import create_test_release
from tests.support.deposit_ledgers import DepositLedgerBuilder
from tests.trustee.scripted_servers import (
    BACKLOG_SIZE,
    freeze_backlog,
    list_checks,
    list_signed_sets,
    record_backlog,
    run_trustee,
)


@pytest.fixture(autouse=True)
def small_subtotals(monkeypatch):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)


def publish_entries(servers, builder):
    for payload, _ in builder.log[len(servers.ledger.log) :]:
        servers.ledger.append_payload(payload)


def prepare_pages(servers):
    builder = DepositLedgerBuilder(servers.election, servers.ledger.log)
    builder.prepare_pages()
    publish_entries(servers, builder)
    (set_id,) = builder.state.deposits.open_sets
    return set_id


def test_trustee_signs_after_the_last_page_and_releases_the_whole_sum(servers, trustee):
    deposits, builder = record_backlog(servers), freeze_backlog(servers)
    builder.append_entry(builder.create_preparation(1))
    publish_entries(servers, builder)
    run_trustee(trustee)
    assert not servers.list_submissions(SetConfirmed | SetReleased)
    servers.confirm_set(prepare_pages(servers))
    run_trustee(trustee)
    key = servers.ledger.state.election_key
    (release,) = set(servers.list_submissions(SetReleased))
    assert release.partial_sum == create_test_release(servers.election, key, deposits, 0)


@pytest.mark.parametrize("has_other_deposit", [False, True])
def test_dropped_paged_set_is_restored_without_a_check(servers, trustee, has_other_deposit):
    record_backlog(servers)
    size = len(servers.ledger.log)
    publish_entries(servers, freeze_backlog(servers))
    set_id = prepare_pages(servers)
    run_trustee(trustee)
    trustee.crash()
    servers.truncate_ledger(size)
    if has_other_deposit:
        servers.record_deposits([50], is_exclusive=False)
    servers.ledger.end_grace()
    servers.recover_ledger(len(servers.ledger.log))
    servers.submissions.clear()
    servers.ignored_types = PagedSetRestored
    trustee.start()
    run_trustee(trustee)
    assert list_checks(servers) == [None] * BACKLOG_SIZE + [Check.FALLBACK] * has_other_deposit
    servers.ignored_types = ()
    run_trustee(trustee)
    assert prepare_pages(servers) == set_id
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed) == [set_id]


def test_invalid_share_of_a_member_does_not_prevent_the_restoration(servers, trustee):
    """The other trustees can release the set. A void would delete one of its deposits."""
    trustee.crash()
    record_backlog(servers)
    servers.record_deposits([50], is_exclusive=False, invalid_trustees=[0])
    size = len(servers.ledger.log)
    publish_entries(servers, freeze_backlog(servers))
    set_id = prepare_pages(servers)
    trustee.start()
    run_trustee(trustee)
    servers.ignored_types = PagedSetRestored
    servers.recover_ledger(size)
    servers.ledger.resume_voting()
    run_trustee(trustee)
    assert not servers.list_submissions(DepositVoided)
    servers.ignored_types = ()
    run_trustee(trustee)
    assert prepare_pages(servers) == set_id


def test_voters_of_a_paged_set_that_cannot_return_enter_no_other_sum(servers, trustee):
    record_backlog(servers)
    size = len(servers.ledger.log)
    servers.record_deposits([50], is_exclusive=False)
    publish_entries(servers, freeze_backlog(servers))
    set_id = prepare_pages(servers)
    run_trustee(trustee)
    servers.truncate_ledger(size)
    servers.ledger.end_grace()
    servers.recover_ledger(len(servers.ledger.log))
    run_trustee(trustee)
    assert servers.list_submissions(DepositsChecked)[-1].unusable == tuple(range(BACKLOG_SIZE))
    publish_entries(servers, freeze_backlog(servers))
    servers.confirm_set(prepare_pages(servers))
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == [set_id]
