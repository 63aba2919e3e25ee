"""A gateway that works against its own voters just before the last cluster."""

import pytest
from msgspec.structs import replace

from ruvera.protocol.frames import (
    Deal,
    Deposit,
    Hello,
    RetryAfter,
    Roster,
    Waiting,
    WaitReason,
    decode_device_frame,
    decode_server_frame,
)
from ruvera.serialization import encode
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.gateways import collect_overload_proofs, restrict_gateways
from tests.simulation.harness.scenarios import add_voters, assert_counted, withhold_tickets

GATEWAY = 2


def claim_queues(monkeypatch, servers, heartbeat_gaps_s=None):
    """Make `servers` answer a Hello only with a queue's heartbeats.

    The honest session ends first, since its timeouts would otherwise redirect the device.
    `heartbeat_gaps_s` maps a server and a heartbeat's index to the delay after it, by default 1 s.
    """
    deliver_to_server = DeviceSocket.deliver_to_server

    def send_heartbeats(socket, index=0):
        socket.send_to_device(encode(Waiting(2000, False, WaitReason.QUEUED)))
        gap_s = (heartbeat_gaps_s or {}).get((socket.host.index, index), 1)
        socket.host.world.schedule(gap_s, send_heartbeats, socket, index + 1)

    def withhold_hello(socket, data):
        if socket.host.index in servers and isinstance(frame := decode_device_frame(data), Hello):
            socket.hello = frame
            socket.runtime.execute(socket._session.handle_disconnect, ())
            send_heartbeats(socket)
        else:
            deliver_to_server(socket, data)

    monkeypatch.setattr(DeviceSocket, "deliver_to_server", withhold_hello)


def list_cast_sockets(election, device):
    return [
        socket
        for socket in election.sockets
        if socket.hello and socket.hello.join.header.voter_index == device.row.voter_index
    ]


@pytest.mark.parametrize("grace_s", [30, 300])
def test_voters_keep_their_seats_after_an_invalid_roster_from_their_gateway(election, monkeypatch):
    send_to_device = DeviceSocket.send_to_device

    def corrupt_roster(socket, data):
        if socket.host.index == GATEWAY and isinstance(decode_server_frame(data), Roster):
            data = encode(Roster(bytes(32), (), b""))
        send_to_device(socket, data)

    monkeypatch.setattr(DeviceSocket, "send_to_device", corrupt_roster)
    election.schedule_close(5)
    devices = add_voters(election, 10, region=GATEWAY) + add_voters(election, 10, region=1)
    assert_counted(election, devices)


@pytest.mark.parametrize(
    "is_dropped",
    [False, True],
)
def test_voters_whose_gateway_spoils_their_deals_are_counted(election, monkeypatch, is_dropped):
    deliver_to_server = DeviceSocket.deliver_to_server

    def spoil_deal(socket, data):
        if socket.host.index != GATEWAY or not isinstance(frame := decode_device_frame(data), Deal):
            deliver_to_server(socket, data)
        elif not is_dropped:
            deliver_to_server(socket, encode(replace(frame, signature=bytes(64))))

    monkeypatch.setattr(DeviceSocket, "deliver_to_server", spoil_deal)
    election.schedule_close(5)
    devices = add_voters(election, 3, region=GATEWAY) + add_voters(election, 17, region=1)
    assert_counted(election, devices)


def test_voter_whose_gateway_withholds_its_deposit_in_a_short_grace_is_counted(
    election, monkeypatch
):
    deliver_to_server = DeviceSocket.deliver_to_server

    def drop_deposit(socket, data):
        if socket.host.index != GATEWAY or not isinstance(decode_device_frame(data), Deposit):
            deliver_to_server(socket, data)

    monkeypatch.setattr(DeviceSocket, "deliver_to_server", drop_deposit)
    election.schedule_close(2)
    assert_counted(election, withhold_tickets(election, 1))


@pytest.mark.parametrize(
    "claims_queue",
    [False, True],
)
def test_voter_whose_gateway_withholds_its_ticket_is_counted(election, monkeypatch, claims_queue):
    send_to_device = DeviceSocket.send_to_device

    def claim_queue(socket, data):
        if socket.host.index == GATEWAY and isinstance(frame := decode_server_frame(data), Waiting):
            data = encode(replace(frame, reason=WaitReason.QUEUED))
        send_to_device(socket, data)

    if claims_queue:
        monkeypatch.setattr(DeviceSocket, "send_to_device", claim_queue)
    [device] = withhold_tickets(election, 1)
    election.world.run_for(60)
    add_voters(election, 32, region=1)
    election.world.run_for(30)
    assert_counted(election, [device], timeout_s=0)


@pytest.mark.parametrize(("grace_s", "cast_delay_s"), [(30, 0), (260, 0), (260, 150)])
def test_voter_whose_gateway_claims_a_queue_near_the_close_is_counted(
    election, monkeypatch, cast_delay_s
):
    claim_queues(monkeypatch, [GATEWAY])
    election.schedule_close(2)
    [device] = add_voters(election, 1, region=GATEWAY, reading_s=1 + cast_delay_s)
    election.wait_until(lambda: device.deposit_s, 1 + cast_delay_s + 70, "deposit")
    assert device.deposit_s > device.row.arrival_s + 10
    assert_counted(election, [device])


@pytest.mark.parametrize("grace_s", [30, 260])
def test_voter_with_a_slow_clock_whose_gateway_claims_a_queue_is_counted(
    election, monkeypatch, grace_s
):
    claim_queues(monkeypatch, [GATEWAY])
    election.schedule_close(2)
    reading_s = 1 + grace_s / 3
    [device] = add_voters(election, 1, region=GATEWAY, reading_s=reading_s, clock_offset_s=-3600)
    election.wait_until(lambda: device.deposit_s, grace_s, "deposit")
    assert device.deposit_s > device.row.arrival_s + 10
    assert_counted(election, [device])


@pytest.mark.parametrize("server_count", [9])
@pytest.mark.parametrize("heartbeat_gap_s", [1, 7.2])
@pytest.mark.parametrize(
    ("grace_s", "referral_delay_s", "clock_offset_s"), [(30, 1, 0), (260, 80, -3600)]
)
def test_voter_who_is_referred_to_a_second_false_queue_is_counted(
    election, monkeypatch, grace_s, referral_delay_s, clock_offset_s, heartbeat_gap_s
):
    """A gap of 7.2 s starts a failover, which the accomplice's next heartbeat cancels."""
    accomplice = GATEWAY + 1
    claim_queues(monkeypatch, [GATEWAY, accomplice], {(accomplice, 1): heartbeat_gap_s})
    election.schedule_close(2)
    with restrict_gateways(election, [GATEWAY]):
        [device] = add_voters(election, 1, region=GATEWAY, clock_offset_s=clock_offset_s)
        election.wait_until(lambda: list_cast_sockets(election, device), 10, "Hello")
    election.world.run_for(referral_delay_s)
    [socket] = list_cast_sockets(election, device)
    socket.send_to_device(encode(RetryAfter(0, accomplice)))
    election.wait_until(lambda: device.deposit_s, grace_s - referral_delay_s, "deposit")
    assert list_cast_sockets(election, device)[1].host.index == accomplice
    assert_counted(election, [device])


@pytest.mark.parametrize("grace_s", [30, 260])
def test_voter_with_a_slow_clock_whose_false_queue_has_a_proof_is_counted(
    election, monkeypatch, grace_s
):
    claim_queues(monkeypatch, [GATEWAY])
    for node in election.world.list_programs():
        node.context.reserve.is_overloaded = lambda: True
    election.schedule_close(2)
    [device] = add_voters(election, 1, region=GATEWAY, clock_offset_s=-3600)
    election.wait_until(lambda: list_cast_sockets(election, device), 10, "Hello")
    [socket] = list_cast_sockets(election, device)
    socket.send_to_device(encode(*collect_overload_proofs(election, 0, socket.hello)))
    election.wait_until(lambda: device.deposit_s, grace_s, "deposit")
    assert device.deposit_s > device.row.arrival_s + 2 / 3 * grace_s - 1
    assert_counted(election, [device])
