"""Lag reports, submissions that travel with acknowledgements, and fetches of a gap."""

from unittest.mock import Mock

import pytest

from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    FetchReply,
    FetchRequest,
    RelayGroup,
    RelayRequest,
    Submit,
)
from ruvera.consensus.relay import Relay
from ruvera.consensus.replica import CONGESTED_BATCH_ENTRY_COUNT
from ruvera.consensus.submissions import MAX_DEFERRED_PAYLOADS
from tests.consensus.support.large_rounds import deliver_large_round, submit_payloads
from tests.support.replicas import start_cluster


def test_only_a_server_with_a_slow_disk_is_lagging_until_it_recovers():
    cluster = start_cluster(25)
    host = cluster.hosts[cluster.list_followers()[0]]
    for extra_fsync_s, expected_indexes in [(0.8, [host.index]), (0, [])]:
        host.extra_fsync_s = extra_fsync_s
        for _ in range(30):
            cluster.commit_payloads()
        assert [i for i in cluster.indexes if cluster.get_replica(i).is_lagging] == expected_indexes


def test_leader_sends_a_round_once_to_each_region():
    cluster = start_cluster(40, relay_group_size=5)
    leader, requests = cluster.find_leader(), cluster.record_messages(RelayRequest)
    fetches = cluster.record_messages(FetchRequest)
    cluster.commit_payloads()
    cluster.wait_until_converged()
    regions = [
        cluster.hosts[receiver].region
        for sender, receiver, request in requests
        if sender == leader and isinstance(request.message, Append) and request.message.payloads
    ]
    assert sorted(regions) == [0, 1, 2, 3]
    assert fetches == []


def test_deferred_submissions_are_bounded_and_commit_when_the_load_ends():
    cluster = start_cluster(25)
    follower, submissions = cluster.list_followers()[0], cluster.record_messages(Submit)
    deliver_large_round(cluster, follower)
    cluster.world.run_for(0.02)  # The acknowledgement of the last round has left.
    payloads = submit_payloads(cluster, follower, MAX_DEFERRED_PAYLOADS + 3)
    cluster.world.run_for(0.6)
    assert [message.payload for _, _, message in submissions] == payloads[MAX_DEFERRED_PAYLOADS:]
    assert sorted(item for item, _ in cluster.committed if item in payloads) == sorted(payloads)


@pytest.mark.parametrize("failed_role", ["leader", "relay"])
def test_one_retry_commits_a_deferred_submission_that_was_lost(failed_role):
    cluster = start_cluster(25)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    rounds = cluster.record_messages(Append)
    batches = cluster.record_messages(AcknowledgementBatch)
    relays = []
    while not relays:  # `follower` may be the relay itself.
        deliver_large_round(cluster, follower)
        relays = [
            sender for sender, receiver, item in rounds if receiver == follower and item.payloads
        ]
    [payload] = submit_payloads(cluster, follower, 1)
    cluster.crash_servers([leader] if failed_role == "leader" else relays)
    cluster.world.run_for(4)
    assert any(payload in batch.payloads for _, _, batch in batches)
    assert payload not in cluster.committed_indexes
    deliver_large_round(cluster, follower)
    cluster.get_replica(follower).submit(payload)
    cluster.world.run_for(0.6)
    assert payload in cluster.committed_indexes


def test_submission_deferred_while_the_leader_is_down_reaches_its_successor():
    cluster = start_cluster(25)
    follower = cluster.list_followers()[0]
    deliver_large_round(cluster, follower)
    cluster.crash_servers([cluster.find_leader()])
    cluster.world.run_for(0.2)
    [payload] = submit_payloads(cluster, follower, 1)
    cluster.world.run_for(4)
    assert payload in cluster.committed_indexes


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "late"])
def test_follower_fetches_only_the_entries_of_a_lost_round(is_lost):
    cluster = start_cluster(9)
    world, follower = cluster.world, cluster.list_followers()[0]
    replies, withheld_payloads = cluster.record_messages(FetchReply), []

    def withhold_first_round(sender, receiver, message):
        is_round = isinstance(message, Append) and message.payloads and receiver == follower
        if withheld_payloads or not is_round:
            return True
        withheld_payloads.extend(message.payloads)
        if not is_lost:
            world.schedule(0.2, cluster.hosts[sender].runtime.send, receiver, message)
        return False

    world.message_filters.append(withhold_first_round)
    for _ in range(4):
        submit_payloads(cluster, cluster.find_leader(), 30)
        world.run_for(0.1)
    world.run_for(1)
    cluster.wait_until_converged(timeout_s=0)
    fetched_payloads = [record.payload for _, _, reply in replies for record in reply.records]
    assert len(withheld_payloads) == 30
    assert fetched_payloads == (withheld_payloads if is_lost else [])


def test_congestion_of_a_lost_leader_ends_with_its_term():
    cluster = start_cluster(8)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    replicas = [cluster.get_replica(index) for index in followers]
    submit_payloads(cluster, leader, CONGESTED_BATCH_ENTRY_COUNT)
    cluster.world.run_until(lambda: all(item.is_leader_congested for item in replicas), 1, 0.001)
    cluster.crash_servers([leader])
    cluster.world.run_for(5)
    assert cluster.find_leader() in followers
    assert not any(item.is_leader_congested for item in replicas)


def test_large_batch_marks_the_leader_as_congested_until_it_commits():
    cluster = start_cluster(8)
    follower = cluster.get_replica(cluster.list_followers()[0])
    payloads = submit_payloads(cluster, cluster.find_leader(), CONGESTED_BATCH_ENTRY_COUNT)
    cluster.world.run_until(lambda: follower.is_leader_congested, 1, 0.001)
    cluster.world.run_until(lambda: not follower.is_leader_congested, 1, 0.001)
    assert cluster.hosts[cluster.list_followers()[0]].program.has_committed(payloads[-1])


def test_slow_rounds_do_not_make_the_leader_send_to_each_follower():
    cluster = start_cluster(40, relay_group_size=10)
    leader = cluster.find_leader()
    for host in cluster.hosts:
        host.extra_fsync_s = 0.3
    cluster.commit_payloads()
    appends = cluster.record_messages(Append)
    for _ in range(5):
        cluster.commit_payloads()
    assert [receiver for sender, receiver, _ in appends if sender == leader] == []


@pytest.mark.parametrize(("entry_count", "expected_s"), [(0, 0.005), (10, 0.015), (200, 0.02)])
def test_relay_waits_a_bounded_time_for_a_missing_acknowledgement(entry_count, expected_s):
    context = Mock(server_index=1, manifest=Mock(server_count=4, slot_count=1))
    relay, append = Relay(context), Mock(payloads=(b"",) * entry_count)
    relay.forward_request(RelayRequest(RelayGroup(1, (1, 2, 3), 3), (), append))
    relay.add_acknowledgement(2, AcknowledgementBatch(1, (Mock(server=2),)))
    delay_s, flush_batch = context.runtime.call_later.call_args.args
    assert delay_s == pytest.approx(expected_s) and not context.runtime.send.called
    flush_batch()
    assert len(context.runtime.send.call_args.args[1].items) == 1
