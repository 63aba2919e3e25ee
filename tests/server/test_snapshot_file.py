"""The snapshot is written beside the log's commits, and its failures stop nothing."""

import asyncio
import errno
from contextlib import closing
from threading import Event

from ruvera.runtime import Put, Table
from ruvera.server.database import Database
from ruvera.server.snapshot_file import (
    SNAPSHOT_FILE_NAME,
    read_snapshot_file,
    write_snapshot_file,
)
from ruvera.server.storage import GroupCommitStorage


def test_pieces_of_any_size_are_concatenated(tmp_path, monkeypatch):
    monkeypatch.setattr("ruvera.server.snapshot_file.MAX_UNSYNCED_BYTES", 7)
    pieces = [bytes(range(size)) for size in (0, 1, 7, 8, 30, 3)]
    assert read_snapshot_file(tmp_path) == b""
    (tmp_path / "state.tmp").write_bytes(b"the output of a killed process" * 10)
    write_snapshot_file(tmp_path, lambda write: [write(piece) for piece in pieces])
    assert read_snapshot_file(tmp_path) == b"".join(pieces)


def test_full_disk_keeps_the_previous_snapshot_and_no_partial_file(tmp_path, caplog):
    def write_until_full(write):
        write(b"partial")
        raise OSError(errno.ENOSPC, "No space left on device")

    write_snapshot_file(tmp_path, lambda write: write(b"previous"))
    write_snapshot_file(tmp_path, write_until_full)
    assert read_snapshot_file(tmp_path) == b"previous"
    assert [path.name for path in tmp_path.iterdir()] == [SNAPSHOT_FILE_NAME]
    assert "No space left" in caplog.text


def test_unreadable_snapshot_reads_as_missing(tmp_path, caplog):
    (tmp_path / SNAPSHOT_FILE_NAME).mkdir()
    assert read_snapshot_file(tmp_path) == b""
    assert "unreadable" in caplog.text


def test_commits_continue_during_a_snapshot_and_a_second_one_is_skipped(tmp_path):
    may_finish = Event()

    def write_slowly(write):
        may_finish.wait(60)
        write(b"first")

    async def commit_during_snapshot(database):
        with closing(GroupCommitStorage(database)) as storage:
            storage.write_snapshot(write_slowly)
            storage.write_snapshot(lambda write: write(b"second"))
            is_durable = asyncio.Event()
            storage.write([Put(Table.METADATA, b"key", b"value")], is_durable.set)
            await is_durable.wait()
            assert storage.read_snapshot() == b""
            may_finish.set()

    with closing(Database(tmp_path, bytes(32))) as database:
        asyncio.run(commit_during_snapshot(database))
        assert database.read_snapshot() == b"first"
