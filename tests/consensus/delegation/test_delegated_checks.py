"""MACs, endorsers and witnesses are safe against f malicious servers, and need each rule."""

import pytest

from ruvera.consensus.messages import Append
from tests.consensus.delegation.planted_bugs import PLANTED_BUGS, check_planted_bug
from tests.consensus.delegation.random_attacks import run_random_attacks
from tests.consensus.delegation.round_forgery import FIELD_CHANGES
from tests.consensus.delegation.scenarios import SCENARIOS


@pytest.mark.parametrize("run_scenario", SCENARIOS)
def test_no_attack_causes_a_violation(run_scenario):
    run_scenario(seed=0)


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_causes_a_violation(name):
    check_planted_bug(name, seed=0)


def test_relay_changes_every_authenticated_field():
    assert {*FIELD_CHANGES, "signature", "macs"} == set(Append.__struct_fields__)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
def test_no_random_attack_causes_a_violation(seed):
    run_random_attacks(seed)
