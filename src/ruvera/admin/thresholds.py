"""Reads the fractions that an officer writes for the majority and the quorum."""

import re
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple

from ruvera.election.decision_rules import HALF, VoteBase
from ruvera.errors import InputError

_NUMERATORS = ["one", "two", "three", "four", "five", "six", "seven", "eight", "nine"]
_DENOMINATORS = [
    "whole",
    "half",
    "third",
    "fourth",
    "fifth",
    "sixth",
    "seventh",
    "eighth",
    "ninth",
    "tenth",
]
_RATIO_PATTERN = re.compile(r"[0-9]{1,9}/[1-9][0-9]{0,8}")
_PERCENTAGE_PATTERN = re.compile(r"[0-9]{1,3}([.,][0-9]{1,16})?%")
_NUMBER_PATTERN = re.compile(r"[0-9.,]+")
_MAJORITY_PATTERN = re.compile(
    r"(?:(?P<comparison>more than|at least) )?(?P<fraction>.+?)"
    r"(?: of (?:the|all) (?P<base>votes|ballots|members))?"
)
_FRACTION_NAMES = dict.fromkeys(["simple", "absolute", "majority", "half"], "1/2") | {
    "unanimous": "1/1"
}


class Majority(NamedTuple):
    """The share of `base` that the motion or a winner needs. If `is_strict`, it needs more."""

    fraction: Fraction
    is_strict: bool
    base: VoteBase


def parse_majority(text: str, tie: str | None) -> Majority:
    """Return the value of the keys `majority` and `tie`. Half means more than half by default."""
    match = _MAJORITY_PATTERN.fullmatch(" ".join(text.casefold().split()))
    name = match["fraction"] if match else ""
    fraction = parse_fraction("majority", _FRACTION_NAMES.get(name, name))
    if match is None or fraction is None or not 0 < fraction <= 1:
        raise InputError(
            f"majority is {text!r}, expected one of ['simple', 'absolute', 'unanimous', "
            '\'plurality\'], or a fraction over 0 and up to 1 such as "four-fifths", "80%", '
            '"more than 2/3" or "2/3 of all members"'
        )
    if tie not in (None, "reject", "pass"):
        raise InputError(f"tie is {tie!r}, expected one of ['reject', 'pass']")
    is_strict = fraction == HALF and tie != "pass"
    if match["comparison"]:
        is_strict = match["comparison"] == "more than"
    if is_strict and fraction == 1:
        raise InputError(f"majority is {text!r}, which no count can reach")
    if tie is not None and (fraction != HALF or is_strict != (tie == "reject")):
        suffix = f" of all {match['base']}" if match["base"] else ""
        advice = (
            f', and write majority = "more than {fraction}{suffix}" if exactly {fraction} must '
            f'fail, or "at least {fraction}{suffix}" if it must pass'
        )
        raise InputError(
            f"tie = {tie!r} has no effect with majority = {text!r}; delete tie"
            f"{advice if fraction < 1 else ''}"
        )
    default_base = VoteBase.BALLOTS if name == "absolute" else VoteBase.VOTES
    return Majority(fraction, is_strict, VoteBase(match["base"] or default_base))


def parse_quorum(value: float | str) -> Fraction:
    """Return the value of the key `quorum_percent` as a fraction of the electorate."""
    # As a binary float, 7% of 100 members would be a quorum of 8.
    text = str(value)
    fraction = parse_fraction(
        "quorum_percent", f"{text}%" if _NUMBER_PATTERN.fullmatch(text) else text
    )
    if fraction is None or fraction > 1:
        raise InputError(
            f'quorum_percent is {value!r}, expected 0 to 100, or a fraction such as "1/3"'
        )
    return fraction


def parse_fraction(key: str, text: str) -> Fraction | None:
    """Return the value of a `text` such as "4/5", "four fifths" or "80%", or None.

    Raises InputError, naming `key`, for a percentage that may be a rounded fraction.
    """
    number = text.replace(" ", "")
    if _RATIO_PATTERN.fullmatch(number):
        return Fraction(number)
    if _PERCENTAGE_PATTERN.fullmatch(number):
        return _convert_percentage(key, Decimal(number[:-1].replace(",", ".")))
    words = text.casefold().replace(" ", "-").replace("quarter", "fourth")
    numerator, _, denominator = words.partition("-")
    denominator = denominator.removesuffix("s")
    if numerator in _NUMERATORS and denominator in _DENOMINATORS:
        return Fraction(_NUMERATORS.index(numerator) + 1, _DENOMINATORS.index(denominator) + 1)
    return None


def _convert_percentage(key: str, percentage: Decimal) -> Fraction:
    value = Fraction(percentage) / 100
    # Beyond six decimals, the difference is less than one ballot of the largest roll.
    decimal_count = min(len(f"{percentage.normalize():f}".partition(".")[2]), 6)
    # Every whole percentage is near some small fraction, but only thirds are rounded that far.
    nearest = value.limit_denominator(len(_DENOMINATORS) if decimal_count else 3)
    if 0 < abs(value - nearest) < Fraction(1, 100 * 10**decimal_count):
        raise InputError(
            f"{key} is {percentage}%, which differs from {nearest} and can give another decision; "
            f'write "{nearest}" if that is meant, or "{value}" for exactly {percentage}%'
        )
    return value
