"""The log in a real data directory: full disks, failed syncs, damage and SIGKILL."""

import asyncio
import errno
import multiprocessing
import os
import resource
import time
from contextlib import closing
from itertools import count
from random import Random

import pytest

from ruvera.runtime import Put, PutLogValue, ReplaceRecords, Table
from ruvera.server.database import (
    DATABASE_FILE_NAME,
    LOG_FILE_BYTES,
    LOG_FILE_NAME,
    Database,
    StorageError,
)
from ruvera.server.storage import BlockingStorage, GroupCommitStorage
from ruvera.server.synced_file import DiskFile
from tests.server.support import TIMEOUT_S, wait_until

DIGEST = bytes(32)


def create_record(index):
    return Random(index).randbytes(20_000)


def create_round(index):
    return [ReplaceRecords(index, [create_record(index)]), PutLogValue(b"lock", b"%d" % index)]


def open_directory(directory):
    return closing(BlockingStorage(directory, DIGEST))


def count_verified_rounds(storage):
    records = storage.read_records(0, 10**6)
    assert records == [create_record(index) for index in range(len(records))]
    assert storage.get_log_value(b"lock") == (b"%d" % (len(records) - 1) if records else None)
    return len(records)


def test_superseded_locks_take_no_space(tmp_path):
    with open_directory(tmp_path) as storage:
        for index in range(200):
            storage.write([PutLogValue(b"lock", bytes([index]) * 70_000)])
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < LOG_FILE_BYTES + 300_000


def test_start_reads_no_block(tmp_path, monkeypatch):
    with open_directory(tmp_path) as storage:
        for index in range(150):
            storage.write(create_round(index))
    first_keys, scan = [], Database.scan

    def record_scan(database, table, first_key, limit):
        first_keys.append((first_key, limit))
        return scan(database, table, first_key, limit)

    monkeypatch.setattr(Database, "scan", record_scan)
    with open_directory(tmp_path) as storage:
        assert first_keys == [(b"", 1)]
        assert count_verified_rounds(storage) == 150


@pytest.mark.parametrize("damage", ["delete", "truncate", "flip"])
def test_damaged_log_file_is_reported_at_every_start(tmp_path, damage):
    with open_directory(tmp_path) as storage:
        storage.write(create_round(0))
    path = tmp_path / LOG_FILE_NAME
    if damage == "delete":
        path.unlink()
    elif damage == "truncate":
        os.truncate(path, 10_000)
    else:
        path.write_bytes(path.read_bytes().replace(create_record(0)[:50], bytes(50)))
    for _ in range(2):
        with pytest.raises(StorageError, match=r"is corrupt .*log file.*; move it away"):
            Database(tmp_path, DIGEST)


def test_flipped_bit_in_a_block_is_reported_when_it_is_read(tmp_path):
    with open_directory(tmp_path) as storage:
        storage.write([*create_round(0), Put(Table.METADATA, b"term", b"1")])
    path, content = tmp_path / DATABASE_FILE_NAME, create_record(0)[:20]
    path.write_bytes(path.read_bytes().replace(content, bytes([content[0] ^ 1]) + content[1:]))
    with (
        open_directory(tmp_path) as storage,
        pytest.raises(StorageError, match="checksum mismatch in table log"),
    ):
        storage.read_records(0, 1)


@pytest.mark.parametrize("max_file_bytes", [20_000, 100_000, LOG_FILE_BYTES + 500_000])
def test_full_disk_keeps_every_acknowledged_round(tmp_path, max_file_bytes):
    limits, acknowledged_count = resource.getrlimit(resource.RLIMIT_FSIZE), 0
    with open_directory(tmp_path) as storage:
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, limits[1]))
        try:
            with pytest.raises(StorageError, match="check the disk's free space"):
                while acknowledged_count < 1000:
                    storage.write(create_round(acknowledged_count))
                    acknowledged_count += 1
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    with open_directory(tmp_path) as storage:
        assert count_verified_rounds(storage) - acknowledged_count in (0, 1)


def test_directory_that_was_created_on_a_full_disk_opens_later(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (LOG_FILE_BYTES // 2, limits[1]))
    try:
        with pytest.raises(StorageError, match="check the disk's free space"):
            Database(tmp_path, DIGEST)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    with open_directory(tmp_path) as storage:
        assert count_verified_rounds(storage) == 0


async def test_failed_sync_aborts_without_a_retry_or_an_acknowledgement(
    tmp_path, monkeypatch, exit_statuses, caplog
):
    sync_calls, acknowledged = [], asyncio.Event()

    def fail_sync(file):
        sync_calls.append(file)
        raise OSError(errno.EIO, "Input/output error")

    with (
        closing(Database(tmp_path, DIGEST)) as database,
        closing(GroupCommitStorage(database)) as storage,
    ):
        monkeypatch.setattr(DiskFile, "sync", fail_sync)
        storage.write(create_round(0), acknowledged.set)
        await wait_until(lambda: exit_statuses)
    assert (exit_statuses.pop(), len(sync_calls), acknowledged.is_set()) == (1, 1, False)
    assert "Input/output error" in caplog.text


def write_until_killed(directory, acknowledged_count):
    with open_directory(directory) as storage:
        for index in count(acknowledged_count.value):
            rows = [Put(Table.METADATA, b"term", b"%d" % index)] if index % 7 == 0 else []
            storage.write([*rows, *create_round(index)])
            acknowledged_count.value = index + 1


def test_sigkill_keeps_every_acknowledged_round_and_whole_transactions(tmp_path):
    context = multiprocessing.get_context("forkserver")
    acknowledged_count = context.RawValue("q", 0)
    for _ in range(5):
        min_count, deadline_s = acknowledged_count.value + 10, time.monotonic() + TIMEOUT_S
        process = context.Process(target=write_until_killed, args=(tmp_path, acknowledged_count))
        process.start()
        while acknowledged_count.value < min_count and time.monotonic() < deadline_s:
            time.sleep(0.001)
        process.kill()
        process.join()
        with open_directory(tmp_path) as storage:
            round_count = count_verified_rounds(storage)
            assert min_count <= acknowledged_count.value <= round_count
            assert int(storage.get(Table.METADATA, b"term")) == (round_count - 1) // 7 * 7
        acknowledged_count.value = round_count
