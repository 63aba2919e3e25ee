"""The result file of versions 1 to 3, the rules that decided it, and its conversion."""

from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec.structs import asdict, replace

from ruvera.archive.manifest import ArchivedManifest, MajorityRule
from ruvera.election import outcome
from ruvera.election.decision_rules import HALF, VoteBase
from ruvera.election.record import RESULT_FILE
from ruvera.election.result import RESULT_VERSION, ElectionResult
from ruvera.errors import VerificationError
from ruvera.text.count_format import format_count

STORED_RESULT_VERSION = 3


class StoredOutcome(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The decision, the option that won, and one English sentence."""

    decision: Literal["passed", "rejected", "decided", "tied", "no_quorum"]
    winning_option: int | None
    summary: str


class StoredFigure(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The motion's option or the leading `options` each have `count` of `vote_count` votes."""

    options: tuple[int, ...]
    count: int
    vote_count: int
    is_tie: bool


class StoredResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of a result file. Earlier versions lack fields that have a default."""

    version: int
    manifest_digest: str
    question: str
    options: tuple[str, ...]
    counts: tuple[int, ...]
    ballot_count: int
    outcome: StoredOutcome
    member_count: int | None = None
    quorum_ballot_count: int | None = None
    deciding_figure: StoredFigure | None = None


def build_stored_result(
    manifest: ArchivedManifest, counts: Sequence[int], member_count: int
) -> StoredResult:
    """Return the result of the decrypted `counts`, as release 0.5.0 stores it."""
    [question] = manifest.questions
    quorum = question.rules.compute_quorum(member_count)
    figure = _compute_figure(manifest, counts, member_count)
    if sum(counts) < quorum:
        summary = f"No decision: the turnout of {sum(counts):,} is below the quorum of {quorum:,}."
        decided = StoredOutcome("no_quorum", None, summary)
    elif question.rules.is_motion:
        decided = _decide_motion(manifest, figure)
    else:
        decided = _decide_plurality(manifest, figure)
    fields = (manifest.digest.hex(), question.text, question.options, tuple(counts), sum(counts))
    return StoredResult(STORED_RESULT_VERSION, *fields, decided, member_count, quorum, figure)


def verify_stored_result(stored: StoredResult, expected: StoredResult) -> None:
    """Raise VerificationError unless each field that `stored` has is that of `expected`."""
    for index, (count, expected_count) in enumerate(
        zip(stored.counts, expected.counts, strict=False)
    ):
        if count != expected_count:
            raise VerificationError(
                f"{RESULT_FILE}: the count of option {index} ({expected.options[index]!r}) is "
                f"{count}, but the ledger decrypts to {expected_count}"
            )
    # Releases before 0.5.0 wrote "1 votes".
    if stored.outcome.summary == " 1 votes".join(expected.outcome.summary.rsplit(" 1 vote", 1)):
        stored = replace(stored, outcome=replace(stored.outcome, summary=expected.outcome.summary))
    for name, value in asdict(replace(stored, version=expected.version)).items():
        is_omitted = value is None and stored.version < STORED_RESULT_VERSION
        if value != getattr(expected, name) and not is_omitted:
            raise VerificationError(
                f"{RESULT_FILE}: {name} is {value!r}, expected {getattr(expected, name)!r}"
            )


def convert_result(
    manifest: ArchivedManifest, counts: Sequence[int], member_count: int
) -> ElectionResult:
    """Return `build_stored_result` in today's type, with the same decision and summary."""
    stored, rules = build_stored_result(manifest, counts, member_count), manifest.questions[0].rules
    figure, winner = _compute_figure(manifest, counts, member_count), stored.outcome.winning_option
    question = outcome.QuestionResult(
        stored.question,
        stored.options,
        stored.counts,
        rules.compute_quorum(member_count),
        outcome.DecidingFigure(
            **asdict(figure), required_count=rules.compute_required_count(figure.vote_count)
        ),
        outcome.ElectionOutcome(
            outcome.Decision(stored.outcome.decision),
            winner,
            stored.outcome.summary,
            winning_options=() if winner is None else (winner,),
            tied_options=figure.options if stored.outcome.decision == "tied" else (),
        ),
    )
    totals = (stored.manifest_digest, stored.ballot_count, member_count)
    return ElectionResult(RESULT_VERSION, *totals, (question,), **asdict(question))


def _compute_figure(
    manifest: ArchivedManifest, counts: Sequence[int], member_count: int
) -> StoredFigure:
    rules = manifest.questions[0].rules
    votes = {
        option: count
        for option, count in enumerate(counts)
        if option not in rules.uncounted_options
    }
    vote_count = member_count if rules.base is VoteBase.MEMBERS else sum(votes.values())
    if rules.motion_option is None:
        highest_count = max(votes.values())
        options = tuple(option for option, count in votes.items() if count == highest_count)
        return StoredFigure(options, highest_count, vote_count, len(options) > 1)
    count = votes[rules.motion_option]
    is_tie = rules.threshold == HALF and 0 < 2 * count == vote_count
    return StoredFigure((rules.motion_option,), count, vote_count, is_tie)


def _decide_plurality(manifest: ArchivedManifest, figure: StoredFigure) -> StoredOutcome:
    labels = " and ".join(f'"{manifest.options[option]}"' for option in figure.options)
    if figure.is_tie:
        summary = f"No decision: {labels} are tied at {format_count(figure.count, 'vote')} each."
        return StoredOutcome("tied", None, summary)
    summary = f"{labels} won with {figure.count:,} of {format_count(figure.vote_count, 'vote')}."
    return StoredOutcome("decided", figure.options[0], summary)


def _decide_motion(manifest: ArchivedManifest, figure: StoredFigure) -> StoredOutcome:
    rules, [option] = manifest.questions[0].rules, figure.options
    unit = "members' vote" if rules.base is VoteBase.MEMBERS else "vote"
    rule = "decided by the tie rule" if figure.is_tie else f"{_name_majority(manifest)} required"
    votes = format_count(figure.vote_count, unit)
    details = f'"{manifest.options[option]}" has {figure.count:,} of {votes} ({rule}).'
    if figure.count >= rules.compute_required_count(figure.vote_count):
        return StoredOutcome("passed", option, f"The motion passed: {details}")
    return StoredOutcome("rejected", None, f"The motion was rejected: {details}")


def _name_majority(manifest: ArchivedManifest) -> str:
    rules, majority = manifest.questions[0].rules, manifest.stored_rules.majority
    if rules.base is VoteBase.MEMBERS:
        if rules.is_strict:
            return "more than half of all members"
        return "all members" if rules.threshold == 1 else f"{rules.threshold} of all members"
    if rules.threshold == 1 and manifest.version >= 3:
        return "unanimity"
    return f"{rules.threshold if majority is MajorityRule.FRACTION else majority.value} majority"
