"""`ruvera receipt --record`, which shares its ledger with the helpdesk's commands."""

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.election.credentials import format_code
from ruvera.election.receipt import RECEIPT_VERSION, Receipt, encode_receipt
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.records import commit_subtotal, create_evidence


def run_receipt_command(record_path, arguments, election_path=None):
    command = (
        f"receipt --election {election_path or record_path} --record {record_path} {arguments}"
    )
    return CliRunner().invoke(main, command.split(), catch_exceptions=False)


def test_receipt_from_the_record_is_valid_offline(record_writer, record_path, tmp_path):
    code = format_code(record_writer.ledger.election.credentials[12])
    result = run_receipt_command(record_path, f"--code {code} --output {tmp_path}/receipt.json")
    assert result.exit_code == 0 and "(12 ballots)" in result.stdout
    assert run_receipt_command(record_path, f"{tmp_path}/receipt.json").stdout == result.stdout


@pytest.mark.parametrize("voter_index", [34, 40, 2**24 - 1])
def test_voter_without_a_ballot_has_no_receipt(record_path, voter_index):
    assert "no receipt" in run_receipt_command(record_path, f"--voter {voter_index}").stderr


def test_code_of_another_election_gets_no_receipt(record_path):
    code = format_code(create_test_election(5, 40, seed=1).credentials[12])
    assert "not on the roll" in run_receipt_command(record_path, f"--code {code}").stderr


def test_record_of_another_election_is_refused(record_path, tmp_path):
    create_test_election(5, 40, seed=1).write(tmp_path / "other")
    result = run_receipt_command(record_path, "--voter 12", tmp_path / "other")
    assert result.exit_code == 1 and "has the fingerprint" in result.stderr


def test_record_without_a_subtotal_cannot_deny_a_ballot(record_path):
    path = record_path / "ledger.jsonl"
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join(line for line in lines if '"subtotal_committed"' not in line))
    assert "is missing" in run_receipt_command(record_path, "--voter 12").stderr


def test_valid_receipt_that_the_record_lacks_is_reported(record_writer, record_path, tmp_path):
    election = record_writer.ledger.election
    fork = LedgerBuilder(election)
    fork.open_election()
    votes = [(credential, 0) for credential in election.credentials[:10]]
    key = fork.state.election_key
    commit_subtotal(
        fork, create_evidence(election.manifest, election.roll, key, votes, fork.rng)[0]
    )
    entry = fork.prove_entry(fork.state.get_receipt_index(0))
    path = tmp_path / "receipt.json"
    path.write_bytes(encode_receipt(Receipt(RECEIPT_VERSION, election.manifest.digest, 0, entry)))
    assert "the record lacks its ledger entry" in run_receipt_command(record_path, path).stderr
