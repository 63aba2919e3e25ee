"""The last voters are counted when traffic stops long before the close."""

import pytest

from tests.simulation.harness.final_checks import wait_for_receipts_or_deposits
from tests.simulation.harness.scenarios import assert_counted


@pytest.mark.parametrize("fault_delay_s", [0, 0.5, 1, 1.5, 2, 2.5, 3, 3.5])
def test_voters_of_a_gateway_with_a_slow_disk_are_counted(election, fault_delay_s):
    nodes = election.world.list_programs()
    excluded = {nodes[0].placement.get_root_lobby(), nodes[0].context.replica.leader_index}
    gateway_index = min({1, 2, 3} - excluded)
    election.world.run_for(fault_delay_s)
    devices = election.add_devices(20, region=0, rtt_ms=70)
    devices += election.add_devices(4, region=gateway_index, rtt_ms=400)
    election.world.run_for(1)
    election.world.hosts[gateway_index].extra_fsync_s = 2.5
    assert_counted(election, devices)


def test_group_that_fails_over_in_steady_traffic_is_counted(election):
    for _ in range(8):
        wait_for_receipts_or_deposits(election, election.add_devices(20, rtt_ms=70))
    devices = election.add_devices(1, rtt_ms=70)
    election.world.run_for(5)
    devices += election.add_devices(16, rtt_ms=70)
    election.world.run_for(2)
    for _ in range(6):
        devices += election.add_devices(1, rtt_ms=70)
        election.world.run_for(0.13)
    assert_counted(election, devices)


def test_last_twenty_voters_of_slow_traffic_are_counted(election):
    devices = []
    for _ in range(19):
        devices += election.add_devices(1, rtt_ms=70)
        election.world.run_for(3)
    election.add_devices(1, rtt_ms=70, vanish_at=7 / 8)
    assert_counted(election, devices)
