"""What the integer sums of aborted clusters reveal, under the rules that real devices enforce."""

import pytest

from ruvera.election.limits import MAX_CLUSTER_SIZE, MIN_SET_SIZE
from ruvera.protocol import frames
from tests.privacy.inference import measure_accuracy
from tests.support.clusters import (
    ScriptedCluster,
    assert_frame_refused,
    create_open_ledger,
    create_unchecked_roster,
    start_exposed_voters,
    start_voters,
)


def test_no_cast_after_an_exposure_enters_a_second_peer_sum(create_voter):
    ledger = create_open_ledger()
    [voter] = start_voters(ledger, [0], create_voter)
    cluster = ScriptedCluster([voter, *start_voters(ledger, range(1, 10))])
    cluster.collect_deals([1])
    cluster.abort_cluster()
    new_voters = start_voters(ledger, range(10, 9 + MAX_CLUSTER_SIZE))
    for choice in (0, 1, 0):
        assert voter.join.header.exposure_count == 1
        assert voter.deliver_frame(create_unchecked_roster([voter, *new_voters])) is None
        assert not voter.deliver_frame(frames.DepositRequest(is_exclusive=True)).public.is_exclusive
        voter.cast_ballot(choice)


@pytest.mark.parametrize("exposure_counts", [[1], [2], [1, 5], [1] * 5], ids=str)
def test_no_number_of_unexposed_members_admits_an_exposed_one(create_voter, exposure_counts):
    ledger = create_open_ledger()
    [voter] = start_voters(ledger, [0], create_voter)
    others = start_exposed_voters(ledger, exposure_counts + [0] * MAX_CLUSTER_SIZE, 1)
    for size in range(MIN_SET_SIZE, MAX_CLUSTER_SIZE + 1):
        roster = create_unchecked_roster([voter, *others[: size - 1]])
        assert_frame_refused(voter, roster, "exposed voter")


def test_one_sum_of_ten_matches_the_exact_accuracy():
    assert measure_accuracy(MIN_SET_SIZE, None) == pytest.approx(319 / 512, abs=0.005)


def test_accuracy_with_an_aborted_sum_and_a_set_for_each_member():
    assert measure_accuracy(MIN_SET_SIZE, MIN_SET_SIZE) == pytest.approx(0.68, abs=0.005)
