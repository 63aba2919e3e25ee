"""The questions of test ballots, and random answers to them."""

from random import Random

from ruvera.election.question import Answers, Question


def build_question(option_count, min_choices=1, max_choices=1, exclusive_options=()) -> Question:
    return Question(
        text="Question",
        options=tuple(f"option {index}" for index in range(option_count)),
        min_choices=min_choices,
        max_choices=max_choices,
        exclusive_options=exclusive_options,
    )


YES_NO = (build_question(2),)
REFERENCE = (*[build_question(3)] * 13, build_question(26, 0, 7))
# Two to four of six candidates or "none", exactly two of three, and any of two.
BOUNDED = (build_question(7, 2, 4, (6,)), build_question(3, 2, 2), build_question(2, 0, 2))
# 128 slots with 64 slack bits, which no other ballot exceeds.
LARGEST = (build_question(4, 0, 3),) * 32
BALLOTS = {
    "yes-no": YES_NO,
    "eight-options": (build_question(8),),
    "bounded": BOUNDED,
    "reference": REFERENCE,
    "largest": LARGEST,
}


def generate_answers(questions: tuple[Question, ...], rng: Random) -> Answers:
    """Return a random valid answer to each of `questions`."""
    answers = []
    for question in questions:
        exclusive_options = question.exclusive_options
        if exclusive_options and rng.random() < 0.25:
            answers.append((rng.choice(exclusive_options),))
        else:
            options = [i for i in range(len(question.options)) if i not in exclusive_options]
            count = rng.randint(question.min_choices, question.max_choices)
            answers.append(tuple(sorted(rng.sample(options, count))))
    return tuple(answers)


def count_answers(questions: tuple[Question, ...], ballots) -> tuple[tuple[int, ...], ...]:
    """Return the plain count of each option of each question in `ballots`."""
    return tuple(
        tuple(
            sum(option in ballot[index] for ballot in ballots)
            for option in range(len(item.options))
        )
        for index, item in enumerate(questions)
    )
