"""The client's WebSocket against a loopback server that fails or misbehaves."""

import asyncio
import gc
import socket
import ssl
import struct
from contextlib import AsyncExitStack, suppress
from itertools import product

import pytest
import uvloop
from aiohttp import web

from ruvera.client.transport import MAX_QUEUED_FRAME_COUNT, open_websocket
from ruvera.protocol.frames import MAX_SERVER_FRAME_BYTES
from ruvera.protocol.upgrade import HELLO_HEADER, decode_hello_header
from tests.support.elections import HOST, create_test_election
from tests.support.https import start_https_server

TIMEOUT_S = 60


@pytest.fixture(params=[asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def collect_frames(request, tmp_path, caplog):
    """Return a function that lists the frames from a request handler, up to the client's error."""

    async def receive_until_error(handle_request, frames_to_send):
        listener = socket.create_server((HOST, 0))
        election = create_test_election(1, 10, ports=[(listener.getsockname()[1], 0)])
        identity = election.identities[0]
        received_frames = []
        async with AsyncExitStack() as stack, asyncio.timeout(TIMEOUT_S):
            runner = await start_https_server(listener, identity, tmp_path, handle_request)
            stack.push_async_callback(runner.cleanup)
            connection = await open_websocket(election.manifest.servers[0])
            stack.push_async_callback(connection.close)
            try:
                while True:
                    if frames_to_send:
                        await connection.send(frames_to_send.pop(0))
                    received_frames.append(await connection.receive())
            except ConnectionError:
                return received_frames

    def run_client(handle_request, *frames):
        received_frames = request.param(receive_until_error(handle_request, [b"hello", *frames]))
        gc.collect()
        assert "never retrieved" not in caplog.text
        return received_frames

    return run_client


def create_sender(messages):
    async def send_messages(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        for message in messages:
            await websocket.send_bytes(message)
        return websocket

    return send_messages


def test_first_frame_is_a_header_and_the_next_is_a_message(collect_frames):
    async def echo_frames(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        await websocket.send_bytes(decode_hello_header(request.headers[HELLO_HEADER]))
        await websocket.send_bytes(await websocket.receive_bytes())
        return websocket

    assert collect_frames(echo_frames, b"deal") == [b"hello", b"deal"]


def test_closed_connection_is_freed_without_a_garbage_collection(collect_frames):
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        assert collect_frames(create_sender([b"receipt"])) == [b"receipt"]
        tls_objects = [item for item in gc.garbage if type(item) is ssl.SSLObject]
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert all(item.server_side for item in tls_objects)


def test_frames_before_the_close_are_delivered(collect_frames):
    messages = [bytes(MAX_SERVER_FRAME_BYTES), b"receipt"]
    assert collect_frames(create_sender(messages)) == messages


@pytest.mark.parametrize(
    "message", ["text", bytes(MAX_SERVER_FRAME_BYTES + 1)], ids=["text", "oversized"]
)
def test_invalid_message_ends_the_connection(collect_frames, message):
    async def send_messages(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        await websocket.send_bytes(b"first")
        # picows parses one frame ahead, so `message` waits until the client has read the first.
        await websocket.receive_bytes()
        await (websocket.send_str if isinstance(message, str) else websocket.send_bytes)(message)
        await websocket.send_bytes(b"last")
        return websocket

    assert collect_frames(send_messages, b"reply") == [b"first"]


def test_queue_of_unread_frames_is_bounded(collect_frames):
    assert MAX_QUEUED_FRAME_COUNT <= len(collect_frames(create_sender([b"x"] * 1000))) < 1000


def test_refused_upgrade_ends_the_connection(collect_frames):
    async def refuse_upgrade(_request):
        return web.Response(status=400)

    assert collect_frames(refuse_upgrade) == []


def test_disconnect_during_the_upgrade_ends_the_connection(collect_frames):
    async def abort_connection(request):
        request.transport.abort()
        return web.Response()

    assert collect_frames(abort_connection) == []


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_cancellation_during_a_reset_logs_no_exception(run_loop, caplog):
    """An overloaded server resets connections while hedging cancels them, in any order."""

    async def reset_and_cancel(listener, server, reset_iteration, cancel_iteration):
        task = asyncio.create_task(open_websocket(server))
        for iteration in range(12):
            await asyncio.sleep(0)
            if iteration >= reset_iteration:
                with suppress(BlockingIOError), listener.accept()[0] as accepted:
                    accepted.setsockopt(
                        socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                    )
            if iteration == cancel_iteration:
                task.cancel()
        with pytest.raises((OSError, asyncio.CancelledError)):
            await task

    with socket.create_server((HOST, 0)) as listener:
        listener.setblocking(False)
        election = create_test_election(1, 10, ports=[(listener.getsockname()[1], 0)])
        for iterations in product(range(8), repeat=2):
            run_loop(reset_and_cancel(listener, election.manifest.servers[0], *iterations))
    gc.collect()
    assert "never retrieved" not in caplog.text
