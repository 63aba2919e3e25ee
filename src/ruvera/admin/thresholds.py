"""Reads the fractions that an officer writes for the majority and the quorum."""

import re
from decimal import Decimal
from fractions import Fraction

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
