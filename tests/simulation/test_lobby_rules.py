"""The lobby under bursts, stops and faults of traffic. Times are virtual."""

from statistics import mean

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, ClusterOpened
from ruvera.node.lobby import exclusive_requests
from ruvera.node.lobby.lobby import MIN_ROSTER_SIZE
from ruvera.node.lobby.messages import LobbyWaitReason, StartCluster, SubmitTickets
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.gateways import restrict_gateways
from tests.simulation.harness.observers import list_entries, list_roster_sizes, record_messages
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import (
    MissedConditionError,
    add_steady_traffic,
    assert_counted,
    expect_missed_condition,
    join_lobby,
    reload_page,
)

# At 200 casts a minute, the time to fill the smallest roster and to finish its cluster.
ROSTER_LATENCY_S = 0.3 * MIN_ROSTER_SIZE + 1


def list_wait_reasons(election):
    reasons = (node.lobby.wait_reason for node in election.world.list_programs())
    return [reason for reason in reasons if reason]


def compute_max_stay_s(devices):
    """Return the longest time from a cast to its receipt, or to the proof of its deposit."""
    return max((item.deposit_s or item.finish_s) - item.row.arrival_s for item in devices)


@pytest.mark.parametrize("voter_count", [20, 35, 40, 44, 59, 65, 90])
def test_burst_is_answered_within_five_seconds(election, voter_count):
    devices = election.add_devices(voter_count, spread_s=1)
    election.add_devices(1, spread_s=1, vanish_at=2 / 8)
    wait_for_receipts_or_deposits(election, devices)
    assert compute_max_stay_s(devices) < 5
    assert min(list_roster_sizes(election)) >= MIN_ROSTER_SIZE
    assert_counted(election, devices)


def test_repeated_bursts_are_answered_within_five_seconds(election):
    for voter_count in 2 * [40, 44, 65, 90]:
        wait_for_receipts_or_deposits(
            election, election.add_devices(voter_count, spread_s=1), timeout_s=1 + 5
        )
        election.world.run_for(3)
    assert_counted(election, election.devices)


@pytest.mark.parametrize("region", range(4))
def test_two_hundred_voters_a_minute_have_receipts_within_one_roster(election, region):
    """The region determines the coordinator, and the root lobby does not move."""
    placement = election.list_honest_nodes()[0].placement
    turn = placement.get_turn()
    devices = add_steady_traffic(election, 60, interval_s=0.3, region=region)
    wait_for_receipts(election, devices)
    assert placement.get_turn() == turn
    assert max(item.finish_s - item.row.arrival_s for item in devices) < ROSTER_LATENCY_S


@expect_missed_condition("K850: the slowest receipt takes 4.62 s")
def test_sixty_voters_of_all_regions_have_receipts_within_one_roster(election):
    devices = add_steady_traffic(election, 260, interval_s=0.3)[160:220]
    wait_for_receipts(election, devices)
    latency_s = max(item.finish_s - item.row.arrival_s for item in devices)
    if latency_s >= ROSTER_LATENCY_S:
        raise MissedConditionError(f"a receipt took {latency_s} s, expected {ROSTER_LATENCY_S}")


def test_two_hundred_voters_a_minute_of_all_regions_fill_consecutive_rosters(election):
    """The root lobby moves twice, which can delay a roster by up to two ticks."""
    devices = add_steady_traffic(election, 260, interval_s=0.3)[:240]
    wait_for_receipts(election, devices)
    rosters = [sorted(entry.voter_indexes) for entry in list_entries(election, ClusterOpened)]
    assert rosters[:20] == [
        list(range(x, x + MIN_ROSTER_SIZE)) for x in range(0, 240, MIN_ROSTER_SIZE)
    ]
    latencies_s = [item.finish_s - item.row.arrival_s for item in devices[::MIN_ROSTER_SIZE]]
    assert mean(latencies_s) < ROSTER_LATENCY_S and max(latencies_s) < ROSTER_LATENCY_S + 0.3


def test_slow_devices_in_heavy_traffic_deposit_and_delay_no_roster(election):
    for region in range(4):
        election.add_devices(1, region=region, rtt_ms=1500, reading_s=8 + region / 2)
    election.add_devices(900, spread_s=9, reading_s=5, rtt_ms=70)
    wait_for_receipts_or_deposits(election, election.devices, timeout_s=30)
    rosters = [entry.voter_indexes for entry in list_entries(election, ClusterOpened)]
    assert sum(min(roster) < 4 for roster in rosters) <= 1
    assert_counted(election, election.devices)


def test_slow_devices_without_an_exclusive_deposit_delay_only_one_roster(election, monkeypatch):
    monkeypatch.setattr(exclusive_requests, "SLOW_DEVICE_EXTRA_COUNT", 0)
    for region in range(4):
        election.add_devices(1, region=region, rtt_ms=1100, reading_s=6.5 + region / 2)
    election.add_devices(1000, spread_s=10.5, reading_s=3, rtt_ms=70)
    wait_for_receipts(election, election.devices[:4], timeout_s=18)
    rosters = [entry.voter_indexes for entry in list_entries(election, ClusterOpened)]
    assert [sum(voter < 4 for voter in roster) for roster in rosters if min(roster) < 4] == [4]


def test_end_of_steady_traffic_strands_nobody(election):
    assert_counted(election, add_steady_traffic(election, 305, interval_s=0.125))


def test_mean_traffic_has_receipts_within_two_seconds(election):
    add_steady_traffic(election, 160, interval_s=0.3)
    devices = add_steady_traffic(election, 140, interval_s=60 / 1400)[40:100]
    assert all(device.has_receipt for device in devices) and compute_max_stay_s(devices) < 2


@pytest.mark.parametrize("voter_count", [503, 513])
def test_end_of_heavy_traffic_strands_nobody(election, voter_count):
    add_steady_traffic(election, 160, interval_s=0.3)
    election.add_devices(voter_count, spread_s=2, rtt_ms=70)
    assert_counted(election, election.devices)


def test_slow_lobbies_hand_their_voters_to_one_root(election):
    for region in range(4):
        election.add_devices(2, region=region, rtt_ms=70)
    election.world.run_for(1)
    assert max(node.lobby.voter_count for node in election.world.list_programs()) == 8
    assert list_wait_reasons(election) == [LobbyWaitReason.TOO_FEW_VOTERS]
    election.add_devices(4, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=6)
    assert list_wait_reasons(election) == []


@pytest.mark.parametrize("voter_count", [10, 12, 19])
def test_small_group_is_answered_within_three_seconds(election, voter_count):
    devices = election.add_devices(voter_count, rtt_ms=70)
    wait_for_receipts_or_deposits(election, devices)
    assert compute_max_stay_s(devices) < 3
    assert list_roster_sizes(election) == [voter_count] * (voter_count >= MIN_ROSTER_SIZE)
    assert_counted(election, devices)


def test_overstated_waits_form_no_roster_of_fewer_than_ten(election):
    election.add_devices(6, rtt_ms=70)
    for voter_index in (100, 101, 102):
        join_lobby(election, voter_index, earlier_wait_ms=262_000)
    election.world.run_for(4)
    assert max(node.lobby.voter_count for node in election.world.list_programs()) == 9
    assert list_roster_sizes(election) == []


def test_cast_that_had_to_reconnect_is_counted(election):
    with restrict_gateways(election, []):
        devices = election.add_devices(1, rtt_ms=70)
        election.world.run_for(14)
    election.world.run_for(10)
    add_steady_traffic(election, 12, interval_s=20)
    assert_counted(election, devices)


def test_cast_from_an_outage_before_the_close_is_counted(election):
    election.schedule_close(delay_s=290)
    start_outage(election, "partition")
    devices = election.add_devices(1, rtt_ms=70)
    election.world.run_for(230)
    end_outage(election)
    election.add_devices(14, spread_s=10, rtt_ms=70)
    assert_counted(election, devices)


def test_voter_who_kept_reloading_is_counted(election):
    reload_page(election, 100, duration_s=200)
    devices = election.add_devices(1, voter_index=100, rtt_ms=70)
    for _ in range(15):
        election.add_devices(1, rtt_ms=70)
        election.world.run_for(4)
    assert_counted(election, devices, timeout_s=3)


def test_reloading_voter_delays_no_receipt(election):
    devices = election.add_devices(20, rtt_ms=70)
    reload_page(election, 100, duration_s=10)
    assert sum(device.has_receipt for device in devices) >= 19
    assert_counted(election, devices, timeout_s=0)


def test_old_casts_whose_cluster_dissolves_are_counted(election):
    devices = election.add_devices(9, rtt_ms=70)
    election.world.run_for(125)
    devices += election.add_devices(3, rtt_ms=70)
    election.world.run_for(134)
    election.add_devices(4, vanish_at=2 / 8, rtt_ms=70)
    assert_counted(election, devices)


@pytest.mark.parametrize("delay_s", [0.8, 1.9])
def test_voters_of_a_lost_roster_are_counted(election, delay_s):
    starts = record_messages(election, StartCluster, should_drop=lambda _: len(starts) == 1)
    election.add_devices(32, rtt_ms=70)
    election.world.run_for(delay_s)
    election.add_devices(5, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=5)


def test_last_minute_is_no_slower_than_the_others(election):
    election.schedule_close(delay_s=20)
    devices = election.add_devices(400, spread_s=4, rtt_ms=70)
    election.world.run_for(6)
    assert sum(not device.has_receipt for device in devices) < MIN_ROSTER_SIZE


@pytest.mark.parametrize("grace_s", [90, 300])
def test_cluster_whose_members_never_release_is_aborted_after_twenty_seconds(election):
    election.schedule_close(delay_s=3)
    election.add_devices(15, vanish_at=5 / 8, rtt_ms=70)  # They confirm but never release.
    devices = election.add_devices(5, rtt_ms=70)
    election.world.run_for(1)
    devices += election.add_devices(20, rtt_ms=70)
    election.wait_until(lambda: list_entries(election, ClusterAborted), 23, "abort")
    assert_counted(election, devices, timeout_s=0)


def test_members_of_a_cluster_that_stalls_before_the_close_are_counted(election):
    election.add_devices(9, vanish_at=5 / 8, rtt_ms=70)
    devices = election.add_devices(11, rtt_ms=70)
    election.world.run_for(15)
    election.schedule_close(delay_s=4)
    assert_counted(election, devices + election.add_devices(44, spread_s=1))


@pytest.mark.parametrize("grace_s", [30])
def test_group_that_arrives_at_the_end_of_the_grace_is_not_split(election):
    election.schedule_close(delay_s=5)
    assert_counted(election, election.add_devices(19, 0.5, reading_s=33, rtt_ms=70))


def test_voters_before_an_outage_in_the_grace_are_counted(election):
    election.schedule_close(delay_s=5)
    election.add_devices(12, region=0, rtt_ms=70)
    election.world.run_for(23)
    start_outage(election, "partition")
    election.world.run_for(2)
    end_outage(election)
    assert_counted(election, election.devices, timeout_s=15)


@pytest.mark.parametrize("voter_count", [19, 25])
def test_voters_of_slow_traffic_are_answered_within_three_seconds(election, voter_count):
    devices = add_steady_traffic(election, voter_count, interval_s=250 / voter_count)
    wait_for_receipts_or_deposits(election, devices)
    assert compute_max_stay_s(devices) < 3
    assert_counted(election, devices)


@pytest.mark.parametrize(("grace_s", "remaining_s"), [(5, 4), (60, 15), (60, 1)])
def test_ten_voters_are_counted_shortly_before_the_grace_ends(election, grace_s, remaining_s):
    election.schedule_close(delay_s=5)
    devices = election.add_devices(10, reading_s=5 + grace_s - remaining_s, rtt_ms=70)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)


@pytest.mark.parametrize("grace_s", [15])
def test_stalled_cluster_does_not_delay_others_past_the_grace(election):
    election.schedule_close(delay_s=3)
    election.add_devices(20, vanish_at=5 / 8, rtt_ms=70)
    election.world.run_for(1)
    assert_counted(election, election.add_devices(20, rtt_ms=70))


@pytest.mark.parametrize("field", ["signature", "join_id", "gateway", "voter_index"])
@pytest.mark.parametrize("message_type", [SubmitTickets, StartCluster])
def test_forged_ticket_enters_no_roster(election, message_type, field):
    submissions = record_messages(election, SubmitTickets, lambda _: len(submissions) <= 10)
    for voter_index in range(100, 110):
        socket = join_lobby(election, voter_index)
        election.world.run_for(0.2)
        socket._session.handle_disconnect()
    ticket, *valid_tickets = [message.tickets[0] for _, _, message in submissions]
    values = {"signature": bytes(64), "join_id": bytes(32), "gateway": 5, "voter_index": 10**6}
    if hasattr(ticket.join.header, field):
        header = replace(ticket.join.header, **{field: values[field]})
        ticket = replace(ticket, join=replace(ticket.join, header=header))
    else:
        ticket = replace(ticket, **{field: values[field]})
    message = SubmitTickets((ticket,))
    if message_type is StartCluster:
        message = StartCluster(bytes(32), (ticket, *valid_tickets))
    election.world.hosts[2].runtime.send(0, message)
    wait_for_receipts(election, election.add_devices(20), timeout_s=10)
    assert list_roster_sizes(election) == [20]
