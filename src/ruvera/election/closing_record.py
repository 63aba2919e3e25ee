"""One server's last vote, and what it has signed and decrypted at close, kept in its key directory.

A data directory may be lost or restored from a backup, so these promises are stored with the keys.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from enum import StrEnum
from pathlib import Path
from typing import Protocol

import msgspec
from msgspec.structs import replace

from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.files import (
    decode_versioned_json,
    encode_json_document,
    lock_path,
    read_bounded_file,
    replace_file,
)
from ruvera.errors import InputError
from ruvera.serialization import Bytes32, Index, Term

KEY_DIRECTORY_RECORD_VERSION = 4
DAMAGED_RECORD_REMEDY = (
    "If the file is damaged, restore it from the latest backup; do not delete it, since it records "
    "what this server has signed"
)
_FILE_PREFIX = "election-"
_MAX_SEGMENT_FILE_BYTES = 8 * 2**20


class KeyDirectoryRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each method returns the record to store before the action, or None if it is forbidden.

    `root` is the only closing root that the server signs. `certificate` commits a ledger in which
    that root is final, and the server signs no log without it. It never votes in a term up to
    `voted_term` again, so no recovery reuses a term. A data directory whose first `committed_size`
    entries lack `committed_root` has been rolled back; `commit_proof` shows that commit to peers.
    """

    version: int = KEY_DIRECTORY_RECORD_VERSION
    root: Bytes32 | None = None
    certificate: Checkpoint | None = None
    decrypted_root: Bytes32 | None = None
    voted_term: Term = 0
    committed_size: Index = 0
    committed_root: Bytes32 = EMPTY_ROOT
    commit_proof: bytes = b""

    def record_commit(self, checkpoint: Checkpoint, proof: bytes) -> "KeyDirectoryRecord":
        """Store `checkpoint`'s prefix, and its term, in which this server may have cast no vote."""
        return replace(
            self,
            voted_term=max(self.voted_term, checkpoint.term),
            committed_size=checkpoint.size,
            committed_root=checkpoint.root,
            commit_proof=proof,
        )

    def cast_vote(self, term: int) -> "KeyDirectoryRecord | None":
        """Vote in `term`, unless any process of this server has voted in it or in a later one."""
        return replace(self, voted_term=term) if term > self.voted_term else None

    def sign_root(self, root: bytes, certificate: Checkpoint) -> "KeyDirectoryRecord | None":
        """Sign `root`, and never another one. The first `certificate` is kept."""
        if not {self.root, self.decrypted_root} <= {None, root}:
            return None
        return replace(self, root=root, certificate=self.certificate or certificate)

    def decrypt_root(self, root: bytes) -> "KeyDirectoryRecord | None":
        """Release the decryption share of `root`, and never of another one."""
        return replace(self, decrypted_root=root) if self.decrypted_root in (None, root) else None


RecordUpdate = Callable[[KeyDirectoryRecord], KeyDirectoryRecord | None]


class SegmentKind(StrEnum):
    """The parts of the ledger that a key directory keeps. The values name their files."""

    OPENING = "opening"
    CLOSE = "close"
    RESULT = "result"  # The commits after the close.


class SegmentSource(Protocol):
    """The stored ledger segments of one server and one election."""

    def read_segment(self, kind: SegmentKind) -> bytes | None:
        """Return the segment of `kind`, or None."""


class KeyDirectoryStore(SegmentSource, Protocol):
    """The durable KeyDirectoryRecord of one server and one election."""

    def write_segment_later(self, kind: SegmentKind, data: bytes) -> None:
        """Replace the segment of `kind`, without blocking the caller. A failure is only logged."""

    def read_record(self) -> KeyDirectoryRecord:
        """Return the stored record."""

    def update_record(self, update: RecordUpdate) -> bool:
        """Durably replace the record with the result of `update`, or return False if it is None."""

    def update_record_later(self, update: RecordUpdate, on_done: Callable[[bool], None]) -> None:
        """Pass the result of `update_record` to `on_done`, without blocking the caller.

        Updates apply in call order, possibly on another thread, so `update` must be pure.
        """


class FileKeyDirectoryStore:
    """A KeyDirectoryRecord's file in a key directory, which also marks the keys as used."""

    def __init__(self, key_directory: Path, manifest_digest: bytes) -> None:
        self._path = key_directory / f"{_FILE_PREFIX}{manifest_digest.hex()}.json"

    def register_election(self) -> None:
        """Create or rewrite the file, so that an unwritable directory is noticed before close."""
        with self._lock_for_writing():
            replace_file(self._path, encode_json_document(self.read_record()))

    def read_record(self) -> KeyDirectoryRecord:
        """Implement KeyDirectoryStore."""
        if not self._path.exists():
            return KeyDirectoryRecord()
        data = read_bounded_file(self._path, "closing record")
        try:
            return decode_versioned_json(
                data, KeyDirectoryRecord, KEY_DIRECTORY_RECORD_VERSION, str(self._path)
            )
        except InputError as error:
            raise InputError(f"{error}. {DAMAGED_RECORD_REMEDY}") from error

    def update_record(self, update: RecordUpdate) -> bool:
        """Implement KeyDirectoryStore, also for several processes that share the directory."""
        return self.apply_updates([update])[0]

    def apply_updates(self, updates: Iterable[RecordUpdate]) -> list[bool]:
        """Return the result of `update_record` for each of `updates`, after one write."""
        results = []
        with self._lock_for_writing():
            record = self.read_record()
            for update in updates:
                new_record = update(record)
                results.append(new_record is not None)
                record = new_record or record
            if any(results):
                replace_file(self._path, encode_json_document(record))
        return results

    def read_segment(self, kind: SegmentKind) -> bytes | None:
        """Implement SegmentSource."""
        path = self._path.with_suffix(f".{kind}")
        return (
            read_bounded_file(path, "ledger segment", _MAX_SEGMENT_FILE_BYTES)
            if path.exists()
            else None
        )

    def write_segment(self, kind: SegmentKind, data: bytes) -> None:
        """Durably replace the segment of `kind`."""
        with self._lock_for_writing():
            replace_file(self._path.with_suffix(f".{kind}"), data)

    @contextmanager
    def _lock_for_writing(self) -> Iterator[None]:
        try:
            with lock_path(self._path.parent):
                yield
        except OSError as error:
            raise InputError(
                f"cannot write {self._path}: {error.strerror}; the server needs write access to "
                "its key directory, where it records its votes and what it signs at close"
            ) from error


def list_registered_elections(key_directory: Path) -> set[str]:
    """Return the fingerprints of the elections that have used `key_directory`."""
    paths = key_directory.glob(f"{_FILE_PREFIX}{'[0-9a-f]' * 64}.json")
    return {path.stem.removeprefix(_FILE_PREFIX) for path in paths}
