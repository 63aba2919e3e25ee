"""Whatever a release stored must open with today's code. Never regenerate its fixtures."""

import json
import re
import shutil
from base64 import b64encode
from collections import Counter
from pathlib import Path

import pytest

from ruvera.cli.election_format import load_any_manifest, select_format
from ruvera.election.credentials import parse_code
from ruvera.election.identity import find_server_index, load_identity
from tests.compatibility.fixtures import (
    ARCHIVED_RELEASES,
    FIXTURES,
    extract_election,
    for_each_release,
    query_receipt,
    read_tree,
    run_command,
)
from tests.end_to_end.commands import run_ruvera

RECORD_OPTIONS = "--election election --codes codes.csv --record record"


@for_each_release
def test_manifest_roll_codes_and_server_keys_keep_their_contents(release):
    voters = extract_election(release, "closed")
    manifest = load_any_manifest(Path("election"))
    roll = select_format(manifest).open_roll(Path("election"))
    assert manifest.digest.hex() == Path("fingerprint.txt").read_text().strip()
    [question] = manifest.questions
    assert question.options == ("Sí", "No", "En blanco")
    assert (question.rules.abstention_options, question.rules.compute_quorum(25)) == ((2,), 5)
    for voter in voters:
        public_key = manifest.derive_voter_key(parse_code(voter["code"])).public_key
        assert roll.get_public_key(voter["voter_index"]) == public_key
    output = run_command("roll lookup A7 --codes codes.csv").output
    assert "Muñoz 7" in output
    assert voters[7]["code"] in output
    assert find_server_index(manifest, load_identity(Path("test-keys/east"))) == 1


@for_each_release
@pytest.mark.parametrize("record", ["record", "record.zip"])
def test_record_verifies_with_its_counts_and_its_receipt(release, record):
    counts = Counter(voter["choice"] for voter in extract_election(release, "closed"))
    shutil.make_archive("record", "zip", "record")
    fingerprint = Path("fingerprint.txt").read_text()
    output = run_command(
        f"verify {record} --receipt receipt.json --fingerprint {fingerprint}"
    ).output
    assert "The record is valid: 20 ballots" in output
    assert "Receipt receipt.json is counted" in output
    for choice, option in enumerate(("Sí", "No", "En blanco")):
        assert re.search(rf"^  {option} +{counts[choice]}\b", output, re.MULTILINE)
    assert json.loads(Path("record/result.json").read_text())["outcome"]["summary"] in output
    run_command(f"verify {record} --fingerprint {'0' * 64}", 1)


@for_each_release
def test_receipt_checks_offline_and_against_the_record(release):
    first, second, *_ = extract_election(release, "closed")
    for source in (
        "receipt.json",
        "receipt.json --record record",
        "--record record --output new.json",
    ):
        assert (
            query_receipt(f"{source} --code {first['code']}")["commitment"] == first["commitment"]
        )
    assert query_receipt("new.json") == query_receipt("receipt.json")
    output = run_command(
        f"receipt --election election receipt.json --code {second['code']}", 1
    ).output
    assert f"is a receipt of voter {first['voter_index']}" in output


@pytest.mark.parametrize("release", ARCHIVED_RELEASES)
def test_receipts_in_device_states_stay_readable(release):
    voters = {voter["stage"]: voter for voter in extract_election(release, "open")}
    states, saved = read_tree("devices"), voters.pop("saved")
    assert (
        query_receipt(f"--state devices --code {saved['code']}")["commitment"]
        == saved["commitment"]
    )
    assert len(voters) == 4
    for voter in voters.values():
        result = run_command(
            f"receipt --election election --state devices --code {voter['code']}", 1
        )
        assert "pass --record, or use release 0.5.0" in result.output
    assert read_tree("devices") == states


@for_each_release
def test_record_answers_the_helpdesk_and_the_officer(release):
    extract_election(release, "closed")
    assert "voted: yes" in run_command(f"helpdesk lookup A0 {RECORD_OPTIONS}").output
    assert "voted: no (code: valid)" in run_command(f"helpdesk lookup A24 {RECORD_OPTIONS}").output
    assert (
        "5 non-voters"
        in run_command(f"helpdesk non-voters {RECORD_OPTIONS} --output rest.csv").output
    )
    assert "Quorum: 5 ballots of 25 members" in run_command(f"amend list {RECORD_OPTIONS}").output


@for_each_release
def test_record_and_translation_give_a_certificate_and_the_final_files_of_a_site(release):
    voters = extract_election(release, "closed")
    shutil.copytree("election", "site")
    translation = FIXTURES / release / "translation.json"
    run_command(f"certificate record --output certificate --site site --translation {translation}")
    assert "En blanco" in Path("certificate/certificate.html").read_text()
    for name in ("checkpoint.json", "result.json"):
        stored, published = (
            json.loads(Path(path, name).read_text()) for path in ("record", "site/final")
        )
        assert published.keys() >= stored.keys()
        assert all(published[key] == stored[key] for key in stored.keys() - {"version"})
    listed_voters = json.loads(Path("site/final/voters/0.json").read_text())["voters"]
    entry = json.loads(Path("receipt.json").read_text())["entry"]
    assert listed_voters[voters[0]["voter_index"]]["ledger_index"] == entry["index"]
    (entries_path,) = Path("site/final/entries").iterdir()
    published_entries = json.loads(entries_path.read_text())
    assert published_entries[str(entry["index"])]["payload"] == entry["payload"]


@for_each_release
def test_keys_are_erased_with_the_record_or_its_proof(release):
    extract_election(release, "closed")
    run_command("keys prove-result --record record --output proof.json")
    proof = json.loads(Path("proof.json").read_text())
    Path("partial.json").write_text(json.dumps(proof | {"shares": proof["shares"][:1] * 2}))
    output = run_command("keys erase --keys test-keys/north --proof partial.json", 1).output
    assert "1 of the 2 required decryption shares" in output
    run_command("keys erase --keys test-keys/north --proof proof.json")
    run_command("keys erase --keys test-keys/east --record record")
    assert list(Path("test-keys").glob("*/secret-keys.json")) == [
        Path("test-keys/south/secret-keys.json")
    ]


@pytest.mark.parametrize(
    ("release", "last_release"),
    [
        ("release-0.1.0", "0.5.0"),
        ("release-0.3.0", "0.5.0"),
        ("release-0.5.0", "0.5.0"),
        ("release-0.6.0", "0.6.0"),
    ],
)
def test_commands_that_need_servers_refuse_and_change_nothing(release, last_release):
    code = extract_election(release, "open")[0]["code"]
    files = read_tree(".")
    server_options = "--keys test-keys/north --data data/north"
    outputs = [
        run_ruvera(Path(), f"server --election election {server_options}", expected_exit_code=1)
    ]
    for command in (
        f"init {server_options}",
        "init --keys test-keys/north --data new-data",
        f"recover {server_options}",
        f"vote --code {code} --choice No --state devices",
        "status",
        "result",
        "export --output record",
        "amend extend 2201-01-01T00:00Z",
        "amend revoke A1 --codes codes.csv",
        "page build --output site",
    ):
        outputs.append(run_command(f"{command} --election election", 1).output)
    for output in outputs:
        assert f"Finish this election with release {last_release}" in output
    assert read_tree(".") == files


def test_receipt_of_the_first_format_checks():
    directory = FIXTURES / "version-1"
    output = run_command(f"receipt --election {directory} {directory / 'receipt.json'}").output
    assert "(12 ballots)" in output


def test_lost_amendments_of_an_earlier_history_are_listed():
    voter_index = extract_election("release-0.5.0", "closed")[3]["voter_index"]
    revocation = ["amended", 1, "revoke", voter_index, "", 0, b64encode(bytes(64)).decode()]
    path = Path(f"amendments-{Path('fingerprint.txt').read_text()[:16]}.json")
    path.write_text(json.dumps({"version": 2, "amendments": [], "dropped": [revocation]}))
    output = run_command(f"amend list {RECORD_OPTIONS}").output
    assert f"Lost in a recovery: code revoked (voter {voter_index}), member_id A3" in output
