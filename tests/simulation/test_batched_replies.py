"""A coordinator verifies its members' deals and confirmations in jobs. Times are virtual."""

import pickle

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, SubtotalCommitted
from ruvera.node.coordinator.messages import AttachMember, ForwardReply
from ruvera.node.routing import RoutingRuntime
from ruvera.node.timing import FAILURE_DETECTION_S
from ruvera.protocol import frames
from ruvera.protocol.reply_checks import verify_deals, verify_set_signatures
from ruvera.serialization import encode
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.observers import list_entries, record_frames
from tests.simulation.harness.scenarios import BEFORE_DEAL, wait_for_cluster

pytestmark = pytest.mark.usefixtures("full_rosters")

REPLY_CHECKS = (verify_deals, verify_set_signatures)


def intercept_jobs(monkeypatch, check_delay_s=0.0):
    """Return a list that receives every job. Each of REPLY_CHECKS takes `check_delay_s`."""
    jobs, run_job = [], RoutingRuntime.run_job

    def run_recorded_job(runtime, job, on_result):
        jobs.append(job)
        delay_s = check_delay_s if job.func in REPLY_CHECKS else 0.0
        runtime.call_later(delay_s, lambda: run_job(runtime, job, on_result))

    monkeypatch.setattr(RoutingRuntime, "run_job", run_recorded_job)
    return jobs


def wait_for_set_size(election):
    """Return the number of ballots in the first subtotal, which no abort may precede."""
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "subtotal")
    assert not list_entries(election, ClusterAborted)
    return len(list_entries(election, SubtotalCommitted)[0].subtotal.voter_indexes)


def test_cluster_has_one_job_for_each_step_and_no_job_has_a_share(election, monkeypatch):
    jobs = intercept_jobs(monkeypatch)
    deals, releases = record_frames(election, frames.Deal), record_frames(election, frames.Release)
    election.add_devices(20, rtt_ms=70)
    assert wait_for_set_size(election) == 20
    assert tuple(job.func for job in jobs if job.func in REPLY_CHECKS) == REPLY_CHECKS
    data = pickle.dumps([job.args for job in jobs])
    assert all(deal.commitments in data for deal in deals)
    secrets = [*(deal.shares for deal in deals), *(item.partial_sum for item in releases)]
    assert len(secrets) == 40
    assert not any(item[:16] in data or item[-16:] in data for item in secrets)


def test_jobs_that_outlast_every_timeout_exclude_no_punctual_member(election, monkeypatch):
    intercept_jobs(monkeypatch, check_delay_s=2 * FAILURE_DETECTION_S)
    election.add_devices(1, rtt_ms=70, vanish_at=BEFORE_DEAL)
    election.add_devices(19, rtt_ms=70)
    assert wait_for_set_size(election) == 19


@pytest.mark.parametrize(("reply_type", "expected_size"), [(frames.Deal, 18), (frames.Confirm, 20)])
def test_invalid_replies_cost_a_batch_none_of_its_valid_ones(
    election, monkeypatch, caplog, reply_type, expected_size
):
    invalid_frames, deliver_to_server = [], DeviceSocket.deliver_to_server

    def corrupt_first_replies(socket, data):
        frame = frames.decode_device_frame(data)
        if isinstance(frame, reply_type) and len(invalid_frames) < 2:
            invalid_frames.append(data := encode(replace(frame, signature=frame.signature[::-1])))
        deliver_to_server(socket, data)

    monkeypatch.setattr(DeviceSocket, "deliver_to_server", corrupt_first_replies)
    election.add_devices(20, rtt_ms=70)
    assert wait_for_set_size(election) == expected_size
    assert caplog.text.count("signature is invalid") == 2


def test_invalid_replies_on_further_routes_displace_no_member(election, monkeypatch, caplog):
    """Just before each deal and confirmation, another server sends an invalid copy."""
    intercept_jobs(monkeypatch, check_delay_s=0.05)
    election.add_devices(20, rtt_ms=400)
    cluster_id, coordinator_index = wait_for_cluster(election)
    coordinator = election.world.hosts[coordinator_index].program.coordinator
    invalid_frames = []

    def send_invalid_copy(socket, frame):
        if isinstance(frame, frames.Deal | frames.Confirm):
            sender, voter = (socket.host.index + 1) % 5, socket.hello.join.header.voter_index
            join_id = coordinator.rounds[cluster_id]._routes[voter][socket.host.index]
            invalid_frames.append(encode(replace(frame, signature=frame.signature[::-1])))
            coordinator._handle_attach(sender, AttachMember(cluster_id, voter, join_id, True))
            coordinator._handle_reply(sender, ForwardReply(voter, invalid_frames[-1]))

    election.frame_observers.append(send_invalid_copy)
    assert wait_for_set_size(election) == 20
    assert "dropped a deal" in caplog.text
    assert "dropped a confirmation" in caplog.text
