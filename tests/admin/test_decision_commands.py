"""Postal votes and a cancellation from start to certificate, through the commands."""

import asyncio
import csv
import json
import re
from contextlib import suppress
from html import escape
from pathlib import Path

import pytest

from ruvera.admin.codes_file import CodesFile
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import parse_code
from tests.admin.command_election import (
    OPTIONS,
    TIMEOUT_S,
    decrypt_total,
    end_grace,
    run_election,
    wait_for_all_servers,
)
from tests.support.decisions import REASON

ELECTION = "--election election"
COUNT_COMMAND = f"postal count paper.csv --totals totals.toml {OPTIONS} --yes"
QUORUM_KEYS = " ".join(f"--keys test-keys/s{index}" for index in range(4))


@pytest.fixture
def manifest(run_command):
    """An open motion for the members M0 to M29, whose quorum is 15."""
    rows = (f"M{index},Person {index},p{index}@example.org\n" for index in range(30))
    Path("members.csv").write_text("member_id,name,email\n" + "".join(rows))
    run_command(f"roll import members.csv {OPTIONS} --page-url https://vote.example.org/")
    question = 'question = "Merge?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\n'
    with run_election(run_command, f"{question}quorum_percent = 50\n") as manifest:
        yield manifest


def get_code(number):
    return CodesFile(Path("codes.csv")).find_members([f"M{number}"])[0].code


def deposit_ballots(manifest, numbers):
    """Let these members vote "Yes", and leave as soon as their deposits are proven."""

    async def deposit_ballot(number):
        def handle_progress(progress):
            if progress.deposit_proof is not None:
                task.cancel()

        credential, store = parse_code(get_code(number)), MemoryStateStore()
        client = VoterClient(manifest, None, credential, store, on_progress=handle_progress)
        task = asyncio.create_task(client.cast(0))
        with suppress(asyncio.CancelledError):
            await asyncio.wait_for(task, TIMEOUT_S)

    async def deposit_all():
        await asyncio.gather(*map(deposit_ballot, numbers))

    asyncio.run(deposit_all())


def write_members(file_name, numbers):
    Path(file_name).write_text("member_id\n" + "".join(f"m{number}\n" for number in numbers))


def write_totals(yes_count, no_count):
    Path("totals.toml").write_text(
        f"ballots = {yes_count + no_count}\n[question.1]\nYes = {yes_count}\nNo = {no_count}\n"
    )


def read_rows(file_name):
    with Path(file_name).open(encoding="utf-8-sig", newline="") as stream:
        return {row["member_id"]: row for row in csv.DictReader(stream)}


def mark_members(run_command, numbers):
    write_members("postal.csv", numbers)
    return run_command(f"postal mark postal.csv {OPTIONS} --output online.csv").stdout


def certify_election(run_command):
    """Return the output of `verify`, the certificate's JSON and its page."""
    run_command(f"export {ELECTION} --output record")
    output = run_command("verify record").stdout
    run_command(f"page build {ELECTION} --output site --server-url https://{{name}}.example.org")
    run_command("certificate record --output certificate --site site")
    data = Path("certificate/certificate.json").read_bytes()
    assert Path("site/final/certificate.json").read_bytes() == data
    page = Path("certificate/certificate.html").read_text()
    return output, json.loads(data), re.sub("[\u2068\u2069]", "", page)


def test_twelve_online_and_six_postal_voters_reach_a_quorum_of_fifteen(run_command, manifest):
    deposit_ballots(manifest, range(11))
    assert "Marked: 8 of 9 listed members" in mark_members(run_command, [0, *range(20, 28)])
    assert read_rows("online.csv")["M0"]["online_ballot"] == "deposited"
    assert len(read_rows("online.csv")) == 1
    vote_command = f"vote {ELECTION} --code {get_code(20)} --choice Yes --state state"
    assert "registered to vote by post" in run_command(vote_command, 1).output
    assert "votes by post" in run_command(f"helpdesk lookup M20 {OPTIONS}").stdout
    run_command(f"amend reissue M27 {OPTIONS}")
    run_command(f"helpdesk non-voters --output reminder.csv {OPTIONS}")
    assert set(read_rows("reminder.csv")) == {f"M{i}" for i in (*range(11, 20), 27, 28, 29)}
    deposit_ballots(manifest, [27])
    assert "postal voters marked: 8." in run_command(f"amend list {OPTIONS}").stdout

    write_members("paper.csv", range(20, 26))
    write_totals(2, 4)
    assert "the grace has not ended" in run_command(COUNT_COMMAND, 1).stderr
    end_grace(manifest)
    wait_for_all_servers(manifest, lambda status: status.ballot_count == 12)
    assert "paper ballots of 7 postal voters" in run_command(f"status {ELECTION}", 3).stdout
    write_members("paper.csv", [*range(20, 25), 27])
    assert "may have voted online: 'M27'" in run_command(COUNT_COMMAND, 1).stderr
    assert "'M27'" in run_command(f"postal check paper.csv {OPTIONS}", 1).stderr
    write_members("paper.csv", range(20, 25))
    assert "all 5 listed members" in run_command(f"postal check paper.csv {OPTIONS}").stdout
    assert "has only 5 postal voters" in run_command(COUNT_COMMAND, 1).stderr
    write_members("paper.csv", range(20, 26))
    assert "are encrypted" in run_command(COUNT_COMMAND).stdout
    assert "already entered" in run_command(COUNT_COMMAND, 1).stderr

    decrypt_total(run_command, manifest)
    output, certificate, page = certify_election(run_command)
    for text in (output, run_command(f"result {ELECTION} --all-servers").stdout):
        assert 'The motion passed: "Yes" has 14 of 18 votes' in text
    for text in (output, page):
        assert "Online ballots: 12. Paper ballots: 6" in text and "The paper part rests on" in text
    assert certificate["paper"] == {
        "status": "encrypted",
        "voter_count": 7,
        "ballot_count": 6,
        "counts": [],
    }


def test_certificate_shows_both_parts_of_ten_paper_ballots(run_command, manifest):
    mark_members(run_command, range(20, 30))
    deposit_ballots(manifest, range(10))
    end_grace(manifest)
    wait_for_all_servers(manifest, lambda status: status.ballot_count == 10)
    write_members("paper.csv", range(20, 30))
    write_totals(3, 7)
    assert (
        "1 of 4 required"
        in run_command(f"postal waive {ELECTION} --keys test-keys/s4 --yes").stdout
    )
    run_command(COUNT_COMMAND)
    decrypt_total(run_command, manifest)
    output, _, page = certify_election(run_command)
    assert "On paper: Yes 3; No 7" in output
    assert "<td>10</td><td>3</td><td>13</td>" in page and "<td>0</td><td>7</td><td>7</td>" in page


def test_certificate_says_that_the_operators_waived_the_paper_ballots(run_command, manifest):
    mark_members(run_command, [20])
    end_grace(manifest)
    assert (
        "can no longer be cancelled"
        in run_command(f"cancel request {ELECTION} --reason x", 1).stderr
    )
    assert (
        "closes without"
        in run_command(f"postal waive {ELECTION} {QUORUM_KEYS}", stdin="y\n").stdout
    )
    decrypt_total(run_command, manifest)
    output, _, page = certify_election(run_command)
    assert all("closed the election without the paper ballots" in text for text in (output, page))


def test_cancelled_election_is_certified_and_its_keys_are_erased(run_command, manifest):
    deposit_ballots(manifest, range(22))
    approve_command = f"cancel approve {ELECTION} --keys test-keys/s4 --yes"
    assert "no cancellation is requested" in run_command(approve_command, 1).stderr
    assert "control characters" in run_command(f"cancel request {ELECTION} --reason \x1b", 1).stderr
    run_command(f"cancel request {ELECTION} --reason Mistake")
    assert "1 of the 4 required" in run_command(approve_command).stdout
    assert "is withdrawn" in run_command(f"cancel withdraw {ELECTION}").stdout
    assert (
        "0 of the 4 required"
        in run_command(f"cancel request {ELECTION} --reason '{REASON}'").stdout
    )
    output = run_command(f"cancel approve {ELECTION} {QUORUM_KEYS}", stdin="y\n").stdout
    assert REASON in output and "is approved" in output
    wait_for_all_servers(manifest, lambda status: status.phase == "cancelled")
    assert "is approved" in run_command(approve_command).stdout
    assert "cannot be changed" in run_command(f"cancel withdraw {ELECTION}", 1).stderr

    assert f"Reason:   {REASON}" in run_command(f"status {ELECTION}").stdout
    assert REASON in run_command(f"result {ELECTION}", 1).stderr
    for number in (0, 29):
        options = f"{ELECTION} --code {get_code(number)} --state state"
        assert "is cancelled" in run_command(f"vote {options} --choice Yes", 1).output
        assert "is cancelled" in run_command(f"receipt {options}", None).output
    assert "cancelled" in run_command(f"amend revoke M29 {OPTIONS}", 1).stderr
    output, certificate, page = certify_election(run_command)
    assert "CANCELLED" in output and REASON in output and escape(REASON) in page
    assert "Voting was scheduled from" in page and certificate["opens_at_s"] == manifest.opens_at_s
    assert certificate["cancellation_reason"] == REASON and "result" not in certificate
    assert "decryption_shared" not in Path("record/ledger.jsonl").read_text()
    run_command("keys prove-result --record record --output proof.json")
    assert "Erased" in run_command("keys erase --keys test-keys/s0 --proof proof.json").stdout
    assert "Erased" in run_command("keys erase --keys test-keys/s1 --record record").stdout
    assert (
        "Erased"
        in run_command("trustee erase-keys --keys test-keys/anna --proof proof.json").stdout
    )
