"""Clients refuse a coordinator that misbehaves, even though it holds every server's key."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.channel import ExchangeKey
from ruvera.crypto.group import BASE
from ruvera.crypto.signing import SigningKey
from ruvera.election.entries import ElectionClosed, Rejection
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.evidence import verify_draft
from ruvera.protocol.join import sign_header
from ruvera.protocol.sizes import compute_share_size
from ruvera.serialization import encode
from tests.support.clusters import (
    ScriptedCluster,
    create_open_ledger,
    create_receipt,
    create_unchecked_roster,
    start_voters,
)

SERVER_KEY = SigningKey(b"s" * 32)


@pytest.fixture
def voters(connect_voters):
    return connect_voters(range(12))


@pytest.fixture
def cluster(voters):
    """A cluster of 12 that has dealt. Its threshold and its dissolve quorum are both 8."""
    scripted_cluster = ScriptedCluster(voters)
    scripted_cluster.collect_deals()
    return scripted_cluster


def assert_refused(voters, frame, reason):
    for voter in voters:
        with pytest.raises(VerificationError, match=reason):
            voter.deliver_frame(frame)


def replace_last_member(roster, member):
    return replace(roster, members=(*roster.members[:-1], member))


def test_second_set_for_one_cluster_is_refused(cluster):
    cluster.certify_set(range(1, 13))
    for position, voter in cluster.members.items():
        assert_refused([voter], cluster.build_proposal(range(1, 12), position), "second set")


def test_sets_proposed_to_disjoint_groups_yield_one_certificate(cluster, voters):
    cluster.certify_set(range(1, 13), receivers=range(1, 11))
    first = cluster.certificate
    cluster.certify_set(range(2, 13), receivers=range(11, 13))
    second, others = cluster.certificate, voters[10:]
    assert_refused(others, second, "2 signatures")
    assert_refused(others, replace(second, signatures=second.signatures * 5), "duplicate")
    mixed_signatures = first.signatures[:8] + second.signatures
    assert_refused(others, replace(second, signatures=mixed_signatures), "signature is invalid")
    assert_refused(others, first, "second set")


def test_one_join_in_two_rosters_is_refused(cluster, voters):
    assert_refused(voters[:11], ScriptedCluster(voters[:11]).roster, "second roster")
    assert_refused(voters, ScriptedCluster(voters, seed=1).roster, "second roster")
    # A second deal under the same single-use keys would reuse an AES-GCM nonce.
    assert cluster.broadcast_frame(cluster.roster) == cluster.deals.deals


def test_reloaded_page_deals_only_for_the_join_that_replaced_its_first(create_typescript_voter):
    ledger = create_open_ledger()
    voters = start_voters(ledger, range(12), create_typescript_voter)
    first_roster = ScriptedCluster(voters).roster
    for voter in voters:
        voter.replace_join_after_reload()
    assert_refused(voters, first_roster, "does not contain")
    cluster = ScriptedCluster(voters)
    cluster.collect_deals()
    cluster.assemble_subtotal()
    assert cluster.subtotal.voter_indexes == tuple(range(12))


def test_certificate_without_permits_is_refused_even_after_a_release(cluster, voters):
    cluster.certify_set(range(1, 13))
    certificate = replace(cluster.certificate, permits=b"")
    release = voters[0].deliver_frame(cluster.certificate)
    assert voters[0].deliver_frame(cluster.certificate) == release
    assert_refused(voters, certificate, "signature")


def test_retry_with_one_member_removed_is_refused(cluster, voters):
    cluster.assemble_subtotal()
    cluster.abort_cluster()
    check_retry_is_refused(cluster, voters[:11])


def test_retry_with_one_member_added_is_refused(cluster, voters, connect_voters):
    cluster.assemble_subtotal()
    cluster.abort_cluster()
    check_retry_is_refused(cluster, voters, connect_voters([12]))


def test_forged_dissolve_does_not_permit_a_retry(cluster, voters):
    cluster.certify_set(range(1, 13))
    cluster.collect_releases(receivers=range(1, 9))
    proof = cluster.collect_dissolves()
    assert [signature.position for signature in proof.signatures] == [9, 10, 11, 12]
    cluster.abort_cluster(replace(proof, signatures=proof.signatures * 2))
    check_retry_is_refused(cluster, voters[:11])


def check_retry_is_refused(cluster, exposed_voters, new_voters=()):
    roster = create_unchecked_roster([*exposed_voters, *new_voters])
    assert {voter.deliver_frame(roster) for voter in exposed_voters} == {None}
    assert_refused(new_voters, roster, "exposed voter")
    draft = replace(cluster.draft, headers=[member.header for member in roster.members])
    state, electorate = cluster.ledger.state, cluster.electorate
    with pytest.raises(VerificationError, match="exposed voter"):
        verify_draft(state.manifest, state.election_key, encode(draft), electorate)


def test_subtotal_that_falsely_omits_a_voter_leaves_the_voter_exposed(cluster, voters):
    cluster.certify_set(range(1, 13), receivers=range(1, 9))
    ledger = cluster.ledger
    ledger.open_cluster(range(12), cluster.cluster_id)
    ledger.append_entry(ledger.create_subtotal_entry(cluster.cluster_id, range(10)))
    forged_certificate = replace(cluster.extract_certificate(), positions=tuple(range(1, 11)))
    assert_refused(voters[10:], cluster.build_exclusion(forged_certificate), "signature")
    voters[10].deliver_frame(cluster.build_exclusion())
    voters[11].deliver_frame(cluster.build_exclusion(cluster.extract_certificate()))
    assert all(voter.join.header.exposure_count for voter in voters[10:])


def test_dissolved_member_never_releases(cluster):
    cluster.certify_set(range(1, 13))
    cluster.collect_dissolves()
    replies = cluster.broadcast_frame(cluster.certificate)
    assert {type(reply) for reply in replies.values()} == {frames.Dissolve}


@pytest.mark.parametrize(
    ("positions", "reason"),
    [(range(1, 10), "9 members"), ([1] * 10, "ascending"), ([1, *range(1, 13)], "ascending")],
)
def test_small_or_weighted_set_is_refused(cluster, voters, positions, reason):
    assert_refused(voters[:1], cluster.build_proposal(positions, 1), reason)


def test_invented_member_is_refused(voters):
    roster = ScriptedCluster(voters).roster
    member = roster.members[-1]
    header = sign_header(voters[0].ledger.manifest, member.header, SERVER_KEY)
    invented_member = replace(member, header=header, voter_key=SERVER_KEY.public_key)
    assert_refused(voters[:11], replace_last_member(roster, invented_member), "roll|Merkle")
    roster = ScriptedCluster(voters).roster  # A client replaces its join after a refusal.
    assert_refused(voters[:11], replace_last_member(roster, roster.members[0]), "twice")
    roster = ScriptedCluster(voters).roster
    assert_refused(voters, replace(roster, members=(invented_member, *roster.members)), "twice")


@pytest.mark.parametrize("voter_index", [12, 59, 60, 64 + 11, 2**31 - 1])
def test_member_outside_the_multiproof_is_refused(voters, voter_index):
    roster = ScriptedCluster(voters).roster
    header = replace(roster.members[-1].header, voter_index=voter_index)
    header = sign_header(voters[0].ledger.manifest, header, SERVER_KEY)
    members = (*roster.members, frames.RosterMember(header, SERVER_KEY.public_key))
    assert_refused(voters[:1], replace(roster, members=members), "not on the roll")


@pytest.mark.parametrize(
    "change",
    [
        {"exchange_key": ExchangeKey(SERVER_KEY.seed).public_key},
        {"signing_key": SERVER_KEY.public_key},
    ],
    ids=",".join,
)
def test_swapped_key_is_refused(cluster, voters, change):
    cluster.abort_cluster(cluster.collect_dissolves())
    roster = ScriptedCluster(voters).roster
    member = replace(roster.members[-1], header=replace(roster.members[-1].header, **change))
    assert_refused(voters[:11], replace_last_member(roster, member), "join of voter 11")
    assert_refused(voters[11:], replace_last_member(roster, member), "does not contain")


def test_cleared_exposure_flag_is_refused(cluster, voters, connect_voters):
    cluster.abort_cluster()
    new_voters = connect_voters(range(12, 23))
    roster = create_unchecked_roster([*new_voters, voters[11]])
    member = roster.members[-1]
    member = replace(member, header=replace(member.header, exposure_count=0))
    assert_refused(new_voters, replace_last_member(roster, member), "join of voter 11")
    assert voters[11].deliver_frame(replace_last_member(roster, member)) is None


def test_set_padded_with_members_who_never_dealt_gets_no_confirmation(voters):
    cluster = ScriptedCluster(voters)
    cluster.collect_deals(receivers=[1])
    proposal = cluster.build_proposal([1], receiver=1)
    padded = replace(proposal, positions=tuple(range(1, 11)), shares=proposal.shares * 10)
    assert voters[0].deliver_frame(padded) == frames.Complaint(cluster.cluster_id)


def test_corrupted_share_provokes_only_a_complaint(cluster):
    share_size = compute_share_size(cluster.ledger.manifest)
    for position, voter in cluster.members.items():
        proposal = cluster.build_proposal(cluster.members, position)
        corrupted = replace(proposal, shares=bytes(share_size) + proposal.shares[share_size:])
        assert voter.deliver_frame(corrupted) == frames.Complaint(cluster.cluster_id)


def test_wrong_commitments_provoke_only_a_complaint(cluster, voters):
    proposal = replace(cluster.build_proposal(cluster.members, 1), commitments=BASE.encode() * 8)
    assert voters[0].deliver_frame(proposal) == frames.Complaint(cluster.cluster_id)


def test_early_close_is_refused(cluster, voters):
    assert_refused(voters, frames.Refused(frames.RefusalReason.CLOSED), "unproven refusal")
    cluster.ledger.count_ballots(range(20, 30))
    closing = ElectionClosed(root=cluster.ledger.state.compute_closing_root())
    assert not cluster.ledger.append_joint_entry(closing, server_indexes=[0]).is_accepted
    assert_refused(voters, cluster.build_exclusion(), "was rejected")
    assert cluster.ledger.append_decryption_share(0).rejection == Rejection.WRONG_PHASE


def test_voters_get_receipts_after_refusing_a_frame(cluster, voters):
    assert_refused(voters, ScriptedCluster(voters, seed=1).roster, "second roster")
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    for voter in voters:
        voter.deliver_frame(frames.Counted(create_receipt(cluster.ledger, voter.voter_index)))
        assert voter.result.reason == "saved"
