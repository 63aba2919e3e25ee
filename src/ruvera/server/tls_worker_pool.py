"""Passes devices' connections to TLS workers, and connects their messages to the gateway.

The server accepts and admits each connection, and keeps its session. A worker runs the handshake
and the WebSocket. If a worker fails, its devices connect again as after the loss of a gateway.
See journal/decisions/tls-workers.md.
"""

import asyncio
import socket
import subprocess
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from ruvera.node.gateway.session import Connection
from ruvera.protocol.frames import JoinHeader
from ruvera.server.device_socket import DeviceSession
from ruvera.server.tls_worker_messages import (
    Connected,
    Disconnected,
    HeaderVerified,
    Output,
    Received,
    ReloadCertificate,
    ServerMessage,
    TlsWorkerSettings,
    decode_worker_messages,
    encode_frame,
    receive_socket,
    send_socket,
)
from ruvera.server.worker_supervisor import Worker, WorkerSupervisor, start_module

OpenSession = Callable[[Connection], DeviceSession]
# Takes a header, the key that has signed it, and its join ID.
AddVerifiedHeader = Callable[[JoinHeader, bytes, bytes], None]

WORKER_MODULE = "ruvera.server.tls_worker_main"
# A connection costs a worker about as much as its ballot costs the main process.
MAX_TLS_WORKER_COUNT = 3
# Holds about 40 connections. The server itself handles those for which no worker has space.
SOCKET_QUEUE_BYTES = 16 * 2**10


def compute_tls_worker_count(job_worker_count: int) -> int:
    """Return the number of TLS workers of a server that has `job_worker_count` job workers."""
    return min((job_worker_count + 1) // 2, MAX_TLS_WORKER_COUNT)


class _RemoteConnection:
    """A device connection in `worker`, as its session sees it."""

    def __init__(self, worker: "_TlsWorker", connection_id: int, open_session: OpenSession) -> None:
        self.is_closed = False
        self._worker, self._connection_id = worker, connection_id
        self.session = open_session(self)

    def send(self, frame: bytes) -> None:
        self._worker.get_output(self._connection_id).frames.append(frame)

    def close(self) -> None:
        self.is_closed = self._worker.get_output(self._connection_id).is_closed = True

    def end_session(self) -> None:
        self.session.handle_disconnect()
        del self.session  # It refers back to this connection.


class _TlsWorker(Worker):
    is_report_due = True

    def __init__(
        self,
        open_session: OpenSession,
        create_reader_protocol: Callable[[], asyncio.Protocol],
        add_verified_header: AddVerifiedHeader,
    ) -> None:
        super().__init__()
        self._add_verified_header = add_verified_header
        self._open_session = open_session
        self._create_reader_protocol = create_reader_protocol
        self._loop = asyncio.get_running_loop()
        self._channel: socket.socket | None = None
        self._connections: dict[int, _RemoteConnection] = {}
        self._outputs: dict[int, Output] = {}
        self._reader_tasks: set[asyncio.Task[None]] = set()

    def start_process(self, stdin: socket.socket) -> subprocess.Popen[bytes]:
        self._channel, worker_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with worker_channel:
            self._channel.setblocking(False)
            self._channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_QUEUE_BYTES)
            self._loop.add_reader(self._channel.fileno(), self._accept_reader, self._channel)
            return start_module(WORKER_MODULE, stdin, stdout=worker_channel.fileno())

    def delegate_connection(self, tcp_socket: socket.socket) -> bool:
        return (
            self.is_ready and self._channel is not None and send_socket(self._channel, tcp_socket)
        )

    def get_output(self, connection_id: int) -> Output:
        """Return the Output that is sent for `connection_id` after this loop iteration."""
        if (output := self._outputs.get(connection_id)) is None:
            if not self._outputs:
                self._loop.call_soon(self._send_outputs)
            output = self._outputs[connection_id] = Output(connection_id, [])
        return output

    def handle_frame(self, payload: bytes) -> None:
        for message in decode_worker_messages(payload):
            if isinstance(message, Received):
                if not (connection := self._connections[message.connection_id]).is_closed:
                    connection.session.handle_frame(message.data)
            elif isinstance(message, HeaderVerified):
                self._add_verified_header(message.header, message.voter_key, message.join_id)
            elif isinstance(message, Connected):
                self.get_output(message.connection_id)
                connection = _RemoteConnection(self, message.connection_id, self._open_session)
                self._connections[message.connection_id] = connection
            elif isinstance(message, Disconnected):
                self._connections.pop(message.connection_id).end_session()
            else:
                self.cpu_s, self.peak_rss_bytes = message.cpu_s, message.peak_rss_bytes

    def release_work(self, is_failure: bool) -> None:
        if self._channel is not None:
            self._loop.remove_reader(self._channel.fileno())
            self._channel.close()
        for task in self._reader_tasks:
            task.cancel()
        while self._connections:
            self._connections.popitem()[1].end_session()

    def _send_outputs(self) -> None:
        messages: list[ServerMessage] = []
        for connection_id, output in self._outputs.items():
            if (connection := self._connections.get(connection_id)) is not None:
                output.is_seated = connection.session.is_seated
                messages.append(output)
        self._outputs.clear()
        self.send_frame(encode_frame(messages))

    def _accept_reader(self, channel: socket.socket) -> None:
        with suppress(OSError):
            task = self._loop.create_task(self._connect_reader(receive_socket(channel)))
            self._reader_tasks.add(task)
            task.add_done_callback(self._reader_tasks.discard)

    async def _connect_reader(self, connection: socket.socket) -> None:
        with suppress(OSError):
            await self._loop.connect_accepted_socket(self._create_reader_protocol, connection)


class TlsWorkerPool(WorkerSupervisor[_TlsWorker]):
    """Has no process until `start_workers`."""

    def __init__(
        self, settings: TlsWorkerSettings, worker_count: int, add_verified_header: AddVerifiedHeader
    ) -> None:
        super().__init__()
        self._add_verified_header = add_verified_header
        self._settings, self._worker_count = settings, worker_count

    def start_workers(
        self, open_session: OpenSession, create_reader_protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        """Keep the workers running. An HTTP connection's plaintext gets a reader protocol."""
        create_worker = partial(
            _TlsWorker, open_session, create_reader_protocol, self._add_verified_header
        )
        self._supervise_workers(create_worker, encode_frame(self._settings), self._worker_count)

    def delegate_connection(self, tcp_socket: socket.socket) -> bool:
        """Move `tcp_socket` to the next worker that has space for it, or return False."""
        for index, worker in enumerate(self._workers):
            if worker.delegate_connection(tcp_socket):
                self._workers.append(self._workers.pop(index))
                return True
        return False

    def reload_certificate(self) -> None:
        """Make the workers read the browser certificate again, as a later one does at its start."""
        messages: list[ServerMessage] = [ReloadCertificate()]
        for worker in self._workers:
            worker.send_frame(encode_frame(messages))
