import pytest

from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.trustees import SimulatedTrustee
from tests.simulation.harness.world import World
from tests.support.elections import create_test_election
from tests.trustee.scripted_servers import ScriptedServers


@pytest.fixture
def short_slices(monkeypatch):
    """Give a short ledger the many slices, stored checkpoints and snapshots of a long one."""
    monkeypatch.setattr("ruvera.consensus.mirror_slices.MAX_FETCH_ENTRIES", 2)
    monkeypatch.setattr("ruvera.consensus.log.CHECKPOINT_INTERVAL_ENTRIES", 3)
    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", 4)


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


@pytest.fixture
def servers():
    return ScriptedServers(create_test_election(server_count=5, voter_count=80, trustee_count=4))


@pytest.fixture
def trustee(servers):
    election = servers.election
    trustee = SimulatedTrustee(
        World(0, [], None), election.manifest, election.roll, election.trustee_identities[0]
    )
    trustee.network = servers
    with trustee:
        yield trustee
