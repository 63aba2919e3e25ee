"""Files that change together with the ledger."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from ruvera.election import files
from ruvera.errors import InputError

PENDING_SUFFIX = ".pending"


class StagedFile:
    """The next content of `path` is written before a commit, and only renamed after it.

    So a full disk stops a command before it changes the ledger.
    """

    def __init__(self, path: Path, *, is_private: bool = False) -> None:
        self.path = path
        self._target_path = path.resolve() if path.is_symlink() else path
        self.pending_path = self._target_path.with_suffix(PENDING_SUFFIX)
        self._is_private = is_private

    def stage_content(self, data: bytes) -> None:
        """Durably and atomically make `data` the content of `pending_path`."""
        temporary_path = self._target_path.with_suffix(".tmp")
        try:
            temporary_path.unlink(missing_ok=True)
            files.write_new_file(temporary_path, data, is_private=self._is_private)
            # The mode is copied only with the group, since it could grant access to another one.
            with suppress(OSError):
                os.chown(temporary_path, -1, self.path.stat().st_gid)
                shutil.copymode(self.path, temporary_path)
            temporary_path.replace(self.pending_path)
            files.sync_directory(self._target_path.parent)
        except OSError as error:
            raise InputError(
                f"cannot write {self.pending_path}: {error.strerror}. An amendment is submitted "
                "only after it is stored, so correct this and repeat the command"
            ) from error

    def publish_content(self) -> None:
        """Durably replace `path` with the staged content."""
        self.pending_path.replace(self._target_path)
        files.sync_directory(self._target_path.parent)

    def discard_content(self) -> None:
        """Delete the staged content, if there is any."""
        self.pending_path.unlink(missing_ok=True)
