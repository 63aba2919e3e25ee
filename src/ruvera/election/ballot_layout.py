"""The mapping between a ballot's answers and its slots.

Each option has a slot, which is 1 if the option is selected. Option 0 of a single choice has none:
it is the answer that sets no slot. In a question's limit, an exclusive option weighs as much as
`max_choices` other options, so that it can only be selected alone.
"""

from collections.abc import Iterator, Sequence

from ruvera.crypto.constraints import ConstraintSystem, SumLimit
from ruvera.election.question import Answers, Question
from ruvera.errors import InputError

Choice = Sequence[Sequence[int]] | int
"""Each question's selected option indexes, or one option index in an election with one question."""


class BallotLayout:
    """The slots of `questions`, in order, and the constraints that only valid answers satisfy."""

    def __init__(self, questions: Sequence[Question]) -> None:
        self._questions = questions
        self.slot_count = sum(question.slot_count for question in questions)
        self.constraints = ConstraintSystem(self.slot_count, tuple(_iterate_limits(questions)))
        self.witness_size = self.constraints.witness_size

    def validate_answers(self, choice: Choice) -> Answers:
        """Return `choice` as Answers, or raise InputError."""
        question_count = len(self._questions)
        answers = [[choice]] if isinstance(choice, int) else choice
        if not _is_sequence(answers) or len(answers) != question_count:
            raise InputError(
                f"choice must have one list of option indexes for each question, {question_count} "
                "in all"
            )
        results = []
        for number, (question, options) in enumerate(zip(self._questions, answers, strict=True), 1):
            try:
                results.append(validate_answer(question, options))
            except InputError as error:
                raise InputError(f"question {number}: {error}") from error
        return tuple(results)

    def encode_answers(self, choice: Choice) -> list[int]:
        """Return the value of each slot for `choice`, or raise InputError."""
        return [
            int(option in options)
            for question, options in zip(
                self._questions, self.validate_answers(choice), strict=True
            )
            for option in _list_slot_options(question)
        ]

    def count_options(
        self, slot_totals: Sequence[int], ballot_count: int
    ) -> tuple[tuple[int, ...], ...]:
        """Return each question's count for each option, from the sum of `ballot_count` ballots."""
        if len(slot_totals) != self.slot_count:
            raise ValueError(f"got {len(slot_totals)} slot_totals, expected {self.slot_count}")
        totals, results = iter(slot_totals), []
        for question in self._questions:
            counts = tuple(next(totals) for _ in range(question.slot_count))
            implied_counts = (ballot_count - sum(counts),) if question.is_single_choice else ()
            results.append(implied_counts + counts)
        return tuple(results)


def validate_answer(question: Question, options: Sequence[int]) -> tuple[int, ...]:
    """Return the selected `options` in ascending order, or raise InputError."""
    if not _is_sequence(options):
        raise InputError(f"the answer is {options!r}, expected a list of option indexes")
    last_index = len(question.options) - 1
    for option in options:
        if not isinstance(option, int) or not 0 <= option <= last_index:
            raise InputError(f"choice is {option!r}, expected 0 to {last_index}")
        if options.count(option) > 1:
            raise InputError(f"{question.options[option]!r} is selected twice")
        if option in question.exclusive_options and len(options) > 1:
            raise InputError(f"{question.options[option]!r} cannot be selected with other options")
    min_count, max_count = question.min_choices, question.max_choices
    is_exclusive = any(option in question.exclusive_options for option in options)
    if not is_exclusive and not min_count <= len(options) <= max_count:
        expected = f"{min_count} to {max_count}" if min_count < max_count else f"{max_count}"
        raise InputError(f"the number of selected options is {len(options)}, expected {expected}")
    return tuple(sorted(options))


def _is_sequence(value: object) -> bool:
    return isinstance(value, Sequence) and not isinstance(value, str | bytes)


def _list_slot_options(question: Question) -> range:
    return range(len(question.options) - question.slot_count, len(question.options))


def _iterate_limits(questions: Sequence[Question]) -> Iterator[SumLimit]:
    """Yield the limit of each question that does not allow every combination of its slots."""
    start_index = 0
    for question in questions:
        weights = tuple(
            question.max_choices if option in question.exclusive_options else 1
            for option in _list_slot_options(question)
        )
        min_sum = 0 if question.is_single_choice else question.min_choices
        if min_sum > 0 or sum(weights) > question.max_choices:
            yield SumLimit(start_index, weights, min_sum, question.max_choices)
        start_index += question.slot_count
