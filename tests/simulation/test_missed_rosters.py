"""A device that loses its network at several rosters in a row, while other voters are counted."""

from ruvera.protocol.frames import Roster
from tests.simulation.harness.scenarios import add_steady_traffic, assert_counted


def test_device_that_misses_each_of_its_rosters_is_counted_in_the_same_cast(election, network):
    [device] = election.add_devices(1, rtt_ms=70)
    for _ in range(5):
        network.disconnect_devices([device], 12, Roster)
        election.add_devices(12, rtt_ms=70)
        add_steady_traffic(election, 20, interval_s=1)
    assert election.get_state().deposits.has_failed_reservation(device.row.voter_index)
    assert_counted(election, [device])
