"""A closed connection replaces the timeouts for a server's failure. Times are virtual."""

import pytest

from tests.support.replicas import start_cluster

pytestmark = pytest.mark.parametrize("server_count", [5, 25])


def report_disconnect(cluster, server):
    for host in cluster.hosts:
        if host.is_running and host.index != server:
            cluster.get_replica(host.index).handle_disconnect(server)


def test_killed_leader_is_replaced_before_its_lease_ends(server_count):
    cluster = start_cluster(server_count)
    cluster.world.run_for(3)  # Until no server defers to a candidate of the first election.
    leader = cluster.find_leader()
    cluster.crash_servers([leader])
    report_disconnect(cluster, leader)
    cluster.world.run_until(lambda: cluster.find_leader() is not None, 0.5)
    cluster.commit_payloads()


def test_killed_follower_is_evicted_on_the_next_tick(server_count):
    cluster = start_cluster(server_count)
    leader, follower = cluster.get_replica(cluster.find_leader()), cluster.list_followers()[-1]
    cluster.commit_payloads()  # Acknowledgements are then under way.
    cluster.crash_servers([follower])
    report_disconnect(cluster, follower)
    cluster.world.run_for(0.11)
    for _ in range(10):
        assert set(leader.live_servers) == set(range(server_count)) - {follower}
        cluster.world.run_for(0.1)


def test_closed_connections_between_working_servers_depose_and_exclude_nobody(server_count):
    cluster = start_cluster(server_count)
    leader_index = cluster.find_leader()
    leader = cluster.get_replica(leader_index)
    term = leader.term
    for follower in cluster.list_followers():
        leader.handle_disconnect(follower)
        cluster.get_replica(follower).handle_disconnect(leader_index)
        cluster.commit_payloads(timeout_s=1)
        cluster.wait_until_live(timeout_s=1)
        cluster.world.run_for(1)
    assert leader.is_leader and leader.term == term
    assert len(leader.live_servers) == server_count
