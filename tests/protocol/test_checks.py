"""Each check of a frame rejects a value on either side of the expected one."""

import pytest
from msgspec.structs import replace

from ruvera.election.cluster import MemberSignature
from ruvera.errors import InputError, VerificationError
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.evidence import verify_draft
from ruvera.protocol.join import verify_sealed_ballot
from ruvera.protocol.roster import derive_cluster
from ruvera.protocol.upgrade import MAX_HELLO_BYTES, decode_hello_header, encode_hello_header
from ruvera.serialization import encode
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    assert_frame_refused,
    create_open_ledger,
    create_receipt,
    create_unchecked_roster,
    create_welcome,
    start_exposed_voters,
    start_voters,
)

EXTREME_DIGESTS = [bytes(32), b"\xff" * 32]


@pytest.fixture
def cluster():
    return ScriptedCluster(start_voters(create_open_ledger(), range(12)))


def test_device_verifies_the_header_of_every_other_member(cluster):
    for index in (0, 4, 6, 11):
        members = list(cluster.roster.members)
        header = replace(members[index].header, attempt=1)
        members[index] = replace(members[index], header=header)
        roster = replace(cluster.roster, members=members)
        assert_frame_refused(cluster.members[6], roster, f"join of voter {index}")


def test_roster_has_at_most_fifty_members(cluster):
    headers = [replace(cluster.deals.headers[0], voter_index=index) for index in range(51)]
    assert derive_cluster(cluster.ledger.manifest, bytes(32), headers[:50]).size == 50
    with pytest.raises(VerificationError, match="51 members"):
        derive_cluster(cluster.ledger.manifest, bytes(32), headers)


@pytest.mark.parametrize("digest", EXTREME_DIGESTS)
def test_ballot_must_match_its_header(cluster, digest):
    ledger, join = cluster.ledger, cluster.members[1].join
    header = replace(join.header, ballot_digest=digest)
    with pytest.raises(VerificationError, match="differs from the signed ballot_digest"):
        verify_sealed_ballot(ledger.manifest, ledger.state.election_key, header, join.ballot)


@pytest.mark.parametrize("name", frames.SealedBallot.__struct_fields__)
def test_header_covers_every_field_of_the_ballot(cluster, name):
    ledger, join = cluster.ledger, cluster.members[1].join
    ballot = replace(join.ballot, **{name: getattr(cluster.members[2].join.ballot, name)})
    with pytest.raises(VerificationError, match="differs from the signed ballot_digest"):
        verify_sealed_ballot(ledger.manifest, ledger.state.election_key, join.header, ballot)


def test_deal_signature_covers_the_shares(cluster):
    deal = cluster.members[1].deliver_frame(cluster.roster)
    with pytest.raises(VerificationError, match="deal of position 1: signature is invalid"):
        cluster.deals.add_deal(1, replace(deal, shares=bytes(len(deal.shares))))
    cluster.deals.add_deal(1, deal)


@pytest.mark.parametrize("cluster_id", EXTREME_DIGESTS)
def test_request_for_another_cluster_is_refused(cluster, cluster_id):
    cluster.collect_deals([1])
    assert_frame_refused(cluster.members[1], frames.DissolveRequest(cluster_id), "has not dealt in")


def test_deal_and_proposal_have_exactly_one_share_for_each_member(cluster):
    deal = cluster.members[1].deliver_frame(cluster.roster)
    for shares in (deal.shares[:-1], deal.shares + b"\0"):
        with pytest.raises(VerificationError, match="one share for each member"):
            cluster.deals.add_deal(1, replace(deal, shares=shares))
    cluster.collect_deals()
    proposal = cluster.build_proposal(cluster.members, 1)
    assert_frame_refused(
        cluster.members[1], replace(proposal, shares=proposal.shares + b"\0"), "bytes"
    )


def test_smaller_second_set_is_refused_like_a_larger_one(cluster):
    cluster.collect_deals()
    cluster.certify_set(range(1, 12), receivers=[1])
    for positions in (range(1, 11), range(1, 13)):
        assert_frame_refused(cluster.members[1], cluster.build_proposal(positions, 1), "second set")


def test_certificate_and_completion_hold_exactly_a_threshold(cluster):
    cluster.assemble_subtotal()
    signatures = [MemberSignature(*item) for item in cluster.confirmations.signatures.items()]
    certificate = replace(cluster.certificate, signatures=signatures[:9])
    assert_frame_refused(cluster.members[1], certificate, "9 signatures")
    ledger, data = cluster.ledger, encode(cluster.draft)
    draft = verify_draft(ledger.manifest, ledger.state.election_key, data, cluster.electorate)
    for count in (7, 9):
        completion = replace(cluster.completion, confirmations=signatures[:count])
        with pytest.raises(VerificationError, match=f"{count} signatures"):
            draft.verify_completion(encode(completion))


def test_device_refuses_a_roster_with_an_exposed_voter():
    voters = start_exposed_voters(create_open_ledger(), [0] * 11 + [2])
    assert_frame_refused(voters[0], create_unchecked_roster(voters), "exposed voter")


def test_clustermates_receipts_are_refused(cluster):
    cluster.ledger.count_ballots(range(12))
    for voter_index in (0, 2):
        counted = frames.Counted(create_receipt(cluster.ledger, voter_index))
        assert_frame_refused(cluster.members[2], counted, f"for voter {voter_index}")


def test_end_of_the_grace_closes_an_idle_ballot_but_ends_no_seat(cluster):
    cluster.collect_deals([1])
    ledger, device = cluster.ledger, cluster.members[1].load_device()
    ledger.end_grace()
    welcome = encode(create_welcome(ledger, grace_entry=ledger.prove_entry(len(ledger.log) - 1)))
    assert device.handle_frame(welcome).result is None
    device.open()
    assert device.handle_frame(welcome).result is None
    device.gateway_name = "a second server"
    assert device.handle_frame(welcome).result.reason == "closed"


def test_voter_who_may_be_late_joins_only_after_a_welcome():
    voter = LocalVoter(create_open_ledger(), 0)
    voter.wall_time_s = voter.ledger.manifest.closes_at_s
    cold_device, open_device = voter.load_device(), voter.load_device()
    open_device.handle_frame(encode(create_welcome(voter.ledger)))
    for device in (cold_device, open_device):
        device.cast(0)
    assert (cold_device.can_build_hello, open_device.can_build_hello) == (False, True)


def test_cast_without_the_election_key_resumes_after_a_restart():
    voter = LocalVoter(ledger := create_open_ledger(), 0)
    device = Device(ledger.manifest, None, ledger.election.credentials[0], None, ledger.rng)
    voter.apply_step(device.cast(1))
    voter.cast_ballot(None)
    assert voter.join.header.attempt == 0


def test_device_clock_confirms_only_that_voting_is_not_open(cluster):
    voter = cluster.members[1]
    voter.wall_time_s -= 1
    voter.deliver_frame(frames.Refused(frames.RefusalReason.WRONG_CODE))
    assert voter.result is None
    voter.deliver_frame(frames.Refused(frames.RefusalReason.NOT_OPEN))
    assert voter.result.reason == "not_open"


def test_state_of_a_lower_voter_index_is_an_input_error(cluster):
    cluster.members[2].state = cluster.members[1].state
    with pytest.raises(InputError, match="another election or voter"):
        cluster.members[2].load_device()


def test_upgrade_request_holds_bounded_strict_base64():
    frame = bytes(MAX_HELLO_BYTES)
    assert decode_hello_header(encode_hello_header(frame)) == frame
    for value in ("AA AA", encode_hello_header(frame + b"\0")):
        with pytest.raises(VerificationError):
            decode_hello_header(value)
