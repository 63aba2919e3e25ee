"""The officer's own copy of the committed amendments, in case a recovery drops some."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from secrets import token_hex

import msgspec

from ruvera.admin.staged_file import PENDING_SUFFIX, StagedFile
from ruvera.api.officer_responses import PastRecovery
from ruvera.election import files
from ruvera.election.amendments import AmendmentKind, AnyAmendment
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

AMENDMENT_HISTORY_VERSION = 3
# An amendment takes about 400 bytes.
_MAX_HISTORY_BYTES = 2**30


class HistoryDocument(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The amendments and the recoveries that one computer has seen.

    The ledger has `amendments`, or they are being restored. It has rejected the restoration of the
    `lost` ones. A history `is_new` until a command reads the ledger while no recovery awaits.
    A restoration changes sequence numbers, so `seen_nonces` keeps the order in which this computer
    first saw the amendments, up to the last time that the ledger lacked one.
    """

    version: int = AMENDMENT_HISTORY_VERSION
    election_id: bytes = b""
    amendments: list[AnyAmendment] = []
    lost: list[AnyAmendment] = []
    recovery_ids: list[Bytes32] = []
    is_new: bool = False
    seen_nonces: list[bytes] = []

    def may_have_been_dropped(self, recoveries: Sequence[PastRecovery]) -> bool:
        """Return whether to restore the last amendment, whose command was interrupted.

        It may have committed before a recovery. A grant is exempt, since nobody has its code.
        """
        return any(
            item.recovery_id not in self.recovery_ids and item.amendment_count < amendment.sequence
            for amendment in self.amendments[-1:]
            if not amendment.public_key
            for item in recoveries
        )

    def encode_json(self) -> bytes:
        """Return the content of the file."""
        return files.encode_json_document(self)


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

    def _read_extension_files(self) -> Iterator[tuple[Path, HistoryDocument]]:
        """Yield the path and the content of each staged extension."""
        for path in sorted(self.path.parent.glob(f"{self.path.stem}-*{PENDING_SUFFIX}")):
            with suppress(FileNotFoundError):
                yield path, _read_document(path)

    def delete_extension_files(self, amendment_count: int) -> None:
        """Delete the staged extensions that the first `amendment_count` amendments have decided."""
        for path, document in self._read_extension_files():
            if all(item.sequence <= amendment_count for item in document.amendments):
                path.unlink(missing_ok=True)

    def read_pending_documents(self) -> Iterator[tuple[Path, HistoryDocument]]:
        """Yield each file that an interrupted command has staged. Its amendment is the last."""
        if self.pending_path.exists():
            yield self.pending_path, _read_document(self.pending_path)
        yield from self._read_extension_files()


def check_roll_is_unamended(directory: Path, manifest: Manifest) -> None:
    """Raise InputError if another election's history in `directory` amends `manifest`'s roll."""
    own_stem = AmendmentHistory(directory, manifest).path.stem
    for path in sorted(directory.glob(f"amendments-{'[0-9a-f]' * 16}.*")):
        if path.stem == own_stem or path.suffix not in (".json", PENDING_SUFFIX):
            continue
        data = files.read_bounded_file(path, "amendment history", _MAX_HISTORY_BYTES)
        # An earlier release's history belongs to a roll that this release cannot use.
        if files.decode_document_version(data, AMENDMENT_HISTORY_VERSION, str(path)) < 3:
            continue
        document = _read_document(path)
        if document.election_id == manifest.election_id and any(
            item.kind is not AmendmentKind.EXTEND for item in document.amendments
        ):
            raise InputError(
                f"{path} shows that this roll was amended under another manifest, so its replaced "
                "and revoked codes would work again, and its new codes would not. Import the "
                "member list again, into a new election directory and a new codes file"
            )


def _read_document(path: Path) -> HistoryDocument:
    data = files.read_bounded_file(path, "amendment history", _MAX_HISTORY_BYTES)
    return files.decode_versioned_json(data, HistoryDocument, AMENDMENT_HISTORY_VERSION, str(path))
