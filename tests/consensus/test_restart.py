"""P8: rejoin, cold start and the first start. All durations are virtual time."""

import pytest

from ruvera.consensus.messages import AcknowledgementBatch, LockOffer, PreVoteRequest, RejoinRequest
from ruvera.consensus.quorum import COLD_START_DELAY_S
from tests.support.replicas import ReplicaCluster, start_cluster


@pytest.mark.parametrize("is_wiped", [False, True])
def test_old_or_empty_disk_does_not_vote_before_it_has_rejoined(is_wiped):
    cluster = start_cluster(3)
    leader, (restarted, lagging) = cluster.find_leader(), cluster.list_followers()
    host = cluster.hosts[restarted]
    snapshot = host.disk.create_snapshot()
    cluster.world.isolate_servers([lagging])
    cluster.commit_payloads()
    cluster.world.heal_partitions()
    cluster.world.isolate_servers([leader])
    host.restore_disk(snapshot)
    if is_wiped:
        host.wipe_disk()
    host.start()
    size = len(cluster.committed)
    cluster.world.run_for(60)
    # In plain Raft these two are a majority, and would overwrite the committed entry.
    assert cluster.find_leader() is None and len(cluster.committed) == size
    assert not host.program.replica.is_ready
    cluster.world.heal_partitions()
    cluster.wait_until_converged()


def test_restarted_server_does_not_acknowledge_its_own_rejoin():
    cluster = start_cluster(3)
    restarted, paused = cluster.list_followers()
    size = len(cluster.committed)
    cluster.hosts[paused].pause()
    cluster.crash_servers([restarted])
    cluster.start_servers([restarted])
    cluster.world.run_for(30)
    assert len(cluster.committed) == size
    assert "cold start needs all 3 servers" in cluster.get_replica(restarted).describe_blocker()


def test_acknowledgement_of_an_earlier_incarnation_is_not_counted():
    cluster = start_cluster(3)
    leader, (restarted, _) = cluster.find_leader(), cluster.list_followers()
    delayed = []

    def delay_acknowledgement(sender, receiver, message):
        is_delayed = isinstance(message, AcknowledgementBatch) and sender != leader
        if is_delayed and sender == restarted and message.items[0].signature:
            delayed.append(message)
        return not is_delayed

    cluster.world.message_filters.append(delay_acknowledgement)
    cluster.get_replica(leader).submit(b"entry")
    cluster.world.run_for(0.1)
    cluster.hosts[restarted].wipe_disk()
    cluster.start_servers([restarted])
    cluster.world.run_for(1)
    assert delayed[0].items[0].signature
    cluster.hosts[leader].runtime.send(leader, delayed[0])
    cluster.world.run_for(0.1)
    assert cluster.find_leader() == leader
    assert cluster.get_context(leader).safety.lock.size == len(cluster.committed)


def test_vote_of_an_earlier_incarnation_is_not_counted():
    cluster = start_cluster(3)
    superseded = cluster.get_replica(cluster.list_followers()[0])
    cluster.crash_servers([cluster.find_leader()])
    # A member whose nonce is not the log's latest, as when a replaced machine is resumed.
    superseded._context.nonce = superseded._context.safety.nonce = b"earlier"
    cluster.world.run_for(30)
    assert cluster.find_leader() is None


def test_delayed_rejoin_request_does_not_supersede_a_later_incarnation():
    cluster = start_cluster(3)
    leader, restarted = cluster.find_leader(), cluster.list_followers()[0]
    messages = []
    cluster.world.message_filters.append(lambda _, __, message: messages.append(message) or True)
    for _ in range(2):
        cluster.crash_servers([restarted])
        cluster.start_servers([restarted])
        cluster.wait_until_live()
    size = len(cluster.committed)
    request = next(message for message in messages if isinstance(message, RejoinRequest))
    cluster.hosts[restarted].runtime.send(leader, request)
    cluster.world.run_for(1)
    assert len(cluster.committed) == size


@pytest.mark.parametrize("server_count", [1, 2, 4, 5, 25])
def test_cold_start_of_every_server_needs_no_delay(server_count):
    cluster = start_cluster(server_count)
    cluster.commit_payloads(5)
    cluster.crash_servers(cluster.indexes)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=5)


@pytest.mark.parametrize("is_leader_restarted", [False, True])
def test_restarted_majority_resumes_beside_a_running_minority(is_leader_restarted):
    cluster = start_cluster(9)
    cluster.commit_payloads(5)
    restarted = cluster.list_followers()[:5] + [cluster.find_leader()] * is_leader_restarted
    cluster.crash_servers(restarted)
    cluster.start_servers(restarted)
    cluster.wait_until_converged(timeout_s=10)


def test_cold_start_adopts_the_only_log_with_a_committed_entry():
    cluster = start_cluster(6)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    rolled_back, lagging = followers[:2], followers[2:4]
    snapshots = {index: cluster.hosts[index].disk.create_snapshot() for index in rolled_back}
    cluster.crash_servers(lagging)
    cluster.commit_payloads()
    cluster.crash_servers(cluster.indexes)
    cluster.hosts[leader].wipe_disk()
    for index, snapshot in snapshots.items():
        cluster.hosts[index].restore_disk(snapshot)
    cluster.world.run_for(1)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged()


@pytest.mark.parametrize("has_offers", [False, True])
def test_cold_start_by_three_quarters_waits_for_a_server_with_a_higher_lock(has_offers):
    dropped_types = PreVoteRequest if has_offers else PreVoteRequest | LockOffer
    cluster = start_cluster(8)
    followers = cluster.list_followers()
    holders = (cluster.find_leader(), followers[6])
    snapshots = {index: cluster.hosts[index].disk.create_snapshot() for index in followers[:3]}
    cluster.crash_servers(followers[3:6])
    cluster.commit_payloads()
    cluster.crash_servers(cluster.indexes)
    for index, snapshot in snapshots.items():
        cluster.hosts[index].restore_disk(snapshot)
    cluster.world.run_for(1)
    cluster.world.message_filters.append(
        lambda sender, _, message: sender not in holders or not isinstance(message, dropped_types)
    )
    cluster.start_servers(cluster.indexes)
    cluster.world.run_for(30)
    # With an offer the others fetch the lock. The monitor requires that no commit is lost.
    assert (cluster.find_leader() is not None) == has_offers
    cluster.world.message_filters.pop()
    cluster.wait_until_converged()


def test_first_start_with_three_quarters_waits_for_the_others_then_proceeds():
    cluster = ReplicaCluster(8)
    cluster.start_servers(range(6))
    cluster.world.run_for(COLD_START_DELAY_S - 1)
    assert not cluster.committed
    assert cluster.get_replica(0).describe_blocker().startswith("cold start: 6 of 8")
    cluster.wait_until_live()
    cluster.start_servers([6, 7])
    cluster.wait_until_converged()


def test_candidate_that_cannot_receive_does_not_block_a_cold_start():
    cluster = ReplicaCluster(8)
    cluster.world.block_links(cluster.indexes, [0, 1])
    cluster.start_servers(cluster.indexes)
    cluster.world.run_until(lambda: cluster.committed, timeout_s=30)


def test_cold_start_is_refused_below_three_quarters_with_data():
    cluster = start_cluster(8)
    cluster.crash_servers(cluster.indexes)
    cluster.hosts[5].wipe_disk()
    cluster.start_servers(range(6))
    cluster.world.run_for(60)
    for replica in cluster.list_replicas():
        assert "or 6 with data; 6 are reachable, 5 with data" in replica.describe_blocker()
    cluster.start_servers([6])
    cluster.wait_until_converged(timeout_s=30)


def test_cold_start_is_refused_when_a_majority_is_empty():
    cluster = start_cluster(5)
    for index in range(3):
        cluster.hosts[index].wipe_disk()
    cluster.start_servers(range(3))
    cluster.world.run_for(60)
    for replica in cluster.list_replicas():
        assert "3 of 5 servers have an empty data directory" in replica.describe_blocker()
