"""A successor that has its predecessor's roster. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, ClusterOpened, ClusterReassigned
from ruvera.node.coordinator.messages import (
    AdoptionRequest,
    ForwardReply,
    ForwardRequest,
    StandbyRoster,
)
from ruvera.node.coordinator.standby import MAX_ROSTER_COUNT
from ruvera.node.evidence import store
from ruvera.node.evidence.messages import AttestationCopy, EvidenceStored
from ruvera.node.gateway.gateway import Gateway
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.lobby.placement import Placement
from ruvera.protocol import depositor, frames
from ruvera.protocol.sizes import compute_max_roster_bytes
from ruvera.serialization import encode
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.observers import list_entries, record_frames, record_messages
from tests.simulation.harness.scenarios import (
    BEFORE_DEAL,
    assert_counted,
    deliver_only_some_certificates,
    select_follower,
    wait_for_cluster,
)

pytestmark = [
    pytest.mark.parametrize("server_count", [8]),
]


def drop_until_reassignment(election, message_type):
    record_messages(election, message_type, lambda _: not list_entries(election, ClusterReassigned))


def get_standby(election, cluster_id):
    election.world.run_for(0.1)  # Until every server has the ClusterOpened.
    holders = election.get_state().open_clusters[cluster_id].holders
    return election.world.hosts[holders[1]].program.coordinator._standby


@pytest.mark.parametrize("lost_type", [ForwardRequest, ForwardReply], ids=["rosters", "deals"])
@pytest.mark.parametrize("action", ["kill", "pause"])
def test_successor_finishes_a_cluster_that_has_no_set_yet(election, action, lost_type):
    drop_until_reassignment(election, lost_type)
    devices = election.add_devices(20, rtt_ms=70)
    _, coordinator = wait_for_cluster(election)
    host = election.world.hosts[coordinator]
    if action == "pause":
        host.pause()
    else:
        election.crash_server(coordinator)
    wait_for_receipts(election, devices, timeout_s=5)
    assert len(list_entries(election, ClusterOpened)) == 1
    host.resume()
    host.start()
    finish_election(election)


@pytest.mark.parametrize("other_voter_count", [0, 40])
def test_members_are_counted_although_their_gateway_dies_while_it_sends_its_own_roster(
    election, monkeypatch, other_voter_count
):
    host = next(
        item
        for item in election.world.hosts
        if item.index
        not in (item.program.context.replica.leader_index, item.program.placement.get_root_lobby())
    )
    rosters, send_to_device = [], DeviceSocket.send_to_device

    def drop_frames_after_ninth_roster(socket, data):
        if isinstance(frames.decode_server_frame(data), frames.Roster):
            rosters.append(data)
        if len(rosters) <= 9:
            send_to_device(socket, data)

    election.unreachable_servers = set(range(8)) - {host.index}
    devices = election.add_devices(20, rtt_ms=70)
    with monkeypatch.context() as patch:
        patch.setattr(Placement, "select_coordinator", lambda *_: host.index)
        patch.setattr(DeviceSocket, "send_to_device", drop_frames_after_ninth_roster)
        # In a surge, a submission waits for the next acknowledgement, and so is lost in the crash.
        patch.setattr(host.program.context.replica, "submit", lambda _: None)
        election.wait_until(lambda: rosters, 30, "roster")
        election.crash_server(host.index)
    election.unreachable_servers.clear()
    devices += election.add_devices(other_voter_count, spread_s=1, rtt_ms=70)
    assert_counted(election, devices, timeout_s=40)


def test_successor_commits_its_copy_of_the_evidence_without_any_member(election):
    def is_completed(message):
        return message.is_complete and not list_entries(election, ClusterReassigned)

    replies = record_messages(election, EvidenceStored, is_completed)
    record_messages(election, AttestationCopy, lambda _: True)
    devices = election.add_devices(20, rtt_ms=70)
    _, coordinator = wait_for_cluster(election)
    election.wait_until(lambda: sum(item.is_complete for *_, item in replies) >= 5, 5, "evidence")
    election.silence_devices(devices)
    election.crash_server(coordinator)
    election.wait_until(lambda: election.get_state().ballot_count == 20, 3, "subtotal")
    assert len(list_entries(election, ClusterReassigned)) == 1


def test_no_holder_verifies_a_draft_again_for_a_successor(election, monkeypatch):
    server_indexes, create_job = [], store.create_draft_job

    def count_job(context, *arguments):
        server_indexes.append(context.runtime.server_index)
        return create_job(context, *arguments)

    monkeypatch.setattr(store, "create_draft_job", count_job)
    devices = election.add_devices(20, rtt_ms=70)
    _, coordinator = wait_for_cluster(election)
    deliver_only_some_certificates(election, 0)
    first_indexes = set(server_indexes)
    server_indexes.clear()
    election.crash_server(coordinator)
    wait_for_receipts(election, devices, timeout_s=5)
    assert first_indexes and first_indexes.isdisjoint(server_indexes)


def test_adoption_does_not_depose_a_coordinator_whose_opening_is_uncommitted(election):
    leader = election.world.hosts[election.find_leader()].program
    machine, follower = leader.context.machine, select_follower(election)
    devices = election.add_devices(20, rtt_ms=70)
    election.world.run_until(lambda: machine.get_speculative_state().open_clusters, 5, 0.005)
    [cluster_id] = machine.get_speculative_state().open_clusters
    assert not machine.committed.open_clusters
    leader.supervisor._handle_adoption_request(follower, AdoptionRequest(cluster_id, 0))
    wait_for_receipts(election, devices, timeout_s=2)
    assert not list_entries(election, ClusterReassigned)


def test_resumed_cluster_with_too_few_deals_dissolves(election):
    drop_until_reassignment(election, ForwardReply)
    election.add_devices(6, rtt_ms=70, vanish_at=BEFORE_DEAL)
    devices = election.add_devices(14, rtt_ms=70)
    election.crash_server(wait_for_cluster(election)[1])
    wait_for_receipts(election, devices, timeout_s=40)
    assert list_entries(election, ClusterAborted)[0].dissolve_proof is not None
    assert election.list_exposed_voters() == []


def crash_coordinator_after_one_proposal(election):
    """Return the requests with a proposal. Only the first of the coordinator's 20 is delivered."""
    proposals = record_frames(election, frames.Proposal)
    requests = []

    def is_later_proposal(request):
        if not isinstance(frames.decode_server_frame(request.frame), frames.Proposal):
            return False
        requests.append(request)
        return 1 < len(requests) <= 20

    record_messages(election, ForwardRequest, is_later_proposal)
    _, coordinator = wait_for_cluster(election)
    election.wait_until(lambda: proposals, 5, "proposal")
    election.world.run_for(0.2)
    election.crash_server(coordinator)
    return requests


def test_successor_proposes_no_second_set_if_a_member_has_confirmed(election):
    # The oldest cast gets the first proposal, and its answer is the first to reach the successor.
    election.add_devices(1, rtt_ms=10)
    election.world.run_for(1)
    election.add_devices(19, rtt_ms=300)
    requests = crash_coordinator_after_one_proposal(election)
    election.wait_until(lambda: list_entries(election, ClusterAborted), 4, "dissolve")
    assert len(requests) == 20


@pytest.mark.parametrize("first_rtt_ms", [70, 150])
def test_confirmation_that_reaches_the_successor_late_costs_no_ballot(election, first_rtt_ms):
    """The privacy monitor requires that the member confirms no other set."""
    election.add_devices(1, rtt_ms=first_rtt_ms)
    election.world.run_for(1)
    election.add_devices(19, rtt_ms=70)
    crash_coordinator_after_one_proposal(election)
    election.wait_until(lambda: not election.get_state().open_clusters, 4, "end of the cluster")
    wait_for_receipts(election, election.devices, timeout_s=40)
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize("field", ["nonce", "tickets", "reserve_proof", "encoding"])
def test_roster_of_another_cluster_or_with_a_forged_ticket_is_ignored(election, field):
    starts = record_messages(election, StartCluster)
    election.add_devices(20, rtt_ms=500)
    cluster_id, coordinator = wait_for_cluster(election)
    standby = get_standby(election, cluster_id)
    start = standby.recover_roster(cluster_id).start
    assert replace(start, reserve_proof=b"") == starts[0][2]
    tickets = (replace(start.tickets[0], gateway=8), *start.tickets[1:])
    data = {
        "nonce": encode(replace(start, nonce=bytes(32))),
        "tickets": encode(replace(start, tickets=tickets)),
        "reserve_proof": encode(starts[0][2]),
        "encoding": b"\xc1",
    }[field]
    standby._handle_roster(coordinator, StandbyRoster(cluster_id, data))
    assert standby.recover_roster(cluster_id) is None


def test_standby_bounds_each_sender_and_drops_ended_clusters(election):
    devices = election.add_devices(20, rtt_ms=500)
    cluster_id, coordinator = wait_for_cluster(election)
    standby, sender = get_standby(election, cluster_id), (coordinator + 1) % 8
    standby._handle_roster(sender, StandbyRoster(cluster_id, b""))
    for number in range(2 * MAX_ROSTER_COUNT):
        standby._handle_roster(sender, StandbyRoster(number.to_bytes(32), b""))
    assert standby.recover_roster(cluster_id) is not None
    wait_for_receipts(election, devices, timeout_s=10)
    standby._handle_roster(sender, StandbyRoster(bytes(32), b""))
    oversized_start = bytes(compute_max_roster_bytes(election.manifest) + 1)
    standby._handle_roster(coordinator, StandbyRoster(bytes(32), oversized_start))
    assert [key[0] for key in standby._starts] == [sender] * MAX_ROSTER_COUNT


UNSEATED_SLOW_DEVICE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K949: it deposits before the Hello's answer"
)


@pytest.mark.parametrize(
    "min_stay_s", [0.0, pytest.param(depositor.MIN_STAY_S, marks=UNSEATED_SLOW_DEVICE)]
)
def test_resumed_cluster_does_not_wait_for_a_slow_member_that_is_absent(
    election, monkeypatch, min_stay_s
):
    monkeypatch.setattr(depositor, "MIN_STAY_S", min_stay_s)
    starts = record_messages(election, StartCluster)
    drop_until_reassignment(election, ForwardReply)
    election.add_devices(1, rtt_ms=1000, vanish_at=BEFORE_DEAL)
    election.world.run_for(4)
    election.add_devices(31, rtt_ms=30)
    election.crash_server(wait_for_cluster(election)[1])
    if max(ticket.response_time_ms for ticket in starts[0][2].tickets) <= 1000:
        pytest.fail("the slow device has no seat")
    proposals = record_frames(election, frames.Proposal)
    election.wait_until(lambda: list_entries(election, ClusterReassigned), 5, "successor")
    election.wait_until(lambda: proposals, 1.2, "proposal")


@pytest.mark.parametrize("is_overloaded", [True, False])
def test_members_whom_an_overload_keeps_from_reconnecting_are_counted(
    election, monkeypatch, is_overloaded
):
    drop_until_reassignment(election, ForwardReply)
    election.add_devices(20, rtt_ms=70)
    _, coordinator = wait_for_cluster(election)
    election.world.run_for(0.5)
    election.unreachable_servers = set(range(8))
    for socket in election.sockets:
        socket.close_server_side()
    election.crash_server(coordinator)
    with monkeypatch.context() as patch:
        patch.setattr(Gateway, "is_overloaded", is_overloaded)
        election.world.run_for(30)
    election.world.run_for(2)
    election.unreachable_servers.clear()
    assert_counted(election, election.devices, timeout_s=15)
