from fractions import Fraction

import pytest

from ruvera.election.decision_rules import MajorityRule, Rules, TieRule
from ruvera.election.result import (
    DecidingFigure,
    Decision,
    build_result,
    compute_turnout_percentage,
    round_percentage,
)
from ruvera.errors import VerificationError
from tests.support.elections import create_test_election, replace_question


def decide_with_rules(counts, **rule_values):
    """Decide `counts` of the options (no, yes, blank)."""
    rules = Rules(motion_option=1, blank_option=2, **rule_values)
    return build_result(create_test_election(1, 1, 3, rules=rules).manifest, counts).outcome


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
        ("two-thirds", "reject", (10, 20, 5), "passed"),
        ("two-thirds", "reject", (666_667, 1_333_333, 0), "rejected"),
        ("two-thirds", "pass", (10, 10, 0), "rejected"),
        ("three-quarters", "reject", (10, 30, 0), "passed"),
        ("three-quarters", "reject", (10, 29, 0), "rejected"),
        ("plurality", "reject", (10, 11, 50), "decided"),
        ("plurality", "pass", (10, 10, 0), "tied"),
    ],
)
def test_majority_and_tie_rules(majority, tie, counts, expected_decision):
    outcome = decide_with_rules(counts, majority=MajorityRule(majority), tie=TieRule(tie))
    assert outcome.decision.value == expected_decision
    assert outcome.winning_option == (1 if expected_decision in ("passed", "decided") else None)


@pytest.mark.parametrize(
    ("fraction", "counts", "expected_decision"),
    [
        ((4, 5), (20, 80, 9), "passed"),
        ((4, 5), (21, 80, 0), "rejected"),
        ((1, 2), (10, 10, 0), "rejected"),
        ((1, 3), (10, 10, 0), "passed"),
        ((1, 1), (1, 99, 0), "rejected"),
    ],
)
def test_fraction_as_the_majority(fraction, counts, expected_decision):
    outcome = decide_with_rules(counts, majority=MajorityRule.FRACTION, majority_fraction=fraction)
    assert outcome.decision.value == expected_decision


def test_quorum_follows_the_electorate_and_the_deciding_figure_omits_blank_ballots():
    rules = Rules(majority=MajorityRule.TWO_THIRDS, blank_option=2, quorum_fraction=(1, 2))
    manifest = create_test_election(1, 1, 3, rules=rules).manifest
    result = build_result(manifest, (14, 6, 10), 60)
    assert result.outcome.decision is Decision.PASSED
    assert result.deciding_figure == DecidingFigure((0,), 14, 20, is_tie=False)
    assert build_result(manifest, (14, 6, 10), 61).outcome.decision is Decision.NO_QUORUM


@pytest.mark.parametrize(
    ("fraction", "member_count", "summary"),
    [
        (
            (2, 3),
            24,
            'passed: "Option 0" has 16 of 24 members\' votes (2/3 of all members required)',
        ),
        ((2, 3), 25, "rejected"),
        ((1, 2), 31, "passed"),
        ((1, 2), 32, "rejected"),
    ],
)
def test_majority_of_all_members_follows_the_electorate(fraction, member_count, summary):
    rules = Rules(
        majority=MajorityRule.FRACTION, majority_fraction=fraction, is_of_all_members=True
    )
    manifest = replace_question(
        create_test_election(1, 1).manifest, rules=rules, options=("Option 0", "B")
    )
    assert summary in build_result(manifest, (16, 0), member_count).outcome.summary


def test_summary_names_unanimity():
    rules = Rules(majority=MajorityRule.FRACTION, majority_fraction=(1, 1))
    manifest = create_test_election(1, 1, rules=rules).manifest
    assert build_result(manifest, (16, 0)).outcome.summary.endswith("(unanimity required).")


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


def test_turnout_below_the_quorum_is_not_rounded_up_to_it():
    rules = Rules(quorum_fraction=(1, 5))
    assert str(compute_turnout_percentage(rules, 399_999, 2_000_000, 2)) == "19.99995"


def test_blank_ballots_count_toward_the_quorum():
    assert decide_with_rules((1, 2, 7), quorum_ballot_count=10).decision is Decision.DECIDED
    assert decide_with_rules((1, 2, 6), quorum_ballot_count=10).decision is Decision.NO_QUORUM


@pytest.mark.parametrize("counts", [(), (1, 2), (1, -1, 0)])
def test_invalid_counts_are_refused(counts):
    with pytest.raises(VerificationError, match="3 non-negative integers"):
        decide_with_rules(counts)
