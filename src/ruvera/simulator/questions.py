"""The questions of a test election, and skewed answers to them."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random
from typing import Annotated

import msgspec

from ruvera.election.ballot_layout import BallotLayout
from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.manifest import MAX_OPTION_COUNT, MAX_SLOT_COUNT, validate_slot_count
from ruvera.election.question import MIN_OPTION_COUNT, Answers, Question
from ruvera.errors import InputError
from ruvera.simulator.workload import TraceRow, parse_choice, read_rows

_FULL_ANSWER_SHARE = 0.6
_MOTION_RULES = Rules(motion_option=0, required_fraction=(1, 2), is_strict=True)


class QuestionRow(msgspec.Struct, frozen=True):
    """One question. The fields are the columns of questions.csv."""

    option_count: Annotated[int, msgspec.Meta(ge=MIN_OPTION_COUNT, le=MAX_OPTION_COUNT)]
    min_choices: Annotated[int, msgspec.Meta(ge=0)]
    max_choices: Annotated[int, msgspec.Meta(ge=1)]


def read_questions(path: Path) -> tuple[Question, ...]:
    """Return a question for each row of `path`, or raise InputError."""
    questions = []
    for index, row in read_rows(path, QuestionRow):
        if index == MAX_SLOT_COUNT:
            raise InputError(f"{path} has over {MAX_SLOT_COUNT} questions, the limit of slots")
        try:
            questions.append(_build_question(index + 1, row))
        except InputError as error:
            raise InputError(f"{path}: question {index + 1}: {error}") from error
    validate_slot_count(tuple(questions))
    return tuple(questions)


def build_default_question(option_count: int) -> Question:
    """Return the question of an election without questions.csv."""
    if option_count == 2:
        return Question(
            text="Should the federation install solar panels on its buildings?",
            options=("No", "Yes"),
            rules=msgspec.structs.replace(_MOTION_RULES, motion_option=1),
        )
    options = tuple(f"Plan {number}" for number in range(1, option_count + 1))
    return Question(text="Which plan should the federation adopt?", options=options)


def validate_choices(rows: Mapping[int, TraceRow], questions: Sequence[Question]) -> None:
    """Raise InputError unless the choice of each row answers `questions`."""
    layout = BallotLayout(questions)
    for row_index, row in rows.items():
        try:
            layout.validate_answers(parse_choice(row.choice))
        except InputError as error:
            raise InputError(f"trace row {row_index} has choice {row.choice!r}: {error}") from error


def draw_answers(questions: Sequence[Question], rng: Random) -> Answers:
    """Return valid answers. Popularity follows Zipf's law, with another favorite for each question.

    Unequal shares make a tally with swapped options or questions differ from the expected one.
    """
    return tuple(_draw_answer(question, index, rng) for index, question in enumerate(questions))


def _draw_answer(question: Question, favorite: int, rng: Random) -> tuple[int, ...]:
    count, size = len(question.options), question.max_choices
    if rng.random() >= _FULL_ANSWER_SHARE:
        size = rng.randint(question.min_choices, size)
    # Sorting by exponential variates samples by weight, without replacement.
    ranking = sorted(
        range(count), key=lambda item: rng.expovariate(1 / (1 + (item - favorite) % count))
    )
    if ranking[0] in question.exclusive_options:
        return (ranking[0],)
    return tuple(
        sorted([item for item in ranking if item not in question.exclusive_options][:size])
    )


def _build_question(number: int, row: QuestionRow) -> Question:
    if row.min_choices == row.max_choices == 1 and row.option_count <= 3:
        options = ("For", "Against", "Abstain")[: row.option_count]
        abstention_options = tuple(range(2, row.option_count))
        rules = msgspec.structs.replace(_MOTION_RULES, abstention_options=abstention_options)
        return Question(text=f"Should motion {number} be adopted?", options=options, rules=rules)
    return Question(
        text="Who should be elected?",
        options=tuple(f"Candidate {index + 1}" for index in range(row.option_count)),
        min_choices=row.min_choices,
        max_choices=row.max_choices,
        shuffled_options=tuple(range(row.option_count)),
        rules=Rules(seats=row.max_choices, base=VoteBase.BALLOTS),
    )
