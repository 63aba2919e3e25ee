"""A new directory survives a power loss, as the files in it do."""

import pytest

from ruvera.election import files
from ruvera.errors import InputError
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


def test_second_command_does_not_delete_the_staged_output_of_a_running_one(tmp_path):
    with files.stage_directory(tmp_path) as directory:
        (directory / "first").touch()
        with pytest.raises(InputError, match="another command"):
            stage_output(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["first"]
