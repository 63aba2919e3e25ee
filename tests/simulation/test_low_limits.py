"""Ordinary seeds pass with small sets, batches and queues of deposits."""

from pkgutil import resolve_name

import pytest

from tests.simulation.harness.low_limits import DELETED_PREFIX, LOW_LIMITS
from tests.simulation.run import run_seed


@pytest.mark.parametrize("name", [x for x in LOW_LIMITS if not x.startswith(DELETED_PREFIX)])
def test_each_value_is_below_the_limit_of_the_product(name):
    assert max(LOW_LIMITS[name]) < resolve_name(name)


@pytest.mark.parametrize("seed", range(2))
def test_promises_hold_with_low_limits(seed):
    report = run_seed(seed, scenario_name="standing", has_low_limits=True)
    assert report.failure is None and report.statistics["timely_voters.honest.counted"]
