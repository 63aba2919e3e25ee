"""`ruvera verify` never calls valid what it could not check, or what has two readings."""

import json
from pathlib import Path

import pytest

from ruvera.audit.cancellation import CancelledElectionError
from ruvera.audit.record_link import write_record_link
from ruvera.audit.verify import verify_record
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.files import encode_json_document
from ruvera.election.record import RECORD_FILES, SAVED_CHECKPOINT_FILE
from ruvera.errors import VerificationError
from tests.compatibility.fixtures import run_command
from tests.support.decisions import REASON, create_approvals, create_request
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger, sign_checkpoint
from tests.support.records import RecordWriter, commit_subtotal, create_evidence


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def cancelled_election():
    """An election with one subtotal, whose record is in the directory `record`."""
    ledger = open_ledger(election := create_test_election(3, 20))
    votes = [(item, 0) for item in election.credentials[:10]]
    subtotal, evidence = create_evidence(
        election.manifest, election.roll, ledger.state.election_key, votes, ledger.rng
    )
    commit_subtotal(ledger, subtotal, evidence)
    ledger.append_entry(create_request(ledger.state))
    for entry in create_approvals(election, ledger.state, range(2)):
        ledger.append_entry(entry)
    assert ledger.append_joint_entry(ElectionCancelled(REASON)).is_accepted
    RecordWriter(ledger, {subtotal.cluster_id: evidence}).write_directory(Path("record"))
    assert "The record is valid" in run_command("verify record").output
    return election


def write_saved_checkpoint(election, signers=None):
    checkpoint = sign_checkpoint(election, 1, 5, bytes(32), signers)
    Path("record", SAVED_CHECKPOINT_FILE).write_bytes(encode_json_document(checkpoint))


def test_cancelled_record_without_evidence_is_not_fully_verified(cancelled_election):
    """K722."""
    path = Path("record/evidence.jsonl")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"evidence": ""}) + "\n")
    output = run_command("verify record", 3).output
    assert "lacks the proofs of 10 ballots" in output and "The record is valid" not in output
    with pytest.raises(VerificationError, match="is lost"):
        verify_record(Path("record"))
    with pytest.raises(CancelledElectionError):
        verify_record(Path("record"), allows_lost_evidence=True)
    run_command("certificate record --output out")
    assert "lacks the proofs of 10 ballots" in Path("out/certificate.html").read_text()
    (subtotal,) = json.loads(Path("out/certificate.json").read_text())["unverified_subtotals"]
    assert subtotal["ballot_count"] == 10


def test_cancelled_record_that_lacks_its_saved_checkpoint_has_a_defect(cancelled_election):
    write_saved_checkpoint(cancelled_election)
    assert "rolled back" in run_command("verify record", 3).output


def test_recovery_does_not_account_for_a_checkpoint_that_the_export_added():
    """K810. Its digest is retired, but its branch may have begun after the recovery."""
    ledger = open_ledger(election := create_test_election(3, 20))
    assert ledger.append_recovery(range(3)).is_accepted
    ledger.append_entry(create_request(ledger.state))
    for entry in create_approvals(election, ledger.state, range(2)):
        ledger.append_entry(entry)
    assert ledger.append_joint_entry(ElectionCancelled(REASON)).is_accepted
    RecordWriter(ledger, {}).write_directory(Path("record"))
    run_command("verify record")
    write_saved_checkpoint(election)
    assert "rolled back" in run_command("verify record", 3).output


def test_saved_checkpoint_is_published_and_needs_a_quorum(record_writer, record_path, tmp_path):
    write_saved_checkpoint(record_writer.ledger.election)
    write_record_link(record_path, None, tmp_path)
    assert "rolled back" in run_command("verify record.zip", 3).output
    write_saved_checkpoint(record_writer.ledger.election, signers=[0])
    assert f"{SAVED_CHECKPOINT_FILE} is invalid" in run_command("verify record", 1).output


@pytest.mark.parametrize("file_name", [name for name in RECORD_FILES if ".json" in name])
def test_duplicate_key_is_a_fault(record_path, file_name):
    """K722. The last value is the true one, and another program may show the first."""
    text = (path := record_path / file_name).read_text()
    key = text.split('"')[1]
    escaped_key = f"\\u{ord(key[0]):04x}{key[1:]}"
    value = json.dumps(json.JSONDecoder().raw_decode(text)[0][key])
    path.write_text(text.replace("{", f'{{"{escaped_key}": {value}, ', 1))
    with pytest.raises(VerificationError, match=f"{file_name}.* has the duplicate key '{key}'"):
        verify_record(record_path)
