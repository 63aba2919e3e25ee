"""Compares the outcome of generated elections with a plain count that shares no code with it."""

from itertools import combinations

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.question import Question
from ruvera.election.result import build_result, build_tally
from tests.support.elections import create_test_election

MANIFEST = create_test_election(1, 1).manifest
FRACTIONS = st.sampled_from([(1, 5), (1, 3), (1, 2), (2, 3), (3, 4), (1, 1)])


@st.composite
def draw_question(draw):
    candidate_count, is_motion = draw(st.integers(2, 5)), draw(st.booleans())
    has_none_option = not is_motion and draw(st.booleans())
    option_count = candidate_count + has_none_option + draw(st.integers(0, 2))
    order = draw(st.permutations(range(option_count)))
    max_choices = 1 if is_motion else draw(st.integers(1, candidate_count))
    min_choices = 1 if is_motion else draw(st.integers(0, max_choices))
    fraction = draw(FRACTIONS if is_motion else st.none() | FRACTIONS)
    bases = list(VoteBase)[1:] if min_choices == 0 and max_choices > 1 else list(VoteBase)
    rules = Rules(
        motion_option=order[0] if is_motion else None,
        seats=1 if is_motion else draw(st.integers(1, candidate_count + 2)),
        required_fraction=fraction,
        is_strict=fraction not in (None, (1, 1)) and draw(st.booleans()),
        base=draw(st.sampled_from(bases)),
        abstention_options=tuple(sorted(order[candidate_count + has_none_option :])),
        none_option=order[candidate_count] if has_none_option else None,
        quorum_fraction=draw(st.none() | FRACTIONS),
    )
    return Question(
        text="?",
        options=tuple(map(str, range(option_count))),
        min_choices=min_choices,
        max_choices=max_choices,
        exclusive_options=tuple(sorted(order[candidate_count:])) if max_choices > 1 else (),
        rules=rules,
    )


def list_valid_answers(question):
    others = set(range(len(question.options))) - set(question.exclusive_options)
    sizes = range(question.min_choices, question.max_choices + 1)
    answers = [answer for size in sizes for answer in combinations(sorted(others), size)]
    return answers + [(option,) for option in question.exclusive_options]


def decide_plainly(question, answers, member_count, version):
    """Return the decision, the winners and the tied options, from the individual answers."""
    rules = question.rules
    numerator, denominator = rules.quorum_fraction or (0, 1)
    if len(answers) * denominator < member_count * numerator:
        return "no_quorum", set(), set()
    votes = [answer for answer in answers if set(answer) - set(rules.abstention_options)]
    total = {"votes": len(votes), "ballots": len(answers), "members": member_count}[
        rules.base.value
    ]
    counts = {
        option: sum(option in vote for vote in votes) for option in range(len(question.options))
    }
    numerator, denominator = rules.required_fraction or (0, 1)
    qualified = [
        option
        for option, count in counts.items()
        if count and count * denominator - total * numerator >= (1 if rules.is_strict else 0)
    ]
    if rules.motion_option is not None:
        is_passed = rules.motion_option in qualified
        return ("passed", {rules.motion_option}, set()) if is_passed else ("rejected", set(), set())
    if version > 4 and rules.none_option is not None:
        qualified = [option for option in qualified if counts[option] > counts[rules.none_option]]
    # Enumerate every way to break the ties. In version 4, "None of the above" stands for each seat.
    entrants = qualified + [rules.none_option] * (rules.seats - 1) * (
        rules.none_option in qualified
    )
    boards = list(combinations(entrants, min(rules.seats, len(entrants))))
    best_sum = max(sum(map(counts.get, board)) for board in boards)
    best_boards = {
        tuple(sorted(board)) for board in boards if sum(map(counts.get, board)) == best_sum
    }
    tied = {item for item in qualified if len({board.count(item) for board in best_boards}) > 1}
    winners = set(min(best_boards)) - tied - {rules.none_option}
    return "tied" if tied else "decided" if winners else "no_winner", winners, tied


@pytest.mark.parametrize("version", [4, MANIFEST.version])
@settings(max_examples=400, deadline=None)
@given(st.lists(draw_question(), min_size=1, max_size=3), st.integers(0, 3), st.data())
def test_outcome_agrees_with_a_plain_count(version, questions, absent_count, data):
    manifest = replace(MANIFEST, version=version, questions=tuple(questions))
    answer_strategies = (st.sampled_from(list_valid_answers(item)) for item in questions)
    ballots = data.draw(st.lists(st.tuples(*answer_strategies), max_size=12))
    slots = [[0] * manifest.slot_count, *map(manifest.layout.encode_answers, ballots)]
    tally = build_tally(manifest, list(map(sum, zip(*slots, strict=True))), len(ballots))
    member_count = len(ballots) + absent_count
    result = build_result(manifest, tally, member_count)
    for index, (question, item) in enumerate(zip(questions, result.questions, strict=True)):
        outcome, answers = item.outcome, [ballot[index] for ballot in ballots]
        actual = outcome.decision.value, set(outcome.winning_options), set(outcome.tied_options)
        assert actual == decide_plainly(question, answers, member_count, version)
