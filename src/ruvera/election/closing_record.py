"""What one server has signed and decrypted while closing, kept in its key directory.

A data directory may be lost or restored from a backup, so these promises are stored with the keys.
"""

import fcntl
import os
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

import msgspec
from msgspec.structs import replace

from ruvera.election.files import (
    decode_versioned_json,
    encode_json_document,
    read_bounded_file,
    write_new_file,
)
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

CLOSING_RECORD_VERSION = 1
_FILE_PREFIX = "election-"


class ClosingRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each method returns the record to store before the action, or None if it is forbidden.

    The server has signed no closing root but `root` from `first_term` on, and nothing after
    `last_term`. `locked_term` is the latest term in which it signed the commit of `root`.
    """

    version: int = CLOSING_RECORD_VERSION
    root: Bytes32 | None = None
    first_term: int = 0
    last_term: int = -1
    locked_term: int | None = None
    decrypted_root: Bytes32 | None = None

    def prepare_root(
        self, root: bytes, term: int, certificate_term: int | None
    ) -> "ClosingRecord | None":
        """Prepare `root` in `term`. `certificate_term` is that of its prepare certificate."""
        if root == self.root:
            is_allowed = term >= self.first_term
            return replace(self, last_term=max(term, self.last_term)) if is_allowed else None
        is_locked = self.locked_term is not None and (
            certificate_term is None or certificate_term <= self.locked_term
        )
        if is_locked or term <= self.last_term:
            return None
        first_term = self.last_term + 1
        return replace(self, root=root, first_term=first_term, last_term=term, locked_term=None)

    def commit_root(self, root: bytes, certificate_term: int) -> "ClosingRecord | None":
        """Lock `root`, which has a prepare certificate of `certificate_term`."""
        record = self.prepare_root(root, certificate_term, certificate_term)
        if record is None:
            return None
        return replace(record, locked_term=max(certificate_term, record.locked_term or 0))

    def decrypt_root(self, root: bytes) -> "ClosingRecord | None":
        """Release the decryption share of `root`, and never of another one."""
        return replace(self, decrypted_root=root) if self.decrypted_root in (None, root) else None


RecordUpdate = Callable[[ClosingRecord], ClosingRecord | None]


class ClosingStore(Protocol):
    """The durable ClosingRecord of one server and one election."""

    def update_record(self, update: RecordUpdate) -> bool:
        """Durably replace the record with the result of `update`, or return False if it is None."""


class FileClosingStore:
    """A ClosingStore in a key directory. Its file also marks the keys as used by the election."""

    def __init__(self, key_directory: Path, manifest_digest: bytes) -> None:
        self._path = key_directory / f"{_FILE_PREFIX}{manifest_digest.hex()}.json"

    def register_election(self) -> None:
        """Create or rewrite the file, so that an unwritable directory is noticed before close."""
        try:
            self.update_record(lambda record: record)
        except OSError as error:
            raise InputError(
                f"cannot write {self._path}: {error.strerror}; the server needs write access to "
                "its key directory, where it records what it signs at close"
            ) from error

    def update_record(self, update: RecordUpdate) -> bool:
        """Implement ClosingStore, also for several processes that share the directory."""
        directory_descriptor = os.open(self._path.parent, os.O_RDONLY)
        try:
            fcntl.flock(directory_descriptor, fcntl.LOCK_EX)
            record = update(self._read_record())
            if record is not None:
                temporary_path = self._path.with_suffix(".tmp")
                temporary_path.unlink(missing_ok=True)
                write_new_file(temporary_path, encode_json_document(record))
                temporary_path.replace(self._path)
                os.fsync(directory_descriptor)
            return record is not None
        finally:
            os.close(directory_descriptor)

    def _read_record(self) -> ClosingRecord:
        if not self._path.exists():
            return ClosingRecord()
        data = read_bounded_file(self._path, "closing record")
        return decode_versioned_json(data, ClosingRecord, CLOSING_RECORD_VERSION, str(self._path))


def list_registered_elections(key_directory: Path) -> set[str]:
    """Return the fingerprints of the elections that have used `key_directory`."""
    paths = key_directory.glob(f"{_FILE_PREFIX}{'[0-9a-f]' * 64}.json")
    return {path.stem.removeprefix(_FILE_PREFIX) for path in paths}
