"""The officer's election file: the question, the voting period and the rules."""

import math
import re
from datetime import datetime
from decimal import Decimal
from fractions import Fraction

import msgspec

from ruvera.election.manifest import (
    DEFAULT_GRACE_S,
    MajorityRule,
    Rules,
    TieRule,
    normalize_label,
    validate_question,
)
from ruvera.errors import InputError

MAX_QUESTION_LENGTH = 5_000
MAX_OPTION_LENGTH = 500
MAX_HELP_CONTACT_LENGTH = 500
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
_NUMERIC_FRACTION_PATTERN = re.compile(r"[0-9]{1,9}/[1-9][0-9]{0,8}|[0-9]{1,3}(\.[0-9]{1,6})?%")
_ABSTENTION_PATTERN = re.compile(
    r"\W*(i |vote |voto )?(abst[ae]i?n\w*|(en )?blan(k|kt|c|co|ko)|no opinion|enthaltung|avstår?)"
    r"( ?(vote|ballot|röst|from voting))?\W*([/(].*)?"
)
_YEARS = range(2000, 3000)
# Control characters other than a tab or line feed, and the overrides that reverse displayed text.
_FORBIDDEN_CHARACTER_PATTERN = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u202d\u202e]")

ELECTION_EXAMPLE_VALUES = {
    "question": '"Should the federation install solar panels?"',
    "options": '["Yes", "No"]',
    "opens_at": "2030-03-01T08:00:00+01:00",
    "closes_at": "2030-03-02T20:00:00+01:00",
    "blank_option": '"Blank vote"',
    "majority": '"simple"',
    "motion_option": '"Yes"',
    "tie": '"reject"',
    "quorum_percent": "20",
    "help_contact": '"help@example.org, +46 8 123 456"',
    "grace_s": "300",
    "malicious_server_count": "1",
}


class ElectionFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The keys of the TOML file; docs/officer-guide.md describes each."""

    question: str
    options: tuple[str, ...]
    opens_at: datetime
    closes_at: datetime
    blank_option: str | None = None
    majority: str = MajorityRule.SIMPLE.value
    motion_option: str | None = None
    tie: str | None = None
    # A binary float would turn 7% of 100 members into a quorum of 8.
    quorum_percent: Decimal = Decimal(0)
    help_contact: str = ""
    grace_s: int = DEFAULT_GRACE_S
    malicious_server_count: int | None = None

    def __post_init__(self) -> None:
        _validate_text("help_contact", self.help_contact, MAX_HELP_CONTACT_LENGTH)
        _validate_text("question", self.question, MAX_QUESTION_LENGTH)
        for number, option in enumerate(self.ballot_options, 1):
            _validate_text(f"option number {number}", option, MAX_OPTION_LENGTH)
        for key, time in (("opens_at", self.opens_at), ("closes_at", self.closes_at)):
            if time.year not in _YEARS:
                raise InputError(
                    f"{key} has the year {time.year}, expected {_YEARS[0]} to {_YEARS[-1]}"
                )
            if time.tzinfo is None:
                raise InputError(
                    f"{key} has no UTC offset; write, for example, {time.isoformat()}+01:00, "
                    f"or {time.isoformat()}Z for UTC"
                )
        if self.closes_at <= self.opens_at:
            raise InputError(
                f"closes_at ({self.closes_at}) is not after opens_at ({self.opens_at})"
            )
        if not (self.quorum_percent.is_finite() and 0 <= self.quorum_percent <= 100):
            raise InputError(f"quorum_percent is {self.quorum_percent}, expected 0 to 100")
        if len(set(self.options) - {self.blank_option}) < 2:
            raise InputError("options needs at least 2 distinct values besides blank_option")
        rules = self.build_rules(roll_size=0)
        validate_question(self.question, self.ballot_options, rules)
        for option in self.options:
            is_counted = option != self.blank_option and rules.majority is not MajorityRule.ABSOLUTE
            if is_counted and _ABSTENTION_PATTERN.fullmatch(normalize_label(option)):
                raise InputError(
                    f"option {option!r} would count as a vote against the other options; set "
                    f'blank_option = "{option}" to count it only as turnout, or majority = '
                    '"absolute" if abstentions count against the motion'
                )

    @property
    def ballot_options(self) -> tuple[str, ...]:
        """The options on the ballot, with the blank option last."""
        if self.blank_option is None:
            return self.options
        return (*(item for item in self.options if item != self.blank_option), self.blank_option)

    def build_rules(self, roll_size: int) -> Rules:
        """Return the rules for a roll of `roll_size` members. The quorum is rounded up."""
        majority, majority_fraction = _parse_majority(self.majority)
        # The limit on digits keeps an exponent such as 1e-999999999 from filling the memory.
        quorum = Fraction(round(self.quorum_percent, 16)) / 100
        tie_rules = [rule.value for rule in TieRule]
        if self.tie not in (None, *tie_rules):
            raise InputError(f"tie is {self.tie!r}, expected one of {tie_rules}")
        return Rules(
            majority=majority,
            motion_option=self._find_motion_option(majority),
            blank_option=None if self.blank_option is None else len(self.ballot_options) - 1,
            quorum_ballot_count=math.ceil(quorum * roll_size),
            tie=TieRule(self.tie or TieRule.REJECT),
            majority_fraction=majority_fraction,
            quorum_fraction=quorum.as_integer_ratio() if quorum else None,
        )

    def _find_motion_option(self, majority: MajorityRule) -> int:
        if majority is MajorityRule.PLURALITY:
            if self.motion_option is not None or self.tie is not None:
                raise InputError('motion_option and tie do not apply to majority = "plurality"')
            return 0
        # A default of the first option would invert the outcome of options = ["No", "Yes"].
        if self.motion_option not in self.options:
            raise InputError(
                f"motion_option must be the option that approves the motion, one of "
                f'{list(self.options)}; for a choice among options, set majority = "plurality"'
            )
        return self.ballot_options.index(self.motion_option)


def _validate_text(description: str, text: str, max_length: int) -> None:
    if len(text) > max_length:
        raise InputError(f"{description} has {len(text)} characters, expected at most {max_length}")
    if match := _FORBIDDEN_CHARACTER_PATTERN.search(text):
        raise InputError(f"{description} contains the control character {match.group()!r}")


def _parse_majority(text: str) -> tuple[MajorityRule, tuple[int, int] | None]:
    names = [rule.value for rule in MajorityRule if rule is not MajorityRule.FRACTION]
    if text in names:
        return MajorityRule(text), None
    fraction = _parse_fraction(text.casefold())
    if fraction is None or not 0 < fraction <= 1:
        raise InputError(
            f"majority is {text!r}, expected one of {names}, or a fraction over 0 and up to 1 "
            'such as "four-fifths", "4/5" or "80%"'
        )
    return MajorityRule.FRACTION, fraction.as_integer_ratio()


def _parse_fraction(text: str) -> Fraction | None:
    number = text.replace(" ", "")
    if _NUMERIC_FRACTION_PATTERN.fullmatch(number):
        return Fraction(number[:-1]) / 100 if number.endswith("%") else Fraction(number)
    numerator, _, denominator = text.replace(" ", "-").replace("quarter", "fourth").partition("-")
    denominator = denominator.removesuffix("s")
    if numerator in _NUMERATORS and denominator in _DENOMINATORS:
        return Fraction(_NUMERATORS.index(numerator) + 1, _DENOMINATORS.index(denominator) + 1)
    return None
