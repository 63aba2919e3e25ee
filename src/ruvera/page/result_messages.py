"""The messages that explain one question's result. web/src/status/result-messages.ts mirrors it."""

from collections.abc import Sequence

from ruvera.election.decision_rules import VoteBase
from ruvera.election.outcome import Decision, QuestionResult, is_exactly_half
from ruvera.election.question import Question

# A key of english.json, and the values of its placeholders.
Message = tuple[str, dict[str, str | int]]


def build_decision_message(
    question: Question, labels: Sequence[str], result: QuestionResult
) -> Message:
    """Return the decision as a heading. `labels` are the options in the reader's language."""
    outcome, rules = result.outcome, question.rules
    winners = _join_labels(labels, outcome.winning_options)
    if rules.seats > 1 and outcome.winning_options:
        return "result.elected", {"options": winners}
    return f"result.{outcome.decision.value}", {"option": winners}


def list_figure_messages(
    question: Question, labels: Sequence[str], result: QuestionResult
) -> list[Message]:
    """Return the counts that decide, the count that was needed, and the seats without a winner."""
    rules, figure, outcome = question.rules, result.deciding_figure, result.outcome
    if outcome.decision is Decision.NO_QUORUM:
        return [("turnout.quorum_missing", {"quorum": result.quorum_ballot_count})]
    if figure.vote_count == 0 or not (rules.is_motion or figure.count):
        return [("result.no_counted_votes", {})]
    messages: list[Message] = []
    if rules.seats == 1:
        values = {"count": figure.count, "total": figure.vote_count}
        key = _get_figure_key(question)
        messages += [(key, {"option": labels[option], **values}) for option in figure.options]
        if is_exactly_half(rules, figure):
            messages.append(("result.exactly_half", {}))
    if rules.is_motion and figure.is_tie:
        messages.append(("result.tie_decides", {}))
    elif rules.threshold is not None:
        messages.append(("result.required", {"count": figure.required_count}))
    if rules.seats > 1 and (seat_count := rules.seats - len(outcome.winning_options)):
        key = "result.tied_seats" if outcome.tied_options else "result.vacant_seats"
        options = _join_labels(labels, outcome.tied_options)
        messages.append((key, {"count": seat_count, "options": options}))
    return messages


def list_rule_messages(
    question: Question, labels: Sequence[str], result: QuestionResult
) -> list[Message]:
    """Return the majority rule. Without a vote there is no tie, so the tie rule is omitted."""
    rules = question.rules
    if rules.has_tie_rule:
        tie_key = f"result.tie.{'reject' if rules.is_strict else 'pass'}"
        tie_messages: list[Message] = [(tie_key, {})] if result.deciding_figure.vote_count else []
        return [("result.rule.simple", {}), *tie_messages]
    if rules.is_motion and rules.threshold == 1 and rules.base is VoteBase.VOTES:
        return [("result.rule.unanimous", {})]
    messages: list[Message] = []
    if not rules.is_motion:
        key = "result.rule.seats" if rules.seats > 1 else "result.rule.most_votes"
        messages.append((key, {"count": rules.seats}))
    if rules.threshold is not None:
        key = f"result.rule.{'more_than' if rules.is_strict else 'at_least'}.{rules.base.value}"
        messages.append((key, {"fraction": "/".join(map(str, rules.required_fraction or ()))}))
    if rules.none_option is not None:
        messages.append(("result.rule.none_option", {"option": labels[rules.none_option]}))
    return messages


def _get_figure_key(question: Question) -> str:
    if question.rules.base is VoteBase.MEMBERS:
        return "result.figure.members"
    if question.rules.base is VoteBase.BALLOTS or question.max_choices > 1:
        return "result.figure.ballots"
    return "result.figure"


def _join_labels(labels: Sequence[str], options: Sequence[int]) -> str:
    # A label may contain a comma, as "Berg, Kim" does.
    return "; ".join(labels[option] for option in options)
