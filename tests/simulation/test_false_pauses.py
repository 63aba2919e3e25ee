"""Attacks on the deadline: false or denied pauses of the grace, and late clients."""

import pytest

from ruvera.election import entries
from ruvera.ledger.outages import EXTENSION_WINDOW_S
from ruvera.node.lifecycle.leader_monitor import INTERVAL_S
from ruvera.node.lifecycle.majority_time import TimeReply
from ruvera.node.submission import sign_entry
from ruvera.protocol.device import Device
from ruvera.runtime import call_periodically
from tests.simulation.test_malicious_servers import FIRST_LEADER, GRACE_S
from tests.simulation.test_open_attacks import parametrize_attack
from tests.simulation.test_outage_monitor import falsify_rounds
from tests.simulation.test_scripted_attacks import ScriptedElection

SERVER_COUNT = 8
# With the leader they are a majority, but their outage reports are too few to depose it.
OMITTED_SERVERS = range(4, 8)


def start_grace(election, is_omitting):
    """Omit OMITTED_SERVERS from their own live lists while `is_omitting(elapsed_s)` is true."""
    election.wait_until_open()
    election.schedule_close(1)
    world = election.world
    world.run_for(5)
    start_s = world.now_s

    def list_live_servers(receiver):
        is_omitted = receiver in OMITTED_SERVERS and is_omitting(world.now_s - start_s)
        return [index for index in range(SERVER_COUNT) if index != receiver or not is_omitted]

    falsify_rounds(election, list_live_servers)


def report_downtime(election, started_at_s, compute_duration_ms):
    """Submit the malicious server's next report, whose duration depends on its sequence."""
    context, started_at_ms = election.context, entries.convert_to_ms(started_at_s)
    sequence = context.state.outage_log.get_report_count(FIRST_LEADER)
    ended_at_ms = started_at_ms + compute_duration_ms(sequence)
    report = entries.DowntimeReported(FIRST_LEADER, sequence, started_at_ms, ended_at_ms)
    context.replica.submit(entries.encode_entry(sign_entry(context, report)))


def wait_until_grace_ends(election, timeout_s):
    election.wait_until(lambda: election.get_state().grace_ended_index, timeout_s, "grace end")


def test_follower_cannot_delay_the_end_with_reports_of_one_more_millisecond():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 10)
        host, replica = election.world.hosts[FIRST_LEADER], election.context.replica
        start_s = host.get_wall_time_s() + 2
        election.world.run_for(12)
        replica._view_change.handle_tick = lambda: None
        replica._step_down()
        call_periodically(
            host.runtime, 0.02, lambda: report_downtime(election, start_s, lambda item: item + 1)
        )
        clocks = [node.clock for node in election.list_honest_nodes()]
        election.wait_until(
            lambda: all(item.has_grace_expired() for item in clocks), GRACE_S, "end"
        )
        expired_at_s = host.get_wall_time_s()
        wait_until_grace_ends(election, EXTENSION_WINDOW_S)
        state = election.get_state()
        assert expired_at_s - state.grace_ended_at_s < 2
        assert host.get_wall_time_s() - state.outages[-1].ended_at_s < EXTENSION_WINDOW_S + 2


def test_leader_that_keeps_pausing_the_grace_is_deposed():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s % 12 < 11)
        start_s = election.world.hosts[FIRST_LEADER].get_wall_time_s()
        report_downtime(election, start_s, lambda _: 3_600_000)
        wait_until_grace_ends(election, GRACE_S + 4 * INTERVAL_S)
        assert election.get_state().outages and election.find_leader() != FIRST_LEADER


def test_clock_of_one_server_makes_no_restarted_server_report_a_downtime():
    with ScriptedElection() as election:
        election.wait_until_open()
        world = election.world
        start_s = world.hosts[FIRST_LEADER].get_wall_time_s()
        election.schedule_close(30)
        world.hosts[FIRST_LEADER].clock_offset_s = 86_400
        report_downtime(election, start_s, lambda _: 86_400_000)

        def filter_honest_replies(sender, _receiver, message):
            return sender == FIRST_LEADER or not isinstance(message, TimeReply)

        world.message_filters.append(filter_honest_replies)
        for index in election.peers[:2]:
            election.crash_server(index)
            world.hosts[index].start()
            world.run_for(5)
        world.message_filters.remove(filter_honest_replies)
        wait_until_grace_ends(election, 25 + GRACE_S)
        assert not election.get_state().outages


def test_leader_that_pauses_the_grace_in_small_steps_is_deposed():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s % INTERVAL_S < 4)
        start_s = election.world.hosts[FIRST_LEADER].get_wall_time_s()
        report_downtime(election, start_s, lambda _: 3_600_000)
        election.world.run_for(4 * INTERVAL_S)
        assert election.find_leader() not in (None, FIRST_LEADER)


def test_follower_that_reports_an_old_downtime_in_parts_deposes_no_leader():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 20)
        host, replica = election.world.hosts[FIRST_LEADER], election.context.replica
        start_s = host.get_wall_time_s()
        election.world.run_for(21)
        replica._view_change.handle_tick = lambda: None
        replica._step_down()
        election.world.run_for(2)
        term = election.get_state().term
        for _ in range(3):
            report_downtime(election, start_s, lambda sequence: 6500 * (sequence + 1))
            election.world.run_for(INTERVAL_S)
        [outage] = election.get_state().outages
        assert outage.ended_at_s - outage.started_at_s > 18 and election.get_state().term == term


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K29: a malicious leader gets one false pause"
)
def test_leader_cannot_pause_the_grace_while_servers_admit_voters():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 10)
        start_s = election.world.hosts[FIRST_LEADER].get_wall_time_s()
        report_downtime(election, start_s, lambda _: 10_000)
        wait_until_grace_ends(election, GRACE_S + EXTENSION_WINDOW_S)
        state = election.get_state()
        assert state.grace_ended_at_s == state.closes_at_s + GRACE_S


@parametrize_attack("K29: the same reports arise when only a minority was cut off")
def test_outage_under_the_leader_of_a_bare_quorum_pauses_the_grace(is_attacked):
    with ScriptedElection() as election:
        election.wait_until_open()
        stopped_server, live_server, *_ = election.peers
        election.crash_server(stopped_server)
        election.schedule_close(1)
        world = election.world
        world.run_for(5)
        end_s = world.now_s + 10

        def list_live_servers(receiver):
            is_live = world.now_s >= end_s or (is_attacked and receiver == live_server)
            return sorted(set(range(5)) - {stopped_server if is_live else receiver})

        falsify_rounds(election, list_live_servers)
        wait_until_grace_ends(election, 300)
        state = election.get_state()
        assert state.grace_ended_at_s >= state.closes_at_s + GRACE_S + 9


@parametrize_attack("K29: no server can tell when a voter began")
def test_voters_who_begin_after_the_closing_time_are_not_counted(
    election, monkeypatch, is_attacked
):
    if is_attacked:
        monkeypatch.setattr(Device, "_has_begun_late", lambda *_: False)
    election.schedule_close(1)
    election.world.run_for(11)
    election.wait_for_devices(election.add_devices(12, rtt_ms=70))
    assert election.get_state().ballot_count == 0
