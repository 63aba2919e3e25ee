"""A data directory: its lock, its SQLite file, its log and their error messages."""

import fcntl
import logging
import os
import sqlite3
import zlib
from collections.abc import Iterable
from contextlib import ExitStack, closing
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from time import monotonic

from ruvera.election.files import create_directory
from ruvera.errors import InputError, RuveraError
from ruvera.runtime import DeleteRange, EraseRange, Operation, Put, SnapshotWriter, Table
from ruvera.server.log_file import CorruptLogError, LogFile
from ruvera.server.log_storage import LogStorage
from ruvera.server.snapshot_file import read_snapshot_file, write_snapshot_file
from ruvera.server.synced_file import DiskFile

logger = logging.getLogger(__name__)

FORMAT_VERSION = 2
DATABASE_FILE_NAME = "tally.sqlite"
LOG_FILE_NAME = "tally.log"
LOCK_FILE_NAME = "lock"
# A compaction stages up to this many bytes on the event loop.
LOG_FILE_BYTES = 2**20
# A WAL checkpoint takes three more fsyncs, which the ledger takes for a stall on a slow disk. After
# a slow commit, the WAL therefore grows to 256 MiB instead of 4 MB.
SLOW_COMMIT_S = 0.75
WAL_PAGE_LIMIT = 1000
SLOW_DISK_WAL_PAGE_LIMIT = 65_536
_PAGE_BYTES = 4096
_CORRUPTION_REMEDY = (
    "move it away and restart the server without `ruvera init`, so that it catches up from the "
    "other servers"
)

_get_statement_key = attrgetter("__class__", "table")


class StorageError(RuveraError):
    """The data directory is full, corrupt or unreadable."""


class Database:
    """Synchronous access to one data directory, locked against other processes.

    One connection performs all writes and WAL checkpoints. A second, query-only connection sees
    only committed data, and can read while `commit` runs on another thread.
    """

    format_version = FORMAT_VERSION

    def __init__(self, data_directory: Path, manifest_digest: bytes) -> None:
        self._directory = data_directory
        self._errors = _ErrorTranslator(data_directory)
        self._wal_path = data_directory / f"{DATABASE_FILE_NAME}-wal"
        self._change_count, self._wal_page_limit = 0, WAL_PAGE_LIMIT
        self._has_erased_values_in_wal = self._may_spill = False
        create_directory(data_directory, mode=0o700)
        with ExitStack() as resources, self._errors:
            self._acquire_lock(resources)
            self._writer = self._connect(resources)
            self._check_format(manifest_digest)
            self._reader = self._connect(resources)
            self._reader.text_factory = bytes  # A flipped bit can turn a BLOB into TEXT.
            self._reader.execute("PRAGMA query_only = ON")
            self._open_log(resources)
            self._resources = resources.pop_all()

    def close(self) -> None:
        """Close both connections, discard an uncommitted transaction and release the lock."""
        self._resources.close()

    def get(self, table: Table, key: bytes) -> bytes | None:
        """Return the committed value of `key`, or None."""
        rows = self._select_rows(table, "key = ?", (key,))
        return rows[0][1] if rows else None

    def scan(self, table: Table, first_key: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return up to `limit` committed (key, value) pairs from `first_key` on, in key order."""
        return self._select_rows(table, "key >= ? ORDER BY key LIMIT ?", (first_key, limit))

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        """Return up to `limit` records of the log from `first_index` on."""
        with self._errors:
            return self._log.read_records(first_index, limit)

    def get_log_value(self, key: bytes) -> bytes | None:
        """Return the log value of `key`, or None."""
        return self._log.get_value(key)

    def read_snapshot(self) -> bytes:
        """Return the unverified snapshot, or no bytes."""
        return read_snapshot_file(self._directory)

    def write_snapshot(self, writer: SnapshotWriter) -> None:
        """Replace the snapshot. This is independent of transactions, and of their thread."""
        write_snapshot_file(self._directory, writer)

    def stage(self, operations: Iterable[Operation]) -> None:
        """Begin a transaction and apply `operations` in memory."""
        with self._errors:
            if rows := self._log.stage(operations):
                self._stage_rows(rows)

    def commit(self) -> None:
        """Write and fsync the staged transaction. Any one thread may call this."""
        with self._errors:
            started_s = monotonic()
            self._writer.commit()
            has_changed_rows = self._writer.total_changes != self._change_count
            self._change_count = self._writer.total_changes
            # A transaction without changes takes no fsync.
            if self._log.commit() or has_changed_rows:
                is_slow = monotonic() - started_s > SLOW_COMMIT_S
                wal_limit_bytes = self._wal_page_limit * _PAGE_BYTES
                if has_changed_rows and self._wal_path.stat().st_size > wal_limit_bytes:
                    self._writer.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
                self._wal_page_limit = SLOW_DISK_WAL_PAGE_LIMIT if is_slow else WAL_PAGE_LIMIT
            if self._has_erased_values_in_wal:
                # Any other checkpoint leaves old frames in the file. A reader can block this one.
                [(is_busy, _, _)] = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
                self._has_erased_values_in_wal = bool(is_busy)

    def _stage_rows(self, rows: list[Put | DeleteRange]) -> None:
        # An erasure overwrites every page of its range, which may exceed the memory.
        if (has_erasure := EraseRange in map(type, rows)) != self._may_spill:
            self._may_spill = has_erasure
            self._writer.execute(f"PRAGMA cache_spill = {'ON' if has_erasure else 'OFF'}")
        self._has_erased_values_in_wal |= has_erasure
        self._writer.execute("BEGIN IMMEDIATE")
        for (kind, table), items in groupby(rows, _get_statement_key):
            if kind is Put:
                statement = f"REPLACE INTO {table.value} VALUES (?, ?, ?)"
            else:
                statement = f"DELETE FROM {table.value} WHERE key BETWEEN ? AND ?"
            self._writer.executemany(statement, map(_list_parameters, items))

    def _open_log(self, resources: ExitStack) -> None:
        file = resources.enter_context(closing(DiskFile(self._directory / LOG_FILE_NAME)))
        self._log = LogStorage(LogFile(file, LOG_FILE_BYTES), self.scan, os.urandom)
        self.stage([])
        self.commit()

    def _acquire_lock(self, resources: ExitStack) -> None:
        lock_file = resources.enter_context((self._directory / LOCK_FILE_NAME).open("ab"))
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                f"data directory {self._directory} is in use by another process"
            ) from None

    def _connect(self, resources: ExitStack) -> sqlite3.Connection:
        connection = sqlite3.connect(
            self._directory / DATABASE_FILE_NAME, isolation_level=None, check_same_thread=False
        )
        return resources.enter_context(closing(connection))

    def _check_format(self, manifest_digest: bytes) -> None:
        (version,) = self._writer.execute("PRAGMA user_version").fetchone()
        if version not in (0, self.format_version):
            raise InputError(
                f"data directory {self._directory} has format version {version}; "
                f"this election needs version {self.format_version}. Another release wrote it, "
                "or it is corrupt"
            )
        # Without cache_spill, `stage` writes nothing but an erasure, so it runs on the event loop.
        # An automatic checkpoint hides its errors, so `commit` runs them. Each restart of the WAL
        # truncates it to journal_size_limit, so the file exceeds that only if its content does.
        # With secure_delete, the erased shares of deposits do not remain in free pages.
        self._writer.executescript(
            "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA cache_spill = OFF;"
            "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0; PRAGMA secure_delete = ON;"
            f"PRAGMA journal_size_limit = {WAL_PAGE_LIMIT * _PAGE_BYTES};"
        )
        if version == 0:
            self._create_schema(manifest_digest)
        stored_digests = self._writer.execute("SELECT manifest_digest FROM election").fetchall()
        if stored_digests != [(manifest_digest,)]:
            raise InputError(
                f"data directory {self._directory} belongs to another election: "
                f"it was not created for the manifest with digest {manifest_digest.hex()}. If it "
                f"was, it is corrupt; {_CORRUPTION_REMEDY}"
            )

    def _create_schema(self, manifest_digest: bytes) -> None:
        self._writer.execute("BEGIN IMMEDIATE")
        for table in Table:
            self._create_table(table)
        self._writer.execute("CREATE TABLE election (manifest_digest BLOB NOT NULL)")
        self._writer.execute("INSERT INTO election VALUES (?)", (manifest_digest,))
        self._writer.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        self._writer.commit()

    def _create_table(self, table: Table) -> None:
        # Rowid tables append large values in arrival order; only the key index is random access.
        self._writer.execute(
            f"CREATE TABLE IF NOT EXISTS {table.value} "
            "(key BLOB PRIMARY KEY NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL)"
        )

    def _select_rows(
        self, table: Table, condition: str, parameters: tuple[bytes | int, ...]
    ) -> list[tuple[bytes, bytes]]:
        with self._errors:
            rows = self._reader.execute(
                f"SELECT key, value, checksum FROM {table.value} WHERE {condition}", parameters
            ).fetchall()
        valid_rows = []
        for key, value, checksum in rows:
            has_blobs = isinstance(key, bytes) and isinstance(value, bytes)
            if has_blobs and _compute_checksum(key, value) == checksum:
                valid_rows.append((key, value))
            elif table is Table.CACHE:
                logger.warning("a cached row fails its checksum and counts as missing")
            elif table is Table.EVIDENCE:
                logger.warning("a copy of evidence fails its checksum and counts as missing")
            else:
                raise self._errors.build_corruption_error(
                    f"checksum mismatch in table {table.value}"
                )
        return valid_rows


class _ErrorTranslator:
    """A reusable context that raises StorageError for the failures of `directory`.

    Each round enters it twice, and a generator's context would take eight more calls.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def __enter__(self) -> None:
        pass

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if error is None or isinstance(error, sqlite3.ProgrammingError):
            return
        if isinstance(error, UnicodeDecodeError):  # SQLite's message quotes the damaged schema.
            raise self.build_corruption_error("its schema is not valid UTF-8") from error
        error_name = getattr(error, "sqlite_errorname", "")
        is_corrupt = error_name.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))
        # Every statement is constant, so a generic error means that the schema has changed.
        if is_corrupt or error_name == "SQLITE_ERROR" or isinstance(error, CorruptLogError):
            raise self.build_corruption_error(str(error)) from error
        if isinstance(error, sqlite3.DatabaseError | OSError):
            message = (
                f"cannot use data directory {self._directory}: {error}; "
                "check the disk's free space, health and permissions, then restart the server"
            )
            if error_name == "SQLITE_READONLY":  # One bit of the file's header has this effect too.
                message += f". If it is writable, it is corrupt; {_CORRUPTION_REMEDY}"
            raise StorageError(message) from error

    def build_corruption_error(self, cause: str) -> StorageError:
        """Return the error that tells the operator how to replace the data directory."""
        return StorageError(
            f"data directory {self._directory} is corrupt ({cause}); {_CORRUPTION_REMEDY}"
        )


def _list_parameters(operation: Put | DeleteRange) -> tuple[object, ...]:
    # sqlite3 looks for an adapter for each `bytes` parameter, but not for a `bytearray`.
    if isinstance(operation, Put):
        key, value = operation.key, operation.value
        return bytearray(key), _compute_checksum(key, value), bytearray(value)
    return operation.first_key, operation.last_key


def _compute_checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key))
