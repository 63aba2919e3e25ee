"""The ledger's bounds on what a server achieves with invented or failed clusters."""

import pytest

from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    Rejection,
    TermStarted,
    encode_entry,
)
from ruvera.ledger.rules.clusters import MAX_OPEN_CLUSTER_COUNT
from ruvera.ledger.suspensions import SUBTOTALS_PER_DISCOUNT
from tests.support.deposit_ledgers import count_in_last_set
from tests.support.elections import create_test_election
from tests.support.ledgers import add_signature, append_cluster_opening, open_ledger

LEADER = 2


def create_ledger(server_count=5):
    ledger = open_ledger(create_test_election(server_count, 1000))
    ledger.append_entry(TermStarted(LEADER, LEADER))
    return ledger


def abort_open_clusters(ledger):
    for cluster_id, cluster in list(ledger.state.open_clusters.items()):
        voters = cluster.reserved_voters
        assert ledger.append_entry(ClusterAborted(cluster_id, None, voters)).is_accepted


def test_stalled_cluster_suspends_its_first_coordinator_and_not_the_successor():
    ledger = create_ledger()
    append_cluster_opening(ledger, 1, range(10), cluster_id=bytes(32))
    ledger.append_entry(ClusterReassigned(bytes(32), 3, 1))
    abort_open_clusters(ledger)
    assert append_cluster_opening(ledger, 1, range(10)).rejection == Rejection.SUSPENDED
    assert append_cluster_opening(ledger, 3, range(10)).is_accepted


def test_fourth_dissolve_suspends_a_coordinator():
    ledger = create_ledger()
    for _ in range(4):
        cluster_id, proof = ledger.create_dissolve_proof(10, 10)
        assert append_cluster_opening(ledger, 1, range(10), cluster_id=cluster_id).is_accepted
        assert ledger.append_entry(ClusterAborted(cluster_id, proof)).is_dissolved
    assert ledger.state.suspended_servers == {1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K32: a subtotal may omit voters")
def test_coordinator_that_keeps_reserving_surplus_voters_is_suspended():
    ledger = create_ledger()
    for first_voter in range(0, 800, 50):
        cluster_id, voters = ledger.rng.randbytes(32), range(first_voter, first_voter + 50)
        append_cluster_opening(ledger, 1, voters, cluster_id=cluster_id)
        ledger.append_entry(ledger.create_subtotal_entry(cluster_id, voters[:10]))
    assert ledger.state.suspended_servers == {1}


def test_forged_opening_reserves_no_voter():
    ledger = create_ledger()
    verdict = append_cluster_opening(ledger, 1, range(10), signer=LEADER)
    assert verdict.rejection == Rejection.VERIFICATION_FAILED
    assert ledger.state.is_free(0)


@pytest.mark.parametrize("signer", [0, 1])
def test_leader_admits_an_opening_only_with_the_signature_of_its_coordinator(signer):
    ledger = create_ledger()
    entry = add_signature(ledger.election, ClusterOpened(bytes(32), 1, (0,), ()), signer)
    assert ledger.machine.is_admissible(encode_entry(entry)) == (signer == 1)


@pytest.mark.parametrize("server_count", [5, 9, 17])
def test_f_servers_that_cause_every_failure_are_all_suspended(server_count):
    ledger = create_ledger(server_count)
    state, rng, fault_limit = ledger.state, ledger.rng, ledger.manifest.fault_limit
    while malicious_servers := sorted(set(range(fault_limit)) - state.suspended_servers):
        honest_servers = sorted(set(range(fault_limit, server_count)) - state.suspended_servers)
        pair = [rng.choice(malicious_servers), rng.choice(honest_servers)]
        coordinator, lobby = rng.sample(pair, 2)
        cluster_id, proof = ledger.create_dissolve_proof(10, 10)
        append_cluster_opening(ledger, coordinator, cluster_id=cluster_id, lobby=lobby)
        assert ledger.append_entry(ClusterAborted(cluster_id, proof)).is_dissolved
        assert len(state.suspended_servers) <= 2 * fault_limit
        assert state.abort_count <= 4 * fault_limit * (2 * fault_limit + 1)


def test_lobby_is_a_server():
    assert (
        append_cluster_opening(create_ledger(), 1, lobby=5).rejection
        == Rejection.VERIFICATION_FAILED
    )


def test_suspension_ends_after_many_subtotals():
    ledger = open_ledger(create_test_election(5, 10 * SUBTOTALS_PER_DISCOUNT))
    append_cluster_opening(ledger, 3, lobby=4)
    abort_open_clusters(ledger)
    for index in range(SUBTOTALS_PER_DISCOUNT):
        assert ledger.state.suspended_servers == {3, 4}
        ledger.count_ballots(range(10 * index, 10 * index + 10))
    assert not ledger.state.suspended_servers


def test_adopted_cluster_counts_against_no_server():
    ledger = create_ledger()
    ledger.append_entry(ClusterReassigned(bytes(32), 3, 1))
    abort_open_clusters(ledger)
    assert not ledger.state.suspended_servers


def test_coordinator_has_a_bounded_number_of_open_clusters():
    ledger = create_ledger()
    cluster_id = ledger.open_cluster(range(10))
    for _ in range(MAX_OPEN_CLUSTER_COUNT - 1):
        assert append_cluster_opening(ledger, 0).is_accepted
    assert append_cluster_opening(ledger, 0).rejection == Rejection.TOO_MANY_CLUSTERS
    assert append_cluster_opening(ledger, 1).is_accepted
    ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10)))
    assert append_cluster_opening(ledger, 0).is_accepted


@pytest.mark.parametrize("server_count", [4, 5, 9])
def test_voters_of_invented_clusters_are_counted_by_a_set(server_count):
    ledger = create_ledger(server_count)
    for first_voter in range(0, 280, 10):
        append_cluster_opening(ledger, 0, range(first_voter, first_voter + 10))
    append_cluster_opening(ledger, 1, range(280, 300))
    abort_open_clusters(ledger)
    assert count_in_last_set(ledger, range(300)) == list(range(300))


def test_voters_whom_subtotals_omit_are_counted_by_their_next_cluster():
    ledger = create_ledger()
    for first_voter in range(0, 50, 10):
        voters = range(first_voter, first_voter + 10)
        cluster_id = ledger.open_cluster([*voters, *(200 + voter for voter in voters)])
        assert ledger.append_entry(ledger.create_subtotal_entry(cluster_id, voters)).is_accepted
    ledger.count_ballots(range(200, 250))
    assert ledger.state.ballot_count == 100
