"""A partly sent roster outlasts the crash of all servers, however many others were stored."""

import pytest

from ruvera.node.coordinator.messages import RosterCopy, RosterRequest, StandbyRoster
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.collectors import DealCollector
from ruvera.serialization import encode
from tests.simulation.observers import record_messages
from tests.simulation.outages import end_outage, start_outage
from tests.simulation.test_unavoidable_losses import add_waiting_voters, expect_loss


@pytest.mark.parametrize(
    "sender_count",
    [2, pytest.param(1, marks=expect_loss("K4: one sender's writes are limited to 32 a second"))],
)
def test_rosters_of_a_surge_outlast_the_crash_of_all_servers(election, sender_count):
    tickets, cluster_ids = add_waiting_voters(election, 10), set()
    joins, hosts = [ticket.join for ticket in tickets], election.world.hosts
    for index in range(140):
        start = StartCluster(election.rng.randbytes(32), tickets, is_last=False)
        cluster_id = DealCollector(election.manifest, start.nonce, joins).cluster.cluster_id
        hosts[index % sender_count].runtime.send(4, StandbyRoster(cluster_id, encode(start), None))
        cluster_ids.add(cluster_id)
    election.world.run_for(1)
    start_outage(election, "power_loss")
    end_outage(election)
    election.wait_until_open()
    copies = record_messages(election, RosterCopy)
    for cluster_id in sorted(cluster_ids):
        hosts[0].runtime.send(4, RosterRequest(cluster_id))
    election.world.run_for(2)
    assert len(cluster_ids & {message.cluster_id for _, _, message in copies}) == 140
