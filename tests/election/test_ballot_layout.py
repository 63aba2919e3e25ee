from itertools import combinations, product

import pytest

from ruvera.election.ballot_layout import BallotLayout, validate_answer
from ruvera.errors import InputError
from tests.support.questions import REFERENCE, build_question

COMBINER = 0x9E3779B97F4A7C15F39CC0605CEDC835


def iterate_questions(option_count):
    for exclusive_options in ((), (0,), (1, option_count - 1))[:option_count]:
        for max_choices in range(1, option_count - len(exclusive_options) + 1):
            for min_choices in range(max_choices + 1):
                yield build_question(option_count, min_choices, max_choices, exclusive_options)


def list_allowed_answers(question):
    others = [i for i in range(len(question.options)) if i not in question.exclusive_options]
    counts = range(question.min_choices, question.max_choices + 1)
    selections = [answer for count in counts for answer in combinations(others, count)]
    return selections + [(option,) for option in question.exclusive_options]


@pytest.mark.parametrize("option_count", [2, 3, 4, 7])
def test_exactly_the_allowed_answers_satisfy_the_constraints(option_count):
    for question in iterate_questions(option_count):
        layout = BallotLayout([question])
        constraints = layout.constraints
        satisfying_witnesses = {
            witness
            for witness in product((0, 1), repeat=layout.witness_size)
            if constraints.evaluate_constraints(witness, 1, COMBINER) == 0
        }
        allowed = {tuple(layout.encode_answers([item])) for item in list_allowed_answers(question)}
        assert {witness[: layout.slot_count] for witness in satisfying_witnesses} == allowed
        assert {
            tuple(constraints.build_witness(slots)) for slots in allowed
        } <= satisfying_witnesses


def test_validate_answer_accepts_exactly_the_allowed_answers():
    for question in iterate_questions(4):
        allowed = list_allowed_answers(question)
        for answer in (item for count in range(5) for item in combinations(range(4), count)):
            if answer in allowed:
                assert validate_answer(question, answer[::-1]) == answer
            else:
                with pytest.raises(InputError):
                    validate_answer(question, answer)


def test_reference_ballot_has_52_slots_and_3_slack_bits():
    layout = BallotLayout(REFERENCE)
    assert (layout.slot_count, layout.witness_size) == (52, 55)


@pytest.mark.parametrize(
    ("choice", "message"),
    [
        (1, "for each question, 2 in all"),
        ("ab", "for each question, 2 in all"),
        ([1, 2], "question 1: the answer is 1, expected a list"),
        ([[3], [0, 1]], "question 1: choice is 3, expected 0 to 2"),
        ([["1"], [0, 1]], "question 1: choice is '1', expected 0 to 2"),
        ([[], [0, 1]], "question 1: the number of selected options is 0, expected 1"),
        ([[0], [1]], "question 2: the number of selected options is 1, expected 2 to 3"),
        ([[0], [0, 1, 2, 3]], "question 2: the number of selected options is 4, expected 2 to 3"),
        ([[0], [1, 1]], "question 2: 'option 1' is selected twice"),
        ([[0], [1, 4]], "question 2: 'option 4' cannot be selected with other options"),
    ],
)
def test_invalid_answers_name_their_cause(choice, message):
    layout = BallotLayout([build_question(3), build_question(5, 2, 3, (4,))])
    with pytest.raises(InputError, match=message):
        layout.validate_answers(choice)


def test_slot_totals_yield_the_count_of_each_option():
    layout = BallotLayout([build_question(3), build_question(3, 0, 2)])
    ballots = [[[0], [0, 2]], [[2], []], [[0], [2]]]
    totals = [sum(column) for column in zip(*map(layout.encode_answers, ballots), strict=True)]
    assert layout.count_options(totals, len(ballots)) == ((2, 0, 1), (1, 0, 2))
