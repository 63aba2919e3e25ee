"""A disposable index of the codes files, which holds no code.

It yields the locations of candidate rows. The caller reads those rows, and compares them again.
"""

import os
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from zlib import crc32

from ruvera.admin.member import Member, compute_id_key
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.election.roll import compute_process_count
from ruvera.errors import RuveraError

INDEX_VERSION = 1
# Smaller files are indexed in memory, in under 0.1 s.
MIN_STORED_SOURCE_BYTES = 2**20
# A search for words skips a block of this many rows with one substring test.
ROWS_PER_BLOCK = 128
_ROWS_PER_TASK = 40 * ROWS_PER_BLOCK
_TYPICAL_ROW_BYTES = 150


class RowLocation(NamedTuple):
    """The byte `offset` of a row in the file with the index `part_index`."""

    part_index: int
    offset: int


# A part's index, a row's offset in that part, and the row's cells.
LocatedRow = tuple[int, int, list[str]]
# The table rows of up to ROWS_PER_BLOCK rows, and their search texts.
_Block = tuple[list[tuple[int, int, int, int | None]], str]


class CodesIndex:
    """The index at `path`. `rows` is consumed only if `part_paths` have changed since.

    `describe_row(cells)` returns a row's member and folded text, and may run in another process.
    Calls `on_slow_build()` before it indexes large files.
    """

    def __init__(
        self,
        path: Path,
        part_paths: Sequence[Path],
        rows: Iterable[LocatedRow],
        describe_row: Callable[[list[str]], tuple[Member, str]],
        on_slow_build: Callable[[], None],
    ) -> None:
        stats = [part_path.stat() for part_path in part_paths]
        source_key = repr([INDEX_VERSION, *((item.st_size, item.st_mtime_ns) for item in stats)])
        byte_count = sum(item.st_size for item in stats)
        is_large = byte_count >= MIN_STORED_SOURCE_BYTES
        if _read_source_key(path) == source_key:
            self._connection = sqlite3.connect(path)
            return
        if is_large:
            on_slow_build()
        batches = map_in_processes(
            partial(_build_blocks, describe_row),
            split_into_batches(rows, _ROWS_PER_TASK),
            compute_process_count(byte_count // _TYPICAL_ROW_BYTES),
        )
        blocks = chain.from_iterable(batches)
        if is_large and os.access(path.parent, os.W_OK):
            _write_index(path, source_key, blocks)
            self._connection = sqlite3.connect(path)
        else:
            self._connection = sqlite3.connect(":memory:")
            _fill_index(self._connection, source_key, blocks)

    def count_rows(self) -> int:
        """Return the number of indexed rows."""
        return int(self._connection.execute("SELECT max(rowid) FROM rows").fetchone()[0] or 0)

    def find_last_row(self) -> RowLocation:
        """Return the last of at least one indexed row."""
        return next(self._select_rows("rowid = ?", [self.count_rows()]))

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


def _build_blocks(
    describe_row: Callable[[list[str]], tuple[Member, str]], rows: list[LocatedRow]
) -> list[_Block]:
    blocks = []
    for block in split_into_batches(rows, ROWS_PER_BLOCK):
        table_rows, texts = [], []
        for part_index, offset, cells in block:
            member, text = describe_row(cells)
            table_rows.append((part_index, offset, *_hash_keys(member.member_id, member.email)))
            texts.append(text.replace("\n", " "))
        blocks.append((table_rows, "\n".join(texts)))
    return blocks


def _read_source_key(path: Path) -> object:
    if path.exists():
        with suppress(sqlite3.DatabaseError), closing(sqlite3.connect(path)) as connection:
            return connection.execute("SELECT max(key) FROM source").fetchone()[0]
    return None


def _write_index(path: Path, source_key: str, blocks: Iterable[_Block]) -> None:
    # The rename keeps a concurrent command from reading an incomplete index.
    with TemporaryDirectory(prefix="incomplete-", dir=path.parent) as directory:
        new_path = Path(directory) / path.name
        new_path.touch(0o600)
        try:
            with closing(sqlite3.connect(new_path)) as connection:
                _fill_index(connection, source_key, blocks)
        except sqlite3.OperationalError as error:
            raise RuveraError(f"cannot write the search index {path}: {error}") from error
        new_path.replace(path)


def _fill_index(connection: sqlite3.Connection, source_key: str, blocks: Iterable[_Block]) -> None:
    first_rowid = 1
    with connection:
        connection.execute("CREATE TABLE rows (part_index, offset, id_hash, email_hash)")
        connection.execute("CREATE TABLE blocks (first_rowid, text)")
        for rows, text in blocks:
            connection.executemany("INSERT INTO rows VALUES (?, ?, ?, ?)", rows)
            connection.execute("INSERT INTO blocks VALUES (?, ?)", [first_rowid, text])
            first_rowid += len(rows)
        connection.execute("CREATE INDEX rows_by_id ON rows (id_hash)")
        connection.execute("CREATE INDEX rows_by_email ON rows (email_hash)")
        connection.execute("CREATE TABLE source (key)")
        connection.execute("INSERT INTO source VALUES (?)", [source_key])
