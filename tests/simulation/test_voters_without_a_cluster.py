"""Timely voters who find no peer cluster are counted in a set."""

import pytest

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.timing import ROOT_TURN_S
from ruvera.protocol.frames import Deal, Release, Roster
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import (
    add_voters,
    add_waiting_voters,
    assert_counted,
    fail_reservations,
    join_lobby,
    reserve_voters,
)


@pytest.mark.parametrize("frame_type", [Roster, Release])
def test_survivors_of_a_cluster_that_lost_nine_of_twenty_are_counted(election, network, frame_type):
    election.schedule_close(5)
    devices = add_voters(election, 20)
    network.disconnect_devices(devices[:9], 1000, frame_type)
    assert_counted(election, devices[9:], absent_voters=range(9))


@pytest.mark.parametrize("pause_s", [30, 300])
def test_five_voters_after_a_pause_in_the_traffic_are_counted(election, pause_s):
    election.schedule_close(pause_s + 70)
    add_voters(election, 12)
    election.world.run_for(pause_s)
    assert_counted(election, add_voters(election, 5))


@pytest.mark.parametrize("grace_s", [DEFAULT_GRACE_S])
def test_member_who_is_offline_for_a_minute_in_the_last_cluster_is_counted(election, network):
    election.schedule_close(5)
    devices = add_voters(election, 12)
    network.disconnect_devices(devices[:1], 60, Deal)
    assert_counted(election, devices)


def test_member_who_is_offline_for_five_seconds_early_in_the_election_is_counted(election, network):
    devices = election.add_devices(12, rtt_ms=70)
    network.disconnect_devices(devices[:1], 5, Deal)
    assert_counted(election, devices)


def test_casts_that_expire_one_after_another_at_the_end_of_an_outage_are_counted(election):
    election.schedule_close(75)
    election.world.run_for(2)
    start_outage(election, "kill")
    for _ in range(19):
        election.world.run_for(3)
        add_voters(election, 1)
    election.world.run_for(225)
    end_outage(election)
    assert_counted(election, election.devices)


@pytest.mark.parametrize("grace_s", [20, 10])
def test_members_with_two_failed_reservations_are_counted_in_a_short_grace(election):
    for index in range(5):
        fail_reservations(election, (index,), coordinators=(index, index))
    election.schedule_close(5)
    assert_counted(election, add_voters(election, 15))


def test_wait_that_is_overstated_after_a_long_outage_strands_nobody(election):
    election.schedule_close(320)
    election.world.run_for(2)
    start_outage(election, "kill")
    election.world.run_for(255)
    end_outage(election)
    add_voters(election, 14)
    election.world.run_for(30)
    join_lobby(election, 100, earlier_wait_ms=262_000)
    election.world.run_for(15)
    assert_counted(election, add_voters(election, 3))


def test_voters_after_a_group_that_has_left_are_counted(election):
    election.schedule_close(30)
    add_voters(election, 20)
    election.world.run_for(2)
    accomplices = add_voters(election, 12)
    election.world.run_for(5)
    election.silence_devices(accomplices)
    assert_counted(election, add_voters(election, 3))


@pytest.mark.parametrize("delay_s", [0.3, 0.05])
def test_members_of_a_roster_that_another_has_overtaken_are_counted(election, delay_s):
    election.schedule_close(5)
    tickets = add_waiting_voters(election, 30)
    for coordinator, members in ((1, tickets[:20]), (2, tickets[10:])):
        # Without a claim, as for a roster that is delayed after its claim.
        message = StartCluster(
            election.rng.randbytes(32), members, election.world.hosts[0].get_wall_time_s()
        )
        election.world.hosts[0].runtime.send(coordinator, message)
        election.world.run_for(delay_s)
    assert_counted(election, election.devices)


def test_voters_of_an_invented_cluster_are_counted(election):
    reserve_voters(election, range(12))
    election.schedule_close(5)
    assert_counted(election, add_voters(election, 12))


@pytest.mark.parametrize("grace_s", [300, 30])
def test_last_voters_are_counted_although_one_root_forms_no_roster(election, monkeypatch):
    election.schedule_close(5)
    devices = add_voters(election, 15)
    election.world.run_for(6)
    with monkeypatch.context() as patch:
        patch.setattr(Lobby, "_seat_voters", lambda *_: None)
        election.world.run_for(ROOT_TURN_S)
    assert_counted(election, devices)
