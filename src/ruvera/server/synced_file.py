"""The SyncedFile of a real disk."""

import fcntl
import os
import sys
from pathlib import Path

from ruvera.election.files import sync_directory


class DiskFile:
    """The file `path`, which is created empty if it is missing."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        sync_directory(path.parent)

    def close(self) -> None:
        """Close the file, without a sync."""
        os.close(self._descriptor)

    def read(self) -> bytes:
        """Implement SyncedFile."""
        return self._path.read_bytes()

    def write(self, offset: int, data: bytes) -> None:
        """Implement SyncedFile. The call after a short write raises its cause."""
        while data:
            byte_count = os.pwrite(self._descriptor, data, offset)
            offset, data = offset + byte_count, data[byte_count:]

    def sync(self) -> None:
        """Implement SyncedFile."""
        if sys.platform == "darwin":
            fcntl.fcntl(self._descriptor, fcntl.F_FULLFSYNC)
        else:
            os.fdatasync(self._descriptor)
