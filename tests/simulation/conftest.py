"""The fixture of the scenario tests."""

import os
from collections.abc import Iterator

import pytest

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.lobby.rule import HOLD_FACTOR, SLOW_HOLD_FACTOR, SeatingRule
from ruvera.node.timing import QUIET_PERIOD_S
from tests.simulation.election import SimulatedElection
from tests.simulation.standing_election import StandingElection


@pytest.fixture
def server_count() -> int:
    """The default, which a test overrides by parametrizing `server_count`."""
    return 5


@pytest.fixture
def grace_s() -> float:
    """The default, which a test overrides by parametrizing `grace_s`."""
    return DEFAULT_GRACE_S


@pytest.fixture(params=[0.0, QUIET_PERIOD_S], ids=["no_hold", "hold"])
def fault_hold_s(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> float:
    """The lobby's hold after a fault. Without it, a test's timeout bounds the failover alone."""
    if not request.param:
        monkeypatch.setattr(SeatingRule, "record_fault", lambda *_: None)
    return request.param


@pytest.fixture(params=[HOLD_FACTOR, SLOW_HOLD_FACTOR], ids=["short_hold", "long_hold"])
def hold_factor(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> int:
    """The lobby's hold after a long wait, as a multiple of it. The smaller one is stricter."""
    monkeypatch.setattr("ruvera.node.lobby.rule.SLOW_HOLD_FACTOR", request.param)
    return request.param


@pytest.fixture
def election(server_count: int, grace_s: float) -> Iterator[SimulatedElection]:
    """An open election. The environment variable SCENARIO_SEED selects other random timings."""
    seed = int(os.environ.get("SCENARIO_SEED", "0"))
    with SimulatedElection(seed, server_count, grace_s=grace_s) as election:
        election.wait_until_open()
        yield election


@pytest.fixture
def standing_election(server_count: int) -> Iterator[StandingElection]:
    """An open election with four trustees and a short grace."""
    seed = int(os.environ.get("SCENARIO_SEED", "0"))
    with StandingElection(seed, server_count) as election:
        election.wait_until_open()
        yield election
