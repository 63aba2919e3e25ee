"""A device deposits after 2 s, but its gateway records fallbacks only with spare capacity."""

from unittest.mock import Mock

import pytest

from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.election.limits import compute_max_deposits_per_kind
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.deposits.recorder import MAX_OPEN_BATCH_COUNT
from ruvera.node.gateway import deposit_backlog
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT
from ruvera.node.lifecycle.ticker import RESERVED_GRACE_S
from ruvera.node.lobby import traffic
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, limit_capacity, restrict_gateways
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.observers import list_entries, record_frames, record_messages
from tests.support.deposit_ballots import create_test_deposit

RESERVE_SIZE = 12


@pytest.fixture
def election(standing_election):
    return standing_election


@pytest.fixture
def full_reserve(election):
    election.schedule_close(600)
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE, spread_s=1, rtt_ms=70.0))


def set_event_loop_lag(election, lag_s):
    for node in election.list_honest_nodes():
        node.gateway.load.event_loop_lag_s = lag_s


def count_recorded_fallbacks(election):
    entries = list_entries(election, DepositsRecorded)
    return sum(not item.is_exclusive for entry in entries for item in entry.deposits)


def send_fallbacks(election, voter_indexes):
    """Connect devices that get no seat to one gateway, send their fallbacks, and return them."""
    record_messages(election, SubmitTickets, should_drop=lambda _: True)
    key = election.fetch_election_key()
    devices = {
        voter: RawDevice(election, 1, election.create_hello(voter)) for voter in voter_indexes
    }
    election.world.run_for(2.2)
    for voter, device in devices.items():
        assert not any(isinstance(item, frames.DepositRequest) for item in device.received)
        deposit = create_test_deposit(election.configuration, key, voter, is_exclusive=False)
        election.deposits.check_frame(Mock(state_store=device), deposit)
        device.send_frame(deposit)
    return list(devices.values())


@pytest.mark.usefixtures("full_reserve")
@pytest.mark.parametrize("device_count", [20, 100])
def test_member_of_a_stalled_cluster_deposits_after_two_seconds_in_excess_traffic(
    election, monkeypatch, device_count
):
    """L14: above 80,000 casts a minute, it was 6 s."""
    if device_count > 20:  # At this rate, a lobby waits for more than 20 members.
        monkeypatch.setattr(traffic.RateMeter, "get_rate", lambda _: 100.0)
    record_messages(
        election,
        ForwardReply,
        should_drop=lambda item: isinstance(frames.decode_device_frame(item.frame), frames.Release),
    )
    deposits = record_frames(election, frames.Deposit)
    election.add_devices(device_count, rtt_ms=40.0)
    for duration_s, expected_count in [(1.9, 0), (0.4, device_count)]:
        election.world.run_for(duration_s)
        assert len(deposits) == expected_count
    assert sum(item.public.join.header.exposure_count for item in deposits) >= 20


@pytest.mark.parametrize("is_stalled", [False, True])
def test_all_devices_deposit_exclusively_after_two_seconds_without_a_reserve(election, is_stalled):
    record_messages(election, SubmitTickets, should_drop=lambda _: True)
    if is_stalled:
        set_loads(election, {1: 0.9})
        election.world.hosts[1].program.gateway.load.record_lag(2.0)
    deposits = record_frames(election, frames.Deposit)
    with restrict_gateways(election, [1]):
        election.add_devices(24, region=election.world.hosts[1].region, rtt_ms=20.0)
        for duration_s, expected in [(1.9, []), (0.3, [True] * 24)]:
            election.world.run_for(duration_s)
            assert [deposit.public.is_exclusive for deposit in deposits] == expected


@pytest.mark.usefixtures("full_reserve")
def test_fallbacks_of_connected_devices_are_recorded_within_the_rate(election, monkeypatch):
    monkeypatch.setattr(deposit_backlog, "MAX_RATE", len(election.world.hosts))
    send_fallbacks(election, range(100, 124))
    for duration_s, expected_count in [(0.7, 10), (8, 18)]:
        election.world.run_for(duration_s)
        assert count_recorded_fallbacks(election) == expected_count


@pytest.mark.usefixtures("full_reserve")
def test_congested_gateway_leaves_the_first_part_of_the_grace_to_peer_clusters(election):
    set_event_loop_lag(election, 0.05)
    for device in send_fallbacks(election, range(100, 110)):
        device.answers_heartbeats = False
    send_fallbacks(election, range(110, 130))
    election.world.run_for(20)
    election.schedule_close(1)
    node = election.world.hosts[1].program
    clock, node.context.loads.has_backlog = node.clock, True  # No sample updates it here.
    for end_s, counts in [(election.manifest.grace_s / 2, (0, 10)), (RESERVED_GRACE_S, (10, 30))]:
        election.wait_until(lambda x=end_s: clock.get_remaining_grace_s() <= x + 1, 60, "grace")
        assert count_recorded_fallbacks(election) == counts[0]
        election.world.run_for(3)
        assert count_recorded_fallbacks(election) == counts[1]


@pytest.mark.usefixtures("full_reserve")
def test_fallbacks_of_two_clusters_are_recorded_at_once_in_light_traffic(election):
    """K520: they waited in one gateway's memory, and were lost if it then failed."""
    send_fallbacks(election, range(100, 140))
    election.world.run_for(0.7)
    assert count_recorded_fallbacks(election) == 40


@pytest.mark.usefixtures("full_reserve")
def test_congested_servers_record_no_fallback_of_a_voter_whom_peers_count(election):
    set_event_loop_lag(election, 0.05)
    deposits = record_frames(election, frames.Deposit)
    devices = election.add_devices(40, rtt_ms=600.0)
    election.wait_for_devices(devices)
    assert len(deposits) >= len(devices)
    set_event_loop_lag(election, 0.0)
    election.world.run_for(5)
    assert all(election.get_state().get_receipt_index(item.row.voter_index) for item in devices)
    assert count_recorded_fallbacks(election) == 0


UNBOUNDED_FALLBACK_SHARE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K573: MAX_RATE can be all of the traffic"
)


@pytest.mark.usefixtures("full_reserve")
@pytest.mark.parametrize("cpu_share", [0.75, pytest.param(0.65, marks=UNBOUNDED_FALLBACK_SHARE)])
def test_loaded_gateways_record_few_fallbacks_of_voters_whom_peers_count(election, cpu_share):
    """Servers on a contended host report a load just below BUSY_LOAD, and every cast is slow."""
    set_loads(election, dict.fromkeys(range(len(election.world.hosts)), cpu_share))
    deposits = record_frames(election, frames.Deposit)
    devices = election.add_devices(60, rtt_ms=600.0)
    wait_for_receipts(election, devices, 30)
    assert len(deposits) >= len(devices)
    if (recorded_count := count_recorded_fallbacks(election)) > len(devices) / 2:
        pytest.fail(f"{recorded_count} fallbacks were recorded for {len(devices)} casts")


REPEATED_FALLBACK = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K945: both gateways of a moved cast record it",
)


@pytest.mark.usefixtures("full_reserve")
@pytest.mark.parametrize(
    ("stays_congested", "allows_copies"),
    [(False, True), pytest.param(False, False, marks=REPEATED_FALLBACK), (True, False)],
)
def test_members_who_leave_a_queue_are_counted(
    election, monkeypatch, stays_congested, allows_copies
):
    deposits = record_frames(election, frames.Deposit)
    with monkeypatch.context() as patch:
        limit_capacity(election, patch, 0)
        election.wait_for_devices(election.add_leaving_devices(20, spread_s=1, rtt_ms=70.0))
        election.world.run_for(20)
        assert count_recorded_fallbacks(election) == 0
    set_event_loop_lag(election, 0.05 * stays_congested)
    election.world.run_for(3)
    # Both gateways of a cast that has moved have its deposit, and the ledger skips the second.
    assert election.get_state().deposits.recorded_count == RESERVE_SIZE + 20 * (not stays_congested)
    listed_count = count_recorded_fallbacks(election)
    assert listed_count <= (0 if stays_congested else len(deposits))
    assert not finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + 20
    if listed_count > 20 and not allows_copies:
        pytest.fail(f"the entries list {listed_count} fallbacks of 20 members")


@pytest.mark.usefixtures("full_reserve")
def test_members_of_a_queue_that_exceeds_one_set_at_the_end_of_the_grace_are_counted(
    election, monkeypatch
):
    max_count = compute_max_deposits_per_kind(election.manifest)
    limit_capacity(election, monkeypatch, 0)
    devices = election.add_devices(max_count + 20, spread_s=5, rtt_ms=70.0)
    election.world.run_for(12)
    election.schedule_close(1)
    election.wait_until(lambda: election.get_state().counts, 120, "result")
    assert all(device.deposit_s for device in devices)
    assert election.get_state().ballot_count == RESERVE_SIZE + len(devices)


@pytest.mark.usefixtures("full_reserve")
@pytest.mark.parametrize("spread_s", [0.2, 20])
def test_members_who_leave_a_queue_that_exceeds_one_set_are_counted(
    election, monkeypatch, spread_s
):
    """K469: 495 of 600 were counted."""
    with monkeypatch.context() as patch:
        limit_capacity(election, patch, 0)
        election.wait_for_devices(election.add_leaving_devices(600, spread_s, rtt_ms=70.0))
        election.world.run_for(15)
        assert count_recorded_fallbacks(election) == 0
    election.wait_for_devices(election.add_leaving_devices(5, rtt_ms=70.0))
    assert not finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + 605


@pytest.mark.parametrize("spread_s", [0.2, 5])
def test_members_who_leave_a_queue_before_any_reserve_exists_are_counted(
    election, monkeypatch, spread_s
):
    """No server proves a reserve, so the first queued casts deposit exclusively."""
    election.schedule_close(600)
    limit_capacity(election, monkeypatch, 0)
    election.wait_for_devices(election.add_leaving_devices(60, spread_s, rtt_ms=70.0))
    assert election.get_state().deposits.pending.exclusive_count >= RESERVE_SIZE
    assert not finish_election(election)
    assert election.get_state().ballot_count == 60


@pytest.mark.usefixtures("full_reserve")
def test_members_of_a_long_queue_are_counted_after_their_admission_under_lag(election, monkeypatch):
    with monkeypatch.context() as patch:
        limit_capacity(election, patch, 0)
        devices = election.add_devices(300, spread_s=1, rtt_ms=70.0)
        election.world.run_for(5)
        assert election.get_state().deposits.recorded_count == RESERVE_SIZE
    set_event_loop_lag(election, 0.05)
    election.world.run_for(8)
    state = election.get_state()
    assert count_recorded_fallbacks(election) == 0
    voter_indexes = [device.row.voter_index for device in devices]
    assert sum(not (state.has_deposit(x) or state.get_receipt_index(x)) for x in voter_indexes) < 12
    assert not finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + 300


@pytest.mark.usefixtures("full_reserve")
def test_departed_fallbacks_of_a_congested_gateway_are_counted(election):
    set_event_loop_lag(election, 0.05)
    for device in send_fallbacks(election, range(100, 160)):
        device.answers_heartbeats = False
    election.world.run_for(60)
    deferred_count = election.world.hosts[1].program.gateway.deferred_deposit_count
    assert deferred_count + count_recorded_fallbacks(election) == 60
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 120, "result")
    assert election.get_state().ballot_count == RESERVE_SIZE + 60


@pytest.mark.usefixtures("full_reserve")
def test_busy_servers_record_no_fallback_of_a_connected_device(election):
    set_loads(election, dict.fromkeys(range(5), 0.8))
    send_fallbacks(election, range(100, 110))
    election.world.run_for(5)
    assert count_recorded_fallbacks(election) == 0


@pytest.mark.usefixtures("full_reserve")
def test_final_deposits_beyond_the_recorders_queue_are_all_recorded(election, monkeypatch):
    node = election.world.hosts[1].program
    monkeypatch.setattr(node.deposits.recorder, "_max_batch_size", 1)
    set_event_loop_lag(election, 0.05)
    voter_indexes = range(100, 145)
    for device in send_fallbacks(election, voter_indexes):
        device.answers_heartbeats = False
    election.world.run_for(30)
    assert node.gateway.deferred_deposit_count == len(voter_indexes)
    election.schedule_close(1)
    election.world.run_until(lambda: election.get_state().grace_ended_index, 120)
    assert count_recorded_fallbacks(election) == len(voter_indexes)


def test_slow_holders_get_larger_batches_instead_of_more(election):
    record_messages(election, UploadAttested, should_drop=lambda _: True)
    records = record_messages(election, StoreDeposits)
    with restrict_gateways(election, [1]):
        election.add_leaving_devices(10, spread_s=8, rtt_ms=70.0)
        election.world.run_for(12)
    assert len({message for _, _, message in records}) == MAX_OPEN_BATCH_COUNT


@pytest.mark.parametrize(("server_count", "expected_limit"), [(4, MIN_LIMIT), (12, 20)])
def test_minimum_concurrency_limit_does_not_grow_with_the_servers(election, expected_limit):
    load = election.world.hosts[1].program.gateway.load
    assert load._get_min_limit() == expected_limit
