"""A read barrier passes only on a server that has every commit."""

from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import NONCE_SIZE, Append, FetchReply, LogRecord
from ruvera.consensus.read_barrier import BARRIER_TIMEOUT_S, BarrierReply, BarrierRequest
from ruvera.consensus.rejoin import compute_rejoin_digest
from ruvera.election.entries import Rejoined, encode_entry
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


def test_processes_that_only_uncommitted_entries_name_confirm_no_branch():
    cluster, results = start_cluster(3), []
    reader, *others = *cluster.list_followers(), cluster.find_leader()
    cluster.world.isolate_servers([reader])
    replica, requests = cluster.get_replica(reader), cluster.record_messages(BarrierRequest)
    log, nonce = replica._context.log, bytes(NONCE_SIZE)
    for server in others:  # A malicious leader copies these entries from a recovered ledger.
        peer = cluster.get_replica(server)._context
        digest = compute_rejoin_digest(peer.manifest, server, nonce, peer.nonce)
        entry = Rejoined(server, nonce, peer.nonce, peer.signing_key.sign(digest))
        log.append_records([LogRecord(replica.term, encode_entry(entry), NO_VERDICT)], False)
        assert log.incarnations.is_current(server, nonce)
    replica.confirm_branch(results.append)
    cluster.world.run_for(0.1)
    for server in others:
        replica._barrier.handle_reply(server, BarrierReply(requests[0][2].request_id, nonce, 0, 0))
    cluster.world.run_for(3)
    assert results == [False]
