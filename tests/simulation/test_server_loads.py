"""Servers report their CPU load, and the others move work, extend timeouts and defer copies."""

from collections import Counter
from itertools import pairwise

import pytest

from ruvera.consensus.read_barrier import BarrierReply, BarrierRequest
from ruvera.node.coordinator.messages import AttestJoins, JoinsAttested
from ruvera.node.deposits import copier
from ruvera.node.deposits.messages import StoreDeposits
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT
from ruvera.node.liveness import Ping, Pong
from ruvera.node.probes import RegionReply
from ruvera.node.server_loads import IDLE_LOAD, MIN_REPORT_INTERVAL_S, LoadReport
from ruvera.protocol import depositor, frames
from ruvera.runtime import call_periodically
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open, restrict_gateways
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.observers import record_frames, record_messages

pytestmark = pytest.mark.parametrize("server_count", [12])
ALL_SERVERS = range(12)


def get_node(election, server):
    return election.world.hosts[server].program


def list_referrals(election, server, page_count=200):
    """Open pages on `server`, and return the servers to which it refers them."""
    devices = [RawDevice(election, server, create_open(election, 0)) for _ in range(page_count)]
    answers = [device.received[-1] for device in devices]
    return [frame.server_index for frame in answers if isinstance(frame, frames.RetryAfter)]


def test_only_busy_servers_report_and_their_reports_expire(election):
    reports = record_messages(election, LoadReport)
    cpu_shares = set_loads(election, dict.fromkeys(ALL_SERVERS, 0.3) | {3: 0.9})
    assert {sender for sender, _, _ in reports} == {3}
    for node in election.world.list_programs():
        assert node.context.loads.get_load(3) == pytest.approx(0.9, abs=0.05)
    reports.clear()
    election.world.run_for(1.5)
    assert sorted(receiver for _, receiver, _ in reports) == [0, 1, 2, *range(4, 12)]
    cpu_shares[3] = 0.0
    election.world.run_for(9)
    assert not any(node.context.loads.has_reports for node in election.world.list_programs())


@pytest.mark.parametrize("message_interval_s", [0.03, 0.7, 1.2, 2.0])
def test_report_accompanies_other_messages_and_is_never_late(election, message_interval_s):
    set_loads(election, {3: 0.9})
    runtime, report_times_s, message_times_s = get_node(election, 3).context.runtime, [], []

    def record_time(sender, receiver, message):
        if (sender, receiver) == (3, 5):
            times_s = report_times_s if isinstance(message, LoadReport) else message_times_s
            times_s.append(election.world.now_s)
        return True

    election.world.message_filters.append(record_time)
    election.world.run_for(0.013)
    for _ in range(round(12 / message_interval_s)):
        runtime.send(5, RegionReply())
        election.world.run_for(message_interval_s)
    gaps_s = [later - earlier for earlier, later in pairwise(report_times_s)]
    assert 0.6 < min(gaps_s) <= max(gaps_s) < MIN_REPORT_INTERVAL_S + 0.11
    if message_interval_s < MIN_REPORT_INTERVAL_S / 2:
        assert set(report_times_s[1:]) <= set(message_times_s)


def test_holders_have_spare_cpu_time_and_span_three_regions(election):
    busy_servers = {1, 2, 3, 5}
    set_loads(election, dict.fromkeys(busy_servers, 0.95))
    samples = [get_node(election, 0).placement.select_first_holders(4) for _ in range(300)]
    assert all(len({0, *sample}) == 5 for sample in samples)
    assert all(len({server % 4 for server in [0, *sample]}) >= 3 for sample in samples)
    assert all(sample[0] % 4 for sample in samples)
    counts = Counter(server in busy_servers for sample in samples for server in sample)
    assert counts[True] < counts[False] / 10


def test_among_saturated_servers_one_that_lags_gets_the_least_work(election):
    set_loads(election, dict.fromkeys(set(ALL_SERVERS) - {4}, 1.0), lag_s=0.03)
    set_loads(election, {4: 1.0}, lag_s=0.4)
    counts = Counter(get_node(election, 0).placement.select_coordinator([0]) for _ in range(300))
    assert counts[4] < 15


@pytest.mark.parametrize(("cpu_share", "is_reduced"), [(0.6, False), (1.0, True)])
def test_gateway_without_lag_admits_fewer_casts_if_all_are_saturated(
    election, cpu_share, is_reduced
):
    RawDevice(election, 0, create_open(election, 0))
    set_loads(election, {0: 0.9})
    set_loads(election, dict.fromkeys(range(1, 12), cpu_share), lag_s=0.1)
    assert get_node(election, 0).gateway.load.limit.admits_voter(MIN_LIMIT) != is_reduced


def test_early_deposits_are_not_recorded_while_clusters_are_quick(election, monkeypatch):
    set_loads(election, dict.fromkeys(ALL_SERVERS, 0.1))
    for node in election.world.list_programs():
        node.gateway.load.record_lag(2.0)
    election.world.run_for(3)
    monkeypatch.setattr(depositor, "CLUSTER_DURATION_S", 0.0)
    monkeypatch.setattr(depositor, "EARLIEST_DEPOSIT_S", 0.1)
    monkeypatch.setattr(depositor, "HELLO_ANSWER_TIMEOUT_S", 0.05)
    deposits = record_frames(election, frames.Deposit)
    uploads = record_messages(election, StoreDeposits)
    wait_for_receipts(election, election.add_devices(20, spread_s=0.1, rtt_ms=20.0))
    assert len(deposits) == 20 and not uploads


@pytest.mark.parametrize(("cpu_share", "min_s", "max_s"), [(0.1, 0, 2.5), (0.9, 3, 20.5)])
def test_open_pages_of_a_busy_gateway_reconnect_late(election, cpu_share, min_s, max_s):
    set_loads(election, dict.fromkeys(ALL_SERVERS, cpu_share))
    server = (election.find_leader() + 1) % len(ALL_SERVERS)
    with restrict_gateways(election, [server]):
        election.add_devices(10, reading_s=100, rtt_ms=20.0)
        election.world.run_for(45)
    assert get_node(election, server).gateway.idle_count == 10
    opens = record_frames(election, frames.Open)
    for session in list(get_node(election, server).gateway._idle.open_frames):
        session.redirect()
    election.world.run_for(min_s)
    assert not opens
    election.world.run_for(max_s - min_s)
    assert len(opens) == 10


def test_busy_server_rarely_coordinates(election):
    set_loads(election, {4: 0.95})
    counts = Counter(get_node(election, 0).placement.select_coordinator([0]) for _ in range(300))
    assert counts[4] < 20 and min(counts[0], counts[8]) > 100


def test_busy_region_refers_new_pages_to_other_regions(election):
    set_loads(election, dict.fromkeys([0, 4, 8], 0.95))
    referrals = list_referrals(election, 0)
    assert 100 < len(referrals) < 170
    assert sum(server % 4 == 0 for server in referrals) < 3
    assert not list_referrals(election, 1)


def test_no_page_moves_if_nearly_all_servers_are_saturated(election):
    set_loads(election, dict.fromkeys(range(11), 1.0), lag_s=0.05)
    assert not list_referrals(election, 0)


def test_f_servers_cannot_extend_the_timeouts_of_others(election):
    for server in range(election.manifest.fault_limit):
        runtime = get_node(election, server).context.runtime
        call_periodically(runtime, 1, lambda sender=runtime: sender.send(9, LoadReport(100, 600)))
    set_loads(election, {9: 0.0})
    loads = get_node(election, 9).context.loads
    assert loads.get_load(0) > 1 and loads.own_load == IDLE_LOAD
    assert loads.extend_timeout_s(1.0) == 1.0 and not loads.is_busy


@pytest.mark.parametrize(("lag_s", "is_repeated"), [(0.0, True), (0.1, False)])
def test_lagging_attesters_get_no_second_request_within_a_second(election, lag_s, is_repeated):
    set_loads(election, dict.fromkeys(ALL_SERVERS, 0.9), lag_s)
    record_messages(election, JoinsAttested, should_drop=lambda _: True)
    requests = record_messages(election, AttestJoins)
    election.add_devices(20)
    election.world.run_until(lambda: requests, 5)
    election.world.run_for(0.9)
    first_count = sum(message.nonce == requests[0][2].nonce for _, _, message in requests)
    assert (first_count > election.manifest.fault_limit) == is_repeated


@pytest.mark.parametrize(("lag_s", "is_suspected"), [(0.0, True), (0.2, False)])
def test_lag_delays_pings_and_the_suspicion_of_a_link(election, lag_s, is_suspected):
    set_loads(election, dict.fromkeys(ALL_SERVERS, 0.9), lag_s)
    record_messages(election, Pong, should_drop=lambda _: True)
    pings, liveness = record_messages(election, Ping), get_node(election, 9).context.liveness
    liveness.probe_server(10)
    election.world.run_for(2)
    assert (10 in liveness.unreachable_servers) == is_suspected
    assert (sum(item[:2] == (9, 10) for item in pings) > 4) == is_suspected
    election.world.run_for(5)
    assert 10 in liveness.unreachable_servers


def test_confirmed_branch_asks_no_late_server_again(election):
    election.world.message_filters.append(
        lambda sender, _, message: sender < 7 or not isinstance(message, BarrierReply)
    )
    requests, results = record_messages(election, BarrierRequest), []
    get_node(election, 0).context.replica.confirm_branch(results.append)
    election.world.run_for(2.5)
    assert results == [True]
    assert sum(sender == 0 for sender, _, _ in requests) == len(ALL_SERVERS)


@pytest.mark.parametrize(("cpu_share", "max_count"), [(0.1, 4), (0.9, 1)])
def test_a_scan_copies_few_waiting_deposits(standing_election, monkeypatch, cpu_share, max_count):
    election = standing_election
    monkeypatch.setattr(copier, "MAX_ROUTINE_SCANNED_COUNT", 4)
    monkeypatch.setattr(copier, "MAX_BUSY_SCANNED_COUNT", 1)
    election.schedule_close(600)
    election.wait_for_devices(election.add_leaving_devices(12, spread_s=1, rtt_ms=70.0))
    set_loads(election, dict.fromkeys(ALL_SERVERS, cpu_share))
    table, digests = get_node(election, 0).deposits.table, list(election.deposits.deposits)
    table.erase_all()
    counts = [0]
    for _ in range(26):
        election.world.run_for(copier.SCAN_INTERVAL_S)
        counts.append(sum(map(table.has_deposit, digests)))
    assert max(later - earlier for earlier, later in pairwise(counts)) == max_count
    assert counts[-1] == len(digests)
