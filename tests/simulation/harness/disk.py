"""A simulated data directory, which runs the production code of the log."""

from __future__ import annotations

from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from random import Random

from ruvera.runtime import DeleteRange, Operation, Put, SnapshotWriter, Table
from ruvera.server.log_file import PAGE_BYTES, LogFile
from ruvera.server.log_storage import LogStorage

# Small, so that short runs compact often.
LOG_FILE_BYTES = 16 * PAGE_BYTES
SECTOR_BYTES = 512


def run_snapshot_writer(writer: SnapshotWriter) -> bytes:
    pieces = []
    writer(pieces.append)
    return b"".join(pieces)


class PowerLossError(Exception):
    """The power failed during a sync."""


class MemoryFile:
    """A SyncedFile. `data` is what a process reads, and `synced_data` what a power loss keeps."""

    def __init__(self, data: bytes = b"") -> None:
        self.data, self.synced_data = bytearray(data), bytes(data)
        self.unsynced_writes: list[tuple[int, bytes]] = []
        self.fails_next_sync = False

    def read(self) -> bytes:
        return bytes(self.data)

    def write(self, offset: int, data: bytes) -> None:
        self.data[offset : offset + len(data)] = data
        self.unsynced_writes.append((offset, data))

    def sync(self) -> None:
        if self.fails_next_sync:
            raise PowerLossError
        self.synced_data, self.unsynced_writes = bytes(self.data), []

    def lose_power(self, rng: Random) -> MemoryFile:
        """Return the file with a random part of each sector of the unsynced writes."""
        result = bytearray(self.synced_data)
        for offset, data in self.unsynced_writes:
            for start in range(0, len(data), SECTOR_BYTES):
                length = rng.choice([0, rng.randrange(SECTOR_BYTES), SECTOR_BYTES])
                result[offset + start : offset + start + length] = data[start : start + length]
        return MemoryFile(result)


class Disk:
    """The durable content of a data directory. Its own `write` is synchronous."""

    def __init__(self, seed: int = 0) -> None:
        self._values: dict[Table, dict[bytes, bytes]] = {table: {} for table in Table}
        self._sorted_keys: dict[Table, list[bytes]] = {table: [] for table in Table}
        self._rng = Random(seed)
        self._state_snapshot = b""
        self.open_log(MemoryFile())

    def open_log(self, log_file: MemoryFile) -> None:
        """Recover the log from the rows and `log_file`, as a starting process does."""
        self.log_file = log_file
        self._log = LogStorage(LogFile(log_file, LOG_FILE_BYTES), self.scan, self._rng.randbytes)
        self.write([])

    def get(self, table: Table, key: bytes) -> bytes | None:
        return self._values[table].get(key)

    def scan(self, table: Table, first_key: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        keys, values = self._sorted_keys[table], self._values[table]
        start = bisect_left(keys, first_key)
        return [(key, values[key]) for key in keys[start : start + limit]]

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        return self._log.read_records(first_index, limit)

    def get_log_value(self, key: bytes) -> bytes | None:
        return self._log.get_value(key)

    def write(
        self, operations: Sequence[Operation], on_durable: Callable[[], None] | None = None
    ) -> None:
        self._write_rows(self._log.stage(operations))
        self._log.commit()
        if on_durable is not None:
            on_durable()

    def read_snapshot(self) -> bytes:
        return self._state_snapshot

    def write_snapshot(self, writer: SnapshotWriter) -> None:
        self._state_snapshot = run_snapshot_writer(writer)

    def lose_power(self, operations: Sequence[Operation] = ()) -> None:
        """Interrupt the transaction `operations`: lose its rows, or tear its frame."""
        if not self._log.stage(operations):
            self.log_file.fails_next_sync = True
            with suppress(PowerLossError):
                self._log.commit()
        self.open_log(self.log_file.lose_power(self._rng))

    def list_values(self, table: Table) -> list[bytes]:
        """Return every value of `table`, in key order, and for LOG also the log file."""
        values = [self._values[table][key] for key in self._sorted_keys[table]]
        return [*values, self.log_file.read()] if table is Table.LOG else values

    def create_snapshot(self, log_file: MemoryFile | None = None) -> Disk:
        """Return an independent copy, optionally with another `log_file`."""
        snapshot = Disk(self._rng.getrandbits(64))
        snapshot._values = {table: dict(values) for table, values in self._values.items()}
        snapshot._sorted_keys = {table: list(keys) for table, keys in self._sorted_keys.items()}
        snapshot._state_snapshot = self._state_snapshot
        snapshot.open_log(log_file or MemoryFile(self.log_file.data))
        return snapshot

    def _write_rows(self, rows: Iterable[Put | DeleteRange]) -> None:
        for row in rows:
            keys, values = self._sorted_keys[row.table], self._values[row.table]
            if isinstance(row, Put):
                if row.key not in values:
                    insort(keys, row.key)
                values[row.key] = row.value
            else:
                start, end = bisect_left(keys, row.first_key), bisect_right(keys, row.last_key)
                for key in keys[start:end]:
                    del values[key]
                del keys[start:end]
