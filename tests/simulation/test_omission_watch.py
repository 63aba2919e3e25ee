"""A leader that omits working servers from its lists, and a root that ignores tickets."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.authentication import sign_append
from ruvera.consensus.messages import Append
from ruvera.crypto.hashing import hash_fields
from ruvera.node.liveness import Pong
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import ROOT_TURN_S
from tests.simulation.harness.attack_scenarios import FIRST_LEADER, create_election
from tests.simulation.harness.scenarios import add_voters, assert_counted, expect_failure


@pytest.mark.parametrize("is_attacked", [False, True])
def test_voters_are_counted_although_the_leader_keeps_a_root_that_drops_tickets(is_attacked):
    with create_election(FIRST_LEADER, server_count=9) as election:
        election.wait_until_open()
        leader = election.world.hosts[FIRST_LEADER].program
        detector = leader.context.replica._leader._detector
        spare_count = 9 - election.manifest.quorum

        def rank_servers(turn_offset):
            turn = int(leader.clock.get_time_s() // ROOT_TURN_S) + turn_offset
            followers = set(range(9)) - {FIRST_LEADER}
            return sorted(followers, key=lambda server: hash_fields("root-lobby", turn, server))

        def list_live_servers(_now_s):
            ranking = rank_servers(0)
            omitted_count = min(ranking.index(accomplice), spare_count)
            return tuple(sorted([FIRST_LEADER, *ranking[omitted_count:]]))

        def find_accomplices():
            """Return the servers that are the root in none of the next three turns, but can be."""
            return set.intersection(*(set(rank_servers(i)[1 : spare_count + 1]) for i in range(3)))

        election.wait_until(find_accomplices, 600, "suitable turn")
        accomplice = min(find_accomplices())
        election.world.hosts[accomplice].program.lobby._add_ticket = lambda *_: None
        if is_attacked:
            detector.list_live_servers = list_live_servers
        election.world.run_for(5)
        devices = election.add_devices(12, rtt_ms=70)
        election.world.run_for(2 * ROOT_TURN_S)
        assert_counted(election, devices, timeout_s=0)


@pytest.mark.parametrize(
    ("server_count", "duration_s"),
    [
        (5, 90),
        (9, 90),
        (5, 25),
    ],
)
def test_voter_whose_gateways_the_leader_omits_is_counted(server_count, duration_s):
    with create_election(FIRST_LEADER, server_count=server_count) as election:
        election.wait_until_open()
        election.unreachable_servers.add(FIRST_LEADER)
        [device] = election.add_devices(1, rtt_ms=70, arrival_s=election.world.now_s + 5)

        def list_live_servers(_now_s):
            sockets = [item for item in election.sockets if item.state_store is device.store]
            gateway = sockets[-1].host.index if sockets else None
            return tuple(server for server in range(server_count) if server != gateway)

        leader = election.world.hosts[FIRST_LEADER].program.context.replica._leader
        leader._detector.list_live_servers = list_live_servers
        election.add_devices(2 * duration_s, spread_s=duration_s - 10, rtt_ms=70)
        election.world.run_for(duration_s)
        assert_counted(election, [device], timeout_s=0)


def test_leader_that_omits_the_servers_in_turn_is_deposed():
    with create_election(FIRST_LEADER) as election:
        election.wait_until_open()
        term, followers = election.get_state().term, sorted(set(range(5)) - {FIRST_LEADER})
        leader = election.world.hosts[FIRST_LEADER].program.context.replica._leader
        leader._detector.list_live_servers = lambda now_s: tuple(
            server for server in range(5) if server != followers[int(now_s / 2) % 4]
        )
        election.wait_until(lambda: election.get_state().term > term, 60, "new term")


@expect_failure("K26: no server can check a single omission")
def test_voter_whose_only_gateway_the_leader_omits_is_counted():
    with create_election(FIRST_LEADER) as election:
        election.wait_until_open()
        election.unreachable_servers.update(range(4))
        leader = election.world.hosts[FIRST_LEADER].program.context.replica._leader
        leader._detector.list_live_servers = lambda _: tuple(range(4))
        election.world.run_for(5)
        devices = election.add_devices(12, rtt_ms=70)
        election.world.run_for(60)
        assert all(device.has_receipt for device in devices)


@pytest.mark.parametrize(
    "are_lists_equal",
    [True, False],
)
def test_voters_are_counted_although_the_leader_omits_the_root(monkeypatch, are_lists_equal):
    with create_election(FIRST_LEADER) as election:
        election.wait_until_open()
        host = election.world.hosts[FIRST_LEADER]
        context, broadcast = host.program.context.replica._context, host.runtime.broadcast
        placement, followers = host.program.placement, set(range(5)) - {FIRST_LEADER}

        def broadcast_lists(receivers, message):
            """Unless the lists are equal, the root and one other follower see no omission."""
            if not isinstance(message, Append):
                return broadcast(receivers, message)
            root = placement.select_root(placement.get_turn(), followers)
            next_root = placement.select_root(placement.get_turn(), followers - {root})
            informed_servers = {root, min(followers - {root, next_root})}
            for receiver in receivers:
                is_omitted = are_lists_equal or receiver not in informed_servers
                servers = tuple(index for index in range(5) if index != root or not is_omitted)
                append = replace(message, live_servers=servers)
                broadcast([receiver], sign_append(context.manifest, context.signing_key, append))

        monkeypatch.setattr(host.runtime, "broadcast", broadcast_lists)
        election.unreachable_servers.add(FIRST_LEADER)
        election.world.run_for(5)
        devices = election.add_devices(12, rtt_ms=70)
        election.world.run_for(20)
        assert_counted(election, devices, timeout_s=0)


@pytest.mark.parametrize("servers", [[0] * 24, [0, 2, 3, 4] * 2], ids=["one", "all"])
def test_servers_that_pause_in_turn_do_not_depose_an_honest_leader(election, servers):
    term = election.get_state().term
    for server in servers:
        host = election.world.hosts[server]
        host.pause()
        election.world.run_for(3)
        host.resume()
        election.world.run_for(2)
    assert election.get_state().term == term


@pytest.mark.parametrize("grace_s", [30, 60, 300])
def test_last_voters_are_counted_although_the_first_root_of_the_grace_drops_tickets(election):
    election.schedule_close(5)
    devices = add_voters(election, 15, reading_s=7)
    election.world.run_for(6)
    root = election.list_honest_nodes()[0].placement.get_root_lobby()
    lobby = election.world.hosts[root].program.lobby
    lobby._waiting.clear()
    lobby._add_ticket = lambda *_: None
    assert_counted(election, devices)


@pytest.mark.parametrize("is_attacked", [False, True])
@pytest.mark.parametrize("grace_s", [32])
def test_voters_are_counted_although_only_the_last_root_of_the_grace_works(
    election, monkeypatch, is_attacked
):
    def select_root(placement, _turn, _servers):
        return 4 if placement._clock.get_time_until_close_s() > -29.8 else 0

    monkeypatch.setattr(Placement, "select_root", select_root)
    monkeypatch.setattr(Placement, "get_turn", lambda placement: select_root(placement, 0, ()))
    election.schedule_close(10)
    if is_attacked:
        election.world.hosts[4].program.lobby._add_ticket = lambda *_: None
    assert_counted(election, add_voters(election, 25, spread_s=3))


@pytest.mark.parametrize("grace_s", [30])
@pytest.mark.parametrize(
    "ignores_pings",
    [False, True],
)
def test_voters_are_counted_although_the_root_ignores_tickets_and_pings(
    election, monkeypatch, ignores_pings
):
    def select_root(placement, _turn, _servers):
        return 2 if placement._clock.get_time_until_close_s() > -15 else 0

    monkeypatch.setattr(Placement, "select_root", select_root)
    monkeypatch.setattr(Placement, "get_turn", lambda placement: select_root(placement, 0, ()))
    election.world.hosts[2].program.lobby._add_ticket = lambda *_: None
    withheld_types = (Pong, SubmitTickets) if ignores_pings else (SubmitTickets,)
    election.world.message_filters.append(
        lambda sender, _, message: sender != 2 or not isinstance(message, withheld_types)
    )
    election.schedule_close(5)
    assert_counted(election, add_voters(election, 15, region=3))
