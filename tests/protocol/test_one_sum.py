"""A coordinator and accomplices try to obtain two sums of one cluster."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature, pack_signatures
from ruvera.node.evidence.permits import sign_release_permit
from ruvera.serialization import encode
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters

ACCOMPLICES = (1, 2, 3, 4)
VICTIM = 12
COORDINATOR = 0


def request_permits(cluster, servers):
    """Return the permits of `servers`, by the rule of an honest holder."""
    ledger, signatures = cluster.ledger, []
    for server in servers:
        identity = ledger.election.identities[server]
        context = SimpleNamespace(manifest=ledger.manifest, state=ledger.state, identity=identity)
        if permit := sign_release_permit(context, cluster.cluster_id, encode(cluster.draft)):
            signatures.append(ServerSignature(server, permit))
    return pack_signatures(signatures)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K759: permits are not unique")
def test_four_accomplices_and_a_coordinator_obtain_only_one_sum():
    cluster = ScriptedCluster(start_voters(create_open_ledger(5), range(12)))
    cluster.ledger.open_cluster(range(12), cluster.cluster_id)
    cluster.collect_deals()
    dealt_states = {position: cluster.members[position].state for position in ACCOMPLICES}
    summed_sets = []
    for positions, honest_members, holder in [
        (range(1, VICTIM + 1), (5, 6, 7, 8), 1),
        (range(1, VICTIM), (9, 10, 11, 12), 2),
    ]:
        for position, state in dealt_states.items():
            cluster.members[position].state = state
        cluster.certify_set(positions, (*ACCOMPLICES, *honest_members))
        permits = request_permits(cluster, (COORDINATOR, holder))
        cluster.certificate = replace(cluster.certificate, permits=permits)
        cluster.collect_releases((*ACCOMPLICES, *honest_members))
        summed_sets.append(cluster.subtotal.voter_indexes)
    assert len(summed_sets) == 1, summed_sets
