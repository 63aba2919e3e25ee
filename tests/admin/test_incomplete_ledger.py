"""The officer's commands on a ledger that a rollback, a recovery or a replay has changed."""

from multiprocessing import get_context
from pathlib import Path

import pytest

from ruvera.election.checkpoint import CheckpointStatus
from ruvera.election.files import encode_json_document
from ruvera.ledger.state import ElectionState
from tests.admin.postal_support import mark_members, write_totals
from tests.admin.scripted_election import FIRST, SECOND

CODES = f"--codes {FIRST}/codes.csv"
COUNT = f"postal count postal.csv --totals totals.toml {CODES}"


@pytest.fixture
def statuses(election, monkeypatch):
    """Await the paper ballots. Return the servers' next answers to the officer's checkpoint."""
    ledger, answers = election.ledger, []
    ledger.open_election()
    mark_members(election, ["A1"])
    ledger.end_grace()
    write_totals(election, [1, 0])
    path = Path(FIRST, f"checkpoint-{ledger.manifest.digest.hex()[:16]}.json")
    path.write_bytes(encode_json_document(ledger.create_checkpoint()))

    async def commit_report(_manifest, _checkpoint, _timeout_s):
        return answers.pop(0)

    monkeypatch.setattr("ruvera.cli.checkpoint_file.commit_report", commit_report)
    return answers


@pytest.mark.parametrize(
    "command",
    [
        f"{COUNT} --yes",
        f"postal check postal.csv {CODES}",
        f"postal mark postal.csv --output new.csv {CODES}",
        f"postal waive --keys {FIRST} --yes",
        f"helpdesk non-voters --output new.csv {CODES}",
        "abandon officer --yes",
        "cancel request --reason Error",
        f"cancel approve --keys {FIRST} --yes",
    ],
)
def test_command_refuses_a_ledger_that_the_checkpoint_contradicts(
    election, run_command, statuses, command
):
    statuses.append(CheckpointStatus.REPORTED)
    ledger_size = len(election.ledger.log)
    error = run_command(f"{command} --election {FIRST}/election", 1).stderr
    assert "only after the operators' recovery" in error
    assert len(election.ledger.log) == ledger_size and not Path("new.csv").exists()


def test_count_refuses_a_checkpoint_that_cannot_be_compared(election, run_command, statuses):
    statuses.append(None)
    error = run_command(f"{COUNT} --yes --election {FIRST}/election", 1).stderr
    assert "only once a quorum of servers has confirmed" in error
    assert election.ledger.state.decisions.paper is None


def test_count_detects_a_rollback_during_its_prompt(election, run_command, statuses):
    statuses += [CheckpointStatus.INCLUDED, CheckpointStatus.REPORTED]
    result = run_command(f"{COUNT} --election {FIRST}/election", 1, "y\n")
    assert "Sign them?" in result.stdout and "only after the operators' recovery" in result.stderr
    assert election.ledger.state.decisions.paper is None


def test_reminder_list_waits_until_dropped_amendments_are_restored(election):
    command = "helpdesk non-voters --with-codes --output list.csv"
    election.run_command("amend remove A2")
    election.recover_ledger(0)
    assert "a recovery awaits the officer" in election.run_command(command, 1).stderr
    election.run_command("amend resume --yes", computer=SECOND)
    assert "the ledger lacks amendments" in election.run_command(command, 1).stderr
    election.run_command("amend resume")
    assert "11 non-voters" in election.run_command(command).stdout


def test_reminder_list_has_a_member_who_is_reissued_while_it_is_written(election, monkeypatch):
    def reissue_and_get_flags(_source, index_count):
        process = get_context("fork").Process(
            target=election.run_command, args=["amend reissue A1"]
        )
        process.start()
        process.join(60)
        assert process.exitcode == 0
        return bytes(index_count)

    monkeypatch.setattr(
        "ruvera.cli.ledger_source._ServerLedger.get_voted_flags", reissue_and_get_flags
    )
    result = election.run_command("helpdesk non-voters --output list.csv")
    assert "12 non-voters" in result.stdout and not result.stderr


def replay_refused_reissue(election, monkeypatch, has_recovery=False):
    """Have a reissue refused for a deposit, and submit it again once that deposit is gone."""
    amendments = []
    election.submission_hooks = [amendments.append]
    with monkeypatch.context() as patch:
        patch.setattr(ElectionState, "has_deposit", lambda _state, _voter: True)
        assert "A1 is unchanged" in election.run_command("amend reissue A1", 1).stderr
    if has_recovery:
        election.recover_ledger(0)
    return election.ledger.append_entry(amendments[0])


def test_refused_amendment_never_takes_effect(election, monkeypatch):
    """K790."""
    assert not replay_refused_reissue(election, monkeypatch).is_accepted
    assert election.is_working(election.imported_codes["A1"])
    assert election.is_working(election.get_code("amend reissue A1"))


@pytest.mark.xfail(strict=True, reason="K790: a recovery drops the refusal with its cause")
def test_refused_amendment_takes_no_effect_after_a_recovery(election, monkeypatch):
    assert not replay_refused_reissue(election, monkeypatch, has_recovery=True).is_accepted


def test_member_of_a_replayed_reissue_is_shown_and_gets_one_code(election, monkeypatch):
    replay_refused_reissue(election, monkeypatch, has_recovery=True)
    assert "code: reissued with another copy" in election.run_command("helpdesk lookup A1").stdout
    code = election.get_code("amend reissue A1 --email a1@example.org")
    assert election.is_working(code) and not election.is_working(election.imported_codes["A1"])
