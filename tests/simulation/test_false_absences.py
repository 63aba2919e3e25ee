"""Absences that a malicious coordinator has invented."""

from tests.simulation.test_last_roster import record_two_absences


def test_voters_with_two_false_absences_join_the_only_roster_early_in_the_election(election):
    record_two_absences(election, tuple(range(8)))
    devices = election.add_devices(20, rtt_ms=70)
    election.wait_for_devices(devices)
    assert all(device.has_receipt for device in devices)
