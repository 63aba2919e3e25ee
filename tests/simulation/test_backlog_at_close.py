"""The end of a short grace waits for the casts that a majority of the servers have queued."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from ruvera.node.lifecycle.ticker import RESERVED_GRACE_S
from ruvera.node.timing import CAST_DEADLINE_S
from ruvera.protocol import frames
from ruvera.protocol.reserve_proof import verify_reserve_proof
from ruvera.runtime import call_periodically
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, limit_capacity, restrict_gateways
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.observers import record_frames
from tests.simulation.harness.violations import ViolationError

GRACE_S = 15


@pytest.fixture
def grace_s():
    return GRACE_S


def report_backlog(election, servers):
    """Make `servers` report a backlog forever."""
    set_loads(election, dict.fromkeys(range(len(election.world.hosts)), 0.0))
    for server in servers:
        context = election.world.hosts[server].program.context
        call_periodically(context.runtime, 1, context.loads.record_backlog)


def get_remaining_grace_s(election):
    return election.world.hosts[4].program.clock.get_remaining_grace_s()


def test_queue_that_outlasts_the_grace_is_served_under_one_leader(election, monkeypatch):
    set_loads(election, dict.fromkeys(range(5), 1.0))
    limit_capacity(election, monkeypatch, voters_per_s=2)
    election.schedule_close(delay_s=10)
    hellos, leader = record_frames(election, frames.Hello), election.find_leader()
    devices = election.add_devices(200, spread_s=8)
    election.world.run_for(70)
    assert sum(node.gateway.queued_count for node in election.world.list_programs()) > 30
    assert get_remaining_grace_s(election) > GRACE_S - 1
    wait_for_receipts(election, devices, timeout_s=200)
    assert election.find_leader() == leader
    assert len(hellos) < 3.5 * len(devices)
    election.world.run_until(lambda: election.get_state().counts, 150)
    state = election.get_state()
    assert sum(state.counts) == len(devices) + RESERVE_SIZE
    assert 60 + GRACE_S < state.grace_ended_at_s - state.closes_at_s < 100 + 2 * GRACE_S
    assert state.grace_ticks.list_pauses(state.closes_at_s)[0].started_at_s == state.closes_at_s
    finish_election(election)


@pytest.mark.parametrize(("server_count", "servers"), [(5, [1]), (8, [1, 5]), (8, [0, 1, 2, 3])])
def test_queues_of_a_minority_move_to_the_other_servers(election, monkeypatch, servers):
    set_loads(election, dict.fromkeys(range(len(election.world.hosts)), 1.0))
    limit_capacity(election, monkeypatch, voters_per_s=2)
    election.schedule_close(delay_s=10)
    with restrict_gateways(election, servers):
        devices = election.add_devices(150, spread_s=3)
        election.world.run_for(10)
    nodes = election.world.list_programs()
    assert [index for index, node in enumerate(nodes) if node.gateway.queued_count] == servers
    wait_for_receipts(election, devices, timeout_s=200)
    assert not finish_election(election, timeout_s=150)


def test_f_servers_cannot_pause_the_grace(election):
    report_backlog(election, [0])
    election.schedule_close(delay_s=3)
    election.world.run_for(3 + GRACE_S + 1)
    assert get_remaining_grace_s(election) == 0
    finish_election(election)


@pytest.mark.parametrize(
    ("server_count", "servers"), [(5, [0, 1]), (8, [0, 1, 2, 3]), (13, [0, 1, 2, 3, 5, 6])]
)
def test_false_backlog_of_a_minority_moves_no_deadline(election, servers):
    report_backlog(election, servers)
    election.schedule_close(delay_s=3)
    election.world.run_for(3 + GRACE_S + 1)
    assert all(node.clock.has_grace_expired() for node in election.world.list_programs())
    finish_election(election)
    state = election.get_state()
    assert state.grace_ended_at_s == state.closes_at_s + GRACE_S


def test_malicious_server_and_one_queue_admit_no_late_voter(election, monkeypatch):
    """Servers 0 and 1 are `f + 1`, so they could attest a late cast if they paused alone."""
    election.malicious_servers = frozenset([0])
    report_backlog(election, [0])
    nodes = election.world.list_programs()
    monkeypatch.setattr(nodes[1].gateway.load.limit, "admits_voter", lambda _: False)
    monkeypatch.setattr(nodes[1].gateway._scheduler._balancer, "query_peer", lambda: None)
    election.schedule_close(delay_s=3)
    RawDevice(election, 1, election.create_hello(100))
    election.world.run_for(GRACE_S)
    assert nodes[1].gateway.queued_count == 1
    election.world.run_for(3 + 1)
    assert all(node.clock.has_grace_expired() for node in nodes)
    for server in range(1, 5):
        device = RawDevice(election, server, election.create_hello(100 + server))
        election.world.run_for(1)
        assert isinstance(device.received[0], frames.Refused | frames.RetryAfter)
    finish_election(election)
    state = election.get_state()
    assert state.grace_ended_at_s == state.closes_at_s + GRACE_S
    assert sum(state.counts) == RESERVE_SIZE


@pytest.mark.parametrize(("queue_count", "is_violation"), [(0, True), (2, True), (3, False)])
def test_time_monitor_allows_a_pause_only_for_the_queues_of_a_majority(
    election, monkeypatch, queue_count, is_violation
):
    for node in election.world.list_programs():
        node.context.loads.has_backlog = True  # No sample updates it without `set_loads`.
        monkeypatch.setattr(node.gateway._scheduler._balancer, "query_peer", lambda: None)
    limit_capacity(election, monkeypatch, voters_per_s=0)
    election.schedule_close(delay_s=3)
    for server in range(queue_count):
        RawDevice(election, server, election.create_hello(100 + server))
    election.world.run_for(3 + GRACE_S + 10)
    assert get_remaining_grace_s(election) > 0
    expectation = pytest.raises(ViolationError, match="admitted after their grace")
    with expectation if is_violation else nullcontext():
        election.time.check_ticks()


@pytest.mark.parametrize("grace_s", [40])
def test_backlog_pauses_only_the_end_of_the_grace_and_for_five_minutes(election, grace_s):
    report_backlog(election, [0, 1, 2])
    election.schedule_close(delay_s=3)
    election.world.run_for(grace_s + CAST_DEADLINE_S)
    assert get_remaining_grace_s(election) == pytest.approx(RESERVED_GRACE_S, abs=1)
    election.world.run_for(RESERVED_GRACE_S + 5)
    assert get_remaining_grace_s(election) == 0


@pytest.mark.parametrize(("cpu_share", "has_moves"), [(0.6, True), (1.0, False)])
def test_saturated_servers_move_no_cast_for_a_small_lead(
    election, monkeypatch, cpu_share, has_moves
):
    set_loads(election, dict.fromkeys(range(5), cpu_share))
    limit_capacity(election, monkeypatch, voters_per_s=0)
    devices = [RawDevice(election, 0, election.create_hello(voter)) for voter in range(100, 110)]
    election.world.run_for(8)
    assert any(device.is_redirected for device in devices) == has_moves


def test_busy_gateway_sends_the_certificate_as_it_queues_a_cast(election, monkeypatch):
    set_loads(election, {0: 1.0})
    limit_capacity(election, monkeypatch, voters_per_s=0)
    election.world.run_for(0.3)  # The reserve has just been filled.
    hello = replace(election.create_hello(100), needs_reserve_certificate=True)
    device = RawDevice(election, 0, hello)
    assert [type(frame) for frame in device.received] == [frames.ReserveCertified, frames.Waiting]
    verify_reserve_proof(election.manifest, b"", device.received[0].certificate)
