"""A read barrier passes only on a server that has every commit."""

from ruvera.consensus.messages import Append, FetchReply
from ruvera.consensus.read_barrier import BARRIER_TIMEOUT_S, BarrierRequest
from tests.support.replicas import start_cluster


def test_callers_of_one_interval_share_a_barrier_that_adds_no_entry():
    cluster, results = start_cluster(8), []
    size, requests = len(cluster.committed), cluster.record_messages(BarrierRequest)
    for _ in range(19):
        cluster.get_replica(0).call_after_read_barrier(results.append)
        cluster.world.run_for(0.05)
    cluster.world.run_for(0.3)
    assert results == [True] * 19
    assert len({request for _, _, request in requests}) == 2
    assert len(cluster.committed) == size


def test_barrier_fails_while_a_commit_is_withheld_and_passes_once_it_arrives():
    cluster, results = start_cluster(5), []
    victim = cluster.list_followers()[0]
    cluster.world.message_filters.append(
        lambda _, receiver, item: receiver != victim or not isinstance(item, Append | FetchReply)
    )
    [payload] = cluster.commit_payloads()
    server = cluster.hosts[victim].program
    server.replica.call_after_read_barrier(results.append)
    cluster.world.run_for(BARRIER_TIMEOUT_S + 0.1)
    server.replica.call_after_read_barrier(
        lambda has_passed: results.append((has_passed, server.has_committed(payload)))
    )
    cluster.world.run_for(0.3)
    cluster.world.message_filters.pop()
    cluster.world.run_for(1)
    assert results == [False, (True, True)]


def test_barrier_does_not_count_a_server_that_has_not_rejoined():
    cluster, results = start_cluster(3), []
    leader, (reader, wiped) = cluster.find_leader(), cluster.list_followers()
    cluster.world.isolate_servers([reader])
    cluster.commit_payloads()
    cluster.crash_servers([leader])
    cluster.hosts[wiped].wipe_disk()
    cluster.start_servers([wiped])
    cluster.world.heal_partitions()
    cluster.world.run_for(0.1)
    cluster.get_replica(reader).call_after_read_barrier(results.append)
    cluster.world.run_for(BARRIER_TIMEOUT_S + 0.1)
    assert results == [False]
