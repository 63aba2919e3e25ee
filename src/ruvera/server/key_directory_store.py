"""Writes a key directory's closing record on a worker thread."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ruvera.election.closing_record import FileKeyDirectoryStore, RecordUpdate, SegmentKind
from ruvera.errors import InputError
from ruvera.server.fatal import call_or_abort, run_node_callback

logger = logging.getLogger(__name__)


class BackgroundKeyDirectoryStore(FileKeyDirectoryStore):
    """The KeyDirectoryStore of a server. Updates that arrive during one write share the next."""

    def __init__(self, key_directory: Path, manifest_digest: bytes) -> None:
        super().__init__(key_directory, manifest_digest)
        self._executor = ThreadPoolExecutor(1, "closing-record")
        self._queue: list[tuple[RecordUpdate, Callable[[bool], None]]] = []
        self._is_writing = False
        self._is_closed = False

    def update_record_later(self, update: RecordUpdate, on_done: Callable[[bool], None]) -> None:
        """Implement KeyDirectoryStore. A failed write aborts the process."""
        self._queue.append((update, on_done))
        if not self._is_writing:
            self._start_write()

    def write_segment_later(self, kind: SegmentKind, data: bytes) -> None:
        """Implement KeyDirectoryStore."""

        def write_segment() -> None:
            try:
                self.write_segment(kind, data)
            except InputError as error:
                logger.error("the key directory has no copy of the ledger's %s: %s", kind, error)

        if not self._is_closed:
            self._executor.submit(call_or_abort, write_segment)

    def close(self) -> None:
        """Wait for the running write. Later updates are dropped and never reported."""
        self._is_closed = True
        self._executor.shutdown()

    def _start_write(self) -> None:
        self._is_writing = bool(self._queue) and not self._is_closed
        if self._is_writing:
            updates, callbacks = zip(*self._queue, strict=True)
            self._queue = []
            future = asyncio.wrap_future(
                self._executor.submit(call_or_abort, self.apply_updates, updates)
            )
            future.add_done_callback(lambda done: self._finish_write(callbacks, done.result()))

    def _finish_write(
        self, callbacks: tuple[Callable[[bool], None], ...], results: list[bool]
    ) -> None:
        self._start_write()
        if not self._is_closed:
            for callback, is_stored in zip(callbacks, results, strict=True):
                run_node_callback(callback, is_stored)
