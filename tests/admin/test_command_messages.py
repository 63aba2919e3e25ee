"""The officer's commands state what they did, and what they left out."""

import errno
from pathlib import Path
from types import SimpleNamespace

import click
import pytest

from ruvera.cli.status import _describe_phase
from tests.admin.scripted_election import FIRST, SECOND, ScriptedElection


@pytest.mark.parametrize(
    ("command", "prefix"), [("revoke", "Amendment"), ("reissue", "Amendment"), ("reissue", "code")]
)
def test_commit_is_reported_if_the_output_is_on_a_full_disk(election, monkeypatch, command, prefix):
    echo = click.echo

    def echo_until_full(message, **options):
        if message.startswith(prefix):
            raise OSError(errno.ENOSPC, "No space left on device")
        echo(message, **options)

    monkeypatch.setattr(click, "echo", echo_until_full)
    assert (
        "amendment 1 has taken effect" in election.run_command(f"amend {command} A1 A2", 1).stderr
    )
    assert len(election.log.entries) == 1


def test_reminder_list_notes_the_members_whom_another_copy_added(election):
    election.run_command("amend add N1")
    assert not election.run_command("helpdesk non-voters --output first.csv").stderr
    result = election.run_command("helpdesk non-voters --output second.csv", 0, SECOND)
    assert "1 omitted (code: added with another copy" in result.stderr


def test_damaged_code_of_the_import_is_neither_valid_nor_exported(election):
    code, path = election.get_code("roll lookup A2"), Path(FIRST, "codes.csv")
    damaged_code = code[:-2] + ("2" if code[-2] != "2" else "3") + code[-1]
    path.write_bytes(path.read_bytes().replace(code.encode(), damaged_code.encode()))
    assert "voted: unknown (code: damaged" in election.run_command("helpdesk lookup A2").stdout
    result = election.run_command("helpdesk non-voters --with-codes --output list.csv")
    assert "1 omitted (code: damaged" in result.stderr
    assert damaged_code not in Path("list.csv").read_text()
    assert "from a backup" in election.run_command("amend reissue A2", 1).stderr


def test_expired_grace_does_not_deny_the_time_for_an_extension():
    status = SimpleNamespace(
        phase="open", period="grace", blocker_details=[], remaining_grace_s=0, has_quorum=True
    )
    assert (
        _describe_phase(status)
        == "end of the grace; an extension is possible until the close begins"
    )


def test_later_part_is_refused_as_the_codes_file(run_command, monkeypatch):
    monkeypatch.setattr("ruvera.admin.csv_output.MAX_ROWS_PER_FILE", 10)
    election = ScriptedElection(run_command, monkeypatch)
    for command in ("roll lookup", f"amend reissue --election {FIRST}/election"):
        result = run_command(f"{command} A12 --codes {FIRST}/codes-part2.csv", 1)
        assert f"pass --codes {FIRST}/codes.csv" in result.stderr
    assert not election.log.entries
