"""A server writes its closing record without blocking its event loop."""

import asyncio
import errno
import os
import threading
from contextlib import closing

import pytest

from ruvera.errors import InputError
from ruvera.server.key_directory_store import BackgroundKeyDirectoryStore


def test_queued_updates_share_one_write_on_another_thread(tmp_path, monkeypatch):
    fsync, fsync_threads = os.fsync, []

    def record_fsync(descriptor):
        fsync_threads.append(threading.current_thread())
        fsync(descriptor)

    async def cast_votes(terms):
        results = asyncio.Queue()
        with closing(BackgroundKeyDirectoryStore(tmp_path, bytes(32))) as store:
            for term in terms:
                store.update_record_later(
                    lambda record, term=term: record.cast_vote(term), results.put_nowait
                )
            return [await results.get() for _ in terms], store.read_record().voted_term

    monkeypatch.setattr(os, "fsync", record_fsync)
    assert asyncio.run(cast_votes([3, 5, 5, 4, 6])) == ([True, True, False, False, True], 6)
    assert len(fsync_threads) == 4 and threading.current_thread() not in fsync_threads


def test_full_key_volume_stops_the_server_with_its_cause(tmp_path, monkeypatch):
    errors = []

    def fail_fsync(_descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    async def cast_vote():
        with closing(BackgroundKeyDirectoryStore(tmp_path, bytes(32))) as store:
            store.update_record_later(lambda record: record.cast_vote(1), errors.append)

    monkeypatch.setattr(os, "fsync", fail_fsync)
    monkeypatch.setattr("ruvera.server.fatal.abort_process", errors.append)
    asyncio.run(cast_vote())
    [error] = errors
    assert "No space left on device" in str(error) and "key directory" in str(error)


def test_truncated_record_names_its_remedy(tmp_path):
    with closing(BackgroundKeyDirectoryStore(tmp_path, bytes(32))) as store:
        store.register_election()
        [path] = tmp_path.iterdir()
        path.write_bytes(path.read_bytes()[:10])
        with pytest.raises(InputError, match=r"malformed .* latest backup"):
            store.read_record()
