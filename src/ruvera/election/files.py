"""Versioned JSON documents, and the durable creation and replacement of files."""

import fcntl
import os
import shutil
import sys
import tempfile
from codecs import BOM_UTF8
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from ruvera.errors import InputError
from ruvera.text.control_characters import remove_control_characters

T = TypeVar("T")

MAX_SMALL_FILE_BYTES = 2**20
_STAGING_PREFIX = "incomplete-ruvera-"


class _VersionedDocument(msgspec.Struct):
    version: int


def encode_json_document(document: object) -> bytes:
    """Return `document` as indented JSON. Values of type bytes become base64 strings."""
    return msgspec.json.format(msgspec.json.encode(document), indent=2) + b"\n"


def read_bounded_file(path: Path, description: str, max_bytes: int = MAX_SMALL_FILE_BYTES) -> bytes:
    """Return the content of `path`, or raise InputError if it exceeds `max_bytes`."""
    with path.open("rb") as stream:
        data = stream.read(max_bytes + 1)
    if len(data) > max_bytes:
        raise InputError(f"{path} is not a {description}: it exceeds {max_bytes} bytes")
    return data


def decode_document_version(data: bytes, latest_version: int, description: str) -> int:
    """Return the version of the document in `data`, or raise an InputError if it is unknown."""
    version = _decode_json(data, _VersionedDocument, description).version
    if not 1 <= version <= latest_version:
        raise InputError(
            f"{description} has version {version}; this program reads version {latest_version}"
        )
    return version


def decode_versioned_json(
    data: bytes, document_type: type[T], latest_version: int, description: str
) -> T:
    """Return the document in `data`, or raise an InputError that names `description`."""
    decode_document_version(data, latest_version, description)
    return _decode_json(data, document_type, description)


def _decode_json(data: bytes, document_type: type[T], description: str) -> T:
    try:
        return msgspec.json.decode(data.removeprefix(BOM_UTF8), type=document_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        cause = remove_control_characters(str(error))  # It may quote a field name.
        raise InputError(f"malformed {description}: {cause}") from error


@contextmanager
def create_file(
    path: Path, *, is_private: bool = False, is_temporary: bool = False
) -> Iterator[BinaryIO]:
    """Open the new file `path`; fsync it on success, and delete it on failure.

    With `is_temporary`, the caller renames the file and then syncs its directory.
    """
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if is_private else 0o666)
    try:
        with open(descriptor, "wb") as stream:
            yield stream
            stream.flush()
            sync_file(descriptor)
    except BaseException:
        path.unlink()
        raise
    if not is_temporary:
        sync_directory(path.parent)


def write_new_file(path: Path, data: bytes, *, is_private: bool = False) -> None:
    """Durably write `data` to the new file `path`."""
    with create_file(path, is_private=is_private) as stream:
        stream.write(data)


def replace_file(path: Path, data: bytes) -> None:
    """Durably and atomically make `data` the content of `path`. Hold `lock_path`."""
    temporary_path = path.with_suffix(".tmp")
    temporary_path.unlink(missing_ok=True)
    with temporary_path.open("xb") as stream:
        stream.write(data)
        stream.flush()
        sync_file(stream.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)


@contextmanager
def lock_path(path: Path, on_contention: Callable[[], None] = lambda: None) -> Iterator[None]:
    """Lock the file or directory `path`. Call `on_contention()`, which may raise, before a wait."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            on_contention()
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def stage_directory(output_directory: Path) -> Iterator[Path]:
    """Yield a staging directory whose files move into `output_directory` on success.

    `output_directory` must be missing or empty. After a failure it holds no partial output, and
    the staging directory of a killed process is deleted.
    """

    def refuse_to_wait() -> None:
        raise InputError(f"another command is writing to {output_directory}; nothing was written")

    is_new = not output_directory.exists()
    create_directory(output_directory)
    with lock_path(output_directory, refuse_to_wait):
        # The root of an empty ext4 volume holds lost+found.
        paths = [path for path in output_directory.iterdir() if path.name != "lost+found"]
        if not all(path.name.startswith(_STAGING_PREFIX) for path in paths):
            raise InputError(
                f"output directory {output_directory} is not empty; nothing was written"
            )
        for path in paths:
            shutil.rmtree(path)
        # Staging inside the output works for a mount point and for a read-only parent.
        staging_directory = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=output_directory))
        try:
            yield staging_directory
        except BaseException:
            shutil.rmtree(staging_directory)
            if is_new:
                output_directory.rmdir()
            raise
        for path in list(staging_directory.iterdir()):
            path.rename(output_directory / path.name)
        staging_directory.rmdir()
        sync_directory(output_directory)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Durably create `directory` and its missing parents, unless it exists."""
    new_directories = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(mode, parents=True, exist_ok=True)
    for path in new_directories:
        sync_directory(path.parent)


def sync_file(descriptor: int) -> None:
    """Make the file of `descriptor` durable. On macOS, fsync leaves it in the drive's cache."""
    os.fsync(descriptor)
    if sys.platform == "darwin":
        with suppress(OSError):  # Network and some removable file systems lack this operation.
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and deletion of files in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        sync_file(descriptor)
    finally:
        os.close(descriptor)
