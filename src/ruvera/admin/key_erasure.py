"""Erases a server's secret keys.

The public ledger holds each server's share of the election key, encrypted to its identity. A
majority of identity keys could therefore decrypt single subtotals at any later time.
"""

import os
from pathlib import Path

from ruvera.election.files import sync_directory
from ruvera.election.identity import SECRET_KEYS_FILE, TLS_KEY_FILE
from ruvera.errors import InputError


def find_secret_key_files(key_directory: Path) -> list[Path]:
    """Return the secret key files in `key_directory`, or raise InputError if it has none."""
    candidates = (key_directory / SECRET_KEYS_FILE, key_directory / TLS_KEY_FILE)
    paths = [path for path in candidates if path.is_file()]
    if not paths:
        raise InputError(f"{key_directory} holds no secret keys")
    return paths


def erase_file(path: Path) -> None:
    """Overwrite `path` with zeros, then delete it."""
    with path.open("r+b") as stream:
        stream.write(bytes(path.stat().st_size))
        stream.flush()
        os.fsync(stream.fileno())
    path.unlink()
    sync_directory(path.parent)
