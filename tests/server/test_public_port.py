import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import WSCloseCode, WSMsgType, WSServerHandshakeError

from ruvera.node.gateway.gateway import Gateway
from ruvera.protocol.frames import MAX_DEVICE_FRAME_BYTES
from ruvera.protocol.upgrade import HELLO_HEADER, MAX_HELLO_BYTES, encode_hello_header
from ruvera.server import admission, device_socket, public_port, sockets
from tests.server.support import wait_for_disconnect, wait_until
from tests.support.elections import HOST

UPGRADE_REQUEST = (
    b"GET /v1/vote HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\n"
    b"Connection: keep-alive, Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Extensions: permessage-deflate\r\nOrigin: https://page.test\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)


class RecordingSession:
    def __init__(self, connection):
        self.connection, self.frames, self.is_disconnected = connection, [], False

    def handle_frame(self, data):
        self.frames.append(data)

    def handle_disconnect(self):
        self.is_disconnected = True


@pytest.fixture
async def sessions(deployment, monkeypatch):
    sessions = []

    def open_session(_gateway, connection):
        sessions.append(RecordingSession(connection))
        return sessions[-1]

    monkeypatch.setattr(Gateway, "open_session", open_session)
    await deployment.start_server(0)
    return sessions


def encode_frame(opcode, payload, is_final=True):
    """Return a client frame with an all-zero mask."""
    size = len(payload)
    length = bytes([0x80 | size]) if size < 126 else b"\xfe" + size.to_bytes(2)
    return bytes([is_final << 7 | opcode]) + length + bytes(4) + payload


async def open_raw_websocket(deployment):
    reader, writer = await deployment.open_stream()
    for part in (UPGRADE_REQUEST[:6], UPGRADE_REQUEST[6:-1], UPGRADE_REQUEST[-1:]):
        writer.write(part)
        await asyncio.sleep(0.005)
    response = await reader.readuntil(b"\r\n\r\n")
    assert b"s3pPLMBiTxaQ9kYGzzhZRbK+xOo=" in response
    assert b"deflate" not in response
    return reader, writer


async def test_hello_header_up_to_the_limit_is_the_first_message(deployment, sessions):
    hello = bytes(MAX_HELLO_BYTES)
    url, headers = deployment.build_url("/v1/vote"), {HELLO_HEADER: encode_hello_header(hello)}
    async with deployment.session.ws_connect(url, headers=headers) as websocket:
        await websocket.send_bytes(b"deal")
        await wait_until(lambda: sessions[0].frames == [hello, b"deal"])


@pytest.mark.parametrize(
    "value",
    ["not base64", "é", encode_hello_header(bytes(MAX_HELLO_BYTES + 1))],
    ids=["malformed", "not_ascii", "oversized"],
)
async def test_invalid_hello_header_is_refused_without_a_session(deployment, sessions, value):
    url = deployment.build_url("/v1/vote")
    with pytest.raises(WSServerHandshakeError) as error:
        await deployment.session.ws_connect(url, headers={HELLO_HEADER: value})
    assert (error.value.status, sessions) == (400, [])


async def test_messages_up_to_the_limit_pass_and_the_last_precedes_the_close(deployment, sessions):
    messages = [b"", b"hello", bytes(MAX_DEVICE_FRAME_BYTES)]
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
    ("opcode", "size", "expected_code"),
    [
        (WSMsgType.TEXT, 1, WSCloseCode.UNSUPPORTED_DATA),
        (WSMsgType.BINARY, MAX_DEVICE_FRAME_BYTES + 1, WSCloseCode.MESSAGE_TOO_BIG),
    ],
)
async def test_invalid_message_gets_a_close_code(deployment, sessions, opcode, size, expected_code):
    async with deployment.session.ws_connect(deployment.build_url("/v1/vote")) as websocket:
        await websocket.send_frame(bytes(size), opcode)
        assert (await websocket.receive()).data == expected_code
    await wait_until(lambda: sessions[0].is_disconnected)
    assert sessions[0].frames == []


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


async def test_frames_in_the_same_write_as_the_upgrade_are_delivered(deployment, sessions):
    _, writer = await deployment.open_stream()
    messages = [bytes([index]) * 1500 for index in range(10)]
    frames = b"".join(encode_frame(WSMsgType.BINARY, message) for message in messages)
    writer.write(UPGRADE_REQUEST + frames)
    await wait_until(lambda: sessions and sessions[0].frames == messages)
    writer.transport.abort()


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
        patch.setattr(public_port, "REQUEST_TIMEOUT_S", 0.1)
        reader, writer = await deployment.open_stream()
        writer.write(data)
        await wait_for_disconnect(reader, writer)
    assert sessions == []
    assert (await deployment.send_request("/healthz")).status == 200


async def test_silent_tls_handshake_times_out(deployment, sessions, monkeypatch):
    monkeypatch.setitem(sockets._TLS_OPTIONS, "ssl_handshake_timeout", 0.05)
    reader, writer = await asyncio.open_connection(HOST, deployment.manifest.servers[0].port)
    await wait_for_disconnect(reader, writer)
    assert sessions == []


async def test_overload_refuses_new_connections_and_keeps_sessions(deployment, sessions):
    _, writer = await open_raw_websocket(deployment)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Gateway, "is_overloaded", True)
        patch.setattr(admission, "OVERLOAD_HANDSHAKES_PER_S", 0)
        await asyncio.sleep(2 * admission.LAG_SAMPLE_INTERVAL_S)
        with pytest.raises(OSError):
            await deployment.open_stream()
        writer.write(encode_frame(WSMsgType.BINARY, b"data"))
        await wait_until(lambda: sessions[0].frames == [b"data"])
    writer.transport.abort()
    assert b"connections_refused_total 1.0" in (await deployment.send_request("/metrics")).body


def test_admission_keeps_a_handshake_budget_and_reserves_descriptors():
    gateway = SimpleNamespace(is_overloaded=False, should_prioritize_replay=False)
    control = admission.AdmissionControl(SimpleNamespace(call_later=lambda *_: None), gateway, 100)
    assert not control.should_admit(SimpleNamespace(fileno=lambda: 75))
    tcp_socket = SimpleNamespace(fileno=lambda: 74)
    assert all(control.should_admit(tcp_socket) for _ in range(1000))
    gateway.is_overloaded = True
    admitted_count = sum(control.should_admit(tcp_socket) for _ in range(1000))
    assert admitted_count == admission.OVERLOAD_HANDSHAKES_PER_S


def test_admission_limits_handshakes_during_the_replay():
    gateway = SimpleNamespace(is_overloaded=False, should_prioritize_replay=True)
    control = admission.AdmissionControl(SimpleNamespace(call_later=lambda *_: None), gateway, 100)
    tcp_socket = SimpleNamespace(fileno=lambda: 10)
    admitted_count = sum(control.should_admit(tcp_socket) for _ in range(1000))
    assert admitted_count == admission.REPLAY_HANDSHAKES_PER_S
    gateway.should_prioritize_replay = False
    assert all(control.should_admit(tcp_socket) for _ in range(1000))


async def test_upgrade_header_that_is_not_utf_8_logs_no_error(deployment, sessions, caplog):
    reader, writer = await deployment.open_stream()
    writer.write(UPGRADE_REQUEST.replace(b"Version: 13", b"Version: \x8813"))
    await wait_for_disconnect(reader, writer)
    assert not sessions
    assert not [record for record in caplog.records if record.exc_info]
