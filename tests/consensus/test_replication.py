"""Commits, checkpoints, relays and catch-up under one leader."""

import pytest

from ruvera.consensus.leader import BATCH_INTERVAL_S, CERTIFICATE_WAIT_S
from ruvera.consensus.messages import Append, FetchRequest
from ruvera.consensus.replica import MAX_PAYLOAD_BYTES
from ruvera.consensus.submission_queue import MAX_UNCOMMITTED_ENTRIES
from ruvera.crypto.merkle import verify_inclusion
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.entries import Rejoined, TermStarted, encode_entry
from ruvera.errors import VerificationError
from tests.support.replicas import start_cluster


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 8, 25])
def test_entries_submitted_on_any_server_commit_on_all(server_count):
    cluster = start_cluster(server_count)
    payloads = [cluster.create_payload() for _ in cluster.indexes]
    for replica, payload in zip(cluster.list_replicas(), payloads, strict=True):
        replica.submit(payload)
    cluster.world.run_for(0.3)
    cluster.wait_until_converged(timeout_s=0)
    assert set(payloads) <= set(cluster.committed_indexes)
    assert all(replica.describe_blocker() is None for replica in cluster.list_replicas())


def test_proof_covers_the_entry_with_its_verdict():
    cluster = start_cluster(3)
    (payload,) = cluster.commit_payloads()
    replica = cluster.get_replica(2)
    replica.submit(payload)
    cluster.world.run_for(1)
    proven = replica.prove_entry(replica.committed_size - 1)
    assert (proven.payload, proven.verdict) == (payload, b"duplicate")
    leaf_hash, checkpoint = hash_ledger_leaf(payload, b"duplicate"), proven.checkpoint
    verify_inclusion(leaf_hash, proven.index, checkpoint.size, proven.proof, checkpoint.root)
    with pytest.raises(IndexError):
        replica.prove_entry(replica.committed_size)
    assert replica.read_entries(replica.committed_size + 5, 10) == []


def test_nothing_commits_until_a_quorum_has_fsynced_both_phases():
    cluster = start_cluster(5)
    for index in cluster.list_followers()[:2]:
        cluster.hosts[index].extra_fsync_s = 1.0
    start_s = cluster.world.now_s
    cluster.commit_payloads()
    assert cluster.world.now_s - start_s > 2.0


def test_minority_commits_nothing_and_its_entries_are_replaced():
    cluster = start_cluster(6)
    leader = cluster.find_leader()
    cluster.world.isolate_servers([leader, cluster.list_followers()[0]])
    cluster.get_replica(leader).submit(b"from the minority")
    cluster.world.run_for(10)
    assert not cluster.get_replica(leader).is_leader
    assert "no quorum: 2 of 6" in cluster.get_replica(leader).describe_blocker()
    cluster.commit_payloads(3)
    cluster.world.heal_partitions()
    cluster.wait_until_converged()
    assert b"from the minority" not in cluster.committed_indexes


@pytest.mark.parametrize("server_count", [5, 25])
def test_invalid_signature_does_not_enter_a_checkpoint(server_count):
    cluster = start_cluster(server_count)
    signer = cluster.list_followers()[-1]
    cluster.get_replica(signer)._context.signing_key = SigningKey(bytes(32))
    # The leader checks only the first majority of signatures, so the invalid one must be early.
    for host in cluster.hosts:
        host.extra_fsync_s = 0.0 if host.index == signer else 0.1
    cluster.checkpoints.clear()
    cluster.commit_payloads(5)
    cluster.world.run_for(3)
    assert all(signer not in signers for signers in cluster.checkpoints.values())
    assert signer not in cluster.get_replica(0).live_servers


def test_rounds_are_pipelined():
    cluster = start_cluster(3)
    cluster.world.conditions.remote_delay_s = 0.2
    rounds = cluster.record_messages(Append)
    for _ in range(10):
        cluster.get_replica(cluster.find_leader()).submit(cluster.create_payload())
        cluster.world.run_for(1.2 * CERTIFICATE_WAIT_S)
    assert len({append for _, _, append in rounds if append.payloads}) == 10
    cluster.wait_until_converged(timeout_s=1.2)


def test_each_round_prepares_entries_and_commits_earlier_ones_under_steady_load():
    cluster = start_cluster(9)
    rounds, fetches = cluster.record_messages(Append), cluster.record_messages(FetchRequest)
    size = len(cluster.committed)
    for _ in range(100):
        cluster.get_replica(cluster.find_leader()).submit(cluster.create_payload())
        cluster.world.run_for(0.02)
    assert fetches == [] and all(append.payloads for _, _, append in rounds)
    assert all(replica.committed_size >= size + 88 for replica in cluster.list_replicas())


def test_idle_leader_starts_the_second_round_at_once():
    cluster = start_cluster(3)
    cluster.world.conditions.remote_delay_s = 0.01
    cluster.world.run_for(1)
    cluster.commit_payloads(timeout_s=BATCH_INTERVAL_S + 0.01)


def test_prepared_entry_is_not_committed():
    cluster = start_cluster(5)
    cluster.world.message_filters.append(
        lambda _, __, message: not isinstance(message, Append) or message.payloads
    )
    leader = cluster.find_leader()
    cluster.get_replica(leader).submit(b"prepared")
    cluster.world.run_for(0.5)
    assert cluster.get_context(leader).safety.lock.size == len(cluster.committed) + 1
    assert b"prepared" not in cluster.committed_indexes


def test_round_leaves_before_the_leader_judges_it():
    cluster = start_cluster(3)
    leader, judged_at_return = cluster.hosts[cluster.find_leader()].program, []

    def check_after_callback(_sender, _receiver, message):
        if isinstance(message, Append) and message.payloads:
            payload = message.payloads[0]
            cluster.world.schedule(0, lambda: judged_at_return.append(payload in leader.accepted))
        return True

    cluster.world.message_filters.append(check_after_callback)
    cluster.commit_payloads()
    assert judged_at_return == [False, False]


def test_retry_of_an_uncommitted_entry_is_appended_once():
    cluster = start_cluster(3)
    for replica in cluster.list_replicas():
        replica.submit(b"retried")
    cluster.world.run_for(1)
    assert [payload for payload, _ in cluster.committed].count(b"retried") == 1


def test_leader_bounds_its_uncommitted_entries():
    cluster = start_cluster(1)
    size = len(cluster.committed)
    for _ in range(MAX_UNCOMMITTED_ENTRIES + 10):
        cluster.get_replica(0).submit(cluster.create_payload())
    cluster.world.run_for(2)
    assert len(cluster.committed) == size + MAX_UNCOMMITTED_ENTRIES
    cluster.commit_payloads()


@pytest.mark.parametrize(
    "payload",
    [
        encode_entry(Rejoined(199, bytes(16), b"", b"")),
        encode_entry(TermStarted(70_000, 1)),
        bytes(MAX_PAYLOAD_BYTES + 1),
    ],
    ids=["rejoined", "term_started", "oversized"],
)
def test_reserved_and_oversized_entries_are_refused(payload):
    with pytest.raises(VerificationError):
        start_cluster(1).get_replica(0).submit(payload)


def test_lost_checkpoint_announcement_is_fetched():
    cluster = start_cluster(5)
    cluster.world.message_filters.append(
        lambda _, __, item: (
            not isinstance(item, Append) or item.round_number or not item.certificate
        )
    )
    cluster.commit_payloads()
    cluster.wait_until_converged(timeout_s=1)


@pytest.mark.parametrize("seed", range(5))
def test_dead_relays_neither_stall_commits_nor_evict_live_servers(seed):
    cluster = start_cluster(25, seed)
    leader = cluster.get_replica(cluster.find_leader())
    dead = cluster.world.rng.sample(cluster.list_followers(), 25 - cluster.manifest.quorum)
    survivors = set(cluster.indexes) - set(dead)
    cluster.crash_servers(dead)
    for _ in range(40):
        cluster.commit_payloads(timeout_s=1.5)
        assert survivors <= set(leader.live_servers)
    assert set(leader.live_servers) == survivors


def test_wiped_server_catches_up_from_a_peer_in_its_region():
    cluster = start_cluster(8)
    for _ in range(10):
        cluster.commit_payloads(500)
    wiped = (cluster.find_leader() + 1) % 8
    sources = set()

    def record_source(sender, receiver, message):
        if sender == wiped and isinstance(message, FetchRequest):
            sources.add(receiver)
        return True

    cluster.world.run_for(1)
    cluster.world.message_filters.append(record_source)
    cluster.hosts[wiped].wipe_disk()
    cluster.start_servers([wiped])
    cluster.wait_until_converged()
    assert sources == {(wiped + 4) % 8}


def test_catch_up_waits_for_a_slow_disk():
    cluster = start_cluster(3)
    for _ in range(8):
        cluster.commit_payloads(1000)
    host = cluster.hosts[cluster.list_followers()[0]]
    host.wipe_disk()
    host.extra_fsync_s = 5.0
    host.start()
    cluster.world.run_for(4)
    assert 0 < len(host.program.entries) < 6000
    assert host.program.replica.describe_blocker().startswith("catching up")
    host.extra_fsync_s = 0.0
    cluster.wait_until_converged()
