"""Applies one question's quorum, majority and tie rules to its counts.

Candidates with the required count, and with more votes than "None of the above", are ranked by
their votes. Those who share the rank of the last seat, and who do not all fit, are tied.
"""

from collections.abc import Sequence
from enum import Enum

import msgspec

from ruvera.election.decision_rules import HALF, Rules, VoteBase
from ruvera.election.question import Question
from ruvera.election.rule_text import describe_threshold
from ruvera.errors import VerificationError
from ruvera.text.count_format import format_count


class Decision(Enum):
    """A motion is PASSED or REJECTED. A choice is DECIDED, TIED for a seat, or has NO_WINNER."""

    PASSED = "passed"
    REJECTED = "rejected"
    DECIDED = "decided"
    TIED = "tied"
    NO_WINNER = "no_winner"
    NO_QUORUM = "no_quorum"


class ElectionOutcome(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The decision on one question, and its `summary` in English.

    `winning_options` has the motion's option if PASSED, or the winners by descending count, and
    `winning_option` is that option if the question has one seat. If TIED, `tied_options` compete
    for the seats that `winning_options` leave; otherwise those seats stay vacant.
    """

    decision: Decision
    winning_option: int | None
    summary: str
    winning_options: tuple[int, ...] = ()
    tied_options: tuple[int, ...] = ()


class DecidingFigure(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each of `options` has `count` votes, and the motion or a winner needs `required_count`.

    `options` is the motion's option, or the leading options of a choice. `vote_count` is the size
    of the rule's base. `is_tie` means equal votes for and against under a tie rule, or a tied seat.
    """

    options: tuple[int, ...]
    count: int
    vote_count: int
    is_tie: bool
    required_count: int


class QuestionResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The counts and the outcome of one question, with its texts in the default language."""

    question: str
    options: tuple[str, ...]
    counts: tuple[int, ...]
    quorum_ballot_count: int
    deciding_figure: DecidingFigure
    outcome: ElectionOutcome


def decide_question(
    question: Question,
    counts: Sequence[int],
    ballot_count: int,
    member_count: int,
    *,
    has_version_4_rules: bool = False,
) -> QuestionResult:
    """Return the result of `question`, whose options have `counts` on `ballot_count` ballots.

    With `has_version_4_rules`, `none_option` competes for every seat, and so can be tied. The
    summary then also has the wording that the records of those elections store.
    """
    verify_counts(question, counts, ballot_count)
    rules = question.rules
    base_count = _count_base(question, counts, ballot_count, member_count)
    if rules.is_motion:
        figure, outcome = _decide_motion(question, counts, base_count, has_version_4_rules)
    else:
        figure, outcome = _decide_choice(question, counts, base_count, has_version_4_rules)
    quorum = rules.compute_quorum(member_count)
    if ballot_count < quorum:
        summary = f"No decision: the turnout of {ballot_count:,} is below the quorum of {quorum:,}."
        outcome = ElectionOutcome(Decision.NO_QUORUM, None, summary)
    return QuestionResult(question.text, question.options, tuple(counts), quorum, figure, outcome)


def is_exactly_half(rules: Rules, figure: DecidingFigure) -> bool:
    """Return whether `figure` is exactly at a threshold of half, without being a tie."""
    return (
        rules.threshold == HALF and not figure.is_tie and 0 < 2 * figure.count == figure.vote_count
    )


def verify_counts(question: Question, counts: Sequence[int], ballot_count: int) -> None:
    """Raise VerificationError unless `ballot_count` valid answers can give `counts`."""
    if len(counts) != len(question.options) or min(counts) < 0:
        raise VerificationError(
            f"counts {list(counts)} are not {len(question.options)} non-negative integers for "
            f"{ballot_count} ballots"
        )
    exclusive_count = sum(counts[option] for option in question.exclusive_options)
    other_counts = [
        count for option, count in enumerate(counts) if option not in question.exclusive_options
    ]
    answer_count = ballot_count - exclusive_count
    if max(other_counts) > answer_count or not (
        question.min_choices * answer_count
        <= sum(other_counts)
        <= question.max_choices * answer_count
    ):
        raise VerificationError(f"{ballot_count} valid ballots cannot give counts {list(counts)}")


def _count_base(
    question: Question, counts: Sequence[int], ballot_count: int, member_count: int
) -> int:
    rules = question.rules
    if rules.base is VoteBase.MEMBERS:
        return member_count
    if rules.base is VoteBase.BALLOTS:
        return ballot_count
    # With several choices, `Question` allows empty answers only if no threshold depends on this.
    answer_count = sum(counts) if question.max_choices == 1 else ballot_count
    return answer_count - sum(counts[option] for option in rules.abstention_options)


def _decide_motion(
    question: Question, counts: Sequence[int], base_count: int, has_version_4_rules: bool
) -> tuple[DecidingFigure, ElectionOutcome]:
    rules, option = question.rules, question.rules.motion_option or 0
    is_tie = rules.has_tie_rule and 0 < 2 * counts[option] == base_count
    required_count = rules.compute_required_count(base_count)
    figure = DecidingFigure((option,), counts[option], base_count, is_tie, required_count)
    if base_count == 0:
        # Members may have deposited ballots that no set has counted.
        details = f"no vote was {'cast' if has_version_4_rules else 'counted'} for or against it."
    elif is_tie:
        details = f"{_describe_figure(question, figure)} (decided by the tie rule)."
    else:
        requirement = _describe_requirement(question, figure)
        details = f"{_describe_figure(question, figure)}; {requirement}."
    if figure.count < required_count:
        summary = f"The motion was rejected: {details}"
        return figure, ElectionOutcome(Decision.REJECTED, None, summary)
    summary = f"The motion passed: {details}"
    return figure, ElectionOutcome(Decision.PASSED, option, summary, (option,))


def _decide_choice(
    question: Question, counts: Sequence[int], base_count: int, has_version_4_rules: bool
) -> tuple[DecidingFigure, ElectionOutcome]:
    rules = question.rules
    required_count = rules.compute_required_count(base_count)
    options = [option for option in range(len(counts)) if option not in rules.abstention_options]
    if rules.none_option is not None and not has_version_4_rules:
        required_count = max(required_count, counts[rules.none_option] + 1)
    winners, tied_options = _fill_seats(
        rules, {option: counts[option] for option in options if counts[option] >= required_count}
    )
    highest_count = max(counts[option] for option in options)
    leaders = tuple(option for option in options if counts[option] == highest_count)
    figure = DecidingFigure(leaders, highest_count, base_count, bool(tied_options), required_count)
    decision = Decision.TIED if tied_options else Decision.DECIDED
    if not winners and not tied_options:
        decision = Decision.NO_WINNER
    summary = _summarize_choice(question, counts, figure, winners, tied_options)
    winner = winners[0] if winners and rules.seats == 1 else None
    return figure, ElectionOutcome(decision, winner, summary, winners, tied_options)


def _fill_seats(rules: Rules, counts: dict[int, int]) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the winners and the tied options among the options that have the required count."""
    ranking = sorted(counts, key=lambda option: -counts[option])
    ranked_counts = sorted(
        (
            count
            for option, count in counts.items()
            for _ in range(rules.seats if option == rules.none_option else 1)
        ),
        reverse=True,
    )
    losing_count = ranked_counts[rules.seats] if len(ranked_counts) > rules.seats else 0
    winners = [option for option in ranking if counts[option] > losing_count]
    tied_options = [option for option in ranking if counts[option] == losing_count]
    if len(tied_options) < 2 or ranked_counts[rules.seats - 1] > losing_count:
        tied_options = []
    return tuple(option for option in winners if option != rules.none_option), tuple(tied_options)


def _summarize_choice(
    question: Question,
    counts: Sequence[int],
    figure: DecidingFigure,
    winners: Sequence[int],
    tied_options: Sequence[int],
) -> str:
    rules, sentences = question.rules, []
    remaining_seats = format_count(rules.seats - len(winners), "seat")
    if winners and rules.seats == 1:
        sentences.append(
            f"{_join_labels(question, winners)} won with {_format_share(question, figure)}."
        )
    elif winners:
        sentences.append(f"Elected: {_join_labels(question, winners)}.")
    if tied_options:
        sentences.append(
            f"No decision{'' if rules.seats == 1 else f' on {remaining_seats}'}: "
            f"{_join_labels(question, tied_options)} are tied at "
            f"{format_count(counts[tied_options[0]], 'vote')} each."
        )
    elif not winners:
        details = _describe_figure(question, figure) if figure.count else "no option has a vote"
        sentences.append(f"There is no winner: {details}.")
    elif len(winners) < rules.seats:
        sentences.append(f"Left vacant: {remaining_seats}.")
    if rules.threshold is not None:
        sentences.append(f"To win, {_describe_requirement(question, figure)}.")
    return " ".join(sentences)


def _join_labels(question: Question, options: Sequence[int]) -> str:
    *labels, last_label = (f'"{question.options[option]}"' for option in options)
    return f"{', '.join(labels)} and {last_label}" if labels else last_label


def _format_share(question: Question, figure: DecidingFigure) -> str:
    if question.rules.base is VoteBase.MEMBERS:
        return f"the votes of {figure.count:,} of {format_count(figure.vote_count, 'member')}"
    if question.rules.base is VoteBase.BALLOTS or question.max_choices > 1:
        return f"a vote on {figure.count:,} of {format_count(figure.vote_count, 'ballot')}"
    return f"{figure.count:,} of {format_count(figure.vote_count, 'vote')}"


def _describe_figure(question: Question, figure: DecidingFigure) -> str:
    verb = "has" if len(figure.options) == 1 else "each have"
    suffix = ", exactly half" if is_exactly_half(question.rules, figure) else ""
    labels = _join_labels(question, figure.options)
    return f"{labels} {verb} {_format_share(question, figure)}{suffix}"


def _describe_requirement(question: Question, figure: DecidingFigure) -> str:
    rules = question.rules
    rule_text = describe_threshold(rules)
    threshold_count = rules.compute_required_count(figure.vote_count)
    if rules.none_option is not None and figure.required_count > threshold_count:
        rule_text += f", and more than {_join_labels(question, [rules.none_option])}"
    votes = format_count(figure.required_count, "vote")
    verb = "was" if figure.required_count == 1 else "were"
    return f"{votes} {verb} needed ({rule_text})"
