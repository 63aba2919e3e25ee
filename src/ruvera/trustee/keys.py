"""A trustee's keys for one election, kept in a key directory outside its data directory."""

from pathlib import Path
from random import Random

import msgspec

from ruvera.crypto.group import SCALAR_SIZE
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.files import (
    decode_versioned_json,
    encode_json_document,
    read_bounded_file,
    stage_directory,
    write_new_file,
)
from ruvera.election.identity import PUBLIC_KEYS_FILE
from ruvera.election.manifest import Manifest, TrusteeInfo
from ruvera.election.trustee_identity import TrusteeIdentity, generate_trustee_identity
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

KEYS_VERSION = 1
SECRET_KEYS_FILE = "trustee-secret-keys.json"


class _SecretKeysFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    signing_seed: Bytes32
    exchange_key: Bytes32


class _PublicKeysFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    trustee: TrusteeInfo


def create_trustee_keys(name: str, key_directory: Path, rng: Random) -> TrusteeInfo:
    """Write fresh keys to `key_directory`, which must be missing or empty."""
    return save_trustee_keys(name, key_directory, generate_trustee_identity(rng))


def save_trustee_keys(name: str, key_directory: Path, keys: TrusteeIdentity) -> TrusteeInfo:
    """Write `keys` to `key_directory`, which must be missing or empty."""
    info = keys.build_trustee_info(name)
    secret_file = _SecretKeysFile(
        KEYS_VERSION, keys.signing_key.seed, keys.exchange_key.to_bytes(SCALAR_SIZE)
    )
    public_file = _PublicKeysFile(KEYS_VERSION, info)
    with stage_directory(key_directory) as directory:
        secret_document = encode_json_document(secret_file)
        write_new_file(directory / SECRET_KEYS_FILE, secret_document, is_private=True)
        write_new_file(directory / PUBLIC_KEYS_FILE, encode_json_document(public_file))
    return info


def load_trustee_keys(key_directory: Path) -> TrusteeIdentity:
    """Read the secret keys that `create_trustee_keys` wrote to `key_directory`."""
    path = key_directory / SECRET_KEYS_FILE
    if not path.is_file():
        raise InputError(
            f"{path} is missing; give the --keys directory of `ruvera trustee generate-keys`"
        )
    data = read_bounded_file(path, "key file")
    secret_file = decode_versioned_json(data, _SecretKeysFile, KEYS_VERSION, str(path))
    exchange_key = int.from_bytes(secret_file.exchange_key)
    return TrusteeIdentity(SigningKey(secret_file.signing_seed), exchange_key)


def load_trustee_info(name: str, path: Path) -> TrusteeInfo:
    """Read the public keys that the trustee `name` has sent."""
    if not path.is_file():
        raise InputError(f"{path} is missing; copy {PUBLIC_KEYS_FILE} of trustee {name} to it")
    data = read_bounded_file(path, "public key file")
    if b'"signing_seed"' in data:
        raise InputError(
            f"{path} holds secret keys, which must never leave their machine; delete it, and ask "
            f"trustee {name} to generate new keys and send {PUBLIC_KEYS_FILE}"
        )
    description = f"trustee key file {path}"
    info = decode_versioned_json(data, _PublicKeysFile, KEYS_VERSION, description).trustee
    if info.name != name:
        raise InputError(f"{path}: keys were generated for {info.name!r}, not for {name!r}")
    return info


def find_trustee_index(manifest: Manifest, keys: TrusteeIdentity) -> int:
    """Return the index of `keys` in `manifest.trustees`, or raise InputError."""
    for index, info in enumerate(manifest.trustees):
        if info == keys.build_trustee_info(info.name):
            return index
    raise InputError("the key directory does not belong to any trustee of this manifest")


def compute_trustee_fingerprint(info: TrusteeInfo) -> str:
    """Return a 128-bit hexadecimal digest of the public keys, for people to compare."""
    return hash_fields("trustee-fingerprint", info.signing_key, info.exchange_key)[:16].hex()
