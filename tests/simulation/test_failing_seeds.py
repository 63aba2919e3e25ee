"""Seeds whose lost voters have no proved cause. Any change to the servers shifts their events."""

import pytest

from tests.simulation.run import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K282: a short grace omits a voter")
@pytest.mark.parametrize(("seed", "is_large_election"), [(7301201, True), (7400533, False)])
def test_attack_seed_counts_every_timely_voter(seed, is_large_election):
    failure = run_seed(seed, is_large_election=is_large_election).failure
    if failure and "timely voters are not counted" not in failure:
        pytest.fail(failure)
    assert failure is None
