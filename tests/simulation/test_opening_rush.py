"""K901: every roster waits for the whole reserve, which one silent device must not delay."""

from ruvera.election.limits import RESERVE_SIZE
from tests.simulation.harness.final_checks import finish_election


def test_device_that_vanishes_among_the_first_twelve_stops_no_cluster(standing_election):
    election = standing_election
    election.world.run_for(2)
    election.add_devices(1, rtt_ms=70.0, vanish_at=1 / 8)
    election.world.run_for(0.1)
    devices = election.add_devices(150, spread_s=0.5, rtt_ms=70.0)
    election.world.run_for(1.7)
    assert election.get_state().opened_cluster_count
    election.world.run_for(5)
    assert len(election.deposits.list_exclusive_voters()) <= RESERVE_SIZE + 2
    finish_election(election, absent_voters=[0])
    assert election.get_state().ballot_count == len(devices)
