"""The file store is private, exclusive and atomic."""

import os
import stat

import pytest

from ruvera.client.state_store import open_file_store
from ruvera.errors import InputError
from tests.support.elections import create_test_election

MANIFEST = create_test_election(1, 10).manifest


def test_state_is_private_and_specific_to_voter_and_election(tmp_path):
    with open_file_store(tmp_path, MANIFEST, 0) as store:
        store.save(b"first")
        store.save(b"second")
    assert stat.S_IMODE(store.path.stat().st_mode) == 0o600
    assert stat.S_IMODE(store.path.parent.stat().st_mode) == 0o700
    other_manifest = create_test_election(1, 10, seed=1).manifest
    for manifest, voter_index, expected in [
        (MANIFEST, 0, b"second"),
        (MANIFEST, 1, None),
        (other_manifest, 0, None),
    ]:
        with open_file_store(tmp_path, manifest, voter_index) as store:
            assert store.load() == expected


def test_store_cannot_be_opened_twice(tmp_path):
    with (
        open_file_store(tmp_path, MANIFEST, 0),
        pytest.raises(InputError, match="another process"),
        open_file_store(tmp_path, MANIFEST, 0),
    ):
        pass


def test_failed_fsync_keeps_the_previous_state(tmp_path, monkeypatch):
    def fail_fsync(_descriptor):
        raise OSError("Input/output error")

    with open_file_store(tmp_path, MANIFEST, 0) as store:
        store.save(b"first")
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(os, "fsync", fail_fsync)
            store.save(b"second")
        assert store.load() == b"first"
        store.save(b"third")
        assert store.load() == b"third"


def test_write_syncs_the_file_before_its_rename_and_the_directory_after(tmp_path, monkeypatch):
    def record_fsync(descriptor):
        calls.append((stat.S_ISDIR(os.fstat(descriptor).st_mode), store.load()))

    calls = []
    with open_file_store(tmp_path, MANIFEST, 0) as store:
        store.save(b"first")
        monkeypatch.setattr(os, "fsync", record_fsync)
        store.save(b"second")
    assert calls == [(False, b"first"), (True, b"second")]


def test_damaged_copy_is_never_returned(tmp_path):
    with open_file_store(tmp_path, MANIFEST, 0) as store:
        store.save(b"state")
        data = store.path.read_bytes()
        for index in range(len(data)):
            store.path.write_bytes(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :])
            assert store.load() == b"state"
        for damaged_data in (b"", data[:7], bytes(len(data))):
            store.path.write_bytes(damaged_data)
            assert store.load() == b""


def test_first_write_makes_new_directories_durable(tmp_path, monkeypatch):
    synced_directories = []
    monkeypatch.setattr("ruvera.client.state_store.sync_directory", synced_directories.append)
    with open_file_store(tmp_path / "state", MANIFEST, 0) as store:
        store.save(b"first")
        store.save(b"second")
    assert synced_directories == [tmp_path, tmp_path / "state"]
