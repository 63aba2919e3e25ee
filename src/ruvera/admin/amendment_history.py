"""The officer's own copy of the committed amendments, in case a recovery drops some."""

import os
from pathlib import Path

import msgspec

from ruvera.election import files
from ruvera.election.amendments import Amended
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

AMENDMENT_HISTORY_VERSION = 1
# An amendment takes about 300 bytes.
_MAX_HISTORY_BYTES = 2**30


class _HistoryFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    amendments: list[Amended]


class AmendmentHistory:
    """A file for one election, in the writable `directory`."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self.path = directory / f"amendments-{manifest.digest.hex()[:16]}.json"

    def verify_writable(self) -> None:
        """Raise InputError now, rather than after a commit, if the file cannot be written."""
        if not os.access(self.path.parent, os.W_OK):
            raise InputError(
                f"cannot write {self.path}, which keeps a copy of each amendment in case a "
                "recovery drops it; make its directory writable"
            )

    def read_amendments(self) -> list[Amended]:
        """Return the stored amendments without verifying them, or raise InputError."""
        if not self.path.exists():
            return []
        data = files.read_bounded_file(self.path, "amendment history", _MAX_HISTORY_BYTES)
        version = AMENDMENT_HISTORY_VERSION
        return files.decode_versioned_json(data, _HistoryFile, version, str(self.path)).amendments

    def write_amendments(self, amendments: list[Amended]) -> None:
        """Durably replace the stored amendments, unless a concurrent command has stored more."""
        with files.lock_directory(self.path.parent):
            if self.read_amendments()[: len(amendments)] == amendments:
                return
            document = _HistoryFile(AMENDMENT_HISTORY_VERSION, amendments)
            files.replace_file(self.path, files.encode_json_document(document))
