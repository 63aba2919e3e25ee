"""Leader changes and the live server set. All durations are virtual time."""

import pytest

from ruvera.consensus.messages import PreVoteRequest, VoteRequest
from tests.support.replicas import start_cluster


def test_one_candidate_replaces_a_lost_region_of_200_servers_within_2_s():
    cluster = start_cluster(200)
    cluster.commit_payloads(3)
    region = cluster.find_leader() % 4
    vote_tag = VoteRequest.__struct_config__.tag
    request_count = cluster.world.message_counts[vote_tag]
    cluster.crash_servers(cluster.indexes[region::4])
    cluster.world.run_until(lambda: cluster.find_leader() is not None, timeout_s=1.7)
    cluster.commit_payloads(timeout_s=0.3)
    assert cluster.world.message_counts[vote_tag] == request_count + 199
    survivors = tuple(index for index in cluster.indexes if index % 4 != region)
    for _ in range(10):
        cluster.world.run_for(0.05)
        assert all(set(survivors) <= set(r.live_servers) for r in cluster.list_replicas())
    assert all(replica.live_servers == survivors for replica in cluster.list_replicas())


@pytest.mark.parametrize("seed", range(3))
def test_leader_under_light_load_is_replaced_within_1_s(seed):
    cluster = start_cluster(25, seed)
    cluster.commit_payloads(5)
    cluster.crash_servers([cluster.find_leader()])
    cluster.world.run_until(lambda: cluster.find_leader() is not None, timeout_s=1)


def test_leader_under_heavy_load_survives_a_stall_of_1_s():
    cluster = start_cluster(9)
    leader = cluster.find_leader()
    cluster.commit_payloads(100)
    cluster.commit_payloads(1)
    cluster.hosts[leader].pause()
    cluster.world.run_for(1)
    cluster.hosts[leader].resume()
    cluster.world.run_for(1)
    assert cluster.find_leader() == leader


def test_follower_stays_live_during_its_early_pre_vote():
    cluster = start_cluster(5)
    follower, requests = cluster.list_followers()[0], cluster.record_messages(PreVoteRequest)
    cluster.world.block_links([cluster.find_leader()], [follower])
    cluster.world.run_until(lambda: requests, timeout_s=1)
    assert {sender for sender, _, _ in requests} == {follower}
    assert cluster.get_replica(follower).is_live


def test_isolated_follower_does_not_disrupt_the_leader():
    cluster = start_cluster(5)
    follower = cluster.list_followers()[0]
    term = cluster.get_replica(0).term
    cluster.world.isolate_servers([follower])
    cluster.world.run_for(30)
    assert not cluster.get_replica(follower).is_live
    cluster.world.heal_partitions()
    cluster.wait_until_live(timeout_s=1)
    assert {replica.term for replica in cluster.list_replicas()} == {term}


def test_leader_that_cannot_receive_is_replaced():
    cluster = start_cluster(5)
    leader = cluster.find_leader()
    cluster.world.block_links(cluster.list_followers(), [leader])
    cluster.world.run_until(lambda: cluster.find_leader() not in (None, leader), timeout_s=8)
    cluster.commit_payloads()


def test_leader_with_a_stalled_disk_is_replaced():
    cluster = start_cluster(5)
    leader = cluster.find_leader()
    cluster.hosts[leader].extra_fsync_s = 600.0
    cluster.commit_payloads()
    cluster.world.run_until(lambda: cluster.find_leader() not in (None, leader), timeout_s=8)
    cluster.world.run_for(5)
    cluster.commit_payloads()


def test_stall_of_every_process_causes_no_election():
    cluster = start_cluster(9)
    term = cluster.get_replica(0).term
    for host in cluster.hosts:
        host.pause()
    cluster.world.run_for(5)
    for host in reversed(cluster.hosts):
        host.resume()
        cluster.world.run_for(0.05)
    for _ in range(40):
        cluster.world.run_for(0.05)
        assert {(r.term, len(r.live_servers)) for r in cluster.list_replicas()} == {(term, 9)}


def test_resumed_leader_steps_down_and_commits_nothing():
    cluster = start_cluster(5)
    leader = cluster.find_leader()
    cluster.hosts[leader].pause()
    cluster.world.run_for(4)
    cluster.commit_payloads()
    assert not cluster.get_replica(leader).is_live
    cluster.get_replica(leader).submit(b"stale")
    cluster.hosts[leader].resume()
    cluster.world.run_for(1)
    cluster.wait_until_converged()
    assert cluster.find_leader() != leader
    assert b"stale" not in cluster.committed_indexes


def test_server_without_a_committed_entry_is_not_elected():
    cluster = start_cluster(3)
    leader, (lagging, current) = cluster.find_leader(), cluster.list_followers()
    cluster.world.isolate_servers([lagging])
    cluster.commit_payloads()
    cluster.crash_servers([leader])
    cluster.world.heal_partitions()
    cluster.world.run_for(5)
    assert cluster.find_leader() == current


@pytest.mark.parametrize("server_count", [3, 8, 25])
def test_commits_resume_within_10_s_of_the_return_of_a_majority(server_count):
    cluster = start_cluster(server_count)
    for region in range(4):
        cluster.world.isolate_servers(cluster.indexes[region::4])
    cluster.world.run_for(60)
    assert not any(replica.is_live for replica in cluster.list_replicas())
    cluster.world.heal_partitions()
    cluster.wait_until_live(timeout_s=9)
    cluster.commit_payloads(timeout_s=1)


def test_deposed_leader_does_not_append_its_queued_entries():
    cluster = start_cluster(3)
    leader = cluster.find_leader()
    cluster.get_replica(leader).submit(b"queued")
    cluster.get_context(leader).enter_term(cluster.get_replica(leader).term + 1)
    cluster.world.run_for(0.1)
    assert b"queued" not in cluster.hosts[leader].program.accepted
