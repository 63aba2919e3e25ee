"""Applies the manifest's quorum, majority and tie rules to the decrypted counts."""

from collections.abc import Sequence
from enum import Enum
from fractions import Fraction

import msgspec

from ruvera.election.manifest import MajorityRule, Manifest, TieRule
from ruvera.errors import VerificationError

RESULT_VERSION = 1
_REQUIRED_FRACTIONS = {
    MajorityRule.SIMPLE: Fraction(1, 2),
    MajorityRule.ABSOLUTE: Fraction(1, 2),
    MajorityRule.TWO_THIRDS: Fraction(2, 3),
    MajorityRule.THREE_QUARTERS: Fraction(3, 4),
}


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


class ElectionResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The published result. `manifest_digest` is hexadecimal."""

    version: int
    manifest_digest: str
    question: str
    options: tuple[str, ...]
    counts: tuple[int, ...]
    ballot_count: int
    outcome: ElectionOutcome


def build_result(manifest: Manifest, counts: Sequence[int]) -> ElectionResult:
    """Return the result of the election of `manifest` with the decrypted `counts`."""
    return ElectionResult(
        version=RESULT_VERSION,
        manifest_digest=manifest.digest.hex(),
        question=manifest.question,
        options=manifest.options,
        counts=tuple(counts),
        ballot_count=sum(counts),
        outcome=decide_outcome(manifest, counts),
    )


def decide_outcome(manifest: Manifest, counts: Sequence[int]) -> ElectionOutcome:
    """Return the outcome of `counts`, one for each option. Blank ballots count as turnout."""
    if len(counts) != len(manifest.options) or min(counts) < 0:
        raise VerificationError(
            f"counts {list(counts)} are not {len(manifest.options)} non-negative integers"
        )
    rules = manifest.rules
    if sum(counts) < rules.quorum_ballot_count:
        summary = (
            f"No decision: the turnout of {sum(counts):,} is below the quorum of "
            f"{rules.quorum_ballot_count:,}."
        )
        return ElectionOutcome(Decision.NO_QUORUM, None, summary)
    votes = {
        option: count
        for option, count in enumerate(counts)
        if option != rules.blank_option or rules.majority is MajorityRule.ABSOLUTE
    }
    if rules.majority is MajorityRule.PLURALITY:
        return _decide_plurality(manifest, votes)
    return _decide_motion(manifest, votes[rules.motion_option], sum(votes.values()))


def _decide_plurality(manifest: Manifest, votes: dict[int, int]) -> ElectionOutcome:
    highest_count = max(votes.values())
    leading_options = [option for option, count in votes.items() if count == highest_count]
    labels = " and ".join(f'"{manifest.options[option]}"' for option in leading_options)
    if len(leading_options) > 1:
        summary = f"No decision: {labels} are tied at {highest_count:,} votes each."
        return ElectionOutcome(Decision.TIED, None, summary)
    summary = f"{labels} won with {highest_count:,} of {sum(votes.values()):,} votes."
    return ElectionOutcome(Decision.DECIDED, leading_options[0], summary)


def _decide_motion(manifest: Manifest, approval_count: int, vote_count: int) -> ElectionOutcome:
    rules = manifest.rules
    required_fraction = _REQUIRED_FRACTIONS[rules.majority]
    has_passed = approval_count > 0 and approval_count >= required_fraction * vote_count
    rule = f"{rules.majority.value} majority required"
    if has_passed and 2 * approval_count == vote_count:
        has_passed = rules.tie is TieRule.PASS
        rule = "decided by the tie rule"
    label = manifest.options[rules.motion_option]
    details = f'"{label}" has {approval_count:,} of {vote_count:,} votes ({rule}).'
    if has_passed:
        summary = f"The motion passed: {details}"
        return ElectionOutcome(Decision.PASSED, rules.motion_option, summary)
    return ElectionOutcome(Decision.REJECTED, None, f"The motion was rejected: {details}")
