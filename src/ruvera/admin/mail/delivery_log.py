"""The durable record of one mailing's accepted and rejected messages, which holds no code."""

import asyncio
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from ruvera.election.files import create_directory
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
    """The latest Delivery of each code. Up to `batch_size` changes share one commit."""

    def __init__(self, connection: sqlite3.Connection, batch_size: int) -> None:
        self._batch_size = batch_size
        self._change_count = 0
        self._is_batch_full = asyncio.Event()
        self._connection = connection
        self._commit_task: asyncio.Task[None] | None = None

    def get_delivery(self, grant_id: GrantId) -> Delivery | None:
        """Return what was recorded for `grant_id`."""
        query = "SELECT rejection FROM deliveries WHERE voter_index = ? AND nonce = ?"
        row = self._connection.execute(query, grant_id).fetchone()
        return None if row is None else Delivery(*row)

    async def record_delivery(self, grant_id: GrantId, delivery: Delivery) -> None:
        """Return once `delivery` is durable. Concurrent calls share one fsync."""
        self._connection.execute("REPLACE INTO deliveries VALUES (?, ?, ?)", grant_id + delivery)
        await self._commit_changes()

    async def delete_delivery(self, grant_id: GrantId) -> None:
        """Make the message of `grant_id` unsent again."""
        query = "DELETE FROM deliveries WHERE voter_index = ? AND nonce = ?"
        self._connection.execute(query, grant_id)
        await self._commit_changes()

    async def _commit_changes(self) -> None:
        self._change_count += 1
        if self._change_count >= self._batch_size:
            self._is_batch_full.set()
        self._commit_task = self._commit_task or asyncio.create_task(self._commit_after_delay())
        await asyncio.shield(self._commit_task)

    async def _commit_after_delay(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAX_COMMIT_DELAY_S):
                await self._is_batch_full.wait()
        self._is_batch_full.clear()
        self._commit_task, self._change_count = None, 0
        self._connection.commit()


@contextmanager
def open_delivery_log(path: Path, connection_count: int) -> Iterator[DeliveryLog]:
    """Yield the log at `path`, which no other process can open meanwhile."""
    create_directory(path.parent, 0o700)
    try:
        with closing(sqlite3.connect(path, timeout=0)) as connection:
            for pragma in "locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL":
                connection.execute(f"PRAGMA {pragma}")
            [version] = connection.execute("PRAGMA user_version").fetchone()
            if version > DELIVERY_LOG_VERSION:
                raise InputError(
                    f"{path} has version {version}; this program reads version "
                    f"{DELIVERY_LOG_VERSION}"
                )
            connection.execute(f"PRAGMA user_version = {DELIVERY_LOG_VERSION}")
            connection.execute(
                "CREATE TABLE IF NOT EXISTS deliveries "
                "(voter_index, nonce, rejection, PRIMARY KEY (voter_index, nonce)) WITHOUT ROWID"
            )
            # The other connections keep the SMTP server busy during the fsync.
            yield DeliveryLog(connection, batch_size=1 + connection_count // 3)
    except sqlite3.Error as error:
        if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
            raise InputError(f"another `ruvera mail` command is using {path}") from error
        raise InputError(f"cannot use {path}, the record of sent messages: {error}") from error
