"""The lobby's rule, with the production servers and client. Times are virtual."""

import pytest
from msgspec.structs import replace
from ruvera.node.lobby.rule import RESERVE_COUNT, ROSTER_SIZE, LobbyWaitReason

from ruvera.election.entries import ClusterAborted, ClusterOpened
from ruvera.ledger.state import ElectionState
from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from ruvera.node.timing import LOBBY_TIMEOUT_S, MAX_HOLD_AGE_S, QUIET_PERIOD_S
from ruvera.protocol.frames import Present, Waiting
from ruvera.serialization import encode
from tests.simulation.device_socket import DeviceSocket
from tests.simulation.final_checks import finish_election, wait_for_receipts
from tests.simulation.gateways import restrict_gateways
from tests.simulation.observers import list_entries, list_roster_sizes, record_messages
from tests.simulation.outages import end_outage, start_outage
from tests.simulation.test_returning_members import EXPECT_LATER_ABORT


def list_wait_reasons(election):
    reasons = (node.lobby.wait_reason for node in election.world.list_programs())
    return [reason for reason in reasons if reason]


def send_hello(election, voter_index, earlier_wait_ms=0):
    """Join on a connection that answers only heartbeats, and return its socket."""
    hello = replace(election.create_hello(voter_index), earlier_wait_ms=earlier_wait_ms)

    def answer_heartbeat(socket, frame):
        if isinstance(frame, Waiting) and frame.is_reply_required:
            election.world.schedule(0, socket.deliver_to_server, encode(Present()))

    socket = DeviceSocket(election.world.hosts[1], answer_heartbeat)
    socket.deliver_to_server(encode(hello))
    return socket


def reload_page(election, voter_index, duration_s):
    """Join anew every 2 s, without stating the earlier wait, and leave for 0.2 s in between."""
    for _ in range(duration_s // 2):
        socket = send_hello(election, voter_index)
        election.world.run_for(1.8)
        socket._session.handle_disconnect()
        election.world.run_for(0.2)


def add_steady_traffic(election, voter_count, interval_s):
    devices = []
    for _ in range(voter_count):
        devices += election.add_devices(1, rtt_ms=70)
        election.world.run_for(interval_s)
    return devices


def compute_max_latency_s(devices):
    return max(device.finish_s - device.row.arrival_s for device in devices)


@pytest.mark.parametrize("voter_count", [20, 35, 40, 44, 59, 65, 90])
def test_burst_has_receipts_within_ten_seconds(election, voter_count):
    devices = election.add_devices(voter_count, spread_s=1)
    election.add_devices(1, spread_s=1, vanish_at=2 / 8)
    wait_for_receipts(election, devices, timeout_s=11)
    assert compute_max_latency_s(devices) < 10
    assert min(list_roster_sizes(election)) >= RESERVE_COUNT


def test_repeated_bursts_have_receipts_within_ten_seconds(election):
    for voter_count in 2 * [40, 44, 65, 90]:
        wait_for_receipts(election, election.add_devices(voter_count, spread_s=1), timeout_s=10)
        election.world.run_for(3)


def test_two_hundred_voters_a_minute_have_receipts_within_one_roster_and_the_reserve(election):
    devices = add_steady_traffic(election, 260, interval_s=0.3)[160:220]
    wait_for_receipts(election, devices)
    assert compute_max_latency_s(devices) < 0.3 * (ROSTER_SIZE + RESERVE_COUNT) + 1


def test_slow_devices_of_all_regions_share_one_roster(election):
    for region in range(4):
        election.add_devices(1, region=region, rtt_ms=1500, reading_s=8 + region / 2)
    election.add_devices(900, spread_s=9, reading_s=5, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=30)
    rosters = [entry.voter_indexes for entry in list_entries(election, ClusterOpened)]
    assert sum(min(roster) < 4 for roster in rosters) == 1


def test_end_of_steady_traffic_strands_nobody(election):
    wait_for_receipts(election, add_steady_traffic(election, 305, interval_s=0.125))


def test_mean_traffic_has_receipts_within_two_seconds_and_the_reserve(election):
    add_steady_traffic(election, 160, interval_s=0.3)
    devices = add_steady_traffic(election, 140, interval_s=60 / 1400)[40:100]
    assert compute_max_latency_s(devices) < 2 + 10 * 60 / 1400


@pytest.mark.parametrize("voter_count", [503, 513])
def test_end_of_heavy_traffic_strands_nobody(election, voter_count):
    add_steady_traffic(election, 160, interval_s=0.3)
    election.add_devices(voter_count, spread_s=2, rtt_ms=70)
    wait_for_receipts(election, election.devices)


def test_slow_lobbies_hand_their_voters_to_one_root(election):
    for region in range(4):
        election.add_devices(2, region=region, rtt_ms=70)
    election.world.run_for(1)
    assert max(node.lobby.voter_count for node in election.world.list_programs()) == 8
    assert list_wait_reasons(election) == [LobbyWaitReason.TOO_FEW_VOTERS]
    election.add_devices(4, rtt_ms=70)
    election.world.run_for(1)
    assert list_wait_reasons(election) == [LobbyWaitReason.RECENT_ARRIVAL]
    wait_for_receipts(election, election.devices, timeout_s=6)
    assert list_wait_reasons(election) == []


@pytest.mark.parametrize("voter_count", [10, 12, 19])
def test_small_group_is_seated_after_the_shortest_hold(election, voter_count):
    devices = election.add_devices(voter_count, rtt_ms=70)
    wait_for_receipts(election, devices)
    assert 5 < compute_max_latency_s(devices) < 7


def test_overstated_waits_form_no_roster_of_fewer_than_ten(election):
    election.add_devices(6, rtt_ms=70)
    for voter_index in (100, 101, 102):
        send_hello(election, voter_index, earlier_wait_ms=262_000)
    election.world.run_for(4)
    assert max(node.lobby.voter_count for node in election.world.list_programs()) == 9
    assert list_roster_sizes(election) == []


@pytest.mark.parametrize(("old_cast_count", "expected"), [(1, []), (10, [12])])
@pytest.mark.parametrize("close_delay_s", [50, 3600])
def test_one_stated_wait_does_not_use_up_the_reserve(
    election, close_delay_s, old_cast_count, expected
):
    election.world.run_for(LOBBY_TIMEOUT_S + QUIET_PERIOD_S)  # The start counts as an outage.
    election.schedule_close(close_delay_s)
    election.add_devices(14, rtt_ms=70)
    election.world.run_for(1)
    for voter_index in range(100, 100 + old_cast_count):
        send_hello(election, voter_index, earlier_wait_ms=262_000)
    election.world.run_for(3)
    assert list_roster_sizes(election) == expected


def test_cast_that_had_to_reconnect_is_seated_before_its_timeout(election):
    election.world.run_for(LOBBY_TIMEOUT_S + QUIET_PERIOD_S)
    with restrict_gateways(election, []):
        devices = election.add_devices(1, rtt_ms=70)
        election.world.run_for(14)
    election.world.run_for(10)
    add_steady_traffic(election, 12, interval_s=20)
    wait_for_receipts(election, devices)


def test_cast_from_an_outage_is_seated_from_the_last_reserve_before_its_timeout(election):
    election.world.run_for(LOBBY_TIMEOUT_S + QUIET_PERIOD_S)
    election.schedule_close(delay_s=290)
    start_outage(election, "partition")
    devices = election.add_devices(1, rtt_ms=70)
    election.world.run_for(230)
    end_outage(election)
    election.add_devices(14, spread_s=10, rtt_ms=70)
    wait_for_receipts(election, devices)


def test_reload_does_not_restart_the_wait_of_a_single_voter(election):
    reload_page(election, 100, duration_s=200)
    devices = election.add_devices(1, voter_index=100, rtt_ms=70)
    for _ in range(15):  # Each ticket raises the hold.
        election.add_devices(1, rtt_ms=70)
        election.world.run_for(4)
    wait_for_receipts(election, devices, timeout_s=3)


def test_reloading_voter_does_not_hold_the_reserve(election):
    devices = election.add_devices(20, rtt_ms=70)
    reload_page(election, 100, duration_s=10)
    assert all(device.has_receipt for device in devices)


def test_dissolve_does_not_restart_the_wait(election):
    devices = election.add_devices(9, rtt_ms=70)
    election.world.run_for(125)
    devices += election.add_devices(3, rtt_ms=70)
    election.world.run_for(134)
    election.add_devices(4, vanish_at=2 / 8, rtt_ms=70)
    wait_for_receipts(election, devices)
    # Line 5 forms both rosters, and the second one without the hold after the dissolve.
    assert MAX_HOLD_AGE_S < compute_max_latency_s(devices) < MAX_HOLD_AGE_S + QUIET_PERIOD_S
    [abort] = list_entries(election, ClusterAborted)
    assert abort.dissolve_proof is not None


@pytest.mark.parametrize("close_delay_s", [5, 3600])
def test_false_reports_of_every_voter_only_delay_them(election, monkeypatch, close_delay_s):
    monkeypatch.setattr(ElectionState, "get_report_count", lambda *_: 255)
    election.schedule_close(close_delay_s)
    wait_for_receipts(election, election.add_devices(20), timeout_s=150)


@pytest.mark.parametrize(("grace_s", "expected"), [(30, [20]), (60, [21])])
def test_reported_voter_joins_the_reserve_only_if_a_retry_fits(election, monkeypatch, expected):
    monkeypatch.setattr(ElectionState, "get_report_count", lambda _, voter: int(voter == 20))
    election.schedule_close(delay_s=5)
    wait_for_receipts(election, election.add_devices(21)[:20])
    assert list_roster_sizes(election) == expected


@pytest.mark.parametrize("delay_s", [0.8, 1.9])
def test_voters_of_a_lost_roster_are_seated_with_the_reserve(election, delay_s):
    starts = record_messages(election, StartCluster, should_drop=lambda _: len(starts) == 1)
    election.add_devices(ROSTER_SIZE + RESERVE_COUNT, rtt_ms=70)
    election.world.run_for(delay_s)
    election.add_devices(5, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=5 + QUIET_PERIOD_S)


def test_reserve_waits_for_the_close_and_the_quiet_period(election):
    election.schedule_close(delay_s=55)
    election.add_devices(45, rtt_ms=70)
    election.world.run_for(50)
    assert list_roster_sizes(election) == [20]
    assert list_wait_reasons(election) == [LobbyWaitReason.BEFORE_CLOSE]
    for delay_s in (QUIET_PERIOD_S - 1, 2 * QUIET_PERIOD_S - 2):
        election.add_devices(1, reading_s=5 + delay_s, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=5 + 6 * QUIET_PERIOD_S)
    assert list_roster_sizes(election) == [20, 27]
    finish_election(election)


def test_last_minute_is_no_slower_than_the_others(election):
    election.schedule_close(delay_s=20)
    devices = election.add_devices(400, spread_s=4, rtt_ms=70)
    election.world.run_for(6)
    assert sum(not device.has_receipt for device in devices) < ROSTER_SIZE + RESERVE_COUNT


@pytest.mark.parametrize(
    ("grace_s", "abort_timeout_s"),
    [(90, 20), (300, 135), pytest.param(300, 20, marks=EXPECT_LATER_ABORT)],
)
def test_reserve_waits_for_the_members_of_an_open_cluster(election, abort_timeout_s):
    election.schedule_close(delay_s=3)
    election.add_devices(15, vanish_at=5 / 8, rtt_ms=70)  # They confirm but never release.
    devices = election.add_devices(5, rtt_ms=70)
    election.world.run_for(1)
    devices += election.add_devices(20, rtt_ms=70)
    election.world.run_for(2 + QUIET_PERIOD_S + 2)
    assert list_wait_reasons(election) == [LobbyWaitReason.OPEN_CLUSTER]
    election.wait_until(lambda: list_entries(election, ClusterAborted), abort_timeout_s, "abort")
    wait_for_receipts(election, devices, timeout_s=2 + QUIET_PERIOD_S)
    finish_election(election)


def test_reserve_keeps_companions_for_the_members_of_a_stalled_cluster(election):
    election.add_devices(9, vanish_at=5 / 8, rtt_ms=70)
    devices = election.add_devices(11, rtt_ms=70)
    election.world.run_for(15)
    election.schedule_close(delay_s=4)
    wait_for_receipts(election, devices + election.add_devices(44, spread_s=1))


@pytest.mark.parametrize("grace_s", [30])
def test_group_that_arrives_at_the_end_of_the_grace_is_not_split(election):
    election.schedule_close(delay_s=5)
    wait_for_receipts(election, election.add_devices(19, 0.5, reading_s=33, rtt_ms=70))


def test_quiet_period_restarts_after_an_outage(election):
    election.schedule_close(delay_s=5)
    election.add_devices(12, region=0, rtt_ms=70)
    election.world.run_for(5 + QUIET_PERIOD_S - 2)
    start_outage(election, "partition")
    election.world.run_for(2)
    end_outage(election)
    election.world.run_for(QUIET_PERIOD_S - 2)
    assert list_roster_sizes(election) == []
    wait_for_receipts(election, election.devices, timeout_s=15)


@pytest.mark.parametrize(("voter_count", "expected"), [(19, [19]), (25, [13, 12])])
def test_oldest_voters_are_seated_before_a_cast_times_out(election, voter_count, expected):
    devices = add_steady_traffic(election, voter_count, interval_s=250 / voter_count)
    wait_for_receipts(election, devices)
    assert MAX_HOLD_AGE_S < compute_max_latency_s(devices) < MAX_HOLD_AGE_S + 2
    assert list_roster_sizes(election) == expected


@pytest.mark.parametrize(("grace_s", "remaining_s"), [(5, 4), (60, 15), (60, 1)])
def test_ten_voters_are_seated_shortly_before_the_grace_ends(election, grace_s, remaining_s):
    election.schedule_close(delay_s=5)
    devices = election.add_devices(10, reading_s=5 + grace_s - remaining_s, rtt_ms=70)
    wait_for_receipts(election, devices)
    finish_election(election)


@pytest.mark.parametrize("grace_s", [15])
def test_stalled_cluster_does_not_hold_the_reserve_past_the_grace(election):
    election.schedule_close(delay_s=3)
    election.add_devices(20, vanish_at=5 / 8, rtt_ms=70)
    election.world.run_for(1)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70))


@pytest.mark.parametrize("field", ["signature", "join_id", "gateway", "voter_index"])
@pytest.mark.parametrize("message_type", [SubmitTickets, StartCluster])
def test_forged_ticket_enters_no_roster(election, message_type, field):
    submissions = record_messages(election, SubmitTickets, lambda _: len(submissions) <= 10)
    for voter_index in range(100, 110):
        socket = send_hello(election, voter_index)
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
        message = StartCluster(bytes(32), (ticket, *valid_tickets), False)
    election.world.hosts[2].runtime.send(0, message)
    wait_for_receipts(election, election.add_devices(20), timeout_s=10)
    assert list_roster_sizes(election) == [20]
