"""The postal commands' input files, and their marks across conflicts and recoveries."""

import shutil
from pathlib import Path

import pytest

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.paper_totals import format_totals_template, load_paper_totals
from ruvera.api.officer_responses import VotedFlag
from ruvera.election.credentials import read_voter_index
from ruvera.errors import InputError
from tests.admin.postal_support import mark_members, write_totals
from tests.admin.scripted_election import FIRST, SECOND, ScriptedElection
from tests.support.amendments import append_amendment
from tests.support.decisions import create_paper_entry
from tests.support.elections import create_test_election
from tests.support.questions import BOUNDED, build_question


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


def start_election(run_command, monkeypatch, member_ids):
    Path("members.csv").write_text("\n".join(["member_id", *member_ids]))
    return ScriptedElection(run_command, monkeypatch)


@pytest.mark.parametrize(
    "text",
    [
        "A1\nmember_id\nA2",
        "a01\n\nmember_id\nA2",
        "A77\nmember_id\nA2",
        "Nr;Person\nA1;Ann\nmember_id,name\nA2,",
        "Ann,A1\nmember_id,name\nA2,",
        '"Ann"\t"A1"\nmember_id\nA2',
    ],
)
@pytest.mark.parametrize(
    "command", ["mark --output online.csv", "check", "count --yes --totals totals.toml"]
)
def test_member_above_the_header_stops_every_postal_command(election, command, text):
    election.ledger.open_election()
    mark_members(election, ["A2"])
    Path("online.csv").unlink()
    if command.startswith("count"):
        election.ledger.end_grace()
        write_totals(election, [1, 0])
    Path("postal.csv").write_text(text)
    assert "[above-header]" in election.run_command(f"postal {command} postal.csv", 1).stderr
    error = election.run_command(f"postal {command} postal.csv --keep above-header", 1).stderr
    assert "cannot be kept" in error and election.ledger.state.decisions.paper is None


def test_id_without_a_digit_above_the_header_is_found_on_the_roll(run_command, monkeypatch):
    election = start_election(run_command, monkeypatch, "abcdefghijkl")
    assert "line 1: [above-header]" in mark_members(election, ["b"], 1, "a\nmember_id").stderr


@pytest.mark.parametrize("id_format", ["Haus 1, Whg {}", "Haus 1; Whg {}", "Haus 1 | {}"])
@pytest.mark.parametrize("header", ["member_id", "member_id,name"])
def test_id_with_a_delimiter_above_the_header_stops_the_mark(
    run_command, monkeypatch, id_format, header
):
    rows = [f'"{id_format.format(number)}"' for number in range(1, 13)]
    election = start_election(run_command, monkeypatch, rows)
    listed_rows = [row + "," * header.count(",") for row in rows[1:3]]
    result = mark_members(election, listed_rows, 1, f"{rows[0]}\n{header}")
    assert "[above-header]" in result.stderr and not election.log.postal_voters


@pytest.mark.parametrize(
    "line", ["A1 Amara Okafor", "Amara Okafor A1", ",Amara Okafor", "#N/A,Amara Okafor"]
)
def test_row_that_is_doubtful_below_the_header_is_doubtful_above_it(election, line):
    mark_members(election, ["A3,Chen Wei", line], 1, "member_id,name")
    result = mark_members(election, ["A3,Chen Wei"], 1, f"{line}\nmember_id,name")
    assert "[above-header]" in result.stderr and not election.log.postal_voters


def test_title_may_have_a_year_that_equals_an_id(run_command, monkeypatch):
    election = start_election(run_command, monkeypatch, map(str, range(2025, 2037)))
    result = mark_members(election, ["2026"], 0, "Postal voters 2030\nmember_id")
    assert "line 1 is read as a title, not a member: 'Postal voters 2030'" in result.stderr
    assert election.log.postal_voters == get_voter_indexes(election, ["2026"])


def test_row_with_another_members_address_marks_nobody(election):
    error = mark_members(election, ["A1,Chen@example.org"], 1, "member_id,email").stderr
    assert "line 2: member_id 'A1' has the address 'Chen@example.org' of member_id 'A3'" in error
    assert not election.log.postal_voters


def test_row_may_have_a_new_shared_or_former_address(election):
    election.run_command("amend reissue A2 --email chen@example.org")
    election.run_command("amend reissue A3 --email other@example.org")
    rows = ["A1,new@example.org", "A2,chen@example.org", "A3,chen@example.org"]
    mark_members(election, rows, 0, "member_id,email", "--keep duplicate")
    assert election.log.postal_voters == get_voter_indexes(election, ["A1", "A2", "A3"])


def test_title_is_no_member_and_omitted_rows_are_reported(election):
    header = "Postal voters 2030,\nA4,post\nmember_id,channel"
    arguments = "--eligible channel=post --skip above-header"
    rows = ["A1,post", "A2,online", "A3,post"]
    error = mark_members(election, rows, 1, header, f"{arguments} --expected-count 3").stderr
    assert "fewer members than --expected-count 3" in error and not election.log.postal_voters
    for result in (
        mark_members(election, rows, 0, header, f"{arguments} --expected-count 2"),
        election.run_command(f"postal check postal.csv {arguments}"),
    ):
        assert "Not eligible by 'channel': 1" in result.stdout
        assert "Skipped by decision, line 2: member_id 'A4'" in result.stdout
        assert "lines skipped above the header: 2" in result.stderr
        assert "too few members" not in result.stderr
    assert "Open at most 2 envelopes" in result.stdout
    assert election.log.postal_voters == get_voter_indexes(election, ["A1", "A3"])


def test_ids_have_the_number_format_of_a_roll_with_decimals(run_command, monkeypatch):
    member_ids = [f"{flat}.{person}" for flat in range(1, 7) for person in (0, 1)]
    election = start_election(run_command, monkeypatch, [*member_ids, "70"])
    assert "member_id '70.0' is not in" in mark_members(election, ["70.0"], 1).stderr
    mark_members(election, ["3.0", "4.0"])
    assert election.log.postal_voters == get_voter_indexes(election, ["3.0", "4.0"])


def test_ids_have_the_number_format_of_a_roll_with_integers(run_command, monkeypatch):
    election = start_election(run_command, monkeypatch, map(str, range(1001, 1013)))
    error = mark_members(election, ["1001.0", "1002.5"], 1).stderr
    assert "'1002.5' is not in" in error and "1001" not in error
    mark_members(election, ["1001.0", '"1,002"', '="1003"'])
    assert election.log.postal_voters == get_voter_indexes(election, ["1001", "1002", "1003"])


@pytest.mark.parametrize("commands", [["reissue A1"], ["remove A1", "add A1"]])
def test_repeated_mark_disables_a_later_code_only_on_confirmation(election, commands):
    mark_members(election, ["A1", "A2"])
    for command in commands[:-1]:
        election.run_command(f"amend {command}")
    code = election.get_code(f"amend {commands[-1]}")
    output = mark_members(election, ["A1", "A2", "A3"]).stdout
    assert "Marked: 2 of 3" in output and "NOT marked: A1," in output and election.is_working(code)
    assert (
        "is not in postal.csv"
        in mark_members(election, ["A2"], 1, arguments="--mark-again A1").stderr
    )
    output = mark_members(election, ["A1", "A2"], arguments="--mark-again A1").stdout
    assert "Marked: 2 of 2" in output and "NOT" not in output and not election.is_working(code)


def test_repeating_a_lost_batch_keeps_a_restored_reissue(election):
    mark_members(election, ["A1", "A2", "A3"])
    code = election.get_code("amend reissue A1")
    election.recover_ledger(0)
    election.run_command("amend remove A2", computer=SECOND)
    assert "Lost in a recovery" in election.restore_history(FIRST).stderr
    assert "NOT marked: A1," in mark_members(election, ["A1", "A3"]).stdout
    assert election.is_working(code)


@pytest.mark.parametrize("retained_count", [1, 0])
def test_repeating_a_lost_batch_marks_a_member_whose_reissue_preceded_it(election, retained_count):
    election.run_command("amend reissue A1")
    mark_members(election, ["A1", "A2", "A3"])
    election.recover_ledger(retained_count)
    election.run_command("amend remove A2", computer=SECOND)
    assert "Lost in a recovery" in election.restore_history(FIRST).stderr
    assert "Marked: 2 of 2" in mark_members(election, ["A1", "A3"]).stdout


def test_reissue_between_two_recoveries_precedes_a_mark_that_the_second_lost(election):
    """K832. The reissue of A3 follows the mark."""
    election.recover_ledger(0)
    election.restore_history(FIRST)
    election.run_command("amend reissue A1")
    mark_members(election, ["A1", "A2", "A3"])
    code = election.get_code("amend reissue A3")
    election.recover_ledger(1)
    election.run_command("amend remove A2", computer=SECOND)
    assert "Lost in a recovery" in election.restore_history(FIRST).stderr
    output = mark_members(election, ["A1", "A3"]).stdout
    assert "Marked: 1 of 2" in output and "NOT marked: A3" in output
    assert election.is_working(code)


def test_restored_reissue_with_a_lower_sequence_than_the_lost_mark_is_kept(election):
    mark_members(election, ["A2"])
    mark_members(election, ["A3", "A4"])
    mark_members(election, ["A1", "A5"])
    election.recover_ledger(0)
    election.run_command("amend remove A5", computer=SECOND)
    code = election.get_code("amend reissue A1", computer=SECOND)
    assert "Lost in a recovery" in election.restore_history(FIRST).stderr
    output = mark_members(election, ["A1"]).stdout
    assert "NOT marked: A1, who got a new code before or after a mark that a recovery" in output
    assert election.is_working(code)


@pytest.mark.parametrize("computer", [FIRST, SECOND])
def test_repeated_addition_of_a_postal_voter_advises_no_reissue(election, computer):
    """K922. A reissue would clear the mark."""
    election.run_command("amend add N1")
    mark_members(election, ["N1"])
    message = election.run_command("amend add N1 --same-person", 1, computer).stderr
    assert "votes by post" in message and "reissue" not in message


def test_missing_deposit_is_not_reported_as_an_online_vote(election, monkeypatch):
    flags = bytearray(election.log.index_count)
    flags[read_voter_index(election.imported_codes["A1"])] = VotedFlag.MISSING

    async def fetch_voted_flags(_api, end, start):
        return bytes(flags[start:end])

    monkeypatch.setattr("ruvera.admin.postal_voters.fetch_voted_flags", fetch_voted_flags)
    output = mark_members(election, ["A1", "A2"]).stdout
    assert "Already voted online: 0," in output and "NOT marked: A1, whose online ballot" in output
    assert election.log.postal_voters == get_voter_indexes(election, ["A2"])


def test_mark_does_not_undo_a_reissue_that_commits_meanwhile(election):
    [voter] = get_voter_indexes(election, ["A1"])
    fields = {"voter_index": voter, "public_key": bytes(32)}
    election.submission_hooks = [lambda _: append_amendment(election.ledger, "reissue", **fields)]
    assert "while this command ran" in mark_members(election, ["A1", "A2"], 1).stderr
    assert election.log.has_key(voter)


def test_member_whose_deposit_was_deleted_is_marked(election, monkeypatch):
    flags = bytearray(election.log.index_count)
    for member_id, flag in ("A1", VotedFlag.UNCOUNTED), ("A2", VotedFlag.DEPOSITED):
        flags[read_voter_index(election.imported_codes[member_id])] = flag

    async def fetch_voted_flags(_api, end, start):
        return bytes(flags[start:end])

    monkeypatch.setattr("ruvera.admin.postal_voters.fetch_voted_flags", fetch_voted_flags)
    assert "Already voted online: 1," in mark_members(election, ["A1", "A2"]).stdout
    assert election.log.postal_voters == get_voter_indexes(election, ["A1"])


@pytest.mark.parametrize("other_counts", [None, (0, 2)])
def test_count_succeeds_only_if_its_own_encrypted_totals_commit(election, other_counts):
    ledger = election.ledger
    ledger.open_election()
    mark_members(election, ["A1", "A2"])
    ledger.count_ballots(sorted(set(range(12)) - election.log.postal_voters))
    ledger.end_grace()
    write_totals(election, [2, 0])
    if other_counts:
        entry = create_paper_entry(ledger.state, 2, (other_counts,))
        election.submission_hooks = [lambda _: ledger.append_entry(entry)]
    command = "postal count postal.csv --totals totals.toml --yes"
    result = election.run_command(command, 1 if other_counts else 0)
    assert "are encrypted" in result.stdout and ledger.state.decisions.paper.ballots
    assert ("NOT entered" if other_counts else "Entered 2 paper ballots") in result.output


def test_template_is_private(election):
    election.run_command("postal template --output totals.toml")
    assert Path("totals.toml").stat().st_mode & 0o077 == 0
    command = f"postal template --output {FIRST}/election/totals.toml"
    assert "is private" in election.run_command(command, 1).stderr


@pytest.mark.parametrize("directory", [FIRST, "."])
@pytest.mark.parametrize("added_count", [0, 1, 2])
def test_reminder_list_is_refused_as_the_codes_file(election, run_command, directory, added_count):
    election.run_command("amend revoke A2")
    for number in range(added_count):
        election.run_command(f"amend add N{number}")
    election.run_command(f"helpdesk non-voters --with-codes --output {directory}/list.csv")
    for command in "amend reissue A1", "amend revoke A1", "helpdesk lookup A1", "amend list":
        options = f"--election {FIRST}/election --codes {directory}/list.csv"
        error = run_command(f"{command} {options}", 1).stderr
        assert "is an export" in error or "no reminder list" in error
    assert len(election.log.entries) == 1 + added_count


def test_reminder_list_of_all_members_is_refused_beside_the_codes_file(election, run_command):
    election.run_command(f"helpdesk non-voters --with-codes --output {FIRST}/list.csv")
    for command in f"amend reissue A1 --election {FIRST}/election", "roll lookup A1":
        assert "pass --codes" in run_command(f"{command} --codes {FIRST}/list.csv", 1).stderr
    shutil.move(f"{FIRST}/codes.csv", f"{FIRST}/renamed.csv")
    run_command(f"roll lookup A1 --codes {FIRST}/renamed.csv")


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
