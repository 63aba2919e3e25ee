"""The officer's election file: the question, the voting period and the rules."""

import math
import re
from datetime import UTC, datetime
from fractions import Fraction

import msgspec

from ruvera.admin.thresholds import parse_fraction
from ruvera.election.decision_rules import MajorityRule, Rules, TieRule
from ruvera.election.manifest import DEFAULT_GRACE_S, validate_slot_count
from ruvera.election.question import Question
from ruvera.errors import InputError
from ruvera.text.time_format import load_time_zone

MAX_QUESTION_LENGTH = 5_000
MAX_OPTION_LENGTH = 500
MAX_HELP_CONTACT_LENGTH = 500
MAX_ORGANIZATION_LENGTH = 200
_ALL_MEMBERS_PATTERN = re.compile(r"(.+) of all members")
_NUMBER_PATTERN = re.compile(r"[0-9.,]+")
_FRACTION_NAMES = {
    "majority": "1/2",
    "simple": "1/2",
    "absolute": "1/2",
    "more than half": "1/2",
    "unanimous": "1/1",
}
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
    "against_options": '["No"]',
    "abstention_options": '["Abstain"]',
    "tie": '"reject"',
    "quorum_percent": "20",
    "organization": '"Example Housing Federation"',
    "time_zone": '"Europe/Stockholm"',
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
    against_options: tuple[str, ...] = ()
    abstention_options: tuple[str, ...] | None = None
    tie: str | None = None
    quorum_percent: int | float | str = 0
    organization: str = ""
    time_zone: str | None = None
    help_contact: str = ""
    grace_s: int = DEFAULT_GRACE_S
    malicious_server_count: int | None = None

    def __post_init__(self) -> None:
        _validate_text("help_contact", self.help_contact, MAX_HELP_CONTACT_LENGTH)
        _validate_text("organization", self.organization, MAX_ORGANIZATION_LENGTH)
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
            self._check_offset(key, time)
        if self.closes_at <= self.opens_at:
            raise InputError(
                f"closes_at ({self.closes_at}) is not after opens_at ({self.opens_at})"
            )
        if len(set(self.options) - {self.blank_option, *self._abstentions}) < 2:
            raise InputError(
                "options needs at least 2 distinct values besides blank_option and "
                "abstention_options"
            )
        validate_slot_count((self.build_question(roll_size=0),))
        self._check_roles()

    @property
    def time_zone_name(self) -> str:
        """`time_zone`, or else the UTC offset of `closes_at`."""
        return self.time_zone or self.closes_at.isoformat()[-len("+00:00") :]

    @property
    def ballot_options(self) -> tuple[str, ...]:
        """The options on the ballot, with the blank option last."""
        if self.blank_option is None:
            return self.options
        return (*(item for item in self.options if item != self.blank_option), self.blank_option)

    @property
    def _abstentions(self) -> tuple[str, ...]:
        return self.abstention_options or ()

    def build_question(self, roll_size: int) -> Question:
        """Return the question for a roll of `roll_size` members. The quorum is rounded up."""
        rules = self._build_rules(roll_size)
        return Question(text=self.question, options=self.ballot_options, rules=rules)

    def _build_rules(self, roll_size: int) -> Rules:
        majority, majority_fraction, is_of_all_members = _parse_majority(self.majority)
        quorum = _parse_quorum(self.quorum_percent)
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
            abstention_options=tuple(
                index
                for index, option in enumerate(self.ballot_options)
                if option in self._abstentions
            ),
            is_of_all_members=is_of_all_members,
        )

    def _check_offset(self, key: str, time: datetime) -> None:
        local_time = time.astimezone(load_time_zone(self.time_zone or "UTC"))
        if self.time_zone and time.utcoffset() not in (local_time.utcoffset(), UTC.utcoffset(None)):
            raise InputError(
                f"{key} is {time.isoformat()}, but {self.time_zone} then has the UTC offset "
                f"{local_time:%z}; correct the offset"
            )

    def _check_roles(self) -> None:
        """Raise InputError unless each option has one stated or implied role."""
        keys_by_option = {self.motion_option: "motion_option", self.blank_option: "blank_option"}
        for key in ("against_options", "abstention_options"):
            for option in getattr(self, key) or ():
                if option not in self.options:
                    raise InputError(f"{key} has {option!r}, expected one of {list(self.options)}")
                if keys_by_option.setdefault(option, key) != key:
                    raise InputError(f"{option!r} is in both {keys_by_option[option]} and {key}")
        unstated_options = [option for option in self.options if option not in keys_by_option]
        # A motion has an option against it, so the only candidate needs no statement.
        implied_count = 0 if self.against_options else 1
        if self.motion_option is not None and len(unstated_options) > implied_count:
            raise InputError(
                f"state the role of the options {unstated_options}: list those that count against "
                "the motion in against_options = [...], and those that count like a blank vote in "
                "abstention_options = [...]"
            )
        # A vote needs two options that can win, so only further ones may be abstentions.
        if self.abstention_options is None and len(unstated_options) > 2:
            raise InputError(
                f"state which of the options {unstated_options} cannot win: list those that count "
                "like a blank vote in abstention_options = [...], or write abstention_options = [] "
                "if each one can win"
            )

    def _find_motion_option(self, majority: MajorityRule) -> int:
        if majority is MajorityRule.PLURALITY:
            if self.motion_option is not None or self.tie is not None or self.against_options:
                raise InputError(
                    'motion_option, against_options and tie do not apply to majority = "plurality"'
                )
            # The rule ignores this index, but it must not be an abstention's.
            options = enumerate(self.ballot_options)
            return next(index for index, item in options if item not in self._abstentions)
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


def _parse_majority(text: str) -> tuple[MajorityRule, tuple[int, int] | None, bool]:
    """Return the rule, its fraction, and whether that is a fraction of all members."""
    names = [rule.value for rule in MajorityRule if rule is not MajorityRule.FRACTION]
    if text in names:
        return MajorityRule(text), None, False
    match = _ALL_MEMBERS_PATTERN.fullmatch(text.casefold())
    fraction_text = match[1] if match else text
    fraction = parse_fraction("majority", _FRACTION_NAMES.get(fraction_text, fraction_text))
    if fraction is None or not 0 < fraction <= 1:
        raise InputError(
            f"majority is {text!r}, expected one of {names}, or a fraction over 0 and up to 1 "
            'such as "four-fifths", "4/5", "80%" or "2/3 of all members"'
        )
    return MajorityRule.FRACTION, fraction.as_integer_ratio(), match is not None


def _parse_quorum(value: float | str) -> Fraction:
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
