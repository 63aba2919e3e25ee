"""The record and the certificate of an election with trustees."""

import json
from random import Random

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from ruvera.audit.verify import verify_record
from ruvera.cli.main import main
from ruvera.crypto.group import multiply_base
from ruvera.crypto.signing import SigningKey
from ruvera.election.deposit_entries import DepositSummary
from ruvera.election.electorate import Electorate
from ruvera.election.limits import MAX_EVIDENCE_BYTES, compute_max_deposits_per_kind
from ruvera.election.record import EVIDENCE_FILE, generate_record
from ruvera.errors import VerificationError
from ruvera.page.certificate_files import write_certificate
from ruvera.protocol.deposit import compute_deposit_digest
from ruvera.protocol.evidence import decode_evidence
from ruvera.serialization import encode
from tests.support.amendments import append_amendment
from tests.support.codes_files import write_codes_file
from tests.support.deposit_ballots import create_set_evidence, create_test_deposit
from tests.support.deposit_ledgers import (
    DepositLedgerBuilder,
    create_restoration,
    open_deposit_ledger,
)
from tests.support.elections import create_test_election
from tests.support.records import RecordWriter

REISSUED_KEY = SigningKey(Random(0).randbytes(32))


def write_set_record(
    path, *, uses_old_code=False, is_restored=False, change_subtotal=lambda _ledger, item: item
):
    """Count voters 0 to 10 in a set, and leave the deposits of voters 20 and 21 uncounted.

    Voter 0 has a reissued code, and voter 10 a fallback deposit. The attesters verify nothing.
    """
    ledger = open_deposit_ledger(40)
    election, key = ledger.election, ledger.state.election_key
    append_amendment(ledger, "reissue", voter_index=0, public_key=REISSUED_KEY.public_key)
    voter_keys = {} if uses_old_code else {0: REISSUED_KEY}
    deposits = [
        create_test_deposit(
            election, key, voter, voter % 2, voter < 10, voter_key=voter_keys.get(voter)
        )
        for voter in range(11)
    ]
    summaries = [
        DepositSummary(
            voter,
            ledger.state.amendments.get_granted_key(voter),
            deposit.public.is_exclusive,
            compute_deposit_digest(ledger.manifest.digest, deposit.public),
        )
        for voter, deposit in enumerate(deposits)
    ]
    kept_log = list(ledger.log)
    ledger.append_entry(ledger.attest_deposits(summaries))
    ledger.check_deposits()
    if is_restored:
        open_set = ledger.open_whole_set()
        restoration, ledger = create_restoration(ledger), DepositLedgerBuilder(election, kept_log)
        ledger.append_recovery(range(ledger.manifest.quorum))
        ledger.resume_voting()
        assert ledger.append_entry(restoration).is_accepted
        assert len(ledger.record_deposits([3, 20, 21]).conflicts) == 1
    else:
        ledger.end_grace()
        open_set = ledger.open_set()
    electorate = None if uses_old_code else Electorate(election.roll, ledger.state.amendments)
    subtotal, evidence = create_set_evidence(election, key, deposits, electorate=electorate)
    completion = decode_evidence(evidence).completion
    entry = ledger.attest_subtotal(change_subtotal(ledger, subtotal), completion=completion)
    assert ledger.append_entry(entry).is_accepted
    assert ledger.close_election().is_accepted
    ledger.decrypt_total()
    RecordWriter(ledger, {open_set.set_id: evidence}).write_directory(path)
    return election


def test_certificate_names_the_trustees_and_every_uncounted_deposit(tmp_path):
    write_set_record(tmp_path, is_restored=True)
    certificate = verify_record(tmp_path).certificate
    assert (certificate.result.counts, certificate.set_ballot_count) == ((6, 5), 11)
    write_certificate(certificate, tmp_path)
    document = json.loads((tmp_path / "certificate.json").read_text())
    assert document["uncounted_deposits"] == [
        {"voter_index": voter, "reason": "waiting"} for voter in (20, 21)
    ]
    page = (tmp_path / "certificate.html").read_text().replace("\u2068", "").replace("\u2069", "")
    result = CliRunner().invoke(main, ["verify", str(tmp_path)])
    assert result.exit_code == 0 and "The record is valid" in result.output
    for text in page, result.output:
        assert "not counted: 2 (voter indexes 20, 21)" in text
        assert "Any 3 of: trustee-0, trustee-1, trustee-2, trustee-3" in text


def test_helpdesk_and_receipt_name_an_uncounted_deposit_of_the_record(tmp_path):
    record_path, codes_path = tmp_path / "record", tmp_path / "codes.csv"
    record_path.mkdir()
    write_codes_file(write_set_record(record_path, is_restored=True), codes_path)
    options = ["--election", str(record_path), "--record", str(record_path)]
    for voter, is_depositor in (20, True), (22, False):
        for arguments, denial in (
            (["helpdesk", "lookup", f"M{voter}", "--codes", str(codes_path)], "voted: no"),
            (["receipt", "--voter", str(voter)], "no receipt: "),
        ):
            output = CliRunner().invoke(main, [*arguments, *options]).output
            assert denial in output and "Vote again" not in output
            assert ("was deposited, but is not counted" in output) == is_depositor


@pytest.mark.parametrize("is_restored", [False, True])
def test_record_with_a_restored_set_verifies(tmp_path, is_restored):
    write_set_record(tmp_path, is_restored=is_restored)
    assert verify_record(tmp_path).certificate.result.counts == (6, 5)


def test_set_with_a_withdrawn_code_is_rejected(tmp_path):
    write_set_record(tmp_path, uses_old_code=True)
    with pytest.raises(VerificationError, match=r"evidence of ledger entry .* voter 0"):
        verify_record(tmp_path)


def test_attested_subtotal_that_differs_from_the_deposits_is_rejected(tmp_path):
    def change_subtotal(ledger, subtotal):
        forgery = ledger.create_subtotal_entry(subtotal.cluster_id, subtotal.voter_indexes, [11])
        return replace(subtotal, ciphertexts=forgery.subtotal.ciphertexts)

    write_set_record(tmp_path, change_subtotal=change_subtotal)
    with pytest.raises(VerificationError, match="differ in ciphertexts"):
        verify_record(tmp_path)


@pytest.mark.parametrize(("option_count", "trustee_count"), [(2, 15), (30, 4), (129, 15)])
def test_evidence_of_a_full_set_fits_its_limit(option_count, trustee_count):
    election = create_test_election(
        3, 10, option_count, trustee_count=trustee_count, trustee_threshold=trustee_count
    )
    public = create_test_deposit(election, multiply_base(2), 0).public
    # Each of the header's three integers has at most four more bytes.
    deposit_bytes = len(encode(public)) + 12
    completion_bytes = 70 * trustee_count + 32 * (election.manifest.layout.witness_size + 1) + 200
    set_size = 2 * compute_max_deposits_per_kind(election.manifest)
    assert set_size >= 40 and set_size * deposit_bytes + completion_bytes <= MAX_EVIDENCE_BYTES


async def test_export_buffers_a_large_set_as_several_clusters():
    ledger, fetched_ids = open_deposit_ledger(1100), []
    for start in range(0, 600, 50):
        ledger.record_deposits(range(start, start + 50))
    ledger.check_deposits()
    open_sets = [ledger.open_set()]
    ledger.end_grace()
    open_sets.append(ledger.open_set())
    assert all(ledger.commit_set(item).is_accepted for item in open_sets)

    class Source(RecordWriter):
        async def fetch_evidence(self, entry):
            fetched_ids.append(entry.subtotal.cluster_id)
            return b""

    arguments = ledger.manifest, ledger.election.roll, ledger.create_checkpoint(), None
    fetch_counts = [
        len(fetched_ids)
        async for chunk in generate_record(*arguments, Source(ledger, {}), max_buffered_count=10)
        if chunk.file_name == EVIDENCE_FILE and chunk.data
    ]
    assert fetch_counts == [1, 2]


def test_changed_conflict_in_a_verdict_is_named(tmp_path):
    write_set_record(tmp_path, is_restored=True)
    path = tmp_path / "ledger.jsonl"
    path.write_text(path.read_text().replace('"has_deposit"', '"barred"'))
    with pytest.raises(VerificationError, match=r"voter 3: barred.* rules .*voter 3: has_deposit"):
        verify_record(tmp_path)
