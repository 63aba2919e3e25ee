"""A new directory survives a power loss, as the files in it do."""

import pytest

from ruvera.election import files
from ruvera.server.database import Database


def stage_output(directory):
    with files.stage_directory(directory):
        pass


@pytest.mark.parametrize("create", [stage_output, lambda path: Database(path, bytes(32)).close()])
def test_parent_of_each_new_directory_is_synced(create, tmp_path, monkeypatch):
    synced_directories = set()
    monkeypatch.setattr(files, "sync_directory", synced_directories.add)
    create(tmp_path / "parent" / "child")
    assert synced_directories >= {tmp_path, tmp_path / "parent"}
