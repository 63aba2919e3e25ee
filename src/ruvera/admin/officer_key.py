"""The officer's signing key, and the codes that it issues in amendments."""

from pathlib import Path
from random import Random

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SEED_SIZE, SigningKey
from ruvera.election import files
from ruvera.election.credentials import SECRET_SIZE, Credential
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

OFFICER_KEY_VERSION = 1


class _OfficerKeyFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    officer_seed: Bytes32


def get_default_key_path(election_directory: Path) -> Path:
    """Return a path beside `election_directory`, whose content is public."""
    directory = election_directory.resolve()
    return directory.parent / f"{directory.name}-officer-key.json"


def load_or_create_officer_key(path: Path, rng: Random) -> SigningKey:
    """Return the key in `path`, after durably writing a new one if the file is missing."""
    if not path.exists():
        document = _OfficerKeyFile(OFFICER_KEY_VERSION, rng.randbytes(SEED_SIZE))
        files.write_new_file(path, files.encode_json_document(document), is_private=True)
    return _read_key(path)


def load_officer_key(path: Path, manifest: Manifest) -> SigningKey:
    """Return the key in `path`, or raise InputError unless `manifest` names it."""
    if manifest.officer_key is None:
        raise InputError("this election's manifest names no officer's key, so it cannot be amended")
    if not path.exists():
        raise InputError(
            f"{path} is missing; pass --officer-key with the path of the officer's key"
        )
    key = _read_key(path)
    if key.public_key != manifest.officer_key:
        raise InputError(f"{path} is not the officer's key of this election")
    return key


def derive_added_credential(
    manifest: Manifest,
    officer_key: SigningKey,
    member_id: str,
    voter_index: int,
    recovery_id: bytes,
) -> Credential:
    """Return the first credential of a member who is added after the recovery `recovery_id`.

    It is derived, so that any computer with the officer's key recognizes the member's addition.
    `recovery_id` keeps an addition that is repeated after a recovery from reviving a replaced code.
    """
    fields = (officer_key.seed, manifest.digest, member_id.encode(), voter_index, recovery_id)
    return Credential(voter_index, hash_fields("added-credential", *fields)[:SECRET_SIZE])


def derive_legacy_credential(
    manifest: Manifest, officer_key: SigningKey, member_id: str, sequence: int, voter_index: int
) -> Credential:
    """Return the credential that amendment `sequence` granted in releases up to 0.4.0."""
    fields = (officer_key.seed, manifest.digest, member_id.encode(), sequence, voter_index)
    return Credential(voter_index, hash_fields("amended-credential", *fields)[:SECRET_SIZE])


def _read_key(path: Path) -> SigningKey:
    data = files.read_bounded_file(path, "key file")
    document = files.decode_versioned_json(data, _OfficerKeyFile, OFFICER_KEY_VERSION, str(path))
    return SigningKey(document.officer_seed)
