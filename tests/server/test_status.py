"""The status of simulated servers under faults. Times are virtual."""

import pytest

from ruvera.ledger.state import ElectionState
from ruvera.server.status import StatusBuilder
from tests.simulation.harness.election import SimulatedElection


@pytest.fixture
def election():
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        yield election


def build_statuses(election):
    return [StatusBuilder(node, {}).build_status() for node in election.world.list_programs()]


def test_lobby_host_says_why_voters_wait(election):
    assert not any(status.wait_reasons for status in build_statuses(election))
    election.add_devices(3)
    election.world.run_for(10)
    reasons = [reason for status in build_statuses(election) for reason in status.wait_reasons]
    assert reasons == ["too_few_voters"]


def test_follower_with_a_slow_disk_is_named(election, monkeypatch):
    slow_index = (election.find_leader() + 1) % 5
    context = election.world.hosts[slow_index].program.context
    write = context.storage.write

    def write_slowly(*arguments):
        context.runtime.call_later(2.5, lambda: write(*arguments))

    monkeypatch.setattr(context.storage, "write", write_slowly)
    election.add_devices(100, spread_s=8)
    election.world.run_for(10)
    for status in build_statuses(election):
        if status.server_index != slow_index:
            # The other four servers are exactly a quorum.
            margin_warning, warning = status.warnings
            assert (margin_warning.code, warning.code) == ("no_margin", "lagging_servers")
            assert warning.message.startswith(f"{election.manifest.servers[slow_index].name}:")


def test_cold_start_states_how_many_servers_it_needs(election):
    for host in election.world.hosts:
        host.crash()
    for host in election.world.hosts[:3]:
        host.start()
    election.world.run_for(20)
    for status in build_statuses(election):
        [blocker] = status.blocker_details
        assert (blocker.code, blocker.required_server_count) == ("no_majority", 4)
        assert status.live_server_count == 0


def list_warning_codes(node):
    return [item.code for item in StatusBuilder(node, {}).build_status().warnings]


def test_margin_warning_begins_at_the_quorum_and_ends_with_the_result(election):
    leader = election.world.hosts[election.find_leader()]
    assert "no_margin" not in list_warning_codes(leader.program)
    election.schedule_close(delay_s=20)
    election.world.hosts[leader.index - 1].pause()
    election.world.run_for(5)
    status = StatusBuilder(leader.program, {}).build_status()
    assert (status.majority, status.quorum, status.live_server_count) == (3, 4, 4)
    assert "no_margin" in list_warning_codes(leader.program)
    election.wait_until(lambda: leader.program.context.state.counts, 400, "result")
    assert len(leader.program.context.replica.live_servers) == 4
    assert "no_margin" not in list_warning_codes(leader.program)


def test_suspended_server_is_named(election, monkeypatch):
    monkeypatch.setattr(ElectionState, "suspended_servers", frozenset([2]))
    for status in build_statuses(election):
        assert [server.index for server in status.list_servers() if server.is_suspended] == [2]
        [warning] = status.warnings
        assert warning.code == "suspended_servers"
        assert warning.message.startswith(f"{election.manifest.servers[2].name}:")


def test_election_time_ignores_one_wrong_clock(election):
    election.world.hosts[0].clock_offset_s = 600
    election.world.run_for(20)
    wrong_status, correct_status, *_ = build_statuses(election)
    assert wrong_status.time_s == pytest.approx(correct_status.time_s + 600, abs=2)
    assert wrong_status.election_time_s == pytest.approx(correct_status.time_s, abs=2)


def test_two_fast_clocks_against_two_make_the_time_unknown(election):
    hosts = election.world.hosts
    for host in hosts:
        host.crash()
        host.clock_offset_s = 600 * (host.index < 2)
    for host in hosts[:4]:
        host.start()
    election.world.run_for(30)
    statuses = build_statuses(election)
    for status in statuses:
        assert status.election_time_s == pytest.approx(statuses[-1].time_s, abs=2)
        [message] = [item.message for item in status.warnings if item.code == "time_unknown"]
        assert "up to 600 s later" in message
    hosts[4].start()
    election.start_trustees()
    election.world.run_for(20)
    assert not any(status.warnings for status in build_statuses(election))
