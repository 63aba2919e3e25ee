import zipfile
from functools import partial

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from ruvera.audit.record_reader import MAX_DOCUMENT_BYTES
from ruvera.audit.verify import verify_record
from ruvera.cli.main import main
from ruvera.election.entries import Verdict, encode_verdict
from ruvera.election.identity import SECRET_KEYS_FILE, save_identity
from ruvera.election.receipt import RECEIPT_VERSION, Receipt, encode_receipt
from ruvera.election.record_lines import build_ledger_line, restore_ledger_entry
from ruvera.errors import VerificationError
from tests.audit.support import run_command
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, build_complete_ledger, create_subtotal
from tests.support.records import RecordWriter, commit_subtotal, create_evidence


def test_valid_record_reports_counts_and_progress(record_path):
    progress = []
    report = verify_record(record_path, lambda *counts: progress.append(counts))
    assert (report.result.counts, report.subtotal_count) == ((12, 11, 11), 3)
    assert progress[-1] == (34, 34)


def test_archive_has_the_same_content_as_the_directory(record_writer, record_path, tmp_path):
    archive_path = tmp_path / "record.zip"
    record_writer.write_archive(archive_path)
    assert verify_record(archive_path) == verify_record(record_path)
    with zipfile.ZipFile(archive_path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    assert members == {path.name: path.read_bytes() for path in record_path.iterdir()}


def test_ambiguous_or_truncated_archive_is_refused(record_writer, tmp_path):
    archive_path = tmp_path / "record.zip"
    record_writer.write_archive(archive_path)
    with zipfile.ZipFile(archive_path, "a") as archive:
        archive.writestr("./result.json", "{}")
    with pytest.raises(VerificationError, match="unexpected"):
        verify_record(archive_path)
    archive_path.write_bytes(archive_path.read_bytes()[:-1000])
    with pytest.raises(VerificationError, match="not an intact ZIP archive"):
        verify_record(archive_path)


def test_archive_with_removed_bytes_is_refused(record_writer, tmp_path):
    archive_path = tmp_path / "record.zip"
    record_writer.write_archive(archive_path)
    archive_path.write_bytes(archive_path.read_bytes()[10:])
    with pytest.raises(VerificationError, match="not an intact ZIP archive"):
        verify_record(archive_path)


def test_oversized_line_is_refused(record_path):
    (record_path / "ledger.jsonl").write_bytes(b" " * (MAX_DOCUMENT_BYTES + 1))
    with pytest.raises(VerificationError, match="line 1 exceeds"):
        verify_record(record_path)


def test_every_entry_type_and_malformed_payload_round_trips():
    log = build_complete_ledger(create_test_election(5, 40, 3)).log
    non_canonical_payload = log[0][0][:-1] + b"\xcc\x00"
    log += [(non_canonical_payload, log[0][1]), (b"\xff", encode_verdict(Verdict("malformed")))]
    for index, pair in enumerate(log):
        assert restore_ledger_entry(build_ledger_line(index, *pair)) == pair


def test_election_without_ballots_is_valid(tmp_path):
    ledger = LedgerBuilder(create_test_election(3, 10))
    ledger.open_election()
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    assert verify_record(tmp_path).result.counts == (0, 0)


@pytest.mark.parametrize("offset_s", [-3600, 0])
def test_ballots_that_are_dated_before_the_opening_are_reported(tmp_path, monkeypatch, offset_s):
    ledger = LedgerBuilder(create_test_election(3, 10))
    ledger.open_election()
    election, key = ledger.election, ledger.state.election_key
    votes = [(credential, 0) for credential in election.credentials]
    subtotal, data = create_evidence(election.manifest, election.roll, key, votes, ledger.rng)
    wall_time_s = int(ledger.state.manifest.opens_at_s) + offset_s
    monkeypatch.setattr(
        ledger, "attest_subtotal", partial(ledger.attest_subtotal, wall_time_s=wall_time_s)
    )
    commit_subtotal(ledger, subtotal, data)
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {subtotal.cluster_id: data}).write_directory(tmp_path)
    output = CliRunner().invoke(main, ["verify", str(tmp_path)]).output
    assert "10 ballots in 1 subtotal" in output
    assert ("10 ballots are in subtotals dated before the opening" in output) == (offset_s < 0)


def test_record_without_a_result_is_never_valid(tmp_path):
    ledger = LedgerBuilder(create_test_election(3, 10))
    ledger.open_election()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    with pytest.raises(VerificationError, match="no result: it ends in the phase 'open'"):
        verify_record(tmp_path)


@pytest.mark.parametrize(("min_ballots_per_process", "is_decrypted"), [(500, False), (5, True)])
def test_subtotal_forged_by_all_servers_is_detected(
    tmp_path, monkeypatch, min_ballots_per_process, is_decrypted
):
    monkeypatch.setattr(
        "ruvera.ledger.evidence_check.MIN_BALLOTS_PER_PROCESS", min_ballots_per_process
    )
    election = create_test_election(3, 10)
    ledger = LedgerBuilder(election)
    ledger.open_election()
    key, votes = ledger.state.election_key, [(item, 0) for item in election.credentials]
    subtotal, evidence = create_evidence(election.manifest, election.roll, key, votes, ledger.rng)
    forgery = create_subtotal(
        ledger.manifest, key, subtotal.cluster_id, range(10), [10], ledger.rng
    )
    commit_subtotal(ledger, replace(subtotal, ciphertexts=forgery.ciphertexts))
    ledger.close_election()
    if is_decrypted:
        ledger.decrypt_total()
    RecordWriter(ledger, {subtotal.cluster_id: evidence}).write_directory(tmp_path)
    with pytest.raises(VerificationError, match=f"{subtotal.cluster_id.hex()}.*ciphertexts"):
        verify_record(tmp_path)


def test_receipt_from_a_forked_ledger_is_detected(record_writer, record_path):
    fork = LedgerBuilder(record_writer.ledger.election)
    fork.open_election()
    fork.count_ballots(range(30, 40))
    proven_entry = fork.prove_entry(len(fork.log) - 1)
    receipt = Receipt(RECEIPT_VERSION, fork.manifest.digest, 39, proven_entry)
    with pytest.raises(VerificationError, match=r"voter 39 .* two different ledgers"):
        verify_record(record_path, receipts=[receipt])


def test_command_checks_the_fingerprint_and_a_receipt(record_writer, record_path, tmp_path):
    ledger, receipt_path = record_writer.ledger, tmp_path / "receipt.json"
    digest = ledger.manifest.digest
    receipt = Receipt(RECEIPT_VERSION, digest, 10, ledger.prove_entry(16))
    receipt_path.write_bytes(encode_receipt(receipt))
    arguments = ("verify", record_path, "--receipt", receipt_path, "--fingerprint")
    result = run_command(*arguments, digest.hex())
    assert result.exit_code == 0
    assert "34 ballots in 3 subtotals" in result.stdout and "is counted" in result.stdout
    assert "as expected" in run_command(*arguments, digest.hex(" ", 4)).stdout
    result = run_command(*arguments, "0" * 64)
    assert (result.exit_code, result.stdout) == (1, "")
    assert f"expected {'0' * 64}" in result.stderr


def test_key_erasure_needs_a_complete_record(record_writer, record_path, tmp_path):
    key_directory = tmp_path / "keys"
    save_identity(record_writer.ledger.election.identities[0], key_directory)
    arguments = ("keys", "erase", "--keys", key_directory, "--record", record_path)
    evidence_path = record_path / "evidence.jsonl"
    evidence = evidence_path.read_bytes()
    evidence_path.write_bytes(b"")
    assert run_command(*arguments).exit_code == 1
    assert (key_directory / SECRET_KEYS_FILE).exists()
    evidence_path.write_bytes(evidence)
    assert run_command(*arguments).exit_code == 0
    remaining_names = {path.name for path in key_directory.iterdir()}
    assert remaining_names == {"public-keys.json", "tls-certificate.pem"}


def test_key_erasure_of_another_election_needs_a_confirmation(record_path, tmp_path):
    key_directory = tmp_path / "keys"
    save_identity(create_test_election(3, 10, seed=1).identities[0], key_directory)
    arguments = ("keys", "erase", "--keys", key_directory)
    assert run_command(*arguments).exit_code == 2
    assert "does not belong" in run_command(*arguments, "--record", record_path).stderr
    assert run_command(*arguments, "--cancelled", stdin="n\n").exit_code == 1
    assert (key_directory / SECRET_KEYS_FILE).exists()
    assert run_command(*arguments, "--cancelled", stdin="y\n").exit_code == 0
    assert not (key_directory / SECRET_KEYS_FILE).exists()


def test_receipt_counts_if_its_subtotal_was_committed_again_after_a_recovery(tmp_path):
    election = create_test_election(3, 10)
    dropped, ledger = LedgerBuilder(election), LedgerBuilder(election)
    for item in (dropped, ledger):
        item.open_election()
    key, votes = ledger.state.election_key, [(item, 0) for item in election.credentials]
    subtotal, evidence = create_evidence(election.manifest, election.roll, key, votes, ledger.rng)
    commit_subtotal(dropped, subtotal, evidence)
    proven_entry = dropped.prove_entry(len(dropped.log) - 1)
    assert ledger.append_recovery(range(3)).is_accepted and ledger.resume_voting().is_accepted
    commit_subtotal(ledger, subtotal, evidence)
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {subtotal.cluster_id: evidence}).write_directory(tmp_path)
    receipt = Receipt(RECEIPT_VERSION, ledger.manifest.digest, 3, proven_entry)
    assert verify_record(tmp_path, receipts=[receipt]).result.ballot_count == 10


def test_missing_receipt_names_the_recorded_recovery(tmp_path):
    election = create_test_election(3, 10)
    dropped, ledger = LedgerBuilder(election), LedgerBuilder(election)
    for item in (dropped, ledger):
        item.open_election()
    dropped.count_ballots(range(10))
    proven_entry = dropped.prove_entry(len(dropped.log) - 1)
    assert ledger.append_recovery(range(3)).is_accepted and ledger.resume_voting().is_accepted
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    receipt = Receipt(RECEIPT_VERSION, ledger.manifest.digest, 3, proven_entry)
    with pytest.raises(VerificationError, match="recovery may have dropped"):
        verify_record(tmp_path, receipts=[receipt])


@pytest.mark.parametrize(
    ("case", "message"),
    [
        ("counted", "no faulty item was found"),
        ("forged", "receipt of voter 20: "),
        ("dropped", "recovery may have dropped"),
        ("later", "the record ends before it"),
    ],
)
def test_receipts_are_checked_in_a_record_without_a_result(tmp_path, case, message):
    election = create_test_election(3, 30)
    source, ledger = LedgerBuilder(election), LedgerBuilder(election)
    for item in (source, ledger):
        item.open_election()
    key, votes = ledger.state.election_key, [(item, 0) for item in election.credentials[:10]]
    subtotal, evidence = create_evidence(election.manifest, election.roll, key, votes, ledger.rng)
    if case in ("counted", "forged"):
        source = ledger
    commit_subtotal(source, subtotal, evidence)
    proven_entry = source.prove_entry(len(source.log) - 1)
    if case == "dropped":
        assert ledger.append_recovery(range(3)).is_accepted and ledger.resume_voting().is_accepted
    RecordWriter(ledger, {subtotal.cluster_id: evidence}).write_directory(tmp_path)
    voter_index = 20 if case == "forged" else 3
    receipt = Receipt(RECEIPT_VERSION, ledger.manifest.digest, voter_index, proven_entry)
    with pytest.raises(VerificationError, match=message):
        verify_record(tmp_path, receipts=[receipt])


def test_decrypted_record_without_its_result_names_the_remedy(tmp_path):
    ledger = LedgerBuilder(create_test_election(3, 10))
    ledger.open_election()
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    (tmp_path / "result.json").unlink()
    result = CliRunner().invoke(main, ["verify", str(tmp_path)])
    assert result.exit_code == 1 and "no faulty item was found" in result.stderr
    assert "omit --without-result" in result.stderr


@pytest.mark.parametrize("has_ledger_result", [False, True])
def test_record_without_a_result_names_its_lost_evidence(tmp_path, has_ledger_result):
    election = create_test_election(3, 10)
    ledger = LedgerBuilder(election)
    ledger.open_election()
    key, votes = ledger.state.election_key, [(item, 0) for item in election.credentials]
    subtotal, evidence = create_evidence(election.manifest, election.roll, key, votes, ledger.rng)
    commit_subtotal(ledger, subtotal, evidence)
    if has_ledger_result:
        ledger.close_election()
        ledger.decrypt_total()
    RecordWriter(ledger, {subtotal.cluster_id: b""}).write_directory(tmp_path)
    (tmp_path / "result.json").unlink(missing_ok=True)
    result = run_command("verify", tmp_path)
    assert result.exit_code == 1
    assert "the evidence of 1 subtotal with 10 ballots is lost" in result.stderr
    assert "no faulty item was found" not in result.stderr
