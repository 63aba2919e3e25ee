"""Applies the manifest's quorum, majority and tie rules to the decrypted counts."""

from collections.abc import Sequence
from enum import Enum
from fractions import Fraction

import msgspec

from ruvera.election.manifest import MajorityRule, Manifest, Rules, TieRule
from ruvera.errors import VerificationError

RESULT_VERSION = 2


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
    that the tie rule applies, or that several options lead.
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
    quorum = manifest.rules.compute_quorum(member_count)
    figure = _compute_deciding_figure(manifest.rules, counts)
    if sum(counts) < quorum:
        summary = f"No decision: the turnout of {sum(counts):,} is below the quorum of {quorum:,}."
        outcome = ElectionOutcome(Decision.NO_QUORUM, None, summary)
    elif manifest.rules.required_fraction is None:
        outcome = _decide_plurality(manifest, figure)
    else:
        outcome = _decide_motion(manifest, figure, manifest.rules.required_fraction)
    return ElectionResult(
        version=RESULT_VERSION,
        manifest_digest=manifest.digest.hex(),
        question=manifest.question,
        options=manifest.options,
        counts=tuple(counts),
        ballot_count=sum(counts),
        outcome=outcome,
        member_count=member_count,
        quorum_ballot_count=quorum,
        deciding_figure=figure,
    )


def upgrade_result(manifest: Manifest, result: ElectionResult) -> ElectionResult:
    """Return a stored `result` in the current version, with every stored value unchanged."""
    if result.version == RESULT_VERSION:
        return result
    stored_fields = msgspec.structs.asdict(result) | {"version": RESULT_VERSION}
    changes = {name: value for name, value in stored_fields.items() if value is not None}
    return msgspec.structs.replace(build_result(manifest, result.counts), **changes)


def describe_majority(manifest: Manifest) -> str:
    """Return the majority rule in English, with its treatment of blank ballots and ties."""
    rules = manifest.rules
    if rules.required_fraction is None:
        return "plurality (the option with the most votes wins)"
    description = f"{_get_majority_name(rules)}, for {manifest.options[rules.motion_option]!r}"
    if rules.required_fraction == Fraction(1, 2):
        description += f"; on a tie: {rules.tie.value}"
    else:
        description += f"; exactly {rules.required_fraction} of the votes suffices"
    if rules.blank_option is not None:
        is_counted = rules.majority is MajorityRule.ABSOLUTE
        description += f"; blank ballots count {'as votes' if is_counted else 'only as turnout'}"
    return description


def compute_vote_fractions(rules: Rules, counts: Sequence[int]) -> dict[int, float]:
    """Return each option's fraction of the votes that the majority rule counts, if there is one."""
    votes = _select_votes(rules, counts)
    vote_count = sum(votes.values())
    return {option: count / vote_count for option, count in votes.items() if vote_count}


def _get_majority_name(rules: Rules) -> str:
    is_named = rules.majority is not MajorityRule.FRACTION
    return rules.majority.value if is_named else str(rules.required_fraction)


def _select_votes(rules: Rules, counts: Sequence[int]) -> dict[int, int]:
    return {
        option: count
        for option, count in enumerate(counts)
        if option != rules.blank_option or rules.majority is MajorityRule.ABSOLUTE
    }


def _compute_deciding_figure(rules: Rules, counts: Sequence[int]) -> DecidingFigure:
    votes = _select_votes(rules, counts)
    vote_count = sum(votes.values())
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
        summary = f"No decision: {labels} are tied at {figure.count:,} votes each."
        return ElectionOutcome(Decision.TIED, None, summary)
    summary = f"{labels} won with {figure.count:,} of {figure.vote_count:,} votes."
    return ElectionOutcome(Decision.DECIDED, figure.options[0], summary)


def _decide_motion(
    manifest: Manifest, figure: DecidingFigure, required_fraction: Fraction
) -> ElectionOutcome:
    rules = manifest.rules
    if figure.is_tie:
        has_passed, rule = rules.tie is TieRule.PASS, "decided by the tie rule"
    else:
        has_passed = figure.count > 0 and figure.count >= required_fraction * figure.vote_count
        rule = f"{_get_majority_name(rules)} majority required"
    label = manifest.options[rules.motion_option]
    details = f'"{label}" has {figure.count:,} of {figure.vote_count:,} votes ({rule}).'
    if has_passed:
        summary = f"The motion passed: {details}"
        return ElectionOutcome(Decision.PASSED, rules.motion_option, summary)
    return ElectionOutcome(Decision.REJECTED, None, f"The motion was rejected: {details}")
