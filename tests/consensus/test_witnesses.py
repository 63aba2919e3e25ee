"""Witnesses confirm a branch only where the server's own barrier would."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.consensus.messages import Append, FetchReply, RelayRequest
from ruvera.consensus.read_barrier import BarrierReply, BarrierRequest
from ruvera.consensus.witnesses import (
    MAX_REPORT_AGE_S,
    REPORT_TIMEOUT_S,
    WitnessReport,
    WitnessRequest,
)
from tests.support.replicas import list_readers, list_witnesses, start_cluster

SERVER_COUNT = 25


@pytest.fixture
def cluster():
    return start_cluster(SERVER_COUNT)


def confirm_branch(cluster, server, duration_s):
    results = []
    cluster.get_replica(server).confirm_branch(results.append)
    cluster.world.run_for(duration_s)
    return results


def drop_barrier_replies(cluster, server):
    cluster.world.message_filters.append(
        lambda _, receiver, item: receiver != server or not isinstance(item, BarrierReply)
    )


def test_all_servers_share_one_barrier_of_each_witness(cluster):
    requests, results = cluster.record_messages(BarrierRequest), []
    for replica in cluster.list_replicas():
        replica.confirm_branch(results.append)
        cluster.world.run_for(0.05)
    cluster.world.run_for(REPORT_TIMEOUT_S)
    assert results == [True] * SERVER_COUNT
    assert len({request for _, _, request in requests}) == cluster.manifest.fault_limit + 1
    assert {sender for sender, _, _ in requests} == set(list_witnesses(cluster))


def test_confirmation_expires_with_the_barriers_of_the_witnesses(cluster):
    first_reader, second_reader, *_ = list_readers(cluster)
    assert confirm_branch(cluster, first_reader, MAX_REPORT_AGE_S - 0.5) == [True]
    assert confirm_branch(cluster, second_reader, 0.5) == [True]
    assert cluster.get_replica(second_reader).is_branch_confirmed
    cluster.world.run_for(MAX_CONTACT_GAP_S - MAX_REPORT_AGE_S + 0.1)
    assert not cluster.get_replica(second_reader).is_branch_confirmed


def test_malicious_witnesses_cannot_make_an_old_barrier_recent(cluster):
    first_reader, second_reader, *_ = list_readers(cluster)
    honest_witness = list_witnesses(cluster)[0]
    cluster.rewrite_messages(
        WitnessReport,
        lambda sender, item: item if sender == honest_witness else replace(item, age_s=0.0),
    )
    confirm_branch(cluster, first_reader, MAX_REPORT_AGE_S - 0.5)
    confirm_branch(cluster, second_reader, MAX_CONTACT_GAP_S - MAX_REPORT_AGE_S + 0.6)
    assert not cluster.get_replica(second_reader).is_branch_confirmed


def test_server_runs_its_own_barrier_if_a_witness_is_silent(cluster):
    reader, silent_witness = list_readers(cluster)[0], list_witnesses(cluster)[0]
    cluster.crash_servers([silent_witness])
    requests = cluster.record_messages(BarrierRequest)
    assert confirm_branch(cluster, reader, REPORT_TIMEOUT_S + 0.2) == [True]
    assert reader in {sender for sender, _, _ in requests}


def test_f_witnesses_confirm_nothing_even_with_repeated_reports(cluster):
    reader, (honest_witness, *others) = list_readers(cluster)[0], list_witnesses(cluster)
    drop_barrier_replies(cluster, reader)
    drop_barrier_replies(cluster, honest_witness)
    requests, results = cluster.record_messages(WitnessRequest), []
    cluster.get_replica(reader).confirm_branch(results.append)
    digest = cluster.get_context(reader).log.compute_nonces_digest()
    for witness in 2 * others:
        report = WitnessReport(requests[0][2].request_id, digest, 0.0)
        cluster.deliver_message(witness, reader, report)
    cluster.world.run_for(4)
    assert results == [False]


def test_reports_for_an_earlier_request_confirm_nothing(cluster):
    reader, reports = list_readers(cluster)[0], cluster.record_messages(WitnessReport)
    assert confirm_branch(cluster, reader, MAX_CONTACT_GAP_S + 0.1) == [True]
    cluster.world.isolate_servers([reader])
    results = confirm_branch(cluster, reader, 0.01)
    for sender, _, report in list(reports):
        cluster.deliver_message(sender, reader, report)
    cluster.world.run_for(4)
    assert results == [False]


def test_witnesses_do_not_confirm_a_server_that_lacks_their_rejoins(cluster):
    reader, restarted, *_ = list_readers(cluster)
    cluster.world.message_filters.append(
        lambda _, receiver, item: (
            receiver != reader or not isinstance(item, Append | RelayRequest | FetchReply)
        )
    )
    drop_barrier_replies(cluster, reader)
    cluster.restart_servers([restarted])
    cluster.world.run_until(lambda: cluster.get_replica(restarted).is_ready, 10)
    cluster.world.run_for(0.5)
    reports, results = cluster.record_messages(WitnessReport), []
    # A malicious leader keeps the reader live on its old branch.
    cluster.get_replica(reader)._barrier.add_branch_callback(results.append, is_live=True)
    cluster.world.run_for(4)
    assert len(reports) == cluster.manifest.fault_limit + 1 and results == [False]


def test_witness_runs_a_new_barrier_after_a_rejoin(cluster):
    first_reader, second_reader, restarted, *_ = list_readers(cluster)
    cluster.restart_servers([restarted])
    assert confirm_branch(cluster, first_reader, 0.2) == [True]
    digest = cluster.get_context(second_reader).log.compute_nonces_digest()
    cluster.world.run_until(lambda: cluster.get_replica(restarted).is_ready, MAX_REPORT_AGE_S - 1)
    cluster.world.run_for(0.5)
    assert digest != cluster.get_context(second_reader).log.compute_nonces_digest()
    drop_barrier_replies(cluster, second_reader)
    assert confirm_branch(cluster, second_reader, REPORT_TIMEOUT_S) == [True]
