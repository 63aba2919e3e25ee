"""Decides each question from its counts. Like `checks`, this imports no product code."""

from fractions import Fraction
from math import ceil, floor

from tests.independent.public_record import list_bodies


def count_votes(question, counts, record):
    rules, ballot_count = question["rules"], record.count_ballots()
    if rules["base"] != "votes":
        return record.count_members() if rules["base"] == "members" else ballot_count
    answer_count = sum(counts) if question["max_choices"] == 1 else ballot_count
    return answer_count - sum(counts[option] for option in rules["abstention_options"])


def decide_question(question, counts, record):
    """Return the `decision`, the set of `winning_options` of a choice, and its `tied_options`."""
    rules = question["rules"]
    quorum_count = ceil(Fraction(*rules["quorum_fraction"] or (0, 1)) * record.count_members())
    if record.count_ballots() < quorum_count:
        return "no_quorum", set(), set()
    threshold = Fraction(*rules["required_fraction"] or (0, 1))
    threshold *= count_votes(question, counts, record)
    required_count = max(floor(threshold) + 1 if rules["is_strict"] else ceil(threshold), 1)
    if rules["motion_option"] is not None:
        is_passed = counts[rules["motion_option"]] >= required_count
        return "passed" if is_passed else "rejected", set(), set()
    seats, none_option = rules["seats"], rules["none_option"]
    options = {i for i, count in enumerate(counts) if count >= required_count}
    options -= set(rules["abstention_options"])
    if none_option is not None:
        options = {i for i in options if counts[i] > counts[none_option]}
    ranking = [counts[i] for i in options]
    last_count, next_count = [*sorted(ranking, reverse=True), *[0] * (seats + 1)][seats - 1 :][:2]
    winners = {i for i in options if counts[i] > next_count}
    tied = {i for i in options if counts[i] == next_count == last_count}
    if len(tied) > 1:
        return "tied", winners, tied
    return "decided" if winners else "no_winner", winners, set()


def check_outcomes(history, record):
    """Each question's outcome follows from its counts and the manifest's rules."""
    for _, body in list_bodies(history, "/v1/result"):
        pairs = zip(record.manifest["questions"], body["questions"], strict=True)
        for index, (question, result) in enumerate(pairs):
            outcome, is_choice = result["outcome"], question["rules"]["motion_option"] is None
            winners = set(outcome["winning_options"] if is_choice else ())
            actual = outcome["decision"], winners, set(outcome["tied_options"])
            if actual != (expected := decide_question(question, result["counts"], record)):
                yield f"question {index} has the outcome {actual}, expected {expected}"
