"""The first leader does not depend on the order in which the servers start."""

import pytest

from ruvera.consensus.messages import VoteRequest
from tests.support.replicas import ReplicaCluster


def start_servers_in_random_order(cluster):
    for index in cluster.world.rng.sample(cluster.indexes, len(cluster.indexes)):
        cluster.start_servers([index])
        cluster.world.run_for(cluster.world.rng.uniform(0, 0.5))


@pytest.mark.parametrize("seed", range(8))
def test_first_server_of_the_second_region_leads_first(seed):
    cluster = ReplicaCluster(25, seed)
    start_servers_in_random_order(cluster)
    cluster.wait_until_live(timeout_s=5)
    regions = [server.region for server in cluster.manifest.servers]
    assert cluster.find_leader() == regions.index(1)


def test_first_server_that_cannot_win_only_delays_the_first_election():
    cluster = ReplicaCluster(25)
    first_server = [server.region for server in cluster.manifest.servers].index(1)
    cluster.world.message_filters.append(
        lambda sender, _, item: sender != first_server or not isinstance(item, VoteRequest)
    )
    start_servers_in_random_order(cluster)
    cluster.wait_until_live(timeout_s=15)
    assert cluster.find_leader() != first_server


@pytest.mark.parametrize("seed", range(8))
def test_second_region_leads_first_although_its_first_server_is_down(seed):
    cluster = ReplicaCluster(25, seed)
    regions = [server.region for server in cluster.manifest.servers]
    indexes = [index for index in cluster.indexes if index != regions.index(1)]
    for index in cluster.world.rng.sample(indexes, len(indexes)):
        cluster.start_servers([index])
        cluster.world.run_for(cluster.world.rng.uniform(0, 0.5))
    cluster.world.run_until(lambda: cluster.find_leader() is not None, 20)
    assert regions[cluster.find_leader()] == 1
