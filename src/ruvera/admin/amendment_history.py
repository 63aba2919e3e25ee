"""The officer's own copy of the committed amendments, in case a recovery drops some."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from secrets import token_hex

import msgspec
from msgspec.structs import replace

from ruvera.admin.staged_file import PENDING_SUFFIX, StagedFile
from ruvera.api.officer_responses import PastRecovery
from ruvera.election import files
from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

AMENDMENT_HISTORY_VERSION = 2
# An amendment takes about 300 bytes.
_MAX_HISTORY_BYTES = 2**30


class HistoryDocument(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The amendments and the recoveries that one computer has seen.

    The ledger has `amendments`, or they are being restored. It lacks the `dropped` ones, which
    only another recovery may restore, and the `superseded` ones, which are never restored.
    `former_indexes` has, by the key of an addition, the voter index that its member had before.
    A history `is_new` until a command has read the ledger while no recovery awaits the officer.
    """

    version: int = AMENDMENT_HISTORY_VERSION
    amendments: list[Amended] = []
    dropped: list[Amended] = []
    superseded: list[Amended] = []
    recovery_ids: list[Bytes32] = []
    former_indexes: dict[bytes, int] = {}
    roll_root: bytes = b""
    is_new: bool = False

    def count_survivors(self, recoveries: Sequence[PastRecovery]) -> int | None:
        """Return how many amendments outlasted the new ones of `recoveries`, if any is new."""
        unseen = (item for item in recoveries if item.recovery_id not in self.recovery_ids)
        return min((item.amendment_count for item in unseen), default=None)

    def encode_json(self) -> bytes:
        """Return the content of the file, in the current version."""
        return files.encode_json_document(replace(self, version=AMENDMENT_HISTORY_VERSION))


class AmendmentHistory(StagedFile):
    """The file of one election in `directory`. Whoever writes it holds that directory's lock."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        super().__init__(directory / f"amendments-{manifest.digest.hex()[:16]}.json")

    def read_document(self) -> HistoryDocument:
        """Return the stored amendments without verifying them, or raise InputError."""
        return _read_document(self.path) if self.path.exists() else HistoryDocument(is_new=True)

    def write_document(self, document: HistoryDocument) -> None:
        """Durably replace the stored document, and any staged one."""
        self.stage_content(document.encode_json())
        self.publish_content()

    def create_extension_file(self) -> StagedFile:
        """Return a file of its own for an extension, which is staged without the lock."""
        return StagedFile(self.path.with_stem(f"{self.path.stem}-{token_hex(4)}"))

    def read_extension_files(self) -> Iterator[tuple[Path, HistoryDocument]]:
        """Yield the path and the content of each staged extension."""
        for path in sorted(self.path.parent.glob(f"{self.path.stem}-*{PENDING_SUFFIX}")):
            with suppress(FileNotFoundError):
                yield path, _read_document(path)

    def delete_extension_files(self, amendment_count: int) -> None:
        """Delete the staged extensions that the first `amendment_count` amendments have decided."""
        for path, document in self.read_extension_files():
            if all(item.sequence <= amendment_count for item in document.amendments):
                path.unlink(missing_ok=True)

    def read_pending_document(self) -> HistoryDocument | None:
        """Return what an interrupted command has staged. Its amendment is the last."""
        return _read_document(self.pending_path) if self.pending_path.exists() else None


def check_roll_is_unamended(directory: Path, manifest: Manifest) -> None:
    """Raise InputError if another election's history in `directory` amends `manifest`'s roll."""
    own_stem = AmendmentHistory(directory, manifest).path.stem
    for path in sorted(directory.glob(f"amendments-{'[0-9a-f]' * 16}.*")):
        if path.stem == own_stem or path.suffix not in (".json", PENDING_SUFFIX):
            continue
        document = _read_document(path)
        # A history of version 1 names no roll.
        if document.roll_root in (manifest.roll_root, b"") and any(
            item.kind is not AmendmentKind.EXTEND for item in document.amendments
        ):
            raise InputError(
                f"{path} shows that another election has amended this roll, so its replaced and "
                "revoked codes would work again, and its new codes would not. Import the member "
                "list again, into a new election directory and a new codes file"
                + ("" if document.roll_root else ". If you have done so, move that file elsewhere")
            )


def _read_document(path: Path) -> HistoryDocument:
    data = files.read_bounded_file(path, "amendment history", _MAX_HISTORY_BYTES)
    return files.decode_versioned_json(data, HistoryDocument, AMENDMENT_HISTORY_VERSION, str(path))
