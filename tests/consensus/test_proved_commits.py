"""No timer gives up a commit that a server has proved. All durations are virtual time."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import ForkError
from ruvera.consensus.messages import Append, FetchReply, LockOffer, PreVoteRequest, ProvedCommit
from ruvera.election.closing_record import KeyDirectoryRecord
from ruvera.serialization import encode
from tests.consensus.support.forks import lock_one_follower
from tests.consensus.support.lost_disks import (
    EMPTY,
    HOLDER,
    LOST,
    STALE,
    STALL_TIMEOUT_S,
    drop_messages,
    lose_disks,
)
from tests.consensus.support.recoveries import list_recoveries
from tests.support.replicas import ReplicaCluster, start_cluster

PAYLOAD_COUNT, PAYLOAD_BYTES = 200, 1000
SLOW_BYTES_PER_S = 10_000


@pytest.fixture
def large_payloads(monkeypatch):
    create_payload = ReplicaCluster.create_payload
    monkeypatch.setattr(
        ReplicaCluster, "create_payload", lambda self: create_payload(self).ljust(PAYLOAD_BYTES)
    )


@pytest.mark.parametrize("has_consent", [False, True])
def test_recovery_fetches_each_entry_once_over_a_slow_link(large_payloads, has_consent):
    cluster = lose_disks(PAYLOAD_COUNT)
    size, replies = len(cluster.committed), cluster.record_messages(FetchReply)
    cluster.hosts[HOLDER].uplink_bytes_per_s = SLOW_BYTES_PER_S
    cluster.recover_servers([HOLDER] * has_consent + STALE)
    cluster.world.run_until(lambda: list_recoveries(cluster), 200, 0.5)
    assert list_recoveries(cluster)[0][0] > size
    record_count = sum(len(reply.records) for sender, _, reply in replies if sender == HOLDER)
    assert record_count <= len(STALE) * size


def test_recovery_finishes_on_a_link_that_loses_every_large_message(large_payloads):
    cluster = lose_disks(PAYLOAD_COUNT // 4)
    size = len(cluster.committed)
    cluster.world.message_filters.append(
        lambda sender, _, message: sender != HOLDER or len(encode(message)) < 6000
    )
    cluster.recover_servers(STALE)
    cluster.world.run_until(lambda: list_recoveries(cluster), 120, 0.5)
    assert list_recoveries(cluster)[0][0] > size


@pytest.mark.parametrize("are_keys_restored", [False, True])
def test_cold_start_fetches_from_holders_behind_a_slow_link(large_payloads, are_keys_restored):
    cluster, holders, restored, lagging = start_cluster(8), [0, 1], [2, 3, 4], [5, 6, 7]
    backups = {index: cluster.hosts[index].disk.create_snapshot() for index in restored}
    cluster.crash_servers(lagging)
    cluster.commit_payloads(PAYLOAD_COUNT)
    cluster.world.run_for(5)
    cluster.crash_servers(cluster.indexes)
    for index, backup in backups.items():
        cluster.hosts[index].restore_disk(backup)
        if are_keys_restored:
            cluster.key_stores[index].record = KeyDirectoryRecord()
    for index in holders:
        cluster.hosts[index].uplink_bytes_per_s = SLOW_BYTES_PER_S / 2
    cluster.start_servers(cluster.indexes)
    cluster.world.run_until(lambda: all(r.is_ready for r in cluster.list_replicas()), 300)
    for index in holders:  # The link carries the transfer, but not a leader's heartbeats.
        cluster.hosts[index].uplink_bytes_per_s = None
    queue_s = max(host.uplink_free_s for host in cluster.hosts) - cluster.world.now_s
    cluster.wait_until_converged(timeout_s=max(queue_s, 0) + 10)


def test_slow_source_does_not_prevent_asking_another(large_payloads):
    cluster = lose_disks(PAYLOAD_COUNT)
    cluster.hosts[HOLDER].uplink_bytes_per_s = SLOW_BYTES_PER_S / 4
    cluster.recover_servers(STALE)
    cluster.world.run_for(15)
    cluster.start_servers(LOST[:1])
    cluster.world.run_until(lambda: list_recoveries(cluster), 20)


def lose_holder_after_its_offer(receivers=STALE):
    cluster = lose_disks()
    cluster.world.run_for(5)
    allow_replies = drop_messages(cluster, FetchReply)
    cluster.world.block_links([HOLDER], set(STALE) - set(receivers))
    cluster.recover_servers(STALE)
    cluster.world.run_for(5)
    cluster.crash_servers([HOLDER])
    cluster.world.heal_partitions()
    allow_replies()
    return cluster


@pytest.mark.parametrize("supplier", [HOLDER, LOST[0]])
def test_wait_for_a_proved_commit_survives_restarts_until_any_peer_supplies_it(supplier):
    cluster = lose_holder_after_its_offer(receivers=EMPTY[:1])
    size, name = len(cluster.committed), cluster.manifest.servers[HOLDER].name
    cluster.restart_servers(STALE)
    cluster.world.run_for(3 * STALL_TIMEOUT_S)
    for replica in cluster.list_replicas():
        assert f"{name} has shown {size} entries" in replica.describe_blocker()
    cluster.start_servers([supplier])
    cluster.wait_until_converged(timeout_s=20)
    assert list_recoveries(cluster)[0][0] == size + 1


def test_only_a_quorum_of_operators_discards_a_proved_commit():
    cluster = lose_holder_after_its_offer()
    del cluster.committed[-5:]
    cluster.hosts[LOST[0]].wipe_disk()  # It never hears from the holder.
    cluster.recover_servers(LOST[:1])
    cluster.recover_servers(STALE[:-1], may_discard_commits=True)
    cluster.world.run_for(3 * STALL_TIMEOUT_S)
    assert not list_recoveries(cluster)
    cluster.recover_servers(STALE[-1:], may_discard_commits=True)
    cluster.wait_until_converged(timeout_s=STALL_TIMEOUT_S + 20)
    cluster.restart_servers([*STALE, LOST[0]])
    cluster.wait_until_converged(timeout_s=20)
    assert len(list_recoveries(cluster)) == 1


def test_holder_that_returns_before_the_vote_is_fetched_despite_the_consent_to_discard():
    cluster = lose_holder_after_its_offer()
    cluster.crash_servers(STALE)
    cluster.recover_servers(EMPTY, may_discard_commits=True)
    cluster.world.run_for(2 * STALL_TIMEOUT_S)
    cluster.start_servers([HOLDER])
    cluster.world.run_for(10)
    assert {replica.committed_size for replica in cluster.list_replicas()} == {
        len(cluster.committed)
    }


def test_recovery_waits_for_a_holder_that_replays():
    cluster = lose_disks()
    size = len(cluster.committed)
    cluster.world.run_for(5)
    cluster.restart_servers([HOLDER])
    replica = cluster.get_replica(HOLDER)
    replay_slice, runtime = replica._replay_slice, cluster.hosts[HOLDER].runtime
    replica._replay_slice = lambda: runtime.call_later(3 * STALL_TIMEOUT_S, replay_slice)
    cluster.recover_servers(STALE)
    cluster.world.run_for(2.5 * STALL_TIMEOUT_S)
    assert replica.is_replaying and not list_recoveries(cluster)
    del replica._replay_slice
    cluster.wait_until_converged(timeout_s=STALL_TIMEOUT_S)
    assert list_recoveries(cluster)[0][0] == size + 1


def test_prepared_entries_of_a_lost_holder_time_out():
    cluster = start_cluster(8)
    holder, *others = cluster.list_followers()
    backups = {index: cluster.hosts[index].disk.create_snapshot() for index in others}
    lock_one_follower(cluster, holder)
    for index, backup in backups.items():
        cluster.hosts[index].restore_disk(backup)
    offers = cluster.record_messages(LockOffer)
    cluster.recover_servers(others)
    cluster.world.run_for(1.5)
    assert any(sender == holder for sender, _, _ in offers)
    cluster.crash_servers([holder])
    cluster.world.run_for(STALL_TIMEOUT_S - 10)
    assert not list_recoveries(cluster)
    cluster.wait_until_converged(timeout_s=30)


def test_cold_start_needs_no_leader_that_died_after_offering_a_certificate_of_its_own():
    cluster = start_cluster(8)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    size = len(cluster.committed)
    cluster.world.message_filters.append(
        lambda _, __, item: not (isinstance(item, Append) and item.committed_size > size)
    )
    cluster.commit_payloads()
    cluster.restart_servers(followers)
    cluster.world.message_filters[-1] = lambda sender, _, item: (
        sender != leader or isinstance(item, LockOffer)
    )
    cluster.world.run_for(1.5)
    assert all(cluster.get_context(index).safety.lacks_proved_commit for index in followers)
    cluster.crash_servers([leader])
    cluster.wait_until_converged(timeout_s=20)


def test_empty_server_catches_up_on_a_link_that_loses_every_large_message(large_payloads):
    cluster = start_cluster(5)
    cluster.commit_payloads(PAYLOAD_COUNT // 4)
    wiped = cluster.list_followers()[0]
    cluster.hosts[wiped].wipe_disk()
    cluster.world.message_filters.append(
        lambda _, receiver, message: receiver != wiped or len(encode(message)) < 12_000
    )
    cluster.start_servers([wiped])
    cluster.wait_until_converged(timeout_s=60)


def test_empty_servers_on_slow_links_report_their_transfer_before_any_election(large_payloads):
    cluster, wiped = start_cluster(9), [5, 6, 7, 8]
    cluster.commit_payloads(PAYLOAD_COUNT)
    cluster.world.run_for(1)
    for host in cluster.hosts:
        host.uplink_bytes_per_s = SLOW_BYTES_PER_S
    for index in wiped:
        cluster.hosts[index].wipe_disk()
    cluster.restart_servers(cluster.indexes)
    cluster.world.run_for(10)
    assert all("fetching" in cluster.get_replica(index).describe_blocker() for index in wiped)
    assert len(cluster.voters_by_term) == 1
    cluster.wait_until_converged(timeout_s=90)


def test_transfer_finds_the_one_source_that_still_runs():
    cluster = start_cluster(16)
    cluster.commit_payloads()
    cluster.world.run_for(5)
    cluster.hosts[0].wipe_disk()
    drop_messages(cluster, PreVoteRequest)
    cluster.restart_servers(cluster.indexes)
    cluster.world.run_for(2)
    cluster.crash_servers(range(2, 16))
    cluster.world.run_for(5)
    assert cluster.get_replica(0).committed_size == len(cluster.committed)


def test_peer_whose_lock_extends_a_commit_supplies_it():
    """Only a holder that died in its replay has shown the commit, and nobody relays that."""
    cluster = start_cluster(5)
    leader, (lagging, *others) = cluster.find_leader(), cluster.list_followers()
    cluster.crash_servers([lagging])
    cluster.commit_payloads()
    commit = ProvedCommit(leader, cluster.get_replica(leader).checkpoint, None)
    cluster.commit_payloads()
    cluster.crash_servers(cluster.indexes)
    cluster.rewrite_messages(LockOffer, lambda _, offer: replace(offer, commit=None))
    cluster.start_servers([lagging, *others])
    cluster.world.run_for(1.5)
    cluster.deliver_message(leader, lagging, LockOffer(None, commit, is_replaying=True))
    cluster.wait_until_converged(timeout_s=20)


@pytest.mark.xfail(
    strict=True, raises=ForkError, reason="K25: a holder can give its commit to one server too late"
)
def test_holder_that_serves_one_server_during_the_vote_does_not_halt_it():
    cluster, victim = lose_disks(), LOST[0]
    del cluster.committed[-5:]
    cluster.dropped_branch_servers = {HOLDER, victim}
    cluster.hosts[victim].wipe_disk()
    cluster.world.isolate_servers([HOLDER, victim])
    cluster.recover_servers([*STALE, victim], may_discard_commits=True)
    cluster.world.run_until(lambda: list_recoveries(cluster), 20)
    cluster.crash_servers([HOLDER])
    cluster.world.heal_partitions()
    cluster.wait_until_converged(timeout_s=20)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K25: a leader can force a second consent"
)
def test_leader_that_stops_after_omitting_an_empty_server_needs_no_second_consent():
    cluster = start_cluster(5)
    cluster.hosts[4].wipe_disk()
    cluster.world.isolate_servers([4])
    cluster.recover_servers(cluster.indexes)
    cluster.world.run_until(lambda: sum(r.is_ready for r in cluster.list_replicas()) == 4, 20)
    cluster.crash_servers([cluster.find_leader()])
    cluster.world.heal_partitions()
    cluster.world.run_for(90)
    assert all(replica.is_live for replica in cluster.list_replicas())


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="K187: the first round outlasts the leader's timeout"
)
def test_cold_start_finishes_on_links_that_carry_a_running_ledger():
    for seed in range(3):
        cluster = start_cluster(24, seed)
        for host in cluster.hosts:
            host.uplink_bytes_per_s = 3 * SLOW_BYTES_PER_S
        cluster.world.run_for(10)
        assert all(replica.is_live for replica in cluster.list_replicas())
        cluster.restart_servers(cluster.indexes)
        cluster.wait_until_live(timeout_s=60)


def test_cold_start_uses_relays_after_a_first_round_that_saturated_the_uplink():
    cluster = start_cluster(64)
    for host in cluster.hosts:
        host.uplink_bytes_per_s = 200_000
    cluster.restart_servers(cluster.indexes)
    cluster.wait_until_live(timeout_s=40)
