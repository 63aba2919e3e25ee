import pytest

from tests.simulation.malicious_election import MaliciousElection
from tests.simulation.mirrors import SimulatedMirror


@pytest.fixture
def election():
    with MaliciousElection(0, 5, [], []) as election:
        election.wait_until_open()
        yield election


@pytest.fixture
def mirror(election):
    with SimulatedMirror(election.world, election.manifest) as mirror:
        mirror.wait_until_current()
        election.world.run_for(1)
        yield mirror
