"""The durable record of one mailing's accepted and rejected messages, which holds no code."""

import asyncio
import sqlite3
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from ruvera.election.files import create_directory, lock_path
from ruvera.errors import InputError

DELIVERY_LOG_VERSION = 1
# A reply waits this long for others with which to share an fsync.
_MAX_COMMIT_DELAY_S = 0.01


class GrantId(NamedTuple):
    """Identifies a code by the `nonce` of the amendment that granted it, or none for the roll's."""

    voter_index: int
    nonce: bytes


class Delivery(NamedTuple):
    """The server has accepted the message, or has rejected it for the reason `rejection`."""

    rejection: str | None


class DeliveryLog:
    """The latest durable Delivery of each code.

    A thread commits through `writer`, so that the event loop sends during an fsync. A commit waits
    for the previous one, and briefly for `batch_size` rows.
    """

    def __init__(
        self,
        reader: sqlite3.Connection,
        writer: sqlite3.Connection,
        executor: Executor,
        batch_size: int,
    ) -> None:
        self._reader = reader
        self._writer = writer
        self._executor = executor
        self._batch_size = batch_size
        self._is_batch_full = asyncio.Event()
        self._commit_lock = asyncio.Lock()
        self._pending_rows: list[tuple[object, ...]] = []
        self._pending_commit: asyncio.Task[None] | None = None

    def get_delivery(self, grant_id: GrantId) -> Delivery | None:
        """Return what was recorded for `grant_id`."""
        query = "SELECT rejection FROM deliveries WHERE voter_index = ? AND nonce = ?"
        row = self._reader.execute(query, grant_id).fetchone()
        return None if row is None else Delivery(*row)

    async def record_delivery(self, grant_id: GrantId, delivery: Delivery) -> None:
        """Return once `delivery` is durable. Concurrent calls share one fsync."""
        self._pending_rows.append(grant_id + delivery)
        if len(self._pending_rows) >= self._batch_size:
            self._is_batch_full.set()
        self._pending_commit = self._pending_commit or asyncio.create_task(self._commit_rows())
        await asyncio.shield(self._pending_commit)

    async def delete_delivery(self, grant_id: GrantId) -> None:
        """Make the message of `grant_id` unsent again."""
        query = "DELETE FROM deliveries WHERE voter_index = ? AND nonce = ?"
        await self._commit_statement(query, grant_id)

    async def _commit_rows(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAX_COMMIT_DELAY_S):
                await self._is_batch_full.wait()
        async with self._commit_lock:
            self._is_batch_full.clear()
            rows, self._pending_rows, self._pending_commit = self._pending_rows, [], None
            # With a statement for each row, the thread would wait for the GIL after each.
            query = f"REPLACE INTO deliveries VALUES {', '.join(['(?, ?, ?)'] * len(rows))}"
            await self._commit_statement(query, tuple(chain.from_iterable(rows)))

    async def _commit_statement(self, query: str, parameters: tuple[object, ...]) -> None:
        await asyncio.wrap_future(self._executor.submit(self._execute_statement, query, parameters))

    def _execute_statement(self, query: str, parameters: tuple[object, ...]) -> None:
        self._writer.execute(query, parameters)


@contextmanager
def open_delivery_log(path: Path, connection_count: int) -> Iterator[DeliveryLog]:
    """Yield the log at `path`, which no other command can open meanwhile."""

    def refuse_to_wait() -> None:
        raise InputError(f"another `ruvera mail` command is using {path}")

    create_directory(path.parent, 0o700)
    lock_file_path = path.with_suffix(".lock")
    lock_file_path.touch()
    try:
        with (
            lock_path(lock_file_path, refuse_to_wait),
            closing(sqlite3.connect(path, isolation_level=None, check_same_thread=False)) as writer,
            closing(sqlite3.connect(path)) as reader,
            ThreadPoolExecutor(1) as executor,
        ):
            for pragma in "journal_mode = WAL", "synchronous = FULL":
                writer.execute(f"PRAGMA {pragma}")
            [version] = writer.execute("PRAGMA user_version").fetchone()
            if version > DELIVERY_LOG_VERSION:
                raise InputError(
                    f"{path} has version {version}; this program reads version "
                    f"{DELIVERY_LOG_VERSION}"
                )
            writer.execute(f"PRAGMA user_version = {DELIVERY_LOG_VERSION}")
            writer.execute(
                "CREATE TABLE IF NOT EXISTS deliveries "
                "(voter_index, nonce, rejection, PRIMARY KEY (voter_index, nonce)) WITHOUT ROWID"
            )
            # The other connections keep the SMTP server busy during the fsync.
            yield DeliveryLog(reader, writer, executor, batch_size=1 + connection_count // 3)
    except sqlite3.Error as error:
        raise InputError(f"cannot use {path}, the record of sent messages: {error}") from error
