"""A gateway keeps a deposit on its disk until the ledger no longer needs it (L13)."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind
from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.node.deposits import recorder, verification
from ruvera.node.deposits.held_deposit_table import HeldDepositTable
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.gateway import deposit_backlog
from ruvera.node.server_loads import BACKLOG_MEMORY_S
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.protocol import frames
from ruvera.protocol.deposit import compute_deposit_digest
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.held_deposits import (
    add_leaving_devices,
    assert_all_counted,
    hold_deposits,
    list_unrecorded_voters,
    select_gateway,
)
from tests.simulation.harness.observers import list_entries, record_frames, record_messages
from tests.simulation.harness.recovery_steps import create_snapshots, recover_from_snapshots
from tests.simulation.harness.scenarios import add_second_devices, submit_amendment
from tests.support.deposit_ballots import create_test_deposit


def list_held_voters(election, server):
    table = HeldDepositTable(election.world.hosts[server].program.context)
    return [voter for voter, _ in table.iterate_deposits()]


def get_backlog(election, server):
    return election.world.hosts[server].program.gateway._driver.backlog


def create_deposit(election, voter, is_exclusive=False):
    key = election.fetch_election_key()
    deposit = create_test_deposit(election.configuration, key, voter, is_exclusive=is_exclusive)
    election.deposits.check_frame(Mock(state_store=object()), deposit)
    return deposit


def is_recorded(election, deposit):
    recorded = election.get_state().deposits.get_deposit(deposit.public.join.header.voter_index)
    digest = compute_deposit_digest(election.manifest.digest, deposit.public)
    return recorded is not None and recorded.digest == digest


def congest_gateways(election, lag_s=0.1):
    for node in election.list_honest_nodes():
        node.gateway.load.event_loop_lag_s = lag_s


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_restarted_gateway_records_its_held_deposits(election, monkeypatch, is_power_loss):
    gateway = select_gateway(election)
    devices = hold_deposits(election, monkeypatch, 30, [gateway])
    election.crash_server(gateway, is_power_loss)
    election.world.run_for(5)
    election.world.hosts[gateway].start()
    election.world.run_for(20)
    assert list_unrecorded_voters(election, devices) == []
    assert list_held_voters(election, gateway) == []
    assert not finish_election(election)


def test_restarted_gateway_records_the_deposits_of_its_open_batches(election):
    gateway = select_gateway(election)
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    drop_attestations = election.world.message_filters[-1]
    devices = add_leaving_devices(election, 30, [gateway])
    assert len(election.world.hosts[gateway].program.deposits.recorder) >= 10
    election.crash_server(gateway)
    election.world.message_filters.remove(drop_attestations)
    election.world.hosts[gateway].start()
    election.world.run_for(20)
    assert list_unrecorded_voters(election, devices) == []


@pytest.mark.parametrize("restarted_count", [1, 5])
def test_gateways_that_restart_in_the_grace_record_their_deposits(
    election, monkeypatch, restarted_count
):
    devices = hold_deposits(election, monkeypatch, 100, range(5))
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    election.schedule_close(1)
    election.world.run_for(4)
    for server in range(restarted_count):
        election.crash_server(server)
    election.world.message_filters.pop()
    election.world.run_for(3)
    for server in range(restarted_count):
        election.world.hosts[server].start()
    assert_all_counted(election, devices)


def test_held_deposits_outlast_a_recovery(election, monkeypatch):
    devices = hold_deposits(election, monkeypatch, 30, range(5))
    recover_from_snapshots(election, create_snapshots(election))
    election.world.run_for(20)
    assert list_unrecorded_voters(election, devices) == []
    assert not finish_election(election)


def test_row_is_deleted_when_peers_count_its_voter(election):
    def count_rows():
        return sum(len(list_held_voters(election, server)) for server in range(5))

    congest_gateways(election, lag_s=0.05)
    devices = election.add_devices(20, rtt_ms=600.0)
    election.wait_until(lambda: count_rows() >= 10, 10, "held deposits")
    wait_for_receipts(election, devices, 30)
    election.world.run_for(1)
    assert count_rows() == 0
    assert election.get_state().deposits.recorded_count == RESERVE_SIZE


@pytest.mark.parametrize("later_event", ["receipt", "deposit", "revocation"])
def test_older_deposit_that_returns_with_its_gateway_changes_nothing(
    election, monkeypatch, later_event
):
    gateway = select_gateway(election)
    with monkeypatch.context() as patch:
        deposits = record_frames(election, frames.Deposit)
        (device,) = hold_deposits(election, patch, 1, [gateway])
    voter, held_deposit = device.row.voter_index, deposits[0]
    election.crash_server(gateway)
    congest_gateways(election, lag_s=0.0)
    election.world.message_filters.pop()
    if later_event == "revocation":
        submit_amendment(election, AmendmentKind.REVOKE, voter_index=voter)
    else:
        peer_count = 19 if later_event == "receipt" else 0
        add_second_devices(election, [voter], rtt_ms=70, leave_after_s=20)
        election.add_devices(peer_count, rtt_ms=70)
    election.world.run_for(25)
    assert bool(election.get_state().get_receipt_index(voter)) == (later_event == "receipt")
    assert election.get_state().has_deposit(voter) == (later_event == "deposit")
    uploads = record_messages(election, StoreDeposits)
    election.world.hosts[gateway].start()
    assert list_held_voters(election, gateway) == [voter]
    election.world.run_for(20)
    assert list_held_voters(election, gateway) == []
    assert not uploads and not is_recorded(election, held_deposit)


def test_invalid_deposit_does_not_replace_a_held_one(election):
    congest_gateways(election)
    backlog, deposit = get_backlog(election, 1), create_deposit(election, 100)
    backlog.add_late_deposit(100, deposit)
    backlog.add_late_deposit(100, replace(deposit, shares=deposit.shares[::-1]))
    congest_gateways(election, lag_s=0.0)
    election.world.run_for(3)
    assert is_recorded(election, deposit)


def test_deposits_of_one_tick_share_a_transaction_and_leave_the_memory(election):
    congest_gateways(election)
    backlog, context = get_backlog(election, 1), election.world.hosts[1].program.context
    deposits = [create_deposit(election, voter) for voter in range(100, 130)]
    for voter, deposit in enumerate(deposits, 100):
        backlog.add_late_deposit(voter, deposit)
    context.storage.write = write = Mock(wraps=context.storage.write)
    election.world.run_for(0.5)
    assert [len(item.args[0]) for item in write.mock_calls if len(item.args[0]) > 5] == [30]
    assert list_held_voters(election, 1) == list(range(100, 130))
    assert not backlog._table._changes and not backlog._table._transactions


def test_gateway_that_returns_after_the_result_erases_its_held_deposits(election, monkeypatch):
    gateway = select_gateway(election)
    hold_deposits(election, monkeypatch, 5, [gateway])
    election.crash_server(gateway)
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 700, "result")
    election.world.run_for(30)
    assert election.deposits.has_stored_shares()
    election.world.hosts[gateway].start()
    election.world.run_for(30)
    assert not election.deposits.has_stored_shares()


def test_refused_fallbacks_are_kept_and_block_no_exclusive_deposit(election, monkeypatch):
    """The fallbacks fill every open batch before this gateway learns of the refusal."""
    node = election.world.hosts[1].program
    monkeypatch.setattr(node.deposits.recorder, "_max_batch_size", 1)
    fallbacks = [create_deposit(election, voter) for voter in range(100, 110)]
    exclusive = create_deposit(election, 110, is_exclusive=True)
    record_messages(election, StoreDeposits, lambda x: not x.deposits[0].public.is_exclusive)
    for voter, deposit in enumerate(fallbacks, 100):
        get_backlog(election, 1).add_late_deposit(voter, deposit)
    election.world.run_for(1.15)
    assert len(node.deposits.recorder._batches) == recorder.MAX_OPEN_BATCH_COUNT
    get_backlog(election, 1).add_late_deposit(110, exclusive)
    election.world.run_for(1)
    assert is_recorded(election, exclusive)
    with monkeypatch.context() as patch:
        for module in (recorder, deposit_backlog):
            patch.setattr(
                module, "is_fallback_refused", lambda _, x: verification.is_unexposed_fallback(x)
            )
        election.world.run_for(30)
        assert not node.deposits.recorder and len(list_held_voters(election, 1)) == 10
    election.world.message_filters.pop()
    election.world.run_for(5)
    assert all(is_recorded(election, deposit) for deposit in fallbacks)
    for entry in list_entries(election, DepositsRecorded):
        assert len({item.is_exclusive for item in entry.deposits}) == 1


def test_exclusive_deposit_replaces_a_fallback_that_holders_ignore(election):
    record_messages(election, StoreDeposits, lambda x: not x.deposits[0].public.is_exclusive)
    get_backlog(election, 1).add_late_deposit(100, create_deposit(election, 100))
    election.world.run_for(2)
    assert election.world.hosts[1].program.deposits.recorder.has_voter(100)
    exclusive = create_deposit(election, 100, is_exclusive=True)
    get_backlog(election, 1).add_late_deposit(100, exclusive)
    election.world.run_for(1)
    assert is_recorded(election, exclusive)


def test_backlog_is_withdrawn_if_its_server_becomes_idle_just_after_its_end(election):
    all_loads = [node.context.loads for node in election.world.list_programs()]

    def record_samples(cpu_share, duration_s, has_backlog=False):
        for _ in range(round(duration_s / TICK_INTERVAL_S)):
            for loads in all_loads:
                loads.set_backlog_source(lambda: has_backlog)
                loads.record_sample(cpu_share, 0.0)
            election.world.run_for(TICK_INTERVAL_S)

    record_samples(0.5, 5, has_backlog=True)
    assert all(loads.has_backlog for loads in all_loads)
    record_samples(0.5, BACKLOG_MEMORY_S + TICK_INTERVAL_S)
    record_samples(0.0, 2)
    assert not any(loads.has_backlog for loads in all_loads)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="L13: only one disk has a held deposit"
)
def test_held_deposits_outlast_a_gateway_that_stays_down(election, monkeypatch):
    gateway = select_gateway(election)
    devices = hold_deposits(election, monkeypatch, 5, [gateway])
    election.crash_server(gateway)
    election.schedule_close(1)
    election.wait_until(lambda: election.get_state().counts, 700, "result")
    if (lost_count := RESERVE_SIZE + len(devices) - election.get_state().ballot_count) > 0:
        pytest.fail(f"{lost_count} members are uncounted")
