"""Attacks on the deadline: false or denied pauses of the grace, and late clients."""

import pytest

from ruvera.node.lifecycle.clock import EXTENSION_WINDOW_S
from ruvera.node.lifecycle.leader_monitor import INTERVAL_S
from ruvera.node.lifecycle.majority_time import TimeReply
from ruvera.node.timing import FAILURE_DETECTION_S
from tests.simulation.harness.attack_scenarios import (
    FIRST_LEADER,
    GRACE_S,
    ScriptedElection,
    falsify_rounds,
)

SERVER_COUNT = 8
# With the leader they are a majority, but their NotLive messages are too few to depose it.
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


def overstate_pauses(election, compute_pause_ms):
    """Let the malicious server state at once each next tick, with a pause that it chooses."""
    ticker = election.world.hosts[FIRST_LEADER].program.clock._ticker
    sources = election.world.hosts[FIRST_LEADER].program.lifecycle.exchange._sources

    def list_drafts():
        for draft in ticker._list_grace_drafts():
            yield draft._replace(is_endorsed=True, pause_ms=compute_pause_ms(draft.entry.live_ms))

    sources[sources.index(ticker._list_grace_drafts)] = list_drafts


def list_pauses(election):
    state = election.get_state()
    return state.grace_ticks.list_pauses(state.closes_at_s)


def wait_until_grace_ends(election, timeout_s):
    election.wait_until(lambda: election.get_state().grace_ended_index, timeout_s, "grace end")


def test_follower_cannot_delay_the_end_with_ever_longer_pauses():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 10)
        host, replica = election.world.hosts[FIRST_LEADER], election.context.replica
        election.world.run_for(12)
        replica._view_change.handle_tick = lambda: None
        replica._step_down()
        overstate_pauses(election, lambda live_ms: 10_000 + live_ms)
        clocks = [node.clock for node in election.list_honest_nodes()]
        election.wait_until(
            lambda: all(item.has_grace_expired() for item in clocks), GRACE_S, "end"
        )
        expired_at_s = host.get_wall_time_s()
        wait_until_grace_ends(election, EXTENSION_WINDOW_S)
        state = election.get_state()
        assert expired_at_s - state.grace_ended_at_s < 2
        ends_s = [item.ended_at_s + EXTENSION_WINDOW_S for item in list_pauses(election)]
        assert host.get_wall_time_s() - max([expired_at_s, *ends_s]) < 2


def test_leader_that_keeps_pausing_the_grace_is_deposed():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s % 12 < 11)
        overstate_pauses(election, lambda _: 3_600_000)
        wait_until_grace_ends(election, GRACE_S + 4 * INTERVAL_S)
        assert list_pauses(election) and election.find_leader() != FIRST_LEADER


def test_clock_of_one_server_makes_no_restarted_server_record_an_outage():
    with ScriptedElection() as election:
        election.wait_until_open()
        world = election.world
        election.schedule_close(30)
        world.hosts[FIRST_LEADER].clock_offset_s = 86_400
        overstate_pauses(election, lambda _: 86_400_000)

        def filter_honest_replies(sender, _receiver, message):
            return sender == FIRST_LEADER or not isinstance(message, TimeReply)

        world.message_filters.append(filter_honest_replies)
        for index in election.peers[:2]:
            election.crash_server(index)
            world.hosts[index].start()
            world.run_for(5)
        world.message_filters.remove(filter_honest_replies)
        wait_until_grace_ends(election, 25 + GRACE_S)
        assert not election.list_honest_nodes()[0].clock.list_outages()


def test_leader_that_pauses_the_grace_in_small_steps_is_deposed():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s % INTERVAL_S < 4)
        overstate_pauses(election, lambda _: 3_600_000)
        election.world.run_for(4 * INTERVAL_S)
        assert election.find_leader() not in (None, FIRST_LEADER)


def test_follower_that_states_an_old_pause_in_parts_deposes_no_leader():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 20)
        replica = election.context.replica
        election.world.run_for(21)
        replica._view_change.handle_tick = lambda: None
        replica._step_down()
        election.world.run_for(2)
        term, pause_ms = election.get_state().term, [0]
        overstate_pauses(election, lambda _: pause_ms[0])
        for count in (1, 2, 3):
            pause_ms[0] = 6500 * count
            election.world.run_for(INTERVAL_S)
        assert election.get_state().term == term


def test_leader_cannot_pause_the_grace_of_servers_that_admit_voters():
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 10)
        overstate_pauses(election, lambda _: 10_000)
        world, closes_s = election.world, election.close_s
        world.run_for(closes_s + GRACE_S + 1 - world.now_s)
        for host in election.list_honest_hosts():
            assert host.index in OMITTED_SERVERS or host.program.clock.has_grace_expired()
        # The others get no more than the time for which they could serve nobody.
        world.run_for(10 + FAILURE_DETECTION_S)
        assert all(node.clock.has_grace_expired() for node in election.list_honest_nodes())
        wait_until_grace_ends(election, EXTENSION_WINDOW_S)


def measure_last_admission_s(election):
    """Run until the result, and return the last Unix time at which an honest server admitted."""
    world, last_admission_s = election.world, None
    for _ in range(10 * (GRACE_S + 2 * EXTENSION_WINDOW_S)):
        if election.get_state().counts is not None:
            return last_admission_s
        if not all(node.clock.has_grace_expired() for node in election.list_honest_nodes()):
            last_admission_s = world.wall_time_origin_s + world.now_s
        world.run_for(0.1)
    raise AssertionError("the election has no result")


def test_leader_moves_the_certified_end_only_by_the_time_in_which_no_quorum_was_live():
    """The omitted servers cannot tell this from an outage, which must pause the grace."""
    with ScriptedElection(SERVER_COUNT) as election:
        start_grace(election, lambda elapsed_s: elapsed_s < 10)
        overstate_pauses(election, lambda _: 3_600_000)
        last_admission_s = measure_last_admission_s(election)
        state = election.get_state()
        assert 0 <= state.grace_ended_at_s - state.closes_at_s - GRACE_S <= 10 + FAILURE_DETECTION_S
        assert state.grace_ended_at_s - 2 <= last_admission_s <= state.max_grace_end_s


def test_leader_cannot_keep_a_longer_grace_off_the_certificate():
    """It keeps the statements of the live servers until the omitted ones have used their grace."""
    with ScriptedElection(SERVER_COUNT) as election:
        election.wait_until_open()
        election.schedule_close(1)
        world, exchange = (
            election.world,
            election.world.hosts[FIRST_LEADER].program.lifecycle.exchange,
        )
        world.run_for(1 + GRACE_S - 6)
        start_s, kept_payloads = world.now_s, []

        def list_live_servers(receiver):
            is_omitted = receiver in OMITTED_SERVERS[1:] and world.now_s < start_s + 10
            return [index for index in range(SERVER_COUNT) if index != receiver or not is_omitted]

        def keep_payloads(_now_s):
            payloads = [item.payload for item in exchange._collections.values() if item.payload]
            kept_payloads.extend(item for item in payloads if item not in kept_payloads)

        falsify_rounds(election, list_live_servers)
        exchange._retry_collections = keep_payloads
        submit, election.context.replica.submit = election.context.replica.submit, lambda *_: None

        def release_payloads():
            election.context.replica.submit = submit
            del exchange._retry_collections
            for payload in kept_payloads:
                submit(payload)

        world.schedule(6 + 8, release_payloads)
        last_admission_s = measure_last_admission_s(election)
        state = election.get_state()
        assert state.grace_ended_at_s + 5 < last_admission_s <= state.max_grace_end_s


@pytest.mark.parametrize("is_attacked", [False, True])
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


@pytest.mark.parametrize("is_attacked", [False, True])
def test_only_modified_clients_can_begin_after_the_closing_time(election, monkeypatch, is_attacked):
    """A limit: a timely voter may have reached no server before, so none can tell them apart."""
    if is_attacked:
        monkeypatch.setattr("ruvera.protocol.cast_clock.CastClock.has_begun_late", lambda *_: False)
    election.schedule_close(1)
    election.world.run_for(11)
    election.wait_for_devices(election.add_devices(12, rtt_ms=70))
    assert election.get_state().ballot_count == (12 if is_attacked else 0)
