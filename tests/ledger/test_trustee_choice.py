"""The choice of trustees for a set equals an exhaustive search, and takes few steps."""

import sys
from itertools import combinations
from random import Random

import pytest

from ruvera.election.limits import MIN_SET_SIZE
from ruvera.ledger.deposits import DepositState
from ruvera.ledger.pending_deposits import Check, RecordedDeposit, Standing
from tests.support.elections import create_test_election

MANIFESTS = {x: create_test_election(5, 10, trustee_count=x).manifest for x in (3, 4, 7, 15)}


def create_deposits(trustee_count, rows):
    """Return a state with one pending deposit for each pair of a standing and checks in `rows`."""
    deposits = DepositState(MANIFESTS[trustee_count])
    for number, (standing, checks) in enumerate(rows):
        deposit = RecordedDeposit(number, number, b"", standing.may_be_exclusive, b"", (), 0)
        deposits.pending.add_deposit(deposit, standing)
        for trustee, check in enumerate(checks):
            if check is not None:
                deposits.pending.set_check(number, trustee, check)
    return deposits


@pytest.mark.parametrize("trustee_count", [3, 4, 7])
def test_choice_equals_the_first_best_of_all_combinations(trustee_count):
    """The ledger replays `deposits_abandoned` with this choice, so ties must not change."""
    threshold = MANIFESTS[trustee_count].trustee_threshold
    for seed in range(300):
        rng = Random(seed)
        weights = [[rng.choice((0, 1, 8)), 1, rng.choice((0, 1)), rng.choice((0, 1, 4))]]
        weights += [rng.choice((weights[0], [12, 1, 0, 1])) for _ in range(trustee_count - 1)]
        rows = [
            (
                Standing(rng.random() < 0.8, rng.random() < 0.1),
                [rng.choices([*Check, None], item)[0] for item in weights],
            )
            for _ in range(rng.randrange(50))
        ]
        deposits = create_deposits(trustee_count, rows)
        candidates = rng.sample(range(trustee_count), rng.randint(threshold - 1, trustee_count))

        def rank_trustees(trustees, pending=deposits.pending):
            counts = pending.count_available(trustees)
            return counts.exclusive_count >= MIN_SET_SIZE, sum(counts), counts.exclusive_count

        expected = max(combinations(sorted(candidates), threshold), key=rank_trustees, default=())
        assert deposits.choose_trustees(candidates) == expected, seed


@pytest.mark.parametrize("running_count", [8, 9, 12, 15])
def test_partly_checked_backlog_of_fifteen_trustees_takes_few_steps(running_count):
    """K711: each trustee has checked other batches. All combinations take over 200,000 calls."""
    rng = Random(running_count)
    running = rng.sample(range(15), running_count)
    shares = {trustee: rng.uniform(0.7, 1) for trustee in running}
    rows = [
        (
            Standing(True, False),
            [Check.EXCLUSIVE if rng.random() < shares.get(x, 0) else None for x in range(15)],
        )
        for _ in range(60)
    ]
    deposits, calls = create_deposits(15, rows), []
    sys.setprofile(lambda _frame, event, _argument: event == "call" and calls.append(event))
    try:
        trustees = deposits.choose_trustees()
    finally:
        sys.setprofile(None)
    assert len(trustees) == MANIFESTS[15].trustee_threshold
    assert len(calls) < 100_000
