"""Silent tickets, the share of tickets that the root gets, and changes of the root."""

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened
from ruvera.node.evidence.messages import StoreEvidence
from ruvera.node.gateway.concurrency_limit import MIN_LIMIT, ConcurrencyLimit
from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.node.timing import ROOT_TURN_S, TICKET_REFRESH_INTERVAL_S
from tests.simulation.harness.gateways import restrict_gateways
from tests.simulation.harness.misbehaviors import abort_released_cluster
from tests.simulation.harness.observers import list_entries, list_roster_sizes, record_messages
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import assert_counted, get_root


def mark_tickets_silent(monkeypatch, voter_count):
    """Let the lobbies read the tickets of the first `voter_count` voters as silent."""
    add_ticket = Lobby._add_ticket

    def add_marked_ticket(lobby, sender, ticket, now_s):
        add_ticket(
            lobby, sender, replace(ticket, is_silent=ticket.voter_index < voter_count), now_s
        )

    monkeypatch.setattr(Lobby, "_add_ticket", add_marked_ticket)


def run_until_root_moves_in(election, delay_s):
    turn_s = election.list_honest_nodes()[0].clock.get_time_s() % ROOT_TURN_S
    election.world.run_for((ROOT_TURN_S - turn_s - delay_s) % ROOT_TURN_S)


def test_silent_ticket_stays_out_of_every_roster_and_its_voter_is_counted(election, monkeypatch):
    mark_tickets_silent(monkeypatch, 2)
    election.add_devices(2, rtt_ms=70)
    election.world.run_for(1)
    election.add_devices(32, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=7)
    assert all(min(entry.voter_indexes) >= 2 for entry in list_entries(election, ClusterOpened))


def test_no_roster_depends_on_silent_devices(election, monkeypatch):
    mark_tickets_silent(monkeypatch, 8)
    election.add_devices(16, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=3)
    assert list_roster_sizes(election) == []


@pytest.mark.parametrize("outage_s", [160, 255])
@pytest.mark.parametrize("voter_count", [15, 22])
def test_voters_of_an_outage_are_counted(election, voter_count, outage_s):
    start_outage(election, "power_loss")
    election.add_devices(voter_count, spread_s=1)
    election.world.run_for(outage_s)
    with restrict_gateways(election, []):
        end_outage(election)
        election.world.run_for(5)
    assert_counted(election, election.devices, timeout_s=25)


def test_two_voters_who_return_last_after_an_outage_are_counted(election):
    start_outage(election, "power_loss")
    election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    end_outage(election)
    election.wait_until_open()
    election.world.run_for(14)
    election.add_devices(2, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=3)


def test_voters_who_vote_again_after_the_timeout_are_counted(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    devices = election.add_devices(9, rtt_ms=70)
    election.wait_for_devices(devices)
    election.cast_again(devices)
    election.add_devices(6, spread_s=2, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=10)


def test_voters_are_counted_across_a_move_of_the_root(election):
    run_until_root_moves_in(election, 14)
    first_root = get_root(election)
    election.add_devices(9, rtt_ms=70)
    election.world.run_for(12)
    election.add_devices(23, rtt_ms=70)
    election.world.run_for(20)
    assert get_root(election) != first_root
    election.add_devices(3, rtt_ms=70)
    assert_counted(election, election.devices)


def test_overloaded_gateways_fill_rosters_in_the_last_minute(election, monkeypatch):
    monkeypatch.setattr(ConcurrencyLimit, "admits_voter", lambda _, count: count < MIN_LIMIT)
    election.schedule_close(delay_s=50)
    election.add_devices(600, rtt_ms=70)
    election.wait_until(lambda: election.get_state().ballot_count >= 200, 20, "200 ballots")


@pytest.mark.parametrize(("has_fault", "delay_s"), [(True, 3), (False, 3), (True, 10)])
def test_voters_of_a_cluster_that_a_server_fault_stalled_are_counted(election, has_fault, delay_s):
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
    assert_counted(election, election.devices)


def test_previous_root_forwards_its_tickets_in_heavy_traffic(election, monkeypatch):
    monkeypatch.setattr(TrafficMeter, "get_voter_rate", lambda _: 80)
    run_until_root_moves_in(election, 0.3)
    assert_counted(election, election.add_devices(25, rtt_ms=70), timeout_s=10)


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


def test_voters_of_a_lobby_other_than_the_root_are_counted(election, monkeypatch):
    other_lobby = (get_root(election) + 1) % 5
    monkeypatch.setattr("ruvera.node.lobby.placement.Placement.select_lobby", lambda _: other_lobby)
    submissions = record_messages(election, SubmitTickets)
    assert_counted(election, election.add_devices(25, region=2, rtt_ms=70), timeout_s=10)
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


@pytest.mark.parametrize("server_count", [8])
def test_exposed_voters_are_counted_in_heavy_traffic(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", 10**9)
    region = (get_root(election) + 1) % 4
    abort_released_cluster(election)
    exposed_devices = election.add_devices(20, region=region, rtt_ms=70)
    election.wait_until(lambda: len(election.list_exposed_voters()) == 20, 20, "exposed cluster")
    monkeypatch.setattr(TrafficMeter, "get_voter_rate", lambda _: 10**6)
    election.world.run_for(2 * TICKET_REFRESH_INTERVAL_S)
    election.add_devices(160, spread_s=1, region=region, rtt_ms=70)
    assert_counted(election, exposed_devices, timeout_s=3)
