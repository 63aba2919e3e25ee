"""A reserve of twelve counts any number of fallbacks, also with faults between a set's entries."""

import pytest
from msgspec.structs import astuple

from ruvera.api.evidence_batches import read_subtotal_evidence
from ruvera.election import entries
from ruvera.election.deposit_entries import PagedSetRestored
from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.deposits.messages import StoreSetEvidence
from ruvera.node.deposits.set_assembler import SetAssembler
from ruvera.node.deposits.set_opener import SetOpener
from ruvera.node.deposits.set_verifier import SetVerifier
from ruvera.node.gateway.cast_deposit import CastDeposit
from ruvera.node.lifecycle.officer_waiver import record_waiver_consent
from ruvera.runtime import DeleteRange, Table
from ruvera.trustee.decisions import Decisions
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.gateways import limit_capacity
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.recovery_steps import (
    create_snapshots,
    recover_from_snapshots,
    resume_voting,
    start_recovery,
)
from tests.simulation.harness.standing_election import StandingElection
from tests.support.ledgers import sign_checkpoint

FALLBACK_COUNT = 40
PAGE_COUNT = 3


class KeyElection(StandingElection):
    has_trustee_key = True


@pytest.fixture
def election(request, monkeypatch):
    """Twelve members deposit exclusively, and the gateways then admit no cast."""
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)
    with getattr(request, "param", StandingElection)(0, 5, grace_s=30) as election:
        election.wait_until_open()
        election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE, 1, rtt_ms=70.0))
        election.world.run_for(3)
        limit_capacity(election, monkeypatch, 0)
        election.add_devices(FALLBACK_COUNT, spread_s=5, rtt_ms=70.0)
        election.world.run_for(12)
        election.schedule_close(1)
        yield election


def wait_for_step(election, step):
    def has_reached_step():
        deposits = election.get_state().deposits
        steps = {
            "page": deposits.prepared_pages,
            "id": deposits.open_sets,
            "head": deposits.due_pages,
        }
        return steps[step]

    election.wait_until(has_reached_step, 120, step)


def assert_exact_tally(election):
    election.wait_until(lambda: election.get_state().counts, 300, "result")
    choices = [device.row.choice for device in election.devices]
    assert election.get_state().counts == (choices.count(0), choices.count(1))


def wait_for_recovery(election):
    nodes = election.list_honest_nodes()
    election.wait_until(lambda: all(x.context.state.recoveries for x in nodes), 90, "recovery")


def start_trustees(election):
    for trustee in election.trustees:
        trustee.start()


def record_fallbacks(election):
    """Have the gateways record the fallbacks that they hold until the last part of the grace."""
    for node in election.list_honest_nodes():
        for device in election.devices:
            node.gateway._driver.backlog.release_deposit(device.row.voter_index)
    election.world.run_for(3)
    assert len(election.get_state().deposits.pending) == len(election.devices)


def hold_prepared_pages(election, monkeypatch):
    """Let the trustees confirm nothing. Return the subtotals of the prepared pages."""
    monkeypatch.setattr(Decisions, "iterate_set_entries", lambda _: ())
    wait_for_step(election, "id")
    return [page.entry for page in election.get_state().deposits.prepared_pages.values()]


def count_copies(election, entry):
    return sum(bool(read_subtotal_evidence(host.disk, entry)) for host in election.world.hosts)


FURTHER_EXCLUSIVE_DEPOSIT = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K948: a queued cast gets a request for an upgrade",
)


@pytest.mark.parametrize(
    ("election", "allows_upgrades"),
    [
        (StandingElection, False),
        (StandingElection, True),
        (KeyElection, False),
        pytest.param(KeyElection, True, marks=FURTHER_EXCLUSIVE_DEPOSIT),
    ],
    indirect=["election"],
)
def test_reserve_of_twelve_counts_all_fallbacks(election, monkeypatch, allows_upgrades):
    if not allows_upgrades:
        monkeypatch.setattr(CastDeposit, "may_become_exclusive", lambda _: False)
    assert not finish_election(election)
    assert_exact_tally(election)
    assert len(list_entries(election, entries.PagePrepared)) == PAGE_COUNT
    assert sum(device.has_receipt for device in election.devices) == FALLBACK_COUNT
    if (exclusive_count := len(election.deposits.list_exclusive_voters())) != RESERVE_SIZE:
        pytest.fail(f"{exclusive_count} deposits are exclusive, expected {RESERVE_SIZE}")


@pytest.mark.parametrize("step", ["page", "id", "head"])
def test_set_survives_the_loss_of_the_leader_and_its_disk(election, step):
    wait_for_step(election, step)
    leader = election.find_leader()
    election.crash_server(leader)
    election.world.hosts[leader].wipe_disk()
    assert_exact_tally(election)


def test_holder_verifies_only_the_current_pages(election, monkeypatch):
    monkeypatch.setattr(SetAssembler, "_advance_assembly", lambda *_: None)
    election.wait_until(lambda: election.get_state().deposits.paged_set, 120, "opening")
    election.world.run_for(1)
    verified_indexes, paged_set = [], election.get_state().deposits.paged_set
    monkeypatch.setattr(
        SetVerifier, "verify_draft", lambda _, part, *__: verified_indexes.append(part.page_index)
    )
    for index in range(PAGE_COUNT + 1):
        message = StoreSetEvidence(paged_set.build_page(index).cluster_id, b"", b"", index)
        election.world.hosts[0].runtime.send(1, message)
    election.world.run_for(1)
    assert verified_indexes == [0, 1]


def test_due_pages_need_no_trustee(election):
    wait_for_step(election, "head")
    for trustee in election.trustees:
        trustee.crash()
    assert_exact_tally(election)


def test_due_pages_are_counted_while_no_other_ballot_may_be(election, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(SetAssembler, "_submit_due_pages", lambda *_: None)
        wait_for_step(election, "head")
        for trustee in election.trustees:
            trustee.crash()
        checkpoint = sign_checkpoint(election.configuration, 1, 10**6, bytes(32), None, b"")
        context = election.list_honest_nodes()[0].context
        context.replica.submit(entries.encode_entry(entries.RollbackReported(*astuple(checkpoint))))
        election.world.run_for(2)
    assert not context.may_count_ballots and context.state.deposits.due_pages
    election.wait_until(lambda: context.state.is_online_total_final, 30, "due pages")
    assert context.state.ballot_count == len(election.devices)


@pytest.mark.parametrize("are_trustees_waived", [False, True])
@pytest.mark.parametrize("step", ["page", "id", "head"])
def test_set_survives_a_recovery_between_its_entries(election, step, are_trustees_waived):
    wait_for_step(election, step)
    start_recovery(election, create_snapshots(election), are_trustees_waived)
    if are_trustees_waived:
        wait_for_recovery(election)
    start_trustees(election)
    assert_exact_tally(election)
    assert election.get_state().recoveries


def test_repair_covers_prepared_pages(election, monkeypatch):
    """Every disk is replaced while the set waits for its trustees."""
    with monkeypatch.context() as patch:
        pages = hold_prepared_pages(election, patch)
        for trustee in election.trustees:
            trustee.crash()
    for host in election.world.hosts:
        election.crash_server(host.index)
        host.wipe_disk()
        host.start()
        election.world.run_for(1)
        election.wait_until(lambda x=host: x.program.evidence_repair.is_restored, 90, "repair")
        assert all(count_copies(election, entry) >= 3 for entry in pages)
    start_trustees(election)
    assert_exact_tally(election)


def test_mirror_copies_and_returns_the_evidence_of_prepared_pages(election, monkeypatch):
    with (
        monkeypatch.context() as patch,
        SimulatedMirror(election.world, election.manifest) as mirror,
    ):
        pages = hold_prepared_pages(election, patch)
        mirror.wait_until_current()
        assert all(read_subtotal_evidence(mirror.host.disk, entry) for entry in pages)
        for item in (*election.trustees, mirror):
            item.crash()
        page_id = pages[0].subtotal.cluster_id
        for host in election.world.hosts:
            host.storage.write([DeleteRange(Table.EVIDENCE, page_id, page_id + b"\xff")])
        election.world.run_for(1)
        host = election.world.hosts[pages[0].holders[0]]
        election.crash_server(host.index)
        host.start()
        election.wait_until(lambda: host.program.evidence_repair.missing_clusters, 60, "search")
        assert host.program.evidence_repair.missing_clusters == {page_id}
        mirror.start()
        election.wait_until(lambda: count_copies(election, pages[0]), 30, "upload")


def test_recovery_from_mirrors_prepares_the_pages_again(election, monkeypatch):
    """The trustees have the entries of the pages, but nobody has their evidence."""
    election.wait_until(lambda: election.get_state().grace_started_index, 60, "grace")
    snapshots = create_snapshots(election)
    with monkeypatch.context() as patch:
        patch.setattr("ruvera.node.mirror_service.MirrorService.read_evidence", lambda *_: ())
        hold_prepared_pages(election, patch)
        election.world.run_for(3)
        start_recovery(election, snapshots, are_trustees_waived=False)
    start_trustees(election)
    assert_exact_tally(election)
    assert len(list_entries(election, entries.PagePrepared)) == 2 * PAGE_COUNT
    assert all(count_copies(election, entry) >= 3 for entry in election.ledger.subtotals)
    election.world.run_for(60)
    assert not any(node.evidence_repair.missing_clusters for node in election.list_honest_nodes())
    assert not any(x.mirror.get_status().missing_evidence_count for x in election.trustees)


@pytest.mark.parametrize("has_grace_ended", [False, True])
def test_released_set_that_a_recovery_dropped_is_restored(election, monkeypatch, has_grace_ended):
    with monkeypatch.context() as patch:
        patch.setattr(SetOpener, "_submit_if_due", lambda *_: None)
        record_fallbacks(election)
        if has_grace_ended:
            election.wait_until(lambda: election.get_state().grace_ended_index, 90, "grace end")
        election.world.run_for(2)
        snapshots = create_snapshots(election)
    wait_for_step(election, "head")
    recover_from_snapshots(election, snapshots, should_resume=False)
    start_trustees(election)
    if not has_grace_ended:
        election.world.run_for(10)
        resume_voting(election)
    assert_exact_tally(election)
    assert len(list_entries(election, PagedSetRestored)) == len(election.deposits.sets) == 1


def test_waiver_of_the_officer_counts_due_pages(election, monkeypatch):
    """Only a restored set has due pages before the end of the grace."""
    record_fallbacks(election)
    snapshots = create_snapshots(election)
    with monkeypatch.context() as patch:
        patch.setattr(SetAssembler, "_submit_due_pages", lambda *_: None)
        wait_for_step(election, "head")
        recover_from_snapshots(election, snapshots, should_resume=False)
        start_trustees(election)
        election.world.run_for(10)
        resume_voting(election)
        wait_for_step(election, "head")
        assert election.get_state().grace_ended_index is None
        for host in election.world.hosts:
            record_waiver_consent(host.disk, True)
        start_recovery(election, create_snapshots(election), are_trustees_waived=True)
    assert_exact_tally(election)
    assert election.get_state().is_officer_waived
