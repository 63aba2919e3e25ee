import asyncio
import gc
import socket
import sys
import time
import weakref
from contextlib import closing, suppress
from math import inf
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from aiohttp import WSCloseCode, WSMsgType, WSServerHandshakeError

from ruvera.client.api import ApiClient
from ruvera.client.transport import open_websocket
from ruvera.node.gateway.gateway import Gateway
from ruvera.protocol.sizes import compute_max_device_frame_bytes
from ruvera.protocol.upgrade import (
    FRAME_PARAMETER,
    HELLO_HEADER,
    MAX_HELLO_BYTES,
    encode_hello_header,
)
from ruvera.server import admission, device_socket, public_port, request_router, sockets
from ruvera.server.client_hello import (
    _FETCH_ALPN_LIST,
    _FIREFOX_EXTENSION,
    _WEBSOCKET_ALPN_EXTENSION,
    ClientKind,
)
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.cpu_scheduler import CpuScheduler
from ruvera.server.sockets import AcceptDecision
from tests.server.device_connections import (
    UPGRADE_REQUEST,
    RecordingSession,
    count_received_packets,
    encode_frame,
    open_raw_websocket,
    send_client_hello,
    start_with_tls_worker,
)
from tests.server.support import wait_for_disconnect, wait_until
from tests.support.elections import HOST

TLS_HANDSHAKE_TYPE = b"\x16"
WITH_AND_WITHOUT_WORKER = pytest.mark.parametrize("has_tls_worker", [False, True])


@pytest.fixture
def has_tls_worker():
    return False


@pytest.fixture
async def sessions(deployment, monkeypatch, has_tls_worker):
    if has_tls_worker:
        server = await start_with_tls_worker(deployment, monkeypatch)
        yield server.sessions
        assert (server.local_count, server.pool.failure_count) == (0, 0)
        return
    sessions = []

    def open_session(_gateway, connection):
        sessions.append(RecordingSession(connection))
        return sessions[-1]

    monkeypatch.setattr(Gateway, "open_session", open_session)
    await deployment.start_server(0)
    yield sessions


@WITH_AND_WITHOUT_WORKER
async def test_hello_header_up_to_the_limit_is_the_first_message(deployment, sessions):
    hello = bytes(MAX_HELLO_BYTES)
    url, headers = deployment.build_url("/v1/vote"), {HELLO_HEADER: encode_hello_header(hello)}
    async with deployment.session.ws_connect(url, headers=headers) as websocket:
        await websocket.send_bytes(b"deal")
        await wait_until(lambda: sessions[0].frames == [hello, b"deal"])


@WITH_AND_WITHOUT_WORKER
async def test_frame_in_the_query_is_the_first_message(deployment, sessions):
    frame = bytes(range(256))
    url, query = deployment.build_url("/v1/vote"), {FRAME_PARAMETER: encode_hello_header(frame)}
    async with deployment.session.ws_connect(url, params=query):
        await wait_until(lambda: sessions[0].frames == [frame])


@pytest.mark.parametrize(
    "value",
    ["not base64", "é", encode_hello_header(bytes(MAX_HELLO_BYTES + 1))],
    ids=["malformed", "not_ascii", "oversized"],
)
@WITH_AND_WITHOUT_WORKER
async def test_invalid_hello_header_is_refused_without_a_session(deployment, sessions, value):
    url = deployment.build_url("/v1/vote")
    for options in ({"headers": {HELLO_HEADER: value}}, {"params": {FRAME_PARAMETER: value}}):
        with pytest.raises(WSServerHandshakeError) as error:
            await deployment.session.ws_connect(url, **options)
        assert (error.value.status, sessions) == (400, [])


@WITH_AND_WITHOUT_WORKER
async def test_messages_up_to_the_limit_pass_and_the_last_precedes_the_close(deployment, sessions):
    messages = [b"", b"hello", bytes(compute_max_device_frame_bytes(deployment.manifest))]
    async with deployment.session.ws_connect(deployment.build_url("/v1/vote")) as websocket:
        for message in messages:
            await websocket.send_bytes(message)
        await wait_until(lambda: sessions[0].frames == messages)
        sessions[0].connection.send(bytes(500_000))
        sessions[0].connection.close()
        await websocket.send_bytes(b"late")
        assert await websocket.receive_bytes() == bytes(500_000)
        assert (await websocket.receive()).data == WSCloseCode.OK
    await wait_until(lambda: sessions[0].is_disconnected)
    assert sessions[0].frames == messages


@pytest.mark.parametrize(
    ("opcode", "excess_size", "expected_code"),
    [
        (WSMsgType.TEXT, 0, WSCloseCode.UNSUPPORTED_DATA),
        (WSMsgType.BINARY, 1, WSCloseCode.MESSAGE_TOO_BIG),
    ],
)
@WITH_AND_WITHOUT_WORKER
async def test_invalid_message_gets_a_close_code(
    deployment, sessions, opcode, excess_size, expected_code
):
    size = compute_max_device_frame_bytes(deployment.manifest) + excess_size
    async with deployment.session.ws_connect(deployment.build_url("/v1/vote")) as websocket:
        await websocket.send_frame(bytes(size), opcode)
        assert (await websocket.receive()).data == expected_code
    await wait_until(lambda: sessions[0].is_disconnected)
    assert sessions[0].frames == []


@WITH_AND_WITHOUT_WORKER
async def test_fragments_are_joined_around_a_ping(deployment, sessions):
    reader, writer = await open_raw_websocket(deployment)
    writer.write(encode_frame(WSMsgType.BINARY, b"first ", is_final=False))
    writer.write(encode_frame(WSMsgType.PING, b"x"))
    writer.write(encode_frame(WSMsgType.CONTINUATION, b"second"))
    assert await reader.readexactly(3) == b"\x8a\x01x"
    await wait_until(lambda: sessions[0].frames == [b"first second"])
    writer.transport.abort()
    await wait_until(lambda: sessions[0].is_disconnected)


@pytest.mark.parametrize(
    "data",
    [
        encode_frame(WSMsgType.BINARY, bytes(40_000), is_final=False)
        + encode_frame(WSMsgType.CONTINUATION, bytes(40_000)),
        encode_frame(WSMsgType.PING, b"") * (device_socket.MAX_FRAMES_PER_MESSAGE + 1),
        encode_frame(WSMsgType.CONTINUATION, b"data"),
        b"\x82\xff" + (2**62).to_bytes(8) + bytes(1_000_000),
        b"\xff" * 1_000_000,
    ],
    ids=["oversized-fragments", "pings", "continuation", "oversized-length", "invalid-opcode"],
)
async def test_invalid_frames_end_the_connection(deployment, sessions, monkeypatch, data):
    monkeypatch.setattr(device_socket, "CLOSE_TIMEOUT_S", 0.05)
    reader, writer = await open_raw_websocket(deployment)
    writer.write(data)
    await wait_for_disconnect(reader, writer)
    await wait_until(lambda: sessions[0].is_disconnected)
    assert sessions[0].frames == []


async def test_connections_with_large_buffers_evict_each_other(small_pools, deployment, sessions):
    fragment = encode_frame(WSMsgType.BINARY, bytes(60_000), is_final=False)
    streams = [await open_raw_websocket(deployment) for _ in range(6)]
    for _, writer in streams[1:]:
        writer.write(fragment[:-1])
    await wait_until(lambda: sum(session.is_disconnected for session in sessions) == 3)
    assert not sessions[0].is_disconnected
    for _, writer in streams:
        writer.transport.abort()


async def test_large_buffers_evict_no_seated_device(small_pools, deployment, sessions):
    streams = [await open_raw_websocket(deployment) for _ in range(4)]
    sessions[0].is_seated = True
    for session, (_, writer) in zip(sessions, streams, strict=True):
        writer.write(encode_frame(WSMsgType.BINARY, bytes(40_000)))
        await wait_until(lambda session=session: session.frames)
    await wait_until(lambda: sessions[1].is_disconnected)
    assert not sessions[0].is_disconnected
    for _, writer in streams:
        writer.transport.abort()


@WITH_AND_WITHOUT_WORKER
async def test_frames_in_the_same_write_as_the_upgrade_are_delivered(deployment, sessions):
    _, writer = await deployment.open_stream()
    messages = [bytes([index]) * 1500 for index in range(10)]
    frames = b"".join(encode_frame(WSMsgType.BINARY, message) for message in messages)
    writer.write(UPGRADE_REQUEST + frames)
    await wait_until(lambda: sessions and sessions[0].frames == messages)
    writer.transport.abort()


@WITH_AND_WITHOUT_WORKER
async def test_device_that_stops_reading_is_dropped(deployment, sessions):
    _, writer = await open_raw_websocket(deployment)
    for _ in range(200):
        sessions[0].connection.send(bytes(200_000))
    await wait_until(lambda: sessions[0].is_disconnected)
    writer.transport.abort()


@pytest.mark.parametrize(
    "data",
    [b"", b"GET /v1/vote HTTP/1.1\r\n", b"GET /v1/vote \xff\r\n\r\n", b"x" * 20_000, b"\0\r\n\r\n"],
    ids=["silent", "incomplete", "invalid-upgrade", "oversized", "invalid-method"],
)
async def test_invalid_request_ends_only_its_connection(deployment, sessions, monkeypatch, data):
    with monkeypatch.context() as patch:
        patch.setattr(request_router, "REQUEST_TIMEOUT_S", 0.1)
        reader, writer = await deployment.open_stream()
        writer.write(data)
        await wait_for_disconnect(reader, writer)
    assert sessions == []
    assert (await deployment.send_request("/healthz")).status == 200


INVALID_REQUESTS = [b"GET /a b HTTP/1.1\r\n\r\n", b"GET /v1/vote HTTP/1.1\r\nHost: a\r\n\r\n"]


async def fetch_response_header(deployment, request):
    reader, writer = await deployment.open_stream()
    writer.write(request)
    header = await reader.readuntil(b"\r\n\r\n")
    writer.transport.abort()
    return header.decode().lower()


@pytest.mark.parametrize("data", INVALID_REQUESTS)
@WITH_AND_WITHOUT_WORKER
async def test_error_outside_the_routes_names_the_election(deployment, sessions, data):
    header = await fetch_response_header(deployment, data)
    assert " 400 " in header and f"ruvera-manifest: {deployment.manifest.digest.hex()}" in header


@pytest.mark.parametrize("data", INVALID_REQUESTS)
async def test_error_outside_the_routes_uses_the_budget(deployment, sessions, monkeypatch, data):
    costs_s = []
    monkeypatch.setattr(CpuScheduler, "charge_cpu", lambda *values: costs_s.append(values[-1]))
    await fetch_response_header(deployment, data)
    assert sum(costs_s) > 0


async def test_blank_lines_do_not_end_the_first_requests_timeout(deployment, sessions, monkeypatch):
    monkeypatch.setattr(request_router, "REQUEST_TIMEOUT_S", 0.1)
    monkeypatch.setattr(public_port, "ReaderConnection", connection_class := Mock())
    _, writer = await deployment.open_stream()
    writer.write(b"\r\n\r\n")
    await wait_until(lambda: connection_class.called or writer.is_closing())
    writer.transport.abort()
    connection_class.assert_not_called()


async def test_silent_tls_handshake_times_out(deployment, sessions, monkeypatch):
    monkeypatch.setitem(sockets._TLS_OPTIONS, "ssl_handshake_timeout", 0.05)
    reader, writer = await asyncio.open_connection(HOST, deployment.manifest.servers[0].port)
    await wait_for_disconnect(reader, writer)
    assert sessions == []


async def test_overloaded_gateway_accepts_devices_and_readers(deployment, sessions, monkeypatch):
    monkeypatch.setattr(Gateway, "is_overloaded", True)
    for _ in range(30):
        _, writer = await open_raw_websocket(deployment)
        writer.transport.abort()
    assert len(sessions) == 30
    assert b"connections_refused_total 0.0" in (await deployment.send_request("/metrics")).body


async def test_gateway_with_a_long_queue_gets_handshakes_only_at_its_rate(
    deployment, sessions, monkeypatch
):
    async def open_session():
        while True:
            with suppress(OSError):
                connection = await open_websocket(deployment.manifest.servers[0])
                await connection.send(b"open")
                return connection

    monkeypatch.setattr(Gateway, "get_max_connection_rate", lambda _: 5.0)
    await asyncio.sleep(0.3)
    start_s, tasks = time.monotonic(), [asyncio.create_task(open_session()) for _ in range(30)]
    await wait_until(lambda: len(sessions) >= 3)
    await asyncio.sleep(0.5)
    assert len(sessions) <= 5 + 5 * (time.monotonic() - start_s)
    monkeypatch.setattr(Gateway, "get_max_connection_rate", lambda _: inf)
    for connection in await asyncio.gather(*tasks):
        await connection.close()


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_DEFER_ACCEPT")
@pytest.mark.parametrize("surplus_protocols", [["http/1.1"], ["h2", "http/1.1"], []])
async def test_throttled_server_refuses_the_surplus_of_one_client_kind_and_serves_the_others(
    deployment, sessions, handshake_ports, monkeypatch, surplus_protocols
):
    monkeypatch.setattr(Gateway, "get_max_connection_rate", lambda _: 5.0)
    monkeypatch.setattr(sockets, "MAX_DEFERRED_COUNT", 20)
    surplus = [send_client_hello(deployment, surplus_protocols) for _ in range(100)]
    others = [
        send_client_hello(deployment, protocols)
        for protocols in (["http/1.1"], ["h2", "http/1.1"], [])
        if protocols != surplus_protocols
    ]
    ports = {client.getsockname()[1] for client in others}
    await wait_until(lambda: ports <= {*handshake_ports})
    assert ports <= {*handshake_ports[:8]}
    await wait_for_disconnect(*await asyncio.open_connection(sock=surplus.pop(50)))
    assert len(handshake_ports) < 30
    async with ApiClient(deployment.manifest, server_index=0) as client:
        assert (await client.get_status()).server_count == deployment.manifest.server_count
    for client in (*surplus, *others):
        client.close()


async def test_throttled_server_answers_every_health_check(deployment, sessions, monkeypatch):
    monkeypatch.setattr(Gateway, "get_max_connection_rate", lambda _: 5.0)
    await asyncio.sleep(0.3)
    request = b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"
    headers = await asyncio.gather(*(fetch_response_header(deployment, request) for _ in range(50)))
    assert all("200 ok" in header for header in headers)


async def test_full_process_refuses_new_connections_and_keeps_sessions(deployment, sessions):
    _, writer = await open_raw_websocket(deployment)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(admission, "PUBLIC_DESCRIPTOR_SHARE", 0)
        with pytest.raises(OSError):
            await deployment.open_stream()
        writer.write(encode_frame(WSMsgType.BINARY, b"data"))
        await wait_until(lambda: sessions[0].frames == [b"data"])
    writer.transport.abort()
    assert b"connections_refused_total 1.0" in (await deployment.send_request("/metrics")).body


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_DEFER_ACCEPT")
async def test_connection_is_accepted_with_its_first_data(deployment, sessions, monkeypatch):
    first_bytes = []

    def read_first_byte(tcp_socket):
        first_bytes.append(tcp_socket.recv(1, socket.MSG_DONTWAIT))
        return ClientKind.DEVICE

    monkeypatch.setattr(admission, "classify_client", read_first_byte)
    with socket.create_connection((HOST, deployment.manifest.servers[0].port)) as tcp_socket:
        await asyncio.sleep(0.01)
        tcp_socket.send(TLS_HANDSHAKE_TYPE)
        await wait_until(lambda: first_bytes)
    assert first_bytes == [TLS_HANDSHAKE_TYPE]


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
async def test_stalled_listener_serves_the_newest_devices_first_and_skips_closed_connections(
    deployment, sessions, handshake_ports, monkeypatch
):
    monkeypatch.setattr(sockets, "MAX_WAITING_COUNT", 20)
    evicted, *devices = [send_client_hello(deployment, ["http/1.1"]) for _ in range(21)]
    reader = send_client_hello(deployment, [])
    for replaced in (devices.pop(), devices.pop(0)):
        replaced.close()
    time.sleep(1)  # Blocks the server's event loop.
    await wait_until(lambda: len(handshake_ports) >= 19)
    expected = devices[::-1]
    expected.insert(sockets.MAX_HANDSHAKES_PER_ITERATION, reader)
    assert handshake_ports == [client.getsockname()[1] for client in expected]
    await wait_for_disconnect(*await asyncio.open_connection(sock=evicted))
    for client in expected:
        client.close()
    assert b"connections_refused_total 1.0" in (await deployment.send_request("/metrics")).body


@pytest.fixture
def handshake_ports(monkeypatch):
    """The client's port of each handshake, in the order in which they start."""
    ports, start_handshake = [], sockets.TlsListener._start_handshake

    def record_handshake(listener, tcp_socket):
        ports.append(tcp_socket.getpeername()[1])
        start_handshake(listener, tcp_socket)

    monkeypatch.setattr(sockets.TlsListener, "_start_handshake", record_handshake)
    return ports


@pytest.mark.parametrize("reader_protocols", [["h2", "http/1.1"], []])
async def test_websocket_overtakes_the_handshakes_of_readers_and_the_oldest_reader_is_closed(
    deployment, sessions, handshake_ports, monkeypatch, reader_protocols
):
    monkeypatch.setattr(sockets, "MAX_DEFERRED_COUNT", 5)
    evicted, *readers = [send_client_hello(deployment, reader_protocols) for _ in range(6)]
    device = send_client_hello(deployment, ["http/1.1"])
    await wait_until(lambda: len(handshake_ports) == 6)
    assert handshake_ports == [client.getsockname()[1] for client in (device, *readers)]
    await wait_for_disconnect(*await asyncio.open_connection(sock=evicted))
    for client in (device, *readers):
        client.close()


async def test_firefox_overtakes_the_handshakes_of_other_readers(
    deployment, sessions, handshake_ports
):
    readers = [send_client_hello(deployment, ["h2", "http/1.1"]) for _ in range(5)]
    firefox = socket.create_connection((HOST, deployment.manifest.servers[0].port))
    firefox.sendall(Path(__file__).with_name("firefox_153_client_hello.bin").read_bytes())
    await wait_until(lambda: len(handshake_ports) == 6)
    assert handshake_ports == [client.getsockname()[1] for client in (firefox, *readers)]
    for client in (firefox, *readers):
        client.close()


async def test_one_reader_starts_its_handshake_in_each_iteration(
    deployment, sessions, handshake_ports
):
    readers = [send_client_hello(deployment, []) for _ in range(10)]
    while (previous_count := len(handshake_ports)) < len(readers):
        await asyncio.sleep(0)
        assert len(handshake_ports) <= previous_count + 1
    for reader in readers:
        reader.close()


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_DEFER_ACCEPT")
async def test_handshake_of_the_python_device_is_not_deferred(deployment, sessions, monkeypatch):
    monkeypatch.setattr(sockets, "MAX_DEFERRED_COUNT", 0)
    with pytest.raises(OSError):
        await deployment.open_stream()
    connection = await open_websocket(deployment.manifest.servers[0])
    await connection.send(b"open")
    await wait_until(lambda: sessions and sessions[0].frames == [b"open"])
    await connection.close()


@pytest.fixture
def small_pools(monkeypatch):
    monkeypatch.setattr(request_router, "MAX_LARGE_DEVICE_COUNT", 2)
    # Only a ballot with many slots allows frames that make a connection large.
    monkeypatch.setattr(
        "ruvera.node.gateway.gateway.compute_max_device_frame_bytes", lambda _: 2**16
    )
    monkeypatch.setattr(request_router, "MAX_UNROUTED_COUNT", 3)
    for name in ("MAX_HANDSHAKE_COUNT", "MAX_READER_COUNT"):
        monkeypatch.setattr(public_port, name, 3)


@pytest.mark.parametrize("stage", ["handshake", "unrouted", "reader"])
async def test_idle_connections_evict_each_other_and_no_device(
    small_pools, deployment, sessions, stage
):
    async def open_idle_connection():
        if stage == "handshake":
            streams = await asyncio.open_connection(HOST, deployment.manifest.servers[0].port)
            streams[1].write(TLS_HANDSHAKE_TYPE)
            return streams
        reader, writer = await deployment.open_stream()
        if stage == "reader":
            writer.write(b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
            assert b"200 OK" in await reader.readuntil(b"}")
        return reader, writer

    _, device_writer = await open_raw_websocket(deployment)
    streams = []
    for _ in range(8):
        streams.append(await open_idle_connection())
        await asyncio.sleep(0.01)
    async with asyncio.timeout(request_router.REQUEST_TIMEOUT_S / 2):
        for stream in streams[:5]:
            await wait_for_disconnect(*stream)
    assert not any(reader.at_eof() or reader.exception() for reader, _ in streams[5:])
    _, second_writer = await open_raw_websocket(deployment)
    assert (await deployment.send_request("/healthz")).status == 200
    assert [session.is_disconnected for session in sessions] == [False, False]
    for writer in (device_writer, second_writer, *(writer for _, writer in streams)):
        writer.transport.abort()


async def test_connections_without_data_evict_each_other(small_pools, deployment, sessions):
    _, device_writer = await open_raw_websocket(deployment)
    port = deployment.manifest.servers[0].port
    streams = [await asyncio.open_connection(HOST, port) for _ in range(8)]
    # The kernel defers them, and then reports them in any order.
    async with asyncio.timeout(request_router.REQUEST_TIMEOUT_S / 2):
        await wait_until(lambda: sum(reader.at_eof() for reader, _ in streams) == 5)
    assert (await deployment.send_request("/healthz")).status == 200
    assert not sessions[0].is_disconnected
    for writer in (device_writer, *(writer for _, writer in streams)):
        writer.transport.abort()


def test_pool_evicts_a_closed_then_an_idle_then_the_latest_busy_transport():
    pool = ConnectionPool(3)
    download, idle, closed, first, second, third = (
        Mock(is_closing=lambda index=index: index == 2) for index in range(6)
    )
    pool.add_transport(download)
    with pool.mark_busy(download):
        for transport in (idle, closed, first):
            pool.add_transport(transport)
        assert not idle.abort.called
        pool.add_transport(second)
        assert idle.abort.called
        with pool.mark_busy(first), pool.mark_busy(second):
            pool.add_transport(third)
    assert [item.abort.called for item in (download, first, second)] == [False, False, True]


def create_fake_runtime():
    return Mock(server_index=0, get_monotonic_s=lambda: 0.0)


def count_admitted_connections(control, descriptor):
    """Return how many of 1,000 connections with the file `descriptor` get a handshake."""
    tcp_socket = SimpleNamespace(fileno=lambda: descriptor, recv=lambda *_: b"")
    return sum(control.admit_connection(tcp_socket) != AcceptDecision.REFUSE for _ in range(1000))


def test_admission_reserves_descriptors_for_peers_and_files():
    gateway = SimpleNamespace(should_prioritize_replay=False)
    control = admission.AdmissionControl(create_fake_runtime(), gateway, 100)
    assert count_admitted_connections(control, descriptor=75) == 0
    assert count_admitted_connections(control, descriptor=74) == 1000


def test_admission_limits_handshakes_during_the_replay():
    gateway = SimpleNamespace(should_prioritize_replay=True)
    control = admission.AdmissionControl(create_fake_runtime(), gateway, 100)
    assert count_admitted_connections(control, descriptor=10) == admission.REPLAY_HANDSHAKES_PER_S
    gateway.should_prioritize_replay = False
    assert count_admitted_connections(control, descriptor=10) == 1000


def test_firefox_readers_leave_a_device_its_handshake_in_an_overload():
    def create_socket(client_hello):
        return SimpleNamespace(fileno=lambda: 10, recv=lambda *_: client_hello)

    gateway = Mock(should_prioritize_replay=False, get_max_connection_rate=lambda: 5.0)
    control = admission.AdmissionControl(create_fake_runtime(), gateway, 100)
    for _ in range(1000):
        control.admit_connection(create_socket(_FETCH_ALPN_LIST + _FIREFOX_EXTENSION))
    decision = control.admit_connection(create_socket(_WEBSOCKET_ALPN_EXTENSION))
    assert decision is AcceptDecision.START


def create_throttled_control():
    """Return a control for 5 devices a second whose clock stands still, and its burst size."""
    gateway = Mock(should_prioritize_replay=False, get_max_connection_rate=lambda: 5.0)
    control = admission.AdmissionControl(create_fake_runtime(), gateway, 100)
    return control, sum(control.admit_client(ClientKind.DEVICE) for _ in range(30))


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K942: the bucket holds 1 s of tokens"
)
def test_gateway_with_a_long_queue_gets_a_burst_of_at_most_three_handshakes():
    _, burst_count = create_throttled_control()
    assert 0 < burst_count <= 5
    if burst_count > 3:
        pytest.fail(f"{burst_count} handshakes started at once")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K943: only the devices bound the resets"
)
async def test_throttled_listener_resets_at_most_one_backlog_in_a_tick(monkeypatch):
    """The runtime's clock stands still, while refused devices keep the accept queue full."""
    tcp_socket = SimpleNamespace(
        fileno=lambda: 10, recv=lambda *_: _WEBSOCKET_ALPN_EXTENSION, close=lambda: None
    )
    monkeypatch.setattr(sockets.TlsListener, "_accept_socket", lambda _: tcp_socket)
    control, _ = create_throttled_control()
    listening_socket = sockets.create_listening_socket(HOST, 0)
    listener = sockets.TlsListener(
        listening_socket,
        None,
        None,
        control.admit_connection,
        record_refusal=control.record_refusal,
    )
    with closing(listener):
        for _ in range(2 * sockets.LISTEN_BACKLOG // sockets.MAX_ACCEPTS_PER_ITERATION):
            listener._accept_connections()
    assert control.refused_count
    if control.refused_count > sockets.LISTEN_BACKLOG:
        pytest.fail(f"{control.refused_count} connections were reset in one tick")


async def test_upgrade_header_that_is_not_utf_8_logs_no_error(deployment, sessions, caplog):
    reader, writer = await deployment.open_stream()
    writer.write(UPGRADE_REQUEST.replace(b"Version: 13", b"Version: \x8813"))
    await wait_for_disconnect(reader, writer)
    assert not sessions
    assert not [record for record in caplog.records if record.exc_info]


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
async def test_first_and_last_frames_take_no_extra_packet(deployment, sessions, monkeypatch):
    monkeypatch.setattr(RecordingSession, "handle_frame", lambda self, _: self.connection.send(b""))
    monkeypatch.setattr(device_socket, "CLOSE_DELAY_S", 60.0)
    reader, writer = await deployment.open_stream()
    handshake_count = count_received_packets(writer)
    writer.write(UPGRADE_REQUEST + encode_frame(2, b"open"))
    await reader.readuntil(b"\r\n\r\n\x82\x00")
    sessions[0].connection.send(b"receipt")
    sessions[0].connection.close()
    await reader.readuntil(b"receipt")
    assert count_received_packets(writer) == handshake_count + 2
    writer.transport.abort()


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
async def test_frames_of_one_loop_iteration_share_a_packet(deployment, sessions, monkeypatch):
    monkeypatch.setattr(RecordingSession, "handle_frame", lambda self, _: self.connection.send(b""))
    reader, writer = await deployment.open_stream()
    writer.write(UPGRADE_REQUEST + encode_frame(2, b"open"))
    await reader.readuntil(b"\r\n\r\n\x82\x00")
    previous_count = count_received_packets(writer)
    sessions[0].connection.send(b"first")
    sessions[0].connection.send(b"second")
    assert await reader.readuntil(b"second") == b"\x82\x05first\x82\x06second"
    assert count_received_packets(writer) == previous_count + 1
    writer.transport.abort()


async def test_upgrade_sets_no_socket_option(deployment, sessions, monkeypatch):
    reader, writer = await deployment.open_stream()
    monkeypatch.setattr(socket.socket, "setsockopt", set_option := Mock())
    writer.write(UPGRADE_REQUEST)
    assert b" 101 " in await reader.readuntil(b"\r\n\r\n")
    writer.transport.abort()
    set_option.assert_not_called()


@pytest.mark.parametrize(
    "frame",
    [
        ["hello", 1, bytes(32), ["a join"], None, 70],
        ["hello", 2, bytes(32), ["a join"], None, 70, None, 0],
        ["open", 3, bytes(32), 0],
        ["open", 99, "another layout"],
    ],
)
async def test_client_of_another_version_gets_the_refusal_of_version_1(deployment, frame):
    await deployment.start_server(0)
    async with deployment.session.ws_connect(deployment.build_url("/v1/vote")) as websocket:
        await websocket.send_bytes(msgspec.msgpack.encode(frame))
        reply = await websocket.receive_bytes()
    assert msgspec.msgpack.decode(reply) == ["refused", "unsupported_version"]


async def test_closed_device_connection_frees_its_tls_state_without_a_collection(
    deployment, monkeypatch, request
):
    references = []
    connection_made = request_router.RequestRouter.connection_made

    def record_transport(router, transport):
        references.append(weakref.ref(transport))
        connection_made(router, transport)

    await deployment.start_server(0)
    monkeypatch.setattr(request_router.RequestRouter, "connection_made", record_transport)
    gc.disable()
    request.addfinalizer(gc.enable)
    _, writer = await open_raw_websocket(deployment)
    writer.close()
    assert len(references) == 1
    await wait_until(lambda: references[0]() is None)
