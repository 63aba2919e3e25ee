"""Today's programs read each release's meetings, and continue those of today's version."""

import asyncio
import json
import shutil
from pathlib import Path

import pytest

from ruvera.client.state_store import open_file_store
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import parse_code
from ruvera.election.receipt import verify_receipt
from tests.compatibility.elections import CLUSTER_SIZE, SERVER_NAMES, send_invitations
from tests.compatibility.fixtures import (
    ARCHIVED_RELEASES,
    FIXTURES,
    RELEASES,
    SERVED_RELEASES,
    extract_election,
    query_receipt,
    read_commitments,
    read_json_lines,
    read_tree,
    run_command,
)
from tests.compatibility.generate import REJECTED_ADDRESS
from tests.compatibility.meeting import (
    CANCELLATION_REASON,
    OFFICER_OPTIONS,
    close_meeting,
    compute_expected_counts,
    count_fragments,
    start_processes,
)
from tests.compatibility.servers import TRUSTEE_NAMES, start_servers, start_trustees

for_each_meeting = pytest.mark.parametrize("release", RELEASES[len(ARCHIVED_RELEASES) :])
for_each_served_release = pytest.mark.parametrize("release", SERVED_RELEASES)


def extract_meeting(release, phase):
    shutil.unpack_archive(FIXTURES / release / f"{phase}-meeting.tar.xz")
    return read_json_lines("voters.jsonl")


def get_counts(result):
    return [question["counts"] for question in result["questions"]]


def verify_meeting_record(record):
    fingerprint = Path("fingerprint.txt").read_text()
    output = run_command(
        f"verify {record} --receipt receipt.json --fingerprint {fingerprint}"
    ).output
    assert "Receipt receipt.json is counted" in output
    result = json.loads(Path(record, "result.json").read_text())
    assert get_counts(result) == compute_expected_counts()
    assert (result["ballot_count"], result["member_count"]) == (35, 41)


async def resume_cast(manifest, voter):
    """Repeat the voter's choice on the stored device, and return the receipt's commitment."""
    credential = parse_code(voter["code"])
    with open_file_store(Path("devices"), manifest, credential.voter_index) as store:
        async with VoterClient(manifest, None, credential, store) as client:
            await client.cast(voter["choice"])
    return verify_receipt(manifest, client.device.stored_receipt).commitment_digest.hex()


async def resume_casts(manifest, voters):
    return await asyncio.gather(*(resume_cast(manifest, voter) for voter in voters))


@for_each_served_release
def test_open_election_resumes_its_mail_and_every_cast(release):
    voters = extract_election(release, "open")
    with start_servers(Path()) as manifest, start_trustees(Path()):
        assert send_invitations(Path()) == [REJECTED_ADDRESS]
        commitments = asyncio.run(resume_casts(manifest, voters))
        status = json.loads(run_command("status --election election --json").stdout)
    assert status["ballot_count"] == len(voters)
    assert commitments[:CLUSTER_SIZE] == [voter["commitment"] for voter in voters[:CLUSTER_SIZE]]


@for_each_served_release
def test_open_meeting_counts_its_ballots_deposits_and_paper_ballots(release):
    voters = extract_meeting(release, "open")
    assert all(map(count_fragments, SERVER_NAMES))
    with start_processes():
        close_meeting()
        for voter in voters:
            assert query_receipt(f"--code {voter['code']}")["commitment"] == voter["commitment"]
    verify_meeting_record("record")


@for_each_meeting
def test_directories_of_the_open_meeting_export_every_receipted_ballot(release):
    voters = extract_meeting(release, "open")
    directories = " ".join(f"data/{name}" for name in SERVER_NAMES)
    run_command(f"export --election election --output exported --data {directories}")
    commitments = read_commitments(["exported/ledger.jsonl"])
    expected = {
        item["voter_index"]: item["commitment"] for item in voters if item["stage"] == "saved"
    }
    assert expected
    assert commitments.items() >= expected.items()


@for_each_served_release
def test_servers_of_the_closed_meeting_report_its_result(release):
    extract_meeting(release, "closed")
    with start_processes():
        result = json.loads(run_command("result --election election --all-servers --json").stdout)
    assert get_counts(result) == compute_expected_counts()


@for_each_meeting
def test_record_of_the_meeting_gives_a_certificate_and_answers_the_helpdesk(release):
    extract_meeting(release, "closed")
    verify_meeting_record("record")
    run_command("certificate record --output certificate")
    assert json.loads(Path("certificate/certificate.json").read_text())["set_ballot_count"] == 12
    for member_id, expected in (
        ("A20", "voted: yes"),
        ("A32", "votes by post"),
        ("A36", "code: revoked"),
        ("B0", "voted: no (code: valid)"),
    ):
        lookup = f"helpdesk lookup {member_id} {OFFICER_OPTIONS} --record record"
        assert expected in run_command(lookup).output


@pytest.mark.parametrize("names", [SERVER_NAMES, ["mirror"], ["anna"]], ids="+".join)
@for_each_meeting
def test_directories_of_the_meeting_give_its_record(release, names):
    extract_meeting(release, "closed")
    files = read_tree("data")
    directories = " ".join(f"data/{name}" for name in names)
    run_command(f"export --election election --output exported --data {directories}")
    verify_meeting_record("exported")
    assert read_tree("data") == files


@for_each_meeting
def test_cancelled_meeting_states_its_reason_and_has_no_result(release):
    extract_meeting(release, "cancelled")
    assert CANCELLATION_REASON in run_command("verify record").output
    assert not Path("record/result.json").exists()


@for_each_served_release
def test_servers_of_the_cancelled_meeting_state_its_reason(release):
    extract_meeting(release, "cancelled")
    with start_processes():
        assert CANCELLATION_REASON in run_command("result --election election", 1).output


@for_each_meeting
@pytest.mark.parametrize("file_name", [f"initialized-{'a' * 16}", f"election-{'a' * 64}.json"])
def test_stored_proof_erases_no_trustee_key_of_another_election(release, file_name):
    extract_meeting(release, "closed")
    Path("test-keys/anna", file_name).touch()
    files = read_tree("test-keys")
    command = "trustee erase-keys --keys test-keys/anna --proof result-proof.json"
    assert f"starts with {'a' * 16}" in run_command(command, 1).output
    assert read_tree("test-keys") == files


@pytest.mark.parametrize("phase", ["closed", "cancelled"])
@for_each_meeting
def test_stored_proof_erases_the_keys_of_servers_and_trustees(release, phase):
    extract_meeting(release, phase)
    assert len(list(Path("test-keys").glob("*/*secret-keys.json"))) == 5
    for command, names in (("keys erase", SERVER_NAMES), ("trustee erase-keys", TRUSTEE_NAMES)):
        for name in names:
            run_command(f"{command} --keys test-keys/{name} --proof result-proof.json")
    assert list(Path("test-keys").glob("*/*secret-keys.json")) == []
