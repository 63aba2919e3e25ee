"""The rules by which the counts of one question become its outcome."""

import math
from enum import Enum
from fractions import Fraction

import msgspec

from ruvera.errors import InputError

MAX_DENOMINATOR = 10**18


class MajorityRule(Enum):
    """What the winning option needs. Only ABSOLUTE counts blank ballots."""

    SIMPLE = "simple"
    ABSOLUTE = "absolute"
    TWO_THIRDS = "two-thirds"
    THREE_QUARTERS = "three-quarters"
    FRACTION = "fraction"
    PLURALITY = "plurality"


_NAMED_FRACTIONS = {
    MajorityRule.SIMPLE: Fraction(1, 2),
    MajorityRule.ABSOLUTE: Fraction(1, 2),
    MajorityRule.TWO_THIRDS: Fraction(2, 3),
    MajorityRule.THREE_QUARTERS: Fraction(3, 4),
}


class TieRule(Enum):
    """What exactly half of the votes means for a motion."""

    REJECT = "reject"
    PASS = "pass"


class Rules(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How counts become an outcome. `motion_option` approves the motion; PLURALITY ignores it.

    A fraction is (numerator, denominator). Only the rule FRACTION has a `majority_fraction`.
    `quorum_ballot_count` is the quorum of the unamended roll. `abstention_options` count as
    `blank_option` does. If `is_of_all_members`, the fraction is of the electorate.
    """

    majority: MajorityRule = MajorityRule.PLURALITY
    motion_option: int = 0
    blank_option: int | None = None
    quorum_ballot_count: int = 0
    tie: TieRule = TieRule.REJECT
    majority_fraction: tuple[int, int] | None = None
    quorum_fraction: tuple[int, int] | None = None
    abstention_options: tuple[int, ...] = ()
    is_of_all_members: bool = False

    def __post_init__(self) -> None:
        if (self.majority is MajorityRule.FRACTION) != (self.majority_fraction is not None):
            raise InputError('majority_fraction must be set exactly if majority is "fraction"')
        if self.is_of_all_members and self.majority is not MajorityRule.FRACTION:
            raise InputError('is_of_all_members needs majority "fraction"')
        for name in ("majority_fraction", "quorum_fraction"):
            numerator, denominator = getattr(self, name) or (1, 1)
            if not 0 < numerator <= denominator <= MAX_DENOMINATOR:
                raise InputError(
                    f"{name} is {numerator}/{denominator}, expected over 0 and up to 1, with a "
                    f"denominator of at most {MAX_DENOMINATOR}"
                )

    @property
    def required_fraction(self) -> Fraction | None:
        """The fraction of the votes that the motion needs, or None for PLURALITY."""
        if self.majority_fraction is not None:
            return Fraction(*self.majority_fraction)
        return _NAMED_FRACTIONS.get(self.majority)

    @property
    def blank_options(self) -> tuple[int, ...]:
        """The options that are neither for nor against."""
        blank_options = () if self.blank_option is None else (self.blank_option,)
        return (*self.abstention_options, *blank_options)

    @property
    def uncounted_options(self) -> tuple[int, ...]:
        """The options that count only as turnout."""
        are_blanks_counted = self.is_of_all_members or self.majority is MajorityRule.ABSOLUTE
        return () if are_blanks_counted else self.blank_options

    def compute_quorum(self, member_count: int) -> int:
        """Return the ballots that a decision needs in an electorate of `member_count`."""
        if self.quorum_fraction is None:
            return self.quorum_ballot_count
        return math.ceil(Fraction(*self.quorum_fraction) * member_count)
