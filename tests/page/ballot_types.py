"""The ballots of the page's tests and benchmarks."""

from ruvera.election.explanation import parse_explanation
from ruvera.election.question import Question, Wording

EXPLANATION = (
    "The board proposes <b>no</b> change of the fees.\n\n"
    "Read the [annual report](https://example.org/report?year=2026&lang=en), not http://example.org."
)


def create_motion(number: int) -> Question:
    swedish = Wording(
        language="sv", text=f"Ska motion {number} antas?", options=("För", "Emot", "Avstår")
    )
    return Question(
        language="en",
        text=f"Should motion {number} be adopted?",
        options=("For", "Against", "Abstain"),
        explanation=parse_explanation(EXPLANATION if number == 1 else ""),
        translations=(swedish,),
    )


def create_board_election(candidate_count: int, max_choices: int) -> Question:
    return Question(
        language="en",
        text="Who should serve on the board?",
        options=tuple(f"Candidate {index}" for index in range(candidate_count)),
        min_choices=0,
        max_choices=max_choices,
        shuffled_options=tuple(range(candidate_count)),
    )


BALLOT_TYPES = {
    "yes/no": (Question(text="Should the motion be adopted?", options=("No", "Yes")),),
    "reference": (*map(create_motion, range(1, 14)), create_board_election(26, 7)),
    "128 slots": (*map(create_motion, range(1, 33)), create_board_election(64, 15)),
}
