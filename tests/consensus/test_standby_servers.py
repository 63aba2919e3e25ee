"""Passive servers without devices or roles, which get their rounds in batches."""

from ruvera.consensus.leader import CERTIFICATE_WAIT_S
from ruvera.consensus.liveness import LIVE_TIMEOUT_S, STANDBY_SILENCE_S
from ruvera.consensus.messages import AcknowledgementBatch, FetchRequest, PreVoteRequest
from tests.consensus.test_passive_servers import count_durable_entries, run_steady_load
from tests.support.replicas import start_cluster


def start_cluster_with_standby_servers(slow_servers=range(15, 24)):
    """Return 24 idle servers, of which 18 sign each round, and those that are on standby."""
    cluster = start_cluster(24)
    for server in cluster.indexes:
        cluster.get_replica(server).set_idle_check(lambda: True)
        cluster.hosts[server].extra_fsync_s = 0.09 * (server in slow_servers)
    run_steady_load(cluster, 2)
    return cluster, sorted(get_standby_servers(cluster))


def get_standby_servers(cluster):
    return cluster.get_replica(cluster.find_leader())._leader._fan_out.standby_servers


def start_cluster_with_fixed_standby_servers():
    cluster, servers = start_cluster_with_standby_servers(range(18, 24))
    assert servers == list(range(18, 24))
    return cluster, servers


def count_deliveries(cluster, servers, duration_s):
    """Return for each of `servers` how often its log grows, at a resolution of 20 ms."""
    sizes = [set() for _ in servers]
    for _ in range(round(duration_s / 0.02)):
        run_steady_load(cluster, 0.02)
        for server, server_sizes in zip(servers, sizes, strict=True):
            server_sizes.add(cluster.get_context(server).log.size)
    return [len(server_sizes) for server_sizes in sizes]


def test_standby_servers_get_batches_and_acknowledge_once_a_second():
    cluster, servers = start_cluster_with_fixed_standby_servers()
    batches = cluster.record_messages(AcknowledgementBatch)
    fetches, pre_votes = map(cluster.record_messages, (FetchRequest, PreVoteRequest))
    signer_count, *standby_counts = count_deliveries(cluster, [10, *servers], 5)
    assert 2 * max(standby_counts) < signer_count
    for server in servers:
        items = {item for _, _, batch in batches for item in batch.items if item.server == server}
        assert 4 <= len(items) <= 6
        assert cluster.get_replica(server).is_live
    assert not fetches and not pre_votes
    cluster.world.run_for(0.6)
    for server in servers:
        assert count_durable_entries(cluster, server) == len(cluster.committed)


def test_server_that_gets_work_leaves_standby_within_two_batches():
    cluster, servers = start_cluster_with_fixed_standby_servers()
    for server in servers:
        cluster.get_replica(server).set_idle_check(lambda: False)
        run_steady_load(cluster, 0.7)
        assert server not in get_standby_servers(cluster)


def test_standby_servers_sign_as_soon_as_a_certificate_is_overdue():
    cluster, _ = start_cluster_with_fixed_standby_servers()
    cluster.crash_servers(range(14, 18))
    size = cluster.get_context(cluster.find_leader()).log.size
    # One overdue certificate, and three rounds that wait for the slow disks.
    run_steady_load(cluster, CERTIFICATE_WAIT_S + 3 * 0.17)
    assert len(cluster.committed) >= size


def test_failed_standby_server_leaves_the_live_servers():
    cluster, servers = start_cluster_with_fixed_standby_servers()
    cluster.crash_servers(servers[:1])
    run_steady_load(cluster, STANDBY_SILENCE_S + LIVE_TIMEOUT_S + 0.2)
    live_servers = cluster.get_replica(cluster.find_leader()).live_servers
    assert set(cluster.indexes).difference(live_servers) == {servers[0]}


def test_first_candidate_of_each_region_is_never_on_standby():
    _, servers = start_cluster_with_standby_servers(range(1, 7))
    assert servers == [4, 5, 6]
