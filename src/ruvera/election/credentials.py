"""Voting codes, and the signing keys that they stand for.

A code is 28 characters of Crockford's base 32 in groups of four: 24 for the payload (a 3-byte
big-endian voter index, then a 12-byte secret) and 4 for the first 20 bits of the payload's hash.
"""

import re
import unicodedata
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import accumulate
from random import Random
from urllib.parse import unquote

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.errors import InputError

SECRET_SIZE = 12
CODE_LENGTH = 28
MAX_TEXT_LENGTH = 10_000
_INDEX_SIZE = 3
_PAYLOAD_LENGTH = 24
# A group of four characters encodes 20 bits.
_GROUP_SHIFTS = range(120, -1, -20)
_LINK_MARKER = "#code="
_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
_CHARACTER_PAIRS = [first + second for first in _ALPHABET for second in _ALPHABET]
_TO_DIGITS = str.maketrans(_ALPHABET, "0123456789ABCDEFGHIJKLMNOPQRSTUV", "-")
_WORD_PATTERN = re.compile(r"[0-9A-Za-z]+")
_GROUPED_CODE_PATTERN = re.compile(r"\b\w{3,5}(-[\w?]{3,5}){5,}")
_HOMOGLYPHS = str.maketrans("OIL", "011")
# Word processors and mail clients replace hyphens with other Unicode dashes.
_SEPARATOR_PATTERN = re.compile(r"[\s\-\u2010-\u2015\u2212]")


@dataclass(frozen=True, slots=True)
class Credential:
    """One voter's index on the roll, and secret."""

    voter_index: int
    secret: bytes = field(repr=False)

    def derive_signing_key(self, election_id: bytes) -> SigningKey:
        """Return the key whose public half is on the roll with `election_id`."""
        # The index salts the hash, so one guess at a secret tests one roll key and not all.
        return SigningKey(hash_fields("credential", election_id, self.voter_index, self.secret))


def generate_credential(voter_index: int, rng: Random) -> Credential:
    """Return a credential with a fresh secret."""
    return Credential(voter_index, rng.randbytes(SECRET_SIZE))


def format_code(credential: Credential) -> str:
    """Return the voting code of `credential`."""
    return "-".join(
        _encode_groups(credential.voter_index.to_bytes(_INDEX_SIZE) + credential.secret)
    )


def format_link(page_url: str, code: str) -> str:
    """Return a personal link. The code is in the fragment, which a browser never sends."""
    return f"{page_url}{_LINK_MARKER}{code}"


def parse_code(text: str) -> Credential:
    """Return the credential in a voting code or personal link, or raise InputError.

    `text` may have other words around the code, as when it is pasted from an email.
    """
    if len(text) > MAX_TEXT_LENGTH:
        raise InputError(f"text has {len(text)} characters, expected at most {MAX_TEXT_LENGTH}")
    text = unicodedata.normalize("NFKC", _decode_link_escapes(text))
    text = "".join(item for item in text if unicodedata.category(item) != "Cf")
    credentials = set(_find_credentials(_WORD_PATTERN.findall(text)))
    if len(credentials) > 1:
        raise InputError(f"text contains {len(credentials)} different voting codes, expected 1")
    if credentials:
        return credentials.pop()
    # This names the fault in the part of the text that most resembles a code.
    match = _GROUPED_CODE_PATTERN.search(text)
    code = match.group() if match else text.rpartition(_LINK_MARKER)[2]
    return _decode_code(_SEPARATOR_PATTERN.sub("", code))


def has_valid_checksum(code: str) -> bool:
    """Return whether an output of `format_code` is undamaged."""
    try:
        _decode_code(_SEPARATOR_PATTERN.sub("", code))
    except InputError:
        return False
    return True


def read_voter_index(code: str) -> int:
    """Return the voter index in an output of `format_code`, without the cost of its checksum."""
    try:
        return int(code[:6].translate(_TO_DIGITS), 32) >> 1
    except ValueError as error:
        raise InputError(f"voting code has the invalid prefix {code[:6]!r}") from error


def _decode_link_escapes(text: str) -> str:
    """Undo the escapes with which mail filters, each in turn, embed a link in their own."""
    previous_text = None
    while text != previous_text:
        previous_text = text
        # Proofpoint writes "-23" for "%23".
        if re.search(r"-(25)*23code-", text):
            text = re.sub(r"-(?=[0-9A-F]{2})", "%", text)
        text = unquote(text)
    return text


def _find_credentials(words: list[str]) -> Iterator[Credential]:
    """Yield the credential of each run of `words` that has a code's length and checksum."""
    for first_index in range(len(words)):
        for characters in accumulate(words[first_index : first_index + CODE_LENGTH]):
            if len(characters) == CODE_LENGTH:
                with suppress(InputError):
                    yield _decode_code(characters)


def _decode_code(code: str) -> Credential:
    characters = code.upper().translate(_HOMOGLYPHS)
    if len(characters) != CODE_LENGTH:
        raise InputError(
            f"voting code has {len(characters)} letters and digits, expected {CODE_LENGTH}"
        )
    for character in characters:
        if character not in _ALPHABET:
            raise InputError(f"voting code contains the invalid character {character!r}")
    # This is faster than `b32decode`, and a mailing checks each code three times.
    number = int(characters[:_PAYLOAD_LENGTH].translate(_TO_DIGITS), 32)
    payload = number.to_bytes(_PAYLOAD_LENGTH * 5 // 8)
    if "".join(_encode_groups(payload)) != characters:
        raise InputError("voting code has a wrong checksum; check it for a typing error")
    return Credential(int.from_bytes(payload[:_INDEX_SIZE]), payload[_INDEX_SIZE:])


def _encode_groups(payload: bytes) -> list[str]:
    # This takes half the time of `b32encode`, and an import encodes millions of codes.
    bits = int.from_bytes(payload + hash_fields("code-checksum", payload)[:3]) >> 4
    return [
        _CHARACTER_PAIRS[bits >> shift + 10 & 1023] + _CHARACTER_PAIRS[bits >> shift & 1023]
        for shift in _GROUP_SHIFTS
    ]
