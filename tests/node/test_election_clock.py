"""The election clock under wrong clocks, outages, restarts and extensions."""

import math

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.amendments import AmendmentKind, sign_amendment
from ruvera.election.entries import GraceEnded, GraceStarted
from ruvera.errors import VerificationError
from ruvera.ledger.state import Phase
from ruvera.ledger.ticks import MAX_GRACE_PAUSE_S, VOTING_TICK_INTERVAL_S, TimeRange
from ruvera.node.lifecycle.clock import (
    EXTENSION_WINDOW_S,
    MAX_EXTENSION_WINDOW_COUNT,
    compute_extension_deadline_s,
)
from ruvera.node.lifecycle.majority_time import LASTING_READING_COUNT, TimeReply
from ruvera.node.lifecycle.ticker import Ticker
from ruvera.protocol.frames import Period
from ruvera.serialization import Decoder, encode
from tests.node.lifecycle_deployment import LifecycleDeployment
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.world import START_WALL_TIME_S
from tests.support.elections import OFFICER_KEY

OPEN_S, CLOSE_S, GRACE_S = 20, 60, 60
GRACE_END_S = CLOSE_S + GRACE_S


@pytest.fixture
def server_count():
    return 5


@pytest.fixture
def deployment(server_count):
    opened = LifecycleDeployment(server_count, open_s=OPEN_S, close_s=CLOSE_S, grace_s=GRACE_S)
    opened.wait_for_phase(Phase.OPEN)
    return opened


def check_transition(deployment, time_s, before, after, tolerance_s=1.5):
    deployment.run_until_time(time_s - tolerance_s)
    assert deployment.get_distinct_periods() == {before}
    deployment.run_until_time(time_s + tolerance_s)
    assert deployment.get_distinct_periods() == {after}


@pytest.mark.parametrize("clock_offset_s", [-86_400, -30, 30, 86_400])
def test_wrong_clocks_of_a_minority_with_the_leader_move_no_period(deployment, clock_offset_s):
    for host in deployment.list_hosts_from_leader()[:2]:
        host.clock_offset_s = clock_offset_s
    for time_s in (OPEN_S - 1, OPEN_S):
        deployment.run_until_time(time_s)
        for server in deployment.world.list_programs():
            assert server.clock.is_opening_ahead() == (time_s < OPEN_S)
            assert (server.clock.period is Period.BEFORE_OPENING) == (time_s < OPEN_S)
    check_transition(deployment, CLOSE_S, Period.OPEN, Period.GRACE)
    check_transition(deployment, GRACE_END_S, Period.GRACE, Period.CLOSED)


@pytest.mark.parametrize("server_count", [6])
def test_slow_clock_in_a_bare_quorum_does_not_prolong_the_grace(deployment):
    slow_host, _, _, _, *lost_hosts = deployment.list_hosts_from_leader()
    slow_host.clock_offset_s = -86_400
    for host in lost_hosts:
        host.crash()
    check_transition(deployment, GRACE_END_S, Period.GRACE, Period.CLOSED)


@pytest.mark.parametrize("clock_offset_s", [86_400, -86_400])
def test_stopped_servers_clock_error_does_not_add_up_with_later_ones(clock_offset_s):
    deployment = LifecycleDeployment(5, close_s=150, grace_s=20)
    *running_hosts, stopped_host = deployment.list_hosts_from_leader()
    deployment.run_until_time(10)
    stopped_host.clock_offset_s = clock_offset_s
    deployment.run_until_time(40)
    stopped_host.crash()
    deployment.run_until_time(41)
    for host in running_hosts[:2]:
        host.clock_offset_s = clock_offset_s
    check_transition(deployment, 150, Period.OPEN, Period.GRACE)
    deployment.run_until_time(175)
    assert all(host.program.clock.has_grace_expired() for host in running_hosts)


@pytest.mark.parametrize("clock_offset_s", [7200, -7200])
@pytest.mark.parametrize("stop_s", [10, 39])
def test_stopped_server_does_not_keep_a_brief_error_of_the_median(clock_offset_s, stop_s):
    deployment = LifecycleDeployment(5, close_s=150, grace_s=20)
    *running_hosts, stopped_host = deployment.list_hosts_from_leader()
    deployment.world.schedule_at(stop_s, stopped_host.crash)
    for time_s, wrong_count in ((30, 3), (39, 0), (65, 2)):
        deployment.run_until_time(time_s)
        for index, host in enumerate(running_hosts):
            host.clock_offset_s = clock_offset_s * (index < wrong_count)
    check_transition(deployment, 150, Period.OPEN, Period.GRACE)
    check_transition(deployment, 170, Period.GRACE, Period.CLOSED)


def test_fast_clocks_of_a_minority_do_not_convince_a_restarted_server(deployment):
    *fast_hosts, restarted_host, first, second = deployment.list_hosts_from_leader()
    for host in fast_hosts:
        host.clock_offset_s = 86_400
    for host in (first, second):
        drop_time_replies(host, [restarted_host.index])
    restarted_host.crash()
    restarted_host.start()
    deployment.run_until_time(CLOSE_S - 1)
    assert not deployment.list_entries(GraceStarted)


def drop_time_replies(host, receivers):
    send = host.runtime.send

    def send_other_messages(receiver, message):
        if not isinstance(message, TimeReply) or receiver not in receivers:
            send(receiver, message)

    host.runtime.send = send_other_messages


@pytest.mark.parametrize("clock_offset_s", [-86_400, 86_400])
def test_followers_that_reach_only_the_leader_keep_the_time(clock_offset_s):
    with SimulatedElection(seed=0, server_count=5, grace_s=GRACE_S) as election:
        election.wait_until_open()
        world, leader_index = election.world, election.find_leader()
        followers = [host for host in world.hosts if host.index != leader_index]
        followers[0].clock_offset_s = clock_offset_s
        world.block_links(*2 * [[host.index for host in followers]])
        for host in followers:
            election.crash_server(host.index)
            host.start()
            election.wait_until_open()
        election.schedule_close(delay_s=CLOSE_S)
        for duration_s, period in [
            (CLOSE_S - 1.5, Period.OPEN),
            (3, Period.GRACE),
            (GRACE_S - 3, Period.GRACE),
            (3, Period.CLOSED),
        ]:
            world.run_for(duration_s)
            assert {node.clock.period for node in world.list_programs()} == {period}


def test_clocks_that_are_wrong_at_different_times_do_not_start_the_grace(deployment):
    for host in deployment.hosts[:3]:
        host.clock_offset_s = 86_400
        deployment.world.run_for(10)
        host.clock_offset_s = 0
    assert not deployment.list_entries(GraceStarted)


@pytest.mark.parametrize("duration_s", [1, 2, 4, 6])
@pytest.mark.parametrize("start_s", [OPEN_S, CLOSE_S + 5])
@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_briefly_fast_clocks_of_a_majority_move_no_transition(
    deployment, start_s, duration_s, is_simultaneous
):
    deployment.run_until_time(start_s)
    fast_hosts = deployment.hosts[:3]
    for hosts in 2 * [[host] for host in fast_hosts] if not is_simultaneous else [fast_hosts]:
        for host in hosts:
            host.clock_offset_s = 3600
        deployment.world.run_for(duration_s)
        for host in hosts:
            host.clock_offset_s = 0
    assert not deployment.list_entries(GraceStarted if start_s < CLOSE_S else GraceEnded)
    check_transition(deployment, GRACE_END_S, Period.GRACE, Period.CLOSED)


def test_one_fast_clock_yields_no_statement_that_a_leader_could_keep(deployment):
    deployment.hosts[1].clock_offset_s = 3600
    while deployment.world.now_s < CLOSE_S - 1:
        assert not any(item.clock.is_transition_due() for item in deployment.world.list_programs())
        deployment.world.run_for(0.5)


@pytest.mark.parametrize("age_s", [100, -100, math.nan])
def test_reply_to_no_recent_request_is_ignored(deployment, age_s):
    host, *peers = deployment.hosts
    for peer in peers:
        peer.runtime.send(0, TimeReply(host.runtime.get_monotonic_s() - age_s, 0.0))
    deployment.world.run_for(0.1)
    assert abs(host.program.clock.get_time_s() - host.runtime.get_wall_time_s()) < 0.1


def test_clocks_that_are_fast_for_two_seconds_after_a_restart_yield_no_statement(deployment):
    host = deployment.list_hosts_from_leader()[1]
    host.crash()
    for item in deployment.hosts:
        item.clock_offset_s = 3600
    host.start()
    for _ in range(20):
        deployment.world.run_for(0.1)
        assert not host.program.clock.is_transition_due()


def test_repeated_reply_is_one_reading(deployment):
    deployment.run_until_time(OPEN_S + 0.5)
    host, *peers = deployment.hosts
    reply = TimeReply(host.runtime.get_monotonic_s(), START_WALL_TIME_S + 3600)
    for peer in peers * LASTING_READING_COUNT:
        peer.runtime.send(0, reply)
    for _ in range(50):
        deployment.world.run_for(0.1)
        assert not host.program.clock.is_transition_due()


@pytest.mark.parametrize("wall_time_s", [math.nan, math.inf, -1.0])
def test_time_reply_must_hold_a_time(wall_time_s):
    with pytest.raises(VerificationError):
        Decoder(TimeReply, "reply").decode(encode(TimeReply(0.0, wall_time_s)))


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("failed_count", [3, 5])
@pytest.mark.parametrize("start_s", [CLOSE_S - 20, CLOSE_S + 20])
def test_grace_pauses_while_the_ledger_is_down(deployment, fault, failed_count, start_s):
    deployment.run_until_time(start_s)
    hosts = deployment.list_hosts_from_leader()
    for host in hosts[:failed_count]:
        getattr(host, fault)()
    deployment.run_until_time(200)
    remaining_s = GRACE_END_S - max(start_s, CLOSE_S)
    for host in hosts:
        host.resume()
        host.start()
    while deployment.world.now_s < 210:
        deployment.world.run_for(0.05)
        for server in deployment.world.list_programs():
            if server.replica.is_ready:
                assert server.clock.get_remaining_grace_s() == pytest.approx(remaining_s - 4, abs=7)
    state = deployment.wait_for_leader().state
    [outage] = state.voting_ticks.list_outages()
    assert 0 <= outage.started_at_s - START_WALL_TIME_S - start_s <= VOTING_TICK_INTERVAL_S
    assert outage.ended_at_s == START_WALL_TIME_S + 200
    [pause] = state.grace_ticks.list_pauses(state.closes_at_s)
    assert [time_s - START_WALL_TIME_S for time_s in pause] == pytest.approx(
        [max(start_s, CLOSE_S), 202], abs=4
    )
    for time_s in range(210, 270):
        deployment.run_until_time(time_s)
        for server in deployment.world.list_programs():
            if abs(late_s := time_s - 201 - remaining_s) >= 4:
                assert server.clock.has_grace_expired() == (late_s > 0)
            if abs(late_s := time_s - 201 - EXTENSION_WINDOW_S) >= 4:
                assert server.clock.period is (Period.CLOSED if late_s > 0 else Period.GRACE)


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("informed_count", [1, 5])
@pytest.mark.parametrize("has_ticked", [False, True])
def test_outage_that_begins_at_the_opening_pauses_the_grace(
    monkeypatch, fault, informed_count, has_ticked
):
    is_tick_enabled, handle_tick = has_ticked, Ticker.measure_time
    monkeypatch.setattr(Ticker, "measure_time", lambda self: is_tick_enabled and handle_tick(self))
    deployment = LifecycleDeployment(5, open_s=0, close_s=CLOSE_S, grace_s=GRACE_S)
    states = [server.state for server in deployment.world.list_programs()]
    deployment.world.run_until(
        lambda: sum(state.phase is Phase.OPEN for state in states) >= informed_count, 30
    )
    is_tick_enabled = True
    for host in deployment.hosts:
        getattr(host, fault)()
    deployment.run_until_time(200)
    for host in deployment.hosts:
        host.resume()
        host.start()
    check_transition(deployment, 201 + GRACE_S, Period.GRACE, Period.CLOSED, tolerance_s=4)


@pytest.mark.parametrize("server_count", [6])
def test_grace_stays_paused_while_the_last_statement_is_delayed(deployment, monkeypatch):
    deployment.run_until_time(CLOSE_S + 20)
    leader_host, _, _, late_host, *lost_hosts = deployment.list_hosts_from_leader()
    for host in lost_hosts:
        host.crash()
    late_host.pause()
    monkeypatch.setattr(late_host.program.lifecycle.exchange, "_sources", [])
    deployment.run_until_time(200)
    late_host.resume()
    deployment.world.run_until(lambda: leader_host.program.replica.is_live, 30)
    deployment.world.run_for(1)
    assert leader_host.program.clock.get_remaining_grace_s() > 30
    deployment.world.run_for(10)
    monkeypatch.undo()
    deployment.world.run_for(2)
    assert deployment.get_distinct_periods() == {Period.GRACE}


@pytest.mark.parametrize("empty_count", [1, 2])
def test_recovery_by_a_bare_quorum_with_empty_disks_pauses_the_grace(empty_count):
    deployment = LifecycleDeployment(8, open_s=OPEN_S, close_s=CLOSE_S, grace_s=GRACE_S)
    deployment.run_until_time(CLOSE_S - 8)
    for host in deployment.hosts:
        host.crash()
    deployment.run_until_time(200)
    for host in deployment.hosts[:empty_count]:
        host.wipe_disk()
    for host in deployment.hosts[:5]:
        record_recovery_consent(host.disk, deployment.election.manifest, are_trustees_waived=True)
        host.start()
    deployment.wait_until_ready()
    deployment.resume_voting()
    check_transition(deployment, deployment.world.now_s + GRACE_S, Period.GRACE, Period.CLOSED, 4)
    [outage] = deployment.wait_for_leader().state.voting_ticks.list_outages()
    assert 0 <= outage.started_at_s - START_WALL_TIME_S - (CLOSE_S - 8) < VOTING_TICK_INTERVAL_S


@pytest.mark.parametrize("crash_s", [CLOSE_S - 8, CLOSE_S + 2])
def test_wait_for_the_officer_after_a_recovery_is_an_outage(crash_s):
    deployment = LifecycleDeployment(8, open_s=OPEN_S, close_s=CLOSE_S, grace_s=GRACE_S)
    deployment.run_until_time(crash_s)
    for host in deployment.hosts:
        host.crash()
    for host in deployment.hosts[:5]:
        record_recovery_consent(host.disk, deployment.election.manifest, are_trustees_waived=True)
        host.start()
    deployment.wait_until_ready()
    leader = deployment.wait_for_leader()
    term, size = leader.replica.term, leader.state.size
    deployment.world.run_for(10 * GRACE_S)
    assert (leader.replica.term, leader.state.size) == (term, size)
    assert "`ruvera amend resume`" in leader.lifecycle.describe_blocker()
    deployment.resume_voting()
    end_s = deployment.world.now_s + GRACE_S - max(crash_s - CLOSE_S, 0)
    check_transition(deployment, end_s, Period.GRACE, Period.CLOSED, 4)


def test_later_restarts_and_lost_disks_neither_lose_nor_prolong_a_pause(deployment):
    deployment.run_until_time(CLOSE_S)
    for host in deployment.hosts:
        host.pause()
    deployment.world.run_for(30)
    for host in deployment.hosts:
        host.resume()
    deployment.world.run_for(5)
    for index, host in enumerate(deployment.list_hosts_from_leader()):
        (host.wipe_disk if index % 2 else host.crash)()
        deployment.world.run_for(7)
        host.start()
        deployment.world.run_for(3)
    check_transition(deployment, GRACE_END_S + 31, Period.GRACE, Period.CLOSED, tolerance_s=3)


@pytest.mark.parametrize("time_s", [CLOSE_S - 5, GRACE_END_S - 5])
def test_extension_moves_the_close_until_the_grace_has_ended(deployment, time_s):
    deployment.run_until_time(time_s)
    manifest, closes_at_s = deployment.election.manifest, int(START_WALL_TIME_S) + 150
    deployment.commit_entries(
        sign_amendment(manifest, OFFICER_KEY, 1, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
    )
    check_transition(deployment, 150, Period.OPEN, Period.GRACE)
    check_transition(deployment, 150 + GRACE_S, Period.GRACE, Period.CLOSED)


@pytest.mark.parametrize("is_extended", [False, True])
def test_extension_can_commit_after_an_outage_that_outlasts_the_pause(deployment, is_extended):
    deployment.run_until_time(CLOSE_S - 10)
    for host in deployment.hosts:
        host.crash()
    deployment.run_until_time(return_s := 2 * MAX_GRACE_PAUSE_S)
    for host in deployment.hosts:
        host.start()
    deployment.world.run_for(EXTENSION_WINDOW_S - 5)
    assert deployment.get_distinct_periods() == {Period.GRACE}
    assert all(server.clock.has_grace_expired() for server in deployment.world.list_programs())
    assert "`ruvera amend extend`" in deployment.wait_for_leader().lifecycle.describe_blocker()
    if is_extended:
        manifest, closes_at_s = deployment.election.manifest, int(START_WALL_TIME_S) + 2 * return_s
        deployment.commit_entries(
            sign_amendment(manifest, OFFICER_KEY, 1, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
        )
    deployment.world.run_for(10)
    assert deployment.get_distinct_periods() == {Period.OPEN if is_extended else Period.CLOSED}


def test_repeated_outages_delay_the_close_by_a_bounded_time():
    outages = [TimeRange(time_s - 5, time_s) for time_s in range(50, 5000, 50)]
    expected_s = 1000 + 50 * MAX_EXTENSION_WINDOW_COUNT + EXTENSION_WINDOW_S
    assert compute_extension_deadline_s(1000, outages) == expected_s
    assert compute_extension_deadline_s(1000, outages[:10]) == 1000


@pytest.fixture
def fast_turn_s(monkeypatch):
    """Make the fast turn of 16 servers shorter than their regular one, as that of 200 is."""
    monkeypatch.setattr("ruvera.node.lifecycle.majority_time.FAST_TURN_S", 4)
    return 4


def step_clocks(hosts, clock_offset_s):
    for host in hosts:
        host.clock_offset_s = clock_offset_s


@pytest.mark.parametrize("server_count", [16])
@pytest.mark.parametrize("step_s", [3600, 7200])
def test_step_of_all_clocks_counts_as_an_outage_within_one_fast_turn(
    deployment, server_count, fast_turn_s, step_s
):
    """Machines that were all paused see the same step, and their voters need the grace."""
    deployment.run_until_time(OPEN_S)
    step_clocks(deployment.hosts, step_s)
    deployment.world.run_for(fast_turn_s + 2)
    assert deployment.get_distinct_periods() == {Period.GRACE}
    deployment.world.run_for(GRACE_S if step_s <= MAX_GRACE_PAUSE_S else 0)
    assert all(server.clock.has_grace_expired() for server in deployment.world.list_programs())
    deployment.run_until_time(OPEN_S + LASTING_READING_COUNT * server_count + EXTENSION_WINDOW_S)
    assert deployment.list_entries(GraceEnded)


@pytest.mark.parametrize("server_count", [16])
@pytest.mark.parametrize("wrong_count", [9, 16])
@pytest.mark.parametrize("start_s", [OPEN_S, CLOSE_S + 2])
def test_clocks_that_are_wrong_for_under_three_regular_turns_do_not_close(
    deployment, server_count, fast_turn_s, wrong_count, start_s
):
    deployment.run_until_time(start_s)
    step_clocks(deployment.hosts[:wrong_count], 3600)
    deployment.world.run_for(3 * server_count - 1)
    step_clocks(deployment.hosts, 0)
    check_transition(deployment, GRACE_END_S, Period.GRACE, Period.CLOSED)


@pytest.mark.parametrize("server_count", [16])
def test_step_of_all_clocks_does_not_close_within_four_fast_turns(deployment, fast_turn_s):
    """The limit K38: the step may be a brief error."""
    deployment.run_until_time(OPEN_S)
    step_clocks(deployment.hosts, 3600)
    deployment.world.run_for(LASTING_READING_COUNT * fast_turn_s + 2)
    assert not deployment.list_entries(GraceEnded)


def test_restarted_server_corrects_its_clock_with_a_minority_of_readings(deployment):
    _, _, host, *unread_hosts = deployment.list_hosts_from_leader()
    for unread_host in unread_hosts:
        drop_time_replies(unread_host, [host.index])
    host.crash()
    host.clock_offset_s = 3600
    host.start()
    deployment.run_until_time(OPEN_S + 10)
    assert host.program.clock.period is Period.OPEN


def restart_with_one_slow_clock_and_one_stopped_server(deployment):
    deployment.hosts[2].clock_offset_s = -3600
    for host in deployment.hosts:
        host.crash()
    for host in deployment.hosts[:3]:
        host.start()
    deployment.run_until_time(GRACE_END_S + 600)


@pytest.mark.parametrize("server_count", [4])
def test_close_that_waits_for_a_slow_clock_names_the_clocks(deployment):
    restart_with_one_slow_clock_and_one_stopped_server(deployment)
    assert "clocks" in str(deployment.hosts[0].program.lifecycle.describe_blocker())


@pytest.mark.parametrize("server_count", [4])
def test_slow_clock_beside_a_stopped_server_delays_the_close(deployment):
    """The limit K198: only half of all clocks agree."""
    restart_with_one_slow_clock_and_one_stopped_server(deployment)
    assert not deployment.list_entries(GraceEnded)
