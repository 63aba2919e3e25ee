"""Whatever a release stored must open with today's code. Never regenerate its fixtures."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from random import Random

import pytest

from ruvera.client.api import ApiClient
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import VoterClient
from ruvera.crypto.group import multiply_base
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import MANIFEST_VERSION, load_manifest
from ruvera.election.receipt import verify_receipt
from ruvera.election.roll import Roll, verify_roll
from ruvera.ledger.outages import EXTENSION_WINDOW_S
from ruvera.protocol.device import Device
from ruvera.protocol.outcome import Outcome
from tests.compatibility.servers import start_servers
from tests.end_to_end.commands import run_ruvera, start_ruvera, wait_until

RELEASE_DIRECTORIES = sorted((Path(__file__).parents[1] / "fixtures").glob("release-*"))
pytestmark = pytest.mark.parametrize("release", RELEASE_DIRECTORIES, ids=lambda path: path.name)


def extract_election(release, phase, directory):
    """Return the expected values of each voter."""
    shutil.unpack_archive(release / f"{phase}-election.tar.xz", directory)
    return [json.loads(line) for line in (directory / "voters.jsonl").read_text().splitlines()]


def query_json(directory, arguments):
    command = [sys.executable, "-m", "ruvera", *arguments.split(), "--election=election", "--json"]
    return json.loads(subprocess.check_output(command, cwd=directory))


def has_result(directory, server):
    with start_ruvera(directory, f"result --election election --server {server.name}") as process:
        return process.wait() == 0


def test_manifest_roll_and_codes_keep_their_contents(release, tmp_path):
    voters = extract_election(release, "closed", tmp_path)
    manifest, roll = load_manifest(tmp_path / "election"), Roll.open(tmp_path / "election")
    assert manifest.digest.hex() == (tmp_path / "fingerprint.txt").read_text().strip()
    assert manifest.options == ("Sí", "No", "En blanco")
    assert (
        manifest.questions[0].rules.blank_option,
        manifest.questions[0].rules.quorum_ballot_count,
    ) == (2, 5)
    verify_roll(manifest, roll)
    for voter in voters:
        public_key = parse_code(voter["code"]).derive_signing_key().public_key
        assert roll.get_public_key(voter["voter_index"]) == public_key
    output = run_ruvera(tmp_path, "roll lookup A7 --codes codes.csv")
    assert "Muñoz 7" in output
    assert voters[7]["code"] in output


def test_translation_file_builds_a_page(release, tmp_path):
    extract_election(release, "closed", tmp_path)
    shutil.copy(release / "translation.json", tmp_path)
    options = "--server-url https://{name}.example.org --translation translation.json"
    run_ruvera(tmp_path, f"page build --election election --output site {options}")


def test_record_and_receipt_verify_offline(release, tmp_path):
    voters = extract_election(release, "closed", tmp_path)
    fingerprint = (tmp_path / "fingerprint.txt").read_text()
    run_ruvera(tmp_path, f"verify record --receipt receipt.json --fingerprint {fingerprint}")
    summary = query_json(tmp_path, f"receipt receipt.json --code {voters[0]['code']}")
    assert summary["commitment"] == voters[0]["commitment"]


def test_record_answers_the_helpdesk_and_gives_a_certificate(release, tmp_path):
    voters = extract_election(release, "closed", tmp_path)
    summary = query_json(tmp_path, f"receipt --record record --code {voters[0]['code']}")
    assert summary["commitment"] == voters[0]["commitment"]
    options = "--election election --codes codes.csv --record record"
    assert "voted: yes" in run_ruvera(tmp_path, f"helpdesk lookup A0 {options}")
    run_ruvera(tmp_path, "certificate record --output new-certificate")
    assert "En blanco" in (tmp_path / "new-certificate/certificate.html").read_text()


def test_restarted_servers_serve_the_same_receipt_result_and_record(release, tmp_path):
    voters = extract_election(release, "closed", tmp_path)
    counts = Counter(voter["choice"] for voter in voters)
    expected_receipt = query_json(tmp_path, "receipt receipt.json")
    with start_servers(tmp_path) as manifest:
        for server in manifest.servers:
            result = query_json(tmp_path, f"result --server {server.name}")
            assert result["counts"] == [counts[0], counts[1], counts[2]]
            arguments = f"receipt --server {server.name} --code {voters[0]['code']}"
            assert query_json(tmp_path, arguments) == expected_receipt
        run_ruvera(tmp_path, "export --election election --output new-record")
    run_ruvera(tmp_path, "verify new-record --receipt receipt.json")


def test_device_states_keep_their_stage_and_commitment(release, tmp_path):
    voters = extract_election(release, "open", tmp_path)
    manifest = load_manifest(tmp_path / "election")
    assert len({voter["stage"] for voter in voters}) == 5
    for voter in voters:
        with open_file_store(tmp_path / "devices", manifest, voter["voter_index"]) as store:
            credential = parse_code(voter["code"])
            device = Device(manifest, multiply_base(1), credential, store.load(), Random(0))
        assert device.stage.value == voter["stage"]
        assert device.commitment_digests[-1].hex() == voter["commitment"]


async def test_devices_at_every_stage_resume_and_the_upgraded_election_closes(
    release, tmp_path, monkeypatch
):
    voters = extract_election(release, "open", tmp_path)

    async def resume_cast(voter):
        with open_file_store(tmp_path / "devices", manifest, voter["voter_index"]) as store:
            client = VoterClient(manifest, election_key, parse_code(voter["code"]), store)
            result = await client.cast(None)
        assert result.outcome is Outcome.RECEIPT, (voter["stage"], result.reason)
        if voter["stage"] == "saved":
            receipt = await api.get_receipt(voter["voter_index"])
            assert verify_receipt(manifest, receipt).commitment_digest.hex() == voter["commitment"]

    with start_servers(tmp_path) as manifest:
        async with ApiClient(manifest) as api:
            election_key = await api.get_election_key()
            await asyncio.gather(*map(resume_cast, voters))
        wait_until(lambda: query_json(tmp_path, "status")["ballot_count"] == len(voters))

    # The stop counts as an outage, so the grace lasts up to an hour longer.
    offset_s = manifest.closes_at_s + manifest.grace_s + 3600 - time.time()
    with monkeypatch.context() as patch:
        patch.setenv("TEST_CLOCK_OFFSET_S", str(offset_s))
        patch.setenv("PYTHONPATH", str(Path(__file__).with_name("clock_offset")), os.pathsep)
        with start_servers(tmp_path):
            wait_until(
                lambda: all(has_result(tmp_path, server) for server in manifest.servers),
                timeout_s=30 + EXTENSION_WINDOW_S,
            )
            run_ruvera(tmp_path, "export --election election --output record")
    run_ruvera(tmp_path, "verify record")
    counts = Counter(voter["choice"] for voter in voters)
    result = json.loads((tmp_path / "record" / "result.json").read_text())
    assert result["counts"] == [counts[0], counts[1], counts[2]]


def test_old_manifest_starts_no_new_election(release, tmp_path):
    extract_election(release, "open", tmp_path)
    version = load_manifest(tmp_path / "election").version
    arguments = "init --election election --keys test-keys/north --data new-data"
    output = run_ruvera(tmp_path, arguments, expected_exit_code=1)
    is_old = version < MANIFEST_VERSION
    assert (f"the manifest has version {version}" if is_old else "already initialized") in output


def test_keys_are_erased_with_the_proof_of_an_old_record(release, tmp_path):
    extract_election(release, "closed", tmp_path)
    run_ruvera(tmp_path, "keys prove-result --record record --output proof.json")
    run_ruvera(tmp_path, "keys erase --keys test-keys/north --proof proof.json")
    assert not (tmp_path / "test-keys" / "north" / "secret-keys.json").exists()
