"""The ledger's rules for reservations, subtotals and aborts."""

import pytest
from msgspec.structs import astuple, replace

from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    Rejection,
    TermStarted,
    encode_entry,
)
from ruvera.election.limits import compute_dissolve_quorum
from ruvera.ledger.rules import judge_entry
from tests.support.deposit_ledgers import count_in_last_set
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, add_statements, open_ledger

OPENS_AT_S = 1_000_000
ELECTION = create_test_election(5, 60, opens_at_s=OPENS_AT_S, closes_at_s=OPENS_AT_S + 86_400)
CLUSTER_ID = bytes(range(32))


@pytest.fixture
def ledger():
    return open_ledger(ELECTION)


def commit_subtotal(ledger, cluster_id, voters):
    return ledger.append_entry(ledger.create_subtotal_entry(cluster_id, voters))


def abort_cluster(ledger, cluster_id, proof=None):
    return ledger.append_joint_entry(ClusterAborted(cluster_id, proof))


def test_no_cluster_opens_before_the_key_exists():
    verdict = LedgerBuilder(ELECTION).append_entry(ClusterOpened(CLUSTER_ID, 0, (0, 1), (0,)))
    assert verdict.rejection == Rejection.WRONG_PHASE


def test_only_free_voters_are_reserved(ledger):
    ledger.count_ballots(range(10))
    other_id = ledger.open_cluster(range(10, 20))
    entry = ClusterOpened(CLUSTER_ID, 2, (30, 9, 10, 31), (2, 3))
    assert ledger.append_signed_entry(entry, 2).unreserved_voters == (9, 10)
    assert astuple(ledger.state.open_clusters[CLUSTER_ID])[:4] == (2, 0, (30, 31), (2, 3))
    assert ledger.append_signed_entry(entry, 2).rejection == Rejection.DUPLICATE
    abort_cluster(ledger, CLUSTER_ID)
    assert ledger.append_signed_entry(entry, 2).rejection == Rejection.DUPLICATE
    assert ledger.state.get_reserving_cluster(10) == other_id
    assert list(map(ledger.state.is_free, (9, 10, 30))) == [False, False, True]


@pytest.mark.parametrize(
    "fields",
    [
        {"coordinator": 5},
        {"voter_indexes": (60,)},
        {"voter_indexes": (1, 1)},
        {"holders": (5,)},
        {"holders": (6,)},
    ],
)
def test_cluster_with_an_invalid_index_is_rejected(ledger, fields):
    entry = replace(ClusterOpened(CLUSTER_ID, 0, (0, 1), (0,)), **fields)
    assert ledger.append_signed_entry(entry, 0).rejection == Rejection.VERIFICATION_FAILED


def test_subtotal_counts_its_voters_once_and_frees_the_others(ledger):
    cluster_id = ledger.open_cluster(range(11))
    entry = ledger.create_subtotal_entry(cluster_id, range(10))
    index = len(ledger.log)
    assert ledger.append_entry(entry).is_accepted
    assert ledger.append_entry(entry).rejection == Rejection.CLUSTER_NOT_OPEN
    assert abort_cluster(ledger, cluster_id).rejection == Rejection.CLUSTER_NOT_OPEN
    state = ledger.state
    assert (state.ballot_count, list(state.subtotal_indexes)) == (10, [index])
    assert [state.get_receipt_index(voter) for voter in (0, 10)] == [index, None]
    assert [state.deposits.has_failed_reservation(voter) for voter in (0, 10)] == [False, True]
    assert state.is_free(10)


def test_set_of_nine_is_refused(ledger):
    cluster_id = ledger.open_cluster(range(20))
    assert commit_subtotal(ledger, cluster_id, range(9)).rejection == Rejection.SET_TOO_SMALL
    assert not commit_subtotal(ledger, cluster_id, [*range(9), 0]).is_accepted
    assert ledger.state.ballot_count == 0


def test_overlapping_set_is_refused(ledger):
    ledger.count_ballots(range(10))
    cluster_id = ledger.open_cluster(range(9, 30))
    verdict = commit_subtotal(ledger, cluster_id, range(9, 30))
    assert verdict.rejection == Rejection.VOTER_NOT_RESERVED
    assert commit_subtotal(ledger, cluster_id, range(10, 30)).is_accepted


def test_subtotal_after_an_abort_is_refused(ledger):
    cluster_id = ledger.open_cluster(range(10))
    abort_cluster(ledger, cluster_id)
    assert commit_subtotal(ledger, cluster_id, range(10)).rejection == Rejection.CLUSTER_NOT_OPEN


@pytest.mark.parametrize("case", ["valid", "short", "duplicate", "other_cluster", "forged"])
def test_only_a_valid_dissolve_proof_dissolves(ledger, case):
    cluster_id, proof = ledger.create_dissolve_proof(25, compute_dissolve_quorum(25))
    *others, last = proof.signatures
    proof = {
        "valid": proof,
        "short": replace(proof, signatures=others),
        "duplicate": replace(proof, signatures=[*others, others[0]]),
        "other_cluster": ledger.create_dissolve_proof(25, 25)[1],
        "forged": replace(proof, signatures=[*others, replace(last, position=25)]),
    }[case]
    ledger.open_cluster(range(25), cluster_id)
    abort = ClusterAborted(cluster_id, proof)
    assert ledger.machine.is_admissible(encode_entry(abort)) == (case == "valid")
    for entry in (abort, add_statements(ELECTION, abort)):
        if ledger.machine.is_admissible(encode_entry(entry)):
            assert judge_entry(ledger.state, entry, True) == judge_entry(ledger.state, entry)
        else:
            assert judge_entry(ledger.state, entry).rejection == Rejection.NO_QUORUM
    verdict = abort_cluster(ledger, cluster_id, proof)
    assert verdict.is_accepted
    assert ledger.state.is_free(0)
    assert verdict.is_dissolved == (case == "valid")
    assert ledger.state.deposits.is_exposed(0) == (case != "valid")


def test_subtotal_needs_three_distinct_attestations_of_its_content(ledger):
    cluster_id = ledger.open_cluster(range(10))
    entry = ledger.create_subtotal_entry(cluster_id, range(10))
    first, second, third = entry.attestations
    for attestations in [
        (first, second),
        (first, second, second),
        (first, second, replace(third, server_index=4)),
        (first, second, replace(third, server_index=5)),
        ledger.create_subtotal_entry(cluster_id, range(10), [7]).attestations,
    ]:
        verdict = ledger.append_entry(replace(entry, attestations=attestations))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(entry).is_accepted


@pytest.mark.parametrize(
    "fields",
    [
        {"ciphertexts": b"\x04" * 130},
        {"ciphertexts": b""},
        {"commitment_digests": b""},
        {"commitment_digests": bytes(176)},
        {"commitment_digests": bytes(320)},
    ],
)
def test_attested_but_malformed_subtotal_is_refused(ledger, fields):
    entry = ledger.create_subtotal_entry(ledger.open_cluster(range(10)), range(10))
    entry = ledger.attest_subtotal(replace(entry.subtotal, **fields))
    assert ledger.append_entry(entry).rejection == Rejection.VERIFICATION_FAILED


def test_each_epoch_has_one_successor(ledger):
    cluster_id = ledger.open_cluster(range(10))
    rejections = [
        ledger.append_entry(ClusterReassigned(cluster_id, coordinator, epoch)).rejection
        for coordinator, epoch in [(1, 2), (2, 1), (3, 1), (4, 2)]
    ]
    assert rejections == [Rejection.WRONG_EPOCH, None, Rejection.WRONG_EPOCH, None]
    assert astuple(ledger.state.open_clusters[cluster_id])[:4] == (
        4,
        2,
        tuple(range(10)),
        (0, 1, 2),
    )
    abort_cluster(ledger, cluster_id)
    verdict = ledger.append_entry(ClusterReassigned(cluster_id, 1, 1))
    assert verdict.rejection == Rejection.CLUSTER_NOT_OPEN


def test_reassigning_an_unknown_cluster_fences_its_opening(ledger):
    assert ledger.append_entry(ClusterReassigned(CLUSTER_ID, 3, 1)).is_accepted
    late = ClusterOpened(CLUSTER_ID, 0, tuple(range(10)), (0,))
    assert ledger.append_signed_entry(late, 0).rejection == Rejection.DUPLICATE
    assert commit_subtotal(ledger, CLUSTER_ID, range(10)).rejection == Rejection.VOTER_NOT_RESERVED
    assert abort_cluster(ledger, CLUSTER_ID).is_accepted


def test_abort_exposes_only_reserved_voters_whomever_it_names_as_absent(ledger):
    entry = ClusterAborted(ledger.open_cluster([0, 1]), None, (0, 0, 2, 999))
    assert ledger.append_entry(entry).is_accepted
    assert list(map(ledger.state.deposits.is_exposed, range(3))) == [True, True, False]
    ledger.count_ballots(range(2, 12))
    assert count_in_last_set(ledger, [0, 1]) == [0, 1]


def test_turnout_clamps_times_to_the_voting_period(ledger):
    for index, wall_time_s in enumerate([-(2**63), OPENS_AT_S + 299, OPENS_AT_S + 300, 2**63]):
        ledger.count_ballots(range(10 * index, 10 * index + 10), wall_time_s=wall_time_s)
    turnout = ledger.state.turnout
    assert (turnout.start_s, turnout.bucket_duration_s) == (OPENS_AT_S, 300)
    assert turnout.ballot_counts == [20, 10, *[0] * 285, 10]


def test_turnout_covers_an_extension(ledger):
    for index, offset_s in enumerate([0, 300, 600, 86_399]):
        ledger.count_ballots(range(10 * index, 10 * index + 10), wall_time_s=OPENS_AT_S + offset_s)
    ledger.append_amendment(AmendmentKind.EXTEND, closes_at_s=OPENS_AT_S + 2 * 86_400)
    ledger.count_ballots(range(40, 51), wall_time_s=OPENS_AT_S + 86_400)
    turnout = ledger.state.create_copy().turnout
    assert turnout.bucket_duration_s == 600
    assert turnout.ballot_counts == [20, 10, *[0] * 141, 10, 11, *[0] * 143]


def test_subtotal_needs_more_attesters_than_malicious_servers():
    ledger = open_ledger(create_test_election(17, 10))
    entry = ledger.create_subtotal_entry(ledger.open_cluster(range(10)), range(10))
    forged = replace(entry, attestations=entry.attestations[:4])
    assert ledger.append_entry(forged).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(replace(entry, attestations=entry.attestations[:5])).is_accepted


@pytest.mark.parametrize("holders", [(0, 1, 4), (0, 1, 2, 5)])
def test_holders_are_servers_and_include_every_attester(ledger, holders):
    entry = ledger.create_subtotal_entry(ledger.open_cluster(range(10)), range(10))
    verdict = ledger.append_entry(replace(entry, holders=holders))
    assert verdict.rejection == Rejection.VERIFICATION_FAILED


def test_attestations_cover_the_completion_digest(ledger):
    entry = ledger.create_subtotal_entry(ledger.open_cluster(range(10)), range(10))
    verdict = ledger.append_entry(replace(entry, completion_digest=b"\1" * 32))
    assert verdict.rejection == Rejection.VERIFICATION_FAILED


def test_abort_needs_a_dissolve_proof_or_the_statement_of_an_honest_server(ledger):
    cluster_id, proof = ledger.create_dissolve_proof(10, 10)
    ledger.open_cluster(range(10), cluster_id)
    abort = ClusterAborted(ledger.open_cluster(range(10, 20)), proof)
    assert ledger.append_entry(abort).rejection == Rejection.NO_QUORUM
    assert ledger.append_joint_entry(abort, [0]).rejection == Rejection.NO_QUORUM
    assert ledger.append_joint_entry(abort, [0, 0]).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_joint_entry(abort, [0, 3]).is_accepted
    assert ledger.append_entry(replace(abort, cluster_id=cluster_id)).is_dissolved


def test_only_the_leader_reassigns_a_cluster_and_only_to_a_server(ledger):
    ledger.append_entry(TermStarted(3, 3))
    entry = ClusterReassigned(ledger.open_cluster(range(10)), 1, 1)
    for invalid, signer in [(entry, 0), (entry, 1), (replace(entry, coordinator=5), 3)]:
        verdict = ledger.append_signed_entry(invalid, signer)
        assert verdict.rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_signed_entry(entry, 3).is_accepted


def test_reservations_follow_the_amended_electorate(ledger):
    ledger.append_amendment(AmendmentKind.REVOKE, voter_index=50)
    ledger.append_amendment(AmendmentKind.ADD, voter_index=60, public_key=bytes(32))
    assert list(ledger.state.amendment_indexes) == [len(ledger.log) - 2, len(ledger.log) - 1]
    entry = ClusterOpened(CLUSTER_ID, 0, tuple(range(50, 61)), (0,), granted_keys=(bytes(32),))
    assert ledger.append_signed_entry(entry, 0).unreserved_voters == (50,)
    assert commit_subtotal(ledger, CLUSTER_ID, range(51, 61)).is_accepted
