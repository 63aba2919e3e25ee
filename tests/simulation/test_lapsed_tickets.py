"""Voters whose tickets lapse, after a lost network or an outage, are counted."""

import pytest

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.protocol.frames import Roster
from tests.simulation.harness.device_network import DeviceNetwork
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts_or_deposits
from tests.simulation.harness.gateways import restrict_gateways
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import add_steady_traffic, assert_counted, join_lobby


@pytest.fixture
def grace_s():
    """These faults last for minutes after the closing time."""
    return DEFAULT_GRACE_S


@pytest.mark.parametrize("is_root_fixed", [False, True])
@pytest.mark.parametrize(("offline_count", "offline_s"), [(19, 28), (19, 100), (7, 35)])
def test_voters_who_lost_their_network_are_counted(
    election, monkeypatch, offline_count, offline_s, is_root_fixed
):
    if is_root_fixed:
        monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    network = DeviceNetwork(election, monkeypatch)
    election.schedule_close(5)
    devices = election.add_devices(19, rtt_ms=70)
    election.world.run_for(0.5)
    network.disconnect_devices(devices[:offline_count], offline_s - 8)
    network.disconnect_devices(devices[:5], offline_s)
    assert_counted(election, devices)


def test_member_whom_the_previous_cluster_left_out_is_counted(election, monkeypatch):
    election.schedule_close(600)
    devices = election.add_devices(1, rtt_ms=70)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices, 6, Roster)
    election.world.run_for(1)
    election.add_devices(31, rtt_ms=70)
    assert_counted(election, election.devices)


@pytest.mark.parametrize(
    ("action", "outage_s", "gap_s"),
    [("kill", 255, 20), ("pause", 259, 60), ("pause", 266, 20), ("kill", 272, 60)],
)
def test_casts_that_grew_old_in_an_outage_are_counted(election, action, outage_s, gap_s):
    election.schedule_close(75)
    election.world.run_for(2)
    start_outage(election, action)
    election.world.run_for(3)
    election.add_devices(5, rtt_ms=70, vote_again_after_s=2)
    election.world.run_for(gap_s)
    election.add_devices(14, rtt_ms=70, vote_again_after_s=2)
    election.world.run_for(outage_s - gap_s)
    end_outage(election)
    assert_counted(election, election.devices, timeout_s=90)


@pytest.mark.parametrize("grace_s", [600, 100])
def test_voters_who_leave_in_turns_delay_nobody(election):
    election.schedule_close(1)
    election.add_devices(15, rtt_ms=70)
    sockets = [join_lobby(election, voter) for voter in range(100, 108)]
    for index, socket in enumerate(sockets):
        election.world.schedule(15 * (index + 1), socket._session.handle_disconnect)
    assert_counted(election, election.devices, timeout_s=3)


def test_voter_who_leaves_delays_nobody(election):
    devices = election.add_devices(12, rtt_ms=70)
    socket = join_lobby(election, 100)
    election.world.run_for(3)
    socket._session.handle_disconnect()
    assert_counted(election, devices, timeout_s=0)


def test_slow_traffic_is_counted_after_a_lapse(election):
    socket = join_lobby(election, 100)
    devices = add_steady_traffic(election, 12, interval_s=21)
    socket._session.handle_disconnect()
    assert_counted(election, devices)


@pytest.mark.parametrize(("outage_s", "delay_s"), [(0, 30), (10, 5), (250, 60)])
def test_overstated_wait_after_a_restart_strands_nobody(election, outage_s, delay_s):
    election.schedule_close(outage_s + delay_s + 50)
    election.world.run_for(2)
    if outage_s:
        start_outage(election, "power_loss")
        election.world.run_for(outage_s)
        end_outage(election)
        election.wait_until_open()
    election.world.run_for(delay_s)
    election.add_devices(14, rtt_ms=70)
    election.world.run_for(20)
    join_lobby(election, 100, earlier_wait_ms=262_000)
    election.world.run_for(5)
    election.add_devices(3, rtt_ms=70)
    assert_counted(election, election.devices)


@pytest.mark.parametrize("seed", [0, 1, 6])
def test_repeated_short_outages_strand_nobody(seed):
    with SimulatedElection(seed, 5) as election:
        election.wait_until_open()
        election.schedule_close(15)
        devices = election.add_devices(24, spread_s=10, rtt_ms=70)
        followers = [host for host in election.world.hosts if host.index != election.find_leader()]
        election.crash_server(followers[0].index)
        for _ in range(22):
            followers[1].pause()
            election.world.run_for(4)
            followers[1].resume()
            election.world.run_for(7)
        assert_counted(election, devices, timeout_s=0)


@pytest.mark.parametrize("is_heavy", [False, True])
def test_gateway_selects_a_lobby_after_a_pause_has_emptied_its_rate_meters(
    election, monkeypatch, is_heavy
):
    placement = election.world.hosts[0].program.placement
    monkeypatch.setattr("ruvera.node.lobby.traffic.RateMeter.get_rate", lambda _: 0.0)
    monkeypatch.setattr(placement.traffic, "is_heavy", lambda: is_heavy)
    assert placement.select_lobby() == placement.get_root_lobby()


def test_lone_voter_who_changes_its_gateway_late_is_told_of_the_deposit(election):
    [device] = election.add_devices(1, rtt_ms=300)
    election.world.run_for(269.9)
    socket = next(item for item in reversed(election.sockets) if item.hello)
    socket._session.redirect()
    election.wait_for_devices([device])
    assert device.result.reason == "deposited"


def test_cast_whose_first_ticket_was_late_is_counted(election):
    with restrict_gateways(election, []):
        devices = election.add_devices(1, rtt_ms=70)
        election.world.run_for(27)
    election.world.run_for(2)
    socket = join_lobby(election, 100)
    add_steady_traffic(election, 12, interval_s=19)
    socket._session.handle_disconnect()
    assert_counted(election, devices)


def test_five_voters_who_return_forty_seconds_after_an_outage_are_counted(election):
    start_outage(election, "power_loss")
    election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    end_outage(election)
    election.wait_until_open()
    for delay_s, voter_count in ((14, 2), (40, 5)):
        election.world.run_for(delay_s)
        election.add_devices(voter_count, rtt_ms=70)
    assert_counted(election, election.devices)


@pytest.mark.parametrize("waiting_count", [20, 14])
def test_old_casts_that_resume_before_the_close_are_counted(election, waiting_count):
    election.schedule_close(262)
    with restrict_gateways(election, []):
        election.add_devices(3, rtt_ms=70)
        election.world.run_for(225)
    election.add_devices(waiting_count, rtt_ms=70)
    election.world.run_for(50)
    election.add_devices(2, rtt_ms=70, clock_offset_s=-60)
    assert_counted(election, election.devices)


def test_old_casts_that_return_to_another_root_are_counted(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    election.schedule_close(262)
    devices = election.add_devices(3, rtt_ms=70)
    election.world.run_for(10)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices, 220)
    election.world.run_for(60)
    election.crash_server(election.list_honest_nodes()[0].placement.get_root_lobby())
    election.world.run_for(150)
    election.add_devices(14, rtt_ms=70)
    assert_counted(election, election.devices)


def test_overstated_wait_after_an_earlier_cluster_strands_nobody(election):
    election.schedule_close(290)
    socket = join_lobby(election, 100)
    election.world.run_for(10)
    socket._session.handle_disconnect()
    wait_for_receipts_or_deposits(election, election.add_devices(12, rtt_ms=70))
    election.world.run_for(election.close_s - 50 - election.world.now_s)
    election.add_devices(14, rtt_ms=70)
    election.world.run_for(20)
    join_lobby(election, 100, earlier_wait_ms=262_000)
    election.world.run_for(5)
    election.add_devices(3, rtt_ms=70)
    assert_counted(election, election.devices)


@pytest.mark.parametrize("first_gap_s", [7, 35])
def test_casts_are_counted_after_the_crash_of_their_root(election, monkeypatch, first_gap_s):
    # As among many servers, the next root has not hosted these tickets before.
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    election.schedule_close(295)
    election.add_devices(1, rtt_ms=70)
    election.world.run_for(first_gap_s)
    add_steady_traffic(election, 13, interval_s=8)
    election.world.run_for(election.close_s - 50 - election.world.now_s)
    election.crash_server(election.list_honest_nodes()[0].placement.get_root_lobby())
    assert_counted(election, election.devices)
