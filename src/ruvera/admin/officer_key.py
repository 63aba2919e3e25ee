"""The officer's signing key, and the codes that it issues in amendments."""

import hmac
from enum import Enum, auto
from pathlib import Path
from random import Random
from secrets import token_bytes

import msgspec

from ruvera.admin.member import IdentityRule, Member, fold_search_text, split_name
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SEED_SIZE, SigningKey
from ruvera.election import files
from ruvera.election.amendments import MEMBER_TAG_SIZE, NONCE_SIZE
from ruvera.election.credentials import SECRET_SIZE, Credential
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

OFFICER_KEY_VERSION = 1
_FIELD_MAC_SIZE = 4
_SALT_SIZE = NONCE_SIZE - 2 * _FIELD_MAC_SIZE


class PersonMatch(Enum):
    """How a member's name and address compare with those of an addition."""

    SAME = auto()  # Both are stated, and equal.
    UNCERTAIN = auto()  # Namesakes share a name, and relatives an address.
    DIFFERENT = auto()  # At least one is stated in both, and each such one differs.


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


def compute_member_tag(manifest: Manifest, officer_key: SigningKey, member_id: str) -> bytes:
    """Return the public pseudonym of `member_id`, which only `officer_key` can link to it."""
    folded_id = IdentityRule(manifest.case_sensitive_ids).fold_id(member_id)
    key = hash_fields("member-tag-key", officer_key.seed, manifest.election_id)
    return hmac.digest(key, folded_id.encode(), "sha256")[:MEMBER_TAG_SIZE]


def generate_addition_nonce(officer_key: SigningKey, member: Member) -> bytes:
    """Return a random salt, followed by a MAC of the name and of the address of `member`."""
    salt = token_bytes(_SALT_SIZE)
    return salt + b"".join(_compute_field_macs(officer_key, salt, member))


def compare_added_person(officer_key: SigningKey, nonce: bytes, member: Member) -> PersonMatch:
    """Compare `member` with the person of the addition with `nonce`."""
    salt = nonce[:_SALT_SIZE]
    added_macs = (nonce[_SALT_SIZE:-_FIELD_MAC_SIZE], nonce[-_FIELD_MAC_SIZE:])
    macs = _compute_field_macs(officer_key, salt, member)
    empty_macs = _compute_field_macs(officer_key, salt, Member("", "", ""))
    differences = [
        added_mac != mac
        for added_mac, mac, empty_mac in zip(added_macs, macs, empty_macs, strict=True)
        if empty_mac not in (added_mac, mac)
    ]
    if differences and all(differences):
        return PersonMatch.DIFFERENT
    is_same = len(differences) == len(macs) and not any(differences)
    return PersonMatch.SAME if is_same else PersonMatch.UNCERTAIN


def derive_added_credential(officer_key: SigningKey, voter_index: int, nonce: bytes) -> Credential:
    """Return the credential that the addition with `nonce` grants.

    It is derived, so that another computer can repeat the addition and get the same row.
    """
    secret = hash_fields("added-credential", officer_key.seed, nonce)[:SECRET_SIZE]
    return Credential(voter_index, secret)


def _compute_field_macs(officer_key: SigningKey, salt: bytes, member: Member) -> list[bytes]:
    key = hash_fields("member-field-key", officer_key.seed, salt)
    fields = (" ".join(split_name(fold_search_text(member.name))), member.email.casefold())
    return [
        hmac.digest(key, f"{index}{field}".encode(), "sha256")[:_FIELD_MAC_SIZE]
        for index, field in enumerate(fields)
    ]


def _read_key(path: Path) -> SigningKey:
    data = files.read_bounded_file(path, "key file")
    document = files.decode_versioned_json(data, _OfficerKeyFile, OFFICER_KEY_VERSION, str(path))
    return SigningKey(document.officer_seed)
