"""The fixture of the scenario tests."""

import os
from collections.abc import Iterator

import pytest

from ruvera.node.lobby.traffic import ROSTER_SIZE
from tests.simulation.harness.device_network import DeviceNetwork
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.standing_election import StandingElection

# The grace is most of a finished election's CPU time.
SHORT_GRACE_S = 30


@pytest.fixture
def server_count() -> int:
    """The default, which a test overrides by parametrizing `server_count`."""
    return 5


@pytest.fixture
def grace_s() -> float:
    """The default, which a test overrides by parametrizing `grace_s`."""
    return SHORT_GRACE_S


@pytest.fixture
def election(server_count: int, grace_s: float) -> Iterator[SimulatedElection]:
    """An open election with a full reserve. SCENARIO_SEED selects other random timings."""
    seed = int(os.environ.get("SCENARIO_SEED", "0"))
    with SimulatedElection(seed, server_count, grace_s=grace_s) as election:
        election.wait_until_open()
        yield election


@pytest.fixture
def standing_election(server_count: int) -> Iterator[StandingElection]:
    """An open election with running trustees, no deposit yet and a short grace."""
    seed = int(os.environ.get("SCENARIO_SEED", "0"))
    with StandingElection(seed, server_count) as election:
        election.wait_until_open()
        yield election


@pytest.fixture
def network(election: SimulatedElection, monkeypatch: pytest.MonkeyPatch) -> DeviceNetwork:
    return DeviceNetwork(election, monkeypatch)


@pytest.fixture
def full_rosters(monkeypatch: pytest.MonkeyPatch) -> None:
    """Lobbies wait for 20 voters, so that devices which connect slowly share one cluster."""
    monkeypatch.setattr("ruvera.node.lobby.lobby.MIN_ROSTER_SIZE", ROSTER_SIZE)
