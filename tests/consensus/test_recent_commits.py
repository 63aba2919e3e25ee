"""Witnesses confirm a server's commits only where its own read barrier would."""

from random import Random

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import Append, FetchReply, RelayRequest
from ruvera.consensus.read_barrier import (
    BARRIER_INTERVAL_S,
    BARRIER_TIMEOUT_S,
    BarrierReply,
    BarrierRequest,
)
from ruvera.consensus.recent_commits import COMMIT_REPORT_TIMEOUT_S, CommitReport, CommitRequest
from ruvera.crypto.merkle import EMPTY_ROOT
from tests.support.replicas import list_readers, list_witnesses, start_cluster

SERVER_COUNT = 25
FAILURE_TIMEOUT_S = 2 * COMMIT_REPORT_TIMEOUT_S + BARRIER_INTERVAL_S + BARRIER_TIMEOUT_S + 0.1


@pytest.fixture
def cluster():
    return start_cluster(SERVER_COUNT)


def confirm_commits(cluster, server, duration_s, max_age_s=BARRIER_INTERVAL_S):
    results = []
    cluster.get_replica(server).confirm_commits(max_age_s, results.append)
    cluster.world.run_for(duration_s)
    return results


def withhold_rounds(cluster, servers):
    cluster.world.message_filters.append(
        lambda _, receiver, item: (
            receiver not in servers or not isinstance(item, Append | RelayRequest | FetchReply)
        )
    )


def drop_barrier_replies(cluster, server):
    cluster.world.message_filters.append(
        lambda _, receiver, item: receiver != server or not isinstance(item, BarrierReply)
    )


def test_all_servers_share_one_barrier_a_second_of_each_witness(cluster):
    requests, results = cluster.record_messages(BarrierRequest), []
    for _ in range(29):
        for replica in cluster.list_replicas():
            replica.confirm_commits(BARRIER_INTERVAL_S, results.append)
        cluster.world.run_for(0.1)
    cluster.world.run_for(COMMIT_REPORT_TIMEOUT_S)
    assert results == [True] * 29 * SERVER_COUNT
    assert {sender for sender, _, _ in requests} == set(list_witnesses(cluster))
    assert len({request for _, _, request in requests}) == 3 * len(list_witnesses(cluster))


@pytest.mark.parametrize(("server_count", "max_age_s"), [(8, BARRIER_INTERVAL_S), (25, 0.0)])
def test_few_servers_or_a_shorter_max_age_take_an_own_barrier(server_count, max_age_s):
    cluster = start_cluster(server_count)
    reader, requests = cluster.list_followers()[-1], cluster.record_messages(BarrierRequest)
    assert confirm_commits(cluster, reader, 0.3, max_age_s) == [True]
    assert confirm_commits(cluster, reader, 0) == [True]
    assert {sender for sender, _, _ in requests} == {reader}
    assert confirm_commits(cluster, reader, 0, max_age_s=0.0) == []


def test_server_runs_its_own_barrier_if_a_witness_is_silent(cluster):
    reader = list_readers(cluster)[0]
    cluster.crash_servers(list_witnesses(cluster)[:1])
    requests = cluster.record_messages(BarrierRequest)
    assert confirm_commits(cluster, reader, COMMIT_REPORT_TIMEOUT_S + 0.3) == [True]
    assert reader in {sender for sender, _, _ in requests}


@pytest.mark.parametrize("is_witness_stale", [False, True])
def test_malicious_witnesses_cannot_hide_a_withheld_commit(cluster, is_witness_stale):
    reader, honest_witness = list_readers(cluster)[0], list_witnesses(cluster)[0]
    assert confirm_commits(cluster, reader, 0.3) == [True]
    withhold_rounds(cluster, {reader, honest_witness} if is_witness_stale else {reader})
    cluster.rewrite_messages(
        CommitReport,
        lambda sender, item: (
            item if sender == honest_witness else replace(item, size=0, root=EMPTY_ROOT, age_s=0.0)
        ),
    )
    leader = cluster.hosts[cluster.find_leader()].program
    leader.replica.submit(payload := cluster.create_payload())
    cluster.world.run_until(lambda: leader.has_committed(payload), 1)
    cluster.world.run_for(BARRIER_INTERVAL_S)
    assert confirm_commits(cluster, reader, FAILURE_TIMEOUT_S) == [False]


def test_malicious_witnesses_cannot_make_an_old_barrier_recent(cluster):
    first_reader, second_reader, *_ = list_readers(cluster)
    honest_witness = list_witnesses(cluster)[0]
    cluster.rewrite_messages(
        CommitReport,
        lambda sender, item: item if sender == honest_witness else replace(item, age_s=0.0),
    )
    assert confirm_commits(cluster, first_reader, 0.6) == [True]
    assert confirm_commits(cluster, second_reader, 0.6) == [True]
    cluster.world.isolate_servers([second_reader])
    assert confirm_commits(cluster, second_reader, FAILURE_TIMEOUT_S) == [False]


def test_failed_barrier_confirms_nothing_for_a_later_caller(cluster):
    reader = list_readers(cluster)[0]
    cluster.world.isolate_servers([reader])
    for _ in range(2):
        assert confirm_commits(cluster, reader, FAILURE_TIMEOUT_S, max_age_s=60) == [False]


@pytest.mark.parametrize("delayed_type", [CommitReport, BarrierReply])
def test_delayed_messages_do_not_extend_a_confirmation(cluster, delayed_type):
    first_reader, second_reader, *_ = list_readers(cluster)
    messages = cluster.record_messages(delayed_type)
    cluster.world.message_filters.append(lambda _, __, item: not isinstance(item, delayed_type))
    results = confirm_commits(cluster, first_reader, 0.3)
    for message in list(messages):
        cluster.deliver_message(*message)
    cluster.world.run_for(BARRIER_INTERVAL_S - 0.3 + 0.05)
    assert results == [True]
    reader = first_reader if delayed_type is CommitReport else second_reader
    assert confirm_commits(cluster, reader, COMMIT_REPORT_TIMEOUT_S - 0.1) == []


@pytest.mark.parametrize("fault", ["repeated", "other_root", "uncommitted", "other_request"])
def test_f_valid_reports_and_an_invalid_one_confirm_nothing(cluster, fault):
    reader, (witness, *others) = list_readers(cluster)[0], list_witnesses(cluster)
    log, requests = cluster.get_context(reader).log, cluster.record_messages(CommitRequest)
    cluster.get_replica(cluster.find_leader()).submit(cluster.create_payload())
    cluster.world.run_until(lambda: log.size > log.committed_size, 1)
    withhold_rounds(cluster, {reader})
    drop_barrier_replies(cluster, reader)
    cluster.world.message_filters.append(lambda _, __, item: not isinstance(item, CommitReport))
    results = confirm_commits(cluster, reader, 0.01)
    assert log.size > log.committed_size
    report = CommitReport(requests[0][2].request_id, log.committed_size, log.checkpoint.root, 0.0)
    invalid_report = {
        "repeated": (others[0], report),
        "other_root": (witness, replace(report, root=bytes(32))),
        "uncommitted": (witness, replace(report, size=log.size, root=log.get_root(log.size))),
        "other_request": (witness, replace(report, request_id=report.request_id + 1)),
    }[fault]
    for sender, item in [*((other, report) for other in others), invalid_report]:
        cluster.deliver_message(sender, reader, item)
    assert results == []
    cluster.deliver_message(witness, reader, report)
    assert results == [True]


@pytest.mark.parametrize("seed", range(4))
def test_confirmed_server_has_each_older_commit_despite_delays_and_losses(seed):
    cluster, rng = start_cluster(SERVER_COUNT, seed=seed), Random(seed)
    world, stale_servers, committed_sizes, results = cluster.world, set(), [], []
    withhold_rounds(cluster, stale_servers)

    def request_confirmation(server):
        required_at_s, replica = world.now_s - BARRIER_INTERVAL_S, cluster.get_replica(server)
        sizes = [size for time_s, size in committed_sizes if time_s <= required_at_s]

        def check_result(is_confirmed):
            assert not is_confirmed or replica.committed_size >= max(sizes, default=0)
            results.append(is_confirmed)

        replica.confirm_commits(BARRIER_INTERVAL_S, check_result)

    for step_index in range(240):
        if step_index % 80 == 0:
            stale_servers.clear()
            stale_servers.update(rng.sample(cluster.list_followers(), 3))
        cluster.get_replica(cluster.find_leader()).submit(cluster.create_payload())
        for server in rng.sample(range(SERVER_COUNT), 5):
            request_confirmation(server)
        world.run_for(rng.uniform(0.0, 0.1))
        committed_sizes.append((world.now_s, len(cluster.committed)))
    world.run_for(FAILURE_TIMEOUT_S)
    assert len(results) == 240 * 5 and set(results) == {False, True}


def renew_confirmations(cluster, servers, duration_s):
    for server in servers:
        cluster.get_replica(server).renew_commit_confirmation(BARRIER_INTERVAL_S)
    cluster.world.run_for(duration_s)


@pytest.mark.parametrize("has_silent_witness", [False, True])
def test_renewal_with_late_reports_takes_no_barrier_of_a_reader(cluster, has_silent_witness):
    readers, (witness, *_) = list_readers(cluster), list_witnesses(cluster)
    requests, reports = (cluster.record_messages(x) for x in (BarrierRequest, CommitReport))
    cluster.world.message_filters.append(lambda _, __, item: not isinstance(item, CommitReport))
    renew_confirmations(cluster, readers, 2 * COMMIT_REPORT_TIMEOUT_S)
    for sender, receiver, report in list(reports):
        if not (has_silent_witness and sender == witness):
            cluster.deliver_message(sender, receiver, report)
    assert all(confirm_commits(cluster, reader, 0, max_age_s=2) == [True] for reader in readers)
    fault_limit = cluster.get_context(witness).manifest.fault_limit
    assert len({sender for sender, _, _ in requests}) == 2 * fault_limit + 1


def test_renewal_does_not_confirm_a_withheld_commit(cluster):
    reader = list_readers(cluster)[-1]
    withhold_rounds(cluster, {reader})
    leader = cluster.hosts[cluster.find_leader()].program
    leader.replica.submit(payload := cluster.create_payload())
    cluster.world.run_until(lambda: leader.has_committed(payload), 1)
    cluster.world.run_for(BARRIER_INTERVAL_S)
    renew_confirmations(cluster, [reader], 2 * COMMIT_REPORT_TIMEOUT_S)
    assert confirm_commits(cluster, reader, FAILURE_TIMEOUT_S, max_age_s=2) == [False]


def test_witness_reports_the_barrier_that_it_has_just_run_for_another_purpose(cluster):
    reader, requests = list_readers(cluster)[0], cluster.record_messages(BarrierRequest)
    for witness in list_witnesses(cluster):
        cluster.get_replica(witness).call_after_read_barrier(lambda _has_passed: None)
    cluster.world.run_for(0.01)
    assert confirm_commits(cluster, reader, COMMIT_REPORT_TIMEOUT_S - 0.1) == [True]
    assert reader not in {sender for sender, _, _ in requests}
