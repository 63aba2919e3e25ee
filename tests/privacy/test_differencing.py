"""What the integer sums of aborted clusters reveal, under the rules that real devices enforce."""

from itertools import count

import pytest

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from tests.privacy.inference import Rules, measure_accuracy
from tests.support.clusters import (
    ScriptedCluster,
    create_open_ledger,
    start_exposed_voters,
    start_voters,
)


def is_confirmed(create_voter, ledger, unexposed_count, exposure_counts):
    """Return whether an unexposed device confirms a set of this composition."""
    others = start_exposed_voters(ledger, [0] * (unexposed_count - 1) + exposure_counts, 1)
    cluster = ScriptedCluster([*start_voters(ledger, [0], create_voter), *others])
    cluster.collect_deals()
    try:
        reply = cluster.members[1].deliver_frame(cluster.build_proposal(cluster.members, 1))
    except VerificationError:
        return False
    return isinstance(reply, frames.Confirm)


def find_min_unexposed(create_voter, exposure_counts):
    ledger = create_open_ledger()
    return next(
        size for size in range(9, 45) if is_confirmed(create_voter, ledger, size, exposure_counts)
    )


def exhaust_cast(voter, voter_indexes):
    """Abort the clusters of `voter` until it stops. Return the exposure count of each join."""
    stated_counts = []
    while voter.result is None and len(stated_counts) < 6:
        stated_counts.append(voter.join.header.exposure_count)
        others = start_voters(voter.ledger, [next(voter_indexes) for _ in range(9)])
        cluster = ScriptedCluster([voter, *others])
        cluster.collect_deals([1])
        cluster.abort_cluster()
    return stated_counts


def test_each_sum_after_the_second_needs_a_new_cast(create_voter):
    [voter], voter_indexes = start_voters(create_open_ledger(), [0], create_voter), count(1)
    for expected_counts in ([0, 1], [2], [3]):
        assert exhaust_cast(voter, voter_indexes) == expected_counts
        assert voter.result.reason == "exposed"
        voter.cast_ballot(0)


def test_weights_of_exposed_members_add_up(create_voter):
    assert find_min_unexposed(create_voter, [1, 5]) == 24


def test_best_attack_on_the_rules_that_the_device_enforces(create_voter, record_property):
    rules = Rules(
        min_unexposed=find_min_unexposed(create_voter, [1]),
        second_weight=find_min_unexposed(create_voter, [1] * 5) // 5,
        later_weight=find_min_unexposed(create_voter, [2]),
    )
    [voter] = start_voters(create_open_ledger(), [0], create_voter)
    automatic_count = len(exhaust_cast(voter, count(1)))
    accuracies = [measure_accuracy(rules, sums, sums) for sums in (1, automatic_count, 6)]
    record_property("accuracies", accuracies)
    print(f"{rules}: one sum, {automatic_count} automatic sums and six sums give {accuracies}")
    assert accuracies == pytest.approx([0.62, 0.70, 0.80], abs=0.015)


def test_one_sum_of_ten_matches_the_exact_accuracy():
    assert measure_accuracy(Rules(10, 4, 20), 1, 1) == pytest.approx(319 / 512, abs=0.01)


def test_two_unexposed_members_for_each_second_sum_would_exceed_the_limit():
    assert measure_accuracy(Rules(10, 2, 20), 6, 6) > 0.85
