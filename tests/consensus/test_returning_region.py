"""The leader's load when a paused region resumes."""

import pytest

from ruvera.consensus.messages import AcknowledgementBatch, Append, RelayRequest
from tests.consensus.support.steady_load import run_steady_load
from tests.support.replicas import start_cluster


def pause_region(cluster):
    """Pause a region without the leader until it is no longer live, and return its servers."""
    region = (cluster.hosts[cluster.find_leader()].region + 1) % 4
    servers = [host.index for host in cluster.hosts if host.region == region]
    for server in servers:
        cluster.hosts[server].pause()
    run_steady_load(cluster, 2)
    return servers


def test_failed_relay_group_gets_only_heartbeats_without_a_certificate():
    cluster = start_cluster(16)
    servers = pause_region(cluster)
    requests, appends = cluster.record_messages(RelayRequest), cluster.record_messages(Append)
    run_steady_load(cluster, 1)
    assert requests
    assert {receiver for _, receiver, _ in requests}.isdisjoint(servers)
    assert {item.certificate for _, receiver, item in appends if receiver in servers} == {None}


def test_resumed_server_acknowledges_few_of_its_queued_heartbeats():
    cluster = start_cluster(16)
    servers = pause_region(cluster)
    run_steady_load(cluster, 8)
    leader = cluster.get_context(cluster.find_leader())
    first_s, last_s = leader.clock.get_time_s() - 8, leader.clock.get_time_s()
    batches = cluster.record_messages(AcknowledgementBatch)
    for server in servers:
        cluster.hosts[server].resume()
    run_steady_load(cluster, 2)
    items = [item for _, _, batch in batches for item in batch.items if item.server in servers]
    assert sum(first_s < item.sent_at_s < last_s for item in items) <= 2 * len(servers)
    assert all(cluster.get_replica(server).is_live for server in servers)


def test_bare_quorum_resumes_after_one_restart_only_with_another_server():
    """The limit K7: a restarted server cannot prove its disk current."""
    cluster = start_cluster(6)
    restarted, *lost = cluster.list_followers()[:3]
    cluster.crash_servers(lost)
    cluster.commit_payloads()
    cluster.restart_servers([restarted])
    with pytest.raises(TimeoutError):
        cluster.wait_until_live(timeout_s=120)
    cluster.start_servers(lost[:1])
    cluster.wait_until_live(timeout_s=120)
    cluster.commit_payloads()
