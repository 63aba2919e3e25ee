"""Entry point of a TLS worker. Its stdin carries messages, and its stdout descriptors.

It runs the same TLS and WebSocket code as the server, with sessions that forward each event. It
reads the TLS keys and no other, and makes no decision about a cast. It verifies the first Hello of
a connection under the roll's key. That spares the server that check if its ledger has the same key.
"""

import asyncio
import logging
import os
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

import uvloop

from ruvera.election.roll import Roll
from ruvera.errors import InputError, VerificationError
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import Hello, JoinHeader, decode_device_frame
from ruvera.protocol.join import verify_join_signature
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
from ruvera.server.sockets import MAX_HANDSHAKES_PER_ITERATION, AcceptDecision, TlsListener
from ruvera.server.tls import BrowserCertificate, CertificateFiles, create_public_context
from ruvera.server.tls_worker_messages import (
    Connected,
    Disconnected,
    HeaderVerified,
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
        self.is_seated = self._has_hello = False
        self._link, self._connection_id, self._connection = link, connection_id, connection

    def handle_frame(self, data: bytes) -> None:
        """Forward one message of the device, unless the session has ended."""
        if self._connection_id not in self._link.sessions:
            return
        with suppress(VerificationError):  # The server's session repeats the check, and refuses.
            # Only the server limits a device's frames, so each connection gets one verification.
            if not self._has_hello and isinstance(frame := decode_device_frame(data), Hello):
                self._has_hello = True
                self._link.send_message(self._link.verify_header(frame.join.header))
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

    def __init__(
        self,
        connection: socket.socket,
        certificate: BrowserCertificate | None,
        verify_header: Callable[[JoinHeader], HeaderVerified],
    ) -> None:
        self.verify_header = verify_header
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

    # The others stay in the channel, where the server sees the backlog.
    _max_accept_count = MAX_HANDSHAKES_PER_ITERATION

    def _set_socket_options(self) -> None:
        pass

    def _accept_socket(self) -> socket.socket:
        return receive_socket(self._socket)


def admit_connection(max_descriptor: int, tcp_socket: socket.socket) -> AcceptDecision:
    """Refuse `tcp_socket` if this process has as many connections as the server would allow."""
    return AcceptDecision.START if tcp_socket.fileno() < max_descriptor else AcceptDecision.REFUSE


def verify_roll_signature(manifest_digest: bytes, roll: Roll, header: JoinHeader) -> HeaderVerified:
    """Verify that the voter's key in `roll` signed `header`, or raise VerificationError."""
    voter_key = roll.get_public_key(header.voter_index)
    join_id = compute_join_id(manifest_digest, header)
    verify_join_signature(header, join_id, voter_key)
    return HeaderVerified(header, voter_key, join_id)


async def serve_connections(connection: socket.socket, settings: TlsWorkerSettings) -> None:
    """Serve the server's connections, and report the resource use, until the process exits."""
    asyncio.get_running_loop().set_exception_handler(log_loop_exception)
    certificate = None
    try:
        roll = Roll.open(Path(os.fsdecode(settings.election_directory)))
        if settings.browser_files is not None:
            files = CertificateFiles(*(Path(os.fsdecode(path)) for path in settings.browser_files))
            certificate = BrowserCertificate(files, settings.manifest_host)
    except (InputError, OSError) as error:
        logger.error("the server continues without this TLS worker: %s", error)
        return
    context = create_public_context(Path(os.fsdecode(settings.key_directory)), certificate)
    verify_header = partial(verify_roll_signature, settings.manifest_digest, roll)
    link = ServerLink(connection, certificate, verify_header)
    channel = socket.socket(fileno=sys.stdout.fileno())
    endpoint = DeviceEndpoint(
        link.open_session,
        settings.max_frame_bytes,
        settings.max_join_bytes,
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
