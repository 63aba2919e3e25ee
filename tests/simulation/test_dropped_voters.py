"""Members whose ballots a recovery has dropped vote again on their own devices."""

import pytest

from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.malicious_election import MaliciousElection
from tests.simulation.test_dropped_receipts import recover_from_backups
from tests.simulation.test_unavoidable_losses import expect_loss

pytestmark = pytest.mark.usefixtures("proved_ballot_count")

TOO_FEW_COMPANIONS = expect_loss("K221: a dropped ballot's second sum needs four companions")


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


@pytest.mark.parametrize("companion_count", [80, pytest.param(0, marks=TOO_FEW_COMPANIONS)])
def test_members_of_dropped_ballots_are_counted(election, companion_count):
    devices = list(election.devices)
    election.cast_again(devices)
    election.add_devices(companion_count, spread_s=10, rtt_ms=70)
    election.wait_for_devices(devices)
    assert all(election.get_state().get_receipt_index(voter) for voter in range(12))


def test_members_of_dropped_ballots_are_told_that_they_need_first_time_voters(election):
    election.cast_again(election.devices)
    election.add_devices(1, rtt_ms=70)
    election.wait_for_devices(election.devices)
    results = [device.result for device in election.devices]
    assert {result.reason for result in results} == {"too_few_voters"}
    has_notice = ["voting for the first time" in result.message for result in results]
    assert has_notice == [True] * 12 + [False]
