"""The messages between a server and its TLS workers. One frame has those of one loop iteration.

A second socket carries descriptors: accepted TCP connections to the worker, and the plaintext of
HTTP connections back.
"""

import socket

import msgspec

from ruvera.protocol.frames import JoinHeader
from ruvera.server.worker_frames import build_frame


class TlsWorkerSettings(msgspec.Struct, frozen=True):
    """The first frame to a worker. `browser_files` are the paths of a certificate and its key."""

    server_name: str
    log_level: str
    manifest_digest: bytes
    key_directory: bytes
    browser_files: tuple[bytes, bytes] | None
    manifest_host: str
    max_frame_bytes: int
    max_join_bytes: int
    max_descriptor: int
    election_directory: bytes


class _Message(msgspec.Struct, array_like=True, gc=False):
    pass


class Usage(_Message, tag=0):
    """The worker is alive, and has used these resources since its start."""

    cpu_s: float
    peak_rss_bytes: int


class Connected(_Message, tag=1):
    """A device has a WebSocket. The server answers with an Output, even one without frames."""

    connection_id: int


class Received(_Message, tag=2):
    """A device has sent the message `data`."""

    connection_id: int
    data: bytes


class Disconnected(_Message, tag=3):
    """The last message about a connection."""

    connection_id: int


class Output(_Message, tag=4):
    """A session's frames for its device, and its state after them."""

    connection_id: int
    frames: list[bytes]
    is_seated: bool = False
    is_closed: bool = False


class ReloadCertificate(_Message, tag=5):
    """The server has loaded new files of the browser certificate."""


class HeaderVerified(_Message, tag=6):
    """`voter_key` has signed `header`, which is in the next Received."""

    header: JoinHeader
    voter_key: bytes
    join_id: bytes


WorkerMessage = Usage | Connected | Received | Disconnected | HeaderVerified
ServerMessage = Output | ReloadCertificate

decode_settings = msgspec.msgpack.Decoder(TlsWorkerSettings).decode
decode_worker_messages = msgspec.msgpack.Decoder(list[WorkerMessage]).decode
decode_server_messages = msgspec.msgpack.Decoder(list[ServerMessage]).decode
_encode = msgspec.msgpack.Encoder().encode


def encode_frame(value: TlsWorkerSettings | list[WorkerMessage] | list[ServerMessage]) -> bytes:
    """Return the frame of `value`."""
    return build_frame(_encode(value))


def send_socket(channel: socket.socket, connection: socket.socket) -> bool:
    """Move `connection` to the process at the non-blocking `channel`, or return False."""
    try:
        socket.send_fds(channel, [b"\0"], [connection.fileno()])
    except OSError:
        return False
    connection.close()
    return True


def receive_socket(channel: socket.socket) -> socket.socket:
    """Return the next connection from the non-blocking `channel`, or raise as `accept` does."""
    _, descriptors, _, _ = socket.recv_fds(channel, 1, 1)
    if not descriptors:
        raise ConnectionAbortedError("the channel has closed, or no descriptor is free")
    return socket.socket(fileno=descriptors[0])
