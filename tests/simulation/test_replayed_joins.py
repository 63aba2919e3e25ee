"""A malicious server replays a voter's abandoned joins, or reserves the voter without one."""

from itertools import cycle

import pytest
from msgspec.structs import replace
from ruvera.node.lobby.seating import MAX_ABSENCE_COUNT

from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.errors import VerificationError
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.lobby.messages import StartCluster, SubmitTickets, Ticket, WithdrawTicket
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.tickets import MAX_PENALTY_S, is_ticket_current, verify_ticket
from ruvera.node.submission import sign_entry
from ruvera.node.timing import ROOT_TURN_S
from ruvera.protocol.device import CAST_TIMEOUT_S
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import (
    PresenceProof,
    PresenceRequest,
    Present,
    Refused,
    RetryAfter,
    Roster,
    Waiting,
)
from ruvera.runtime import call_periodically
from ruvera.serialization import encode
from ruvera.simulator.behaviors import BadSharesDevice
from tests.simulation.device_socket import DeviceSocket
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.gateways import RawDevice
from tests.simulation.malicious_election import MaliciousElection
from tests.simulation.test_last_roster import treat_as_real
from tests.support.ledgers import add_signature, create_dissolve_proof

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


def send_hello(election, gateway, hello):
    """Send `hello` on a connection that answers only heartbeats, and return its frames."""
    received_frames = []

    def answer_heartbeat(socket, frame):
        received_frames.append(frame)
        if isinstance(frame, Waiting) and frame.is_reply_required:
            election.world.schedule(0, socket.deliver_to_server, encode(Present()))

    DeviceSocket(election.world.hosts[gateway], answer_heartbeat).deliver_to_server(encode(hello))
    return received_frames


def verify_voter_is_counted(election, timeout_s):
    """Let the voter cast once, while another voter arrives every second."""
    election.world.run_for(0.5)
    devices = election.add_devices(1, region=2)
    election.add_devices(round(timeout_s), spread_s=timeout_s, region=3)
    wait_for_receipts(election, devices, timeout_s=timeout_s)


def get_root_pool(election):
    root = election.list_honest_nodes()[0].placement.get_root_lobby()
    return election.world.hosts[root].program.lobby._pool


@pytest.mark.parametrize("mode", ["present", "silent", "withdrawn", "other_gateways"])
def test_replayed_ticket_does_not_keep_the_voter_from_a_seat(election, mode):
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
    # A replay that claims a present device wins half of the draws. The others must cost no roster.
    verify_voter_is_counted(election, timeout_s=CAST_TIMEOUT_S if mode == "present" else 60)


def test_replay_through_the_gateways_own_lobby_does_not_replace_its_ticket(election, monkeypatch):
    monkeypatch.setattr(Placement, "select_root", lambda *_: 4)
    election.world.run_for(ROOT_TURN_S)
    devices = election.add_devices(12, region=2, rtt_ms=70)
    election.world.run_for(1)
    replay = SubmitTickets((create_ticket(election, gateway=2),))
    election.world.hosts[MALICIOUS_SERVER].runtime.send(2, replay)
    wait_for_receipts(election, devices, timeout_s=30)


@pytest.mark.parametrize("join_count", [1, 3])
def test_replayed_hello_does_not_keep_the_voter_from_a_seat(election, join_count):
    hellos = [election.create_hello(VOTER, gateway=MALICIOUS_SERVER) for _ in range(join_count)]

    def replay_hellos():
        for gateway in range(5):
            for hello in hellos:
                send_hello(election, gateway, hello)
        election.world.schedule(1, replay_hellos)

    replay_hellos()
    verify_voter_is_counted(election, timeout_s=CAST_TIMEOUT_S)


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
    [header] = election.privacy.joins
    join_ids = (compute_join_id(election.manifest.digest, header),)
    request = ForwardRequest(bytes(32), join_ids, encode(Roster(bytes(32), (), b"")), True)
    runtime = election.world.hosts[MALICIOUS_SERVER].runtime
    call_periodically(runtime, 0.02, lambda: runtime.broadcast(range(5), request))
    election.add_devices(60, spread_s=60, region=3)
    wait_for_receipts(election, [device], timeout_s=60)


def verify_voter_is_counted_in_traffic(election):
    """Let the voter cast once, 60 s into a traffic of three voters a second."""
    for index in range(1, 1000):
        election.add_devices(1, voter_index=index, arrival_s=election.world.now_s + index / 3)
    election.world.run_for(60)
    wait_for_receipts(election, election.add_devices(1, voter_index=VOTER, region=2), timeout_s=60)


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
    def add_replay(nonce, tickets, *arguments):
        is_seated = any(item.voter_index == VOTER for item in tickets)
        return StartCluster(nonce, tickets if is_seated else (*tickets, replay), *arguments)

    replay = create_ticket(election)
    monkeypatch.setattr("ruvera.node.lobby.roster_sender.StartCluster", add_replay)
    verify_voter_is_counted_in_traffic(election)


def fail_reservation(election):
    """Commit a dissolved cluster that reserves the voter, and return the voter's challenge."""
    cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
    opening = ClusterOpened(cluster_id, MALICIOUS_SERVER, (VOTER,), ())
    for entry in (
        add_signature(election.configuration, opening, MALICIOUS_SERVER),
        ClusterAborted(cluster_id, proof),
    ):
        election.list_honest_nodes()[0].context.replica.submit(encode_entry(entry))
        election.world.run_for(1)
    return election.get_state().failed_reservations.get_challenge(VOTER)


def test_presence_proof_holds_for_one_gateway_and_one_reservation(election):
    assert fail_reservation(election) is None
    challenge = fail_reservation(election)
    election.add_devices(1, region=2)
    election.world.run_for(2)
    pool = get_root_pool(election)
    ticket = pool.voters.pop(VOTER).ticket
    assert ticket.presence.challenge == challenge
    with pytest.raises(VerificationError):
        verify_ticket(pool._context, replace(ticket, gateway=MALICIOUS_SERVER))
    state = election.get_state().create_copy()
    assert is_ticket_current(state, ticket)
    state.failed_reservations.add_failures(ClusterOpened(bytes(32), 1, (), ()), [VOTER], 1)
    assert not is_ticket_current(state, ticket)


def invent_cluster(election, voters, absent_voters=(), reported_voters=()):
    """Open and dissolve a cluster of `voters` in one commit, so no lobby sees them reserved."""
    cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
    treat_as_real(election, cluster_id)
    opening = ClusterOpened(cluster_id, MALICIOUS_SERVER, voters, ())
    replica = election.list_honest_nodes()[0].context.replica
    replica.submit(encode_entry(add_signature(election.configuration, opening, MALICIOUS_SERVER)))
    replica.submit(encode_entry(ClusterAborted(cluster_id, proof, absent_voters, reported_voters)))
    election.world.run_for(1)


def test_waiting_voter_is_seated_with_its_current_presence_proof(election):
    invent_cluster(election, (VOTER,))
    devices = election.add_devices(1, region=2)
    election.world.run_for(2)
    invent_cluster(election, (VOTER,))
    devices += election.add_devices(12, region=3)
    wait_for_receipts(election, devices, timeout_s=30)


def test_dissolve_restarts_only_the_penalty_of_the_reported_dealer(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    # A cluster with few victims finishes without a dissolve.
    monkeypatch.setattr(BadSharesDevice, "_draw_victim_count", lambda _, max_count: max_count)
    voters = (VOTER, VOTER + 1)
    for _ in range(MAX_ABSENCE_COUNT):
        invent_cluster(election, voters, absent_voters=voters, reported_voters=voters)
    devices = election.add_devices(1, region=2)
    election.add_devices(1, region=2, behavior="bad_shares")
    election.world.run_for(MAX_PENALTY_S + 1)
    devices += election.add_devices(12, region=3)
    abort_count = election.get_state().abort_count
    election.wait_until(lambda: election.get_state().abort_count > abort_count, 150, "dissolve")
    election.world.run_for(2)
    invent_cluster(election, (VOTER,), reported_voters=(VOTER,))
    assert election.get_state().get_report_count(VOTER) == MAX_ABSENCE_COUNT + 1
    wait_for_receipts(election, devices, timeout_s=60)


def test_gateway_sends_no_ticket_without_a_valid_presence_proof(election):
    *_, challenge = [fail_reservation(election) for _ in range(2)]
    device = RawDevice(election, 1, election.create_hello(VOTER))
    election.world.run_for(5)
    assert device.received.count(PresenceRequest(challenge)) == 1
    device.send_frame(PresenceProof(challenge, bytes(64)))
    election.world.run_for(1)
    assert isinstance(device.received[-1], Refused) and not get_root_pool(election).voters


def test_lobby_ignores_a_replay_after_two_failed_reservations(election):
    for expected_voters in ({VOTER}, set()):
        fail_reservation(election)
        pool = get_root_pool(election)
        pool.add_ticket(MALICIOUS_SERVER, create_ticket(election), 0)
        assert pool.voters.keys() == expected_voters


def test_lobby_avoids_a_coordinator_that_cannot_reserve_a_member(election):
    for _ in range(2):
        fail_reservation(election)
    # Of the two servers in this region, only the barred one is left.
    election.crash_server(4)
    election.world.run_for(30)
    wait_for_receipts(election, election.add_devices(12, region=0, rtt_ms=70), timeout_s=15)


@pytest.mark.parametrize("barred", [{4}, {2, 3, 4}, {1, 2, 3, 4}])
def test_accomplices_cannot_steer_each_roster_to_a_malicious_coordinator(election, barred):
    """Servers 0 and 4 share a region. A dropped roster raises no failure score."""
    placement = election.world.hosts[1].program.placement
    coordinators = [placement.select_coordinator([4], barred) for _ in range(200)]
    assert coordinators.count(MALICIOUS_SERVER) < 100


@pytest.mark.parametrize("is_opening_rejected", [False, True])
def test_lobby_avoids_the_coordinator_that_drops_its_rosters(is_opening_rejected):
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
        wait_for_receipts(election, election.add_devices(40, region=3, rtt_ms=70), timeout_s=40)


def test_refreshed_tickets_of_two_gateways_are_selected_at_random(election):
    pool, own_ticket, replayed = (
        get_root_pool(election),
        create_ticket(election, gateway=1),
        create_ticket(election),
    )
    gateways = []
    for _ in range(100):
        pool.voters.clear()
        for now_s, ticket in enumerate([own_ticket, replayed, own_ticket, *10 * [replayed]]):
            pool.add_ticket(ticket.gateway, ticket, now_s)
        gateways.append(pool.voters[VOTER].ticket.gateway)
    assert 35 <= gateways.count(1) <= 65


def test_silent_ticket_loses_its_rank(election):
    pool, tickets = get_root_pool(election), [create_ticket(election, index) for index in (0, 1)]
    for now_s, ticket in enumerate(3 * tickets):
        pool.add_ticket(ticket.gateway, ticket, now_s)
    selected = pool.voters[VOTER].ticket
    pool.add_ticket(selected.gateway, replace(selected, is_silent=True), 6)
    assert pool.voters[VOTER].ticket.gateway == 1 - selected.gateway


def test_penalty_expires_only_in_the_root(election):
    root_pool = get_root_pool(election)
    for node in election.world.list_programs():
        pool = node.lobby._pool
        pool.add_ticket(MALICIOUS_SERVER, create_ticket(election), 0)
        pool.voters[VOTER].absence_count = 3
        pool.expire_penalties(MAX_PENALTY_S)
        assert pool.voters[VOTER].is_reliable == (pool is root_pool)
