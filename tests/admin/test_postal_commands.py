"""The postal commands' input files, and their marks across conflicts and recoveries."""

from pathlib import Path

import pytest

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.paper_totals import format_totals_template, load_paper_totals
from ruvera.election.credentials import read_voter_index
from ruvera.errors import InputError
from tests.admin.scripted_election import FIRST, SECOND
from tests.support.elections import create_test_election
from tests.support.questions import BOUNDED, build_question


def mark_members(election, member_ids, expected_exit_code=0, header="member_id", **options):
    Path("postal.csv").write_text("\n".join([header, *member_ids]))
    Path("online.csv").unlink(missing_ok=True)
    command = "postal mark postal.csv --output online.csv"
    return election.run_command(command, expected_exit_code, **options)


def get_voter_indexes(election, member_ids):
    return {read_voter_index(election.imported_codes[member_id]) for member_id in member_ids}


def test_marks_are_batched_and_repeating_them_adds_nothing(election, monkeypatch):
    monkeypatch.setattr("ruvera.admin.postal_voters.MAX_MARKS_PER_AMENDMENT", 2)
    member_ids = ["A1", "A2", "A3", "A4", "A5"]
    for _ in range(2):
        assert "Marked: 5 of 5" in mark_members(election, member_ids).stdout
        assert len(election.log.entries) == 3
    assert election.log.postal_voters == get_voter_indexes(election, member_ids)


def test_member_who_votes_during_the_command_is_listed_and_the_others_are_marked(election):
    election.ledger.open_election()
    voters = sorted(get_voter_indexes(election, [f"A{number}" for number in range(3, 13)]))
    election.submission_hooks = [lambda _: election.ledger.count_ballots(voters)]
    assert "Already voted online: 1," in mark_members(election, ["A1", "A2", "A3"]).stdout
    assert election.log.postal_voters == get_voter_indexes(election, ["A1", "A2"])
    [_, row] = Path("online.csv").read_text().splitlines()
    assert row.startswith("A3,") and row.endswith(",counted")


def test_unknown_or_removed_member_stops_the_command_before_any_mark(election):
    election.run_command("amend remove A2")
    error = mark_members(election, ["A1", "A2", "A77"], 1).stderr
    assert "line 3: member_id 'A2' was removed" in error
    assert "line 4: member_id 'A77' is not in" in error
    assert "no column member_id" in mark_members(election, ["a@example.org"], 1, "email").stderr
    assert not election.log.postal_voters


def test_list_with_another_column_marks_nobody_without_a_statement(election):
    error = mark_members(election, ["A1,post", "A2,online"], 1, "member_id,channel").stderr
    assert "--eligible" in error and "Column 'channel' ('post': 1, 'online': 1)" in error
    assert not election.log.postal_voters
    election.run_command("postal mark postal.csv --output online.csv --eligible channel=post")
    assert election.log.postal_voters == get_voter_indexes(election, ["A1"])


def test_dropped_marks_and_their_clearing_are_restored_before_voting_resumes(election):
    election.run_command("amend add N1")
    mark_members(election, ["A1", "A2", "N1"])
    code = election.get_code("amend reissue A2")
    election.recover_ledger(0)
    assert election.run_command("amend resume --yes").stdout.count("restored after") == 3
    assert election.log.postal_voters == {*get_voter_indexes(election, ["A1"]), 12}
    assert election.is_working(code) and not election.is_working(election.imported_codes["A1"])


def test_row_with_another_members_name_marks_nobody(election):
    rows = CodesFile(Path(FIRST, "codes.csv")).find_members(["A1", "A2"])
    names = [row.member.name for row in rows]
    error = mark_members(election, [f"A1,{names[1]}"], 1, "member_id,name").stderr
    assert f"line 2: member_id 'A1' has the name {names[1]!r}, expected {names[0]!r}" in error
    assert not election.log.postal_voters
    reordered_name = " ".join(reversed(names[0].upper().split()))
    mark_members(election, [f"A1,{reordered_name}", "A2,"], header="member_id,name")
    assert election.log.postal_voters == get_voter_indexes(election, ["A1", "A2"])


def test_reissue_says_that_it_clears_a_mark(election):
    mark_members(election, ["A1"])
    assert "postal mark is cleared" in election.run_command("amend reissue A1").stdout
    assert "postal" not in election.run_command("amend reissue A1").stdout
    assert "Remove them" in election.run_command("postal check postal.csv", 1).stderr


def test_check_after_a_recovery_that_dropped_marks_advises_the_resumption(election):
    mark_members(election, ["A1"])
    election.recover_ledger(0)
    error = election.run_command("postal check postal.csv", 1).stderr
    assert "`ruvera amend resume`" in error and "Remove them" not in error
    election.run_command("amend resume --yes")
    election.run_command("postal check postal.csv")


def test_mark_of_a_lost_addition_is_not_restored_for_another_member(election):
    election.run_command("amend add N1", computer=SECOND)
    mark_members(election, ["N1"], computer=SECOND)
    election.recover_ledger(0)
    code = election.get_code("amend add X1")
    assert election.restore_history(SECOND).stderr.count("Lost in a recovery") == 2
    assert election.is_working(code) and not election.log.postal_voters


def test_template_with_any_labels_is_read_back(tmp_path):
    question = type(build_question(2))(text="A\nB", options=('"Ja" = 1', "Nej\\ # ö 🗳"))
    manifest = create_test_election(5, 10, questions=(question, *BOUNDED)).manifest
    path = tmp_path / "totals.toml"
    path.write_text(format_totals_template(manifest), encoding="utf-8")
    assert load_paper_totals(path, manifest) == (0, ((0,) * 2, (0,) * 7, (0,) * 3, (0,) * 2))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('[question.1]\n"option 0" = 2\n"option 1" = 2\n"option 2" = 1', "selects 2 to 2 distinct"),
        ('[question.1]\n"option 0" = 4\n"option 1" = 1\n"option 2" = 1', "3 valid ballots cannot"),
        ('[question.1]\n"option 0" = 3\n"option 1" = 3', "has the options"),
        (
            '[question.1]\n"option 0" = 3\n"option 1" = 3\n"option 2" = 0\n"Option 2" = 0',
            "has the options",
        ),
        ('[question.1]\n"option 0" = 1.000', "has 1.0 for 'option 0', expected a whole number"),
        ('[question.2]\n"option 0" = 3', "has the questions"),
    ],
)
def test_impossible_or_incomplete_totals_are_refused(tmp_path, text, message):
    manifest = create_test_election(5, 10, questions=(build_question(3, 2, 2),)).manifest
    (tmp_path / "totals.toml").write_text(f"ballots = 3\n{text}")
    with pytest.raises(InputError, match=message):
        load_paper_totals(tmp_path / "totals.toml", manifest)


@pytest.mark.parametrize("count", ["-1", "1.0", "true", '"1"'])
def test_malformed_count_is_named_by_its_question_and_option(tmp_path, count):
    manifest = create_test_election(5, 10, questions=(build_question(2),)).manifest
    text = f'ballots = 3\n[question.1]\n"option 0" = 2\n"option 1" = {count}'
    (tmp_path / "totals.toml").write_text(text)
    with pytest.raises(InputError, match=r"\[question.1\] has .* for 'option 1', expected a whole"):
        load_paper_totals(tmp_path / "totals.toml", manifest)
