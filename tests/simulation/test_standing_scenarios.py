"""With trustees, every member who stays three seconds is counted, however few vote together."""

import pytest

from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.standing_election import (
    StandingElection,
)
from tests.simulation.harness.uncounted_voters import PROMISED_STAY_S

YES, NO = 0, 1


@pytest.fixture
def election(standing_election):
    return standing_election


def assert_all_counted(election):
    assert not finish_election(election)
    voters = {device.row.voter_index for device in election.devices}
    assert election.get_state().ballot_count == len(voters)


@pytest.mark.parametrize("casts_per_minute", [20, 35, 200])
def test_slow_traffic_is_counted(election: StandingElection, casts_per_minute):
    duration_s = 60 * 40 / casts_per_minute
    election.schedule_close(duration_s + 5)
    devices = election.add_leaving_devices(
        40, duration_s, reading_s=2.0, rtt_ms=70.0, leave_after_s=PROMISED_STAY_S
    )
    election.wait_for_devices(devices)
    assert all(device.has_receipt or device.deposit_s for device in devices)
    assert_all_counted(election)


def test_members_who_never_overlap_are_counted_after_a_restart_and_a_lost_disk(election):
    world = election.world
    election.schedule_close(1500)
    for index in range(26):
        election.wait_for_devices(election.add_leaving_devices(1))
        if index == 15:
            for host in world.hosts:
                election.crash_server(host.index, is_power_loss=True)
            world.hosts[1].wipe_disk()
            for host in world.hosts:
                host.start()
            election.wait_until_open()
    assert all(device.deposit_s and not device.has_receipt for device in election.devices)
    assert_all_counted(election)
    assert election.list_set_voters() == list(range(26))
    election.cast_again(election.devices)
    election.wait_for_devices(election.devices)
    assert all(device.has_receipt for device in election.devices)


def test_casts_throughout_the_grace_are_counted():
    with StandingElection(0, 5, grace_s=260) as election:
        election.wait_until_open()
        election.schedule_close(20)
        election.add_leaving_devices(40, spread_s=2)
        for delay_s in (30, 60, 90, 120, 150, 250):
            election.add_leaving_devices(1, reading_s=20 + delay_s)
        election.world.run_for(20)
        assert_all_counted(election)


def test_seven_late_no_votes_decide_the_result(election: StandingElection):
    election.schedule_close(1500)
    for count, choice in ((7, YES), (5, NO)):
        election.add_leaving_devices(count, spread_s=2, choice=choice)
    election.world.run_for(60)
    election.wait_for_devices(election.add_leaving_devices(7, spread_s=30, choice=NO))
    assert_all_counted(election)
    assert election.get_state().counts == (7, 12)


def test_half_of_the_devices_vanish_in_a_rush(election: StandingElection):
    election.schedule_close(20)
    election.add_leaving_devices(20, spread_s=1)
    election.world.run_for(5)
    for index in range(8):
        election.add_devices(5, spread_s=3, vanish_at=index / 8)
    devices = election.add_leaving_devices(40, spread_s=3)
    election.world.run_for(15)
    assert not finish_election(election)
    state = election.get_state()
    assert all(state.get_receipt_index(device.row.voter_index) for device in devices)


def test_trustees_need_to_run_only_after_the_close(election: StandingElection):
    for trustee in election.trustees:
        trustee.crash()
    election.schedule_close(30)
    election.add_leaving_devices(15, spread_s=25)
    election.wait_until(lambda: election.get_state().grace_ended_index, 120, "end of the grace")
    election.world.run_for(30)
    assert election.get_state().ballot_count == 0
    for trustee in election.trustees[: election.manifest.trustee_threshold]:
        trustee.start()
    assert_all_counted(election)
