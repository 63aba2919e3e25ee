from pathlib import Path
from random import Random

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.errors import InputError
from ruvera.simulator.checker import check_tally, count_selections
from ruvera.simulator.history import ServerResult
from ruvera.simulator.questions import draw_answers, read_questions, validate_choices
from ruvera.simulator.workload import TraceRow, format_choice, parse_choice, read_trace

REFERENCE_PATH = Path(__file__).parents[2] / "examples/reference-questions.csv"
HEADER = "option_count,min_choices,max_choices\n"


def create_row(choice):
    return TraceRow(arrival_s=0, voter_index=0, region=0, choice=choice, rtt_ms=0)


@pytest.mark.parametrize(
    ("choice", "answers"),
    [(3, ((3,),)), ("", ((),)), ("0|2|1+4+9", ((0,), (2,), (1, 4, 9))), ("|1|", ((), (1,), ()))],
)
def test_choice_has_an_answer_for_each_question(choice, answers):
    assert parse_choice(choice) == answers and format_choice(answers) == choice


def test_trace_of_the_reference_ballot_is_valid_and_skewed(tmp_path):
    arguments = f"trace --voters 500 --questions {REFERENCE_PATH} --output {tmp_path}/trace.csv"
    assert CliRunner().invoke(main, arguments.split()).exit_code == 0
    rows, questions = read_trace(tmp_path / "trace.csv"), read_questions(REFERENCE_PATH)
    validate_choices(rows, questions)
    assert sum(question.slot_count for question in questions) == 52
    board_answers = [parse_choice(row.choice)[13] for row in rows.values()]
    assert {len(answer) for answer in board_answers} == set(range(8))
    counts = [sum(option in answer for answer in board_answers) for option in range(26)]
    assert max(counts) > 5 * min(counts) > 0
    result = CliRunner().invoke(main, [*arguments.split(), "--options", "3"])
    assert "mutually exclusive" in result.stderr


def test_empty_answer_to_the_only_question_is_an_empty_cell(tmp_path):
    (tmp_path / "questions.csv").write_text(HEADER + "4,0,2\n")
    header = "arrival_s,voter_index,region,choice,rtt_ms,vanish_at,return_after_s,behavior\n"
    (tmp_path / "trace.csv").write_text(header + "0,0,0,,0,,,honest\n0,1,0,1 + 3,0,,,honest\n")
    rows, questions = read_trace(tmp_path / "trace.csv"), read_questions(tmp_path / "questions.csv")
    assert [parse_choice(row.choice) for row in rows.values()] == [((),), ((1, 3),)]
    assert len(draw_answers(questions, Random(0))) == 1
    with pytest.raises(InputError, match=r"trace row 7 has choice '0\+1\+2': .* expected 0 to 2"):
        validate_choices({7: create_row("0+1+2")}, questions)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("1,1,1\n", "line 2: .*option_count"),
        ("3,1,1\n3,2,1\n", "question 2: min_choices is 2"),
        ("3,1,4\n", "max_choices is 4"),
        ("100,0,7\n30,1,1\n", "need 129 slots"),
        ("2,1,1\n" * 129, "over 128 questions"),
        ("", "need 0 slots"),
    ],
)
def test_invalid_questions_are_refused(tmp_path, rows, message):
    (tmp_path / "questions.csv").write_text(HEADER + rows)
    with pytest.raises(InputError, match=message):
        read_questions(tmp_path / "questions.csv")


@pytest.mark.parametrize(
    ("counts", "violation_count"),
    [([[0, 2], [1, 0, 1]], 0), ([[1, 0, 1], [0, 2]], 1), ([[0, 2], [1, 1, 1]], 1), ([0, 2], 1)],
)
def test_checker_compares_the_counts_of_each_question(counts, violation_count):
    selections = count_selections([create_row("1|0+2"), create_row("1|")])
    assert len(list(check_tally([ServerResult(0, counts)], selections))) == violation_count
