"""A follower that reaches its leader only through relays gets no role."""

import pytest

from ruvera.consensus.links import LINK_PROBE_INTERVAL_S, LINK_TIMEOUT_S
from ruvera.consensus.messages import RelayRequest
from tests.support.replicas import start_cluster


@pytest.mark.parametrize("is_toward_leader", [False, True])
def test_follower_with_a_broken_link_is_neither_live_nor_a_relay(is_toward_leader):
    cluster = start_cluster(20)
    leader, unlinked = cluster.find_leader(), cluster.list_followers()[:6]
    cluster.world.block_links(*((unlinked, [leader]) if is_toward_leader else ([leader], unlinked)))
    cluster.world.run_for(LINK_PROBE_INTERVAL_S + LINK_TIMEOUT_S + 0.5)
    requests = cluster.record_messages(RelayRequest)
    for _ in range(30):
        cluster.commit_payloads(timeout_s=0.3)
        for replica in cluster.list_replicas():
            assert set(replica.live_servers) == set(cluster.indexes) - set(unlinked)
    assert not {receiver for _, receiver, _ in requests}.intersection(unlinked)
    cluster.world.heal_partitions()
    cluster.wait_until_live(timeout_s=1)
    assert cluster.find_leader() == leader


def test_leader_whose_quorum_needs_a_broken_link_is_replaced():
    cluster = start_cluster(20)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    cluster.crash_servers(followers[cluster.manifest.quorum - 1 :])
    cluster.world.block_links(followers[:1], [leader])
    cluster.world.run_for(12)
    cluster.get_replica(followers[0]).submit(b"payload")
    cluster.world.run_until(lambda: b"payload" in cluster.committed_indexes, 1)


def test_entry_that_is_submitted_as_the_link_breaks_commits_once():
    cluster = start_cluster(20)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    cluster.world.block_links([leader, follower], [leader, follower])
    cluster.get_replica(follower).submit(b"payload")
    cluster.world.run_until(lambda: b"payload" in cluster.committed_indexes, 2)
    cluster.world.run_for(10)
    assert [payload for payload, _ in cluster.committed].count(b"payload") == 1
