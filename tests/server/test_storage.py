import asyncio
import resource
import sqlite3
import threading
from contextlib import closing
from functools import partial
from itertools import count
from random import Random

import pytest

from ruvera.errors import InputError
from ruvera.node.deposits.deposit_table import DepositTable
from ruvera.runtime import DeleteRange, EraseRange, Put, Table
from ruvera.server.database import DATABASE_FILE_NAME, Database, StorageError
from ruvera.server.storage import BlockingStorage, GroupCommitStorage
from tests.server.support import TIMEOUT_S, wait_until

DIGEST = bytes(32)


@pytest.fixture
def database(tmp_path):
    with closing(Database(tmp_path, DIGEST)) as database:
        yield database


@pytest.fixture
async def storage(database):
    with closing(GroupCommitStorage(database)) as storage:
        yield storage


def commit_operations(database, *operations):
    database.stage(operations)
    database.commit()


def test_random_operations_match_a_dictionary_after_reopening(tmp_path, database):
    rng = Random(1)
    expected = {table: {} for table in Table if table is not Table.LOG}
    for _ in range(300):
        table, key = rng.choice(list(expected)), rng.randbytes(rng.randrange(3))
        if rng.random() < 0.9:
            expected[table][key] = rng.randbytes(rng.choice([0, 100, 30_000]))
            commit_operations(database, Put(table, key, expected[table][key]))
        else:
            last_key = rng.choice([key, *expected[table]])
            for deleted_key in [item for item in expected[table] if key <= item <= last_key]:
                del expected[table][deleted_key]
            commit_operations(database, DeleteRange(table, key, last_key))
        assert database.get(table, key) == expected[table].get(key)
    database.close()
    with closing(Database(tmp_path, DIGEST)) as reopened:
        for table, values in expected.items():
            rows = sorted(values.items())
            assert reopened.scan(table, b"", 1000) == rows
            assert reopened.scan(table, rows[1][0], 2) == rows[1:3]


def set_commit_duration(monkeypatch, duration_s):
    monkeypatch.setattr("ruvera.server.database.monotonic", count(0, duration_s).__next__)


def commit_megabytes(database, keys):
    for key in keys:
        commit_operations(database, Put(Table.METADATA, bytes([key]), bytes(2**20)))


def get_checkpointed_megabytes(data_directory):
    return (data_directory / DATABASE_FILE_NAME).stat().st_size // 2**20


def test_slow_disk_defers_wal_checkpoints_until_it_is_fast(tmp_path, database, monkeypatch):
    for key in range(10):
        set_commit_duration(monkeypatch, 2.5)
        commit_megabytes(database, [key])
        set_commit_duration(monkeypatch, 0)
        commit_operations(database, DeleteRange(Table.METADATA, b"absent", b"absent"))
    assert get_checkpointed_megabytes(tmp_path) == 0
    assert len(database.scan(Table.METADATA, b"", 100)) == 10
    commit_megabytes(database, [10, 11])
    assert get_checkpointed_megabytes(tmp_path) == 12


def test_wal_of_a_slow_disk_is_bounded(tmp_path, database, monkeypatch):
    monkeypatch.setattr("ruvera.server.database.SLOW_DISK_WAL_PAGE_LIMIT", 2000)
    set_commit_duration(monkeypatch, 2.5)
    commit_megabytes(database, range(10))
    assert get_checkpointed_megabytes(tmp_path) == 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K255: a commit runs the checkpoint")
def test_no_slow_commit_waits_for_the_checkpoint_at_the_wal_bound(tmp_path, database, monkeypatch):
    monkeypatch.setattr("ruvera.server.database.SLOW_DISK_WAL_PAGE_LIMIT", 2000)
    set_commit_duration(monkeypatch, 2.5)
    for key in range(10):
        previous_megabytes = get_checkpointed_megabytes(tmp_path)
        commit_megabytes(database, [key])
        assert get_checkpointed_megabytes(tmp_path) == previous_megabytes


def test_failed_checkpoint_raises_and_keeps_the_committed_rows(tmp_path, database):
    commit_megabytes(database, range(12))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    # The WAL stays under this limit, and the database file cannot grow.
    resource.setrlimit(resource.RLIMIT_FSIZE, (12 * 2**20, limits[1]))
    try:
        with pytest.raises(StorageError, match="check the disk's free space"):
            commit_megabytes(database, range(12, 18))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    database.close()
    with closing(Database(tmp_path, DIGEST)) as reopened_database:
        assert len(reopened_database.scan(Table.METADATA, b"", 100)) == 16


def test_commits_use_full_synchronization_and_the_write_ahead_log(database):
    assert database._writer.execute("PRAGMA synchronous").fetchone() == (2,)
    assert database._writer.execute("PRAGMA journal_mode").fetchone() == ("wal",)


def is_in_any_file(directory, value):
    content = b"".join(path.read_bytes() for path in directory.iterdir())
    return any(value[offset : offset + 32] in content for offset in range(0, len(value), 500))


def test_deleted_value_is_in_no_file_after_closing(tmp_path, database):
    value = Random(0).randbytes(20_000)
    commit_operations(database, Put(Table.EVIDENCE, b"key", value))
    commit_operations(database, DeleteRange(Table.EVIDENCE, b"a", b"z"))
    database.close()
    assert not is_in_any_file(tmp_path, value)


@pytest.mark.parametrize("is_already_deleted", [False, True])
def test_erased_deposit_is_in_no_file_of_a_running_server(tmp_path, is_already_deleted):
    value = Random(0).randbytes(20_000)
    with closing(BlockingStorage(tmp_path, DIGEST)) as storage:
        table = DepositTable(storage)
        table.write_deposits({DIGEST: value})
        if is_already_deleted:  # As after a crash between the commit and the WAL checkpoint.
            storage.write([DeleteRange(Table.EVIDENCE, b"", b"\xff")])
        storage.write([Put(Table.EVIDENCE, b"kept", b"value")])
        assert is_in_any_file(tmp_path, value)
        table.erase_all()
        assert not is_in_any_file(tmp_path, value)
        assert storage.get(Table.EVIDENCE, b"kept") == b"value"


def test_erasure_that_a_reader_blocks_finishes_with_the_next_commit(tmp_path, database):
    value = Random(0).randbytes(20_000)
    commit_operations(database, Put(Table.EVIDENCE, b"key", value))
    database._writer.execute("PRAGMA busy_timeout = 0")
    database._reader.execute("BEGIN")
    assert database.get(Table.EVIDENCE, b"key") == value
    commit_operations(database, EraseRange(Table.EVIDENCE, b"a", b"z"))
    assert is_in_any_file(tmp_path, value)
    database._reader.rollback()
    commit_operations(database)
    assert not is_in_any_file(tmp_path, value)


def test_directory_in_use_is_refused(tmp_path, database):
    with pytest.raises(InputError, match="in use by another process"):
        Database(tmp_path, DIGEST)


def test_directory_of_another_election_is_refused_and_unlocked(tmp_path, database):
    database.close()
    with pytest.raises(InputError, match="another election"):
        Database(tmp_path, b"\1" * 32)
    Database(tmp_path, DIGEST).close()


def test_unknown_format_version_is_refused(tmp_path):
    with closing(sqlite3.connect(tmp_path / DATABASE_FILE_NAME)) as connection:
        connection.execute("PRAGMA user_version = 3")
    with pytest.raises(InputError, match="format version 3"):
        Database(tmp_path, DIGEST)


def test_file_that_is_not_a_database_is_reported_and_kept(tmp_path):
    (tmp_path / DATABASE_FILE_NAME).write_bytes(b"x" * 8192)
    with pytest.raises(StorageError, match="is corrupt"):
        Database(tmp_path, DIGEST)
    assert (tmp_path / DATABASE_FILE_NAME).read_bytes() == b"x" * 8192


def test_changed_byte_in_a_value_fails_the_checksum(tmp_path, database):
    commit_operations(database, Put(Table.METADATA, b"key", b"original value"))
    database.close()
    path = tmp_path / DATABASE_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"original value", b"original valuf"))
    with (
        closing(Database(tmp_path, DIGEST)) as reopened,
        pytest.raises(StorageError, match="checksum mismatch in table metadata"),
    ):
        reopened.get(Table.METADATA, b"key")


async def test_writes_during_a_commit_share_the_next_commit(database, storage, monkeypatch):
    commit_started, commit_allowed = threading.Event(), threading.Event()

    def commit_when_allowed():
        commit_started.set()
        commit_allowed.wait(TIMEOUT_S)
        Database.commit(database)

    monkeypatch.setattr(database, "commit", commit_when_allowed)
    durable_indexes = []
    for index in range(20):
        operation = Put(Table.METADATA, b"key", bytes([index]))
        storage.write([operation], partial(durable_indexes.append, index))
        await wait_until(commit_started.is_set)
        await asyncio.sleep(0)
    assert (durable_indexes, storage.get(Table.METADATA, b"key")) == ([], None)
    commit_allowed.set()
    await wait_until(lambda: len(durable_indexes) == 20)
    assert durable_indexes == list(range(20))
    assert (storage.commit_count, storage.get(Table.METADATA, b"key")) == (2, bytes([19]))


async def test_callback_can_write_and_an_empty_write_is_a_barrier(storage):
    values = []

    def write_again():
        storage.write([Put(Table.METADATA, b"key", b"second")])
        storage.write([], lambda: values.append(storage.get(Table.METADATA, b"key")))

    storage.write([Put(Table.METADATA, b"key", b"first")], write_again)
    await wait_until(lambda: values)
    assert values == [b"second"]


async def test_full_disk_aborts_without_acknowledging(database, storage, exit_statuses, caplog):
    database._writer.execute("PRAGMA max_page_count = 20")
    acknowledged = asyncio.Event()
    storage.write([Put(Table.EVIDENCE, b"key", bytes(1_000_000))], acknowledged.set)
    await wait_until(lambda: exit_statuses)
    assert exit_statuses.pop() == 1
    assert "disk is full" in caplog.text
    assert not acknowledged.is_set()


def test_corrupt_cache_row_reads_as_missing(database):
    commit_operations(database, Put(Table.CACHE, b"key", b"original value"))
    assert database.get(Table.CACHE, b"key") == b"original value"
    database._writer.execute("UPDATE cache SET value = ?", (b"changed value",))
    assert database.get(Table.CACHE, b"key") is None


def test_corrupt_evidence_reads_as_missing_and_can_be_stored_again(tmp_path, database):
    write = Put(Table.EVIDENCE, b"key", b"original value")
    commit_operations(database, write)
    database._writer.execute("UPDATE evidence SET value = ?", (b"changed value",))
    assert database.get(Table.EVIDENCE, b"key") is None
    assert database.scan(Table.EVIDENCE, b"", 1) == []
    commit_operations(database, write)
    assert database.get(Table.EVIDENCE, b"key") == write.value


def test_schema_that_is_not_text_is_reported_as_corrupt(tmp_path, database):
    database.close()
    path = tmp_path / DATABASE_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE log", b"CREATE T\xc1BLE log"))
    with pytest.raises(StorageError, match="is corrupt"):
        Database(tmp_path, DIGEST)
