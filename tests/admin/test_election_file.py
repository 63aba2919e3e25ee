from pathlib import Path

import pytest

from ruvera.admin.election_file import ELECTION_EXAMPLE_VALUES, ElectionFile
from ruvera.admin.toml_file import load_toml
from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.explanation import TextSpan, format_paragraph, parse_explanation
from ruvera.election.outcome import decide_question
from ruvera.errors import InputError

PERIOD = "opens_at = 2030-03-01T08:00:00+02:00\ncloses_at = 2030-03-08T20:00:00+02:00\n"
MOTION = 'question = "Amend?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\n'
CHOICE = 'question = "Chair"\noptions = ["Kim", "Eva", "Olof"]\n'
TABLE = "[[questions]]\n"
TRANSLATED_CHOICE = (
    'question = { sv = "Ordförande", en = "Chair" }\nseats = 1\n'
    'options = ["Kim", "Eva", { sv = "Ingen", en = "LABEL" }]\n'
)
BILINGUAL = """question = { sv = "Godkänns bokslutet?", fi = "Hyväksytäänkö tilinpäätös?" }
options = [{ sv = "Nej", fi = "Ei" }, { sv = "Ja", fi = "Kyllä" }]
"""
ANNUAL_MEETING_PATH = Path(__file__).parents[2] / "examples/annual-meeting.toml"


@pytest.fixture
def load_questions(tmp_path):
    def load_text(text):
        path = tmp_path / "election.toml"
        path.write_text(PERIOD + text)
        return load_toml(path, ElectionFile, ELECTION_EXAMPLE_VALUES).ballot_questions

    return load_text


def test_annual_meeting_has_a_rule_and_a_quorum_for_each_question():
    election = load_toml(ANNUAL_MEETING_PATH, ElectionFile, ELECTION_EXAMPLE_VALUES)
    accounts, statutes, chair, board = election.ballot_questions
    assert accounts.get_wording("sv-FI").options == ("För", "Emot", "Avstår")
    assert accounts.get_wording("de").explanation[1][1].url == "https://example.org/report.pdf"
    assert (accounts.rules.quorum_fraction, statutes.rules.quorum_fraction) == ((1, 5), (1, 2))
    assert (statutes.rules.required_fraction, statutes.rules.is_strict) == ((2, 3), True)
    assert (chair.shuffled_options, chair.rules.none_option, chair.slot_count) == ((0, 1), 2, 3)
    assert (board.min_choices, board.max_choices, board.exclusive_options) == (1, 3, (5,))
    assert board.rules == Rules(seats=3, abstention_options=(5,), quorum_fraction=(1, 5))


def test_top_level_keys_equal_one_table(load_questions):
    assert load_questions(MOTION) == load_questions(TABLE + MOTION)


@pytest.mark.parametrize(
    ("text", "counts", "expected_decision"),
    [
        (MOTION + 'majority = "2/3"', (8, 4), "passed"),
        (MOTION + 'majority = "more than 2/3"', (8, 4), "rejected"),
        (MOTION + 'majority = "More than two-thirds of the votes"', (9, 4), "passed"),
        (CHOICE + "seats = 1", (5, 4, 3), "decided"),
        (CHOICE + 'seats = 1\nmajority = "absolute"', (6, 4, 2), "no_winner"),
        (CHOICE + 'seats = 1\nmajority = "absolute"', (7, 4, 2), "decided"),
        (CHOICE + 'seats = 1\nnone_option = "Nobody"', (1, 2, 3, 4), "no_winner"),
        (
            CHOICE.replace("Olof", "None of the above")
            + 'majority = "plurality"\nabstention_options = []',
            (3, 2, 7),
            "no_winner",
        ),
        (CHOICE.replace("Olof", "Abstain") + "seats = 1", (3, 3, 7), "tied"),
        (CHOICE.replace("Olof", "None of the above.") + "seats = 1", (3, 2, 7), "no_winner"),
        (TRANSLATED_CHOICE.replace("LABEL", "None of the above"), (3, 2, 7), "no_winner"),
        (TRANSLATED_CHOICE.replace("LABEL", "(Blank)"), (3, 3, 7), "tied"),
        (BILINGUAL + 'motion_option = "Ja"', (4, 5), "passed"),
        (BILINGUAL + 'motion_option = "Kyllä"', (5, 4), "rejected"),
    ],
)
def test_decision_follows_the_stated_rule(load_questions, text, counts, expected_decision):
    (question,) = load_questions(text)
    outcome = decide_question(question, counts, sum(counts), 20).outcome
    assert outcome.decision.value == expected_decision


@pytest.mark.parametrize(
    ("text", "counts", "expected_summary"),
    [
        (CHOICE, (5, 4, 3), 'Elected: "Kim", "Eva" and "Olof". Left vacant: 2 seats.'),
        (
            'question = "Board"\noptions = ["Kim"]\nnone_option = "Nobody"\n',
            (5, 0),
            'Elected: "Kim". Left vacant: 4 seats.',
        ),
    ],
)
def test_seats_beyond_the_candidates_stay_vacant(load_questions, text, counts, expected_summary):
    (question,) = load_questions(f"{text}seats = 5")
    assert decide_question(question, counts, 5, 20).outcome.summary == expected_summary


def test_empty_answers_make_all_ballots_the_base_of_a_plurality(load_questions):
    (question,) = load_questions(CHOICE + "seats = 2\nmin_choices = 0")
    assert (question.min_choices, question.rules.base) == (0, VoteBase.BALLOTS)


def test_random_order_leaves_the_other_options_last(load_questions):
    text = CHOICE + 'majority = "plurality"\nrandomize_options = true\nblank_option = "Kim"'
    (question,) = load_questions(text)
    assert (question.options, question.shuffled_options) == (("Eva", "Olof", "Kim"), (0, 1))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (MOTION + 'majority = "2/3"\ntie = "reject"', 'no effect .* majority = "more than 2/3"'),
        (MOTION + 'majority = "2/3"\ntie = "pass"', "tie = 'pass' has no effect"),
        (MOTION + 'majority = "more than half"\ntie = "pass"', '"at least 1/2"'),
        (MOTION + 'majority = "more than 100%"', "no count can reach"),
        (MOTION + "max_choices = 2", r"\['max_choices'\] do not apply to a motion"),
        (MOTION + "randomize_options = true", "do not apply to a motion"),
        (MOTION + "seats = 1", r"\['motion_option'\] do not apply to a choice"),
        (CHOICE + 'seats = 1\ntie = "pass"', "do not apply to a choice"),
        (CHOICE + 'majority = "absolute"', "write seats = 1"),
        (CHOICE + "seats = 4\nmax_choices = 4", "max_choices is 4, expected 1 to 3"),
        (CHOICE + "seats = 1001", "seats is 1001, expected 1 to 1000"),
        (CHOICE + "seats = 0", "seats is 0"),
        (CHOICE + "seats = 2\nmin_choices = 3", "min_choices is 3, expected 0 to 2"),
        (CHOICE + 'seats = 2\nmin_choices = 0\nmajority = "1/2"', "min_choices = 1 and a blank_"),
        ('majority = "2/3"\n' + TABLE + MOTION, r"\['majority'\] have no effect above"),
        ("quorum_percent = 5\n" + TABLE + MOTION + "quorum_percent = 9", "have no effect above"),
        (
            TABLE + MOTION + "grace_s = 60",
            r"write grace_s above the first line that starts with \[",
        ),
        (TABLE + MOTION + TABLE + CHOICE, "question 2: motion_option must be"),
        (TABLE + 'options = ["A", "B"]', "question 1: question and options are required"),
        ("questions = []", "need 0 slots"),
        ((TABLE + MOTION) * 129, "need 129 slots, expected 1 to 128"),
        (f'question = "?"\nseats = 1\noptions = {list(map(str, range(50_000)))}', "most 128 slots"),
        (BILINGUAL.replace(', fi = "Ei"', "") + "seats = 1", "number 1 has no text in .* 'fi'"),
        (BILINGUAL.replace("fi =", "Finnish =") + "seats = 1", "language is 'Finnish'"),
        (BILINGUAL.replace("Ei", "Ja") + 'motion_option = "Ja"', "motion_option has 'Ja'"),
        (MOTION + 'explanation = "\\u001b[2J"', "explanation contains the control"),
        ((TABLE + MOTION + f'explanation = "{"https://a " * 2000}"\n') * 9, "by links"),
    ],
    ids=lambda value: value[-40:],
)
def test_unclear_file_is_refused_with_the_right_syntax(load_questions, text, message):
    with pytest.raises(InputError, match=message):
        load_questions(text)


def test_ballot_may_have_128_slots(load_questions):
    assert len(load_questions((TABLE + MOTION) * 128)) == 128


@pytest.mark.parametrize(
    ("source", "expected_urls"),
    [
        ("See https://example.org/a?b=1.", ["https://example.org/a?b=1"]),
        (
            "(https://example.org/Rule_(14)), https://b.example,",
            ["https://example.org/Rule_(14)", "https://b.example"],
        ),
        (
            "[A](https://a.example) and [B](https://b.example/#x)",
            ["https://a.example", "https://b.example/#x"],
        ),
        ("[A](javascript:alert(1)) http://a.example <b>&amp;</b> https://", []),
        ("https://bank.example@evil.example/ [A](https://bank.example@evil.example)", []),
    ],
)
def test_explanation_links_only_https_urls_and_loses_no_text(source, expected_urls):
    (paragraph,) = parse_explanation(source)
    assert [span.url for span in paragraph if span.url] == expected_urls
    if all(span.url in (None, span.text) for span in paragraph):
        assert format_paragraph(paragraph) == source


def test_explanation_has_a_paragraph_after_each_empty_line():
    assert parse_explanation("\nA\nB\n \n\nC\n") == ((TextSpan("A\nB"),), (TextSpan("C"),))
    with pytest.raises(InputError, match="expected https"):
        TextSpan("A", "javascript:alert(1)")
