"""One member's identifying fields, and the keys by which two records are the same member."""

import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from anyascii import anyascii

from ruvera.errors import InputError
from ruvera.serialization import Record

# With doubled quotation marks, a code and a link, the row still fits a line of the codes file.
MAX_ROW_LENGTH = 30_000
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
# Python decodes an argument's invalid bytes to these, which no file can hold.
_SURROGATE_PATTERN = re.compile(r"[\ud800-\udfff]")
_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]+"
_EMAIL_PATTERN = re.compile(rf"{_ATOM}(\.{_ATOM})*@([\w-]+\.)+[^\W\d_][\w-]+")
# A spreadsheet turns 1001 into 1001.0 or 1,001.
_NUMBER_FORMAT_PATTERN = re.compile(r"(?<=\d)([.,]00?$|[., '](?=\d{3}\b))")
_ROUNDED_ID_PATTERN = re.compile(r"\d([.,]\d+)?[Ee]\+\d+")
_ID_TOKEN_PATTERN = re.compile(r"0*(\d+|[^\W\d_]+)")
_WORD_PATTERN = re.compile(r"\w+")
_ACCENT_PATTERN = re.compile(r"[\u0300-\u036f]")
_NON_ASCII_PATTERN = re.compile(r"[^\x00-\x7f]+")
_transliterate = lru_cache(2**12)(anyascii)
_find_street_address = re.compile(r"[^\W\d_]{3}\W+\d|\d\W+[^\W\d_]{3}").search


class Member(Record, frozen=True):
    """One row of the member list. `name` and `email` may be empty."""

    member_id: str
    name: str
    email: str


def normalize_text(text: str) -> str:
    """Return `text` trimmed, with single spaces, in Unicode normal form C."""
    return unicodedata.normalize("NFC", " ".join(text.split()))


def fold_text(text: str) -> str:
    """Return `text` without differences in case and accents."""
    if text.isascii():
        return text.lower()
    return _ACCENT_PATTERN.sub("", unicodedata.normalize("NFKD", text)).casefold()


def fold_search_text(text: str) -> str:
    """Return `text` in lowercase ASCII, such that Müller, Mueller and Muller are equal."""
    if not text.isascii():
        text = _NON_ASCII_PATTERN.sub(lambda match: _transliterate(match[0]), text)
    text = text.lower()
    return text.replace("ae", "a").replace("oe", "o").replace("ue", "u").replace("aa", "a")


def validate_member(member: Member, other_text: str = "") -> None:
    """Raise InputError unless `member` has an ID, and no cell has a control character."""
    if not member.member_id:
        raise InputError("member_id is empty")
    if not member.member_id.isprintable():
        raise InputError(f"member_id {member.member_id!r} contains an unprintable character")
    text = member.name + member.email + other_text
    if match := _CONTROL_CHARACTER_PATTERN.search(text):
        raise InputError(f"a cell contains the control character {match.group()!r}")
    if not text.isascii() and _SURROGATE_PATTERN.search(text):
        raise InputError("a cell contains bytes that are not text in the encoding UTF-8")
    if (length := len(member.member_id) + len(text)) > MAX_ROW_LENGTH:
        raise InputError(f"the cells have {length} characters, expected at most {MAX_ROW_LENGTH}")


def is_email_address(text: str) -> bool:
    """Return whether `text` is exactly one address that a mail merge can use."""
    return len(text) <= 254 and _EMAIL_PATTERN.fullmatch(text) is not None


def is_rounded_id(member_id: str) -> bool:
    """Return whether `member_id` is a number that a spreadsheet rounded, such as 1.23457E+11."""
    return _ROUNDED_ID_PATTERN.fullmatch(member_id) is not None


def compute_id_key(member_id: str) -> str:
    """Return `member_id` without leading zeros, punctuation and number formatting."""
    text = _NUMBER_FORMAT_PATTERN.sub("", unicodedata.normalize("NFKC", member_id))
    return " ".join(_ID_TOKEN_PATTERN.findall(text))


def split_name(name: str) -> tuple[str, ...]:
    """Return the folded words of `name`, sorted, so that "Muñoz, Ana" equals "ana munoz"."""
    return tuple(sorted(_WORD_PATTERN.findall(fold_text(name))))


class PersonName(NamedTuple):
    """The `split_name` of a stored name, and of the full names that it may contain."""

    words: tuple[str, ...]
    variants: set[tuple[str, ...]]

    def is_namesake(self, other: "PersonName") -> bool:
        """Return whether one name is a variant of the other. Relatives may share a variant."""
        return self.words in other.variants or other.words in self.variants


def parse_name(name: str, first_name: str, last_name: str) -> PersonName:
    """Return `name` with its variants, which omit `first_name`, `last_name` or both.

    The column "name" may hold a full name, to which an import adds another form of the first name.
    """
    short_name, suffix = name.removeprefix(f"{first_name} "), f" {last_name}"
    variants = {short_name, name.removesuffix(suffix), short_name.removesuffix(suffix)} - {name}
    words, parts = split_name(name), map(split_name, variants)
    return PersonName(words, {words, *(part for part in parts if len(part) > 1)})


class IdentityRule(NamedTuple):
    """When two records may be one person. `case_sensitive_ids` is None if it was not stored.

    Records are similar if they have the same ID key, or are namesakes with the same address key.
    """

    case_sensitive_ids: bool | None

    def fold_id(self, member_id: str) -> str:
        """Return the form in which two IDs of certainly the same member are equal."""
        return member_id.casefold() if self.case_sensitive_ids is False else member_id

    def compute_id_key(self, member_id: str) -> str:
        """Return the form in which two IDs of possibly the same member are equal."""
        return compute_id_key(member_id if self.case_sensitive_ids else member_id.casefold())

    @staticmethod
    def compute_address_key(member: Member, other_cells: Iterable[str]) -> str:
        """Return the email address, or else a named member's street address, or else ""."""
        if member.email or not member.name:
            return member.email.casefold()
        return " ".join(filter(_find_street_address, other_cells)).casefold()
