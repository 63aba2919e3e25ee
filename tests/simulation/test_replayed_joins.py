"""A malicious server replays a voter's abandoned joins, or reserves the voter without one."""

from itertools import cycle

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened, encode_entry
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.lobby.messages import StartCluster, SubmitTickets, Ticket, WithdrawTicket
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import sign_entry
from ruvera.node.timing import ROOT_TURN_S
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import RetryAfter, Roster
from ruvera.runtime import call_periodically
from ruvera.serialization import encode
from ruvera.simulator.behaviors import BadSharesDevice
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.scenarios import assert_counted, fail_reservations, send_hello

VOTER = MALICIOUS_SERVER = 0


@pytest.fixture
def election():
    with MaliciousElection(0, 5, [MALICIOUS_SERVER], ()) as election:
        election.wait_until_open()
        election.world.run_for(5)
        yield election


def create_ticket(election, gateway=MALICIOUS_SERVER):
    join = election.create_hello(VOTER, gateway=gateway).join
    return Ticket(join, compute_join_id(election.manifest.digest, join.header), gateway, 70, 0)


def verify_voter_is_counted(election, timeout_s):
    """Let the voter cast once, while another voter arrives every second."""
    election.world.run_for(0.5)
    devices = election.add_devices(1, region=2)
    election.add_devices(round(timeout_s), spread_s=timeout_s, region=3)
    assert_counted(election, devices, timeout_s=timeout_s)


@pytest.mark.parametrize("mode", ["present", "silent", "withdrawn", "other_gateways"])
def test_replayed_ticket_does_not_cost_the_vote(election, mode):
    ticket = replace(create_ticket(election), is_silent=mode != "present")
    runtime = election.world.hosts[MALICIOUS_SERVER].runtime

    def replay_ticket():
        gateways = range(5) if mode == "other_gateways" else [MALICIOUS_SERVER]
        tickets = tuple(replace(ticket, gateway=gateway) for gateway in gateways)
        root = election.list_honest_nodes()[0].placement.get_root_lobby()
        runtime.send(root, SubmitTickets(tickets))
        if mode == "withdrawn":
            runtime.send(root, WithdrawTicket(VOTER, ticket.join_id))

    call_periodically(runtime, 0.02, replay_ticket)
    verify_voter_is_counted(election, timeout_s=60)


def test_replay_through_the_gateways_own_lobby_does_not_cost_the_vote(election, monkeypatch):
    monkeypatch.setattr(Placement, "select_root", lambda *_: 4)
    election.world.run_for(ROOT_TURN_S)
    devices = election.add_devices(12, region=2, rtt_ms=70)
    election.world.run_for(1)
    replay = SubmitTickets((create_ticket(election, gateway=2),))
    election.world.hosts[MALICIOUS_SERVER].runtime.send(2, replay)
    assert_counted(election, devices, timeout_s=30)


@pytest.mark.parametrize("join_count", [1, 3])
def test_replayed_hello_does_not_cost_the_vote(election, join_count):
    hellos = [election.create_hello(VOTER, gateway=MALICIOUS_SERVER) for _ in range(join_count)]

    def replay_hellos():
        for gateway in range(5):
            for hello in hellos:
                send_hello(election, gateway, hello)
        election.world.schedule(1, replay_hellos)

    replay_hellos()
    verify_voter_is_counted(election, timeout_s=60)


@pytest.mark.parametrize("signature", [None, b"", bytes(64)], ids=["other", "empty", "zero"])
def test_hello_without_this_gateways_signature_does_not_end_the_voters_connection(
    election, signature
):
    hello = election.create_hello(VOTER, gateway=1)
    voter_frames = send_hello(election, 2, hello)
    replayed = hello if signature is None else replace(hello, gateway_signature=signature)
    replay_frames = send_hello(election, 2, replayed)
    election.world.run_for(1)
    assert isinstance(replay_frames[-1], RetryAfter)
    assert not any(isinstance(frame, RetryAfter) for frame in voter_frames)


def test_invalid_rosters_for_a_known_join_do_not_follow_the_voter(election):
    [device] = election.add_devices(1, region=2)
    election.world.run_for(1)
    *_, header = election.privacy.joins
    join_ids = (compute_join_id(election.manifest.digest, header),)
    request = ForwardRequest(bytes(32), join_ids, encode(Roster(bytes(32), (), b"")), True)
    runtime = election.world.hosts[MALICIOUS_SERVER].runtime
    call_periodically(runtime, 0.02, lambda: runtime.broadcast(range(5), request))
    election.add_devices(60, spread_s=60, region=3)
    assert_counted(election, [device], timeout_s=60)


def verify_voter_is_counted_in_traffic(election):
    """Let the voter cast once, 60 s into a traffic of three voters a second."""
    for index in range(1, 1000):
        election.add_devices(1, voter_index=index, arrival_s=election.world.now_s + index / 3)
    election.world.run_for(60)
    assert_counted(election, election.add_devices(1, voter_index=VOTER, region=2), timeout_s=60)


def test_coordinator_cannot_keep_reserving_a_voter(election, monkeypatch):
    def sign_with_voter(context, entry):
        if context.runtime.server_index == MALICIOUS_SERVER and VOTER not in entry.voter_indexes:
            entry = replace(entry, voter_indexes=(*entry.voter_indexes, VOTER))
        return sign_entry(context, entry)

    def prefer_malicious_server(placement, *arguments):
        coordinator = select_coordinator(placement, *arguments)
        return MALICIOUS_SERVER if next(turns) else coordinator

    select_coordinator, turns = Placement.select_coordinator, cycle([True, True, False])
    monkeypatch.setattr("ruvera.node.coordinator.dealing.sign_entry", sign_with_voter)
    monkeypatch.setattr(Placement, "select_coordinator", prefer_malicious_server)
    verify_voter_is_counted_in_traffic(election)


def test_lobby_cannot_keep_adding_an_old_join_to_its_rosters(election, monkeypatch):
    def add_replay(nonce, tickets, **fields):
        is_seated = any(item.voter_index == VOTER for item in tickets)
        return StartCluster(nonce, tickets if is_seated else (*tickets, replay), **fields)

    replay = create_ticket(election)
    monkeypatch.setattr("ruvera.node.lobby.lobby.StartCluster", add_replay)
    verify_voter_is_counted_in_traffic(election)


def test_waiting_voter_is_counted_after_invented_clusters(election):
    fail_reservations(election, (VOTER,), [MALICIOUS_SERVER])
    devices = election.add_devices(1, region=2)
    election.world.run_for(2)
    fail_reservations(election, (VOTER,), [MALICIOUS_SERVER])
    devices += election.add_devices(12, region=3)
    assert_counted(election, devices, timeout_s=30)


def test_voter_is_counted_after_invented_clusters_and_an_invalid_dealer(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    # A cluster with few victims finishes without a dissolve.
    monkeypatch.setattr(BadSharesDevice, "_draw_victim_count", lambda _, max_count: max_count)
    fail_reservations(election, (VOTER, VOTER + 1), [MALICIOUS_SERVER] * 2)
    devices = election.add_devices(1, region=2)
    election.add_devices(1, region=2, behavior="bad_shares")
    election.world.run_for(121)
    assert_counted(election, devices + election.add_devices(12, region=3), timeout_s=60)


def test_voter_is_counted_in_the_region_of_the_coordinator_that_failed_it(election):
    for _ in range(2):
        fail_reservations(election, (VOTER,), [MALICIOUS_SERVER])
    # Of the two servers in this region, only the malicious one is left.
    election.crash_server(4)
    election.world.run_for(30)
    wait_for_receipts(election, election.add_devices(12, region=0, rtt_ms=70), timeout_s=15)


@pytest.mark.parametrize("is_opening_rejected", [False, True])
def test_voters_of_a_coordinator_that_drops_its_rosters_are_counted(is_opening_rejected):
    """Server 3 is alone in its region, so its voters' rosters would all be its own."""
    with MaliciousElection(0, 5, [3], ()) as election:
        election.wait_until_open()
        world, context = election.world, election.world.hosts[3].program.context

        def drop_roster(sender, receiver, message):
            if receiver != 3 or not isinstance(message, StartCluster):
                return True
            if is_opening_rejected:
                voters = tuple(ticket.voter_index for ticket in message.tickets)
                entry = ClusterOpened(message.nonce, 3, voters, (3, 3, 3), sender)
                context.replica.submit(encode_entry(sign_entry(context, entry)))
            return False

        world.message_filters.append(drop_roster)
        assert_counted(election, election.add_devices(40, region=3, rtt_ms=70), timeout_s=40)
