"""The file of a data directory that holds the state machine's snapshot.

Its content has a MAC and can be recomputed, so an I/O error only makes the next restart slower.
"""

import logging
from contextlib import closing, suppress
from pathlib import Path

from ruvera.runtime import SnapshotWriter
from ruvera.server.synced_file import DiskFile

logger = logging.getLogger(__name__)

SNAPSHOT_FILE_NAME = "state.snapshot"
# The log's next sync may have to wait for the dirty pages of this file.
MAX_UNSYNCED_BYTES = 4 * 2**20


def read_snapshot_file(data_directory: Path) -> bytes:
    """Return the unverified snapshot, or no bytes if it is missing or unreadable."""
    try:
        return (data_directory / SNAPSHOT_FILE_NAME).read_bytes()
    except FileNotFoundError:
        return b""
    except OSError as error:
        logger.warning("replaying the whole ledger, since its snapshot is unreadable: %s", error)
        return b""


def write_snapshot_file(data_directory: Path, writer: SnapshotWriter) -> None:
    """Atomically replace the snapshot with the output of `writer`. One thread may call this."""
    path = data_directory / SNAPSHOT_FILE_NAME
    temporary_path = path.with_suffix(".tmp")
    try:
        temporary_path.unlink(missing_ok=True)
        with closing(DiskFile(temporary_path)) as file:
            writer(_SyncingStream(file).write)
            file.sync()
        temporary_path.replace(path)
    except OSError as error:
        logger.warning("cannot write the snapshot %s: %s", path, error)
        with suppress(OSError):
            temporary_path.unlink()


class _SyncingStream:
    def __init__(self, file: DiskFile) -> None:
        self._file = file
        self._size = self._synced_size = 0

    def write(self, data: bytes) -> None:
        self._file.write(self._size, data)
        self._size += len(data)
        if self._size >= self._synced_size + MAX_UNSYNCED_BYTES:
            self._file.sync()
            self._synced_size = self._size
