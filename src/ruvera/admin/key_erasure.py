"""Erases a server's or a trustee's secret keys.

The public ledger holds each server's share of the election key, encrypted to its identity. A
majority of identity keys could therefore decrypt single subtotals at any later time.
"""

from collections.abc import Iterable
from pathlib import Path

from ruvera.election.closing_record import list_registered_elections
from ruvera.election.files import sync_directory, sync_file, write_new_file
from ruvera.election.identity import SECRET_KEYS_FILE, TLS_KEY_FILE
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

# A marker file's name is this prefix and the start of the fingerprint.
_MARKER_PREFIX = "initialized-"
_MARKER_DIGIT_COUNT = 16


def find_secret_key_files(key_directory: Path) -> list[Path]:
    """Return the secret key files in `key_directory`, or raise InputError if it has none."""
    candidates = (key_directory / SECRET_KEYS_FILE, key_directory / TLS_KEY_FILE)
    paths = [path for path in candidates if path.is_file()]
    if not paths:
        raise InputError(f"{key_directory} holds no secret keys")
    return paths


def has_erasure_begun(key_directory: Path) -> bool:
    """Return whether the identity, which is erased first, is already overwritten or deleted."""
    path = key_directory / SECRET_KEYS_FILE
    return not path.exists() or not any(path.read_bytes())


def get_marker_path(key_directory: Path, manifest: Manifest) -> Path:
    """Return the file whose existence shows that the election of `manifest` uses the keys."""
    return key_directory / f"{_MARKER_PREFIX}{manifest.digest.hex()[:_MARKER_DIGIT_COUNT]}"


def mark_keys_as_used(key_directory: Path, manifest: Manifest) -> None:
    """Create the election's marker file unless it exists, or raise InputError."""
    if not (path := get_marker_path(key_directory, manifest)).exists():
        try:
            write_new_file(path, b"")
        except OSError as error:
            raise InputError(
                f"cannot write {path}: {error.strerror}; the key directory records each election "
                "that uses its keys, so that they are not erased too early"
            ) from error


def list_unfinished_elections(key_directory: Path, finished: Iterable[Manifest]) -> list[str]:
    """Return the fingerprint prefixes of the elections that use the keys, except `finished`."""
    marker_paths = key_directory.glob(f"{_MARKER_PREFIX}*")
    prefixes = {path.name.removeprefix(_MARKER_PREFIX) for path in marker_paths}
    prefixes.update(item[:_MARKER_DIGIT_COUNT] for item in list_registered_elections(key_directory))
    return sorted(prefixes - {item.digest.hex()[:_MARKER_DIGIT_COUNT] for item in finished})


def erase_file(path: Path) -> None:
    """Overwrite `path` with zeros, then delete it."""
    with path.open("r+b") as stream:
        stream.write(bytes(path.stat().st_size))
        stream.flush()
        sync_file(stream.fileno())
    path.unlink()
    sync_directory(path.parent)
