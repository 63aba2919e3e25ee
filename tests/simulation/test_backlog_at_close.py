"""The end of a short grace waits for the casts that the servers have queued."""

import pytest

from ruvera.node.lifecycle.ticker import RESERVED_GRACE_S
from ruvera.node.server_loads import LoadReport
from ruvera.node.timing import CAST_DEADLINE_S
from ruvera.protocol import frames
from ruvera.runtime import call_periodically
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, limit_capacity
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.observers import record_frames

GRACE_S = 15


@pytest.fixture
def grace_s():
    return GRACE_S


def report_backlog(election, servers):
    """Make `servers` report a backlog forever."""
    set_loads(election, dict.fromkeys(set(range(5)) - set(servers), 0.0))
    for server in servers:
        runtime = election.world.hosts[server].program.context.runtime
        report = LoadReport(0, 0, has_backlog=True)
        call_periodically(
            runtime, 1, lambda sender=runtime, x=report: sender.broadcast(range(5), x)
        )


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


def test_f_servers_cannot_pause_the_grace(election):
    report_backlog(election, [0])
    election.schedule_close(delay_s=3)
    election.world.run_for(3 + GRACE_S + 1)
    assert get_remaining_grace_s(election) == 0
    finish_election(election)


@pytest.mark.parametrize("grace_s", [40])
def test_backlog_pauses_only_the_end_of_the_grace_and_for_five_minutes(election, grace_s):
    report_backlog(election, [0, 1])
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


def test_busy_gateway_requests_the_deposit_as_it_queues_a_cast(election, monkeypatch):
    set_loads(election, {0: 1.0})
    limit_capacity(election, monkeypatch, voters_per_s=0)
    device = RawDevice(election, 0, election.create_hello(100))
    assert [type(frame) for frame in device.received] == [frames.DepositRequest, frames.Waiting]
