"""A server's further rosters for seated joins do not disturb their cluster."""

from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol import frames
from ruvera.protocol.roster import build_roster, derive_cluster
from ruvera.serialization import encode
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import list_roster_sizes, record_frames, record_messages
from tests.support.clusters import sign_reserve


def test_one_server_gets_at_most_one_decline_from_a_device(election):
    starts = record_messages(election, StartCluster)
    election.add_devices(12, rtt_ms=70)
    requests = record_frames(election, frames.DeclineRequest)
    deals = record_frames(election, frames.Deal)
    election.world.run_until(lambda: len(deals) == 12, 30, poll_interval_s=0.001)
    tickets = starts[0][2].tickets
    headers, host = [ticket.join.header for ticket in tickets], election.world.hosts[0]
    join_ids = tuple(ticket.join_id for ticket in tickets)
    for _ in range(5):
        context, nonce = host.program.context, election.rng.randbytes(32)
        roster = build_roster(
            context.electorate, nonce, headers, sign_reserve(election.configuration, headers)
        )
        cluster_id = derive_cluster(election.manifest, roster.nonce, headers).cluster_id
        host.runtime.broadcast(range(5), ForwardRequest(cluster_id, join_ids, encode(roster), True))
    election.world.run_for(1)
    assert len(requests) == 12
    wait_for_receipts(election, election.devices, timeout_s=5)
    assert list_roster_sizes(election) == [12]
