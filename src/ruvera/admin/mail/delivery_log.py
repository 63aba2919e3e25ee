"""The durable record of one mailing's accepted and rejected messages, which holds no code."""

import asyncio
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from ruvera.election.files import create_directory
from ruvera.errors import InputError

DELIVERY_LOG_VERSION = 1
# The replies that arrive within this time share one fsync.
_COMMIT_DELAY_S = 0.002


class GrantId(NamedTuple):
    """Identifies a code by the `nonce` of the amendment that granted it, or none for the roll's."""

    voter_index: int
    nonce: bytes


class Delivery(NamedTuple):
    """The server has accepted the message, or has rejected it for the reason `rejection`."""

    rejection: str | None


class DeliveryLog:
    """The latest Delivery of each code."""

    def __init__(self, connection: sqlite3.Connection) -> None:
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
        self._commit_task = self._commit_task or asyncio.create_task(self._commit_after_delay())
        await asyncio.shield(self._commit_task)

    async def _commit_after_delay(self) -> None:
        await asyncio.sleep(_COMMIT_DELAY_S)
        self._commit_task = None
        self._connection.commit()


@contextmanager
def open_delivery_log(path: Path) -> Iterator[DeliveryLog]:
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
            yield DeliveryLog(connection)
    except sqlite3.Error as error:
        if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
            raise InputError(f"another `ruvera mail` command is using {path}") from error
        raise InputError(f"cannot use {path}, the record of sent messages: {error}") from error
