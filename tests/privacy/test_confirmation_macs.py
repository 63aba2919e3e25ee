"""A coordinator cannot use MACs to claim a confirmation that a member did not give."""

import pytest
from msgspec.structs import replace

from ruvera.election.cluster import MemberSignature
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.confirmation_macs import MAC_SIZE, authenticate_signers, get_mac
from ruvera.protocol.evidence import verify_draft
from ruvera.protocol.join import sign_header
from ruvera.serialization import encode
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.scenarios import assert_counted
from tests.support.clusters import ScriptedCluster, attach_permits
from tests.support.elections import ELECTION_ID

ALL_POSITIONS = tuple(range(1, 13))
SIGNERS = range(1, 11)
RECEIVER = 12


@pytest.fixture
def cluster(connect_voters):
    """A cluster of 12 that has dealt. Its threshold is 8, and a certificate has 10 signers."""
    scripted_cluster = ScriptedCluster(connect_voters(range(12)))
    scripted_cluster.collect_deals()
    return scripted_cluster


def get_sent_mac(cluster, sender, receiver):
    traffic = cluster.members[sender].traffic
    confirm = [frame for frame in traffic if isinstance(frame, frames.Confirm)][-1]
    return get_mac(confirm.macs, receiver - 1)


def forge_certificate(cluster, macs, signers=SIGNERS, positions=ALL_POSITIONS):
    """Return a certificate whose signatures are all invalid."""
    signatures = tuple(MemberSignature(signer, bytes(64)) for signer in signers)
    certificate = frames.Certificate(cluster.cluster_id, positions, signatures, b"".join(macs))
    return attach_permits(cluster.ledger, certificate)


def assert_refused(cluster, frame, reason="signature is invalid"):
    with pytest.raises(VerificationError, match=reason):
        cluster.members[RECEIVER].deliver_frame(frame)


def test_every_signer_needs_a_valid_mac_or_a_valid_signature(cluster):
    cluster.certify_set(ALL_POSITIONS)
    macs = [get_sent_mac(cluster, sender, RECEIVER) for sender in SIGNERS]
    for last_mac in (b"", macs[-1][:8], bytes(MAC_SIZE), macs[0]):
        assert_refused(cluster, forge_certificate(cluster, [*macs[:-1], last_mac]))
    forged = forge_certificate(cluster, [*macs[:-1], bytes(MAC_SIZE)])
    signatures = (*forged.signatures[:-1], cluster.certificate.signatures[-1])
    for certificate in (replace(forged, signatures=signatures), cluster.certificate):
        assert isinstance(cluster.members[RECEIVER].deliver_frame(certificate), frames.Release)


def test_reflected_or_redirected_macs_are_refused(cluster):
    cluster.certify_set(ALL_POSITIONS)
    reflected = [get_sent_mac(cluster, RECEIVER, sender) for sender in SIGNERS]
    assert_refused(cluster, forge_certificate(cluster, reflected))
    redirected = [get_sent_mac(cluster, sender, 11) for sender in SIGNERS]
    assert_refused(cluster, forge_certificate(cluster, redirected))


def test_macs_of_another_set_are_refused(cluster):
    other_positions = (*SIGNERS, RECEIVER)
    cluster.certify_set(other_positions, receivers=SIGNERS)
    cluster.certify_set(ALL_POSITIONS, receivers=[RECEIVER])
    macs = [get_sent_mac(cluster, sender, RECEIVER) for sender in SIGNERS]
    assert_refused(cluster, forge_certificate(cluster, macs))
    other_certificate = forge_certificate(cluster, macs, positions=other_positions)
    assert_refused(cluster, other_certificate, "second set")


@pytest.mark.parametrize(
    ("last_signers", "reason"),
    [([], "9 signatures"), ([12], "duplicate"), ([0], "not in the roster"), ([13], "not in the")],
)
def test_valid_macs_of_too_few_members_are_refused(cluster, last_signers, reason):
    senders = range(4, 13)
    cluster.certify_set(ALL_POSITIONS, receivers=senders)
    macs = [get_sent_mac(cluster, sender, RECEIVER) for sender in (*senders, 12)]
    assert_refused(cluster, forge_certificate(cluster, macs, [*senders, *last_signers]), reason)


def test_mac_does_not_count_for_a_member_with_a_copied_exchange_key(connect_voters):
    voters = connect_voters(range(12))
    ledger, hello = voters[7].ledger, voters[7].traffic[-1]
    header = replace(hello.join.header, exchange_key=voters[6].join.header.exchange_key)
    voter_key = ledger.election.credentials[7].derive_signing_key(ELECTION_ID)
    join = replace(hello.join, header=sign_header(ledger.manifest, header, voter_key))
    voters[7].traffic.append(replace(hello, join=join))
    cluster = ScriptedCluster(voters)
    positions = tuple(position for position in ALL_POSITIONS if position != 8)
    cluster.collect_deals(positions)
    cluster.certify_set(positions, receivers=positions)
    macs = [get_sent_mac(cluster, sender, RECEIVER) for sender in (*range(1, 8), 7, 9, 10)]
    assert_refused(cluster, forge_certificate(cluster, macs, positions=positions))


def test_successor_finishes_after_a_release_on_macs_with_forged_signatures(cluster):
    cluster.certify_set(ALL_POSITIONS)
    for receiver, voter in cluster.members.items():
        macs = [get_sent_mac(cluster, sender, receiver) for sender in SIGNERS]
        forged = forge_certificate(cluster, macs)
        assert isinstance(voter.deliver_frame(forged), frames.Release)
    assert not cluster.collect_dissolves().signatures
    answers = cluster.broadcast_frame(frames.Poll(cluster.cluster_id), SIGNERS)
    signatures = tuple(MemberSignature(signer, answers[signer].confirmation) for signer in SIGNERS)
    assert signatures == cluster.certificate.signatures
    cluster.collect_releases()
    ledger = cluster.ledger
    key = ledger.state.election_key
    draft = verify_draft(ledger.manifest, key, encode(cluster.draft), cluster.electorate)
    assert draft.verify_completion(encode(cluster.completion)) == cluster.subtotal
    with pytest.raises(VerificationError, match="signature is invalid"):
        draft.verify_completion(
            encode(replace(cluster.completion, confirmations=forged.signatures[:8]))
        )


def test_forged_certificate_for_a_set_without_the_voter_leaves_the_voter_exposed(cluster):
    cluster.certify_set(ALL_POSITIONS, receivers=SIGNERS)
    ledger = cluster.ledger
    ledger.open_cluster(range(12), cluster.cluster_id)
    ledger.append_entry(ledger.create_subtotal_entry(cluster.cluster_id, range(11)))
    macs = [get_sent_mac(cluster, sender, RECEIVER) for sender in SIGNERS]
    forged = forge_certificate(cluster, macs, positions=ALL_POSITIONS[:-1])
    assert_refused(cluster, forged)
    excerpt = replace(forged, signatures=forged.signatures[:8])
    assert_refused(cluster, cluster.build_exclusion(excerpt))
    cluster.members[RECEIVER].deliver_frame(cluster.build_exclusion())
    assert cluster.members[RECEIVER].join.header.exposure_count


def test_real_coordinator_gives_each_member_a_valid_mac_of_every_signer(monkeypatch):
    unauthenticated_counts = []

    def count_unauthenticated(seat, certificate):
        positions = authenticate_signers(seat, certificate)
        unauthenticated_counts.append(len(certificate.signatures) - len(positions))
        return positions

    monkeypatch.setattr("ruvera.protocol.member.authenticate_signers", count_unauthenticated)
    with SimulatedElection(0, 3) as election:
        election.wait_until_open()
        devices = election.add_devices(20)
        assert_counted(election, devices, 60)
    assert set(unauthenticated_counts) == {0}
