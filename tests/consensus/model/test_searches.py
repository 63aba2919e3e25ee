"""Short searches for a violation by the production rules, and checks of the searches themselves."""

from collections import Counter

import pytest

from ruvera.consensus import safety
from tests.consensus.model.cluster import ViolationError
from tests.consensus.model.exhaustive_search import SHORT_BOUNDS, count_states
from tests.consensus.model.mutants import load_mutant
from tests.consensus.model.random_search import SCENARIOS, Adversary
from tests.consensus.model.scenario import parse_scenario


@pytest.mark.parametrize("text", SCENARIOS)
def test_random_schedules_break_no_promise(text):
    scenario, totals = parse_scenario(text), Counter()
    for seed in range(min(30, 500 // scenario.server_count)):
        adversary = Adversary(safety, scenario, seed)
        assert adversary.find_violation() is None, f"seed {seed}"
        totals += adversary.cluster.count_events()
    assert totals["MEMBERS commits"] and totals["restarts"]


@pytest.mark.parametrize("text", ["cold:3:0", "cold:5:1", "cold:25:4"])
def test_one_more_stale_server_than_the_limit_forks(text):
    def find_violation(seed):
        adversary = Adversary(safety, parse_scenario(text), seed)
        adversary.cluster.stale_limit += 1
        return adversary.find_violation()

    assert any(map(find_violation, range(1000)))


@pytest.mark.parametrize("bounds", SHORT_BOUNDS, ids=str)
def test_no_state_within_the_bounds_breaks_a_promise(bounds):
    assert count_states(safety, bounds) > 100


@pytest.mark.parametrize(
    "name",
    [
        "sign_round: without is_growing",
        "is_valid_view: without is_base_highest",
        "cast_vote: without self.enter_term(term)",
    ],
)
def test_exhaustive_search_breaks_a_mutant(name):
    with pytest.raises(ViolationError):
        for bounds in SHORT_BOUNDS:
            count_states(load_mutant(name), bounds)
