"""Every condition and every write in `ruvera.consensus.safety` is necessary.

After a change to that module, run `python -m tests.consensus.model.run mutants`.
"""

import pytest

from ruvera.consensus import safety
from tests.consensus.model.counterexamples import read_counterexamples, replay_steps
from tests.consensus.model.mutants import list_mutant_names, load_mutant
from tests.consensus.model.promises import OTHER_PROMISES, prevents_progress, verify_progress

COUNTEREXAMPLES = read_counterexamples()
MUTANT_NAMES = list_mutant_names()


@pytest.mark.parametrize(
    "verify_promise", dict.fromkeys([verify_progress, *OTHER_PROMISES.values()])
)
def test_production_rules_keep_the_promise(verify_promise):
    verify_promise(safety)


@pytest.mark.parametrize("name", COUNTEREXAMPLES)
def test_schedule_breaks_the_mutant_but_not_the_production_rules(name):
    scenario, _, steps = COUNTEREXAMPLES[name]
    assert replay_steps(load_mutant(name), scenario, steps) is not None
    assert replay_steps(safety, scenario, steps) is None


@pytest.mark.parametrize("name", OTHER_PROMISES)
def test_mutant_breaks_its_other_promise(name):
    with pytest.raises(AssertionError):
        OTHER_PROMISES[name](load_mutant(name))


@pytest.mark.parametrize(
    "name", [name for name in MUTANT_NAMES if name not in COUNTEREXAMPLES | OTHER_PROMISES]
)
def test_remaining_mutant_prevents_progress(name):
    """A failure here is a condition that is redundant, or that still lacks its counterexample."""
    assert prevents_progress(load_mutant(name))
