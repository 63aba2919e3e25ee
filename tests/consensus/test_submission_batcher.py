"""In a surge, submissions reach the leader in batches, and no batcher can withhold one."""

import pytest

from ruvera.consensus.messages import AcknowledgementBatch, Submit
from ruvera.consensus.submission_batcher import BATCHER_COUNT, MAX_BATCH_PAYLOADS
from ruvera.consensus.submissions import BATCHER_BACKOFF_S
from ruvera.election.limits import compute_max_subtotal_bytes
from tests.consensus.support.large_rounds import submit_payloads
from tests.consensus.support.surges import get_endorsers, run_surge
from tests.support.replicas import start_cluster


@pytest.fixture
def cluster():
    cluster = start_cluster(25)
    run_surge(cluster, 1.5)
    return cluster


def find_ordinary_follower(cluster):
    return next(i for i in cluster.list_followers() if i not in get_endorsers(cluster))


def list_forwarded_batches(messages):
    return [message.payloads for _, _, message in messages if not message.items]


def test_leader_receives_one_message_from_each_batcher(cluster):
    leader, submissions = cluster.find_leader(), cluster.record_messages(Submit)
    batches = cluster.record_messages(AcknowledgementBatch)
    followers = [i for i in cluster.list_followers() if i not in get_endorsers(cluster)]
    payloads = [item for i in followers for item in submit_payloads(cluster, i, 4)]
    run_surge(cluster, 0.5)
    assert all(item in cluster.committed_indexes for item in payloads)
    assert leader not in {receiver for _, receiver, _ in submissions}
    forwarded_batches = list_forwarded_batches(batches)
    assert sorted(item for batch in forwarded_batches for item in batch) == sorted(payloads)
    assert BATCHER_COUNT <= len(forwarded_batches) <= 3 * BATCHER_COUNT


def test_batches_are_bounded(cluster):
    batches = cluster.record_messages(AcknowledgementBatch)
    submit_payloads(cluster, find_ordinary_follower(cluster), 3 * MAX_BATCH_PAYLOADS)
    run_surge(cluster, 0.2)
    sizes = [len(batch) for batch in list_forwarded_batches(batches)]
    assert (sum(sizes), max(sizes)) == (3 * MAX_BATCH_PAYLOADS, MAX_BATCH_PAYLOADS)


def test_large_payload_goes_directly_to_the_leader(cluster):
    submissions = cluster.record_messages(Submit)
    payload = cluster.create_payload().ljust(compute_max_subtotal_bytes(cluster.manifest) + 1)
    cluster.get_replica(find_ordinary_follower(cluster)).submit(payload)
    run_surge(cluster, 0.5)
    assert [receiver for _, receiver, _ in submissions] == [cluster.find_leader()]
    assert payload in cluster.committed_indexes


def test_server_that_is_no_endorser_forwards_nothing(cluster):
    batches = cluster.record_messages(AcknowledgementBatch)
    message = Submit(cluster.create_payload())
    cluster.deliver_message(get_endorsers(cluster)[0], find_ordinary_follower(cluster), message)
    run_surge(cluster, 0.2)
    assert list_forwarded_batches(batches) == []


def test_batcher_that_drops_payloads_delays_only_the_first_until_the_backoff_ends(cluster):
    follower = find_ordinary_follower(cluster)
    cluster.world.message_filters.append(
        lambda _, __, item: not isinstance(item, AcknowledgementBatch) or bool(item.items)
    )
    for max_delay_s in (1.2, 0.5):
        [payload] = submit_payloads(cluster, follower, 1)
        run_surge(cluster, max_delay_s)
        assert payload in cluster.committed_indexes
    run_surge(cluster, BATCHER_BACKOFF_S)
    submissions = cluster.record_messages(Submit)
    submit_payloads(cluster, follower, 1)
    run_surge(cluster, 0.1)
    assert [receiver in get_endorsers(cluster) for _, receiver, _ in submissions] == [True]
