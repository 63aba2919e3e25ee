"""Voting codes, and the signing keys that they stand for.

A code is 28 characters of Crockford's base 32 in groups of four: 24 for the payload (a 3-byte
big-endian voter index, then a 12-byte secret) and 4 for the first 20 bits of the payload's hash.
"""

import re
from base64 import b32decode, b32encode
from dataclasses import dataclass, field
from random import Random

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.errors import InputError

SECRET_SIZE = 12
CODE_LENGTH = 28
_INDEX_SIZE = 3
_PAYLOAD_LENGTH = 24
_GROUP_LENGTH = 4
_LINK_MARKER = "#code="
_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
_RFC_4648_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
_FROM_RFC_4648 = bytes.maketrans(_RFC_4648_ALPHABET.encode(), _ALPHABET.encode())
_TO_RFC_4648 = str.maketrans(_ALPHABET, _RFC_4648_ALPHABET)
_HOMOGLYPHS = str.maketrans("OIL", "011")
# Word processors and mail clients replace hyphens with other Unicode dashes.
_SEPARATOR_PATTERN = re.compile(r"[\s\-\u2010-\u2015\u2212]")


@dataclass(frozen=True, slots=True)
class Credential:
    """One voter's index on the roll, and secret."""

    voter_index: int
    secret: bytes = field(repr=False)

    def derive_signing_key(self) -> SigningKey:
        """Return the key whose public half is on the roll."""
        # The index salts the hash, so one guess at a secret tests one roll key and not all.
        return SigningKey(hash_fields("credential", self.voter_index, self.secret))


def generate_credential(voter_index: int, rng: Random) -> Credential:
    """Return a credential with a fresh secret."""
    return Credential(voter_index, rng.randbytes(SECRET_SIZE))


def format_code(credential: Credential) -> str:
    """Return the voting code of `credential`."""
    characters = _encode_payload(credential.voter_index.to_bytes(_INDEX_SIZE) + credential.secret)
    offsets = range(0, CODE_LENGTH, _GROUP_LENGTH)
    return "-".join([characters[offset : offset + _GROUP_LENGTH] for offset in offsets])


def format_link(page_url: str, code: str) -> str:
    """Return a personal link. The code is in the fragment, which a browser never sends."""
    return f"{page_url}{_LINK_MARKER}{code}"


def parse_code(text: str) -> Credential:
    """Return the credential in a voting code or personal link, or raise InputError."""
    code = text.rpartition(_LINK_MARKER)[2]
    characters = _SEPARATOR_PATTERN.sub("", code).upper().translate(_HOMOGLYPHS)
    if len(characters) != CODE_LENGTH:
        raise InputError(
            f"voting code has {len(characters)} letters and digits, expected {CODE_LENGTH}"
        )
    for character in characters:
        if character not in _ALPHABET:
            raise InputError(f"voting code contains the invalid character {character!r}")
    payload = b32decode(characters[:_PAYLOAD_LENGTH].translate(_TO_RFC_4648))
    if _encode_payload(payload) != characters:
        raise InputError("voting code has a wrong checksum; check it for a typing error")
    return Credential(int.from_bytes(payload[:_INDEX_SIZE]), payload[_INDEX_SIZE:])


def _encode_payload(payload: bytes) -> str:
    checksum = hash_fields("code-checksum", payload)[:5]
    return b32encode(payload + checksum).translate(_FROM_RFC_4648)[:CODE_LENGTH].decode()
