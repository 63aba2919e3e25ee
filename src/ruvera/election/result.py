"""Applies the manifest's quorum, majority and tie rules to the decrypted counts."""

import math
from collections.abc import Sequence
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from itertools import count as count_from

import msgspec

from ruvera.election.decision_rules import MajorityRule, Rules, TieRule
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.text.count_format import format_count

RESULT_VERSION = 3


class Decision(Enum):
    """A motion is PASSED or REJECTED; a plurality vote is DECIDED or TIED."""

    PASSED = "passed"
    REJECTED = "rejected"
    DECIDED = "decided"
    TIED = "tied"
    NO_QUORUM = "no_quorum"


class ElectionOutcome(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The decision, the option that won if PASSED or DECIDED, and one English sentence."""

    decision: Decision
    winning_option: int | None
    summary: str


class DecidingFigure(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each of `options` has `count` of the `vote_count` votes that the majority rule counts.

    `options` is the motion's option, or the leading options of a plurality vote. `is_tie` means
    that the tie rule applies, or that several options lead. For a majority of all members,
    `vote_count` is the electorate.
    """

    options: tuple[int, ...]
    count: int
    vote_count: int
    is_tie: bool


class ElectionResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The published result. `manifest_digest` is hexadecimal.

    Version 1 lacks the fields that have a default. `member_count` includes the amendments.
    """

    version: int
    manifest_digest: str
    question: str
    options: tuple[str, ...]
    counts: tuple[int, ...]
    ballot_count: int
    outcome: ElectionOutcome
    member_count: int | None = None
    quorum_ballot_count: int | None = None
    deciding_figure: DecidingFigure | None = None


def build_result(
    manifest: Manifest, counts: Sequence[int], member_count: int | None = None
) -> ElectionResult:
    """Return the result of the decrypted `counts`. `member_count` defaults to the roll's size."""
    if len(counts) != len(manifest.options) or min(counts) < 0:
        raise VerificationError(
            f"counts {list(counts)} are not {len(manifest.options)} non-negative integers"
        )
    member_count = manifest.roll_size if member_count is None else member_count
    quorum = manifest.questions[0].rules.compute_quorum(member_count)
    figure = _compute_deciding_figure(manifest.questions[0].rules, counts, member_count)
    if sum(counts) < quorum:
        summary = f"No decision: the turnout of {sum(counts):,} is below the quorum of {quorum:,}."
        outcome = ElectionOutcome(Decision.NO_QUORUM, None, summary)
    elif manifest.questions[0].rules.required_fraction is None:
        outcome = _decide_plurality(manifest, figure)
    else:
        outcome = _decide_motion(manifest, figure)
    return ElectionResult(
        version=RESULT_VERSION,
        manifest_digest=manifest.digest.hex(),
        question=manifest.questions[0].text,
        options=manifest.options,
        counts=tuple(counts),
        ballot_count=sum(counts),
        outcome=outcome,
        member_count=member_count,
        quorum_ballot_count=quorum,
        deciding_figure=figure,
    )


def upgrade_result(manifest: Manifest, result: ElectionResult) -> ElectionResult:
    """Return a stored `result` in the current version, with every stored figure unchanged."""
    current = build_result(manifest, result.counts, result.member_count)
    # Releases before 0.5.0 wrote "1 votes".
    if result.outcome.summary == " 1 votes".join(current.outcome.summary.rsplit(" 1 vote", 1)):
        outcome = msgspec.structs.replace(result.outcome, summary=current.outcome.summary)
        result = msgspec.structs.replace(result, outcome=outcome)
    if result.version == RESULT_VERSION:
        return result
    stored_fields = msgspec.structs.asdict(result) | {"version": RESULT_VERSION}
    changes = {name: value for name, value in stored_fields.items() if value is not None}
    return msgspec.structs.replace(current, **changes)


def describe_majority(manifest: Manifest) -> str:
    """Return the majority rule in English, with its treatment of blank ballots and ties."""
    rules = manifest.questions[0].rules
    if rules.required_fraction is None:
        return "plurality (the option with the most votes wins)"
    name = _get_majority_name(rules)
    if rules.required_fraction == 1 and not rules.is_of_all_members:
        name = "unanimous"
    description = f"{name}, for {manifest.options[rules.motion_option]!r}"
    if rules.required_fraction == Fraction(1, 2):
        description += f"; on a tie: {rules.tie.value}"
    elif rules.required_fraction < 1:
        description += f"; exactly {rules.required_fraction} suffices"
    if rules.is_of_all_members:
        description += "; a member who abstains or does not vote counts against it"
    elif rules.blank_options:
        role = "only as turnout" if rules.uncounted_options else "as votes"
        description += f"; blank ballots count {role}"
    return description


def compute_required_votes(rules: Rules, vote_count: int) -> int:
    """Return how many of `vote_count` votes pass a motion."""
    if rules.required_fraction == Fraction(1, 2) and rules.tie is TieRule.REJECT:
        return vote_count // 2 + 1
    return max(math.ceil((rules.required_fraction or 0) * vote_count), 1)


def compute_vote_percentages(
    rules: Rules, result: ElectionResult, min_decimal_count: int
) -> dict[int, Decimal]:
    """Return the percentage of each option that the majority rule counts, if there is a vote."""
    total = _compute_deciding_figure(rules, result.counts, result.member_count or 0).vote_count
    return {
        option: round_percentage(Fraction(count, total), rules.required_fraction, min_decimal_count)
        for option, count in _select_votes(rules, result.counts).items()
        if total
    }


def compute_turnout_percentage(
    rules: Rules, ballot_count: int, member_count: int, min_decimal_count: int
) -> Decimal:
    """Return the turnout, which is below the quorum's percentage only if the quorum is missed."""
    total = max(member_count, 1)
    quorum = Fraction(*(rules.quorum_fraction or (rules.quorum_ballot_count, total)))
    return round_percentage(Fraction(ballot_count, total), quorum or None, min_decimal_count)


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


def _get_majority_name(rules: Rules) -> str:
    if rules.is_of_all_members:
        fraction = rules.required_fraction
        if fraction == Fraction(1, 2) and rules.tie is TieRule.REJECT:
            return "more than half of all members"
        return "all members" if fraction == 1 else f"{fraction} of all members"
    is_named = rules.majority is not MajorityRule.FRACTION
    return rules.majority.value if is_named else str(rules.required_fraction)


def _select_votes(rules: Rules, counts: Sequence[int]) -> dict[int, int]:
    return {
        option: count
        for option, count in enumerate(counts)
        if option not in rules.uncounted_options
    }


def _compute_deciding_figure(
    rules: Rules, counts: Sequence[int], member_count: int
) -> DecidingFigure:
    votes = _select_votes(rules, counts)
    vote_count = member_count if rules.is_of_all_members else sum(votes.values())
    if rules.required_fraction is None:
        highest_count = max(votes.values())
        options = tuple(option for option, count in votes.items() if count == highest_count)
        return DecidingFigure(options, highest_count, vote_count, len(options) > 1)
    count = votes[rules.motion_option]
    is_tie = rules.required_fraction == Fraction(1, 2) and 0 < 2 * count == vote_count
    return DecidingFigure((rules.motion_option,), count, vote_count, is_tie)


def _decide_plurality(manifest: Manifest, figure: DecidingFigure) -> ElectionOutcome:
    labels = " and ".join(f'"{manifest.options[option]}"' for option in figure.options)
    if figure.is_tie:
        summary = f"No decision: {labels} are tied at {format_count(figure.count, 'vote')} each."
        return ElectionOutcome(Decision.TIED, None, summary)
    summary = f"{labels} won with {figure.count:,} of {format_count(figure.vote_count, 'vote')}."
    return ElectionOutcome(Decision.DECIDED, figure.options[0], summary)


def _decide_motion(manifest: Manifest, figure: DecidingFigure) -> ElectionOutcome:
    rules = manifest.questions[0].rules
    if figure.is_tie:
        rule = "decided by the tie rule"
    elif rules.is_of_all_members:
        rule = f"{_get_majority_name(rules)} required"
    # The verifier compares the summary with the stored one, so older elections keep their wording.
    elif rules.required_fraction == 1:
        rule = "unanimity required"
    else:
        rule = f"{_get_majority_name(rules)} majority required"
    label = manifest.options[rules.motion_option]
    votes = format_count(figure.vote_count, "members' vote" if rules.is_of_all_members else "vote")
    details = f'"{label}" has {figure.count:,} of {votes} ({rule}).'
    if figure.count >= compute_required_votes(rules, figure.vote_count):
        summary = f"The motion passed: {details}"
        return ElectionOutcome(Decision.PASSED, rules.motion_option, summary)
    return ElectionOutcome(Decision.REJECTED, None, f"The motion was rejected: {details}")
