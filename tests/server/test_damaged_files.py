"""A damaged data directory gives its stored values, or an error with the remedy.

RUVERA_DAMAGE_SEEDS=100-200 runs other seeds.
"""

import os
import shutil
import sqlite3
from contextlib import closing
from random import Random

import pytest

from ruvera.errors import RuveraError
from ruvera.runtime import EraseRange, Put, PutLogValue, ReplaceRecords, Table
from ruvera.server.database import Database, StorageError
from ruvera.server.storage import BlockingStorage, GroupCommitStorage

FIRST_SEED, END_SEED = map(int, os.environ.get("RUVERA_DAMAGE_SEEDS", "0-3").split("-"))
DIGEST = bytes(32)
FILE_NAMES = ("tally.sqlite", "tally.sqlite-wal", "tally.log")
KEYS = [bytes([index]) * 8 for index in range(1, 7)]


def read_values(storage):
    metadata = [storage.get(Table.METADATA, key) for key in KEYS]
    return metadata, storage.read_records(0, 100), storage.get_log_value(b"lock")


def write_killed_directory(tmp_path, rng):
    """Return a copy from before the close, whose last transaction has only a row."""
    for keys in (KEYS[:3], KEYS[3:]):
        with closing(BlockingStorage(tmp_path / "original", DIGEST)) as storage:
            for key in keys:
                record_count = len(storage.read_records(0, 100))
                records = ReplaceRecords(record_count, [rng.randbytes(200)])
                storage.write([records, PutLogValue(b"lock", key)])
                storage.write([Put(Table.METADATA, key, rng.randbytes(50))])
            shutil.copytree(tmp_path / "original", tmp_path / "killed", dirs_exist_ok=True)
            expected = read_values(storage)
    return tmp_path / "killed", expected


def damage_content(content, kind, rng):
    if kind == "flip":
        # Most bytes of these files are padding.
        offsets = [offset for offset, value in enumerate(content[: 2**17]) if value]
        offset = rng.choice(offsets)
        return (
            content[:offset]
            + bytes([content[offset] ^ 1 << rng.randrange(8)])
            + content[offset + 1 :]
        )
    return content[: rng.randrange(len(content))] if kind == "truncate" else b""


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
@pytest.mark.parametrize("file_name", FILE_NAMES)
@pytest.mark.parametrize(("kind", "trial_count"), [("flip", 30), ("truncate", 5), ("empty", 1)])
def test_damage_is_harmless_or_reported(tmp_path, seed, file_name, kind, trial_count):
    rng = Random(seed)
    killed, expected = write_killed_directory(tmp_path, rng)
    for _ in range(trial_count):
        directory = shutil.copytree(killed, tmp_path / "damaged")
        path, log_path = directory / file_name, directory / "tally.log"
        path.write_bytes(damage_content(path.read_bytes(), kind, rng))
        log_content, is_open = log_path.read_bytes(), False
        try:
            with closing(Database(directory, DIGEST)) as database:
                is_open = True
                assert read_values(database) == expected
        except RuveraError as error:
            assert "corrupt" in str(error)
            assert is_open or log_path.read_bytes() == log_content
        shutil.rmtree(directory)


def test_loss_of_the_last_transaction_is_reported(tmp_path):
    directory, _ = write_killed_directory(tmp_path, Random(0))
    os.truncate(path := directory / "tally.sqlite-wal", path.stat().st_size - 1)
    with pytest.raises(StorageError, match="older than the log file"):
        Database(directory, DIGEST)


def test_row_whose_type_became_text_is_still_read(tmp_path):
    with closing(BlockingStorage(tmp_path, DIGEST)) as storage:
        storage.write([Put(Table.EVIDENCE, b"key", b"\xff\x00\xfe")])
    with closing(sqlite3.connect(tmp_path / "tally.sqlite")) as connection, connection:
        connection.execute("UPDATE evidence SET value = CAST(value AS TEXT)")
    with closing(Database(tmp_path, DIGEST)) as database:
        assert database.get(Table.EVIDENCE, b"key") == b"\xff\x00\xfe"


def test_erasure_does_not_keep_all_its_pages_in_memory(tmp_path):
    with closing(BlockingStorage(tmp_path, DIGEST)) as storage:
        storage.write([Put(Table.EVIDENCE, bytes([key]), bytes(2**20)) for key in range(32)])
    with closing(Database(tmp_path, DIGEST)) as database:
        database.stage([EraseRange(Table.EVIDENCE, b"", b"\xff")])
        assert (tmp_path / "tally.sqlite-wal").stat().st_size > 24 * 2**20


async def test_close_finishes_a_pending_erasure(tmp_path):
    with closing(BlockingStorage(tmp_path, DIGEST)) as storage:
        storage.write([Put(Table.EVIDENCE, b"key", b"encrypted share")])
    with closing(Database(tmp_path, DIGEST)) as database:
        storage = GroupCommitStorage(database)
        storage.write([EraseRange(Table.EVIDENCE, b"key", b"key")])
        storage.close()
    assert not any(b"encrypted share" in path.read_bytes() for path in tmp_path.iterdir())
