"""One member's identifying fields, and the keys by which two records are the same member."""

import re
import unicodedata

from anyascii import anyascii

from ruvera.errors import InputError
from ruvera.serialization import Decoder, Record

_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]+"
_EMAIL_PATTERN = re.compile(rf"{_ATOM}(\.{_ATOM})*@([\w-]+\.)+[^\W\d_][\w-]+")
# A spreadsheet turns 1001 into 1001.0 or 1,001.
_NUMBER_FORMAT_PATTERN = re.compile(r"(?<=\d)([.,]00?$|[., '](?=\d{3}\b))")
_ID_TOKEN_PATTERN = re.compile(r"0*(\d+|[^\W\d_]+)")
_WORD_PATTERN = re.compile(r"\w+")
_ACCENT_PATTERN = re.compile(r"[\u0300-\u036f]")


class Member(Record, frozen=True):
    """One row of the member list. `name` and `email` may be empty."""

    member_id: str
    name: str
    email: str


decode_member = Decoder[Member](Member, "member").decode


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
    text = (text if text.isascii() else anyascii(text)).lower()
    return text.replace("ae", "a").replace("oe", "o").replace("ue", "u").replace("aa", "a")


def validate_member(member: Member, other_text: str = "") -> None:
    """Raise InputError unless `member` has an ID, and no cell has a control character."""
    if not member.member_id:
        raise InputError("member_id is empty")
    if not member.member_id.isprintable():
        raise InputError(f"member_id {member.member_id!r} contains an unprintable character")
    if match := _CONTROL_CHARACTER_PATTERN.search(member.name + member.email + other_text):
        raise InputError(f"a cell contains the control character {match.group()!r}")


def is_email_address(text: str) -> bool:
    """Return whether `text` is exactly one address that a mail merge can use."""
    return len(text) <= 254 and _EMAIL_PATTERN.fullmatch(text) is not None


def compute_id_key(member_id: str) -> str:
    """Return `member_id` without leading zeros, punctuation and number formatting."""
    text = _NUMBER_FORMAT_PATTERN.sub("", unicodedata.normalize("NFKC", member_id))
    return " ".join(_ID_TOKEN_PATTERN.findall(text))


def split_name(name: str) -> tuple[str, ...]:
    """Return the folded words of `name`, sorted, so that "Muñoz, Ana" equals "ana munoz"."""
    return tuple(sorted(_WORD_PATTERN.findall(fold_text(name))))
