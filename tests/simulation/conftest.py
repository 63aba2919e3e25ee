"""The fixture of the scenario tests."""

import os
from collections.abc import Iterator

import pytest

from tests.simulation.election import SimulatedElection


@pytest.fixture
def server_count() -> int:
    """The default, which a test overrides by parametrizing `server_count`."""
    return 5


@pytest.fixture
def election(server_count: int) -> Iterator[SimulatedElection]:
    """An open election. The environment variable SCENARIO_SEED selects other random timings."""
    with SimulatedElection(int(os.environ.get("SCENARIO_SEED", "0")), server_count) as election:
        election.wait_until_open()
        yield election
