"""The officer's TOML file with the totals of the paper ballots."""

import json
from collections.abc import Mapping
from pathlib import Path

import msgspec

from ruvera.admin.toml_file import load_toml
from ruvera.election.manifest import Manifest
from ruvera.election.outcome import verify_counts
from ruvera.election.question import Question, normalize_label
from ruvera.election.result import Tally
from ruvera.errors import InputError, VerificationError
from ruvera.serialization import Index
from ruvera.text.control_characters import remove_control_characters
from ruvera.text.count_format import format_count


class _TotalsFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ballots: Index
    question: dict[str, dict[str, object]]  # An error of msgspec would name no key.


def format_totals_template(manifest: Manifest) -> str:
    """Return a file of totals in which every count is 0."""
    lines = ["# The number of valid paper ballots.", "ballots = 0"]
    for number, question in enumerate(manifest.questions, 1):
        lines += ["", f"# {remove_control_characters(question.heading)}", f"[question.{number}]"]
        lines += [f"{json.dumps(label, ensure_ascii=False)} = 0" for label in question.options]
    return "\n".join([*lines, ""])


def load_paper_totals(path: Path, manifest: Manifest) -> Tally:
    """Return the totals in `path`. Raise InputError unless valid ballots can give them."""
    document = load_toml(path, _TotalsFile, {"ballots": "120"})
    numbers = [str(number) for number in range(1, len(manifest.questions) + 1)]
    if set(document.question) != set(numbers):
        raise InputError(
            f"{path} has the questions {list(document.question)}, expected {numbers}; "
            "`ruvera postal template` writes every table"
        )
    counts = []
    for number, question in zip(numbers, manifest.questions, strict=True):
        try:
            counts.append(_read_counts(question, document.question[number], document.ballots))
        except InputError as error:
            raise InputError(f"{path}: [question.{number}] {error}") from error
    return Tally(document.ballots, tuple(counts))


def _read_counts(
    question: Question, table: Mapping[str, object], ballot_count: int
) -> tuple[int, ...]:
    counts_by_label = {}
    for label, count in table.items():
        try:
            counts_by_label[normalize_label(label)] = msgspec.convert(count, Index)
        except msgspec.ValidationError as error:
            raise InputError(
                f"has {count!r} for {label!r}, expected a whole number from 0 to {ballot_count}"
            ) from error
    labels = list(map(normalize_label, question.options))
    if len(table) != len(labels) or counts_by_label.keys() != set(labels):
        raise InputError(f"has the options {list(table)}, expected {list(question.options)}")
    counts = tuple(counts_by_label[label] for label in labels)
    try:
        verify_counts(question, counts, ballot_count)
    except VerificationError as error:
        raise InputError(
            f"has {format_count(sum(counts), 'vote')}, and {error}: {_describe_limits(question)}"
        ) from error
    return counts


def _describe_limits(question: Question) -> str:
    if question.is_single_choice:
        return "each ballot selects exactly one option"
    text = f"each ballot selects {question.min_choices} to {question.max_choices} distinct options"
    labels = [repr(question.options[option]) for option in question.exclusive_options]
    return f"{text}, or only {' or '.join(labels)}" if labels else text
