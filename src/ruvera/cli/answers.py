"""Reads a member's answers from the options and prompts of `ruvera vote`.

An option is named by its text. A number is not accepted, since a member who counted from 0 instead
of 1 would cast a wrong ballot.
"""

import sys
from collections.abc import Sequence
from random import SystemRandom

import click

from ruvera.cli.client_support import print_line
from ruvera.election.ballot_layout import validate_answer
from ruvera.election.explanation import format_paragraph
from ruvera.election.question import Answers, Question, Wording, normalize_label
from ruvera.election.rule_text import describe_choice_limits, format_question_prefix
from ruvera.errors import InputError

# The answers so far, by question index.
PartialAnswers = dict[int, tuple[int, ...]]


def parse_answers(
    questions: Sequence[Question], language: str, choices: Sequence[str], answers: Sequence[str]
) -> PartialAnswers:
    """Return the valid answers of the options `--choice TEXT` and `--answer NUMBER=TEXT`."""
    if choices and len(questions) > 1:
        raise InputError(
            f"the election has {len(questions)} questions; replace --choice by --answer NUMBER=TEXT"
        )
    indexes_by_number = {str(index + 1): index for index in range(len(questions))}
    texts_by_index = {0: list(choices)} if choices else {}
    for answer in answers:
        number, separator, text = answer.partition("=")
        if not separator or (index := indexes_by_number.get(number.strip())) is None:
            raise InputError(
                f"--answer is {answer!r}, expected NUMBER=TEXT with a NUMBER from 1 to "
                f"{len(questions)}"
            )
        texts_by_index.setdefault(index, []).append(text)
    results = {}
    for index, texts in texts_by_index.items():
        question = questions[index]
        is_empty = texts == [""] and not choices
        try:
            options = [_find_option(question, language, text) for text in texts if not is_empty]
            results[index] = validate_answer(question, options)
        except InputError as error:
            raise InputError(f"question {index + 1}: {error}") from error
    return results


def needs_prompt(questions: Sequence[Question], given_answers: PartialAnswers) -> bool:
    """Return whether `complete_answers` shows the ballot, for a missing answer or for a review."""
    is_terminal = sys.stdin is not None and sys.stdin.isatty()
    return len(given_answers) < len(questions) or (is_terminal and _has_review(questions))


def _has_review(questions: Sequence[Question]) -> bool:
    return [question.is_single_choice for question in questions] != [True]


def complete_answers(
    questions: Sequence[Question], language: str, given_answers: PartialAnswers
) -> Answers:
    """Prompt for the missing answers, and have a member who is present review a long ballot."""
    answers = {
        index: given_answers[index]
        if index in given_answers
        else _prompt_answer(questions, index, language)
        for index in range(len(questions))
    }
    if needs_prompt(questions, given_answers) and _has_review(questions):
        while (index := _review_answers(questions, language, answers)) is not None:
            answers[index] = _prompt_answer(questions, index, language)
    return tuple(answers.values())


def find_label(labels: Sequence[str], text: str, description: str) -> int:
    """Return the index of `text` in `labels`, ignoring case and spacing, or raise InputError."""
    for index, label in enumerate(labels):
        if normalize_label(label) == normalize_label(text):
            return index
    raise InputError(f"{description} is {text!r}, expected one of {', '.join(map(repr, labels))}")


def _find_option(question: Question, language: str, text: str) -> int:
    # Only one language counts: a word may name another option in another language.
    return find_label(question.get_wording(language).options, text, "choice")


def _prompt_answer(questions: Sequence[Question], index: int, language: str) -> tuple[int, ...]:
    question = questions[index]
    _print_question(format_question_prefix(index, len(questions)), question, language)
    options: list[int] = []
    while len(options) < question.max_choices:
        prompt = "Type your choice"
        if question.max_choices > 1:
            prompt += f" ({question.max_choices - len(options)} remaining)"
        if can_finish := len(options) >= question.min_choices:
            prompt += ", or Enter to finish"
        text = click.prompt(
            prompt, default="" if can_finish else None, show_default=False, err=True
        )
        if not text:
            break
        try:
            option = _find_option(question, language, text)
            if option in question.exclusive_options or option in options:
                return validate_answer(question, [*options, option])
            options.append(option)
        except InputError as error:
            print_line(f"Not accepted: {error}", err=True)
    return validate_answer(question, options)


def _print_question(prefix: str, question: Question, language: str) -> None:
    wording = question.get_wording(language)
    print_line(prefix + wording.text, err=True)
    for paragraph in wording.explanation:
        print_line(format_paragraph(paragraph), err=True)
    shuffled = question.shuffled_options
    replacements = dict(zip(shuffled, SystemRandom().sample(shuffled, len(shuffled)), strict=True))
    for position in range(len(wording.options)):
        option = replacements.get(position, position)
        suffix = " (only by itself)" if option in question.exclusive_options else ""
        print_line(f"  {wording.options[option]}{suffix}", err=True)
    if not question.is_single_choice:
        print_line(f"Choose {describe_choice_limits(question)}, one on each line.", err=True)


def _review_answers(
    questions: Sequence[Question], language: str, answers: PartialAnswers
) -> int | None:
    """Return the index of the question to answer again, or None if the member casts the ballot."""
    print_line("Your ballot:", err=True)
    for index, question in enumerate(questions):
        wording = question.get_wording(language)
        print_line(f"{index + 1}. {wording.heading}", err=True)
        for label in _list_labels(wording, answers[index]):
            print_line(f"     {label}", err=True)
    numbers = [str(index + 1) for index in range(len(questions))]
    reply = click.prompt(
        'Type "cast" to cast this ballot, or the number of a question to change',
        type=click.Choice(["cast", *numbers], case_sensitive=False),
        show_choices=False,
        err=True,
    )
    return numbers.index(reply) if reply in numbers else None


def _list_labels(wording: Wording, answer: Sequence[int]) -> list[str]:
    return [wording.options[option] for option in answer] or ["(no selection)"]
