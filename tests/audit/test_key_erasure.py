"""`ruvera keys erase` with result proofs, and with keys that several elections use."""

import json
import signal

import pytest

from ruvera.admin.key_erasure import erase_file, find_secret_key_files
from ruvera.election.closing_record import FileKeyDirectoryStore
from ruvera.election.identity import SECRET_KEYS_FILE, save_identity
from tests.audit.support import edit_lines, run_command
from tests.support.elections import create_test_election

# It has the same seed, and therefore the same server keys, as the election of `record_path`.
NEXT_ELECTION = create_test_election(5, 10)


@pytest.fixture
def key_directory(record_writer, tmp_path):
    election = record_writer.ledger.election
    save_identity(election.identities[0], tmp_path / "keys")
    FileKeyDirectoryStore(tmp_path / "keys", election.manifest.digest).register_election()
    return tmp_path / "keys"


@pytest.fixture
def proof_path(record_path, tmp_path):
    path = tmp_path / "proof.json"
    result = run_command("keys", "prove-result", "--record", record_path, "--output", path)
    assert result.exit_code == 0, result.output
    return path


def erase_keys(key_directory, *arguments, stdin=None):
    result = run_command("keys", "erase", "--keys", key_directory, *arguments, stdin=stdin)
    assert (key_directory / SECRET_KEYS_FILE).exists() == (result.exit_code != 0)
    return result


def test_proof_replaces_the_record(key_directory, proof_path):
    assert erase_keys(key_directory, "--proof", proof_path).exit_code == 0


def test_proof_needs_distinct_committed_shares_of_a_majority(key_directory, proof_path):
    proof = json.loads(proof_path.read_text())
    first, second, third = proof["shares"]
    for last_shares in ([], [first], [third | {"proof": first["proof"]}]):
        proof_path.write_text(json.dumps(proof | {"shares": [first, second, *last_shares]}))
        assert erase_keys(key_directory, "--proof", proof_path).exit_code == 1


def test_incomplete_record_yields_no_proof(record_path, tmp_path):
    (record_path / "evidence.jsonl").write_bytes(b"")
    path = tmp_path / "proof.json"
    result = run_command("keys", "prove-result", "--record", record_path, "--output", path)
    assert (result.exit_code, path.exists()) == (1, False)


@pytest.mark.parametrize("is_initialized", [True, False], ids=["init", "empty_disk"])
def test_keys_of_another_running_election_are_not_erased(
    key_directory, record_path, proof_path, tmp_path, is_initialized
):
    digest = NEXT_ELECTION.manifest.digest
    if is_initialized:
        NEXT_ELECTION.write(tmp_path / "next")
        options = ("--election", tmp_path / "next", "--data", tmp_path / "data")
        assert run_command("init", "--keys", key_directory, *options).exit_code == 0
    else:
        FileKeyDirectoryStore(key_directory, digest).register_election()
    for arguments in [("--record", record_path), ("--proof", proof_path)]:
        assert digest.hex()[:16] in erase_keys(key_directory, *arguments).stderr
    assert erase_keys(key_directory, "--cancelled", stdin="y\nn\n").exit_code == 1
    result = erase_keys(key_directory, "--proof", proof_path, "--cancelled", stdin="y\n")
    assert result.exit_code == 0
    assert digest.hex()[:16] in result.output


def test_record_without_some_evidence_needs_an_explicit_decision(key_directory, record_path):
    with edit_lines(record_path / "evidence.jsonl") as lines:
        lines[1]["evidence"] = ""
    prove = ("keys", "prove-result", "--record", record_path, "--output", record_path / "proof")
    assert "lacks the evidence of 1 subtotal" in run_command(*prove).stderr
    assert erase_keys(key_directory, "--record", record_path).exit_code == 1
    option = "--allow-lost-evidence"
    assert run_command(*prove, option).exit_code == 0
    assert erase_keys(key_directory, "--record", record_path, option).exit_code == 0


def test_record_with_damaged_evidence_erases_no_keys(key_directory, record_path):
    with edit_lines(record_path / "evidence.jsonl") as lines:
        lines[1]["evidence"] = lines[0]["evidence"]
    assert "ledger entry 16" in erase_keys(key_directory, "--record", record_path).stderr


@pytest.mark.parametrize("completed_count", [0, 1])
def test_repetition_of_an_interrupted_erasure_leaves_no_key(
    key_directory, proof_path, completed_count
):
    paths = find_secret_key_files(key_directory)
    for path in paths[:completed_count]:
        erase_file(path)
    paths[completed_count].write_bytes(bytes(100))
    assert erase_keys(key_directory, "--proof", proof_path).exit_code == 0
    assert not [path for path in paths if path.exists()]


def test_terminated_proof_leaves_no_file(record_path, tmp_path, monkeypatch):
    path = tmp_path / "proof.json"

    def terminate_process(*_arguments, **_options):
        assert signal.getsignal(signal.SIGTERM) != signal.SIG_DFL
        signal.raise_signal(signal.SIGTERM)

    monkeypatch.setattr("ruvera.audit.result_proof.verify_record_is_complete", terminate_process)
    result = run_command("keys", "prove-result", "--record", record_path, "--output", path)
    assert "Aborted" in result.stderr and not path.exists()
