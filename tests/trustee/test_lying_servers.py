"""A trustee's rules hold against all servers and all other trustees. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind
from ruvera.election.deposit_entries import (
    DepositsChecked,
    DepositVoided,
    SetConfirmed,
    SetReleased,
    SetRestored,
)
from ruvera.ledger.pending_deposits import Check
from ruvera.runtime import Table
from tests.support.deposit_ledgers import create_restoration
from tests.trustee.scripted_servers import (
    list_checks,
    list_signed_sets,
    run_trustee,
)

TEN_VOTERS = range(10)


def restart_trustee(trustee):
    trustee.crash()
    trustee.start()


def run_set(servers, trustee, voters):
    """Record `voters`, and certify their set without the trustee. Return the set's ID."""
    if voters:
        servers.record_deposits(voters)
    set_id = servers.open_set()
    servers.confirm_set(set_id)
    run_trustee(trustee)
    return set_id


def test_each_deposit_is_checked_once_as_its_kind(servers, trustee):
    servers.record_deposits(range(2))
    servers.record_deposits([2], is_exclusive=False)
    run_trustee(trustee)
    assert list_checks(servers) == [Check.EXCLUSIVE, Check.EXCLUSIVE, Check.FALLBACK]
    status = trustee.trustee.get_status()
    assert (status.checked_deposit_count, status.pending_deposit_count) == (3, 3)
    assert len(status.awaited_trustees) == 3 and not status.is_complete
    servers.submissions.clear()
    restart_trustee(trustee)
    run_trustee(trustee)
    assert not servers.submissions


def test_trustees_are_awaited_only_for_a_deposit_that_is_no_longer_fresh(servers, trustee):
    run_trustee(trustee)
    servers.record_deposits([0])
    run_trustee(trustee, 5)
    status = trustee.trustee.get_status()
    assert (status.pending_deposit_count, status.awaited_trustees) == (1, ())
    run_trustee(trustee)
    servers.record_deposits([1])
    for _ in range(20):
        run_trustee(trustee, 0.1)
        awaited_names = trustee.trustee.get_status().awaited_trustees
        assert awaited_names == ("trustee-1", "trustee-2", "trustee-3")


def test_failed_upload_is_logged(servers, trustee, caplog, monkeypatch):
    async def refuse_upload(_server, deposits):
        if deposits:
            raise ConnectionError("its response has the status 503")
        return sorted(digests)

    servers.record_deposits(TEN_VOTERS)
    run_trustee(trustee)
    digests = [item.digest for item in servers.ledger.state.deposits.pending.iterate_deposits()]
    monkeypatch.setattr(servers, "exchange_missing_deposits", refuse_upload)
    servers.open_set()
    run_trustee(trustee)
    assert "the upload of 10 deposits to server" in caplog.text and "status 503" in caplog.text


def forge_voter(servers):
    """The servers present voter 30's deposit as voter 9's."""
    return replace(servers.summarize_deposit(*servers.create_deposits([30])), voter_index=9)


def forge_key(servers):
    """The servers sign voter 9's join with a key of their own."""
    key = servers.election.identities[0].signing_key
    return servers.summarize_deposit(*servers.create_deposits([9], voter_key=key))


def use_withdrawn_key(servers):
    (deposit,) = servers.create_deposits([9])
    key = servers.election.trustee_identities[1].signing_key.public_key
    verdict = servers.ledger.append_amendment(AmendmentKind.REISSUE, voter_index=9, public_key=key)
    assert verdict.is_accepted
    return servers.summarize_deposit(deposit)


def forge_exclusivity(servers):
    (deposit,) = servers.create_deposits([9], is_exclusive=False)
    return replace(servers.summarize_deposit(deposit), is_exclusive=True)


def withhold_deposit(servers):
    summary = servers.summarize_deposit(*servers.create_deposits([9]))
    del servers.shares[summary.digest]
    return summary


@pytest.mark.parametrize(
    "create_summary",
    [forge_voter, forge_key, use_withdrawn_key, forge_exclusivity, withhold_deposit],
)
def test_unverified_deposit_is_neither_checked_nor_confirmed(servers, trustee, create_summary):
    servers.record_deposits(range(9))
    servers.record_summaries([create_summary(servers)])
    run_trustee(trustee)
    assert list_checks(servers) == [Check.EXCLUSIVE] * 9 + [None]
    servers.confirm_set(servers.open_set())
    run_trustee(trustee)
    assert {type(entry) for entry in servers.submissions} == {DepositsChecked}


def test_deposit_is_unusable_only_while_a_quorum_denies_it_for_five_minutes(servers, trustee):
    def fail_request(server, _item):
        if server not in servers.manifest.servers[:2]:
            raise ConnectionResetError
        return other_item

    servers.record_deposits([0, 1])
    (digest, item), (_, other_item) = servers.shares.items()
    servers.rewrite_share = fail_request
    run_trustee(trustee, 400)
    assert list_checks(servers) == [None, Check.EXCLUSIVE]
    servers.rewrite_share = lambda _server, item: item
    del servers.shares[digest]
    run_trustee(trustee, 290)
    assert list_checks(servers)[0] is None
    run_trustee(trustee, 20)
    assert list_checks(servers)[0] is Check.UNUSABLE
    servers.shares[digest] = item
    run_trustee(trustee)
    assert list_checks(servers)[0] is Check.EXCLUSIVE


@pytest.mark.parametrize("field", ["own_share", "other_share", "signature"])
def test_one_honest_supplier_suffices_and_no_false_share_is_voided(servers, trustee, field):
    def corrupt_share(server, item):
        if server == honest_server:
            return item
        if field == "signature":
            return replace(item, public=replace(item.public, signature=bytes(64)))
        shares = bytearray(item.shares)
        shares[0 if field == "own_share" else -1] ^= 1
        return replace(item, shares=bytes(shares))

    honest_server, servers.rewrite_share = None, corrupt_share
    servers.record_deposits([0])
    run_trustee(trustee)
    assert not servers.submissions
    honest_server = servers.manifest.servers[-1]
    run_trustee(trustee)
    assert list_checks(servers) == [Check.EXCLUSIVE]


def test_invalid_share_voids_its_deposit(servers, trustee):
    servers.record_deposits([0], invalid_trustees=[0])
    run_trustee(trustee)
    assert {type(entry) for entry in servers.submissions} == {DepositVoided}
    assert servers.ledger.state.deposits.is_barred(0, b"")


def test_set_with_an_invalid_share_is_confirmed_but_not_released(servers, trustee):
    servers.record_deposits([9], invalid_trustees=[0])
    set_id = run_set(servers, trustee, range(9))
    assert list_signed_sets(servers, SetConfirmed) == [set_id]
    assert not servers.list_submissions(SetReleased | DepositVoided)


def test_voters_are_durable_before_the_confirmation(servers, trustee):
    def check_disk(entry):
        if isinstance(entry, SetConfirmed):
            rows = trustee.host.disk.list_values(Table.METADATA)
            assert any(entry.set_id in row for row in rows)

    servers.on_submission, trustee.host.extra_fsync_s = check_disk, 2
    run_trustee(trustee)
    set_id = run_set(servers, trustee, TEN_VOTERS)
    assert list_signed_sets(servers, SetConfirmed) == [set_id]


def test_release_needs_the_threshold_of_confirmations(servers, trustee):
    servers.record_deposits(TEN_VOTERS)
    set_id = servers.open_set()
    servers.confirm_set(set_id, [1])
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed) == [set_id]
    assert not servers.list_submissions(SetReleased)
    servers.confirm_set(set_id, [2])
    run_trustee(trustee)
    assert list_signed_sets(servers, SetReleased) == [set_id]


@pytest.mark.parametrize("claimed_trustee", [1, 2])
def test_forged_or_repeated_confirmation_causes_no_release(servers, trustee, claimed_trustee):
    servers.record_deposits(TEN_VOTERS)
    set_id = servers.open_set()
    servers.confirm_set(set_id, [1])
    run_trustee(trustee)
    confirmation = servers.ledger.state.deposits.open_sets[set_id].confirmations[0]
    servers.certify_invalid_entry(replace(confirmation, trustee=claimed_trustee))
    run_trustee(trustee)
    assert "violates the rules" in trustee.trustee.get_status().mirror.problem
    assert not servers.list_submissions(SetReleased)


def test_fork_without_a_recovery_stops_the_trustee(servers, trustee):
    size = len(servers.ledger.log)
    set_id = run_set(servers, trustee, TEN_VOTERS)
    servers.truncate_ledger(size)
    run_set(servers, trustee, range(1, 11))
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == [set_id]
    assert trustee.trustee.get_status().mirror.is_stopped


def test_voter_of_a_dropped_set_is_refused_without_the_officer(servers, trustee):
    # A resumption that precedes the set permits nothing.
    servers.recover_ledger(len(servers.ledger.log))
    servers.ledger.resume_voting()
    size = len(servers.ledger.log)
    set_id = run_set(servers, trustee, [0, *range(20, 30)])
    restart_trustee(trustee)
    # A recovery after the grace pauses nothing, so the servers need no officer.
    servers.truncate_ledger(size)
    servers.ledger.count_ballots(range(29, 39))  # So the set cannot be restored.
    servers.record_deposits(range(11))
    servers.ledger.end_grace()
    servers.recover_ledger(len(servers.ledger.log))
    run_trustee(trustee)
    assert list_checks(servers) == [Check.UNUSABLE] + [Check.EXCLUSIVE] * 10
    servers.confirm_set(servers.open_set())
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == [set_id]
    assert trustee.trustee.get_status().refused_set_count == 1


@pytest.mark.parametrize("new_voter_count", [9, 10])
def test_voter_of_a_dropped_set_is_no_one_of_the_ten(servers, trustee, new_voter_count):
    servers.record_deposits(TEN_VOTERS)
    size = len(servers.ledger.log)
    run_set(servers, trustee, [39])
    servers.truncate_ledger(size)
    servers.ledger.count_ballots(range(30, 40))  # So the set cannot be restored.
    servers.recover_ledger(len(servers.ledger.log))
    run_trustee(trustee)
    assert list_checks(servers) == [None] * 10
    servers.ledger.resume_voting()
    run_trustee(trustee)
    assert list_checks(servers) == [Check.FALLBACK] * 10
    set_id = run_set(servers, trustee, range(10, 10 + new_voter_count))
    is_signed = set_id in list_signed_sets(servers, SetConfirmed | SetReleased)
    assert is_signed == (new_voter_count == 10)


def test_voter_is_in_no_third_set(servers, trustee):
    size, set_ids, servers.ignored_types = len(servers.ledger.log), [], SetRestored
    for first_voter in (1, 11, 21):
        set_ids.append(run_set(servers, trustee, [0, *range(first_voter, first_voter + 10)]))
        servers.recover_ledger(size)
        servers.ledger.resume_voting()
        size = len(servers.ledger.log)
        restart_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == set_ids[:2]


@pytest.mark.parametrize("recovery_count", [1, 2])
def test_dropped_set_is_restored_with_the_same_sum(servers, trustee, recovery_count):
    servers.record_deposits([0])
    size = len(servers.ledger.log)
    set_id = run_set(servers, trustee, range(1, 10))
    (release,) = set(servers.list_submissions(SetReleased))
    for _ in range(recovery_count):
        trustee.crash()
        servers.recover_ledger(size)
        size = len(servers.ledger.log)
        servers.submissions.clear()
        trustee.start()
        run_trustee(trustee)
        assert not servers.ledger.state.deposits.open_sets
        servers.ledger.resume_voting()
        run_trustee(trustee)
        servers.confirm_set(set_id)
        run_trustee(trustee)
        assert set(servers.list_submissions(SetReleased)) == {release}
        assert not servers.list_submissions(DepositsChecked)


def test_same_voters_with_one_new_deposit_are_refused(servers, trustee):
    servers.ignored_types = SetRestored
    servers.record_deposits(range(9))
    size = len(servers.ledger.log)
    set_id = run_set(servers, trustee, [9])
    servers.recover_ledger(size)
    servers.ledger.resume_voting()
    servers.record_deposits([9], seed=1)
    other_id = run_set(servers, trustee, [])
    assert other_id != set_id
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == [set_id]


def test_limit_restored_set_is_refused_after_a_rival_of_another_dropped_branch(servers, trustee):
    """Two recoveries have dropped overlapping sets, and another trustee restores the first."""
    trustee.crash()
    size = len(servers.ledger.log)
    servers.record_deposits(TEN_VOTERS)
    servers.open_set()
    restoration = create_restoration(servers.ledger)
    servers.recover_ledger(size)
    servers.ledger.resume_voting()
    size = len(servers.ledger.log)
    trustee.start()
    rival_id = run_set(servers, trustee, range(1, 11))
    servers.recover_ledger(size)
    servers.ledger.resume_voting()
    assert servers.ledger.append_entry(restoration).is_accepted
    run_trustee(trustee)
    assert list_signed_sets(servers, SetConfirmed | SetReleased) == [rival_id]
    assert trustee.trustee.get_status().refused_set_count == 1


@pytest.mark.parametrize("exposed_count", [0, 2])
def test_exposed_voter_of_a_restored_set_is_no_one_of_the_ten(servers, trustee, exposed_count):
    """K715: the ledger counts voters 0 to 9, the trustee 2 to 11, and only eight are fresh."""
    trustee.crash()
    size = len(servers.ledger.log)
    servers.record_deposits(range(12))
    set_id = servers.open_set()
    restoration = create_restoration(servers.ledger)
    servers.recover_ledger(size)
    servers.ledger.resume_voting()
    size = len(servers.ledger.log)
    trustee.start()
    run_set(servers, trustee, [0, 1, *range(20, 30)])
    servers.truncate_ledger(size)
    servers.ledger.open_cluster([*range(10, 10 + exposed_count), *range(40, 50)])
    servers.recover_ledger(len(servers.ledger.log))
    servers.ledger.resume_voting()
    assert servers.ledger.append_entry(restoration).is_accepted
    run_trustee(trustee)
    assert (set_id in list_signed_sets(servers, SetConfirmed)) == (exposed_count == 0)


def test_set_finishes_from_the_trustees_disk_after_the_servers_lose_its_deposits(servers, trustee):
    servers.record_deposits(TEN_VOTERS)
    run_trustee(trustee)
    servers.demanded_digests, servers.shares = set(servers.shares), {}
    restart_trustee(trustee)
    set_id = servers.open_set()
    servers.confirm_set(set_id)
    run_trustee(trustee)
    assert list_signed_sets(servers, SetReleased) == [set_id]
    assert servers.uploaded_digests == servers.demanded_digests


def test_only_waiting_deposits_are_uploaded(servers, trustee):
    servers.record_deposits([0])
    kept_digests, size = set(servers.shares), len(servers.ledger.log)
    servers.record_deposits([1])
    run_trustee(trustee)
    servers.recover_ledger(size)
    run_trustee(trustee)
    servers.demanded_digests = set(servers.shares)
    run_trustee(trustee)
    assert servers.uploaded_digests == kept_digests


def test_wiped_trustee_releases_the_set_that_it_had_confirmed(servers, trustee):
    servers.record_deposits(TEN_VOTERS)
    set_id = servers.open_set()
    run_trustee(trustee)
    trustee.crash()
    trustee.host.wipe_disk()
    trustee.start()
    servers.confirm_set(set_id, [1, 2])
    run_trustee(trustee)
    assert list_signed_sets(servers, SetReleased) == [set_id]


def test_close_completes_the_trustee_and_the_result_erases_its_shares(servers, trustee):
    servers.ledger.count_ballots(range(20, 30))
    servers.record_deposits([0])
    run_trustee(trustee)
    (item,) = servers.shares.values()

    def has_share():
        rows = trustee.host.disk.list_values(Table.CACHE)
        return any(item.shares in row for row in rows)

    servers.ledger.close_election()
    run_trustee(trustee)
    assert trustee.trustee.get_status().is_complete and has_share()
    servers.ledger.decrypt_total()
    run_trustee(trustee)
    assert not has_share()
