"""The file to which each round of the ledger is appended: its frames and its seals.

The file has a fixed size and is written in whole pages, so a sync changes no metadata, and a torn
write damages no earlier frame. Pages 0 and 1 each hold a seal, and the frames follow. Once the
database has the frames' content, a new generation begins at the first frame's offset.

A frame begins with its generation's random salt, so neither an earlier generation's frame nor a
payload can pass as one. After each sync, and before any acknowledgement, a seal records the end of
the durable frames. It becomes durable with the next sync at the latest. An invalid frame is a torn
tail only if no seal covers it and no frame follows it.
"""

import struct
import zlib
from typing import Protocol

from ruvera.errors import RuveraError

PAGE_BYTES = 4096
SALT_BYTES = 16
FIRST_FRAME_OFFSET = 2 * PAGE_BYTES

_SEAL = struct.Struct(">QQ")  # The generation, and the end offset of its durable frames.
_FRAME_HEADER = struct.Struct(f">{SALT_BYTES}sII")  # The salt, the offset and the body's length.
_CHECKSUM_BYTES = 4


class CorruptLogError(RuveraError):
    """The stored log lacks data that was durable."""


class SyncedFile(Protocol):
    """A file whose writes may be lost or torn until `sync` returns. A failure raises OSError."""

    def read(self) -> bytes:
        """Return the whole content."""

    def write(self, offset: int, data: bytes) -> None:
        """Write all of `data` at `offset`."""

    def sync(self) -> None:
        """Make every earlier write durable."""


class LogFile:
    """Appends frames to `file`, which has `size` bytes. One thread at a time may use it."""

    def __init__(self, file: SyncedFile, size: int) -> None:
        self._file = file
        self._size = size
        self._generation, self._salt = 0, b""
        self._end_offset = size  # No frame fits before `start_generation`.
        self._seal_index = 0

    def initialize(self) -> None:
        """Allocate every page, or raise CorruptLogError if a database has used this file."""
        data = self._file.read()
        if any((seal := _decode_seal(data, index)) and seal[0] for index in range(2)):
            raise CorruptLogError("the database is empty, but the log file is in use")
        self._file.write(0, (2 * _encode_seal(0, FIRST_FRAME_OFFSET)).ljust(self._size, b"\0"))
        self._file.sync()

    def recover_frames(self, generation: int, salt: bytes) -> list[bytes]:
        """Return the bodies of `generation`, without a torn tail, or raise CorruptLogError."""
        data = self._file.read()
        if len(data) != self._size:
            raise CorruptLogError(f"the log file has {len(data)} bytes instead of {self._size}")
        seals = [_decode_seal(data, index) for index in range(2)]
        if (seal := max(filter(None, seals), default=None)) is None:
            raise CorruptLogError("both seals of the log file fail their checksums")
        self._seal_index = 1 - seals.index(seal)
        bodies, offset = [], FIRST_FRAME_OFFSET
        while (body := _decode_frame(data, offset, salt)) is not None:
            bodies.append(body)
            offset += _compute_frame_size(body)
        if seal[0] > generation:
            raise CorruptLogError("the database is older than the log file")
        if seal > (generation, offset) or data.find(salt, offset + PAGE_BYTES) >= 0:
            raise CorruptLogError(f"the log file's frame at offset {offset} fails its checksum")
        self._file.sync()  # A killed process may have left a seal unsynced.
        return bodies

    def has_capacity(self, body: bytes) -> bool:
        """Return whether a frame with `body` fits into this generation."""
        return self._end_offset + _compute_frame_size(body) <= self._size

    def append_frame(self, body: bytes) -> None:
        """Store `body` durably, with one write and one sync."""
        frame = _append_checksum(_FRAME_HEADER.pack(self._salt, self._end_offset, len(body)) + body)
        self._file.write(self._end_offset, frame.ljust(_compute_frame_size(body), b"\0"))
        self._file.sync()
        self._end_offset += _compute_frame_size(body)
        # The other seal is now durable, so a torn write of this one leaves a valid seal.
        self._seal_index = 1 - self._seal_index
        self._write_seal()

    def start_generation(self, generation: int, salt: bytes) -> None:
        """Discard all frames. The database must durably hold their content and both arguments."""
        self._generation, self._salt, self._end_offset = generation, salt, FIRST_FRAME_OFFSET
        self._write_seal()

    def continue_generation(self, generation: int) -> None:
        """Keep all frames under `generation`, which the database must durably hold."""
        self._generation = generation
        self._write_seal()

    def _write_seal(self) -> None:
        seal = _encode_seal(self._generation, self._end_offset)
        self._file.write(self._seal_index * PAGE_BYTES, seal)


def _append_checksum(data: bytes) -> bytes:
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES)


def _read_checked(data: bytes, offset: int, length: int) -> bytes | None:
    content, end = data[offset : offset + length], offset + length
    checksum = zlib.crc32(content).to_bytes(_CHECKSUM_BYTES)
    return content if data[end : end + _CHECKSUM_BYTES] == checksum else None


def _encode_seal(generation: int, end_offset: int) -> bytes:
    return _append_checksum(_SEAL.pack(generation, end_offset)).ljust(PAGE_BYTES, b"\0")


def _decode_seal(data: bytes, index: int) -> tuple[int, int] | None:
    content = _read_checked(data, index * PAGE_BYTES, _SEAL.size)
    return None if content is None else _SEAL.unpack(content)


def _compute_frame_size(body: bytes) -> int:
    length = _FRAME_HEADER.size + len(body) + _CHECKSUM_BYTES
    return length + -length % PAGE_BYTES


def _decode_frame(data: bytes, offset: int, salt: bytes) -> bytes | None:
    if offset >= len(data):
        return None
    frame_salt, frame_offset, length = _FRAME_HEADER.unpack_from(data, offset)
    if (frame_salt, frame_offset) != (salt, offset):
        return None
    frame = _read_checked(data, offset, _FRAME_HEADER.size + length)
    return None if frame is None else frame[_FRAME_HEADER.size :]
