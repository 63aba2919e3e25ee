"""Percentages that rounding never moves across a majority or a quorum."""

import math
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from itertools import count as count_from

from ruvera.election.decision_rules import Rules
from ruvera.election.outcome import QuestionResult
from ruvera.election.question import Question


def compute_vote_percentages(
    rules: Rules, result: QuestionResult, min_decimal_count: int
) -> dict[int, Decimal]:
    """Return the percentage of each option that the majority rule counts, if there is a vote."""
    total = result.deciding_figure.vote_count
    return {
        option: round_percentage(Fraction(count, total), rules.threshold, min_decimal_count)
        for option, count in enumerate(result.counts)
        if total and option not in rules.uncounted_options
    }


def compute_turnout_percentage(
    questions: Sequence[Question], ballot_count: int, member_count: int, min_decimal_count: int
) -> Decimal:
    """Return the turnout, which is below a quorum's percentage only if that quorum is missed."""
    turnout = Fraction(ballot_count, max(member_count, 1))
    percentages = (
        round_percentage(turnout, Fraction(*quorum) if quorum else None, min_decimal_count)
        for quorum in (question.rules.quorum_fraction for question in questions)
    )
    return min(percentages, key=lambda percentage: int(percentage.as_tuple().exponent))


def round_percentage(
    value: Fraction, threshold: Fraction | None, min_decimal_count: int
) -> Decimal:
    """Return `value` in percent, with enough decimals to stay on its side of `threshold`."""
    for decimal_count in count_from(min_decimal_count):
        scale = 100 * 10**decimal_count
        units = math.floor(value * scale + Fraction(1, 2))
        if value == threshold and (decimal_count >= 2 or units >= value * scale):
            units = math.ceil(value * scale)
            break
        if threshold is None or (Fraction(units, scale) - threshold) * (value - threshold) > 0:
            break
    return Decimal(units).scaleb(-decimal_count)
