from fractions import Fraction

import pytest
from msgspec.structs import replace

from ruvera.admin.thresholds import parse_majority
from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.outcome import DecidingFigure, Decision, decide_question
from ruvera.election.percentages import compute_turnout_percentage, round_percentage
from ruvera.election.question import Question
from ruvera.election.result import Tally, build_result
from ruvera.election.rule_text import describe_quorums
from ruvera.errors import InputError, VerificationError
from tests.support.elections import create_test_election


def create_motion(majority="simple", tie=None, quorum_fraction=None):
    fraction, is_strict, base = parse_majority(majority, tie)
    rules = Rules(
        motion_option=1,
        required_fraction=fraction.as_integer_ratio(),
        is_strict=is_strict,
        base=base,
        abstention_options=(2,),
        quorum_fraction=quorum_fraction,
    )
    return Question(text="Adopt?", options=("No", "Yes", "Blank"), rules=rules)


def create_board_election(seats, min_choices=1, **rule_values):
    return Question(
        text="Board",
        options=("A", "B", "C", "None", "Blank"),
        min_choices=min_choices,
        max_choices=seats,
        exclusive_options=(3, 4),
        rules=Rules(seats=seats, none_option=3, abstention_options=(4,), **rule_values),
    )


def decide_motion(counts, majority="simple", tie=None, member_count=33):
    return decide_question(create_motion(majority, tie), counts, sum(counts), member_count).outcome


@pytest.mark.parametrize(
    ("majority", "tie", "counts", "expected_decision"),
    [
        ("simple", "reject", (10, 11, 50), "passed"),
        ("simple", "pass", (11, 10, 0), "rejected"),
        ("simple", "reject", (10, 10, 1), "rejected"),
        ("simple", "pass", (10, 10, 1), "passed"),
        ("simple", "pass", (0, 0, 10), "rejected"),
        ("absolute", "reject", (10, 11, 2), "rejected"),
        ("absolute", "pass", (10, 11, 1), "passed"),
        ("absolute", "reject", (10, 12, 1), "passed"),
        ("two-thirds", None, (10, 20, 5), "passed"),
        ("two-thirds", None, (666_667, 1_333_333, 0), "rejected"),
        ("2/3", None, (4, 8, 0), "passed"),
        ("more than 2/3", None, (4, 8, 0), "rejected"),
        ("more than 2/3", None, (4, 9, 0), "passed"),
        ("three-quarters", None, (10, 30, 0), "passed"),
        ("three-quarters", None, (10, 29, 0), "rejected"),
        ("4/5", None, (20, 80, 9), "passed"),
        ("4/5", None, (21, 80, 0), "rejected"),
        ("1/2", None, (10, 10, 0), "rejected"),
        ("at least half", None, (10, 10, 0), "passed"),
        ("1/3", None, (10, 10, 0), "passed"),
        ("unanimous", None, (1, 99, 0), "rejected"),
        ("2/3 of all ballots", None, (1, 8, 4), "rejected"),
        ("2/3 of all members", None, (0, 22, 0), "passed"),
        ("2/3 of all members", None, (0, 21, 0), "rejected"),
        ("more than 2/3 of all members", None, (0, 22, 0), "rejected"),
        ("majority of all members", None, (0, 17, 0), "passed"),
        ("majority of all members", None, (0, 16, 0), "rejected"),
    ],
)
def test_majority_and_tie_rules(majority, tie, counts, expected_decision):
    outcome = decide_motion(counts, majority, tie)
    assert outcome.decision.value == expected_decision
    assert outcome.winning_option == (1 if expected_decision == "passed" else None)


def test_exactly_half_of_all_ballots_is_no_tie_and_names_the_votes_needed():
    assert decide_motion((6, 10, 4), "absolute").summary == (
        'The motion was rejected: "Yes" has a vote on 10 of 20 ballots, exactly half; '
        "11 votes were needed (more than half of all ballots)."
    )
    assert "decided by the tie rule" in decide_motion((10, 10, 4)).summary


def test_members_are_not_called_votes():
    assert (
        "has the votes of 22 of 33 members;"
        in decide_motion((1, 22, 0), "2/3 of all members").summary
    )


def test_motion_without_a_vote_is_not_a_tie():
    outcome = decide_motion((0, 0, 0), tie="pass")
    assert outcome.summary == "The motion was rejected: no vote was counted for or against it."


def test_quorum_follows_the_electorate_and_includes_blank_ballots():
    question = create_motion("2/3", quorum_fraction=(1, 2))
    result = decide_question(question, (6, 14, 10), 30, 60)
    assert result.outcome.decision is Decision.PASSED
    assert result.deciding_figure == DecidingFigure((1,), 14, 20, is_tie=False, required_count=14)
    assert decide_question(question, (6, 14, 10), 30, 61).outcome.decision is Decision.NO_QUORUM


@pytest.mark.parametrize(
    ("seats", "counts", "ballot_count", "expected_summary"),
    [
        (1, (5, 3, 0, 1, 9), 18, '"A" won with 5 of 9 votes.'),
        (1, (1, 1, 0, 0, 0), 2, 'No decision: "A" and "B" are tied at 1 vote each.'),
        (1, (3, 2, 0, 4, 0), 9, 'There is no winner: "None" has 4 of 9 votes.'),
        (1, (4, 2, 0, 4, 0), 10, 'There is no winner: "A" and "None" each have 4 of 10 votes.'),
        (3, (8, 4, 1, 4, 0), 12, 'Elected: "A". Left vacant: 2 seats.'),
        (2, (8, 4, 4, 4, 0), 12, 'Elected: "A". Left vacant: 1 seat.'),
        (1, (0, 0, 0, 0, 4), 4, "There is no winner: no option has a vote."),
        (2, (5, 9, 4, 0, 0), 10, 'Elected: "B" and "A".'),
        (2, (7, 7, 4, 0, 0), 10, 'Elected: "A" and "B".'),
        (
            2,
            (9, 4, 4, 0, 0),
            10,
            'Elected: "A". No decision on 1 seat: "B" and "C" are tied at 4 votes each.',
        ),
        (2, (7, 2, 0, 3, 0), 10, 'Elected: "A". Left vacant: 1 seat.'),
        (3, (7, 2, 0, 0, 0), 7, 'Elected: "A" and "B". Left vacant: 1 seat.'),
    ],
)
def test_seats_go_to_the_most_votes_and_no_tie_is_broken(
    seats, counts, ballot_count, expected_summary
):
    result = decide_question(create_board_election(seats), counts, ballot_count, 30)
    assert result.outcome.summary == expected_summary


def test_result_of_version_4_keeps_its_tie_with_the_none_option():
    manifest = create_test_election(1, 30, questions=(create_board_election(1),)).manifest
    result = build_result(replace(manifest, version=4), Tally(10, ((4, 2, 0, 4, 0),)), 30)
    assert result.outcome.summary == 'No decision: "A" and "None" are tied at 4 votes each.'


def test_winner_needs_the_share_of_the_ballots_that_are_not_blank():
    question = create_board_election(2, required_fraction=(1, 2), is_strict=True)
    result = decide_question(question, (6, 5, 4, 1, 10), 20, 30)
    assert (result.deciding_figure.vote_count, result.outcome.winning_options) == (10, (0,))
    assert result.outcome.summary.endswith("6 votes were needed (more than half of the votes).")


def test_required_count_exceeds_the_votes_of_the_none_option():
    question = create_board_election(1, required_fraction=(1, 2))
    result = decide_question(question, (5, 0, 0, 5, 0), 10, 10)
    assert result.outcome.decision is Decision.NO_WINNER
    assert result.deciding_figure.required_count == 6
    assert result.outcome.summary.endswith(
        'To win, 6 votes were needed (at least half of the votes, and more than "None").'
    )


def test_result_of_version_4_keeps_its_required_count():
    question = create_board_election(1, required_fraction=(1, 2))
    result = decide_question(question, (5, 0, 0, 5, 0), 10, 10, has_version_4_rules=True)
    assert result.deciding_figure.required_count == 5
    assert result.outcome.summary.endswith("5 votes were needed (at least half of the votes).")


def test_share_of_the_votes_needs_countable_blank_answers():
    with pytest.raises(InputError, match="empty answers cannot be counted"):
        create_board_election(2, min_choices=0, required_fraction=(1, 2))
    with pytest.raises(InputError, match="must be in exclusive_options"):
        replace(create_board_election(2), exclusive_options=()).__post_init__()
    question = create_board_election(2, min_choices=0, base=VoteBase.BALLOTS)
    assert decide_question(question, (1, 1, 0, 0, 1), 9, 30).deciding_figure.vote_count == 9


def test_each_question_has_its_own_rule_and_quorum():
    questions = (create_motion(), create_motion("2/3"), create_motion(quorum_fraction=(1, 2)))
    manifest = create_test_election(1, 1, questions=questions).manifest
    result = build_result(manifest, Tally(12, ((5, 7, 0),) * 3), 30)
    decisions = [item.outcome.decision.value for item in result.questions]
    assert decisions == ["passed", "rejected", "no_quorum"] and result.counts is None
    assert describe_quorums(questions, 30) == "15 ballots (question 3)"
    with pytest.raises(VerificationError, match="counts for 2 questions, expected 3"):
        build_result(manifest, Tally(12, ((5, 7, 0),) * 2), 30)


@pytest.mark.parametrize(
    ("value", "threshold", "expected_text"),
    [
        ("16/24", "2/3", "66.67"),
        ("1/3", "1/3", "33.34"),
        ("16/24", "6667/10000", "66.667"),
        ("1333333/2000000", "2/3", "66.66665"),
        ("1000001/2000000", "1/2", "50.0001"),
        ("99999/100000", "1", "99.999"),
    ],
)
def test_percentage_stays_on_its_side_of_the_threshold(value, threshold, expected_text):
    assert str(round_percentage(Fraction(value), Fraction(threshold), 2)) == expected_text


def test_turnout_below_any_quorum_is_not_rounded_up_to_it():
    questions = [create_motion(quorum_fraction=fraction) for fraction in (None, (1, 5), (1, 2))]
    assert str(compute_turnout_percentage(questions, 399_999, 2_000_000, 2)) == "19.99995"


@pytest.mark.parametrize("counts", [(), (1, 2), (1, -1, 0)])
def test_invalid_counts_are_refused(counts):
    with pytest.raises(VerificationError, match="3 non-negative integers"):
        decide_motion(counts)


@pytest.mark.parametrize(
    "counts", [(11, 0, 0, 0, 0), (7, 7, 7, 0, 0), (9, 0, 0, 1, 1), (9, 0, 0, 0, 0)]
)
def test_counts_that_no_valid_ballots_give_are_refused(counts):
    with pytest.raises(VerificationError, match="10 valid ballots cannot give"):
        decide_question(create_board_election(2), counts, 10, 30)
