"""A trustee's part in a paged set, against all servers and all other trustees."""

import pytest

from ruvera.election.deposit_entries import (
    DepositsChecked,
    PagedSetRestored,
    SetConfirmed,
    SetOpened,
    SetReleased,
)
from ruvera.ledger.pending_deposits import Check
from ruvera.serialization import encode
from ruvera.trustee.key_status import KeyStep
from tests.support.deposit_ballots import create_test_release
from tests.support.deposit_ledgers import DepositLedgerBuilder
from tests.support.paged_sets import create_part_evidence
from tests.trustee import test_key_holder, test_lying_servers
from tests.trustee.scripted_servers import OTHER_TRUSTEES
from tests.trustee.test_lying_servers import list_checks, list_signed_sets, run_trustee

servers, trustee = test_lying_servers.servers, test_lying_servers.trustee
scenario, opened = test_key_holder.scenario, test_key_holder.opened

VOTER_COUNT = 31


@pytest.fixture(autouse=True)
def small_subtotals(monkeypatch):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)


def record_backlog(servers):
    deposits = servers.create_deposits(range(10))
    deposits += servers.create_deposits(range(10, VOTER_COUNT), is_exclusive=False)
    servers.record_summaries([servers.summarize_deposit(deposit) for deposit in deposits])
    return deposits


def freeze_backlog(servers):
    """Return a builder on a copy of the ledger, which has opened the paged set."""
    servers.ledger.end_grace()
    builder = DepositLedgerBuilder(servers.election, servers.ledger.log)
    builder.trustees = OTHER_TRUSTEES
    builder.check_deposits()
    assert builder.append_entry(SetOpened(OTHER_TRUSTEES)).is_accepted
    return builder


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
    assert list_checks(servers) == [None] * VOTER_COUNT + [Check.FALLBACK] * has_other_deposit
    servers.ignored_types = ()
    run_trustee(trustee)
    assert prepare_pages(servers) == set_id
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed) == [set_id]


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
    assert servers.list_submissions(DepositsChecked)[-1].unusable == tuple(range(VOTER_COUNT))
    publish_entries(servers, freeze_backlog(servers))
    servers.confirm_set(prepare_pages(servers))
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == [set_id]


@pytest.mark.parametrize("is_head", [False, True])
def test_trustees_with_a_key_part_refuse_a_part_outside_its_set(opened, is_head):
    servers = opened.servers
    fork = opened.fork_servers(len(opened.ledger.log))
    deposits, builder = record_backlog(fork), freeze_backlog(fork)
    fields = (fork.election, builder.state.election_key)
    paged_set = builder.state.deposits.paged_set
    for index in range(paged_set.page_count):
        subtotal, evidence = create_part_evidence(*fields, paged_set.build_page(index), deposits)
        builder.append_entry(builder.attest_page(index, subtotal, evidence.completion))
    if is_head:
        subtotal, evidence = create_part_evidence(*fields, paged_set.head, deposits)
    servers.commit_cluster(subtotal, encode(evidence))
    opened.close_election()
    assert opened.list_steps() == [KeyStep.REFUSED] * 4
    assert "the ledger counts it in no set" in opened.trustees[0].describe_status()
