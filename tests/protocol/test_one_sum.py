"""A coordinator and accomplices try to obtain two sums of one cluster."""

from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature, pack_signatures
from ruvera.election.cluster import verify_dissolve_proof
from ruvera.election.limits import (
    MAX_CLUSTER_SIZE,
    MIN_SET_SIZE,
    compute_confirmation_quorum,
    compute_threshold,
)
from ruvera.errors import VerificationError
from ruvera.node.evidence.permits import sign_release_permit
from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.support.clusters import (
    ScriptedCluster,
    create_open_ledger,
    create_unchecked_roster,
    start_voters,
)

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


def create_dealt_cluster():
    """Return a cluster of 12. Its threshold and its dissolve quorum are both 8."""
    cluster = ScriptedCluster(start_voters(create_open_ledger(5), range(12)))
    cluster.collect_deals()
    return cluster


@pytest.mark.parametrize(
    ("accomplice_count", "last_confirmer", "expected_sum_count"),
    [(4, 8, 0), (4, 9, 0), (4, 10, 1), (4, 6, 1), (7, 9, 1), (7, 10, 1)],
)
def test_accomplices_and_a_coordinator_obtain_at_most_one_sum(
    accomplice_count, last_confirmer, expected_sum_count
):
    """Honest members up to `last_confirmer` get the set without the victim, the others the full."""
    cluster, accomplices = create_dealt_cluster(), range(1, accomplice_count + 1)
    cluster.ledger.open_cluster(range(12), cluster.cluster_id)
    dealt_states = {position: cluster.members[position].state for position in accomplices}
    summed_sets = []
    for positions, honest_members, holder in [
        (range(1, VICTIM + 1), range(last_confirmer + 1, VICTIM + 1), 1),
        (range(1, VICTIM), range(accomplice_count + 1, last_confirmer + 1), 2),
    ]:
        for position, state in dealt_states.items():
            cluster.members[position].state = state
        cluster.certify_set(positions, (*accomplices, *honest_members))
        permits = request_permits(cluster, (COORDINATOR, holder))
        cluster.certificate = replace(cluster.certificate, permits=permits)
        with suppress(VerificationError):
            cluster.collect_releases((*accomplices, *honest_members))
            summed_sets.append(cluster.subtotal.voter_indexes)
    assert len(summed_sets) == expected_sum_count, summed_sets


@pytest.mark.parametrize("member_count", range(MIN_SET_SIZE, MAX_CLUSTER_SIZE + 1))
def test_two_certificates_share_a_threshold_of_members(member_count):
    overlap_count = 2 * compute_confirmation_quorum(member_count) - member_count
    assert overlap_count >= compute_threshold(member_count)


def test_members_who_released_stay_out_of_the_retry_of_a_dissolved_cluster():
    cluster, accomplices = create_dealt_cluster(), range(1, 5)
    cluster.certify_set(cluster.members)
    confirmed_states = {position: cluster.members[position].state for position in accomplices}
    cluster.collect_releases(range(1, 9))
    for position, state in confirmed_states.items():
        cluster.members[position].state = state
    proof = cluster.collect_dissolves()
    verify_dissolve_proof(cluster.ledger.manifest, cluster.cluster_id, proof)
    cluster.abort_cluster(proof)
    voters = list(cluster.members.values())
    assert [voter.join.header.exposure_count for voter in voters] == [0] * 4 + [1] * 4 + [0] * 4
    roster = create_unchecked_roster(voters[: VICTIM - 1])
    assert not any(isinstance(voter.deliver_frame(roster), frames.Deal) for voter in voters[4:8])


def test_member_neither_confirms_nor_releases_for_a_set_without_it():
    cluster = create_dealt_cluster()
    with pytest.raises(VerificationError, match="omits position 12"):
        cluster.certify_set(range(1, VICTIM), [VICTIM])
    cluster.certify_set(range(1, VICTIM))
    assert cluster.members[VICTIM].deliver_frame(cluster.certificate) is None


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K759: a dissolved cluster's sum is released"
)
def test_no_honest_ballot_is_in_the_sums_of_a_dissolved_cluster_and_of_its_retry():
    cluster, accomplices = create_dealt_cluster(), range(1, 5)
    cluster.certify_set(cluster.members)
    confirmed_states = {position: cluster.members[position].state for position in accomplices}
    cluster.collect_releases(range(1, 9))
    for position, state in confirmed_states.items():
        cluster.members[position].state = state
    cluster.abort_cluster(cluster.collect_dissolves())
    honest_voters = [cluster.members[position] for position in range(9, VICTIM + 1)]
    if unexposed := [voter for voter in honest_voters if not voter.join.header.exposure_count]:
        retry = ScriptedCluster([*unexposed, *start_voters(cluster.ledger, range(12, 21))], 1)
        retry.assemble_subtotal()
        if shared := set(cluster.subtotal.voter_indexes) & set(retry.subtotal.voter_indexes):
            pytest.fail(f"voters {sorted(shared)} are in two peer sums")
