"""Raw WebSocket clients, and sessions that record what a public port delivers."""

import asyncio
import socket
import ssl
import sys
from contextlib import suppress
from types import SimpleNamespace

from ruvera.node.gateway.gateway import Gateway
from ruvera.server import process, sockets, tls_worker_pool, worker_supervisor
from ruvera.server.peer_transport import PeerTransport
from tests.server.support import wait_until
from tests.support.elections import HOST

UPGRADE_REQUEST = (
    b"GET /v1/vote HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\n"
    b"Connection: keep-alive, Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Extensions: permessage-deflate\r\nOrigin: https://page.test\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)


class RecordingSession:
    is_seated = False

    def __init__(self, connection):
        self.connection, self.frames, self.is_disconnected = connection, [], False

    def handle_frame(self, data):
        self.frames.append(data)

    def handle_disconnect(self):
        self.is_disconnected = True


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


def send_client_hello(deployment, alpn_protocols):
    """Return a connection that has sent a ClientHello, without running the event loop."""
    context, client_hello = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO()
    context.check_hostname = False
    context.set_alpn_protocols(alpn_protocols)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), client_hello).do_handshake()
    tcp_socket = socket.create_connection((HOST, deployment.manifest.servers[0].port))
    tcp_socket.sendall(client_hello.read())
    return tcp_socket


def count_received_packets(writer):
    """Return the field tcpi_data_segs_in of Linux's struct tcp_info."""
    data = writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 156)
    return int.from_bytes(data[152:], sys.byteorder)


async def start_with_tls_worker(deployment, monkeypatch):
    """Start a server with one TLS worker. `local_count` counts the server's own handshakes."""
    server = SimpleNamespace(sessions=[], process_ids=[], local_count=0)
    start_module, start_handshake = (
        tls_worker_pool.start_module,
        sockets.TlsListener._start_handshake,
    )

    def open_session(_gateway, connection):
        server.sessions.append(RecordingSession(connection))
        return server.sessions[-1]

    def record_process(*arguments, **options):
        child = start_module(*arguments, **options)
        server.process_ids.append(child.pid)
        return child

    def create_pool(settings, _worker_count, add_verified_header):
        server.pool = tls_worker_pool.TlsWorkerPool(settings, 1, add_verified_header)
        return server.pool

    def record_handshake(listener, tcp_socket):
        server.local_count += 1
        start_handshake(listener, tcp_socket)

    monkeypatch.setattr(Gateway, "open_session", open_session)
    monkeypatch.setattr(tls_worker_pool, "start_module", record_process)
    monkeypatch.setattr(process, "TlsWorkerPool", create_pool)
    monkeypatch.setattr(sockets.TlsListener, "_start_handshake", record_handshake)
    monkeypatch.setattr(worker_supervisor, "MIN_RESTART_DELAY_S", 0.01)
    deployment.tls_context.set_alpn_protocols(["http/1.1"])
    options = deployment.options[0]
    server.reload_certificate = await process.start_components(
        deployment._resources[0], options, process.load_configuration(options), PeerTransport
    )
    await wait_until(lambda: server.pool.ready_count)
    return server
