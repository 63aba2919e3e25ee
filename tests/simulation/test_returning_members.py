"""Members who lose their network during a cluster are counted after they return."""

import pytest

from ruvera.election.entries import ClusterAborted
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.lifecycle.aborts import MIN_ABORT_AGE_S
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.protocol.frames import Certificate, Deal, Dissolve, Proposal, Roster
from ruvera.runtime import Table
from ruvera.serialization import encode
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.observers import (
    list_entries,
    list_roster_sizes,
    record_frames,
    record_messages,
)
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import assert_counted


@pytest.fixture
def grace_s():
    """These faults last for minutes after the closing time."""
    return DEFAULT_GRACE_S


@pytest.mark.parametrize(
    ("offline_count", "offline_s", "close_delay_s"),
    [(5, 12, 3600), (12, 22, 1), (12, 45, 1), (5, 100, 1), (5, 100, 3600)],
)
def test_members_who_missed_the_roster_are_counted(
    election, network, offline_count, offline_s, close_delay_s
):
    election.schedule_close(close_delay_s)
    devices = election.add_devices(12, rtt_ms=70)
    network.disconnect_devices(devices[:offline_count], offline_s, Roster)
    assert_counted(election, devices)
    assert offline_s > MIN_ABORT_AGE_S or election.list_exposed_voters() == []


@pytest.mark.parametrize("frame_type", [Proposal, Certificate])
def test_members_of_a_stalled_last_cluster_are_counted(election, network, frame_type):
    election.schedule_close(1)
    devices = election.add_devices(12, rtt_ms=70)
    network.disconnect_devices(devices[:5], 80, frame_type)
    assert_counted(election, devices)


@pytest.mark.parametrize("close_delay_s", [10, 3600])
@pytest.mark.parametrize("frame_type", [Roster, Certificate])
def test_members_of_a_stalled_cluster_and_later_voters_are_counted(
    election, network, frame_type, close_delay_s
):
    election.schedule_close(close_delay_s)
    network.disconnect_devices(election.add_devices(16, rtt_ms=70), 80, frame_type)
    election.world.run_for(1)
    election.add_devices(29, rtt_ms=70)
    assert_counted(election, election.devices)


def test_members_of_a_stalled_cluster_are_counted_after_a_burst(election, network):
    network.disconnect_devices(election.add_devices(16, rtt_ms=70), 40, Certificate)
    election.world.run_for(1)
    election.add_devices(80, spread_s=4, rtt_ms=70)
    assert_counted(election, election.devices)


def test_stalled_cluster_is_aborted_early_while_other_voters_arrive(election, network):
    election.schedule_close(15)
    network.disconnect_devices(election.add_devices(9, rtt_ms=70), 1000, Roster)
    election.world.run_for(1)
    election.add_devices(23, rtt_ms=70)
    election.world.run_for(8)
    election.add_devices(68, rtt_ms=70)
    election.wait_until(lambda: list_entries(election, ClusterAborted), 25, "abort")
    assert_counted(election, election.devices[9:], absent_voters=range(9))


@pytest.mark.parametrize(
    ("voter_count", "close_delay_s", "grace_s"),
    [(32, 1, 300), (32, 1, 60), (32, 1, 200), (20, 1, 300), (20, 3600, 300)],
)
def test_cluster_whose_members_never_return_is_aborted(
    election, network, voter_count, close_delay_s
):
    election.schedule_close(close_delay_s)
    network.disconnect_devices(election.add_devices(voter_count, rtt_ms=70), 1000, Roster)
    election.wait_until(lambda: list_roster_sizes(election), 30, "cluster")
    election.wait_until(
        lambda: list_entries(election, ClusterAborted), MIN_ABORT_AGE_S + 3, "abort"
    )
    assert len(election.list_exposed_voters()) == 20


@pytest.mark.parametrize("outage_s", [1, 130])
@pytest.mark.parametrize("last_frame_type", [Roster, Deal], ids=["unopened", "opened"])
def test_members_of_a_partly_sent_roster_are_counted_after_the_crash_of_all_servers(
    election, network, last_frame_type, outage_s
):
    devices = election.add_devices(20, rtt_ms=400)
    network.disconnect_devices(devices[:10], 0.5, Roster)
    last_frames = record_frames(election, last_frame_type)
    election.world.run_until(lambda: last_frames, 30, poll_interval_s=0.001)
    start_outage(election, "power_loss")
    election.world.run_for(outage_s)
    end_outage(election)
    assert_counted(election, devices)


@pytest.mark.parametrize("condition", ["heavy_traffic", "lost_coordinator"])
def test_members_of_a_lost_roster_are_counted(election, network, monkeypatch, condition):
    devices = election.add_devices(20, rtt_ms=400)
    network.disconnect_devices(devices[:10], 0.5, Roster)
    starts, deals = record_messages(election, StartCluster), record_frames(election, Deal)
    with monkeypatch.context() as patch:
        patch.setattr(
            TrafficMeter, "is_heavy", lambda _: condition == "heavy_traffic" and bool(starts)
        )
        election.world.run_until(lambda: deals, 30, poll_interval_s=0.001)
    start_outage(election, "power_loss")
    election.world.run_for(1)
    end_outage(election)
    if condition == "lost_coordinator":
        [(_, coordinator, _)] = starts
        election.crash_server(coordinator)
    assert_counted(election, devices)


@pytest.mark.parametrize("close_delay_s", [1, 3600])
def test_members_who_missed_the_roster_of_an_adopted_cluster_are_counted(
    election, network, close_delay_s
):
    election.schedule_close(close_delay_s)
    devices = election.add_devices(20, rtt_ms=400)
    network.disconnect_devices(devices[:10], 80, Roster)
    rosters = record_frames(election, Roster)
    election.world.run_until(lambda: rosters, 30, poll_interval_s=0.001)
    start_outage(election, "power_loss")
    end_outage(election)
    assert_counted(election, devices)


def test_outage_that_ends_while_the_members_dissolve_does_not_split_them(election, network):
    is_outage_over = False
    acknowledgements = record_messages(election, EvidenceStored, lambda _: not is_outage_over)
    dissolves = record_frames(election, Dissolve)
    devices = election.add_devices(20, rtt_ms=70)
    election.wait_until(lambda: acknowledgements, 30, "draft")
    election.world.run_for(0.5)
    _, coordinator, _ = acknowledgements[0]
    for server in sorted(set(range(5)) - {coordinator, election.find_leader()})[:2]:
        election.world.hosts[server].pause()
    election.world.run_for(115)
    network.disconnect_devices(devices[:10], 20)
    election.world.run_for(20)
    assert len(set(dissolves)) == 10
    is_outage_over = True
    end_outage(election)
    assert_counted(election, devices)
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize("grace_s", [120])
def test_survivors_and_voters_of_the_last_two_seconds_of_the_grace_are_counted(election, network):
    election.schedule_close(5)
    devices = election.add_devices(16, rtt_ms=70)
    network.disconnect_devices(devices[:10], 1000, Certificate)
    election.world.run_for(5 + 120 - 2)
    late_devices = election.add_devices(30, rtt_ms=70, clock_offset_s=-200)
    assert_counted(election, devices[10:] + late_devices, absent_voters=range(10))


@pytest.mark.parametrize("grace_s", [120])
def test_members_who_return_in_the_last_two_seconds_of_the_grace_are_counted(election):
    election.schedule_close(5)
    absent_devices = election.add_devices(10, rtt_ms=70, vanish_at=5 / 8)
    election.add_devices(6, rtt_ms=70)
    election.world.run_for(5 + 120 - 2)
    election.cast_again(absent_devices)
    assert_counted(election, election.devices)
    assert election.get_state().ballot_count == RESERVE_SIZE + 16


def test_frame_that_a_peer_calls_a_roster_reaches_no_disk(election):
    share = election.rng.randbytes(64)
    request = ForwardRequest(bytes(32), (), encode(["roster", share]), is_roster=True)
    election.world.hosts[0].runtime.broadcast(range(5), request)
    election.world.run_for(1)
    values = [item for host in election.world.hosts for item in host.disk.list_values(Table.CACHE)]
    assert share not in b"".join(values)


@pytest.mark.parametrize("grace_s", [120])
def test_survivors_and_voters_of_the_last_seconds_of_the_grace_are_counted(election, network):
    election.schedule_close(5)
    devices = election.add_devices(16, rtt_ms=70)
    network.disconnect_devices(devices[:10], 1000, Certificate)
    election.world.run_for(5 + 120 - 4.5)
    later_devices = election.add_devices(30, rtt_ms=70, clock_offset_s=-200)
    assert_counted(election, devices[10:] + later_devices, absent_voters=range(10))


def test_suspensions_after_a_stalled_cluster_stop_no_later_voter(election, network):
    network.disconnect_devices(election.add_devices(20, rtt_ms=70), 1000, Roster)
    election.wait_until(lambda: election.get_state().suspended_servers, 200, "suspension")
    election.crash_server(min(set(range(5)) - election.get_state().suspended_servers))
    assert_counted(
        election, election.add_devices(45, rtt_ms=70), timeout_s=40, absent_voters=range(20)
    )


@pytest.mark.parametrize("spread_s", [1, 20])
def test_survivors_and_voters_long_before_the_close_are_counted(election, network, spread_s):
    network.disconnect_devices(election.add_devices(9, rtt_ms=70), 1000, Certificate)
    survivors = election.add_devices(11, rtt_ms=70)
    election.world.run_for(70)
    assert_counted(
        election, survivors + election.add_devices(50, spread_s, rtt_ms=70), absent_voters=range(9)
    )


def test_old_casts_of_a_stalled_cluster_are_counted(election, network):
    election.schedule_close(160)
    survivors = election.add_devices(9, rtt_ms=70)
    election.world.run_for(150)
    survivors += election.add_devices(2, rtt_ms=70)
    network.disconnect_devices(election.add_devices(9, rtt_ms=70), 1000, Certificate)
    election.world.run_for(70)
    later_devices = election.add_devices(60, rtt_ms=70, clock_offset_s=-200)
    assert_counted(election, survivors + later_devices)


@pytest.mark.parametrize("close_delay_s", [10, 100, 150])
def test_old_casts_and_returning_members_of_a_stalled_cluster_are_counted(
    election, network, close_delay_s
):
    election.schedule_close(close_delay_s)
    election.add_devices(9, rtt_ms=70)
    election.world.run_for(close_delay_s - 5)
    network.disconnect_devices(election.add_devices(11, rtt_ms=70)[:9], 80, Certificate)
    election.world.run_for(45)
    election.add_devices(12, rtt_ms=70, clock_offset_s=-200)
    assert_counted(election, election.devices)


def test_old_casts_of_a_stalled_cluster_are_counted_long_before_the_close(election, network):
    survivors = election.add_devices(9, rtt_ms=70)
    election.world.run_for(150)
    survivors += election.add_devices(2, rtt_ms=70)
    network.disconnect_devices(election.add_devices(9, rtt_ms=70), 1000, Certificate)
    election.world.run_for(30)
    assert_counted(election, survivors + election.add_devices(50, rtt_ms=70))


@pytest.mark.parametrize(
    ("offline_count", "frame_type", "waiting_count"), [(20, Roster, 12), (15, Certificate, 20)]
)
def test_members_who_return_after_a_minute_of_the_grace_are_counted(
    election, network, offline_count, frame_type, waiting_count
):
    election.schedule_close(1)
    network.disconnect_devices(election.add_devices(20, rtt_ms=70)[:offline_count], 60, frame_type)
    election.world.run_for(1)
    election.add_devices(waiting_count, rtt_ms=70, clock_offset_s=-200)
    assert_counted(election, election.devices)


def test_members_who_return_after_an_abort_are_counted(election, network):
    network.disconnect_devices(election.add_devices(20, rtt_ms=70)[:9], 130, Certificate)
    election.world.run_for(30)
    election.add_devices(80, rtt_ms=70)
    assert_counted(election, election.devices)


def test_survivors_are_counted_after_a_restart_of_all_servers(election, network):
    network.disconnect_devices(election.add_devices(9, rtt_ms=70), 1000, Certificate)
    survivors = election.add_devices(11, rtt_ms=70)
    election.world.run_for(40)
    later_devices = election.add_devices(60, rtt_ms=70)
    election.world.run_for(10)
    start_outage(election, "power_loss")
    end_outage(election)
    assert_counted(election, survivors + later_devices, absent_voters=range(9))
