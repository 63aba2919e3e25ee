"""Server faults while few voters have waited for minutes. Times are virtual."""

import pytest

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.protocol.frames import Certificate
from tests.simulation.harness.device_network import DeviceNetwork
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.observers import list_roster_sizes
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import assert_counted


@pytest.fixture
def grace_s():
    """These faults last for minutes after the closing time."""
    return DEFAULT_GRACE_S


@pytest.mark.parametrize("action", ["kill", "pause", "partition", "power_loss"])
@pytest.mark.parametrize(("voter_count", "wait_s", "outage_s"), [(10, 140, 30), (16, 5, 160)])
def test_small_group_is_counted_across_an_outage(
    election: SimulatedElection, action: str, voter_count: int, wait_s: float, outage_s: float
) -> None:
    devices = election.add_devices(voter_count)
    election.world.run_for(wait_s)
    start_outage(election, action)
    election.world.run_for(outage_s)
    end_outage(election)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)


def test_voters_who_failed_over_in_slow_traffic_are_counted(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=310)
    for index in range(31):
        election.add_devices(1)
        if index == 10:
            start_outage(election, "power_loss")
            end_outage(election)
        election.world.run_for(10)
    wait_for_receipts_or_deposits(election, election.devices)
    finish_election(election)


def test_three_voters_from_before_an_outage_are_counted(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=310)
    election.add_devices(3)
    election.world.run_for(99)
    start_outage(election, "kill")
    election.world.run_for(1)
    election.add_devices(20)
    election.world.run_for(50)
    end_outage(election)
    wait_for_receipts_or_deposits(election, election.devices)
    finish_election(election)


def test_voters_who_cast_together_in_an_outage_are_answered_after_it(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=205)
    start_outage(election, "kill")
    devices = election.add_devices(30)
    election.world.run_for(50)
    end_outage(election)
    wait_for_receipts_or_deposits(election, devices, timeout_s=30)
    finish_election(election)


@pytest.mark.parametrize(("close_delay_s", "outage_s"), [(235, 15), (150, 100)])
def test_outage_in_the_grace_costs_no_cast_of_the_minutes_before_the_close(
    election: SimulatedElection, close_delay_s: float, outage_s: float
) -> None:
    election.schedule_close(close_delay_s)
    devices = election.add_devices(30)
    election.world.run_for(close_delay_s + 15)
    start_outage(election, "kill")
    election.world.run_for(outage_s)
    end_outage(election)
    election.wait_until_open()
    assert_counted(election, devices)


def test_voter_who_returns_during_the_cluster_that_it_missed_is_counted(election, monkeypatch):
    network = DeviceNetwork(election, monkeypatch)
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    absent_devices = election.add_devices(1)
    election.world.run_for(1)
    network.disconnect_devices(absent_devices, 1000)
    election.world.run_for(15)
    members = election.add_devices(20)
    network.disconnect_devices(members, 15, Certificate)
    election.wait_until(lambda: list_roster_sizes(election) == [20], 60, "first roster")
    network.disconnect_devices(absent_devices, 0)
    election.add_devices(20)
    assert_counted(election, election.devices)
