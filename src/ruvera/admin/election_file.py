"""The officer's election file: the question, the voting period and the rules."""

import math
import re
from datetime import datetime
from decimal import Decimal
from enum import Enum
from typing import TypeVar

import msgspec

from ruvera.election.manifest import MajorityRule, Rules, TieRule, validate_question
from ruvera.errors import InputError

EnumT = TypeVar("EnumT", bound=Enum)

MAX_QUESTION_LENGTH = 5_000
MAX_OPTION_LENGTH = 500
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

    def __post_init__(self) -> None:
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
        validate_question(self.question, self.ballot_options, self.build_rules(roll_size=0))

    @property
    def ballot_options(self) -> tuple[str, ...]:
        """The options on the ballot, with the blank option last."""
        if self.blank_option is None:
            return self.options
        return (*(item for item in self.options if item != self.blank_option), self.blank_option)

    def build_rules(self, roll_size: int) -> Rules:
        """Return the rules for a roll of `roll_size` members. The quorum is rounded up."""
        majority = _parse_enum("majority", self.majority, MajorityRule)
        return Rules(
            majority=majority,
            motion_option=self._find_motion_option(majority),
            blank_option=None if self.blank_option is None else len(self.ballot_options) - 1,
            quorum_ballot_count=math.ceil(self.quorum_percent * roll_size / 100),
            tie=TieRule.REJECT if self.tie is None else _parse_enum("tie", self.tie, TieRule),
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


def _parse_enum(key: str, value: str, enum_type: type[EnumT]) -> EnumT:
    try:
        return enum_type(value)
    except ValueError:
        expected_values = [member.value for member in enum_type]
        raise InputError(f"{key} is {value!r}, expected one of {expected_values}") from None
