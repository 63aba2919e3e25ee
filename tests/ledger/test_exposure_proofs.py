"""Which voters an abort exposes: those of its proof, or else those within a budget."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from ruvera.audit.verify import verify_record
from ruvera.election.entries import (
    ClusterAborted,
    ExposureProved,
    Rejection,
    encode_entry,
)
from ruvera.protocol.frames import decode_server_frame
from ruvera.serialization import encode
from tests.support.clusters import ScriptedCluster, start_voters
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger
from tests.support.records import RecordWriter

ELECTION = create_test_election(5, 500)  # Each coordinator's budget is 20 voters.
VOTERS = tuple(range(12))


@pytest.fixture
def ledger():
    return open_ledger(ELECTION)


@pytest.fixture
def proofs(ledger):
    """The proof of a roster of VOTERS, and that of its set, which lacks voter 0."""
    cluster = ScriptedCluster(start_voters(ledger, VOTERS))
    cluster.collect_deals(range(2, 13))
    cluster.certify_set(range(2, 13), range(2, 13))
    cluster_id, roster = cluster.cluster_id, encode(cluster.roster)
    certificate = cluster.confirmations.build_certificate()
    return (
        ExposureProved(cluster_id, VOTERS, roster, b""),
        ExposureProved(cluster_id, VOTERS[1:], roster, encode(certificate)),
    )


def abort_cluster(ledger, cluster_id):
    assert ledger.append_joint_entry(ClusterAborted(cluster_id)).is_accepted


def list_exposed_voters(ledger, voters):
    return [voter for voter in voters if ledger.state.get_exposure_count(voter, 0)]


@pytest.mark.parametrize(
    ("proof_count", "expected_voters"), [(0, ()), (1, VOTERS), (2, VOTERS[1:])]
)
def test_abort_beyond_the_budget_exposes_only_proved_voters(
    ledger, proofs, proof_count, expected_voters
):
    older_id = ledger.open_cluster(range(100, 120))
    cluster_id = ledger.open_cluster(range(30), proofs[0].cluster_id)
    for proof in proofs[:proof_count]:
        assert ledger.append_payload(encode_entry(proof)).is_accepted
    assert ledger.state.is_exposure_covered(cluster_id) == bool(proof_count)
    abort_cluster(ledger, older_id)
    abort_cluster(ledger, cluster_id)
    assert list_exposed_voters(ledger, range(30)) == list(expected_voters)


@pytest.mark.parametrize("abort_order", list(permutations(range(3))))
def test_later_cluster_cannot_use_the_budget_of_a_covered_one(ledger, monkeypatch, abort_order):
    monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", 0)
    cluster = ScriptedCluster(start_voters(ledger, range(100, 110)))
    cluster_id = ledger.open_cluster([], cluster.cluster_id)
    proof = ExposureProved(cluster_id, tuple(range(100, 110)), encode(cluster.roster), b"")
    assert ledger.append_payload(encode_entry(proof)).is_accepted
    cluster_ids = [ledger.open_cluster(range(start, start + 10)) for start in (0, 10, 20)]
    assert list(map(ledger.state.is_exposure_covered, cluster_ids)) == [True, True, False]
    for index in abort_order:
        abort_cluster(ledger, cluster_ids[index])
    assert list_exposed_voters(ledger, range(30)) == list(range(20))


def test_proof_needs_the_clusters_roster_and_certificate(ledger, proofs):
    roster_proof, set_proof = proofs
    other_id = ledger.open_cluster(range(100, 112))
    ledger.open_cluster(VOTERS, roster_proof.cluster_id)
    certificate = decode_server_frame(set_proof.certificate)
    smaller_set = replace(certificate, positions=certificate.positions[1:])
    fewer_signers = replace(certificate, signatures=certificate.signatures[1:])
    for forged in [
        replace(roster_proof, cluster_id=other_id),
        replace(roster_proof, voter_indexes=VOTERS[1:]),
        replace(roster_proof, roster=b""),
        replace(set_proof, voter_indexes=VOTERS[2:]),
        replace(set_proof, voter_indexes=VOTERS[2:], certificate=encode(smaller_set)),
        replace(set_proof, certificate=encode(fewer_signers)),
        replace(set_proof, certificate=encode(replace(certificate, macs=bytes(16)))),
        replace(set_proof, certificate=encode(replace(certificate, permits=bytes(66)))),
    ]:
        verdict = ledger.append_payload(encode_entry(forged))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED


def test_each_kind_of_proof_is_accepted_once_while_the_cluster_is_open(ledger, proofs):
    roster_payload, set_payload = map(encode_entry, proofs)
    assert ledger.append_payload(roster_payload).rejection == Rejection.CLUSTER_NOT_OPEN
    ledger.open_cluster(VOTERS, proofs[0].cluster_id)
    payloads = [roster_payload, roster_payload, set_payload, set_payload, roster_payload]
    verdicts = [ledger.append_payload(payload).is_accepted for payload in payloads]
    assert verdicts == [True, False, True, False, False]


def test_proof_of_a_set_cannot_preempt_that_of_a_surplus_reservation(ledger, proofs):
    roster_payload, set_payload = map(encode_entry, proofs)
    ledger.open_cluster((*VOTERS, 100), proofs[0].cluster_id)
    payloads = [set_payload, roster_payload, set_payload]
    assert [ledger.append_payload(item).is_accepted for item in payloads] == [False, True, True]


def test_record_with_a_proof_verifies(ledger, proofs, tmp_path):
    cluster_id = ledger.open_cluster(VOTERS, proofs[0].cluster_id)
    assert ledger.append_entry(proofs[0]).is_accepted
    abort_cluster(ledger, cluster_id)
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    assert verify_record(tmp_path).result.counts == (0, 0)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_early_cluster_needs_a_proof_unless_a_recovery_may_have_dropped_it(ledger, is_recovered):
    cluster_id = ledger.open_cluster([21])
    if is_recovered:
        assert ledger.append_recovery(range(ledger.manifest.server_count)).is_accepted
        ledger.resume_voting()
    assert ledger.state.is_exposure_covered(cluster_id) == is_recovered
    abort_cluster(ledger, cluster_id)
    assert list_exposed_voters(ledger, [21]) == ([21] if is_recovered else [])


@pytest.mark.parametrize("is_proved", [False, True])
def test_second_exposure_needs_a_proof_within_the_budget(ledger, proofs, monkeypatch, is_proved):
    monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", 0)
    abort_cluster(ledger, ledger.open_cluster([0]))
    cluster_id = ledger.open_cluster(VOTERS, proofs[0].cluster_id)
    if is_proved:
        assert ledger.append_entry(proofs[0]).is_accepted
    assert ledger.state.is_exposure_covered(cluster_id) == is_proved
    abort_cluster(ledger, cluster_id)
    counts = [ledger.state.get_exposure_count(voter, 0) for voter in (0, 1)]
    assert counts == ([2, 1] if is_proved else [1, 0])
