"""The link from a site's final files to the published record."""

import zipfile
from pathlib import Path
from shutil import copyfile
from urllib.parse import urlsplit

import msgspec

from ruvera.election.record import RECORD_FILES, RESULT_FILE, SAVED_CHECKPOINT_FILE
from ruvera.errors import InputError

_ARCHIVE_FILE = "record.zip"
_LINK_FILE = "record.json"
_LINK_VERSION = 1


def check_record_url(url: str) -> None:
    """Raise InputError unless `url` is an absolute HTTPS URL."""
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InputError(f"record URL {url!r} is malformed: {error}") from error
    if not url.startswith("https://") or not parts.hostname:
        raise InputError(f"record URL is {url!r}, expected https://HOSTNAME/PATH")


def write_record_link(record_path: Path, record_url: str | None, directory: Path) -> None:
    """Write a link to `record_url` to `directory`, or to a copy of the record if that is None."""
    if record_url is None:
        _write_archive(record_path, directory / _ARCHIVE_FILE)
    link = {"version": _LINK_VERSION, "url": record_url or _ARCHIVE_FILE}
    (directory / _LINK_FILE).write_bytes(msgspec.json.encode(link))


def _write_archive(record_path: Path, archive_path: Path) -> None:
    if not record_path.is_dir():
        copyfile(record_path, archive_path)
        return
    # Only the record's own files: the directory may also hold private ones.
    with zipfile.ZipFile(archive_path, "w", strict_timestamps=False) as archive:
        for file_name in (*RECORD_FILES, SAVED_CHECKPOINT_FILE):
            # A cancelled election has no result.
            is_optional = file_name in (RESULT_FILE, SAVED_CHECKPOINT_FILE)
            if not is_optional or (record_path / file_name).exists():
                archive.write(record_path / file_name, file_name)
