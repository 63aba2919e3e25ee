"""Rounds that only the fastest servers write and acknowledge at once."""

from msgspec.structs import replace

from ruvera.consensus.authentication import sign_append
from ruvera.consensus.leader import CERTIFICATE_WAIT_S
from ruvera.consensus.log import MAX_UNFLUSHED_ENTRIES
from ruvera.consensus.messages import AcknowledgementBatch, Append
from ruvera.consensus.store import LedgerStore
from tests.consensus.support.large_rounds import deliver_large_round
from tests.consensus.support.steady_load import SUBMISSION_INTERVAL_S, run_steady_load
from tests.support.replicas import start_cluster


def start_cluster_with_slow_followers():
    """Return 12 servers, of which 10 sign each round, and the 2 that are slower."""
    cluster = start_cluster(12)
    slow_servers = cluster.list_followers()[-2:]
    for server in slow_servers:
        cluster.hosts[server].extra_fsync_s = 0.1
    run_steady_load(cluster, 1)
    return cluster, slow_servers


def make_always_passive(cluster, server):
    context = cluster.get_context(cluster.find_leader())
    cluster.rewrite_messages(
        Append,
        lambda _, append: sign_append(
            cluster.manifest, context.signing_key, replace(append, passive_servers=(server,))
        ),
    )


def count_durable_entries(cluster, server):
    return len(LedgerStore(cluster.hosts[server].disk).read_records(0, 10_000))


def test_slow_followers_acknowledge_few_rounds_and_stay_live_and_current():
    cluster, slow_servers = start_cluster_with_slow_followers()
    batches = cluster.record_messages(AcknowledgementBatch)
    run_steady_load(cluster, 4)
    senders = [sender for sender, _, _ in batches]
    for server in slow_servers:
        assert 3 * senders.count(server) < senders.count(cluster.list_followers()[0])
        assert cluster.get_replica(server).is_live
        assert cluster.get_replica(server).committed_size >= len(cluster.committed) - 5
    cluster.world.run_for(0.6)
    for server in cluster.indexes:
        assert count_durable_entries(cluster, server) == len(cluster.committed)


def test_passive_servers_sign_as_soon_as_a_checkpoint_is_overdue(monkeypatch):
    cluster, _ = start_cluster_with_slow_followers()
    # Otherwise the periodic round without passive servers would also complete the quorum.
    monkeypatch.setattr("ruvera.consensus.leader.FULL_ROUND_INTERVAL_S", 60)
    rounds = cluster.record_messages(Append)
    while not rounds or rounds[-1][2].passive_servers:
        run_steady_load(cluster, SUBMISSION_INTERVAL_S)
    context = cluster.get_context(cluster.find_leader())
    # Every server signs this round anyway, so the crash must hit the next one.
    size = context.log.size
    cluster.world.run_until(lambda: context.safety.lock.size == size, 0.2, poll_interval_s=0.001)
    cluster.crash_servers(cluster.list_followers()[:4])
    run_steady_load(cluster, CERTIFICATE_WAIT_S + 0.2)
    assert context.safety.lock.size > size
    run_steady_load(cluster, CERTIFICATE_WAIT_S + 0.2)
    assert len(cluster.committed) > size


def test_leader_cannot_make_a_server_defer_writes_without_bound():
    cluster = start_cluster(5)
    follower = cluster.list_followers()[0]
    make_always_passive(cluster, follower)
    for _ in range(5):
        cluster.commit_payloads(100)
    cluster.world.run_for(0.1)
    deferred_count = len(cluster.committed) - count_durable_entries(cluster, follower)
    assert 0 < deferred_count <= MAX_UNFLUSHED_ENTRIES


def test_passive_server_acknowledges_to_deliver_its_deferred_submissions():
    cluster = start_cluster(5)
    follower = cluster.list_followers()[0]
    make_always_passive(cluster, follower)
    deliver_large_round(cluster, follower)
    cluster.get_replica(follower).submit(b"deferred")
    assert cluster.get_context(follower).deferred_payloads == [b"deferred"]
    cluster.world.run_for(0.5)
    assert b"deferred" in cluster.committed_indexes


def test_silent_signers_are_replaced_before_they_leave_the_live_servers():
    cluster, _ = start_cluster_with_slow_followers()
    cluster.crash_servers(cluster.list_followers()[:1])
    run_steady_load(cluster, 0.7)
    rounds = cluster.record_messages(Append)
    run_steady_load(cluster, 0.6)
    assert {len(append.live_servers) for _, _, append in rounds} == {12}
    assert {len(append.passive_servers) for _, _, append in rounds} == {0, 1}
