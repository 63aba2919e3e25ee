"""The rules by which the counts of one question become its outcome."""

import math
from enum import Enum
from fractions import Fraction

import msgspec

from ruvera.errors import InputError

MAX_DENOMINATOR = 10**18
# Seats beyond the number of candidates stay vacant.
MAX_SEAT_COUNT = 1000
HALF = Fraction(1, 2)


class VoteBase(Enum):
    """The denominator of a question's shares. VOTES are the ballots whose answer is not blank."""

    VOTES = "votes"
    BALLOTS = "ballots"
    MEMBERS = "members"


class Rules(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A motion, which `motion_option` approves, or else a choice of `seats` winners.

    The motion or a winner needs one vote at least, and `required_fraction` of `base`, or more than
    that if `is_strict`. A fraction is (numerator, denominator). `abstention_options` are blank
    answers. `none_option` is a vote that elects nobody. `quorum_fraction` is of the electorate.
    """

    motion_option: int | None = None
    seats: int = 1
    required_fraction: tuple[int, int] | None = None
    is_strict: bool = False
    base: VoteBase = VoteBase.VOTES
    abstention_options: tuple[int, ...] = ()
    none_option: int | None = None
    quorum_fraction: tuple[int, int] | None = None

    def __post_init__(self) -> None:
        for name in ("required_fraction", "quorum_fraction"):
            numerator, denominator = getattr(self, name) or (1, 1)
            is_reduced = math.gcd(numerator, denominator) == 1
            if not (is_reduced and 0 < numerator <= denominator <= MAX_DENOMINATOR):
                raise InputError(
                    f"{name} is {numerator}/{denominator}, expected over 0 and up to 1, in lowest "
                    f"terms, with a denominator of at most {MAX_DENOMINATOR}"
                )
        if not 1 <= self.seats <= MAX_SEAT_COUNT:
            raise InputError(f"seats is {self.seats}, expected 1 to {MAX_SEAT_COUNT}")
        if self.is_strict and self.threshold in (None, 1):
            raise InputError("is_strict needs a required_fraction below 1")
        if self.is_motion and (
            self.threshold is None or self.seats != 1 or self.none_option is not None
        ):
            raise InputError("a motion needs a required_fraction, one seat and no none_option")

    @property
    def is_motion(self) -> bool:
        """Whether the outcome is that a motion passes or is rejected."""
        return self.motion_option is not None

    @property
    def threshold(self) -> Fraction | None:
        """The value of `required_fraction`."""
        return None if self.required_fraction is None else Fraction(*self.required_fraction)

    @property
    def has_tie_rule(self) -> bool:
        """Whether equal votes for and against a motion are exactly at its threshold."""
        return self.is_motion and self.threshold == HALF and self.base is VoteBase.VOTES

    @property
    def non_candidate_options(self) -> tuple[int, ...]:
        """The blank answers and `none_option`."""
        return self.abstention_options + (() if self.none_option is None else (self.none_option,))

    @property
    def uncounted_options(self) -> tuple[int, ...]:
        """The options that count only as turnout."""
        return self.abstention_options if self.base is VoteBase.VOTES else ()

    def compute_required_count(self, base_count: int) -> int:
        """Return the votes that the motion or a winner needs, if `base` has `base_count`."""
        share = (self.threshold or 0) * base_count
        return max(math.floor(share) + 1 if self.is_strict else math.ceil(share), 1)

    def compute_quorum(self, member_count: int) -> int:
        """Return the ballots that a decision needs in an electorate of `member_count`."""
        return math.ceil(Fraction(*(self.quorum_fraction or (0, 1))) * member_count)
