"""A server that answers a successor's poll in the members' names."""

import pytest
from msgspec.structs import replace

from ruvera.node.coordinator.messages import AttachMember, ForwardReply, ForwardRequest
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.lobby.placement import Placement
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import DissolveRequest, Hello, Progress, Proposal, decode_server_frame
from ruvera.runtime import call_periodically
from ruvera.serialization import encode
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import record_frames, record_messages
from tests.simulation.harness.scenarios import (
    assert_counted,
    deliver_only_some_certificates,
    wait_for_cluster,
)

pytestmark = pytest.mark.usefixtures("full_rosters")


def crash_coordinator_and_forge(election, voters, member_count, has_released):
    cluster_id, coordinator = wait_for_cluster(election)
    election.world.run_for(1)
    election.crash_server(coordinator)
    runtime = election.world.hosts[(coordinator + 1) % 5].runtime
    frame = encode(Progress(cluster_id, member_count, None, has_released))

    def send_answers():
        cluster = election.get_state().open_clusters.get(cluster_id)
        for voter in voters if cluster else ():
            runtime.send(cluster.coordinator, AttachMember(cluster_id, voter, bytes(32), True))
            runtime.send(cluster.coordinator, ForwardReply(voter, frame))

    call_periodically(runtime, 0.02, send_answers)


@pytest.mark.parametrize(
    ("voters", "member_count", "has_released"),
    [(range(20), 20, True), (range(20), 50, True), (range(100, 130), 50, True)],
)
def test_forged_answers_do_not_keep_a_cluster_without_a_release_from_ending(
    election, voters, member_count, has_released
):
    def is_first_proposal(request):
        cluster = election.get_state().open_clusters.get(request.cluster_id)
        is_first = cluster and len(election.world.list_programs()) == 5
        return is_first and isinstance(decode_server_frame(request.frame), Proposal)

    record_messages(election, ForwardRequest, is_first_proposal)
    devices = election.add_devices(20, rtt_ms=70)
    crash_coordinator_and_forge(election, voters, member_count, has_released)
    wait_for_receipts(election, devices, timeout_s=50)
    assert election.list_exposed_voters() == []


def forge_denials(election, forger, cluster_id, hellos):
    """Let `forger` claim each of `hellos`, and deny its confirmation and release."""
    runtime = election.world.hosts[forger].runtime
    frame = encode(Progress(cluster_id, 20, None, False))

    def send_answers():
        cluster = election.get_state().open_clusters.get(cluster_id)
        for hello in hellos if cluster else ():
            header, signature = hello.join.header, hello.gateway_signature
            voter, join_id = header.voter_index, compute_join_id(election.manifest.digest, header)
            message = AttachMember(cluster_id, voter, join_id, True, header, signature)
            runtime.send(cluster.coordinator, message)
            runtime.send(cluster.coordinator, ForwardReply(voter, frame))

    call_periodically(runtime, 0.02, send_answers)


@pytest.mark.parametrize(
    ("claim", "has_roster"),
    [
        ("other_gateway", True),
        ("other_gateway", False),
        ("other_voter", True),
        ("other_voter", False),
        ("own_key", True),
        ("own_key", False),
        ("other_join", True),
    ],
)
def test_forged_answers_do_not_split_a_cluster_in_which_half_have_released(
    election, monkeypatch, claim, has_roster
):
    if not has_roster:
        monkeypatch.setattr(RosterCache, "add_roster", lambda *_: None)
    hellos = record_frames(election, Hello)
    election.unreachable_servers = {2, 3}
    devices = election.add_devices(20, rtt_ms=200)
    deliver_only_some_certificates(election, 10)
    cluster_id, coordinator = wait_for_cluster(election)
    forger, claims = min(election.unreachable_servers - {coordinator}), list(hellos)
    if claim != "other_gateway":
        voters = range(20) if claim == "other_join" else range(100, 120)
        claims = [election.create_hello(voter, gateway=forger) for voter in voters]
    if claim == "own_key":
        headers = [replace(item.join.header, voter_index=i) for i, item in enumerate(claims)]
        claims = [
            replace(item, join=replace(item.join, header=header))
            for item, header in zip(claims, headers, strict=True)
        ]
    election.crash_server(coordinator)
    forge_denials(election, forger, cluster_id, claims)
    election.world.run_for(15)
    assert all(device.has_receipt for device in devices)


@pytest.mark.parametrize("is_attacked", [False, True])
def test_members_are_counted_although_their_gateway_splits_their_cluster(
    election, monkeypatch, is_attacked
):
    gateway, coordinator = 2, 3
    monkeypatch.setattr(Placement, "select_coordinator", lambda *_: coordinator)
    election.unreachable_servers = set(range(5)) - {gateway}
    devices = election.add_devices(20, rtt_ms=200, region=2)
    deliver_only_some_certificates(election, 10)
    cluster_id, _ = wait_for_cluster(election)
    election.crash_server(coordinator)
    election.unreachable_servers = set()
    for socket in election.sockets if is_attacked else ():
        socket.send_to_device(encode(DissolveRequest(cluster_id)))  # It forges no answer.
    election.world.run_for(40)
    assert is_attacked or all(device.has_receipt for device in devices)
    assert_counted(election, devices)
