"""The last cluster waits, within bounds, for the voters whose tickets have lapsed."""

import pytest
from ruvera.node.lobby.lapse_watch import LAPSE_TIMEOUT_S, MAX_LAPSE_HOLD_S

from ruvera.node.timing import QUIET_PERIOD_S
from ruvera.protocol.frames import Roster
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.gateways import restrict_gateways
from tests.simulation.observers import list_roster_sizes
from tests.simulation.outages import end_outage, start_outage
from tests.simulation.test_lobby_rules import add_steady_traffic, send_hello
from tests.simulation.violations import ViolationError


@pytest.mark.parametrize("is_root_fixed", [False, True])
@pytest.mark.parametrize(("offline_count", "offline_s"), [(19, 28), (19, 100), (7, 35)])
def test_reserve_that_lost_its_network_is_not_split(
    election, monkeypatch, offline_count, offline_s, is_root_fixed
):
    if is_root_fixed:
        monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    network = DeviceNetwork(election, monkeypatch)
    election.schedule_close(5)
    devices = election.add_devices(19, rtt_ms=70)
    election.world.run_for(2)
    network.disconnect_devices(devices[:offline_count], offline_s - 8)
    network.disconnect_devices(devices[:5], offline_s)
    wait_for_receipts(election, devices)
    assert list_roster_sizes(election) == [19]


def test_reserve_waits_for_a_member_whom_the_previous_cluster_left_out(election, monkeypatch):
    election.schedule_close(600)
    devices = election.add_devices(1, rtt_ms=70)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices, 6, Roster)
    election.world.run_for(1)
    election.add_devices(31, rtt_ms=70)
    wait_for_receipts(election, election.devices)


@pytest.mark.parametrize(
    ("action", "outage_s", "gap_s"),
    [("kill", 255, 20), ("pause", 259, 60), ("pause", 266, 20), ("kill", 272, 60)],
)
def test_casts_that_grew_old_in_an_outage_join_the_last_cluster(election, action, outage_s, gap_s):
    election.schedule_close(75)
    election.world.run_for(2)
    start_outage(election, action)
    election.world.run_for(3)
    election.add_devices(5, rtt_ms=70, vote_again_after_s=2)
    election.world.run_for(gap_s)
    election.add_devices(14, rtt_ms=70, vote_again_after_s=2)
    election.world.run_for(outage_s - gap_s)
    end_outage(election)
    wait_for_receipts(election, election.devices, timeout_s=90)


@pytest.mark.parametrize(("grace_s", "expected_hold_s"), [(600, MAX_LAPSE_HOLD_S), (100, 20)])
def test_voters_who_leave_in_turns_hold_the_reserve_for_a_bounded_time(election, expected_hold_s):
    election.schedule_close(1)
    election.add_devices(15, rtt_ms=70)
    sockets = [send_hello(election, voter) for voter in range(100, 108)]
    for index, socket in enumerate(sockets):
        election.world.schedule(15 * (index + 1), socket._session.handle_disconnect)
    election.world.run_for(QUIET_PERIOD_S + expected_hold_s - 2)
    assert list_roster_sizes(election) == []
    election.wait_until(lambda: list_roster_sizes(election), 6, "roster")


def test_one_voter_holds_the_reserve_for_a_bounded_time(election):
    devices = election.add_devices(12, rtt_ms=70)
    socket = send_hello(election, 100)
    election.world.run_for(3)
    socket._session.handle_disconnect()
    wait_for_receipts(election, devices, timeout_s=LAPSE_TIMEOUT_S + 2)


def test_no_cast_expires_in_the_hold_for_a_lapse(election):
    socket = send_hello(election, 100)
    devices = add_steady_traffic(election, 12, interval_s=21)
    socket._session.handle_disconnect()
    wait_for_receipts(election, devices)


@pytest.mark.parametrize(("outage_s", "delay_s"), [(0, 30), (10, 5), (250, 60)])
def test_restart_or_earlier_outage_does_not_explain_an_overstated_wait(election, outage_s, delay_s):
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
    send_hello(election, 100, earlier_wait_ms=262_000)
    election.world.run_for(5)
    election.add_devices(3, rtt_ms=70)
    wait_for_receipts(election, election.devices)


@pytest.mark.parametrize("seed", [0, 1, 6])
def test_repeated_short_outages_neither_hold_nor_split_the_reserve(seed):
    with SimulatedElection(seed, 5) as election:
        election.wait_until_open()
        election.schedule_close(15)
        devices = election.add_devices(24, spread_s=10, rtt_ms=70)
        followers = [host for host in election.world.hosts if host.index != election.find_leader()]
        election.crash_server(followers[0].index)
        for _ in range(22):  # Line 5 would apply in the 24th.
            followers[1].pause()
            election.world.run_for(4)
            followers[1].resume()
            election.world.run_for(7)
        assert [device.has_receipt for device in devices] == [True] * 24


@pytest.mark.parametrize("is_heavy", [False, True])
def test_gateway_selects_a_lobby_after_a_pause_has_emptied_its_rate_meters(
    election, monkeypatch, is_heavy
):
    placement = election.world.hosts[0].program.placement
    monkeypatch.setattr("ruvera.node.lobby.traffic.RateMeter.get_rate", lambda _: 0.0)
    monkeypatch.setattr(placement.traffic, "is_heavy", lambda: is_heavy)
    assert placement.select_lobby() == placement.get_root_lobby()


def test_voter_who_changes_its_gateway_at_the_lobby_timeout_is_told_the_reason(election):
    [device] = election.add_devices(1, rtt_ms=300)
    election.world.run_for(269.9)
    socket = next(item for item in reversed(election.sockets) if item.hello)
    socket._session.redirect()
    election.wait_for_devices([device])
    assert device.result.reason == "too_few_voters"


def test_cast_whose_first_ticket_was_late_does_not_expire_in_the_hold_for_a_lapse(election):
    with restrict_gateways(election, []):
        devices = election.add_devices(1, rtt_ms=70)
        election.world.run_for(27)
    election.world.run_for(2)
    socket = send_hello(election, 100)
    add_steady_traffic(election, 12, interval_s=19)
    socket._session.handle_disconnect()
    wait_for_receipts(election, devices)


def test_hold_after_an_outage_counts_five_voters_who_return_forty_seconds_later(election):
    start_outage(election, "power_loss")
    election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    end_outage(election)
    election.wait_until_open()
    for delay_s, voter_count in ((14, 2), (40, 5)):
        election.world.run_for(delay_s)
        election.add_devices(voter_count, rtt_ms=70)
    wait_for_receipts(election, election.devices)


@pytest.mark.parametrize(
    "waiting_count",
    [
        20,
        pytest.param(
            14,
            marks=pytest.mark.xfail(
                strict=True, raises=ViolationError, reason="K182: an unproven age uses no reserve"
            ),
        ),
    ],
)
def test_old_casts_that_resume_before_the_close_are_seated_in_time(election, waiting_count):
    election.schedule_close(262)
    with restrict_gateways(election, []):
        election.add_devices(3, rtt_ms=70)
        election.world.run_for(225)
    election.add_devices(waiting_count, rtt_ms=70)
    election.world.run_for(50)
    election.add_devices(2, rtt_ms=70, clock_offset_s=-60)
    wait_for_receipts(election, election.devices)


def test_old_casts_that_return_to_another_root_are_seated_in_time(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    election.schedule_close(262)
    devices = election.add_devices(3, rtt_ms=70)
    election.world.run_for(10)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices, 220)
    election.world.run_for(60)
    election.crash_server(election.list_honest_nodes()[0].placement.get_root_lobby())
    election.world.run_for(150)
    election.add_devices(14, rtt_ms=70)
    wait_for_receipts(election, election.devices)


def test_wait_before_an_earlier_cluster_does_not_explain_an_overstated_wait(election):
    election.schedule_close(290)
    socket = send_hello(election, 100)
    election.world.run_for(10)
    socket._session.handle_disconnect()
    wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
    election.world.run_for(election.close_s - 50 - election.world.now_s)
    election.add_devices(14, rtt_ms=70)
    election.world.run_for(20)
    send_hello(election, 100, earlier_wait_ms=262_000)
    election.world.run_for(5)
    election.add_devices(3, rtt_ms=70)
    wait_for_receipts(election, election.devices)


@pytest.mark.parametrize("first_gap_s", [7, 35])
def test_casts_are_seated_in_time_after_the_crash_of_their_root(election, monkeypatch, first_gap_s):
    # As among many servers, the next root has not hosted these tickets before.
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    election.schedule_close(295)
    election.add_devices(1, rtt_ms=70)
    election.world.run_for(first_gap_s)
    add_steady_traffic(election, 13, interval_s=8)
    election.world.run_for(election.close_s - 50 - election.world.now_s)
    election.crash_server(election.list_honest_nodes()[0].placement.get_root_lobby())
    wait_for_receipts(election, election.devices)
