"""Admission after close by arrival tokens, and the messages that closing costs."""

from collections import Counter

import pytest
from msgspec.structs import replace

from ruvera.node.gateway.concurrency_limit import ConcurrencyLimit
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.serialization import encode
from tests.simulation.device_socket import DeviceSocket
from tests.simulation.final_checks import finish_election, wait_for_receipts
from tests.simulation.outages import end_outage, start_outage


def send_hello(election, server_index, hello):
    """Return the frames with which the server answers `hello` at once."""
    observed_frames = []
    host = election.world.hosts[server_index]
    socket = DeviceSocket(host, lambda _, frame: observed_frames.append(frame))
    socket.deliver_to_server(encode(hello))
    return observed_frames[1:]


@pytest.mark.parametrize("before_close_s", [5, 0.01])
def test_token_admits_only_its_own_voter_after_close(election, before_close_s):
    election.schedule_close(delay_s=before_close_s)
    hello, other_hello = election.create_hello(0), election.create_hello(1)
    [token] = send_hello(election, 0, hello)
    election.world.run_for(before_close_s + 3)
    for invalid_hello in (
        hello,
        replace(other_hello, arrival_token=token),
        replace(hello, arrival_token=replace(token, server_index=1)),
        replace(hello, arrival_token=replace(token, server_index=99)),
    ):
        assert send_hello(election, 1, invalid_hello) == [
            frames.Refused(frames.RefusalReason.CLOSED)
        ]
    assert send_hello(election, 1, replace(hello, arrival_token=token)) == []


def test_claimed_cluster_yields_no_token_after_close(election):
    election.schedule_close(delay_s=5)
    election.world.run_for(8)
    hello = replace(election.create_hello(0), cluster_id=bytes(32))
    assert send_hello(election, 0, hello) == []


def test_device_repeats_its_token_after_a_restart(election):
    voter = (
        election.manifest,
        election.fetch_election_key(),
        election.configuration.credentials[0],
    )
    device, token = Device(*voter, None, election.rng), frames.ArrivalToken(1, bytes(64))
    device.cast(0)
    restarted = Device(*voter, device.handle_frame(encode(token)).state, election.rng)
    assert frames.decode_device_frame(restarted.build_hello(70)).arrival_token == token


def test_voters_who_waited_long_before_an_outage_across_close_are_admitted(election):
    election.schedule_close(delay_s=40)
    devices = election.add_devices(12, rtt_ms=70)
    election.world.run_for(5)
    start_outage(election, "power_loss")
    election.world.run_for(50)
    end_outage(election)
    wait_for_receipts(election, devices)
    finish_election(election)


def test_backlog_of_voters_near_close_adds_nothing_to_what_the_leader_sends(election, monkeypatch):
    monkeypatch.setattr(ConcurrencyLimit, "admits_voter", lambda *_: False)
    leader, sent_bytes = election.find_leader(), Counter()

    def count_message(sender, _receiver, message):
        sent_bytes[sender] += len(encode(message))
        return True

    election.schedule_close(delay_s=18)
    election.world.message_filters.append(count_message)
    election.world.run_for(5)
    idle_bytes = sent_bytes.pop(leader)
    for voter_index in range(1000):
        send_hello(election, leader - 1, election.create_hello(voter_index))
    election.world.run_for(5)
    assert sent_bytes[leader] == pytest.approx(idle_bytes, rel=0.2)
