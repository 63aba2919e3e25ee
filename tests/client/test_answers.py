"""How `ruvera vote` reads several answers."""

import click
import pytest
from click.testing import CliRunner

from ruvera.cli.answers import complete_answers, parse_answers
from ruvera.election.question import Question, Wording
from ruvera.errors import InputError

MOTION = Question(
    language="en",
    text="Adopt?",
    options=("For", "Against"),
    translations=(Wording(language="sv", text="Anta?", options=("För", "Emot")),),
)
BOARD = Question(
    text="Board",
    options=("Berg, Kim", "a=b", "Eva", "Blank"),
    min_choices=0,
    max_choices=2,
    exclusive_options=(3,),
    shuffled_options=(0, 1, 2),
)
QUESTIONS = (MOTION, BOARD)


def run_prompts(lines, given_answers=(), language=""):
    @click.command()
    def print_answers():
        given = parse_answers(QUESTIONS, language, (), given_answers)
        click.echo(complete_answers(QUESTIONS, language, given))

    return CliRunner().invoke(print_answers, input="".join(f"{line}\n" for line in lines))


@pytest.mark.parametrize(
    ("lines", "given_answers", "expected_answers"),
    [
        (["against", "eva", "BERG,  KIM", "cast"], [], "((1,), (0, 2))"),
        (["", "1", "For", "Eva", "Eva", "Blank", "", "cast"], [], "((0,), (2,))"),
        (["For", "Blank", "cast"], [], "((0,), (3,))"),
        (["For", "", "y", "1", "Against", "cast"], [], "((1,), ())"),
        (["For", "cast"], ["2=Eva"], "((0,), (2,))"),
        ([], ["2=Eva", "1=against", "2=a=b"], "((1,), (1, 2))"),
        ([], ["1=For", "2="], "((0,), ())"),
    ],
)
def test_answers_come_from_options_and_prompts(lines, given_answers, expected_answers):
    assert run_prompts(lines, given_answers).stdout.splitlines()[-1].strip() == expected_answers


def test_review_lists_each_answer_and_must_be_confirmed():
    result = run_prompts(["Emot", "Eva", "a=b"], language="sv")
    assert "Your ballot:\n1. Anta?\n     Emot\n2. Board\n     a=b\n     Eva\n" in result.stderr
    assert "(1 remaining)" in result.stderr and result.exit_code == 1


def test_candidates_are_listed_in_every_order_before_the_blank_option():
    def list_options():
        output = run_prompts([], ["1=For"]).stderr
        return tuple(line.strip() for line in output.splitlines() if line.startswith("  "))

    orders = {list_options() for _ in range(150)}
    assert len(orders) == 6 and {order[-1] for order in orders} == {"Blank (only by itself)"}


@pytest.mark.parametrize(
    ("choices", "answers", "message"),
    [
        (["For"], [], "has 2 questions; replace --choice by --answer"),
        ([], ["0=For"], "NUMBER from 1 to 2"),
        ([], ["For"], "expected NUMBER=TEXT"),
        ([], ["1="], "question 1: the number of selected options is 0"),
        ([], ["1=För"], "question 1: choice is 'För', expected one of 'For'"),
        ([], ["2=Eva", "2=a=b", "2=Berg, Kim"], "question 2: .* is 3, expected 0 to 2"),
        ([], ["2=Eva", "2=Blank"], "cannot be selected with other"),
        ([], ["2=Eva", "2="], "choice is ''"),
    ],
)
def test_invalid_option_is_refused(choices, answers, message):
    with pytest.raises(InputError, match=message):
        parse_answers(QUESTIONS, "", choices, answers)
