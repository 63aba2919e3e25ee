"""A malicious gateway has kept the receipts that a recovery from backups dropped."""

import pytest

from ruvera.consensus.quorum import COLD_START_DELAY_S
from ruvera.consensus.read_barrier import BarrierRequest
from ruvera.election.amendments import AmendmentKind
from ruvera.node.routing import Envelope
from ruvera.protocol.frames import Counted, RetryAfter
from ruvera.serialization import encode
from tests.simulation.harness.attack_scenarios import GRACE_S, ScriptedElection, falsify_rounds
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.scenarios import (
    assert_counted,
    recover_from_backups,
    submit_amendment,
)

MALICIOUS_SERVER = 0


@pytest.mark.parametrize("has_stored_state", [False, True])
def test_voters_of_dropped_ballots_can_vote_again(monkeypatch, has_stored_state):
    send_to_device, lies = DeviceSocket.send_to_device, []

    def send_dropped_receipt(socket, data):
        voter_index = socket.hello and socket.hello.join.header.voter_index
        if socket.host.index == MALICIOUS_SERVER and voter_index in receipts:
            lies.append(Counted(receipts[voter_index]))
            data = encode(lies[-1])
        send_to_device(socket, data)

    with MaliciousElection(0, 5, [MALICIOUS_SERVER], (), GRACE_S) as election:
        election.wait_until_open()
        election.world.run_for(1)
        backups = [host.disk.create_snapshot() for host in election.world.hosts]
        devices = election.add_devices(12, region=0)
        wait_for_receipts(election, devices)
        receipts = {device.row.voter_index: device.result.receipt for device in devices}
        recover_from_backups(election, backups)
        assert election.get_state().ballot_count == 0

        monkeypatch.setattr(DeviceSocket, "send_to_device", send_dropped_receipt)
        election.add_devices(60, region=1)
        if has_stored_state:
            election.cast_again(devices)
        else:
            devices = [election.add_devices(1, voter_index=item, region=0)[0] for item in receipts]
        assert_counted(election, devices)
        assert all(election.get_state().get_receipt_index(voter) for voter in receipts)
        assert lies and {device.result.reason for device in devices} == {"saved"}


def test_malicious_leader_cannot_make_a_server_without_a_quorum_send_a_receipt():
    with ScriptedElection() as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        falsify_rounds(election, lambda _: range(election.manifest.server_count))
        follower, *others = election.peers
        for index in others:
            election.crash_server(index)
        election.world.run_for(30)
        device = RawDevice(election, follower, election.create_hello(0))
        election.world.run_for(5)
        assert not any(isinstance(frame, Counted) for frame in device.received)


def test_commit_that_a_malicious_leader_delays_yields_no_receipt_without_a_quorum():
    with ScriptedElection() as election:
        election.wait_until_open()
        falsify_rounds(election, lambda _: range(election.manifest.server_count))
        follower, *others = election.peers
        election.unreachable_servers.add(follower)
        node = election.world.hosts[follower].program
        context = node.context.replica._context
        devices = election.add_devices(20, rtt_ms=70)
        election.world.run_until(lambda: node.context.state.get_reserving_cluster(0), 60, 0.001)
        # This is the effect of a leader that withholds all further certificates.
        context.apply_commits = lambda: None
        wait_for_receipts(election, devices)
        hello = election.create_hello(0, gateway=follower)
        for index in others:
            election.crash_server(index)
        election.world.run_for(30)
        device = RawDevice(election, follower, hello)
        del context.apply_commits
        election.world.run_for(5)
        assert not any(isinstance(frame, Counted) for frame in device.received)


def test_open_page_gets_no_receipt_from_commits_that_a_malicious_leader_delays():
    with ScriptedElection() as election:
        election.wait_until_open()
        falsify_rounds(election, lambda _: range(election.manifest.server_count))
        follower, *others = election.peers
        page = RawDevice(election, follower, create_open(election, 0))
        election.unreachable_servers.add(follower)
        node = election.world.hosts[follower].program
        node.context.replica._context.apply_commits = lambda: None
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        closes_at_s = election.manifest.closes_at_s + 60
        submit_amendment(election, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
        election.world.run_for(1)
        for index in others:
            election.crash_server(index)
        election.world.run_for(COLD_START_DELAY_S)
        del node.context.replica._context.apply_commits
        election.world.run_for(5)
        assert node.context.state.closes_at_s == closes_at_s and not page.is_redirected
        assert not any(getattr(frame, "receipt", None) for frame in page.received)


def test_servers_without_a_quorum_send_receipts_if_too_few_others_remain_for_a_recovery():
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        election.world.run_for(1)
        for stopped_server, expects_receipt in ((4, True), (3, True), (2, False)):
            election.crash_server(stopped_server)
            election.world.run_for(30)
            device = RawDevice(election, 0, election.create_hello(0))
            election.world.run_for(2)
            assert isinstance(device.received[-1], Counted if expects_receipt else RetryAfter)


def test_prompt_cluster_needs_no_barrier_for_its_receipts():
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()
        election.world.message_filters.append(
            lambda _sender, _receiver, message: not isinstance(message, BarrierRequest | Envelope)
        )
        devices = election.add_devices(40)
        election.world.run_for(4)
        assert sum(device.result is not None for device in devices) >= 20
