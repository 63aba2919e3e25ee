"""A device signs a second roster's Dissolve only if it can never release in that cluster."""

from msgspec.structs import replace

from ruvera.election.cluster import compute_dissolve_digest, verify_member_signatures
from ruvera.protocol.frames import DeclineRequest
from tests.support.clusters import (
    ScriptedCluster,
    assert_frame_refused,
    create_open_ledger,
    start_voters,
)


def test_device_declines_only_another_roster_than_that_of_its_seat():
    voters = start_voters(create_open_ledger(), range(12))
    first, second = ScriptedCluster(voters), ScriptedCluster(voters, seed=1)
    voter, keys = second.members[1], second.deals.cluster.keys
    assert_frame_refused(voter, DeclineRequest(keys), "without a seat in another")
    first.collect_deals()
    assert_frame_refused(
        voter, DeclineRequest(first.deals.cluster.keys), "without a seat in another"
    )
    foreign_keys = replace(keys, signing_keys=keys.signing_keys[1:])
    assert_frame_refused(voter, DeclineRequest(foreign_keys), "does not contain")
    reply = voter.deliver_frame(DeclineRequest(keys))
    verify_member_signatures(keys, compute_dissolve_digest(second.cluster_id), [reply.signature], 1)
    assert_frame_refused(voter, second.roster, "second roster")
