"""What the officer's commands restore after the ledger has lost amendments, and what they list."""

import json
from pathlib import Path

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.election.credentials import read_voter_index
from tests.admin.scripted_election import FIRST, SECOND, KilledError
from tests.support.amendments import append_amendment

EVA = "--name 'Eva Berg' --email eva@example.org"
EXTEND_COMMAND = "amend extend 2100-01-01T12:00Z --yes"


def get_history_path():
    [path] = Path(FIRST).glob("amendments-*.json")
    return path


def test_dropped_amendments_are_restored_in_order_before_a_new_one(election):
    for command in ("revoke A1", "reissue A1", "revoke A1", "add N1"):
        election.run_command(f"amend {command}")
    expected_amendments = election.log.entries
    election.recover_ledger(1)
    output = election.run_command("amend reissue A1").stdout
    assert output.count("restored after a recovery") == 3 and "Amendment 5: A1 has a new" in output
    assert "restored" not in election.run_command("amend resume --yes").stdout
    assert election.log.entries[:-1] == expected_amendments


def test_amendment_that_cannot_be_restored_is_reported_and_later_codes_stay_valid(election):
    election.run_command("amend revoke A1")
    code = election.get_code("amend reissue A2")
    election.roll_back_ledger(0)
    election.ledger.open_election()
    election.ledger.count_ballots([item for item in range(12) if item != read_voter_index(code)])
    assert "already counted" in election.run_command("amend resume", 1).stderr
    assert len(election.log.entries) == 1 and election.is_working(code)
    assert "member_id A1" in election.run_command("amend list").stderr


def test_changed_history_is_not_signed(election):
    election.run_command("amend revoke A1")
    get_history_path().write_text(get_history_path().read_text().replace("revoke", "remove"))
    election.recover_ledger(0)
    assert "was changed" in election.run_command("amend revoke A2", 1).stderr
    assert not election.log.entries


def test_resume_compares_its_history_although_no_recovery_awaits(election):
    election.run_command("amend revoke A1")
    election.run_command(EXTEND_COMMAND)
    expected_amendments = election.log.entries
    election.roll_back_ledger(0)
    assert election.run_command("amend resume").stdout.count("restored") == 2
    assert election.log.entries == expected_amendments


def test_amendment_is_restored_after_voting_resumed_unless_its_member_has_a_later_one(election):
    code = election.get_code("amend reissue A1", SECOND)
    election.run_command("amend remove A2", computer=SECOND)
    election.recover_ledger(0)
    election.run_command("amend revoke A2")
    election.run_command("amend resume --yes")
    assert election.run_command("amend resume", 1, SECOND).stderr.count("Lost in a recovery") == 1
    assert election.is_working(code) and election.log.member_count == 12
    assert "member_id A2" in election.run_command("amend list", computer=SECOND).stderr
    assert election.run_command("amend resume", computer=SECOND).stderr == ""


def test_addition_is_not_restored_beside_one_with_which_it_was_never_compared(election):
    election.run_command("amend add N1", computer=SECOND)
    code = election.get_code(f"amend add N2 {EVA}", SECOND)
    election.recover_ledger(0)
    election.run_command(f"amend add X2 {EVA}")
    assert election.restore_history(SECOND).stderr.count("Lost in a recovery") == 2
    assert not election.is_working(code) and election.log.member_count == 13


def test_lost_amendment_is_not_restored_after_a_second_recovery(election):
    replaced_code = election.get_code("amend reissue A1", SECOND)
    election.recover_ledger(0)
    latest_code = election.get_code("amend reissue A1")
    assert "Lost in a recovery" in election.restore_history(SECOND).stderr
    election.recover_ledger(0)
    election.restore_history(SECOND)
    assert election.is_working(latest_code) and not election.is_working(replaced_code)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_reissue_is_not_restored_over_a_later_one(election, is_resumed):
    replaced_code = election.get_code("amend reissue A1", SECOND)
    election.recover_ledger(0)
    election.run_command(EXTEND_COMMAND)
    latest_code = election.get_code("amend reissue A1")
    if is_resumed:
        election.run_command("amend resume --yes")
    assert "Lost in a recovery" in election.run_command("amend revoke A2", 0, SECOND).stderr
    assert election.is_working(latest_code) and not election.is_working(replaced_code)


def test_reissue_is_not_restored_over_a_later_revocation_that_equals_an_earlier_one(election):
    election.run_command("amend revoke A1", computer=SECOND)
    code = election.get_code("amend reissue A1", SECOND)
    election.recover_ledger(0)
    election.run_command("amend revoke A1")
    assert "Lost in a recovery" in election.restore_history(SECOND).stderr
    assert not election.is_working(code)


@pytest.mark.parametrize("command", ["reissue A1", "add N1"])
def test_repeated_command_does_not_issue_a_replaced_code(election, command):
    replaced_codes = []
    for computer in (SECOND, FIRST, SECOND):
        code = election.get_code(f"amend {command}", computer)
        assert code not in replaced_codes
        replaced_codes.append(code)
        election.run_command(f"amend reissue {command.split()[1]}", computer=computer)
        election.recover_ledger(0)
        for path in Path(computer).glob("*amendments*"):
            path.unlink()


def test_voter_index_of_a_dropped_addition_may_belong_to_another_member(election):
    for command in ("add ANNA", "add BORIS", "revoke ANNA"):
        election.run_command(f"amend {command}", computer=SECOND)
    election.recover_ledger(0)
    boris_code = election.get_code("amend add BORIS")
    assert election.restore_history(SECOND).stderr.count("Lost in a recovery") == 3
    assert election.run_command("amend list", 0, SECOND).stderr.count("member_id ANNA") == 2
    election.run_command("amend reissue ANNA", 1, SECOND)
    assert "voted: unknown" in election.run_command("helpdesk lookup BORIS", 0, SECOND).stdout
    anna_codes = [election.get_code("amend add ANNA")]
    assert "--same-person" in election.run_command("amend reissue ANNA", 1, SECOND).stderr
    assert election.get_code("amend add ANNA --same-person", SECOND) == anna_codes[0]
    anna_codes.append(election.get_code("amend reissue ANNA", SECOND))
    assert list(map(election.is_working, [boris_code, *anna_codes])) == [True, False, True]
    assert election.log.member_count == 14


@pytest.mark.parametrize("member_id", ["n1", "N77"])
def test_addition_is_compared_with_the_members_that_its_command_restores(election, member_id):
    code = election.get_code(f"amend add N1 {EVA}")
    election.recover_ledger(0)
    assert "'N1'" in election.run_command(f"amend add {member_id} {EVA}", 1).stderr
    assert election.is_working(code) and election.log.member_count == 13


@pytest.mark.parametrize("command", ["amend revoke A1", "amend remove A1", EXTEND_COMMAND])
@pytest.mark.parametrize("is_repeated", [False, True])
def test_amendment_of_a_killed_command_is_restored(election, command, is_repeated):
    amendment = election.kill_command(command)
    if is_repeated:
        election.run_command(command, 0 if command == EXTEND_COMMAND else 1)
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    assert election.log.entries == [amendment]


@pytest.mark.parametrize("command", ["amend remove A1", "amend add N1", EXTEND_COMMAND])
def test_cancelled_amendment_is_not_committed_by_a_later_command(election, command):
    election.kill_command(command, commits=False)
    election.run_command("amend revoke A2")
    [amendment] = election.log.entries
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    assert election.log.entries == [amendment]


def test_recovery_during_a_command_stops_a_reissue_but_no_extension(election, monkeypatch):
    monkeypatch.setattr("ruvera.cli.amend.MEMBER_TIMEOUT_S", 30)
    election.run_command("amend revoke A2")
    election.submission_hooks = [lambda _: election.recover_ledger(0)]
    assert "a recovery has happened" in election.run_command("amend reissue A1", 1).stderr
    election.run_command("amend reissue A1")
    election.submission_hooks = [lambda _: election.recover_ledger(0)]
    election.run_command(EXTEND_COMMAND)
    assert [item.kind for item in election.log.entries] == ["extend", "revoke", "reissue"]


@pytest.mark.parametrize("kind", ["reissue", "remove"])
def test_former_member_is_not_added_again_over_a_later_amendment(election, kind):
    election.run_command("amend remove A1", computer=SECOND)
    code = election.get_code("amend add A1", SECOND)
    election.recover_ledger(0)
    election.run_command(f"amend {kind} A1")
    assert "Lost in a recovery: member added" in election.restore_history(SECOND).stderr
    assert not election.is_working(code)


def test_former_member_is_not_added_again_after_voting_with_the_first_code(election):
    election.run_command("amend remove A1")
    code = election.get_code("amend add A1")
    election.roll_back_ledger(0)
    election.ledger.open_election()
    election.ledger.count_ballots(range(12))
    election.run_command("amend resume", 1)
    assert not election.is_working(code)


def test_reissue_is_restored_after_another_computer_has_restored_the_revocation(election):
    election.run_command("amend revoke A1")
    code = election.get_code("amend reissue A1", SECOND)
    election.recover_ledger(0)
    for computer in (FIRST, SECOND):
        election.restore_history(computer)
    assert election.is_working(code)


def test_extension_that_is_signed_again_outlasts_the_deletion_of_its_first_file(election):
    decided_paths = []

    def commit_revocation(_amendment):
        decided_paths.extend(Path(FIRST).glob("amendments-*-*.pending"))
        append_amendment(election.ledger, AmendmentKind.REVOKE, voter_index=0)

    def delete_files_and_kill(amendment):
        # The command that revoked has read these files before the extension was signed again.
        for path in decided_paths:
            path.unlink(missing_ok=True)
        election.ledger.append_entry(amendment)
        raise KilledError

    election.submission_hooks = [commit_revocation, delete_files_and_kill]
    with pytest.raises(KilledError):
        election.run_command(EXTEND_COMMAND)
    closes_at_s = election.log.closes_at_s
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    assert decided_paths and election.log.closes_at_s == closes_at_s


def test_reissue_in_a_history_without_recovery_ids_is_restored_after_a_second_recovery(election):
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    election.run_command("amend revoke A1")
    code = election.get_code("amend reissue A1")
    document = json.loads(get_history_path().read_text())
    get_history_path().write_text(json.dumps(document | {"recovery_ids": []}))
    election.recover_ledger(1)
    election.run_command("amend resume --yes")
    assert election.is_working(code)


@pytest.mark.parametrize("first_command", ["amend resume", "amend revoke A2", EXTEND_COMMAND])
def test_missing_history_is_reported_until_voting_resumes(election, first_command):
    warning = "amendments may be missing"
    election.run_command("amend revoke A1")
    election.recover_ledger(0)
    election.run_command(first_command, None, SECOND, "n\n")
    assert warning in election.restore_history(SECOND).stdout
    assert warning not in election.restore_history(FIRST).stdout
    assert warning in election.run_command("amend resume --yes", 0, SECOND).stdout
    election.run_command("amend revoke A3", 0, SECOND)
    election.recover_ledger(0)
    assert warning not in election.restore_history(SECOND).stdout
