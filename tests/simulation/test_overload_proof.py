"""A queued device keeps its gateway for longer only if f + 1 servers prove an overload."""

import pytest

from ruvera.node.gateway.queue_balancer import QueueBalancer
from ruvera.protocol import frames
from tests.simulation.harness.gateways import RawDevice, collect_overload_proofs, limit_capacity
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.scenarios import add_voters


def fill_queues(election, monkeypatch, servers):
    """Stop all admissions, and queue one device on each of `servers`."""
    limit_capacity(election, monkeypatch, voters_per_s=0)
    monkeypatch.setattr(QueueBalancer, "query_peer", lambda _: None)
    set_loads(election, dict.fromkeys(range(5), 0.5))
    for server in servers:
        RawDevice(election, server, election.create_hello(500 + server))


@pytest.mark.parametrize("grace_s", [30, 260])
@pytest.mark.parametrize(("queue_count", "expected_share"), [(5, 2 / 3), (1, 1 / 3)])
def test_queued_device_stays_longer_only_in_a_backlog_of_a_majority(
    election, monkeypatch, grace_s, queue_count, expected_share
):
    fill_queues(election, monkeypatch, range(queue_count))
    frame_types = []
    election.frame_observers.append(lambda _, frame: frame_types.append(type(frame)))
    add_voters(election, 1, region=2)
    election.wait_until(lambda: frames.Hello in frame_types, 2, "Hello")
    election.world.run_for(expected_share * grace_s - 1)
    assert frame_types.count(frames.Hello) == 1
    assert frame_types.count(frames.OverloadProven) == int(queue_count > 1)
    election.world.run_for(4)
    assert frame_types.count(frames.Hello) == 2


def test_servers_prove_no_overload_after_the_closing_time(election, monkeypatch):
    fill_queues(election, monkeypatch, range(5))
    election.schedule_close(15)
    election.world.run_for(8)
    assert collect_overload_proofs(election, 0, election.create_hello(0))
    election.world.run_for(6)
    assert election.world.hosts[0].program.context.loads.has_backlog
    assert not collect_overload_proofs(election, 0, election.create_hello(1))
