import asyncio
import ctypes
import socket
import struct
import sys
import threading
import time
from random import Random

import pytest

from ruvera.consensus.messages import AcknowledgementBatch, Superseded
from ruvera.election.identity import generate_identity, save_identity
from ruvera.errors import VerificationError
from ruvera.serialization import Record, encode
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.peer_connection import LENGTH_PREFIX, MAX_PEER_FRAME_BYTES, PEER_PROTOCOL_VERSION
from ruvera.server.peer_transport import MAX_SEND_BUFFER_BYTES, PeerTransport
from ruvera.server.sockets import connect_socket, create_listening_socket
from ruvera.server.tls import create_peer_contexts
from ruvera.simulator.processes import reserve_port
from tests.server.support import TIMEOUT_S, wait_for_disconnect, wait_until
from tests.support.elections import HOST, create_test_election, replace_question

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


class Payload(Record, frozen=True, tag="payload"):
    data: bytes


class Request(Record, frozen=True, tag="request"):
    pass


class Mesh:
    """Three servers' transports and runtimes on loopback, each started on demand."""

    def __init__(self, directory, ports):
        self.directory = directory
        election = create_test_election(3, 1, ports=[(0, port) for port in ports])
        self.manifest = election.manifest
        for index, identity in enumerate(election.identities):
            save_identity(identity, directory / str(index))
        self.transports, self.runtimes, self.listening_sockets = {}, {}, {}
        self.received = {index: [] for index in range(3)}

    def start_server(self, index, manifest=None, key_index=None):
        key_directory = self.directory / str(index if key_index is None else key_index)
        contexts = create_peer_contexts(self.manifest, key_directory)
        transport = PeerTransport(manifest or self.manifest, index, contexts)
        runtime = LoopRuntime(transport)
        runtime.subscribe(
            Payload, lambda sender, message: self.received[index].append((sender, message.data))
        )
        port = self.manifest.servers[index].peer_port
        self.listening_sockets[index] = create_listening_socket(HOST, port)
        transport.start(self.listening_sockets[index], runtime.dispatch_frame)
        self.transports[index], self.runtimes[index] = transport, runtime

    async def connect_servers(self, server_count):
        for index in range(server_count):
            self.start_server(index)
        await self.wait_for_peer_count(server_count - 1)

    async def wait_for_peer_count(self, count):
        transports = self.transports.values()
        await wait_until(lambda: all(item.connected_peer_count == count for item in transports))

    async def open_stream(self, key_name):
        context = create_peer_contexts(self.manifest, self.directory / key_name).client
        return await asyncio.open_connection(HOST, self.manifest.servers[0].peer_port, ssl=context)

    def encode_stream(self, version=PEER_PROTOCOL_VERSION):
        payloads = [version.to_bytes(2) + self.manifest.digest, encode(Payload(b"data"))]
        return b"".join(LENGTH_PREFIX.pack(len(payload)) + payload for payload in payloads)


@pytest.fixture
async def mesh(tmp_path):
    reservations = [reserve_port(HOST) for _ in range(3)]
    mesh = Mesh(tmp_path, [item.getsockname()[1] for item in reservations])
    yield mesh
    for resource in (*mesh.transports.values(), *reservations):
        resource.close()


def drop_incoming_packets(tcp_socket):
    """Attach the one-instruction filter `return 0` to one of this test's sockets."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    descriptor = struct.pack("HP", 1, ctypes.addressof(program))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, descriptor)


async def test_broadcast_arrives_in_order_with_the_certified_sender(mesh):
    await mesh.connect_servers(3)
    rng = Random(2)
    sizes = [rng.choice([0, 1, 500, 70_000]) for _ in range(100)] + [MAX_PEER_FRAME_BYTES - 20, 3]
    expected = [(1, rng.randbytes(size)) for size in sizes]
    for _, data in expected:
        mesh.runtimes[1].broadcast(range(3), Payload(data))
    assert mesh.received[1] == []
    await wait_until(lambda: all(len(items) == len(sizes) for items in mesh.received.values()))
    assert all(items == expected for items in mesh.received.values())


async def test_closed_peer_is_reported_once(mesh):
    await mesh.connect_servers(3)
    peer_indexes = []
    mesh.transports[0].on_disconnect = peer_indexes.append
    mesh.transports.pop(2).close()
    await mesh.wait_for_peer_count(1)
    assert peer_indexes == [2]


async def test_message_to_the_own_server_arrives_later_in_order_and_without_a_copy(mesh):
    mesh.start_server(0)
    data = bytes(100)
    mesh.runtimes[0].broadcast([0], Payload(b"first"))
    mesh.runtimes[0].send(0, Request())  # It has no handler, and is dropped.
    mesh.runtimes[0].send(0, Payload(data))
    assert mesh.received[0] == []
    await wait_until(lambda: len(mesh.received[0]) == 2)
    assert mesh.received[0] == [(0, b"first"), (0, data)]
    assert mesh.received[0][1][1] is data


async def test_message_sent_before_the_connection_exists_is_queued(mesh):
    mesh.start_server(0)
    mesh.start_server(1)
    mesh.runtimes[0].send(1, Payload(b"early"))
    await wait_until(lambda: mesh.received[1])
    assert mesh.received[1] == [(0, b"early")]


async def test_restarted_server_reconnects_in_both_directions(mesh):
    await mesh.connect_servers(2)
    mesh.transports.pop(1).close()
    await mesh.wait_for_peer_count(0)
    mesh.start_server(1)
    await mesh.wait_for_peer_count(1)
    mesh.runtimes[0].send(1, Payload(b"request"))
    mesh.runtimes[1].send(0, Payload(b"response"))
    await wait_until(lambda: mesh.received[0] and mesh.received[1])
    assert (mesh.received[0], mesh.received[1]) == ([(1, b"response")], [(0, b"request")])


@pytest.mark.skipif(sys.platform != "linux", reason="needs Linux socket filters")
@pytest.mark.parametrize("sender_index", [0, 1])
async def test_silent_partition_that_only_one_side_detects_heals(mesh, sender_index):
    await mesh.connect_servers(2)
    idle_index = 1 - sender_index
    await asyncio.sleep(0.2)  # Lets a simultaneous second connection finish its handshake.
    for index, transport in mesh.transports.items():
        drop_incoming_packets(mesh.listening_sockets[index])
        for connection in transport._links[1 - index].connections:
            drop_incoming_packets(connection.transport.get_extra_info("socket"))
    mesh.runtimes[sender_index].send(idle_index, Payload(b"lost"))
    await wait_until(lambda: mesh.transports[sender_index].connected_peer_count == 0)
    idle_link = mesh.transports[idle_index]._links[sender_index]
    stale_connection = idle_link.connections[-1]

    for listening_socket in mesh.listening_sockets.values():
        listening_socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    await wait_until(lambda: idle_link.connections[-1:] not in ([], [stale_connection]))
    mesh.runtimes[idle_index].send(sender_index, Payload(b"healed"))
    await wait_until(lambda: mesh.received[sender_index])
    assert mesh.received[sender_index] == [(idle_index, b"healed")]
    assert mesh.received[idle_index] == []


async def test_frames_split_at_every_byte_are_reassembled(mesh):
    mesh.start_server(0)
    _, writer = await mesh.open_stream("2")
    for byte in mesh.encode_stream():
        writer.write(bytes([byte]))
        await asyncio.sleep(0.001)
    await wait_until(lambda: mesh.received[0])
    writer.transport.abort()
    assert mesh.received[0] == [(2, b"data")]


async def test_certificate_outside_the_manifest_is_refused(mesh):
    save_identity(generate_identity("server-1", HOST, Random(3)), mesh.directory / "unknown")
    mesh.start_server(0)
    reader, writer = await mesh.open_stream("unknown")
    writer.write(mesh.encode_stream())
    await wait_for_disconnect(reader, writer)
    assert mesh.received[0] == []


async def test_server_at_the_address_of_another_is_refused(mesh, caplog):
    mesh.start_server(0)
    mesh.start_server(1, key_index=2)
    mesh.runtimes[0].send(1, Payload(b"private"))
    await wait_until(lambda: "not the one that the manifest pins" in caplog.text)
    assert mesh.received[1] == []


async def test_unknown_protocol_version_is_refused(mesh, caplog):
    mesh.start_server(0)
    reader, writer = await mesh.open_stream("1")
    writer.write(mesh.encode_stream(version=1))
    await wait_for_disconnect(reader, writer)
    assert "peer protocol version is 1, expected 7" in caplog.text
    assert mesh.received[0] == []


async def test_peer_with_another_manifest_is_refused(mesh, caplog):
    mesh.start_server(0)
    mesh.start_server(1, replace_question(mesh.manifest, text="Another question?"))
    await wait_until(lambda: "different manifest" in caplog.text)
    assert mesh.transports[0].connected_peer_count == 0


async def test_oversized_frame_is_refused_from_its_length_prefix(mesh, caplog):
    mesh.start_server(0)
    reader, writer = await mesh.open_stream("1")
    writer.write(mesh.encode_stream() + LENGTH_PREFIX.pack(MAX_PEER_FRAME_BYTES + 1))
    await wait_for_disconnect(reader, writer)
    assert "exceeds the limit" in caplog.text


async def test_send_buffer_is_bounded(mesh):
    mesh.start_server(0)
    for _ in range(5):
        mesh.transports[0].send(1, bytes(MAX_SEND_BUFFER_BYTES // 3 - 100))
    assert mesh.transports[0].dropped_frame_count == 2


async def test_invalid_messages_are_dropped_and_the_connection_survives(mesh, caplog):
    def reject_request(sender_index, message):
        raise VerificationError("invalid request")

    await mesh.connect_servers(2)
    mesh.runtimes[1].subscribe(Request, reject_request)
    mesh.transports[0].send(1, b"\xc1")
    mesh.runtimes[0].send(1, Request())
    mesh.runtimes[0].send(1, Payload(b"valid"))
    await wait_until(lambda: mesh.received[1])
    assert "malformed peer message" in caplog.text
    assert "invalid request" in caplog.text


async def test_bug_in_a_handler_or_timer_aborts_the_process(mesh, exit_statuses):
    mesh.start_server(0)
    mesh.runtimes[0].subscribe(Request, lambda sender_index, message: 1 / 0)
    mesh.runtimes[0].send(0, Request())
    mesh.runtimes[0].call_later(0, lambda: 1 / 0)
    await wait_until(lambda: len(exit_statuses) == 2)
    assert [exit_statuses.pop(), exit_statuses.pop()] == [1, 1]


async def test_timer_fires_after_its_delay_and_never_after_close(mesh):
    mesh.start_server(0)
    runtime, fired_times_s = mesh.runtimes[0], []
    start_s = runtime.get_monotonic_s()
    runtime.call_later(0.02, lambda: fired_times_s.append(time.monotonic()))
    await wait_until(lambda: fired_times_s)
    runtime.call_later(0, fired_times_s.clear)
    runtime.close()
    await asyncio.sleep(0.01)
    assert fired_times_s[0] >= start_s + 0.02


async def test_peers_connect_without_a_writable_temporary_directory(mesh, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(mesh.directory / "missing"))
    await mesh.connect_servers(2)
    assert mesh.transports[0].connected_peer_count == 1


async def test_names_whose_lookups_hang_do_not_delay_another(mesh, monkeypatch):
    resolve_address, is_released = socket.getaddrinfo, threading.Event()

    def resolve_mock_name(host, port, *arguments, **keywords):
        if keywords.get("flags") == socket.AI_NUMERICHOST:
            raise socket.gaierror(socket.EAI_NONAME, "not an address")
        if host == "hanging.test":
            is_released.wait(2 * TIMEOUT_S)
            raise socket.gaierror(socket.EAI_AGAIN, "timed out")
        return resolve_address(HOST, port, *arguments, **keywords)

    mesh.start_server(0)
    monkeypatch.setattr(socket, "getaddrinfo", resolve_mock_name)
    port = mesh.manifest.servers[0].peer_port
    attempts = [asyncio.create_task(connect_socket("hanging.test", port)) for _ in range(100)]
    await asyncio.sleep(0)
    try:
        (await asyncio.wait_for(connect_socket("working.test", port), TIMEOUT_S)).close()
        assert not any(attempt.done() for attempt in attempts)
    finally:
        is_released.set()
    errors = await asyncio.gather(*attempts, return_exceptions=True)
    assert all(isinstance(error, OSError) for error in errors)


async def test_large_frame_before_the_hello_is_refused(mesh, caplog):
    mesh.start_server(0)
    reader, writer = await mesh.open_stream("1")
    writer.write(LENGTH_PREFIX.pack(1000))
    await wait_for_disconnect(reader, writer)
    assert "exceeds the limit of 256" in caplog.text


@pytest.mark.parametrize(("sends_hello", "expected_count"), [(False, 4), (True, 2)])
async def test_connections_of_one_peer_are_bounded(mesh, monkeypatch, sends_hello, expected_count):
    monkeypatch.setattr("ruvera.server.peer_connection.HANDSHAKE_TIMEOUT_S", 2 * TIMEOUT_S)
    mesh.start_server(0)
    writers = []
    for _ in range(10):
        writers.append((await mesh.open_stream("1"))[1])
        writers[-1].write(mesh.encode_stream() if sends_hello else b"")
    await wait_until(lambda: sum(not item.is_closing() for item in writers) == expected_count)
    for writer in writers:
        writer.transport.abort()


async def test_peer_with_this_servers_own_certificate_is_refused(mesh):
    mesh.start_server(0)
    reader, writer = await mesh.open_stream("0")
    writer.write(mesh.encode_stream())
    await wait_for_disconnect(reader, writer)
    assert mesh.received[0] == []


async def test_message_to_an_unknown_index_is_dropped(mesh):
    mesh.start_server(0)
    mesh.runtimes[0].send(3, Request())
    assert mesh.transports[0].dropped_frame_count == 1


async def test_superseded_process_is_told_on_its_older_connection(mesh):
    mesh.start_server(0)
    streams = []
    for _ in range(2):
        streams.append(await mesh.open_stream("1"))
        streams[-1][1].write(mesh.encode_stream())
        await wait_until(lambda: len(mesh.received[0]) == len(streams))
    message = Superseded(b"newer", b"older", bytes(64))
    mesh.runtimes[0].send(1, message)
    for reader, _ in streams:
        await asyncio.wait_for(reader.readuntil(encode(message)), TIMEOUT_S)
    for _, writer in streams:
        writer.transport.abort()


async def test_urgent_message_leaves_at_once_behind_the_queued_ones(mesh):
    await mesh.connect_servers(2)
    received, link = mesh.received[1], mesh.transports[0]._links[1]
    mesh.runtimes[1].subscribe(AcknowledgementBatch, lambda _, item: received.append(item))
    mesh.runtimes[0].send(1, Payload(b"first"))
    assert link.pending_frames
    mesh.runtimes[0].send(1, AcknowledgementBatch(1, ()))
    assert not link.pending_frames
    await wait_until(lambda: received == [(0, b"first"), AcknowledgementBatch(1, ())])
