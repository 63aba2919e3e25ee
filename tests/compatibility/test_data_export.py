"""`ruvera export --data` on the directories of servers that each release's test killed."""

import json
import shutil
from pathlib import Path

import pytest

from ruvera.election.files import lock_path
from tests.compatibility.fixtures import (
    FIXTURES,
    extract_election,
    for_each_release,
    query_receipt,
    read_commitments,
    read_json_lines,
    read_tree,
    run_command,
)

EXPORT = "export --election election --output exported"
ALL_DIRECTORIES = "--data data/north data/east data/south"
ELECTIONS = sorted(
    (path.parent.name, path.name.partition("-")[0])
    for path in FIXTURES.glob("release-*/*-election.tar.xz")
)


def select_receipted_commitments(voters):
    commitments = {
        item["voter_index"]: item["commitment"] for item in voters if item["stage"] == "saved"
    }
    assert len(commitments) == 20
    return commitments


@pytest.mark.parametrize(("release", "phase"), ELECTIONS)
@pytest.mark.parametrize("server", ["north", "east", "south"])
def test_each_directory_exports_every_receipted_ballot_and_stays_unchanged(release, phase, server):
    expected = select_receipted_commitments(extract_election(release, phase))
    files = read_tree("data")
    run_command(f"{EXPORT} --data data/{server} --declare-lost 1")
    assert read_commitments(Path("exported").rglob("ledger.jsonl")).items() >= expected.items()
    assert read_tree("data") == files


@pytest.mark.parametrize(("release", "phase"), ELECTIONS)
def test_receipt_confirms_its_ballots_with_their_evidence(release, phase):
    voters = extract_election(release, phase)
    code = next(voter["code"] for voter in voters if voter["stage"] == "saved")
    if not Path("receipt.json").exists():
        query_receipt(f"--state devices --code {code} --output receipt.json")
    run_command(f"{EXPORT} {ALL_DIRECTORIES} --receipt receipt.json")
    assert read_commitments(["exported/ledger.jsonl"]) == select_receipted_commitments(voters)
    if not Path("exported/result.json").exists():
        output = run_command("verify exported --receipt receipt.json", 1).output
        assert "no faulty item was found, but the ledger has no result" in output


@for_each_release
def test_directories_of_a_finished_election_give_its_record(release):
    extract_election(release, "closed")
    run_command(f"{EXPORT} {ALL_DIRECTORIES}")
    if release < "release-0.3.0":
        # These releases stored no checkpoint of so short a ledger.
        for name in ("ledger.jsonl", "evidence.jsonl"):
            exported = read_json_lines(f"exported/unconfirmed/1/{name}")
            stored = read_json_lines(f"record/{name}")
            assert [item | {"version": 1} for item in stored] == [
                item | {"version": 1} for item in exported
            ]
        assert not Path("exported/result.json").exists()
        return
    run_command("verify exported --receipt receipt.json")
    stored, exported = (
        json.loads(Path(name, "result.json").read_text()) for name in ("record", "exported")
    )
    assert exported["counts"] == stored["counts"]
    assert (
        Path("exported/evidence.jsonl").read_bytes() == Path("record/evidence.jsonl").read_bytes()
    )


def test_unusable_directory_is_named_and_nothing_is_written():
    extract_election("release-0.4.0", "closed")
    shutil.move("data", "other")
    extract_election("release-0.5.0", "closed")
    shutil.copytree("data/east", "damaged", ignore=shutil.ignore_patterns("*-wal"))
    Path("damaged/tally.sqlite").write_bytes(b"x" * 4096)
    for directory, message in (
        ("other/east", "data directory other/east belongs to another election"),
        ("damaged", "data directory damaged is corrupt"),
        ("election", "election/tally.sqlite: No such file"),
        ("data/south", "data/south is in use; stop its server first"),
        (".", "--output must be outside"),
    ):
        with lock_path(Path("data/south/lock")):
            assert message in run_command(f"{EXPORT} --data data/north {directory}", 1).output
        assert not Path("exported").exists()
