"""A server with a real TLS worker behaves as one without, and survives the worker's failure."""

import asyncio
import os
import signal
import ssl
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import pytest

from ruvera.client.transport import open_websocket
from ruvera.server import worker_supervisor
from ruvera.server.request_router import MAX_LARGE_DEVICE_COUNT
from ruvera.server.tls_worker_pool import compute_tls_worker_count
from ruvera.server.worker_frames import FrameSplitter, build_frame
from tests.server.certificates import issue_certificate, write_chain
from tests.server.device_connections import (
    UPGRADE_REQUEST,
    RecordingSession,
    count_received_packets,
    encode_frame,
    send_client_hello,
    start_with_tls_worker,
)
from tests.server.support import is_running, wait_for_disconnect, wait_until
from tests.support.elections import HOST

NAME = "server-0.tally.test"
HEALTH_REQUEST = b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"


@pytest.fixture
async def server(deployment, monkeypatch, tmp_path):
    files = write_chain(tmp_path / "browser.pem", issue_certificate(NAME))
    deployment.options[0] = replace(deployment.options[0], browser_certificate=files)
    monkeypatch.setattr("ruvera.node.gateway.gateway.compute_max_join_bytes", lambda _: 0)
    server = await start_with_tls_worker(deployment, monkeypatch)
    server.files = files
    return server


@pytest.fixture
def sessions(server):
    """The sessions of a test whose connections must all reach the worker."""
    yield server.sessions
    assert (server.local_count, server.pool.failure_count) == (0, 0)


async def open_device(deployment, server):
    """Return a connection and its session."""
    session_count = len(server.sessions)
    connection = await open_websocket(deployment.manifest.servers[0])
    await connection.send(b"open")
    await wait_until(lambda: len(server.sessions) > session_count)
    return connection, server.sessions[-1]


async def test_upgrade_response_shares_the_first_frames_packet(deployment, sessions, monkeypatch):
    monkeypatch.setattr(RecordingSession, "handle_frame", lambda self, _: self.connection.send(b""))
    reader, writer = await deployment.open_stream()
    handshake_count = count_received_packets(writer)
    writer.write(UPGRADE_REQUEST + encode_frame(2, b"open"))
    await reader.readuntil(b"\r\n\r\n\x82\x00")
    assert count_received_packets(writer) == handshake_count + 1
    writer.transport.abort()


async def test_each_device_gets_only_its_own_frames_in_order(deployment, server, sessions):
    devices = [await open_device(deployment, server) for _ in range(20)]
    for frame_index in range(5):
        for index, (_, session) in enumerate(devices):
            session.connection.send(bytes([index, frame_index]) * 20_000)
    for index, (connection, session) in enumerate(devices):
        for frame_index in range(5):
            assert await connection.receive() == bytes([index, frame_index]) * 20_000
        await connection.send(bytes([index]))
        await wait_until(lambda session=session: len(session.frames) == 2)
        assert session.frames[1] == bytes([index])
        await connection.close()
    await wait_until(lambda: all(session.is_disconnected for session in sessions))


async def test_large_buffers_evict_no_seated_device(deployment, server, sessions):
    async def open_large_connection(is_seated):
        connection, session = await open_device(deployment, server)
        session.is_seated = is_seated
        session.connection.send(b"roster")
        await connection.receive()
        for _ in range(17):
            await connection.send(bytes(1024))
        return connection

    connections = [
        await open_large_connection(index == 0) for index in range(MAX_LARGE_DEVICE_COUNT + 2)
    ]
    await wait_until(lambda: sessions[1].is_disconnected)
    assert not sessions[0].is_disconnected
    for connection in connections:
        await connection.close()


async def test_reader_is_relayed_to_the_server_until_it_asks_for_a_close(deployment, sessions):
    assert b"ruvera_workers 1.0" in (await deployment.send_request("/metrics")).body
    reader, writer = await deployment.open_stream()
    request = HEALTH_REQUEST.replace(b"/healthz", b"/metrics")
    writer.write(100 * request + request.replace(b"test", b"test\r\nConnection: close"))
    await asyncio.sleep(0.3)  # The responses fill the relay's buffers.
    assert (await reader.read()).count(b"ruvera_workers 1.0") == 101
    writer.transport.abort()


async def test_relayed_reader_has_the_servers_limit_and_frees_its_socket(deployment, sessions):
    streams = [await deployment.open_stream() for _ in range(2)]
    for reader, writer in streams:
        writer.write(HEALTH_REQUEST)
        assert b"200 OK" in await reader.readuntil(b"}")
    descriptor_count = len(os.listdir("/proc/self/fd"))
    streams[0][1].write(b"x" * 20_000)
    await wait_for_disconnect(*streams[0])
    streams[1][1].transport.abort()
    await wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count - 4)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_failed_worker_ends_its_sessions_and_is_replaced(deployment, server, signal_number):
    connection, session = await open_device(deployment, server)
    os.kill(server.process_ids[0], signal_number)
    session.connection.send(bytes(500_000))
    with pytest.raises(ConnectionError):
        await connection.receive()
    await wait_until(lambda: session.is_disconnected and server.pool.failure_count == 1)
    session.connection.send(b"late")
    await wait_until(lambda: server.pool.ready_count)
    assert not Path(f"/proc/{server.process_ids[0]}").exists()
    connection, session = await open_device(deployment, server)
    session.connection.send(b"welcome")
    assert (await connection.receive(), server.local_count) == (b"welcome", 0)
    await connection.close()


async def test_server_handles_the_connections_beyond_a_workers_queue(
    deployment, server, monkeypatch
):
    monkeypatch.setattr(worker_supervisor, "MAX_SILENT_CHECK_COUNT", 1000)
    os.kill(server.process_ids[0], signal.SIGSTOP)
    clients = [send_client_hello(deployment, ["http/1.1"]) for _ in range(100)]
    connection, _ = await open_device(deployment, server)
    assert 30 < server.local_count < 90
    os.kill(server.process_ids[0], signal.SIGCONT)
    for client in clients:
        reader, writer = await asyncio.open_connection(sock=client)
        assert await reader.read(1) == b"\x16"
        writer.transport.abort()
    await connection.close()


async def fetch_browser_certificate(deployment):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["http/1.1"])
    port = deployment.manifest.servers[0].port
    _, writer = await asyncio.open_connection(HOST, port, ssl=context, server_hostname=NAME)
    certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.transport.abort()
    return ssl.DER_cert_to_PEM_cert(certificate)


async def test_worker_reloads_the_browser_certificate(deployment, server, sessions):
    path = server.files.certificate_path
    assert await fetch_browser_certificate(deployment) in path.read_text()
    connection, session = await open_device(deployment, server)
    write_chain(path, issue_certificate(NAME))
    server.reload_certificate()
    session.connection.send(b"after the reload")
    assert await connection.receive() == b"after the reload"
    assert await fetch_browser_certificate(deployment) in path.read_text()
    await connection.close()


async def test_server_keeps_its_certificate_if_a_new_worker_cannot_load_one(
    deployment, server, capfd
):
    text = server.files.certificate_path.read_text()
    server.files.certificate_path.write_text("truncated")
    os.kill(server.process_ids[0], signal.SIGKILL)
    await wait_until(lambda: server.pool.failure_count >= 2)
    assert await fetch_browser_certificate(deployment) in text
    log_text = capfd.readouterr().err
    assert "the server continues without this TLS worker" in log_text
    assert "critical" not in log_text


async def test_stopped_server_leaves_no_worker(deployment, server):
    connection, _ = await open_device(deployment, server)
    await deployment.stop_server(0)
    assert not Path(f"/proc/{server.process_ids[0]}").exists()
    with pytest.raises(ConnectionError):
        await connection.receive()


async def test_stall_of_the_server_ends_no_worker_and_loses_no_frame(deployment, server, sessions):
    connection, session = await open_device(deployment, server)
    await connection.send(b"during the stall")
    time.sleep((worker_supervisor.MAX_SILENT_CHECK_COUNT + 2) * worker_supervisor.CHECK_INTERVAL_S)
    await wait_until(lambda: session.frames == [b"open", b"during the stall"])
    session.connection.send(b"reply")
    assert await connection.receive() == b"reply"
    await connection.close()


PARENT_SCRIPT = """
import asyncio, os, sys
from ruvera.server.tls_worker_messages import TlsWorkerSettings
from ruvera.server.tls_worker_pool import TlsWorkerPool

async def main():
    keys, election = map(os.fsencode, sys.argv[1:])
    settings = TlsWorkerSettings("test", "info", b"", keys, None, "", 9, 9, 99, election)
    pool = TlsWorkerPool(settings, 1, None)
    pool.start_workers(None, None)
    while not pool.ready_count:
        await asyncio.sleep(0.01)
    print(open(f"/proc/self/task/{os.getpid()}/children").read(), flush=True)
    await asyncio.sleep(60)

asyncio.run(main())
"""


async def test_paused_worker_ends_with_its_killed_server(deployment):
    options = deployment.options[0]
    command = [
        sys.executable,
        "-c",
        PARENT_SCRIPT,
        options.key_directory,
        options.election_directory,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as parent:
        process_id = int(parent.stdout.readline())
        os.kill(process_id, signal.SIGSTOP)
        parent.kill()
    await wait_until(lambda: not is_running(process_id))


@pytest.mark.parametrize("chunk_size", [1, 3, 7, 1000])
def test_frames_are_split_at_any_chunk_size(chunk_size):
    payloads, splitter = [b"", b"first", bytes(300), b""], FrameSplitter()
    stream = b"".join(map(build_frame, payloads))
    chunks = (stream[index : index + chunk_size] for index in range(0, len(stream), chunk_size))
    assert [item for chunk in chunks for item in splitter.split_frames(chunk)] == payloads


def test_only_a_server_with_job_workers_has_tls_workers():
    assert [compute_tls_worker_count(count) for count in (0, 1, 2, 3, 7, 64)] == [0, 1, 1, 2, 3, 3]
