"""Seeds that still fail. A change of timing can make one pass without fixing its bug."""

import pytest

from tests.simulation.run import run_seed


class UncountedVoterError(Exception):
    """The liveness check has reported the expected voter."""


def create_failing_case(seed, scenario_name, voter_index, reason):
    mark = pytest.mark.xfail(strict=True, raises=UncountedVoterError, reason=reason)
    return pytest.param(seed, scenario_name, voter_index, marks=mark)


@pytest.mark.parametrize(
    ("seed", "scenario_name", "voter_index"),
    [
        create_failing_case(
            44_001_823, "trustees", 10, "K530: the monitor ignores an outage after a resumption"
        ),
        create_failing_case(
            44_001_181, "attacks", 80, "K531: the grace runs while gateways redirect each Open"
        ),
    ],
)
def test_seed_has_no_unexplained_uncounted_voter(seed, scenario_name, voter_index):
    failure = run_seed(seed, scenario_name=scenario_name).failure
    if failure and f"voters [{voter_index}] stayed, but are not counted" in failure:
        raise UncountedVoterError(failure)
    assert failure is None


class OpenViolationError(Exception):
    """A check has reported the expected violation."""


@pytest.mark.xfail(strict=True, raises=OpenViolationError, reason="K532, K533: not traced")
@pytest.mark.parametrize(
    ("seed", "violation"),
    [(45_001_759, "was not restored"), (45_002_426, "closing waits for 48 deposits")],
    ids=["K532", "K533"],
)
def test_deposits_are_counted_after_a_recovery(seed, violation):
    failure = run_seed(seed, scenario_name="trustees", ballot_name="bounded").failure
    if failure and violation in failure:
        raise OpenViolationError(failure)
    assert failure is None
