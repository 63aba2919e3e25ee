"""The rate of rounds falls with the number of servers, but only while entries keep arriving."""

import pytest

from ruvera.consensus import pacing
from ruvera.consensus.messages import Append
from tests.support.replicas import start_cluster


@pytest.fixture
def cluster(monkeypatch):
    """Five servers on a fast network, with the interval of 200."""
    monkeypatch.setattr(pacing, "ROUND_INTERVAL_PER_SERVER_S", 1.0)
    cluster = start_cluster(5)
    cluster.world.conditions.remote_delay_s = 0.001
    cluster.world.run_for(1)
    return cluster


def test_steady_entries_share_one_round_in_each_interval(cluster):
    rounds, leader = cluster.record_messages(Append), cluster.get_replica(cluster.find_leader())
    for _ in range(300):
        leader.submit(cluster.create_payload())
        cluster.world.run_for(0.01)
    round_count = len({item.sent_at_s for _, _, item in rounds if item.round_number})
    assert 25 <= round_count <= 3 / pacing.MAX_ROUND_INTERVAL_S + pacing.BURST_ROUND_COUNT


def test_entry_of_an_idle_ledger_waits_for_no_interval(cluster):
    payload = cluster.create_payload()
    cluster.get_replica(cluster.find_leader()).submit(payload)
    cluster.world.run_for(pacing.MAX_ROUND_INTERVAL_S / 2)
    assert all(server.has_committed(payload) for server in cluster.list_honest_servers())
