"""When a coordinator certifies, dissolves or is replaced, also if peers lie. Times are virtual."""

import pytest

from ruvera.crypto.group import encode_scalars
from ruvera.election.entries import ClusterAborted, ClusterOpened, ClusterReassigned
from ruvera.node.coordinator.finishing import Dissolving
from ruvera.node.coordinator.messages import (
    AttachMember,
    ForwardReply,
    ForwardRequest,
    StandbyRoster,
)
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.coordinator.supervisor import request_adoption
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.serialization import encode
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import (
    list_entries,
    list_roster_sizes,
    record_frames,
    record_messages,
)
from tests.simulation.harness.scenarios import (
    BEFORE_CONFIRM,
    BEFORE_DEAL,
    BEFORE_RELEASE,
    assert_counted,
    deliver_only_some_certificates,
    wait_for_cluster,
)


@pytest.mark.parametrize(("dropout_count", "expected_abort_count"), [(4, 0), (5, 1)])
@pytest.mark.parametrize("vanish_at", [BEFORE_DEAL, BEFORE_CONFIRM])
def test_twenty_members_need_sixteen_confirmations(
    election, vanish_at, dropout_count, expected_abort_count
):
    certificates = record_frames(election, frames.Certificate)
    election.add_devices(dropout_count, vanish_at=vanish_at)
    election.add_devices(20 - dropout_count)
    election.world.run_for(20)
    assert len(list_entries(election, ClusterAborted)) == expected_abort_count
    first_id = list_entries(election, ClusterOpened)[0].cluster_id
    assert any(item.cluster_id == first_id for item in certificates) == (expected_abort_count == 0)
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize(
    ("dropout_count", "certificate_count", "expected_ballot_count"),
    [(4, 0, 20), (5, 0, 0), (5, 10, 20)],
)
def test_successor_needs_the_quorum_unless_a_certificate_is_out(
    election, dropout_count, certificate_count, expected_ballot_count
):
    election.add_devices(20 - dropout_count, region=1, rtt_ms=70)
    election.world.run_for(0.5)
    election.add_devices(dropout_count, region=1, rtt_ms=70, vanish_at=BEFORE_RELEASE)
    _, coordinator = wait_for_cluster(election)
    deliver_only_some_certificates(election, certificate_count)
    election.crash_server(coordinator)
    election.wait_until(lambda: not election.get_state().open_clusters, 15, "end of the cluster")
    assert election.get_state().ballot_count == expected_ballot_count
    assert election.list_exposed_voters() == []


def test_successor_without_the_roster_dissolves_at_once_if_no_set_was_confirmed(election):
    record_messages(election, StandbyRoster, lambda _: True)
    record_messages(election, ForwardReply, lambda _: not list_entries(election, ClusterReassigned))
    election.add_devices(20, region=1, rtt_ms=150)
    _, coordinator = wait_for_cluster(election)
    election.crash_server(coordinator)
    election.wait_until(lambda: list_entries(election, ClusterReassigned), 5, "successor")
    election.wait_until(lambda: list_entries(election, ClusterAborted), 0.8, "dissolve")


def test_member_whose_deal_is_two_seconds_late_is_counted(election):
    election.add_devices(1, rtt_ms=20, vanish_at=BEFORE_DEAL, return_after_s=2)
    election.add_devices(19, rtt_ms=20)
    assert_counted(election, election.devices, timeout_s=10)


def test_no_certificate_leaves_before_the_draft_is_durable(election):
    certificates = record_frames(election, frames.Certificate)
    confirmations = record_frames(election, frames.Confirm)
    end_s = election.world.now_s + 10
    record_messages(election, EvidenceStored, lambda _: election.world.now_s < end_s)
    devices = election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    assert (len(confirmations), certificates) == (20, [])
    wait_for_receipts(election, devices, timeout_s=10)


def test_dissolve_that_a_certificate_has_overtaken_is_reconsidered(election):
    devices = election.add_devices(20, rtt_ms=70)
    cluster_id, coordinator = wait_for_cluster(election)
    cluster_round = election.world.hosts[coordinator].program.coordinator.rounds[cluster_id]
    releases = record_frames(election, frames.Release)
    record_messages(election, ForwardReply, lambda _: releases)
    election.wait_until(lambda: len(releases) == 20, 5, "releases")
    election.world.message_filters.pop()
    cluster_round.enter_stage(Dissolving(cluster_round))
    wait_for_receipts(election, devices, timeout_s=10)


def test_exposed_members_join_no_roster_and_are_counted(election, monkeypatch):
    start_attempt = Device._start_attempt

    def start_exposed_attempt(device):
        device._state.exposure_count = int(device._state.voter_index < 4)
        start_attempt(device)

    monkeypatch.setattr(Device, "_start_attempt", start_exposed_attempt)
    devices = election.add_devices(4 + 14)
    election.add_devices(2, vanish_at=BEFORE_DEAL)
    election.world.run_for(12)
    assert list_roster_sizes(election) == [14 + 2]
    assert election.get_state().ballot_count == 14
    assert_counted(election, devices)
    assert list_entries(election, ClusterAborted) == []


@pytest.mark.parametrize("frame_type", [frames.Deal, frames.Complaint, frames.Release])
def test_server_that_claims_every_member_cannot_disturb_the_cluster(election, frame_type):
    starts, liar = record_messages(election, StartCluster), election.world.hosts[2].runtime
    devices = election.add_devices(20, region=1, rtt_ms=300)
    cluster_id, coordinator = wait_for_cluster(election)
    messages = []
    for ticket in starts[0][2].tickets:
        fields = {
            frames.Deal: (b"", b"", bytes(64)),
            frames.Complaint: (),
            frames.Release: (encode_scalars([1, 1]),),
        }
        frame = encode(frame_type(cluster_id, *fields[frame_type]))
        liar.send(coordinator, AttachMember(cluster_id, ticket.voter_index, ticket.join_id, True))
        messages.append(ForwardReply(ticket.voter_index, frame))
    for _ in range(16):
        for message in messages:
            liar.send(coordinator, message)
        election.world.run_for(0.1)
    assert all(device.has_receipt for device in devices)


def test_clustermates_of_an_invalid_ballot_that_a_gateway_passed_on_are_counted(
    election, monkeypatch
):
    monkeypatch.setattr(
        "ruvera.node.gateway.cast_scheduler.verify_join",
        lambda context, _join, on_verified: context.runtime.call_later(
            0, lambda: on_verified(True)
        ),
    )
    election.add_devices(1, behavior="invalid_ballot")
    assert_counted(election, election.add_devices(20), timeout_s=20)
    assert list_entries(election, ClusterAborted) and election.list_exposed_voters() == []


def test_forged_roster_copy_does_not_stop_a_successor(election):
    cluster_id, liar = bytes(32), election.world.hosts[2]
    liar.runtime.broadcast(range(5), ForwardRequest(cluster_id, (), b"not a roster", True))
    request_adoption(election.world.hosts[1].program.context, cluster_id, 0)
    election.wait_until(lambda: list_entries(election, ClusterAborted), 25, "abort")


def test_live_coordinator_that_withholds_its_round_is_replaced(election, monkeypatch):
    devices = election.add_devices(20, rtt_ms=300)
    cluster_id, coordinator = wait_for_cluster(election)
    cluster_round = election.world.hosts[coordinator].program.coordinator.rounds[cluster_id]
    cluster_round.stage = RoundStage(cluster_round)
    monkeypatch.setattr(cluster_round, "check_timers", lambda: None)
    wait_for_receipts(election, devices, timeout_s=20)
    assert len(list_entries(election, ClusterReassigned)) == 1
    assert election.list_exposed_voters() == []


def test_servers_abort_a_cluster_that_no_coordinator_ends(election, monkeypatch):
    election.add_devices(20, rtt_ms=300)
    wait_for_cluster(election)
    for method_name in ("handle_reply", "check_timers"):
        monkeypatch.setattr(Round, method_name, lambda *_: None)
    election.wait_until(lambda: list_entries(election, ClusterAborted), 23, "abort")
