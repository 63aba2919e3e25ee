"""An abort without a dissolve proof exposes every reserved voter, whom a set then counts."""

from itertools import permutations

import pytest

from ruvera.audit.verify import verify_record
from ruvera.election.entries import ClusterAborted
from tests.support.deposit_ledgers import count_in_last_set
from tests.support.elections import create_test_election
from tests.support.ledgers import append_cluster_opening, open_ledger
from tests.support.records import RecordWriter

ELECTION = create_test_election(5, 500)


@pytest.fixture
def ledger():
    return open_ledger(ELECTION)


def abort_cluster(ledger, cluster_id):
    assert ledger.append_joint_entry(ClusterAborted(cluster_id)).is_accepted


def list_exposed_voters(ledger):
    return list(filter(ledger.state.deposits.is_exposed, range(ELECTION.manifest.roll_size)))


@pytest.mark.parametrize("abort_order", list(permutations(range(3))))
def test_every_abort_of_one_coordinator_exposes_its_voters(ledger, abort_order):
    voter_ranges = [range(10), range(10, 40), range(40, 60)]
    cluster_ids = list(map(ledger.open_cluster, voter_ranges))
    expected_voters = []
    for index in abort_order:
        abort_cluster(ledger, cluster_ids[index])
        expected_voters = sorted([*expected_voters, *voter_ranges[index]])
        assert list_exposed_voters(ledger) == expected_voters
    assert count_in_last_set(ledger, expected_voters) == list(range(60))


def test_record_with_an_abort_verifies(ledger, tmp_path):
    abort_cluster(ledger, ledger.open_cluster(range(12)))
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    assert verify_record(tmp_path).result.counts == (0, 0)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_abort_or_recovery_exposes_the_voter_of_an_open_cluster(ledger, is_recovered):
    cluster_id = ledger.open_cluster([21])
    if is_recovered:
        assert ledger.append_recovery(range(ledger.manifest.server_count)).is_accepted
        ledger.resume_voting()
    else:
        abort_cluster(ledger, cluster_id)
    assert list_exposed_voters(ledger) == count_in_last_set(ledger, [21]) == [21]


def test_second_cluster_cannot_reserve_an_exposed_voter(ledger):
    abort_cluster(ledger, ledger.open_cluster([0]))
    verdict = append_cluster_opening(ledger, 1, range(12), cluster_id=bytes(32))
    assert verdict.unreserved_voters == (0,)
    abort_cluster(ledger, bytes(32))
    assert list_exposed_voters(ledger) == count_in_last_set(ledger, range(12)) == list(range(12))
