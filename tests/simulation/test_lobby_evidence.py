"""A voter leaves the lobby only on evidence, and a change of the root loses no state."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from ruvera.node.lobby.cluster_watch import ClusterWatch

from ruvera.election.entries import ClusterOpened
from ruvera.ledger.state import ElectionState
from ruvera.node.evidence.messages import StoreEvidence
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT, ConcurrencyLimit
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.lobby.tickets import TicketPool
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.node.timing import DEVICE_TIMEOUT_S, ROOT_TURN_S, TICKET_REFRESH_INTERVAL_S
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.gateways import restrict_gateways
from tests.simulation.misbehaviors import abort_released_cluster
from tests.simulation.observers import list_entries, list_roster_sizes, record_messages
from tests.simulation.outages import end_outage, start_outage


def mark_tickets_silent(monkeypatch, voter_count):
    """Let the lobbies read the tickets of the first `voter_count` voters as silent."""
    add_ticket = TicketPool.add_ticket

    def add_marked_ticket(pool, sender, ticket, now_s):
        add_ticket(pool, sender, replace(ticket, is_silent=ticket.voter_index < voter_count), now_s)

    monkeypatch.setattr(TicketPool, "add_ticket", add_marked_ticket)


def get_root(election):
    return election.list_honest_nodes()[0].placement.get_root_lobby()


def run_until_root_moves_in(election, delay_s):
    turn_s = election.list_honest_nodes()[0].clock.get_time_s() % ROOT_TURN_S
    election.world.run_for((ROOT_TURN_S - turn_s - delay_s) % ROOT_TURN_S)


def test_silent_ticket_stays_out_of_an_ordinary_roster_but_joins_the_last(election, monkeypatch):
    mark_tickets_silent(monkeypatch, 2)
    election.add_devices(2, rtt_ms=70)
    election.world.run_for(1)
    election.add_devices(32, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=7)
    first, last = (set(entry.voter_indexes) for entry in list_entries(election, ClusterOpened))
    assert (first & {0, 1}, last & {0, 1}) == (set(), {0, 1})


def test_last_roster_waits_for_evidence_if_it_depends_on_silent_devices(election, monkeypatch):
    mark_tickets_silent(monkeypatch, 8)
    election.add_devices(16, rtt_ms=70)
    election.world.run_for(4 + DEVICE_TIMEOUT_S)
    reason = election.world.hosts[get_root(election)].program.lobby.wait_reason
    assert (reason.value, list_roster_sizes(election)) == ("silent_devices", [])
    wait_for_receipts(election, election.devices, timeout_s=3)


@pytest.mark.parametrize("outage_s", [160, 255])
@pytest.mark.parametrize("voter_count", [15, 22])
def test_voters_of_an_outage_are_not_split_while_they_return(election, voter_count, outage_s):
    start_outage(election, "power_loss")
    election.add_devices(voter_count, spread_s=1)
    election.world.run_for(outage_s)
    with restrict_gateways(election, []):
        end_outage(election)
        election.world.run_for(5)
    wait_for_receipts(election, election.devices, timeout_s=25)


def test_voters_of_an_outage_wait_for_the_two_who_return_last(election, hold_factor):
    start_outage(election, "power_loss")
    election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    end_outage(election)
    election.wait_until_open()
    election.world.run_for(14)
    election.add_devices(2, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=15 * hold_factor)


def test_voters_who_vote_again_after_the_timeout_start_a_new_wait(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    devices = election.add_devices(9, rtt_ms=70)
    election.wait_for_devices(devices)
    election.cast_again(devices)
    election.add_devices(6, spread_s=2, rtt_ms=70)
    wait_for_receipts(election, election.devices, timeout_s=10)


def test_new_root_takes_over_the_hold(election):
    run_until_root_moves_in(election, 14)
    first_root = get_root(election)
    election.add_devices(9, rtt_ms=70)
    election.world.run_for(12)
    election.add_devices(23, rtt_ms=70)  # The hold ends in 24 s, and the first 20 are seated.
    election.world.run_for(20)
    assert get_root(election) != first_root
    election.add_devices(3, rtt_ms=70)
    wait_for_receipts(election, election.devices)


def test_last_reserve_leaves_room_for_rosters_in_overloaded_gateways(election, monkeypatch):
    """Every cluster is slow in an overload, and so counts as stalled."""
    monkeypatch.setattr(ClusterWatch, "count_stalled_voters", lambda *_: 250)
    monkeypatch.setattr(ConcurrencyLimit, "admits_voter", lambda _, count: count < MIN_LIMIT)
    election.schedule_close(delay_s=50)
    election.add_devices(600, rtt_ms=70)
    election.wait_until(lambda: election.get_state().ballot_count >= 200, 20, "200 ballots")


def test_lobby_that_is_not_yet_the_root_keeps_the_companions(election, monkeypatch):
    monkeypatch.setattr(ClusterWatch, "count_stalled_voters", lambda *_: 20)
    election.schedule_close(delay_s=20)
    next_root = (get_root(election) + 1) % 5
    monkeypatch.setattr("ruvera.node.lobby.placement.Placement.select_lobby", lambda _: next_root)
    election.add_devices(70, rtt_ms=70)
    election.world.run_for(5)
    assert list_roster_sizes(election) == []


@pytest.mark.parametrize(
    ("has_fault", "delay_s", "expected"),
    [(True, 3, [20]), (False, 3, [20, 20, 20]), (True, 10, [20, 20, 20])],
)
def test_companions_outlast_a_cluster_that_a_server_fault_stalled(
    election, has_fault, delay_s, expected
):
    election.schedule_close(delay_s=40)
    if has_fault:
        election.crash_server(min(set(range(5)) - {get_root(election), election.find_leader()}))
    election.world.run_for(delay_s)
    end_s = election.world.now_s + 8
    record_messages(election, StoreEvidence, lambda _: election.world.now_s < end_s)
    election.add_devices(32, rtt_ms=70)
    election.world.run_for(7)
    election.add_devices(45, rtt_ms=70)
    election.wait_until(lambda: election.get_state().ballot_count, 20, "subtotal")
    election.world.run_for(2)
    assert list_roster_sizes(election) == expected


def test_last_reserve_has_room_for_the_voters_who_missed_two_rosters(election, monkeypatch):
    monkeypatch.setattr(ElectionState, "get_absence_count", lambda _, voter: 2 * (voter < 12))
    election.schedule_close(delay_s=20)
    election.add_devices(45, rtt_ms=70, reading_s=0)
    election.add_devices(15, rtt_ms=70, reading_s=2)
    election.world.run_for(5)
    assert list_roster_sizes(election) == []
    wait_for_receipts(election, election.devices, timeout_s=40)


def test_previous_root_hands_over_its_whole_reserve_in_heavy_traffic(election, monkeypatch):
    monkeypatch.setattr(TrafficMeter, "get_voter_rate", lambda _: 80)
    run_until_root_moves_in(election, 2)
    first_root = get_root(election)
    wait_for_receipts(election, election.add_devices(25, rtt_ms=70), timeout_s=10)
    assert get_root(election) != first_root


@pytest.mark.parametrize(
    ("ledger_rate", "ticket_count", "expected"),
    [
        (20, 20, (20, 20)),
        (160, 1000, (450, 550)),
        (10_000, 10_000, (50, 110)),
        (0, 4000, (32, 250)),
    ],
    ids=["light", "heavy", "surge", "sudden_surge"],
)
def test_root_gets_only_the_share_of_the_tickets_that_it_needs(
    election, monkeypatch, ledger_rate, ticket_count, expected
):
    monkeypatch.setattr(TrafficMeter, "get_voter_rate", lambda _: ledger_rate)
    root, hosts = get_root(election), election.world.hosts
    placement = next(host for host in hosts if host.region != hosts[root].region).program.placement
    lobbies = [placement.select_lobby() for _ in range(ticket_count)]
    assert expected[0] <= lobbies.count(root) <= expected[1]


@pytest.mark.parametrize(("is_in_root_region", "expected"), [(True, (30, 70)), (False, (0, 0))])
@pytest.mark.parametrize("server_count", [16])
def test_busy_region_of_the_root_supplies_all_of_its_tickets(
    election, monkeypatch, is_in_root_region, expected
):
    monkeypatch.setattr(TrafficMeter, "get_voter_rate", lambda _: 4000)
    monkeypatch.setattr(TrafficMeter, "get_regional_cluster_rate", lambda *_: 80)
    monkeypatch.setattr("ruvera.node.lobby.placement.Placement.is_local", True)
    root = get_root(election)
    gateway = election.world.hosts[(root + (4 if is_in_root_region else 1)) % 16]
    lobbies = [gateway.program.placement.select_lobby() for _ in range(1000)]
    assert expected[0] <= lobbies.count(root) <= expected[1]


def test_other_lobby_leaves_the_root_a_reserve_unless_traffic_is_heavy(election, monkeypatch):
    other_lobby = (get_root(election) + 1) % 5
    monkeypatch.setattr("ruvera.node.lobby.placement.Placement.select_lobby", lambda _: other_lobby)
    submissions = record_messages(election, SubmitTickets)
    wait_for_receipts(election, election.add_devices(25, region=2, rtt_ms=70), timeout_s=10)
    assert submissions[0][1] == other_lobby


@pytest.mark.parametrize("server_count", [8])
def test_ticket_that_a_lobby_handed_to_a_failed_root_is_resent_before_its_refresh(
    election, monkeypatch
):
    root = get_root(election)
    other_lobby = (root + 1) % 8
    monkeypatch.setattr("ruvera.node.lobby.placement.Placement.select_lobby", lambda _: other_lobby)
    election.add_devices(5, region=other_lobby % 4, rtt_ms=20)
    election.world.run_for(0.3)
    election.crash_server(root)
    election.world.run_for(2.3)
    assert election.world.hosts[get_root(election)].program.lobby.voter_count == 5


@pytest.mark.parametrize("server_count", [8])
def test_tickets_that_a_backlog_has_discarded_return_before_their_refresh(election, monkeypatch):
    root = election.world.hosts[get_root(election)].program
    election.add_devices(5, rtt_ms=20)
    election.world.run_for(0.3)
    with monkeypatch.context() as patch:
        patch.setattr(root.context.liveness, "detect_backlog", lambda: True)
        election.add_devices(3, rtt_ms=20)
        election.world.run_for(0.5)
    assert root.lobby.voter_count == 0
    election.world.run_for(0.3)
    assert root.lobby.voter_count == 8


def test_seat_does_not_return_with_its_failed_coordinator(election, monkeypatch):
    root = get_root(election)
    clusters, coordinator = election.world.hosts[root].program.lobby._clusters, (root + 1) % 5
    clusters.record_roster([Mock(ticket=Mock(voter_index=7))], coordinator, bytes(32))
    assert clusters.find_seat(7)
    with monkeypatch.context() as patch:
        others = tuple(server for server in range(5) if server != coordinator)
        patch.setattr("ruvera.consensus.replica.Replica.live_servers", others)
        election.world.run_for(0.2)
    assert not clusters.find_seat(7)


@pytest.mark.usefixtures("proved_ballot_count")
@pytest.mark.parametrize("server_count", [8])
def test_exposed_voters_in_the_root_get_companions_from_a_regional_lobby(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    region = (get_root(election) + 1) % 4
    abort_released_cluster(election)
    exposed_devices = election.add_devices(20, region=region, rtt_ms=70)
    election.wait_until(lambda: len(election.list_exposed_voters()) == 20, 20, "exposed cluster")
    monkeypatch.setattr(TrafficMeter, "get_voter_rate", lambda _: 10**6)
    election.world.run_for(2 * TICKET_REFRESH_INTERVAL_S)
    election.add_devices(160, spread_s=1, region=region, rtt_ms=70)
    wait_for_receipts(election, exposed_devices, timeout_s=3)
