"""K707: a server reads the last frame of a device that has reset its connection."""

import asyncio
import threading
import time

import pytest
import uvloop

from ruvera.client.transport import open_websocket
from ruvera.node.gateway import gateway
from ruvera.node.gateway.gateway import Gateway
from ruvera.protocol.upgrade import MAX_HELLO_BYTES
from tests.server.device_connections import RecordingSession
from tests.server.support import TIMEOUT_S, Deployment, wait_until

DEPOSIT = bytes(3000)


async def send_deposit_and_reset(server, reset_event):
    connection = await open_websocket(server)
    await connection.send(b"hello")
    await connection.receive()
    await connection.send(DEPOSIT)
    await connection.close()
    await asyncio.sleep(0.1)  # The event loop closes the socket.
    reset_event.set()


def send_frame(session, frame):
    session.connection.send(frame)
    session.connection.flush()


async def write_before_reading(deployment, sessions):
    await deployment.start_server(0)
    reset_event = threading.Event()
    device = send_deposit_and_reset(deployment.manifest.servers[0], reset_event)
    device_task = asyncio.create_task(asyncio.to_thread(asyncio.run, device))
    await wait_until(lambda: sessions and sessions[0].frames)
    (session,) = sessions
    send_frame(session, b"request")
    assert reset_event.wait(TIMEOUT_S)  # This stalls the server's event loop.
    send_frame(session, b"heartbeat")
    await device_task
    await wait_until(lambda: session.is_disconnected or DEPOSIT in session.frames)
    assert session.frames == [b"hello", DEPOSIT]
    if not session.is_disconnected:  # uvloop reports the reset only at the next write.
        send_frame(session, b"heartbeat")
    await wait_until(lambda: session.is_disconnected)


async def pipeline_deposit_and_reset(server, hello, deposit):
    connection = await open_websocket(server)
    await asyncio.sleep(0.1)  # The server finishes the TLS handshake.
    await connection.send(hello)
    await connection.send(deposit)
    await connection.close()
    await asyncio.sleep(0.1)


@pytest.mark.parametrize("run_event_loop", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
@pytest.mark.parametrize("hello_size", [100, MAX_HELLO_BYTES + 1])
def test_deposit_that_precedes_the_upgrade_and_a_reset_is_read(
    tmp_path, monkeypatch, run_event_loop, hello_size
):
    """K620: an overloaded server may answer the upgrade only after the member has left."""
    sessions, expected_frames = [], [bytes(hello_size), bytes(13_000)]
    monkeypatch.setattr(gateway, "compute_max_device_frame_bytes", lambda _: 13_000)

    def open_session(_gateway, connection):
        sessions.append(RecordingSession(connection))
        return sessions[-1]

    async def run_deployment():
        deployment = Deployment(tmp_path, 1)
        try:
            await deployment.start_server(0)
            device = pipeline_deposit_and_reset(deployment.manifest.servers[0], *expected_frames)
            task = asyncio.create_task(asyncio.to_thread(run_event_loop, device))
            await asyncio.sleep(0.05)
            time.sleep(0.3)  # This stalls the server's event loop.
            await task
            await wait_until(lambda: sessions and len(sessions[0].frames) == 2)
            assert sessions[0].frames == expected_frames
        finally:
            await deployment.close()

    monkeypatch.setattr(Gateway, "open_session", open_session)
    run_event_loop(run_deployment())


@pytest.mark.parametrize("run_event_loop", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_write_after_a_reset_discards_no_unread_frame(tmp_path, monkeypatch, run_event_loop):
    sessions = []

    def open_session(_gateway, connection):
        sessions.append(RecordingSession(connection))
        return sessions[-1]

    async def run_deployment():
        deployment = Deployment(tmp_path, 1)
        try:
            await write_before_reading(deployment, sessions)
        finally:
            await deployment.close()

    monkeypatch.setattr(Gateway, "open_session", open_session)
    run_event_loop(run_deployment())
