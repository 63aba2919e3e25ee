"""How often a coordinator can reserve a voter without counting it."""

from itertools import count
from random import Random

import pytest

from ruvera.election.entries import ClusterOpened
from tests.support.deposit_ledgers import count_in_last_set
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger

VOTER = 0


def reserve_voter(ledger, coordinator, companions):
    """Count ten `companions` without the voter. Return whether the cluster reserved the voter."""
    cluster_id, voters = ledger.rng.randbytes(32), [next(companions) for _ in range(10)]
    opening = ClusterOpened(cluster_id, coordinator, (*voters, VOTER), ())
    verdict = ledger.append_signed_entry(opening, coordinator)
    assert ledger.append_entry(ledger.create_subtotal_entry(cluster_id, voters)).is_accepted
    return verdict.unreserved_voters == ()


@pytest.mark.parametrize(("server_count", "fault_limit"), [(5, 1), (9, 2), (17, 4)])
def test_malicious_coordinators_reserve_a_voter_three_times_in_all(server_count, fault_limit):
    ledger, companions = open_ledger(create_test_election(server_count, 600)), count(1)
    rng = Random(0)
    coordinators = [rng.randrange(fault_limit) for _ in range(50)]
    assert sum(reserve_voter(ledger, item, companions) for item in coordinators) == 3
    assert count_in_last_set(ledger, [VOTER]) == [VOTER]


@pytest.mark.parametrize("server_count", [4, 5, 9])
def test_voter_who_fails_with_every_coordinator_is_counted_by_a_set(server_count):
    ledger, companions = open_ledger(create_test_election(server_count, 600)), count(1)
    coordinators = [item for item in range(server_count) for _ in range(2)] * 2
    reservations = [reserve_voter(ledger, item, companions) for item in coordinators]
    assert reservations == [True] * 3 + [False] * (len(coordinators) - 3)
    assert count_in_last_set(ledger, [VOTER]) == [VOTER]
