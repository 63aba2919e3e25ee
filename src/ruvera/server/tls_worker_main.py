"""Entry point of a TLS worker. Its stdin carries messages, and its stdout descriptors.

It runs the same TLS and WebSocket code as the server, with sessions that forward each event. It
reads the TLS keys and no other, and makes no decision about a cast.
"""

import asyncio
import logging
import os
import socket
import sys
import time
from functools import partial
from itertools import count
from pathlib import Path

import uvloop

from ruvera.errors import InputError
from ruvera.server.device_socket import DeviceConnection, DeviceEndpoint
from ruvera.server.fatal import call_or_abort
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.server.http_relay import HttpRelay
from ruvera.server.huge_pages import start_heap_collapsing
from ruvera.server.logs import configure_logging, log_loop_exception
from ruvera.server.memory_usage import read_peak_rss_bytes
from ruvera.server.request_router import (
    MAX_HANDSHAKE_COUNT,
    MAX_READER_COUNT,
    create_router_factory,
)
from ruvera.server.responses import build_common_headers
from ruvera.server.sockets import AcceptDecision, TlsListener
from ruvera.server.tls import BrowserCertificate, CertificateFiles, create_public_context
from ruvera.server.tls_worker_messages import (
    Connected,
    Disconnected,
    Output,
    Received,
    TlsWorkerSettings,
    Usage,
    WorkerMessage,
    decode_server_messages,
    decode_settings,
    encode_frame,
    receive_socket,
)
from ruvera.server.worker_frames import FrameSplitter
from ruvera.server.worker_setup import connect_to_server, read_frame
from ruvera.server.worker_supervisor import CHECK_INTERVAL_S

logger = logging.getLogger("ruvera.server.tls_worker_main")

_READ_BYTES = 64 * 2**10


class RemoteSession:
    """Forwards the events of `connection` to its session in the server."""

    def __init__(
        self, link: "ServerLink", connection_id: int, connection: DeviceConnection
    ) -> None:
        self.is_seated = False
        self._link, self._connection_id, self._connection = link, connection_id, connection

    def handle_frame(self, data: bytes) -> None:
        """Forward one message of the device, unless the session has ended."""
        if self._connection_id in self._link.sessions:
            self._link.send_message(Received(self._connection_id, data))

    def handle_disconnect(self) -> None:
        """End the session. Later calls do nothing."""
        if self._link.sessions.pop(self._connection_id, None) is not None:
            self._link.send_message(Disconnected(self._connection_id))

    def apply_output(self, output: Output) -> None:
        """Perform the calls that the server's session has made."""
        self.is_seated = output.is_seated
        for frame in output.frames:
            self._connection.send(frame)
        self._connection.flush()
        if output.is_closed:
            self._connection.close()


class ServerLink:
    """The messages to and from the server.

    Writes block, so a server that lags stops this process from reading from devices. The server's
    writes never block, so there is no deadlock.
    """

    def __init__(self, connection: socket.socket, certificate: BrowserCertificate | None) -> None:
        self.sessions: dict[int, RemoteSession] = {}
        self._connection, self._certificate = connection, certificate
        self._loop = asyncio.get_running_loop()
        self._connection_ids = count()
        self._messages: list[WorkerMessage] = []
        self._splitter = FrameSplitter()
        self._loop.add_reader(connection.fileno(), call_or_abort, self._read_messages)
        connection.setblocking(True)  # libuv has cleared this.

    def open_session(self, connection: DeviceConnection) -> RemoteSession:
        """Open a session for `connection` in the server."""
        connection_id = next(self._connection_ids)
        session = self.sessions[connection_id] = RemoteSession(self, connection_id, connection)
        self.send_message(Connected(connection_id))
        return session

    def send_message(self, message: WorkerMessage) -> None:
        """Send `message` with the others of this loop iteration."""
        if not self._messages:
            self._loop.call_soon(self._write_messages)
        self._messages.append(message)

    def _write_messages(self) -> None:
        messages, self._messages = self._messages, []
        try:
            self._connection.sendall(encode_frame(messages))
        except OSError:
            os._exit(0)  # The server has exited.

    def _read_messages(self) -> None:
        try:
            data = self._connection.recv(_READ_BYTES)
        except OSError:
            data = b""
        if not data:
            os._exit(0)
        for payload in self._splitter.split_frames(data):
            for message in decode_server_messages(payload):
                if not isinstance(message, Output):
                    self._reload_certificate()
                elif session := self.sessions.get(message.connection_id):
                    session.apply_output(message)

    def _reload_certificate(self) -> None:
        try:
            if self._certificate is not None:
                self._certificate.load_files()
        except InputError as error:
            logger.error("a worker keeps the previous browser certificate: %s", error)


class ChannelListener(TlsListener):
    """Receives its connections from the server, which has set their options and admitted them."""

    def _set_socket_options(self) -> None:
        pass

    def _accept_socket(self) -> socket.socket:
        return receive_socket(self._socket)


def admit_connection(max_descriptor: int, tcp_socket: socket.socket) -> AcceptDecision:
    """Refuse `tcp_socket` if this process has as many connections as the server would allow."""
    return AcceptDecision.START if tcp_socket.fileno() < max_descriptor else AcceptDecision.REFUSE


async def serve_connections(connection: socket.socket, settings: TlsWorkerSettings) -> None:
    """Serve the server's connections, and report the resource use, until the process exits."""
    asyncio.get_running_loop().set_exception_handler(log_loop_exception)
    certificate = None
    if settings.browser_files is not None:
        files = CertificateFiles(*(Path(os.fsdecode(path)) for path in settings.browser_files))
        try:
            certificate = BrowserCertificate(files, settings.manifest_host)
        except InputError as error:
            logger.error("the server continues without this TLS worker: %s", error)
            return
    context = create_public_context(Path(os.fsdecode(settings.key_directory)), certificate)
    link, channel = ServerLink(connection, certificate), socket.socket(fileno=sys.stdout.fileno())
    endpoint = DeviceEndpoint(
        link.open_session,
        settings.max_frame_bytes,
        settings.max_join_bytes,
        build_common_headers(settings.manifest_digest),
        is_remote=True,
    )
    ChannelListener(
        channel,
        context,
        create_router_factory(endpoint, HttpRelay(channel, MAX_READER_COUNT).create_protocol),
        partial(admit_connection, settings.max_descriptor),
        MAX_HANDSHAKE_COUNT,
    )
    reduce_collection_pauses()
    start_heap_collapsing()
    while True:
        link.send_message(Usage(time.process_time(), read_peak_rss_bytes()))
        await asyncio.sleep(CHECK_INTERVAL_S)


def main() -> None:
    """Run until the server exits."""
    connection = connect_to_server()
    settings = decode_settings(read_frame(connection))
    configure_logging(settings.server_name, settings.log_level)
    call_or_abort(uvloop.run, serve_connections(connection, settings))


if __name__ == "__main__":
    main()
