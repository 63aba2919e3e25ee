"""The Storage interface on a data directory, with group commit."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

from ruvera.consensus.store import initialize_storage
from ruvera.election.manifest import Manifest
from ruvera.runtime import (
    DeleteRange,
    EraseRange,
    Operation,
    PutLogValue,
    ReplaceRecords,
    SnapshotWriter,
    Table,
    run_callback,
)
from ruvera.server.database import Database, StorageError
from ruvera.server.fatal import abort_process, call_or_abort

MAX_PENDING_BYTES = 256 * 2**20
_LOG_OPERATION_TYPES = frozenset({PutLogValue, ReplaceRecords})


class GroupCommitStorage:
    """Commits all writes that arrive during one fsync in the next transaction.

    Statements run on the event loop and only the disk's I/O runs on the worker thread, which
    therefore does not acquire the GIL for each statement.
    """

    def __init__(self, database: Database) -> None:
        self.commit_count = 0
        self._database = database
        self._loop = asyncio.get_running_loop()
        # The callbacks of each staged transaction. An executor's futures cost 0.1 ms a commit.
        self._staged: SimpleQueue[list[Callable[[], None]] | None] = SimpleQueue()
        self._worker = Thread(target=self._run_worker, name="commit", daemon=True)
        self._worker.start()
        self._snapshot_thread: Thread | None = None
        self._operations: list[Operation] = []
        self._callbacks: list[Callable[[], None]] = []
        self._pending_bytes = 0
        self._is_committing = False
        self._is_closed = False

    def get(self, table: Table, key: bytes) -> bytes | None:
        """Return the durable value of `key`, or None."""
        return call_or_abort(self._database.get, table, key)

    def scan(self, table: Table, first_key: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return up to `limit` durable (key, value) pairs from `first_key` on, in key order."""
        return call_or_abort(self._database.scan, table, first_key, limit)

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        """Return up to `limit` records of the log from `first_index` on."""
        return call_or_abort(self._database.read_records, first_index, limit)

    def get_log_value(self, key: bytes) -> bytes | None:
        """Return the log value of `key`, or None."""
        return self._database.get_log_value(key)

    def write(
        self, operations: Sequence[Operation], on_durable: Callable[[], None] | None = None
    ) -> None:
        """Apply `operations` atomically and in call order; call `on_durable` after fsync."""
        self._operations.extend(operations)
        if on_durable is not None:
            self._callbacks.append(on_durable)
        if not self._is_committing:
            self._is_committing = True
            # A round waits for its sync. Rows wait for the others of this loop iteration.
            if not _LOG_OPERATION_TYPES.isdisjoint(map(type, operations)):
                call_or_abort(self._begin_commit)
                return
            self._loop.call_soon(call_or_abort, self._begin_commit)
        self._pending_bytes += sum(map(_count_bytes, operations))
        if self._pending_bytes > MAX_PENDING_BYTES:
            abort_process(
                StorageError(f"the disk has stalled with over {MAX_PENDING_BYTES} bytes unwritten")
            )

    def read_snapshot(self) -> bytes:
        """Return the unverified snapshot, or no bytes."""
        return self._database.read_snapshot()

    def write_snapshot(self, writer: SnapshotWriter) -> None:
        """Run `writer` on its own thread, unless the previous one is still running."""
        if not self._is_closed and not (self._snapshot_thread and self._snapshot_thread.is_alive()):
            arguments = (self._database.write_snapshot, writer)
            self._snapshot_thread = Thread(target=call_or_abort, args=arguments, name="snapshot")
            self._snapshot_thread.start()

    def close(self) -> None:
        """Wait for the running commit and snapshot, and finish an erasure. Drop other writes."""
        self._is_closed = True
        self._staged.put(None)
        self._worker.join()
        operations, self._operations = self._operations, []
        if any(isinstance(operation, EraseRange) for operation in operations):
            self._database.stage(operations)
            self._database.commit()
        if self._snapshot_thread is not None:
            self._snapshot_thread.join()

    def _begin_commit(self) -> None:
        self._is_committing = bool(self._operations or self._callbacks) and not self._is_closed
        if self._is_committing:
            self._database.stage(self._operations)
            self._staged.put(self._callbacks)
            self._operations, self._callbacks, self._pending_bytes = [], [], 0

    def _run_worker(self) -> None:
        while (callbacks := self._staged.get()) is not None:
            call_or_abort(self._commit_on_worker, callbacks)

    def _commit_on_worker(self, callbacks: list[Callable[[], None]]) -> None:
        self._database.commit()
        self._loop.call_soon_threadsafe(call_or_abort, self._finish_commit, callbacks)

    def _finish_commit(self, callbacks: list[Callable[[], None]]) -> None:
        if self._is_closed:
            return
        self.commit_count += 1
        self._begin_commit()
        for callback in callbacks:
            run_callback(callback)


class BlockingStorage(Database):
    """Storage for commands that have no event loop."""

    commit_count = 0

    def write(
        self, operations: Sequence[Operation], on_durable: Callable[[], None] | None = None
    ) -> None:
        self.stage(operations)
        self.commit()
        self.commit_count += 1
        if on_durable is not None:
            on_durable()


@contextmanager
def open_storage(data_directory: Path, manifest: Manifest) -> Iterator[GroupCommitStorage]:
    """Yield the storage in `data_directory`. Enter this context within the event loop."""
    with (
        closing(Database(data_directory, manifest.digest)) as database,
        closing(GroupCommitStorage(database)) as storage,
    ):
        yield storage


def initialize_data_directory(
    data_directory: Path, manifest: Manifest, is_late: bool = False
) -> None:
    """Prepare `data_directory` for the first start of the election in `manifest`."""
    with closing(BlockingStorage(data_directory, manifest.digest)) as storage:
        initialize_storage(storage, manifest, is_late=is_late)


def _count_bytes(operation: Operation) -> int:
    if isinstance(operation, ReplaceRecords):
        return sum(map(len, operation.records))
    return 0 if isinstance(operation, DeleteRange) else len(operation.value)
