"""What a trustee's holder has done for the trustees' part of one election key.

It is stored in the key directory, since a data directory may be lost. The holder's commands write
it, and the running trustee only reads it.
"""

from pathlib import Path

import msgspec

from ruvera.election.closing_record import DAMAGED_RECORD_REMEDY
from ruvera.election.files import (
    decode_versioned_json,
    encode_json_document,
    lock_path,
    read_bounded_file,
    replace_file,
    sync_directory,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.trustee.keys import SECRET_KEYS_FILE, find_trustee_index, load_trustee_keys

KEY_RECORD_VERSION = 1


class KeyRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`confirmed_root` is the only closing root that the trustee endorses, in hexadecimal."""

    version: int = KEY_RECORD_VERSION
    is_backup_proved: bool = False
    confirmed_root: str | None = None


class KeyRecordFile:
    """The KeyRecord of the election of `manifest` in `key_directory`."""

    def __init__(self, manifest: Manifest, key_directory: Path) -> None:
        if not manifest.has_trustee_key:
            raise InputError(
                "in this election the servers hold the whole election key, so trustees neither "
                "prove a backup nor confirm the turnout"
            )
        self._manifest = manifest
        self._directory = key_directory
        self._identity_index = find_trustee_index(manifest, load_trustee_keys(key_directory))
        self._path = key_directory / f"election-{manifest.digest.hex()}.json"

    def read_record(self) -> KeyRecord:
        """Return the stored record, or raise InputError if it is damaged."""
        if not self._path.exists():
            return KeyRecord()
        data = read_bounded_file(self._path, "trustee's key record")
        try:
            return decode_versioned_json(data, KeyRecord, KEY_RECORD_VERSION, str(self._path))
        except InputError as error:
            raise InputError(f"{error}. {DAMAGED_RECORD_REMEDY}") from error

    def read_durable_root(self) -> str | None:
        """Return `confirmed_root`, after an fsync that its writer may not have finished."""
        if (root := self.read_record().confirmed_root) is not None:
            sync_directory(self._directory)
        return root

    def prove_backup(self, backup_directory: Path) -> None:
        """Record that `backup_directory` has a separate copy of the keys, or raise InputError."""
        index = find_trustee_index(self._manifest, load_trustee_keys(backup_directory))
        if index != self._identity_index:
            name = self._manifest.trustees[index].name
            raise InputError(f"{backup_directory} has the keys of trustee {name}, and not yours")
        original, backup = (item / SECRET_KEYS_FILE for item in (self._directory, backup_directory))
        if backup.samefile(original):
            raise InputError(f"{backup} is the same file as {original}, and not a copy")
        # Only a trial on one machine needs no browser certificates.
        is_trial = not self._manifest.requires_browser_certificates
        if backup.stat().st_dev == original.stat().st_dev and not is_trial:
            raise InputError(
                f"{backup_directory} is on the same file system as {self._directory}, so one "
                "failure would lose both; copy the keys to another device, such as a USB stick"
            )
        with lock_path(self._directory):
            self._write_record(msgspec.structs.replace(self.read_record(), is_backup_proved=True))

    def confirm_root(self, root: str) -> None:
        """Durably store the hexadecimal `root`, or raise InputError if another one is stored."""
        with lock_path(self._directory):
            record = self.read_record()
            if record.confirmed_root not in (None, root):
                raise InputError(
                    f"you have already confirmed the closing root {record.confirmed_root}. Two "
                    "totals can reveal ballots, so this one stays encrypted; tell the officer"
                )
            self._write_record(msgspec.structs.replace(record, confirmed_root=root))

    def _write_record(self, record: KeyRecord) -> None:
        replace_file(self._path, encode_json_document(record))
