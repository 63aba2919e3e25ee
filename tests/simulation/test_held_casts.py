"""Counted voters' casts on a gateway that restarts, or that has no quorum."""

from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind
from ruvera.node.gateway.cast import Cast
from ruvera.protocol.frames import Counted, RetryAfter, Waiting
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open, limit_capacity
from tests.simulation.harness.scenarios import NEW_PUBLIC_KEY, submit_amendment


def test_restarted_gateway_sends_no_counted_voter_to_the_lobby(monkeypatch):
    def record_cast(cast):
        admitted_voters.append(cast.voter_index)
        return admit_cast(cast)

    admit_cast, admitted_voters = Cast.admit, []
    with SimulatedElection(0, 3) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(60, rtt_ms=70))
        monkeypatch.setattr(Cast, "admit", record_cast)
        first_host, *other_hosts = election.world.hosts
        for host in election.world.hosts:
            election.crash_server(host.index)
        first_host.start()
        devices = [election.add_devices(1, voter_index=index)[0] for index in range(60)]
        election.world.run_for(30)
        for host in other_hosts:
            host.start()
        wait_for_receipts(election, devices)
        assert admitted_voters == []


def test_gateway_without_a_quorum_ends_no_new_cast_with_its_receipt():
    with SimulatedElection(0, 3) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        election.world.run_for(2)
        for index in (1, 2):
            election.crash_server(index)
        election.world.run_for(5)
        devices = election.add_devices(1, voter_index=0)
        election.world.run_for(30)
        assert devices[0].result is None
        for index in (1, 2):
            election.world.hosts[index].start()
        wait_for_receipts(election, devices)


def test_gateway_without_a_quorum_sends_a_seated_device_no_receipt():
    with SimulatedElection(0, 3) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        election.world.run_for(2)
        for index in (0, 2):
            election.crash_server(index)
        election.world.run_for(5)
        device = RawDevice(election, 1, replace(election.create_hello(0), cluster_id=bytes(32)))
        election.world.run_for(2)
        assert not any(isinstance(frame, Counted) for frame in device.received)


def request_receipts(election, server):
    """Return a page and a seated device of voter 0, both connected to `server`."""
    frames = create_open(election, 0), replace(election.create_hello(0), cluster_id=bytes(32))
    return [RawDevice(election, server, frame) for frame in frames]


def test_gateway_without_a_quorum_sends_no_receipt_between_the_grace_and_the_close(monkeypatch):
    monkeypatch.setattr("ruvera.node.lifecycle.closing.Closing._record_root", lambda *_: False)
    with SimulatedElection(0, 3, grace_s=10) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        election.schedule_close()
        election.world.run_until(lambda: election.get_state().grace_ended_index, 120)
        election.world.run_for(2)
        for index in (0, 2):
            election.crash_server(index)
        election.world.run_for(5)
        devices = request_receipts(election, 1)
        election.world.run_for(2)
        assert all(device.is_redirected and len(device.received) == 1 for device in devices)


def test_leader_that_resumes_without_its_quorum_makes_no_receipt_current():
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        election.world.run_for(2)
        leader = election.get_state().leader
        follower, *others = (index for index in range(5) if index != leader)
        election.world.hosts[leader].pause()
        for index in others:
            election.crash_server(index)
        election.world.run_for(30)
        election.world.hosts[leader].resume()
        devices = []
        for _ in range(20):
            election.world.run_for(0.2)
            devices += request_receipts(election, leader) + request_receipts(election, follower)
        election.world.run_for(2)
        assert all(device.is_redirected for device in devices)
        assert {type(item) for d in devices for item in d.received} <= {Waiting, RetryAfter}


def test_queued_cast_ends_when_its_code_is_reissued(election, monkeypatch):
    limit_capacity(election, monkeypatch, 0)
    server = (election.find_leader() + 1) % 5
    gateway = election.world.hosts[server].program.gateway
    RawDevice(election, server, election.create_hello(0, gateway=server))
    assert gateway.queued_count == 1
    submit_amendment(election, AmendmentKind.REISSUE, voter_index=0, public_key=NEW_PUBLIC_KEY)
    election.world.run_for(1)
    assert (gateway.session_count, gateway.queued_count) == (0, 0)
