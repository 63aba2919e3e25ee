"""A roster of joins that have left or have another seat exposes nobody."""

import pytest

from ruvera.node.gateway.ticket_lock import TicketLock
from ruvera.node.lobby.messages import (
    CancelRoster,
    ClaimReply,
    ClaimTickets,
    ReleaseTickets,
    StartCluster,
    SubmitTickets,
    Ticket,
)
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import FAILURE_DETECTION_S, ROSTER_TIMEOUT_S
from ruvera.protocol.digests import compute_join_id
from ruvera.serialization import encode
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import restrict_gateways
from tests.simulation.harness.observers import list_roster_sizes, record_messages
from tests.simulation.harness.scenarios import add_waiting_voters, assert_counted, get_root


def send_roster(election, coordinator, tickets):
    message = StartCluster(election.rng.randbytes(32), tickets)
    election.world.hosts[0].runtime.send(coordinator, message)


@pytest.mark.parametrize("delay_s", [0, 0.3, 1], ids=["locked", "seated", "counted"])
def test_roster_that_overlaps_another_by_half_exposes_nobody(election, delay_s):
    tickets = add_waiting_voters(election, 30)
    send_roster(election, 1, tickets[:20])
    election.world.run_for(delay_s)
    send_roster(election, 2, tickets[10:])
    assert_counted(election, election.devices, timeout_s=10)
    assert election.list_exposed_voters() == []


def test_cancelled_roster_releases_its_tickets(election):
    tickets = add_waiting_voters(election, 30)
    send_roster(election, 1, tickets[:15])
    election.world.run_for(0.3)
    releases = record_messages(election, ReleaseTickets)
    send_roster(election, 2, tickets[5:])
    election.world.run_for(0.3)
    assert releases
    send_roster(election, 3, tickets[15:])
    wait_for_receipts(election, election.devices, timeout_s=1.5)


@pytest.fixture
def always_claim(monkeypatch):
    def create_message(*arguments, **fields):
        return StartCluster(*arguments, **fields | {"needs_claim": True})

    monkeypatch.setattr("ruvera.node.lobby.lobby.StartCluster", create_message)


@pytest.mark.usefixtures("always_claim")
@pytest.mark.parametrize("server_count", [8])
@pytest.mark.parametrize("is_coordinator_alive", [True, False])
def test_roster_with_half_of_its_members_on_a_failed_gateway_is_seated_again(
    election, monkeypatch, is_coordinator_alive
):
    spared_servers = {get_root(election), election.find_leader()}
    failed_server, other_server = sorted(set(range(8)) - spared_servers)[:2]
    coordinators = iter([other_server if is_coordinator_alive else failed_server])
    monkeypatch.setattr(
        Placement, "select_coordinator", lambda *_: next(coordinators, other_server)
    )
    for server in (failed_server, other_server):
        with restrict_gateways(election, [server]):
            election.add_devices(10, region=server % 4, rtt_ms=20, reading_s=5)
            election.world.run_for(1)
    starts = record_messages(election, StartCluster)
    election.world.run_until(lambda: starts, 60, poll_interval_s=0.001)
    cancellations = record_messages(election, CancelRoster)
    election.crash_server(failed_server, is_power_loss=True)
    assert_counted(election, election.devices, timeout_s=25)
    assert len(cancellations) == int(is_coordinator_alive)
    assert election.list_exposed_voters() == []


def test_cancelled_roster_returns_to_the_lobby_without_its_refused_tickets(election):
    root = get_root(election)
    lobby = election.world.hosts[root].program.lobby
    election.add_devices(20, rtt_ms=70)
    starts = record_messages(election, StartCluster, should_drop=lambda _: True)
    election.world.run_until(lambda: starts, 10)
    _, coordinator, start = starts[0]
    cancellation = CancelRoster(start.nonce, (0, 1, 2))
    lobby._handle_cancellation((coordinator + 1) % 5, cancellation)
    assert lobby.voter_count == 0
    lobby._handle_cancellation(coordinator, cancellation)
    assert lobby.voter_count == 17


@pytest.mark.usefixtures("always_claim")
def test_voters_are_counted_although_no_gateway_answers_a_claim(election):
    record_messages(election, ClaimReply, should_drop=lambda _: True)
    cancellations = record_messages(election, CancelRoster)
    assert_counted(election, election.add_devices(15, rtt_ms=70), timeout_s=25)
    assert cancellations


@pytest.mark.usefixtures("always_claim")
def test_unanswered_claims_of_one_lobby_do_not_block_those_of_another(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    monkeypatch.setattr("ruvera.node.coordinator.claims.MAX_CLAIM_COUNT", 1)
    world, attacker = election.world, min(set(range(5)) - {get_root(election)})
    joins = [election.create_hello(voter_index).join for voter_index in range(1000, 1010)]
    tickets = tuple(
        Ticket(join, compute_join_id(election.manifest.digest, join.header), attacker, 70, 0)
        for join in joins
    )
    record_messages(election, ClaimTickets, lambda claim: tickets[0].join_id in claim.join_ids)
    coordinators = [node.coordinator for node in election.list_honest_nodes()]

    def refill_claims(_sender, _receiver, message):
        for coordinator in coordinators if isinstance(message, StartCluster) else ():
            for _ in range(2):
                start = StartCluster(election.rng.randbytes(32), tickets)
                coordinator._handle_start(attacker, start)
        return True

    world.message_filters.append(refill_claims)
    wait_for_receipts(election, election.add_devices(15, rtt_ms=70), timeout_s=25)
    assert [len(coordinator._claims._claims) <= 1 for coordinator in coordinators] == [True] * 5


def delay_messages(election, message_type, delay_s):
    """Deliver each `message_type` late, as an overloaded receiver reads it."""
    world = election.world

    def delay_message(sender, receiver, message):
        if not isinstance(message, message_type):
            return True
        tag, data = message.__struct_config__.tag, encode(message)
        world.schedule(delay_s, world.hosts[receiver].runtime.handle_message, sender, tag, data)
        return False

    world.message_filters.append(delay_message)


@pytest.mark.parametrize(
    "cause", [None, "late_ticket", "late_roster", "failover", "other_lobby", "fault", "lost_roster"]
)
def test_tickets_are_claimed_only_if_they_may_be_stale(election, monkeypatch, cause):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    root, claims = get_root(election), record_messages(election, ClaimTickets)
    other_server = min(set(range(5)) - {root, election.find_leader()})
    match cause:
        case "late_ticket":
            delay_messages(election, SubmitTickets, 1)
        case "late_roster":
            delay_messages(election, StartCluster, 0.5)
        case "other_lobby":
            monkeypatch.setattr(Placement, "select_lobby", lambda _: other_server)
        case "fault":
            election.crash_server(other_server)
            election.world.run_for(FAILURE_DETECTION_S + 0.5)
        case "lost_roster":
            starts = record_messages(election, StartCluster, lambda _: len(starts) == 1)
    with restrict_gateways(election, [] if cause == "failover" else range(5)):
        election.add_devices(31, rtt_ms=70)
        election.world.run_for(3.5)
    election.add_devices(1, rtt_ms=70)
    election.wait_until(lambda: list_roster_sizes(election), 10, "roster")
    # A lobby that forwards a ticket keeps no copy.
    assert bool(claims) == (cause not in (None, "other_lobby"))


def test_server_locks_a_ticket_only_once(election):
    lock = TicketLock(election.list_honest_nodes()[0].context)
    assert lock.acquire(1, b"first")
    lock.release(2, b"first")
    assert not lock.acquire(2, b"second")
    election.world.run_for(ROSTER_TIMEOUT_S)
    assert lock.acquire(1, b"third")
    assert lock.acquire(2, b"second")
    assert not lock.acquire(1, b"third")
