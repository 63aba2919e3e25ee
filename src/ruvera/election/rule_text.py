"""The rules of a question in English, for the commands and the result's summary."""

from collections import defaultdict
from collections.abc import Sequence

from ruvera.election.decision_rules import HALF, Rules, VoteBase
from ruvera.election.question import Question
from ruvera.text.count_format import format_count

_BASE_NAMES = {
    VoteBase.VOTES: "the votes",
    VoteBase.BALLOTS: "all ballots",
    VoteBase.MEMBERS: "all members",
}


def describe_threshold(rules: Rules) -> str:
    """Return the required share, such as "more than 2/3 of the votes"."""
    if rules.threshold == 1:
        return f"{'all ' if rules.base is VoteBase.VOTES else ''}{_BASE_NAMES[rules.base]}"
    fraction = "half" if rules.threshold == HALF else rules.threshold
    return (
        f"{'more than' if rules.is_strict else 'at least'} {fraction} of {_BASE_NAMES[rules.base]}"
    )


def describe_majority(question: Question) -> str:
    """Return the majority rule, with its treatment of ties and blank answers."""
    rules = question.rules
    if rules.motion_option is not None:
        clauses = [f"{question.options[rules.motion_option]!r} needs {describe_threshold(rules)}"]
    else:
        clauses = [f"the most votes win {format_count(rules.seats, 'seat')}"]
        if rules.seats > question.candidate_count:
            candidates = format_count(question.candidate_count, "candidate")
            clauses.append(f"with {candidates}, the other seats stay vacant")
        if rules.threshold is not None:
            clauses.append(f"a winner needs {describe_threshold(rules)}")
        if rules.none_option is not None:
            clauses.append(
                f"a winner needs more votes than {question.options[rules.none_option]!r}"
            )
        clauses.append("a tie is reported, and not broken")
    if rules.has_tie_rule:
        clauses.append(f"on a tie: {'reject' if rules.is_strict else 'pass'}")
    if rules.base is VoteBase.MEMBERS:
        clauses.append("members who abstain or do not vote are in the total")
    elif rules.abstention_options or question.min_choices == 0:
        role = "only as turnout" if rules.base is VoteBase.VOTES else "in the total"
        clauses.append(f"blank answers count {role}")
    return "; ".join(clauses)


def describe_choice_limits(question: Question) -> str:
    """Return how many options an answer has, such as "1 to 3 options"."""
    maximum = format_count(question.max_choices, "option")
    is_exact = question.min_choices == question.max_choices
    return maximum if is_exact else f"{question.min_choices} to {maximum}"


def describe_quorums(questions: Sequence[Question], member_count: int) -> str:
    """Return the ballots that each decision needs, naming the questions if they differ."""
    numbers_by_quorum = defaultdict(list)
    for number, question in enumerate(questions, 1):
        numbers_by_quorum[question.rules.compute_quorum(member_count)].append(str(number))
    if len(numbers_by_quorum) == 1:
        return format_count(min(numbers_by_quorum), "ballot")
    return " and ".join(
        f"{format_count(quorum, 'ballot')} "
        f"(question{'s' * (len(numbers) > 1)} {', '.join(numbers)})"
        for quorum, numbers in sorted(numbers_by_quorum.items())
        if quorum
    )


def format_question_prefix(question_index: int, question_count: int) -> str:
    """Return the number that precedes a question, unless it is the only one."""
    return f"{question_index + 1}. " if question_count > 1 else ""
