"""Storage of a device's state between frames and across restarts."""

import fcntl
import logging
import os
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path
from threading import Lock
from typing import Protocol, TypeVar

from ruvera.daemon_thread import start_daemon_thread
from ruvera.election.files import create_file, sync_directory
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, RuveraError

logger = logging.getLogger(__name__)

T = TypeVar("T")

READ_TIMEOUT_S = 30.0
_STATE_FILE = "state.bin"
_TEMPORARY_FILE = "state.new"
_CHECKSUM_SIZE = 32


class StateStore(Protocol):
    """The state of one voter on one device. At most one client may use a store at a time.

    A client calls the methods from other threads.
    """

    def load(self) -> bytes | None:
        """Return the last saved state, or None."""

    def save(self, state: bytes) -> None:
        """Replace the state atomically, and return only once it is durable.

        A client makes one call at a time. If the write that erases the choice fails, it saves an
        empty `state`, which should need no free space.
        """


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
    """A StateStore in a file that only its owner can read. Obtain one from `open_file_store`.

    The file has two copies, each after its SHA-256, since a lost state loses the exposure count.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / _STATE_FILE
        # The first `save` makes these durable, so that only `save` waits for the disk.
        self._new_directories = [path for path in self.path.parents if not path.exists()]
        self._descriptor_lock = Lock()
        # The error of every write, once the store is closed or if it has no directory to lock.
        self._write_error: OSError | None = None
        try:
            directory.mkdir(0o700, parents=True, exist_ok=True)
        except (FileExistsError, NotADirectoryError):
            raise
        except OSError as error:
            self._write_error = error
        else:
            self._directory_descriptor = os.open(directory, os.O_RDONLY)

    def lock_directory(self) -> None:
        """Exclude every other store of this directory, or raise InputError."""
        if self._write_error is not None:
            return
        try:
            fcntl.flock(self._directory_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                f"another process is voting with this code; it holds the lock on {self.path.parent}"
            ) from None

    def close(self) -> None:
        """Refuse further writes, and release the lock once a running write has ended."""
        with self._descriptor_lock:
            if self._write_error is None:
                self._write_error = OSError(f"the store of {self.path} is closed")
                os.close(self._directory_descriptor)

    def load(self) -> bytes | None:
        """Return the last saved state, or None. It is empty if both copies are damaged."""
        if not self.path.exists():
            return None
        if (state := decode_state_file(self.path.read_bytes())) is not None:
            return state
        logger.warning("the device state in %s is damaged; its cast cannot be resumed", self.path)
        return b""

    def save(self, state: bytes) -> None:
        """Replace the state atomically, and return after fsync. An empty `state` truncates."""
        with self._descriptor_lock:
            if self._write_error is not None:
                raise self._write_error
            descriptor = os.dup(self._directory_descriptor)  # The duplicate also holds the lock.
        try:
            temporary_path = self.path.with_name(_TEMPORARY_FILE)
            temporary_path.unlink(missing_ok=True)
            if not state:
                with self.path.open("r+b") as stream:
                    stream.truncate()
                    os.fsync(stream.fileno())
                return
            while self._new_directories:
                sync_directory(self._new_directories[-1].parent)
                self._new_directories.pop()
            with create_file(temporary_path, is_private=True, is_temporary=True) as stream:
                stream.write(2 * (sha256(state).digest() + state))
            temporary_path.replace(self.path)
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def get_state_path(state_directory: Path, manifest: Manifest, voter_index: int) -> Path:
    """Return the state file of `voter_index` in the election of `manifest`."""
    return state_directory / f"{manifest.digest.hex()[:16]}-voter-{voter_index}" / _STATE_FILE


def decode_state_file(data: bytes) -> bytes | None:
    """Return the first intact copy of the state in the file content `data`, if any."""
    for record in (data[: len(data) // 2], data[len(data) // 2 :]):
        if sha256(record[_CHECKSUM_SIZE:]).digest() == record[:_CHECKSUM_SIZE]:
            return record[_CHECKSUM_SIZE:]
    return None


def load_state(store: StateStore) -> bytes | None:
    """Return `store.load()`, or raise RuveraError if it takes over READ_TIMEOUT_S."""
    if type(store) is MemoryStateStore:  # Unlike a subclass, it cannot block.
        return store.load()
    return _read_with_timeout(store.load)


def _read_with_timeout(read: Callable[[], T]) -> T:
    future = start_daemon_thread("read device state", read)
    if not wait([future], READ_TIMEOUT_S).done:
        raise RuveraError(
            f"cannot read the device state: its storage has not answered in {READ_TIMEOUT_S:g} s"
        )
    return future.result()


@contextmanager
def open_file_store(
    state_directory: Path, manifest: Manifest, voter_index: int
) -> Iterator[FileStateStore]:
    """Lock and yield the store of `voter_index` in the election of `manifest`.

    Two processes with one state could be made to accept two rosters or to confirm two sets.
    """
    directory = get_state_path(state_directory, manifest, voter_index).parent
    with closing(_read_with_timeout(lambda: FileStateStore(directory))) as store:
        store.lock_directory()
        yield store
