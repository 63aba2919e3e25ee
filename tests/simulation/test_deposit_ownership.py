"""A running gateway records every deposit that it has received (K706, K707)."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind
from ruvera.node.deposits import recorder
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.gateway import deposit_backlog
from ruvera.node.lifecycle.ticker import RESERVED_GRACE_S
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.protocol import frames
from ruvera.runtime import call_periodically
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.gateways import RawDevice, limit_capacity, restrict_gateways
from tests.simulation.harness.held_deposits import (
    add_leaving_devices,
    assert_all_counted,
    hold_deposits,
    list_unrecorded_voters,
    select_gateway,
)
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.observers import record_frames, record_messages
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import submit_amendment
from tests.support.deposit_ballots import create_test_deposit


@pytest.mark.parametrize("has_attestations", [False, True])
def test_deposits_outlast_an_outage(election, monkeypatch, has_attestations):
    gateway = select_gateway(election)
    node = election.world.hosts[gateway].program
    with monkeypatch.context() as patch:
        patch.setattr(node.context.replica, "submit", lambda _: None)
        drops = record_messages(election, UploadAttested, lambda _: not has_attestations)
        drop_attestations = election.world.message_filters[-1]
        devices = add_leaving_devices(election, 30, [gateway])
        assert drops and len(list_unrecorded_voters(election, devices)) == 30
        paused_hosts = [host for host in election.world.hosts if host.index != gateway][:2]
        for host in paused_hosts:
            host.pause()
        election.world.run_for(100)
    election.world.message_filters.remove(drop_attestations)
    for host in paused_hosts:
        host.resume()
    election.world.run_for(30)
    assert list_unrecorded_voters(election, devices) == []
    assert not finish_election(election)


def test_gateway_with_a_full_recorder_records_all_deposits_that_it_gets(election, monkeypatch):
    gateway = select_gateway(election)
    node = election.world.hosts[gateway].program
    monkeypatch.setattr(node.deposits.recorder, "_max_batch_size", 1)
    deposits = record_frames(election, frames.Deposit)
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    drop_attestations = election.world.message_filters[-1]
    accepted_devices = add_leaving_devices(election, 20, [gateway])
    assert len(deposits) >= 10
    with restrict_gateways(election, [gateway]):
        waiting_devices = election.add_devices(5, rtt_ms=70)
        election.world.run_for(12)
    assert len(node.deposits.recorder) <= node.deposits.recorder.capacity
    election.world.message_filters.remove(drop_attestations)
    election.world.run_for(30)
    senders = {deposit.public.join.header.voter_index for deposit in deposits}
    assert senders.isdisjoint(list_unrecorded_voters(election, accepted_devices))
    assert all(device.deposit_s for device in waiting_devices)


def test_recorder_drops_only_the_deposit_of_a_revoked_code(election):
    gateway = select_gateway(election)
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    drop_attestations = election.world.message_filters[-1]
    uploads = record_messages(election, StoreDeposits)
    devices = add_leaving_devices(election, 10, [gateway])
    revoked_voter = uploads[0][2].deposits[0].public.join.header.voter_index
    submit_amendment(election, AmendmentKind.REVOKE, voter_index=revoked_voter)
    election.world.run_for(recorder.BATCH_TIMEOUT_S)
    assert not election.world.hosts[gateway].program.deposits.recorder.has_voter(revoked_voter)
    election.world.message_filters.remove(drop_attestations)
    election.world.run_for(20)
    assert list_unrecorded_voters(election, devices) == [revoked_voter]


@pytest.mark.parametrize("grace_s", [60])
def test_one_gateway_records_its_backlog_from_the_closing_time(election, monkeypatch):
    """A minority pauses no grace, and these deposits need more than its last 10 s."""
    gateway = select_gateway(election)
    devices = hold_deposits(election, monkeypatch, 60, [gateway])
    node = election.world.hosts[gateway].program
    monkeypatch.setattr(node.deposits.recorder, "_max_batch_size", 1)
    election.world.conditions.max_fsync_s = election.world.conditions.min_fsync_s = 0.4
    election.schedule_close(1)
    assert_all_counted(election, devices)


def delay_timers(election, monkeypatch, interval_s):
    """Let the timers of the load samples and of the backlog fire only every `interval_s`."""
    for node in election.list_honest_nodes():
        load = node.gateway.load
        monkeypatch.setattr(node.gateway._driver.backlog._timer, "_interval_s", interval_s)
        monkeypatch.setattr(node.gateway._load_timer, "_interval_s", interval_s)
        call_periodically(
            node.context.runtime, interval_s, lambda load=load: load.sample_cpu(lambda: 0.0)
        )


@pytest.mark.parametrize("tick_interval_s", [1, 10])
def test_majoritys_backlog_pauses_the_grace_however_late_its_ticks_are(
    election, monkeypatch, tick_interval_s
):
    devices = hold_deposits(election, monkeypatch, 150, range(5))
    delay_timers(election, monkeypatch, tick_interval_s)
    election.world.run_for(20)
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    for node in election.list_honest_nodes():
        monkeypatch.setattr(node.deposits.recorder, "_max_batch_size", 1)
    election.schedule_close(1)
    election.world.run_for(100)
    for node in election.list_honest_nodes():
        assert node.clock.get_remaining_grace_s() == pytest.approx(RESERVED_GRACE_S, abs=1)
    election.world.message_filters.pop()
    for node in election.list_honest_nodes():
        monkeypatch.setattr(node.deposits.recorder, "_max_batch_size", 10)
    assert_all_counted(election, devices)


@pytest.mark.parametrize(("is_crashed", "duration_s"), [(False, 5), (True, 35)])
def test_backlog_counts_until_it_is_withdrawn_or_its_server_stops(election, is_crashed, duration_s):
    set_loads(election, dict.fromkeys(range(5), 0.0))
    nodes, last_server = election.world.list_programs(), select_gateway(election)
    servers = [(last_server + offset) % 5 for offset in range(3)]
    for server in servers:
        nodes[server].context.loads.set_backlog_source(lambda: True)
    election.world.run_for(3)
    assert all(node.context.loads.has_backlog for node in nodes)
    nodes[last_server].context.loads.set_backlog_source(lambda: False)
    if is_crashed:
        election.crash_server(last_server)
    election.world.run_for(duration_s)
    assert not any(node.context.loads.has_backlog for node in election.list_honest_nodes())


def test_lagging_servers_get_few_deposits_at_once(election, monkeypatch):
    hold_deposits(election, monkeypatch, 100, [select_gateway(election)])
    set_loads(election, dict.fromkeys(range(5), 1.0), lag_s=0.3)
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    uploads = record_messages(election, StoreDeposits)
    election.schedule_close(1)
    election.world.run_for(25)
    deposits = {deposit for _, _, message in uploads for deposit in message.deposits}
    assert 0 < len(deposits) <= deposit_backlog.MAX_RELEASES_PER_ITERATION


@pytest.mark.parametrize("grace_s", [1, 2])
def test_cast_just_before_the_closing_time_deposits_within_a_short_grace(election, grace_s):
    """K760: only a cast in the grace got its request early."""
    record_messages(election, SubmitTickets, should_drop=lambda _: True)
    election.schedule_close(delay_s=3)
    election.world.run_for(2.7)
    devices = election.add_devices(3, rtt_ms=20)
    election.world.run_for(0.3 + grace_s)
    assert all(device.deposit_s for device in devices)
    assert_all_counted(election, devices)


def test_cast_that_an_outage_has_held_deposits_while_it_stays_queued(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=0)
    gateway = election.world.hosts[1].program.gateway
    monkeypatch.setattr(gateway._scheduler._balancer, "query_peer", lambda: None)
    start_outage(election, "partition")
    election.world.run_for(5)
    hellos = (replace(election.create_hello(x), earlier_wait_ms=60_000) for x in range(25))
    devices = [RawDevice(election, 1, hello) for hello in hellos]
    held_devices = [device for device in devices if not device.is_redirected]
    held_voters = [voter for voter, device in enumerate(devices) if device in held_devices]
    key = election.fetch_election_key()
    for voter in held_voters:
        deposit = create_test_deposit(election.configuration, key, voter)
        election.deposits.check_frame(Mock(state_store=devices[voter]), deposit)
        devices[voter].send_frame(deposit)
    end_outage(election)
    election.world.run_for(8)
    assert gateway.queued_count == len(held_devices) > 0
    for device in held_devices:
        assert any(isinstance(frame, frames.Deposited) for frame in device.received)
