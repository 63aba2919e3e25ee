"""Followers depose a leader that ignores their submissions, and no other."""

from itertools import count

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import AcknowledgementBatch, FetchReply, IgnoredEntry, Submit
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.consensus.submission_queue import (
    FORWARDING_SENDER,
    MAX_UNCOMMITTED_BYTES,
    MAX_UNCOMMITTED_ENTRIES,
    SubmissionQueue,
)
from ruvera.consensus.submissions import (
    CENSORSHIP_AGE_S,
    COMPLAINT_AGE_S,
    MAX_DEFERRED_PAYLOADS,
    RESEND_AGE_S,
)
from ruvera.election.entries import TermStarted, encode_entry
from ruvera.election.limits import compute_max_subtotal_bytes
from ruvera.election.manifest import MAX_SERVER_COUNT
from tests.consensus.support.large_rounds import deliver_large_round
from tests.consensus.support.messages import request_vote
from tests.support.malicious_replica import Attack
from tests.support.replicas import start_cluster, start_cluster_with_malicious_leader


@pytest.mark.parametrize("server_count", [5, 25])
def test_leader_that_ignores_one_follower_is_deposed_by_all(server_count):
    cluster = start_cluster_with_malicious_leader(server_count)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    cluster.attacks[leader].add(Attack.CENSOR)
    for _ in range(int(CENSORSHIP_AGE_S) + 3):
        cluster.get_replica(victim).submit(b"censored")
        cluster.world.run_for(1)
    assert b"censored" in cluster.committed_indexes
    assert cluster.find_leader() != leader
    cluster.world.isolate_servers([victim])
    cluster.world.run_for(10)
    assert not request_vote(cluster, leader, victim)


def test_ignored_time_adds_up_over_the_terms_of_a_leader():
    cluster = start_cluster_with_malicious_leader(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    cluster.attacks[leader].add(Attack.CENSOR)
    for _ in range(3):
        cluster.world.heal_partitions()
        cluster.wait_until_live(timeout_s=1)
        cluster.get_replica(victim).submit(b"censored")
        cluster.world.run_for(CENSORSHIP_AGE_S / 3)
        cluster.world.isolate_servers([victim])
        cluster.world.run_for(RESEND_AGE_S + 1)
    assert not request_vote(cluster, leader, victim)


def test_false_complaints_depose_nobody_and_are_bounded():
    cluster = start_cluster(5)
    liar, *victims = cluster.list_followers()
    term, size = cluster.get_replica(0).term, len(cluster.committed)
    payloads = [encode_entry(TermStarted(1, 1)), b"first", b"second"]
    for victim in victims:
        for payload in payloads:
            cluster.deliver_message(liar, victim, IgnoredEntry(payload))
    cluster.world.run_for(2 * CENSORSHIP_AGE_S)
    assert {replica.term for replica in cluster.list_replicas()} == {term}
    assert {payload for payload, _ in cluster.committed[size:]} == {b"first"}


def test_peers_submit_the_entry_of_a_follower_that_cannot_reach_the_leader():
    cluster = start_cluster(5)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    cluster.world.block_links([follower], [leader])
    cluster.get_replica(follower).submit(b"entry")
    cluster.world.run_for(COMPLAINT_AGE_S + 3)
    assert b"entry" in cluster.committed_indexes
    cluster.world.run_for(CENSORSHIP_AGE_S)
    assert cluster.find_leader() == leader


def test_entry_that_relays_drop_is_sent_to_the_leader_directly():
    cluster = start_cluster(25)
    follower = cluster.list_followers()[0]
    cluster.rewrite_messages(AcknowledgementBatch, lambda _, batch: replace(batch, payloads=()))
    deliver_large_round(cluster, follower)
    cluster.get_replica(follower).submit(b"entry")
    cluster.world.run_for(RESEND_AGE_S + 1)
    assert b"entry" in cluster.committed_indexes


def test_entry_from_before_a_long_partition_is_not_sent_again():
    cluster = start_cluster(5)
    follower = cluster.list_followers()[0]
    cluster.world.isolate_servers([follower])
    cluster.get_replica(follower).submit(b"outdated")
    cluster.world.run_for(60)
    cluster.world.heal_partitions()
    cluster.wait_until_live(timeout_s=1)
    cluster.world.run_for(CENSORSHIP_AGE_S)
    assert b"outdated" not in cluster.committed_indexes


@pytest.mark.parametrize(
    ("payload_count", "payload_size"),
    [(MAX_UNCOMMITTED_ENTRIES, 1), (MAX_UNCOMMITTED_BYTES // MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES)],
)
def test_one_server_cannot_fill_the_queue_of_the_leader(payload_count, payload_size):
    cluster = start_cluster(5)
    leader, liar = cluster.find_leader(), cluster.list_followers()[0]
    for _ in range(payload_count):
        cluster.deliver_message(liar, leader, Submit(cluster.create_payload().ljust(payload_size)))
    cluster.commit_payloads()


def test_flood_through_relays_starves_no_submission():
    cluster = start_cluster(5)
    leader, (liar, victim, *relays) = cluster.find_leader(), cluster.list_followers()
    batches = cluster.record_messages(AcknowledgementBatch)
    cluster.world.run_for(1)
    acknowledgement = next(message for sender, _, message in batches if sender == liar)
    payload_size = compute_max_subtotal_bytes(cluster.manifest)

    def send_flood():
        for _ in range(MAX_DEFERRED_PAYLOADS):
            direct, *relayed = (cluster.create_payload().ljust(payload_size) for _ in range(3))
            cluster.deliver_message(liar, leader, Submit(direct))
            for relay, item in zip(relays, relayed, strict=True):
                cluster.deliver_message(liar, relay, replace(acknowledgement, payloads=(item,)))
        cluster.world.run_for(0.01)

    for _ in range(100):
        send_flood()
    payload, end_s = cluster.create_payload(), cluster.world.now_s + COMPLAINT_AGE_S
    cluster.get_replica(victim).submit(payload)
    while payload not in cluster.committed_indexes and cluster.world.now_s < end_s:
        send_flood()
    assert payload in cluster.committed_indexes
    assert cluster.find_leader() == leader


@pytest.mark.parametrize("fault_limit", [1, 2, 4, 8, 16, 49, (MAX_SERVER_COUNT - 1) // 4])
@pytest.mark.parametrize("payload_size", [8, 16 * 1024, MAX_PAYLOAD_BYTES])
def test_malicious_and_forwarding_senders_leave_room_in_the_queue(fault_limit, payload_size):
    queue, numbers = SubmissionQueue(fault_limit), count()
    for sender in (FORWARDING_SENDER, *range(fault_limit)):
        while queue.has_capacity(sender, payload := next(numbers).to_bytes(payload_size)):
            queue.add_payload(sender, payload)
    assert queue.has_capacity(fault_limit, b"honest".ljust(payload_size))


def test_leader_is_deposed_only_if_a_quorum_suspects_it():
    cluster = start_cluster(8)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    for suspecting_count in (3, 5):
        assert cluster.find_leader() == leader
        for follower in followers[:suspecting_count]:
            cluster.get_replica(follower).suspect_leader("test")
        cluster.world.run_for(7)
        cluster.wait_until_live(timeout_s=0)
    assert cluster.find_leader() != leader


def test_complaint_does_not_interrupt_a_long_catch_up():
    cluster = start_cluster(5)
    leader, (liar, victim, *_) = cluster.find_leader(), cluster.list_followers()
    cluster.world.message_filters.append(lambda _, __, message: not isinstance(message, FetchReply))
    cluster.hosts[victim].wipe_disk()
    cluster.start_servers([victim])
    cluster.world.run_for(1)
    cluster.deliver_message(liar, victim, IgnoredEntry(b"entry"))
    cluster.world.run_for(CENSORSHIP_AGE_S - COMPLAINT_AGE_S + 1)
    assert cluster.get_replica(victim).leader_index == leader


def start_cluster_with_slow_disks():
    """Return a cluster in which a commit takes longer than a complaint leaves the leader."""
    cluster = start_cluster(5)
    for fsync_s in (0.5, 1, 1.5, 2, 2.5):
        for host in cluster.hosts:
            host.extra_fsync_s = fsync_s
        run_steady_submissions(cluster, 10)
    return cluster


def run_steady_submissions(cluster, duration_s):
    for _ in range(2 * int(duration_s)):
        cluster.get_replica(cluster.find_leader()).submit(cluster.create_payload())
        cluster.world.run_for(0.5)


FALSE_COMPLAINT_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K299: a complaint leaves 7 s for the commit"
)


@pytest.mark.parametrize("is_committed", [True, pytest.param(False, marks=FALSE_COMPLAINT_BUG)])
def test_complaint_makes_nobody_suspect_a_leader_with_slow_disks(is_committed, caplog):
    cluster = start_cluster_with_slow_disks()
    complainer, *receivers = cluster.list_followers()
    if is_committed:
        cluster.get_replica(cluster.find_leader()).submit(b"entry")
        servers = [cluster.hosts[index].program for index in receivers]
        while not all(server.has_committed(b"entry") for server in servers):
            run_steady_submissions(cluster, 1)
    for receiver in receivers:
        cluster.deliver_message(complainer, receiver, IgnoredEntry(b"entry"))
    run_steady_submissions(cluster, CENSORSHIP_AGE_S - COMPLAINT_AGE_S + 1)
    assert "ignored an entry" not in caplog.text


def test_earlier_commit_of_an_entry_does_not_excuse_its_censorship():
    cluster = start_cluster_with_malicious_leader(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    cluster.get_replica(victim).submit(b"censored")
    cluster.world.run_for(1)
    assert b"censored" in cluster.committed_indexes
    cluster.attacks[leader].add(Attack.CENSOR)
    cluster.get_replica(victim).submit(b"censored")
    cluster.world.run_for(CENSORSHIP_AGE_S + 3)
    assert cluster.find_leader() != leader
