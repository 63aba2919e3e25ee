"""A server that answers a successor's poll in the members' names."""

import pytest

from ruvera.node.coordinator.messages import AttachMember, ForwardReply, ForwardRequest
from ruvera.protocol.frames import Progress, Proposal, decode_server_frame
from ruvera.runtime import call_periodically
from ruvera.serialization import encode
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.observers import record_messages
from tests.simulation.test_coordinator_rules import deliver_only_some_certificates, wait_for_cluster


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K28: Progress is unsigned")
def test_forged_answers_do_not_split_a_cluster_in_which_half_have_released(election):
    deliver_only_some_certificates(election, 10)
    devices = election.add_devices(20, rtt_ms=200)
    crash_coordinator_and_forge(election, range(20), 20, has_released=False)
    election.world.run_for(40)
    assert all(device.has_receipt for device in devices)
