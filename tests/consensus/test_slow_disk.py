"""A server with a slow disk is named, and gets no role that others would wait for."""

import pytest

from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.messages import RelayRequest
from tests.support.replicas import start_cluster

SLOW_FSYNC_S = 2.5


@pytest.mark.parametrize("commit_interval_s", [0.1, 20])
def test_slow_follower_is_named_and_is_neither_live_nor_a_relay(commit_interval_s):
    cluster = start_cluster(25)
    slow = cluster.list_followers()[0]
    cluster.hosts[slow].extra_fsync_s = SLOW_FSYNC_S
    cluster.commit_payloads()
    cluster.world.run_for(SLOW_FSYNC_S + 1)
    requests = cluster.record_messages(RelayRequest)
    for step in range(200):
        if step % round(commit_interval_s / 0.1) == 0:
            cluster.commit_payloads(timeout_s=0.2)
        cluster.world.run_for(0.1)
        for replica in cluster.list_replicas():
            assert replica.lagging_servers == (slow,) and slow not in replica.live_servers
    assert slow not in {receiver for _, receiver, _ in requests}
    assert cluster.get_replica(slow).describe_blocker().startswith("slow disk")
    cluster.hosts[slow].extra_fsync_s = 0.0
    cluster.wait_until_live(timeout_s=SLOW_FSYNC_S + 1)
    cluster.world.run_for(0.5)
    assert cluster.get_replica(0).lagging_servers == ()


@pytest.mark.parametrize("fsync_s", [1.1 * SLOW_WRITE_S, 2.3])
def test_slow_server_stays_live_if_the_quorum_needs_it(fsync_s):
    """At SLOW_FSYNC_S the leader would step down before the quorum's first signature."""
    cluster = start_cluster(5)
    slow, failed, *_ = cluster.list_followers()
    cluster.crash_servers([failed])
    cluster.hosts[slow].extra_fsync_s = fsync_s
    cluster.commit_payloads(timeout_s=3 * fsync_s + 0.5)
    cluster.world.run_for(10)
    cluster.wait_until_live(timeout_s=SLOW_FSYNC_S + 1)


def test_status_names_a_disk_that_is_too_slow_for_the_quorum():
    cluster = start_cluster(5)
    slow, failed, *_ = cluster.list_followers()
    cluster.crash_servers([failed])
    cluster.hosts[slow].extra_fsync_s = SLOW_FSYNC_S
    cluster.get_replica(cluster.find_leader()).submit(b"payload")
    cluster.world.run_for(20)
    expected = f"slow disk: the quorum needs {cluster.manifest.servers[slow].name},"
    for _ in range(60):
        cluster.world.run_for(0.5)
        for replica in cluster.list_replicas():
            assert replica.describe_blocker().startswith(expected)
    cluster.start_servers([failed])
    cluster.world.run_until(lambda: cluster.get_replica(failed).is_live, 30)


def test_slow_leader_is_replaced():
    cluster = start_cluster(5)
    leader = cluster.find_leader()
    cluster.hosts[leader].extra_fsync_s = 1.8
    cluster.commit_payloads()
    cluster.world.run_for(10)
    assert cluster.find_leader() not in (None, leader)
