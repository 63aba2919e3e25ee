"""A server with a slow disk is named, and gets no role that others would wait for."""

import pytest

from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.liveness import MAX_WRITE_WAIT_S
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


@pytest.mark.parametrize("fsync_s", [1.1 * SLOW_WRITE_S, 2.3, SLOW_FSYNC_S])
def test_slow_server_stays_live_if_the_quorum_needs_it(fsync_s):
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
    cluster.hosts[slow].extra_fsync_s = MAX_WRITE_WAIT_S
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


def slow_down_directories(cluster, index, data_fsync_s, key_fsync_s):
    host = cluster.hosts[index]
    host.extra_fsync_s = data_fsync_s
    # One fsync of the file, and one of its directory.
    cluster.key_stores[index].schedule_write = lambda write: host.runtime.schedule(
        2 * key_fsync_s, write
    )


@pytest.mark.parametrize("restarted_count", [0, 1, 5])
@pytest.mark.parametrize("slow_count", [1, 2, 5])
@pytest.mark.parametrize("fsync_s", [0.8, 1.4, 3.0])
def test_quorum_with_slow_disks_elects_a_leader(fsync_s, slow_count, restarted_count):
    cluster = start_cluster(5)
    servers = [*cluster.list_followers(), cluster.find_leader()]
    for index in servers[:slow_count]:
        slow_down_directories(cluster, index, fsync_s, fsync_s)
    cluster.crash_servers(servers[-1:])
    cluster.restart_servers(servers[5 - restarted_count :])
    size = len(cluster.committed)
    cluster.world.run_until(lambda: len(cluster.committed) > size, 5 + 12 * fsync_s)
    # A slow leader that the quorum does not need hands over once.
    cluster.world.run_for(15 * fsync_s)
    cluster.commit_payloads(timeout_s=4 * fsync_s + 1)


@pytest.mark.parametrize("fsync_s", [1.0, 2.0])
def test_new_leader_keeps_its_role_on_equally_slow_disks(fsync_s):
    cluster = start_cluster(12)
    for index in range(12):
        slow_down_directories(cluster, index, fsync_s, fsync_s)
    cluster.world.run_for(10)
    for _ in range(4):
        old_leader = cluster.find_leader()
        cluster.crash_servers([old_leader])
        cluster.world.run_until(lambda: cluster.find_leader() is not None, 30)
        cluster.start_servers([old_leader])
        leader = cluster.get_replica(cluster.find_leader())
        for _ in range(30):
            leader.submit(cluster.create_payload())
            cluster.world.run_for(1)
            assert leader.is_leader
        assert leader.is_live


def test_slow_leader_stays_live_until_the_quorum_is_fast_or_its_disk_stalls():
    cluster = start_cluster(8)
    for host in cluster.hosts:
        host.extra_fsync_s = 0.9
    cluster.commit_payloads()
    for leader_fsync_s, follower_fsync_s in [(1000, 0.9), (2.5, 0.0)]:
        index = cluster.find_leader()
        leader, cluster.hosts[index].extra_fsync_s = cluster.get_replica(index), 2.5
        for _ in range(20):
            leader.submit(cluster.create_payload())
            cluster.world.run_for(1)
            assert leader.is_leader and leader.is_live
        for host in cluster.hosts:
            host.extra_fsync_s = leader_fsync_s if host.index == index else follower_fsync_s
        for _ in range(7):
            leader.submit(cluster.create_payload())
            cluster.world.run_for(1)
        assert not leader.is_leader
        cluster.world.run_for(20)


@pytest.mark.parametrize("is_leader_slow", [False, True])
@pytest.mark.parametrize("fsync_s", [1.0, 1.45, 1.8, 3.0])
def test_ledger_stays_live_without_interruption_on_a_slow_disk(fsync_s, is_leader_slow):
    cluster = start_cluster(5)
    leader = cluster.find_leader()
    slow, failed, *_ = cluster.list_followers()
    cluster.crash_servers([failed])
    cluster.world.run_for(3)
    cluster.hosts[leader if is_leader_slow else slow].extra_fsync_s = fsync_s
    for step in range(600):
        if step % 300 < 150:
            cluster.get_replica(leader).submit(payload := cluster.create_payload())
        cluster.world.run_for(0.1)
        assert all(replica.is_live for replica in cluster.list_replicas())
    assert payload in cluster.committed_indexes


def test_hung_disk_keeps_a_leader_for_a_bounded_time():
    cluster = start_cluster(5)
    slow, failed, *_ = cluster.list_followers()
    cluster.crash_servers([failed])
    cluster.hosts[slow].extra_fsync_s = 1000
    cluster.get_replica(cluster.find_leader()).submit(b"payload")
    cluster.world.run_for(MAX_WRITE_WAIT_S + 0.2)
    assert cluster.find_leader() is None


def test_status_names_a_hung_key_directory_that_the_election_needs():
    cluster = start_cluster(5)
    leader, slow = cluster.find_leader(), cluster.list_followers()[0]
    slow_down_directories(cluster, slow, 0.0, 1000)
    cluster.crash_servers([leader])
    cluster.world.run_for(20)
    expected = f"slow disk: the quorum needs {cluster.manifest.servers[slow].name},"
    for replica in cluster.list_replicas():
        assert replica.describe_blocker().startswith(expected)
    cluster.start_servers([leader])
    cluster.world.run_until(lambda: cluster.get_replica(leader).is_live, 30)
