"""A gateway's early connections, queue, availability and distrust of its peers."""

from math import ceil, inf

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import Submit
from ruvera.consensus.replica import Replica
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.coordinator.messages import ForwardReply, ForwardRequest
from ruvera.node.gateway import cast_scheduler
from ruvera.node.gateway.queue_balancer import QueueWaitReply, QueueWaitRequest
from ruvera.node.lobby.placement import Placement
from ruvera.node.routing import Envelope
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import Period, RefusalReason, WaitReason
from ruvera.serialization import encode
from ruvera.server.admission import AdmissionControl
from ruvera.server.client_hello import ClientKind
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.gateways import RawDevice, create_open, limit_capacity
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import (
    MissedConditionError,
    assert_counted,
    expect_missed_condition,
    select_follower,
)


def record_frames(election, frame_type):
    """Return a list that receives (server index, frame) for each frame of `frame_type`."""
    records = []

    def record_frame(socket, frame):
        if isinstance(frame, frame_type):
            records.append((socket.host.index, frame))

    election.frame_observers.append(record_frame)
    return records


def disable_balancing(election):
    election.world.message_filters.append(lambda *items: not isinstance(items[2], QueueWaitRequest))


def test_page_stays_open_for_twelve_minutes_on_one_connection_with_few_frames(election):
    records = record_frames(election, object)
    devices = election.add_devices(25, reading_s=720, rtt_ms=70)
    election.world.run_for(719)
    assert len(records) <= (2 + 720 // 45) * len(devices)
    wait_for_receipts_or_deposits(election, devices, timeout_s=10)
    assert len(election.sockets) == len(devices)
    assert_counted(election, election.devices, timeout_s=0)


@pytest.mark.parametrize("action", ["kill", "power_loss", "partition"])
def test_open_pages_cast_after_the_loss_of_their_gateway(election, action):
    host = select_follower(election)
    devices = election.add_devices(25, reading_s=20, region=host.region, rtt_ms=70)
    election.world.run_for(10)
    assert host.program.gateway.idle_count == len(devices)
    if action == "partition":
        election.world.isolate_servers([host.index])
        election.world.run_for(5)
        assert host.program.gateway.session_count == 0
    else:
        election.crash_server(host.index, is_power_loss=action == "power_loss")
    assert_counted(election, devices, timeout_s=20)


def test_casts_leave_a_killed_gateway_before_open_pages(election):
    host = select_follower(election)
    election.add_devices(40, reading_s=60, region=host.region, rtt_ms=10)
    election.add_devices(5, reading_s=1, region=host.region, rtt_ms=10)
    election.world.run_for(2)
    assert host.program.gateway.session_count == 45
    election.crash_server(host.index)
    election.world.run_for(0.1)
    sockets = election.sockets[45:]
    assert sum(socket.hello is not None for socket in sockets) == 5
    assert len(sockets) < 15
    election.world.run_for(2)
    assert sum(node.gateway.idle_count for node in election.list_honest_nodes()) == 40


@pytest.mark.parametrize("grace_s", [10])
def test_open_page_is_told_of_each_period_with_its_proof(election):
    page = RawDevice(election, 1, create_open(election, 0))
    election.schedule_close(delay_s=2)
    election.world.run_for(20)
    states = [(item.period, item.grace_entry is not None) for item in page.received]
    assert (states[0], states[-1]) == ((Period.OPEN, False), (Period.CLOSED, True))
    assert (Period.GRACE, True) in states


def test_welcome_has_the_receipt_of_a_counted_voter_and_no_key_outside_the_roll(election):
    wait_for_receipts(election, election.add_devices(20))
    election.world.run_for(1)
    pages = [RawDevice(election, 1, create_open(election, index)) for index in (0, 20, 2**31 - 1)]
    election.world.run_for(0.5)
    counted, uncounted, unknown = (page.received[0] for page in pages)
    assert (counted.receipt.voter_index, uncounted.receipt) == (0, None)
    assert uncounted.voter_key == election.configuration.roll.get_public_key(20)
    assert (unknown.voter_key, unknown.receipt) == (None, None)


@pytest.mark.parametrize("is_surging", [False, True])
def test_surging_gateway_sends_no_heartbeat_and_keeps_its_devices(
    election, monkeypatch, is_surging
):
    monkeypatch.setattr(Placement, "is_surging", lambda _: is_surging)
    heartbeats = record_frames(election, frames.Waiting)
    devices = election.add_devices(20, reading_s=2, rtt_ms=70)
    election.add_devices(12, reading_s=2.1, rtt_ms=70)
    wait_for_receipts(election, devices)
    assert (not heartbeats, len(election.sockets)) == (is_surging, len(election.devices))


def test_devices_leave_a_paused_gateway_within_a_second(election):
    host, hellos = select_follower(election), record_frames(election, frames.Hello)
    devices = election.add_devices(5, reading_s=1, region=host.region, rtt_ms=70)
    election.world.run_for(1.3)
    host.pause()
    election.world.run_for(1)
    assert sum(server != host.index for server, _ in hellos) == len(devices)


def test_cast_waits_for_a_key_generation_with_a_crashed_and_a_slow_server():
    with SimulatedElection(0, 5, grace_s=30) as election:
        election.crash_server(4)
        devices = election.add_devices(20, reading_s=0, rtt_ms=20)
        election.world.hosts[3].extra_fsync_s = 1
        assert_counted(election, devices)


def test_cast_waits_for_a_key_generation_that_misses_the_opening_time():
    with SimulatedElection(0, 5, grace_s=30) as election:
        world = election.world
        world.message_filters.append(lambda *items: world.now_s > 4 or type(items[2]) is not Submit)
        world.run_for(2)
        devices = election.add_devices(20, reading_s=0, rtt_ms=20)
        world.run_for(2)
        assert election.get_state().election_key is None
        assert_counted(election, devices)


@pytest.mark.parametrize(("after_close_s", "is_final"), [(-10, False), (2, False), (15, True)])
@pytest.mark.parametrize("grace_s", [10])
def test_isolated_gateway_sends_no_welcome_that_an_amendment_could_supersede(
    election, after_close_s, is_final
):
    host = select_follower(election)
    election.schedule_close(delay_s=10)
    election.world.run_for(10 + after_close_s)
    election.world.isolate_servers([host.index])
    election.world.run_for(2)
    page = RawDevice(election, host.index, create_open(election, 0))
    assert type(page.received[0]) is (frames.Welcome if is_final else frames.RetryAfter)


def test_welcome_keeps_no_replaced_checkpoint(election):
    RawDevice(election, 1, create_open(election, 30))
    wait_for_receipts(election, election.add_devices(20))
    [welcome] = RawDevice(election, 1, create_open(election, 31)).received
    replica = election.world.hosts[1].program.context.replica
    assert welcome.opening_entry.checkpoint == replica.checkpoint


@pytest.mark.parametrize("has_key", [False, True])
def test_welcome_proves_the_election_key_only_to_a_device_that_lacks_it(election, has_key):
    key = election.fetch_election_key() if has_key else None
    credential = election.configuration.credentials[0]
    device = Device(election.manifest, key, credential, None, election.rng)
    [welcome] = RawDevice(election, 1, frames.decode_device_frame(device.build_open())).received
    assert (welcome.opening_entry is None) == has_key
    device.handle_frame(encode(welcome))
    device.cast(1)
    assert device.can_build_hello


def test_invalid_open_is_refused(election):
    frame = create_open(election, 0)
    for sent_frames, expected_reason in [
        ([replace(frame, version=2)], RefusalReason.UNSUPPORTED_VERSION),
        ([replace(frame, manifest_digest=bytes(32))], RefusalReason.WRONG_ELECTION),
        ([frame, frame], RefusalReason.MALFORMED_FRAME),
        ([election.create_hello(0), frame], RefusalReason.MALFORMED_FRAME),
    ]:
        assert RawDevice(election, 1, *sent_frames).received[-1].reason is expected_reason
    assert election.world.hosts[1].program.gateway.session_count == 0


def test_restarted_gateway_prioritizes_its_replay_and_answers_no_device(election):
    host, first_frames = (
        election.world.hosts[1],
        (create_open(election, 0), election.create_hello(0)),
    )
    election.crash_server(host.index)
    host.start()
    assert host.program.gateway.should_prioritize_replay
    for frame in first_frames:
        assert RawDevice(election, host.index, frame).received == [frames.RetryAfter(0)]
    election.world.run_for(1)
    assert not host.program.gateway.should_prioritize_replay


XFAIL_K851 = expect_missed_condition("K851: without load reports, late proofs cause look-ups")


@pytest.mark.parametrize(
    ("max_session_count", "has_load_reports"),
    [(5000, False), (40, True), pytest.param(40, False, marks=XFAIL_K851)],
)
@pytest.mark.parametrize("grace_s", [DEFAULT_GRACE_S])
def test_five_times_capacity_in_uneven_regions_is_served_in_order_at_full_rate(
    election, monkeypatch, max_session_count, has_load_reports
):
    monkeypatch.setattr(cast_scheduler, "MAX_SESSION_COUNT", max_session_count)
    if has_load_reports:
        set_loads(election, dict.fromkeys(range(len(election.world.hosts)), 0.1))
    limit_capacity(election, monkeypatch, voters_per_s=2.5)
    start_s, admission_times_s = election.world.now_s, {}

    def record_admission(scheduler, cast):
        admission_times_s.setdefault(cast.voter_index, election.world.now_s)
        admit_cast(scheduler, cast)

    admit_cast = cast_scheduler.CastScheduler._admit_cast
    monkeypatch.setattr(cast_scheduler.CastScheduler, "_admit_cast", record_admission)
    for region, count in enumerate((160, 120, 80, 40)):
        election.add_devices(count, spread_s=32, region=region)
    election.schedule_close(delay_s=32)
    wait_for_receipts_or_deposits(election, election.devices)
    connection_count = len(election.sockets)
    drain_s = len(election.devices) / 2.5
    assert max(admission_times_s.values()) - start_s < drain_s / 0.9
    for rank, device in enumerate(sorted(election.devices, key=lambda item: item.row.arrival_s)):
        # A set may count a queued cast, which is then never admitted.
        served_s = admission_times_s.get(device.row.voter_index, device.deposit_s)
        turn_error_s = served_s - start_s - rank / 2.5
        assert turn_error_s < 0.2 * drain_s
    assert_counted(election, election.devices, timeout_s=0)
    if connection_count >= 2 * len(election.devices):
        raise MissedConditionError(
            f"{len(election.devices)} devices made {connection_count} connections"
        )


def test_throttled_gateway_hands_its_queue_to_idle_peers_within_two_seconds(election, monkeypatch):
    host = select_follower(election)
    monkeypatch.setattr(host.program.gateway.load.limit, "admits_voter", lambda _: False)
    election.add_devices(200, spread_s=4, region=host.region, rtt_ms=70)
    election.world.run_for(6)
    assert host.program.gateway.queued_count == 0


def test_full_gateway_evicts_open_pages_then_the_latest_casts_and_no_seated_member(
    election, monkeypatch
):
    monkeypatch.setattr(cast_scheduler, "MAX_SESSION_COUNT", 3)
    limit_capacity(election, monkeypatch, voters_per_s=0)

    def cast_ballot(voter_index, **fields):
        return RawDevice(election, 1, replace(election.create_hello(voter_index), **fields))

    early, page = (
        cast_ballot(0, earlier_wait_ms=9000),
        RawDevice(election, 1, create_open(election, 1)),
    )
    late, middle = cast_ballot(2), cast_ballot(3, earlier_wait_ms=5000)
    assert (page.is_redirected, late.received[-1].reason) == (True, WaitReason.QUEUED)
    seated = cast_ballot(4, cluster_id=bytes(32))
    assert [item.is_redirected for item in (late, middle, early, seated)] == [True] + 3 * [False]
    assert election.world.hosts[1].program.gateway.queued_count == 2
    welcome, retry = RawDevice(election, 1, create_open(election, 5)).received
    assert welcome.opening_entry is not None
    assert retry.delay_ms > 0


def test_silent_connections_evict_only_each_other(election, monkeypatch):
    monkeypatch.setattr(cast_scheduler, "MAX_PENDING_COUNT", 2)
    devices = [RawDevice(election, 1, create_open(election, 0))]
    devices += [RawDevice(election, 1) for _ in range(3)]
    assert [item.is_redirected for item in devices] == [False, True, False, False]
    election.world.run_for(21)
    assert [item.is_redirected for item in devices] == [False, True, True, True]


def test_connections_are_limited_only_by_the_free_sessions_behind_a_long_queue(
    election, monkeypatch
):
    monkeypatch.setattr(cast_scheduler, "MAX_SESSION_COUNT", 200)
    limit_capacity(election, monkeypatch, voters_per_s=0)
    disable_balancing(election)
    gateway, rates = election.world.hosts[1].program.gateway, []
    for voter_index in range(200):
        rates.append(gateway.get_max_connection_rate())
        RawDevice(election, 1, election.create_hello(voter_index))
    assert rates[:60] == 60 * [inf]
    assert rates[60:] == [max(200 - x, cast_scheduler.MIN_CONNECTION_RATE) for x in range(60, 200)]


def test_retrying_devices_are_accepted_behind_a_queue_without_goodput(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=0)
    disable_balancing(election)
    host = election.world.hosts[1]
    control = AdmissionControl(host.runtime, host.program.gateway, 0, get_busy_time_s=lambda: 0.0)
    for voter_index in range(100):
        RawDevice(election, 1, election.create_hello(voter_index))
    waiting_count = 1000
    for _ in range(300):
        election.world.run_for(0.1)
        for _ in range(ceil(waiting_count / 40)):  # Each device retries every 4 s.
            waiting_count -= control.admit_client(ClientKind.DEVICE)
    # MIN_CONNECTION_RATE alone accepts 150 devices in these 30 s.
    assert waiting_count < 250


def test_retries_of_refused_devices_do_not_make_a_full_gateway_evict_more(election, monkeypatch):
    monkeypatch.setattr(cast_scheduler, "MAX_SESSION_COUNT", 100)
    limit_capacity(election, monkeypatch, voters_per_s=0)
    disable_balancing(election)
    host = election.world.hosts[1]
    control = AdmissionControl(host.runtime, host.program.gateway, 0, get_busy_time_s=lambda: 0.0)
    for voter_index in range(100):
        RawDevice(election, 1, election.create_hello(voter_index))
    accepted_count = 0
    for _ in range(100):
        election.world.run_for(0.1)
        accepted_count += sum(control.admit_client(ClientKind.DEVICE) for _ in range(50))
        assert control.admit_client(ClientKind.OTHER_READER)
    assert accepted_count == pytest.approx(11 * cast_scheduler.MIN_CONNECTION_RATE, abs=1)


SHORT_QUEUED_TIMEOUT = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K600: the grace bounds every queued timeout"
)


@pytest.mark.parametrize("grace_s", [DEFAULT_GRACE_S, pytest.param(30, marks=SHORT_QUEUED_TIMEOUT)])
def test_queued_devices_keep_their_gateways_long_before_the_close(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=0)
    disable_balancing(election)
    records = record_frames(election, frames.Waiting)
    previous_count = len(election.sockets)
    devices = election.add_devices(10, rtt_ms=70)
    election.world.run_for(60)
    assert election.world.hosts[1].program.lifecycle.clock.get_time_until_close_s() > 600
    assert {frame.reason for _, frame in records} == {WaitReason.QUEUED}
    assert not any(device.result for device in devices)
    if (connection_count := len(election.sockets) - previous_count) > len(devices):
        pytest.fail(f"{len(devices)} queued devices opened {connection_count} connections")


def test_one_voter_cannot_fill_the_queue(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=0)
    for hello in [election.create_hello(0)] * 5 + [election.create_hello(1) for _ in range(5)]:
        RawDevice(election, 1, hello)
    assert election.world.hosts[1].program.gateway.queued_count == 1 + 3


@pytest.mark.parametrize("voters_per_s", [0, 1000], ids=["queue", "lobby"])
def test_silent_device_loses_its_position(election, monkeypatch, voters_per_s):
    limit_capacity(election, monkeypatch, voters_per_s)
    disable_balancing(election)
    election.schedule_close()
    silent, present = (RawDevice(election, 1, election.create_hello(index)) for index in (0, 1))
    silent.answers_heartbeats = False
    election.world.run_for(15)
    assert (silent.is_redirected, present.is_redirected) == (True, False)


def test_devices_that_vanished_three_seconds_ago_get_no_seat_near_close(election):
    election.schedule_close(delay_s=60)
    vanishing_devices = election.add_devices(15, rtt_ms=70)
    election.world.run_for(30)
    election.silence_devices(vanishing_devices)
    election.world.run_for(3)
    rosters = record_frames(election, frames.Roster)
    wait_for_receipts(election, election.add_devices(45, rtt_ms=70))
    assert min(item.header.voter_index for _, roster in rosters for item in roster.members) == 15


def test_waiting_voters_return_to_the_lobby_after_they_change_their_gateway(election):
    devices = election.add_devices(9, rtt_ms=70)
    election.world.run_for(44)
    election.world.run_for(3)
    assert max(node.lobby.voter_count for node in election.world.list_programs()) == 9
    assert len(election.sockets) == 2 * len(devices)


@pytest.mark.parametrize("is_queued", [False, True])
def test_cast_that_is_about_to_time_out_gets_no_seat(election, monkeypatch, is_queued):
    limit_capacity(election, monkeypatch, voters_per_s=0 if is_queued else 1000)
    device = RawDevice(election, 1, replace(election.create_hello(0), earlier_wait_ms=260_000))
    election.world.run_for(9)
    assert isinstance(device.received[-1], frames.Waiting)
    election.world.run_for(7)
    monkeypatch.undo()
    election.world.run_for(1)
    assert device.received[-1] == frames.RetryAfter(60_000)


def test_queue_survives_a_short_outage_and_leaves_in_a_long_one(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=0)
    host = select_follower(election)
    hello = replace(election.create_hello(0), earlier_wait_ms=100_000)
    device = RawDevice(election, host.index, hello)
    election.world.isolate_servers([host.index])
    election.world.run_for(8)
    assert device.received[-1].reason is WaitReason.OUTAGE
    election.world.run_for(4)
    assert device.is_redirected


def test_held_cast_gets_no_answer_from_a_server_that_catches_up(election):
    host, hellos = select_follower(election), record_frames(election, frames.Hello)
    election.crash_server(host.index)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
    election.world.isolate_servers([host.index])
    host.start()
    devices = [
        RawDevice(election, host.index, replace(hello, earlier_wait_ms=100_000))
        for _, hello in list(hellos)
    ]
    election.world.run_for(0.1)
    assert devices[-1].received[-1].reason is WaitReason.OUTAGE
    election.world.heal_partitions()
    election.world.run_until(lambda: len(devices[-1].received) > 1, 10, poll_interval_s=0.0001)
    assert host.program.context.state.ballot_count > 0
    assert not host.program.context.replica.is_ready
    assert devices[-1].is_redirected


def test_backlog_of_voters_near_close_adds_nothing_to_what_the_leader_sends(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=0)
    leader, message_sizes = election.find_leader(), []

    def record_size(sender, _receiver, message):
        message_sizes.append(len(encode(message)) * (sender == leader))
        return True

    election.schedule_close(delay_s=19)
    election.world.run_for(1)  # The step of the clocks causes a tick.
    election.world.message_filters.append(record_size)
    election.world.run_for(5)
    idle_bytes = sum(message_sizes)
    for voter_index in range(1000):
        RawDevice(election, leader - 1, election.create_hello(voter_index))
    election.world.run_for(5)
    assert sum(message_sizes) - idle_bytes == pytest.approx(idle_bytes, rel=0.2)


def test_congested_gateway_queues_voters_until_it_recovers(election):
    host = select_follower(election)
    host.program.gateway.load.event_loop_lag_s = host.extra_fsync_s = 0.8
    retries = record_frames(election, frames.RetryAfter)
    devices = election.add_devices(300, spread_s=4, region=host.region, rtt_ms=200)
    election.wait_until(lambda: retries and host.program.gateway.is_overloaded, 4, "overload")
    nodes = election.world.list_programs()
    assert [node for node in nodes if node.gateway.is_overloaded] == [host.program]
    assert {(server, frame.server_index is None) for server, frame in retries} == {
        (host.index, False)
    }
    election.world.run_for(4)
    host.program.gateway.load.event_loop_lag_s = host.extra_fsync_s = 0
    election.schedule_close(delay_s=15)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)
    assert not host.program.gateway.is_overloaded


def test_idle_gateway_queues_voters_while_their_coordinator_lags(election, monkeypatch):
    host = select_follower(election)
    coordinator = 4 if election.find_leader() == 0 else 0
    monkeypatch.setattr(Placement, "select_coordinator", lambda *_: coordinator)
    election.world.hosts[coordinator].extra_fsync_s = 0.8
    election.add_devices(300, spread_s=4, region=host.region, rtt_ms=200)
    election.wait_until(lambda: host.program.gateway.queued_count, 5, "queue")


@pytest.mark.parametrize("is_surging", [False, True])
def test_ledger_lag_limits_a_hundred_voters_except_in_a_surge(election, monkeypatch, is_surging):
    monkeypatch.setattr(Placement, "is_surging", lambda _: is_surging)
    monkeypatch.setattr(Replica, "is_lagging", True)
    for voter_index in range(100):
        RawDevice(election, 3, election.create_hello(voter_index))
    election.world.run_for(1)
    assert election.world.hosts[3].program.gateway.is_overloaded is not is_surging


@pytest.mark.parametrize("server_count", [20])
def test_congested_leader_of_a_large_region_sends_new_voters_elsewhere(election):
    leader = election.find_leader()
    election.world.run_for(1)
    admitted = RawDevice(election, leader, election.create_hello(0))
    election.world.hosts[leader].program.gateway.load.event_loop_lag_s = 0.03
    election.world.run_for(1)
    assert RawDevice(election, leader, election.create_hello(1)).received == [frames.RetryAfter(0)]
    assert not admitted.is_redirected


@pytest.mark.parametrize("fsync_s", [1, 2.5])
def test_gateway_with_slow_fsyncs_does_not_slow_its_voters(election, fsync_s):
    host, world = select_follower(election), election.world

    def measure_latency_s():
        election.add_devices(150, spread_s=8, region=1, rtt_ms=70)
        devices = election.add_devices(60, spread_s=3, region=host.region, rtt_ms=70, reading_s=1)
        world.run_for(8)
        wait_for_receipts(election, devices)
        return sorted(item.finish_s - item.row.arrival_s for item in devices)[-2]

    healthy_latency_s = measure_latency_s()
    host.extra_fsync_s = fsync_s
    election.add_devices(100, spread_s=8, region=1, rtt_ms=70)
    world.run_for(8)
    assert measure_latency_s() < 1.2 * healthy_latency_s


@pytest.mark.parametrize("server_count", [8])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_gateway_releases_its_devices_at_once_if_cut_off_but_not_for_a_lost_leader(
    election, is_cut_off
):
    world, leader = election.world, election.find_leader()
    host = world.hosts[(leader + 1) % len(world.hosts)]
    device = RawDevice(election, host.index, election.create_hello(0))
    world.run_for(1)
    if is_cut_off:
        world.isolate_servers([item.index for item in world.hosts if item.region == host.region])
    else:
        election.crash_server(leader)
    world.run_for(0.8 if is_cut_off else 5)
    assert device.is_redirected == is_cut_off


def test_gateway_without_any_route_to_the_lobby_sends_its_voters_elsewhere(election):
    world, host, leader = election.world, select_follower(election), election.find_leader()
    others = [item for item in world.hosts[1:4] if item.index not in (leader, host.index)]
    wait_for_receipts_or_deposits(
        election, election.add_devices(50, region=others[0].region, rtt_ms=70)
    )
    world.block_links([host.index], [item.index for item in world.hosts if item.index != leader])
    world.message_filters.append(lambda *arguments: not isinstance(arguments[2], Envelope))
    devices = election.add_devices(10, region=host.region)
    devices += election.add_devices(10, region=others[0].region)
    assert_counted(election, devices, timeout_s=40)


def test_gateway_without_any_route_to_the_coordinator_sends_its_members_elsewhere(
    election, monkeypatch
):
    world, host = election.world, select_follower(election)
    coordinator = 4 if election.find_leader() == 0 else 0
    monkeypatch.setattr(Placement, "select_coordinator", lambda *_: coordinator)
    deals = record_frames(election, frames.Deal)
    devices = election.add_devices(20, region=host.region, rtt_ms=70)
    world.run_until(lambda: deals, 30, poll_interval_s=0.001)
    world.block_links([coordinator], [host.index])
    world.message_filters.append(lambda *arguments: not isinstance(arguments[2], Envelope))
    wait_for_receipts(election, devices, timeout_s=30)
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize("server_count", [6])
def test_gateways_isolated_for_minutes_do_not_dissolve_a_healthy_cluster(election):
    election.world.isolate_servers([2, 3])
    election.world.run_for(125)
    dissolves, hellos = (record_frames(election, item) for item in (frames.Dissolve, frames.Hello))
    reset_voters = set()

    def reset_connection(socket, frame):
        if isinstance(frame, frames.Confirm) and socket.hello.join not in reset_voters:
            reset_voters.add(socket.hello.join)
            socket.close_server_side()

    election.frame_observers.append(reset_connection)
    wait_for_receipts(election, election.add_devices(20, region=1, rtt_ms=70), timeout_s=30)
    assert any(server in (2, 3) and hello.cluster_id for server, hello in hellos)
    assert (dissolves, election.list_exposed_voters()) == ([], [])


def test_cluster_that_a_long_outage_interrupts_is_dissolved_without_its_devices(election):
    deals, devices = record_frames(election, frames.Deal), election.add_devices(20, rtt_ms=70)
    election.world.run_until(lambda: deals, 30, poll_interval_s=0.001)
    start_outage(election, "partition")
    election.wait_for_devices(devices)
    end_outage(election)
    election.world.run_for(30)
    assert any(verdict.is_dissolved for _, _, verdict in election.ledger.entries)
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize(
    "frame",
    [
        encode(frames.Refused(RefusalReason.WRONG_CODE)),
        encode(frames.RetryAfter(60_000)),
        encode(frames.Waiting(60_000, False)),
        encode(frames.Roster(bytes(32), (), bytes(frames.MAX_SERVER_FRAME_BYTES))),
        b"\xc1",
    ],
    ids=["refused", "retry_after", "waiting", "oversized", "malformed"],
)
@pytest.mark.parametrize("is_roster", [False, True])
def test_peer_cannot_speak_for_the_gateway(election, frame, is_roster):
    hello = replace(election.create_hello(0), cluster_id=None if is_roster else bytes(32))
    join_id = compute_join_id(election.manifest.digest, hello.join.header)
    device = RawDevice(election, 1, hello)
    election.world.hosts[2].runtime.send(1, ForwardRequest(bytes(32), (join_id,), frame, is_roster))
    election.world.run_for(0.5)
    assert device.received == ([] if is_roster else [frames.Poll(bytes(32))])  # The gateway's own.


def test_peer_cannot_take_over_a_member_of_a_cluster_that_is_not_opened_yet(election):
    world, cluster_id, receivers = election.world, bytes(32), []
    hello = replace(election.create_hello(0), cluster_id=cluster_id)
    join_ids = (compute_join_id(election.manifest.digest, hello.join.header),)
    device = RawDevice(election, 1, hello)
    for sender, frame in ((2, frames.Poll(cluster_id)), (3, frames.DissolveRequest(cluster_id))):
        world.hosts[sender].runtime.send(
            1, ForwardRequest(cluster_id, join_ids, encode(frame), False)
        )
        world.run_for(0.1)
    world.message_filters.append(
        lambda _, receiver, item: not isinstance(item, ForwardReply) or receivers.append(receiver)
    )
    device.send_frame(frames.Complaint(cluster_id))
    assert (device.received, receivers) == ([frames.Poll(cluster_id)], [2])


def test_unrequested_queue_reports_move_no_voter(election, monkeypatch):
    world = election.world
    limit_capacity(election, monkeypatch, voters_per_s=10)
    disable_balancing(election)
    hellos = [replace(election.create_hello(index), earlier_wait_ms=20_000) for index in range(9)]
    devices = [RawDevice(election, 1, hello) for hello in hellos]
    world.hosts[2].runtime.send(1, QueueWaitReply(0, 16))
    world.run_for(5)
    assert not any(device.is_redirected for device in devices)
