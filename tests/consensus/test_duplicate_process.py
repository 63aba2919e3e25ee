"""One process for an identity."""

import pytest

from ruvera.consensus.endorsement_collector import Batch
from ruvera.consensus.errors import SupersededError
from ruvera.consensus.messages import PreVoteRequest, RejoinRequest, Superseded
from ruvera.election.entries import Rejoined, encode_entry
from tests.support.replicas import start_cluster


def replace_server(cluster, index):
    """Link all peers to a second process of server `index`, and return the set of those peers."""
    peers = set(cluster.indexes) - {index}
    host = cluster.world.add_duplicate(index, peers)
    host.start()
    cluster.world.run_until(lambda: host.program.replica.is_live, 5)
    return peers


@pytest.mark.parametrize("server_count", [3, 6])
def test_old_process_exits_instead_of_completing_a_second_majority(server_count):
    cluster = start_cluster(server_count)
    cluster.world.expected_exits = (SupersededError,)
    leader, (replaced, *others) = cluster.find_leader(), cluster.list_followers()
    peers = replace_server(cluster, replaced)
    leader_side = {leader, *others[: len(others) // 2]}
    peers -= leader_side
    cluster.world.block_links(leader_side, peers)
    cluster.world.block_links(peers, leader_side)
    for _ in range(10):
        cluster.get_replica(leader).submit(b"from the old side")
        cluster.world.run_for(1)
    assert b"from the old side" not in cluster.committed_indexes
    assert "another process with the keys" in str(cluster.hosts[replaced].exit_errors[0])


def test_superseded_process_does_not_rejoin_in_a_cold_start():
    cluster = start_cluster(3)
    replaced = cluster.list_followers()[0]
    peers = replace_server(cluster, replaced)
    cluster.restart_servers(sorted(peers))
    peers.clear()
    with pytest.raises(SupersededError):
        cluster.world.run_for(30)
    successor = cluster.world.duplicates[replaced][0].program.replica._context
    for peer in set(cluster.indexes) - {replaced}:
        assert cluster.get_context(peer).log.incarnations.is_current(replaced, successor.nonce)


def test_leader_can_neither_forge_nor_replay_a_rejoined_entry():
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    earlier_payloads = tuple(payload for payload, _ in cluster.committed[1:])
    cluster.restart_servers([victim])
    cluster.wait_until_live()
    forged = Rejoined(victim, b"forged", cluster.get_context(victim).nonce, bytes(64))
    cluster.get_replica(leader)._leader._send_round(
        Batch(None, (encode_entry(forged), *earlier_payloads))
    )
    cluster.world.run_for(3)
    assert cluster.get_replica(victim).is_live


def test_unsigned_rejoin_request_adds_no_entry():
    cluster = start_cluster(3)
    leader, follower, size = (
        cluster.find_leader(),
        cluster.list_followers()[0],
        len(cluster.committed),
    )
    request = RejoinRequest(b"new", cluster.get_context(follower).nonce, bytes(64))
    cluster.deliver_message(follower, leader, request)
    cluster.world.run_for(1)
    assert len(cluster.committed) == size


def test_truncated_rejoined_entry_restores_the_previous_incarnation():
    cluster = start_cluster(3)
    restarted = cluster.list_followers()[0]
    nonce = cluster.get_context(restarted).nonce
    cluster.restart_servers([restarted])
    cluster.wait_until_live()
    incarnations = cluster.get_context(restarted).log.incarnations
    index = cluster.get_replica(restarted).committed_size - 1
    incarnations.truncate(index + 1)
    assert incarnations.is_superseded(restarted, nonce)
    incarnations.truncate(index)
    assert incarnations.is_current(restarted, nonce)


def test_old_process_without_rounds_exits_only_on_its_successors_signature():
    cluster = start_cluster(3)
    leader, replaced = cluster.find_leader(), cluster.list_followers()[0]
    replace_server(cluster, replaced)
    notices = cluster.record_messages(Superseded)
    status = cluster.get_replica(replaced)._view_change._policy.build_status()
    cluster.deliver_message(replaced, leader, PreVoteRequest(0, status))
    cluster.world.run_for(1)  # The successor receives the notice too.
    [(_, _, notice)] = notices
    cluster.deliver_message(leader, replaced, Superseded(b"x", status.nonce, notice.signature))
    with pytest.raises(SupersededError):
        cluster.deliver_message(leader, replaced, notice)
