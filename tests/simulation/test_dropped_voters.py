"""Members whose ballots a recovery has dropped vote again on their own devices."""

import pytest

from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.scenarios import assert_counted, recover_from_backups


@pytest.fixture
def election():
    """An election whose 12 devices have receipts that a recovery has dropped."""
    with MaliciousElection(0, 5, [], ()) as election:
        election.wait_until_open()
        election.world.run_for(1)
        backups = [host.disk.create_snapshot() for host in election.world.hosts]
        wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
        recover_from_backups(election, backups)
        election.world.run_for(30)
        yield election


@pytest.mark.parametrize("other_count", [80, 0])
def test_members_of_dropped_ballots_are_counted(election, other_count):
    devices = list(election.devices)
    election.cast_again(devices)
    election.add_devices(other_count, spread_s=10, rtt_ms=70)
    assert_counted(election, devices)
    assert set(range(12)) <= set(election.list_set_voters())
