"""The waits of a coordinator and of its successor. Times are virtual."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, ClusterReassigned
from ruvera.ledger.state import ElectionState
from ruvera.node.coordinator.coordinator import Coordinator
from ruvera.node.coordinator.dealing import compute_deal_timeout_s
from ruvera.node.coordinator.finishing import Certifying
from ruvera.node.coordinator.messages import (
    AttachMember,
    ForwardReply,
    ForwardRequest,
    StandbyRoster,
)
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.coordinator.supervisor import Supervisor
from ruvera.node.evidence.messages import EvidenceStored, StoreEvidence
from ruvera.node.lobby.messages import StartCluster, Ticket
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.node.timing import DEVICE_TIMEOUT_S
from ruvera.serialization import encode
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.scenarios import BEFORE_CONFIRM, BEFORE_DEAL, wait_for_cluster

pytestmark = [
    pytest.mark.parametrize("server_count", [8]),
    pytest.mark.usefixtures("full_rosters"),
]


@pytest.fixture
def stage_times_s(election, monkeypatch):
    """The latest time at which a round entered each stage, by class name."""
    times_s, enter_stage = {}, Round.enter_stage

    def record_stage(self, stage):
        times_s[type(stage).__name__] = election.world.now_s
        enter_stage(self, stage)

    monkeypatch.setattr(Round, "enter_stage", record_stage)
    return times_s


def reassign_before_certificate(election, lost_type):
    """Let the members confirm while each `lost_type` is lost, then reassign their cluster."""
    record_messages(election, lost_type, lambda _: not list_entries(election, ClusterReassigned))
    cluster_id, coordinator = wait_for_cluster(election)
    context = election.world.hosts[coordinator].program.context
    cluster_round = election.world.hosts[coordinator].program.coordinator.rounds[cluster_id]
    election.wait_until(lambda: isinstance(cluster_round.stage, Certifying), 5, "confirmations")
    cluster_round.stage = RoundStage(cluster_round)
    supervisor = election.world.hosts[election.find_leader()].program.supervisor
    successor = supervisor._select_successor(context.state.open_clusters[cluster_id])
    supervisor._submit_entry(ClusterReassigned(cluster_id, successor, 1))


def test_dropout_delays_the_proposal_by_exactly_its_timeout(election, stage_times_s):
    starts = record_messages(election, StartCluster)
    election.add_devices(1, rtt_ms=200, vanish_at=BEFORE_DEAL)
    election.add_devices(19, rtt_ms=50)
    election.wait_until(lambda: "Confirming" in stage_times_s, 15, "proposal")
    timeout_s = max(map(compute_deal_timeout_s, starts[0][2].tickets))
    delay_s = stage_times_s["Confirming"] - stage_times_s["CollectingDeals"]
    assert delay_s == pytest.approx(timeout_s, abs=0.001)


@pytest.mark.parametrize(("is_surging", "expected_delay_s"), [(False, 0.58), (True, 0.73)])
def test_dropout_delays_the_proposal_less_in_heavy_traffic_without_a_surge(
    election, stage_times_s, monkeypatch, is_surging, expected_delay_s
):
    start_round = Coordinator._start_round

    def start_round_in_heavy_traffic(*arguments):
        monkeypatch.setattr(TrafficMeter, "is_heavy", lambda _: True)
        monkeypatch.setattr(Placement, "is_surging", lambda _: is_surging)
        start_round(*arguments)

    monkeypatch.setattr(Coordinator, "_start_round", start_round_in_heavy_traffic)
    election.add_devices(1, rtt_ms=200, vanish_at=BEFORE_DEAL)
    election.add_devices(19, rtt_ms=50)
    election.wait_until(lambda: "Confirming" in stage_times_s, 15, "proposal")
    delay_s = stage_times_s["Confirming"] - stage_times_s["CollectingDeals"]
    assert delay_s == pytest.approx(expected_delay_s, abs=0.01)


def test_stated_attempt_cannot_keep_a_deal_timer_beyond_the_stage(server_count):
    ticket = Mock(response_time_ms=90, join=Mock(header=Mock(attempt=2**31 - 1)))
    assert compute_deal_timeout_s(ticket) == DEVICE_TIMEOUT_S


def test_proposal_follows_the_reservation_at_once(election, stage_times_s):
    commit_times_s = {}
    for node in election.list_honest_nodes():
        index = node.context.runtime.server_index
        node.context.machine.subscribe(
            lambda *_, index=index: commit_times_s.update({index: election.world.now_s})
        )
    election.add_devices(20, rtt_ms=5)
    election.world.run_until(lambda: "Confirming" in stage_times_s, 15, poll_interval_s=0.005)
    assert stage_times_s["Confirming"] in commit_times_s.values()


@pytest.mark.parametrize(("dropout_count", "returning_count"), [(6, 0), (8, 1)])
def test_cluster_without_a_quorum_of_deals_dissolves_early(
    election, monkeypatch, dropout_count, returning_count
):
    election.add_devices(dropout_count, rtt_ms=50, vanish_at=BEFORE_DEAL)
    election.add_devices(returning_count, rtt_ms=50, vanish_at=BEFORE_DEAL, return_after_s=3)
    election.add_devices(20 - dropout_count - returning_count, rtt_ms=50)
    wait_for_cluster(election)
    election.wait_until(lambda: list_entries(election, ClusterAborted), 5, "dissolve")
    assert list_entries(election, ClusterAborted)[0].dissolve_proof is not None


def test_successor_dissolves_without_a_wait_if_no_holder_has_the_draft(election, stage_times_s):
    election.add_devices(20, rtt_ms=50)
    reassign_before_certificate(election, StoreEvidence)
    election.wait_until(lambda: "Dissolving" in stage_times_s, 5, "dissolve")
    assert stage_times_s["Dissolving"] - stage_times_s["Polling"] < 0.55


def test_successor_waits_for_slower_members_in_order_to_finish(election):
    election.add_devices(14, rtt_ms=50)
    election.add_devices(6, rtt_ms=550)
    reassign_before_certificate(election, EvidenceStored)
    election.wait_until(lambda: not election.get_state().open_clusters, 5, "end of the cluster")
    assert election.get_state().ballot_count == 20


def test_successor_that_learns_of_its_cluster_last_polls_at_once(
    election, monkeypatch, stage_times_s
):
    world = election.world
    election.add_devices(20, rtt_ms=300)
    _, coordinator = wait_for_cluster(election)
    successor = min(set(range(8)) - {coordinator, election.find_leader()})
    monkeypatch.setattr(Supervisor, "_select_successor", lambda *_: successor)

    def delay_ledger(sender, receiver, message):
        if receiver != successor or not type(message).__module__.startswith("ruvera.consensus"):
            return True
        tag = message.__struct_config__.tag
        world.schedule(0.35, world._deliver_message, sender, receiver, tag, encode(message))
        return False

    requests = record_messages(election, ForwardRequest)
    world.message_filters.append(delay_ledger)
    election.crash_server(coordinator)
    world.run_until(lambda: "Polling" in stage_times_s, 5, poll_interval_s=0.001)
    assert successor in {sender for sender, _, _ in requests}


@pytest.mark.parametrize("is_late", [False, True])
def test_roster_that_arrives_during_a_leader_election_is_not_lost(election, stage_times_s, is_late):
    starts = record_messages(election, StartCluster, lambda _: len(starts) == 1)
    election.add_devices(20, rtt_ms=50, region=(election.find_leader() + 1) % 4)
    election.wait_until(lambda: starts, 15, "roster")
    leader, [(_, _, message)] = election.find_leader(), starts
    lobby, coordinator = (election.world.hosts[(leader + offset) % 8] for offset in (2, 3))
    election.crash_server(leader)
    replica = coordinator.program.context.replica
    election.world.run_until(lambda: not replica.is_live, 2, poll_interval_s=0.001)
    if not is_late:
        message = replace(message, sent_at_s=lobby.get_wall_time_s())
    coordinator.program.coordinator._handle_start(lobby.index, message)
    coordinator.program.context.connectivity._record_contact()
    # A roster takes an fsync, and a late one's claims a round trip.
    election.world.run_for(0.2 if is_late else 0.01)
    assert "CollectingDeals" in stage_times_s
    assert is_late or not replica.is_live


def test_successor_gets_the_answers_of_moved_members_with_their_attaches(election, stage_times_s):
    record_messages(election, StandbyRoster, lambda _: True)  # With it, the successor resumes.
    election.add_devices(20, rtt_ms=400)
    cluster_id, coordinator = wait_for_cluster(election)
    election.world.message_filters.append(
        lambda _, receiver, message: (
            receiver != coordinator or not isinstance(message, AttachMember | ForwardReply)
        )
    )
    supervisor = election.world.hosts[election.find_leader()].program.supervisor
    for socket in list(election.sockets):
        socket.close_server_side()
    election.world.run_for(2.5)
    supervisor._submit_entry(ClusterReassigned(cluster_id, (coordinator + 1) % 8, 1))
    election.wait_until(lambda: "Dissolving" in stage_times_s, 5, "dissolve")
    assert stage_times_s["Dissolving"] - stage_times_s["Polling"] < 0.1


def test_roster_of_a_failed_coordinator_is_formed_again_before_the_tickets_refresh(
    election, monkeypatch
):
    root = election.list_honest_nodes()[0].placement.get_root_lobby()
    coordinator = max({4, 5, 6, 7} - {root, election.find_leader()})
    select_coordinator = Mock(return_value=coordinator)
    monkeypatch.setattr(Placement, "select_coordinator", select_coordinator)
    election.add_devices(32, rtt_ms=50, region=(coordinator + 1) % 4)
    election.crash_server(coordinator)
    election.wait_until(lambda: select_coordinator.call_count == 2, 2.3, "second roster")


@pytest.mark.parametrize(
    ("dropout_count", "slow_count", "expected_abort_count"), [(5, 0, 1), (7, 0, 0), (0, 5, 0)]
)
def test_cluster_without_a_quorum_of_confirmations_dissolves_early_if_it_safely_can(
    election, monkeypatch, dropout_count, slow_count, expected_abort_count
):
    monkeypatch.setattr("ruvera.node.lobby.tickets.SLOW_RESPONSE_TIME_S", 10)
    election.add_devices(slow_count, rtt_ms=1700, reading_s=8)
    election.add_devices(dropout_count, rtt_ms=50, vanish_at=BEFORE_CONFIRM, reading_s=10)
    election.add_devices(20 - dropout_count - slow_count, rtt_ms=50, reading_s=10)
    election.wait_until(lambda: election.get_state().open_clusters, 30, "cluster")
    election.world.run_for(5)
    assert len(list_entries(election, ClusterAborted)) == expected_abort_count


def test_roster_of_a_coordinator_that_is_suspended_before_its_opening_is_adopted_early(
    election, monkeypatch
):
    suspended_servers = set()
    monkeypatch.setattr(ElectionState, "suspended_servers", suspended_servers)

    def suspend_coordinator(sender, _receiver, message):
        if isinstance(message, ForwardRequest) and message.is_roster:
            suspended_servers.add(sender)
        return True

    election.world.message_filters.append(suspend_coordinator)
    election.add_devices(20, rtt_ms=50)
    election.wait_until(lambda: suspended_servers, 15, "roster")
    election.wait_until(lambda: list_entries(election, ClusterAborted), 3, "dissolve")


def test_deal_timeout_allows_for_the_upload_of_a_large_deal(election):
    ticket = Ticket(election.create_hello(0).join, bytes(32), 0, 100, 0)
    timeouts_s = [compute_deal_timeout_s(ticket, deal_bytes=size) for size in (0, 4000, 139_000)]
    assert timeouts_s == pytest.approx([0.55, 0.55, 1.55])
