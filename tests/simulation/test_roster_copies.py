"""A successor keeps only a roster that the cluster's members would accept."""

import pytest
from msgspec.structs import replace

from ruvera.node.coordinator.messages import RosterCopy, RosterRequest
from ruvera.protocol.frames import Roster
from ruvera.protocol.roster import build_roster, derive_cluster
from ruvera.serialization import Decoder, encode
from tests.simulation.harness.scenarios import add_waiting_voters
from tests.support.clusters import sign_reserve


@pytest.mark.parametrize("fault", ["empty", "forged"])
def test_copy_with_an_invalid_reserve_proof_does_not_displace_the_roster(election, fault):
    headers = [ticket.join.header for ticket in add_waiting_voters(election, 12)]
    hosts, nonce = election.world.hosts, bytes(32)
    context, cache = hosts[0].program.context, hosts[0].program.coordinator._rosters
    roster = build_roster(
        context.electorate, nonce, headers, sign_reserve(election.configuration, headers)
    )
    cluster_id = derive_cluster(election.manifest, nonce, headers).cluster_id
    invalid_proof = b"" if fault == "empty" else roster.reserve_proof[:-64] + bytes(64)
    copies = []

    def record_copy(sender, _receiver, message):
        if sender == 0 and isinstance(message, RosterCopy):
            copies.append(Decoder(Roster, "roster").decode(message.frame))
        return True

    election.world.message_filters.append(record_copy)
    assert not cache.has_join(cluster_id, headers[0].voter_index)
    for server, item in enumerate([replace(roster, reserve_proof=invalid_proof), roster], 1):
        hosts[server].runtime.send(0, RosterCopy(cluster_id, encode(item)))
        election.world.run_for(0.5)
    hosts[3].runtime.send(0, RosterRequest(cluster_id))
    election.world.run_for(0.5)
    assert copies[-1:] == [roster]
