"""Reads a record from a directory or a ZIP archive, with a bound on every read."""

import io
import json
import shutil
import zipfile
import zlib
from codecs import BOM_UTF8
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO, TypeVar, cast

import msgspec

from ruvera.election.checkpoint import Checkpoint
from ruvera.election.files import decode_versioned_json
from ruvera.election.manifest import MANIFEST_FILE, decode_manifest
from ruvera.election.record import CHECKPOINT_FILE, RECORD_FILES, RESULT_FILE, SAVED_CHECKPOINT_FILE
from ruvera.election.result import RESULT_VERSION, ElectionResult
from ruvera.election.roll import ROLL_FILE, compute_roll_file_size
from ruvera.errors import InputError, VerificationError

T = TypeVar("T")

# A line holds up to 4 MiB of a set's evidence, in base64.
MAX_DOCUMENT_BYTES = 6 << 20
_READ_BUFFER_BYTES = 1 << 20
_ZIP_ENCRYPTED_FLAG = 1


class RecordFiles:
    """The files of a record of any version. They stay open until `exit_stack` closes."""

    def __init__(self, root: Path | zipfile.Path, exit_stack: ExitStack) -> None:
        self._root = root
        self._exit_stack = exit_stack
        missing_names = [name for name in RECORD_FILES if not (root / name).is_file()]
        if missing_names not in ([], [RESULT_FILE]):
            raise VerificationError(f"record is missing {', '.join(missing_names)}")
        self._has_result = not missing_names

    def read_manifest(self, decode: Callable[[bytes], T]) -> T:
        """Return `decode` of the manifest file's content."""
        with _treat_as_fault():
            return decode(self._read_document(MANIFEST_FILE))

    def read_result(self, result_type: type[T], latest_version: int) -> T | None:
        """Return the content of the result file, if there is one."""
        if not self._has_result:
            return None
        with _treat_as_fault():
            data = self._read_document(RESULT_FILE)
            return decode_versioned_json(data, result_type, latest_version, RESULT_FILE)

    def read_checkpoint(self, checkpoint_type: type[T]) -> T:
        """Return the content of the checkpoint file."""
        return _decode_json(self._read_document(CHECKPOINT_FILE), checkpoint_type, CHECKPOINT_FILE)

    def read_saved_checkpoint(self) -> Checkpoint | None:
        """Return the content of the exporter's saved checkpoint, if there is one."""
        name = SAVED_CHECKPOINT_FILE
        if not (self._root / name).is_file():
            return None
        return _decode_json(self._read_document(name), Checkpoint, name)

    def read_lines(self, file_name: str, line_type: type[T]) -> Iterator[T]:
        """Yield each JSON line of `file_name`."""
        stream = self._open_file(file_name)
        lines = iter(lambda: stream.readline(MAX_DOCUMENT_BYTES + 1), b"")
        for line_number, line in enumerate(lines, 1):
            description = f"{file_name} line {line_number}"
            _check_document(line, description)
            yield _decode_json(line, line_type, description)

    def extract_roll(self, max_bytes: int) -> Path:
        """Return the path of the roll, or of a temporary copy, for worker processes to map."""
        path = self._root / ROLL_FILE
        if isinstance(path, Path):
            return path
        file_size = path.root.getinfo(ROLL_FILE).file_size
        if file_size > max_bytes:
            raise VerificationError(
                f"{ROLL_FILE} has {file_size} bytes, expected at most {max_bytes}"
            )
        copy_path = Path(self._exit_stack.enter_context(TemporaryDirectory())) / ROLL_FILE
        with copy_path.open("wb") as stream:
            shutil.copyfileobj(self._open_file(ROLL_FILE), stream)
        return copy_path

    def _open_file(self, file_name: str) -> IO[bytes]:
        stream = self._exit_stack.enter_context((self._root / file_name).open("rb"))
        # An archive member's own readline works in blocks of 512 bytes.
        return io.BufferedReader(cast(io.RawIOBase, stream), _READ_BUFFER_BYTES)

    def _read_document(self, file_name: str) -> bytes:
        data = self._open_file(file_name).read(MAX_DOCUMENT_BYTES + 1)
        _check_document(data, file_name)
        return data


class RecordReader:
    """The unverified content of a record of the current version."""

    def __init__(self, files: RecordFiles) -> None:
        self.manifest = files.read_manifest(decode_manifest)
        self.result = files.read_result(ElectionResult, RESULT_VERSION)
        self.checkpoint = files.read_checkpoint(Checkpoint)
        self.saved_checkpoint = files.read_saved_checkpoint()
        self.read_lines = files.read_lines
        self.extract_roll = partial(files.extract_roll, compute_roll_file_size(self.manifest))


@contextmanager
def open_record(path: Path) -> Iterator[RecordReader]:
    """Open the record of the current version at `path`."""
    with open_record_files(path) as files:
        yield RecordReader(files)


@contextmanager
def open_record_files(path: Path) -> Iterator[RecordFiles]:
    """Open the record directory or archive at `path`."""
    with ExitStack() as exit_stack:
        if path.is_dir():
            yield RecordFiles(path, exit_stack)
            return
        try:
            archive = exit_stack.enter_context(zipfile.ZipFile(path))
            _check_archive_members(archive)
            yield RecordFiles(zipfile.Path(archive), exit_stack)
        except (
            zipfile.BadZipFile,
            zlib.error,
            EOFError,
            NotImplementedError,
            UnicodeDecodeError,
        ) as error:
            raise VerificationError(f"{path} is not an intact ZIP archive: {error}") from error


@contextmanager
def _treat_as_fault() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise VerificationError(str(error)) from error


def _check_archive_members(archive: zipfile.ZipFile) -> None:
    # With a duplicate or an alias such as "./result.json", an unzip program could extract a file
    # other than the verified one.
    remaining_names = {*RECORD_FILES, SAVED_CHECKPOINT_FILE}
    for member in archive.infolist():
        if member.filename not in remaining_names or member.flag_bits & _ZIP_ENCRYPTED_FLAG:
            raise VerificationError(
                f"archive member {member.filename!r} is unexpected, duplicated or encrypted"
            )
        if member.header_offset < 0:
            raise zipfile.BadZipFile(f"{member.filename} has a negative offset")
        # The other methods decompress without a bound on memory.
        if member.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
            raise zipfile.BadZipFile(f"{member.filename} is neither stored nor deflated")
        remaining_names.remove(member.filename)


def _check_document(data: bytes, description: str) -> None:
    """Refuse a duplicate key, of which another program could show the unverified value."""

    def check_keys(pairs: list[tuple[str, object]]) -> None:
        if len(dict(pairs)) < len(pairs):
            key = Counter(key for key, _ in pairs).most_common(1)[0][0]
            raise VerificationError(f"{description} has the duplicate key {key[:64]!r}")

    if len(data) > MAX_DOCUMENT_BYTES:
        raise VerificationError(f"{description} exceeds {MAX_DOCUMENT_BYTES} bytes")
    try:
        json.loads(
            data.removeprefix(BOM_UTF8).decode(), object_pairs_hook=check_keys, parse_int=len
        )
    except (json.JSONDecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"{description} is malformed: {error}") from error


def _decode_json(data: bytes, value_type: type[T], description: str) -> T:
    try:
        return msgspec.json.decode(data, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"{description} is malformed: {error}") from error
