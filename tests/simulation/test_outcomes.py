"""What voters are told when a gateway lies or lags, across the close, and after an outage."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.leader import Leader
from ruvera.election.amendments import AmendmentKind
from ruvera.election.credentials import generate_credential
from ruvera.election.entries import SubtotalCommitted, try_decode_entry
from ruvera.node.lobby.messages import SubmitTickets, WithdrawTicket
from ruvera.protocol import frames
from ruvera.protocol.frames import RefusalReason
from ruvera.protocol.join import sign_header
from ruvera.serialization import encode
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import assert_counted, select_follower, submit_amendment
from tests.support.elections import ELECTION_ID


def list_refusals(device):
    return [frame for frame in device.received if isinstance(frame, frames.Refused)]


@pytest.mark.parametrize("lie", ["excluded", "refused"])
@pytest.mark.parametrize("grace_s", [10])
def test_counted_voters_get_their_receipts_although_their_gateway_cites_the_close(
    election, monkeypatch, lie
):
    host, send_to_device, lies = select_follower(election), DeviceSocket.send_to_device, []

    def send_lie(socket, data):
        context, frame = socket.host.program.context, frames.decode_server_frame(data)
        if socket.host is host and isinstance(frame, frames.Counted):
            entry = context.replica.prove_entry(context.state.closed_index)
            exclusion = frames.Excluded(socket.hello.cluster_id, entry, None)
            lies.append(
                exclusion if lie == "excluded" else frames.Refused(RefusalReason.CLOSED, entry)
            )
            data = encode(lies[-1])
        send_to_device(socket, data)

    devices = election.add_devices(
        3, region=host.region, rtt_ms=70, vanish_at=0.9, return_after_s=60
    )
    election.add_devices(17, region=1, rtt_ms=70)
    election.wait_until(lambda: election.get_state().ballot_count == 20, 30, "subtotal")
    election.world.run_for(1)
    monkeypatch.setattr(DeviceSocket, "send_to_device", send_lie)
    election.schedule_close()
    wait_for_receipts(election, devices)
    assert len(lies) == len(devices)
    finish_election(election)


@pytest.mark.parametrize("grace_s", [10])
def test_gateway_cannot_refuse_a_reserved_voter_by_citing_the_end_of_the_grace(
    election, monkeypatch
):
    host, send_to_device, sockets = select_follower(election), DeviceSocket.send_to_device, []

    def withhold_roster(socket, data):
        if socket.host is host and isinstance(frames.decode_server_frame(data), frames.Roster):
            sockets.append(socket)
        else:
            send_to_device(socket, data)

    monkeypatch.setattr(DeviceSocket, "send_to_device", withhold_roster)
    election.schedule_close()
    election.world.run_for(6)
    devices = election.add_devices(1, region=host.region, rtt_ms=70, clock_offset_s=-60)
    devices += election.add_devices(14, region=1, rtt_ms=70, clock_offset_s=-60)
    context = host.program.context
    election.wait_until(lambda: context.state.grace_ended_index, 30, "end of the grace")
    entry = context.replica.prove_entry(context.state.grace_ended_index)
    send_to_device(sockets[0], encode(frames.Refused(RefusalReason.CLOSED, entry)))
    assert_counted(election, devices)


def test_late_refusal_of_one_gateway_does_not_cost_the_vote(election, monkeypatch):
    send_to_device, refused_sockets = DeviceSocket.send_to_device, []

    def replace_first_roster(socket, data):
        if not refused_sockets and isinstance(frames.decode_server_frame(data), frames.Roster):
            refused_sockets.append(socket)
            monkeypatch.setattr("ruvera.protocol.device.Device.get_cast_duration_s", lambda _: 272)
            data = encode(frames.Refused(RefusalReason.WRONG_CODE))
        send_to_device(socket, data)

    monkeypatch.setattr(DeviceSocket, "send_to_device", replace_first_roster)
    assert_counted(election, election.add_devices(12, rtt_ms=70))
    assert refused_sockets


def test_second_device_after_the_close_is_not_told_not_saved_while_the_first_waits(election):
    election.schedule_close(delay_s=5)
    first_devices = election.add_devices(9, rtt_ms=70)
    election.wait_until(lambda: election.get_state().grace_started_index, 30, "grace")
    [second_device] = election.add_devices(1, voter_index=0, reading_s=0, rtt_ms=70)
    election.wait_for_devices([second_device], timeout_s=10)
    assert "not saved" not in second_device.result.message
    # This voter began in time by its own clock, and completes the first device's cluster.
    election.add_devices(1, rtt_ms=70, clock_offset_s=-60)
    wait_for_receipts(election, first_devices)


@pytest.mark.parametrize("grace_s", [10])
def test_page_learns_the_outcome_of_a_cluster_that_outlasts_the_grace(election, monkeypatch):
    def withhold_subtotals(leader, sender, payload):
        if pages or not isinstance(try_decode_entry(payload), SubtotalCommitted):
            enqueue_payload(leader, sender, payload)

    pages, enqueue_payload = [], Leader.enqueue_payload
    monkeypatch.setattr(Leader, "enqueue_payload", withhold_subtotals)
    election.add_devices(20, rtt_ms=70)
    election.wait_until(lambda: election.get_state().open_clusters, 30, "cluster")
    election.schedule_close()
    states = [node.context.state for node in election.world.list_programs()]
    election.wait_until(lambda: all(item.grace_ended_index for item in states), 30, "grace's end")
    pages += [RawDevice(election, 1, create_open(election, index)) for index in (0, 20)]
    reserved, free = (page.received[0].grace_entry.index for page in pages)
    assert (reserved, free) == (states[1].grace_started_index, states[1].grace_ended_index)
    election.wait_until(lambda: getattr(pages[0].received[-1], "receipt", None), 30, "receipt")


@pytest.mark.parametrize("first_frame", ["open", "hello"])
@pytest.mark.parametrize("is_healed", [False, True])
def test_lagging_gateway_does_not_refuse_a_code_that_was_just_granted(
    election, first_frame, is_healed
):
    host, world = select_follower(election), election.world
    signing_key = generate_credential(0, election.rng).derive_signing_key(ELECTION_ID)
    hello = election.create_hello(0)
    header = sign_header(election.manifest, hello.join.header, signing_key)
    world.isolate_servers([host.index])
    submit_amendment(
        election, AmendmentKind.REISSUE, voter_index=0, public_key=signing_key.public_key
    )
    world.run_until(lambda: election.get_state().amendments.get_history(0), 1, 0.01)
    assert host.program.context.replica.is_live
    if first_frame == "open":
        frame = replace(create_open(election, 0), voter_key=signing_key.public_key)
    else:
        frame = replace(hello, join=replace(hello.join, header=header))
    device = RawDevice(election, host.index, frame)
    if is_healed:
        world.heal_partitions()
    world.run_for(4)
    keys = {frame.voter_key for frame in device.received if isinstance(frame, frames.Welcome)}
    assert not list_refusals(device) and keys <= {signing_key.public_key}
    assert is_healed or device.is_redirected


@pytest.mark.parametrize("action", ["partition", "power_loss"])
@pytest.mark.parametrize("outage_s", [30, 245, 255])
def test_five_voters_are_counted_after_an_outage(election, action, outage_s):
    devices = election.add_devices(5, rtt_ms=70)
    election.world.run_for(2)
    start_outage(election, action)
    election.world.run_for(outage_s)
    end_outage(election)
    assert_counted(election, devices)


def test_late_heartbeat_marks_the_ticket_and_does_not_withdraw_it(election):
    world, messages = election.world, []
    server = (world.hosts[0].program.placement.get_root_lobby() + 1) % len(world.hosts)
    device = RawDevice(election, server, election.create_hello(0))
    world.run_for(4)
    world.message_filters.append(lambda *items: items[0] != server or not messages.append(items[2]))
    device.answers_heartbeats = False
    device.received.clear()
    world.run_until(lambda: any(frame.is_reply_required for frame in device.received), 5, 0.01)
    world.run_for(1)
    device.send_frame(frames.Present())
    world.run_for(0.01)
    flags = [item.tickets[0].is_silent for item in messages if isinstance(item, SubmitTickets)]
    assert flags[-2:] == [True, False]
    assert not any(isinstance(item, WithdrawTicket) for item in messages)
