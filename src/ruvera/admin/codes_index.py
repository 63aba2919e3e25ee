"""A disposable index of the codes files, which holds no code.

It yields the locations of candidate rows. The caller reads those rows, and compares them again.
"""

import os
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from zlib import crc32

from ruvera.admin.member import Member, compute_id_key
from ruvera.errors import RuveraError

INDEX_VERSION = 1
# Smaller files are indexed in memory, in under 0.1 s.
MIN_STORED_SOURCE_BYTES = 2**20
# A search for words skips a block of this many rows with one substring test.
ROWS_PER_BLOCK = 128


class RowLocation(NamedTuple):
    """The byte `offset` of a row in the file with the index `part_index`."""

    part_index: int
    offset: int


class IndexEntry(NamedTuple):
    """One row of the codes files, and its folded text."""

    location: RowLocation
    member: Member
    search_text: str


class CodesIndex:
    """The index at `path`. `entries` is consumed only if `part_paths` have changed since.

    Calls `on_slow_build()` before it indexes large files.
    """

    def __init__(
        self,
        path: Path,
        part_paths: Sequence[Path],
        entries: Iterable[IndexEntry],
        on_slow_build: Callable[[], None],
    ) -> None:
        stats = [part_path.stat() for part_path in part_paths]
        source_key = repr([INDEX_VERSION, *((item.st_size, item.st_mtime_ns) for item in stats)])
        is_large = sum(item.st_size for item in stats) >= MIN_STORED_SOURCE_BYTES
        if _read_source_key(path) == source_key:
            self._connection = sqlite3.connect(path)
            return
        if is_large:
            on_slow_build()
        if is_large and os.access(path.parent, os.W_OK):
            _write_index(path, source_key, entries)
            self._connection = sqlite3.connect(path)
        else:
            self._connection = sqlite3.connect(":memory:")
            _fill_index(self._connection, source_key, entries)

    def count_rows(self) -> int:
        """Return the number of indexed rows."""
        return int(self._connection.execute("SELECT max(rowid) FROM rows").fetchone()[0] or 0)

    def find_by_keys(self, member_id: str, email: str) -> Iterator[RowLocation]:
        """Yield the rows whose ID resembles `member_id`, or whose address is `email`."""
        return self._select_rows("id_hash = ? OR email_hash = ?", _hash_keys(member_id, email))

    def find_by_words(self, words: Sequence[str]) -> Iterator[RowLocation]:
        """Yield the rows whose search text contains each of the alphanumeric `words`."""
        for first_rowid, text in self._connection.execute("SELECT * FROM blocks ORDER BY rowid"):
            if all(map(text.__contains__, words)):
                matches = lines = text.split("\n")
                for word in words:
                    matches = [line for line in matches if word in line]
                for rowid, line in enumerate(lines, first_rowid) if matches else ():
                    if line in matches:
                        yield from self._select_rows("rowid = ?", [rowid])

    def _select_rows(self, condition: str, values: Sequence[object]) -> Iterator[RowLocation]:
        query = f"SELECT part_index, offset FROM rows WHERE {condition} ORDER BY rowid"
        return map(RowLocation._make, self._connection.execute(query, values))


def _hash_keys(member_id: str, email: str) -> tuple[int, int | None]:
    id_hash = crc32(compute_id_key(member_id.casefold()).encode(errors="replace"))
    return id_hash, crc32(email.casefold().encode(errors="replace")) if email else None


def _read_source_key(path: Path) -> object:
    if path.exists():
        with suppress(sqlite3.DatabaseError), closing(sqlite3.connect(path)) as connection:
            return connection.execute("SELECT max(key) FROM source").fetchone()[0]
    return None


def _write_index(path: Path, source_key: str, entries: Iterable[IndexEntry]) -> None:
    # The rename keeps a concurrent command from reading an incomplete index.
    with TemporaryDirectory(prefix="incomplete-", dir=path.parent) as directory:
        new_path = Path(directory) / path.name
        new_path.touch(0o600)
        try:
            with closing(sqlite3.connect(new_path)) as connection:
                _fill_index(connection, source_key, entries)
        except sqlite3.OperationalError as error:
            raise RuveraError(f"cannot write the search index {path}: {error}") from error
        new_path.replace(path)


def _fill_index(
    connection: sqlite3.Connection, source_key: str, entries: Iterable[IndexEntry]
) -> None:
    remaining_entries, first_rowid = iter(entries), 1
    with connection:
        connection.execute("CREATE TABLE rows (part_index, offset, id_hash, email_hash)")
        connection.execute("CREATE TABLE blocks (first_rowid, text)")
        while block := list(islice(remaining_entries, ROWS_PER_BLOCK)):
            rows = (
                (*location, *_hash_keys(member.member_id, member.email))
                for location, member, _ in block
            )
            connection.executemany("INSERT INTO rows VALUES (?, ?, ?, ?)", rows)
            text = "\n".join([entry.search_text.replace("\n", " ") for entry in block])
            connection.execute("INSERT INTO blocks VALUES (?, ?)", [first_rowid, text])
            first_rowid += len(block)
        connection.execute("CREATE INDEX rows_by_id ON rows (id_hash)")
        connection.execute("CREATE INDEX rows_by_email ON rows (email_hash)")
        connection.execute("CREATE TABLE source (key)")
        connection.execute("INSERT INTO source VALUES (?)", [source_key])
