"""Storage of a device's state between frames and across restarts."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from ruvera.election.files import write_new_file
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

_STATE_FILE = "state.bin"
_TEMPORARY_FILE = "state.new"


class StateStore(Protocol):
    """The state of one voter on one device. At most one client may use a store at a time."""

    def load(self) -> bytes | None:
        """Return the last saved state, or None."""

    def save(self, state: bytes) -> None:
        """Replace the state atomically, and return only once it is durable."""


@dataclass(slots=True)
class MemoryStateStore:
    """A StateStore that lasts as long as the object."""

    state: bytes | None = field(default=None, repr=False)

    def load(self) -> bytes | None:
        """Return the last saved state, or None."""
        return self.state

    def save(self, state: bytes) -> None:
        """Replace the state."""
        self.state = state


class FileStateStore:
    """A StateStore in a file that only its owner can read. Obtain one from `open_file_store`."""

    def __init__(self, directory: Path, directory_descriptor: int) -> None:
        self.path = directory / _STATE_FILE
        self._directory_descriptor = directory_descriptor

    def load(self) -> bytes | None:
        """Return the last saved state, or None."""
        return self.path.read_bytes() if self.path.exists() else None

    def save(self, state: bytes) -> None:
        """Replace the state atomically, and return after fsync."""
        temporary_path = self.path.with_name(_TEMPORARY_FILE)
        temporary_path.unlink(missing_ok=True)
        write_new_file(temporary_path, state, is_private=True)
        temporary_path.replace(self.path)
        os.fsync(self._directory_descriptor)


@contextmanager
def open_file_store(
    state_directory: Path, manifest: Manifest, voter_index: int
) -> Iterator[FileStateStore]:
    """Lock and yield the store of `voter_index` in the election of `manifest`.

    Two processes with one state could be made to accept two rosters or to confirm two sets.
    """
    directory = state_directory / f"{manifest.digest.hex()[:16]}-voter-{voter_index}"
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                f"another process is voting with this code; it holds the lock on {directory}"
            ) from None
        yield FileStateStore(directory, descriptor)
    finally:
        os.close(descriptor)
