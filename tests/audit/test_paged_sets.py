"""The record of a paged set, and its forgeries by attesters who verify nothing."""

from functools import cache

import pytest
from msgspec.structs import replace

from ruvera.audit.verify import verify_record
from ruvera.crypto.elgamal import Ciphertext, decode_ciphertexts, encode_ciphertexts
from ruvera.crypto.group import BASE, decode_points, encode_points
from ruvera.errors import VerificationError
from ruvera.protocol.join import get_ballot_key
from ruvera.serialization import encode
from tests.support.deposit_ballots import create_test_deposit, record_test_deposits
from tests.support.deposit_ledgers import open_deposit_ledger
from tests.support.paged_sets import create_part_evidence
from tests.support.records import RecordWriter

VOTER_COUNT = 40


@pytest.fixture(autouse=True)
def small_subtotals(monkeypatch):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)


@cache
def create_deposits():
    """Every fourth voter chooses option 1. The exclusive deposits are the newest."""
    ledger = open_deposit_ledger(VOTER_COUNT)
    fields = (ledger.election, ledger.state.election_key)
    return [create_test_deposit(*fields, x, int(x % 4 == 0), x >= 30) for x in range(VOTER_COUNT)]


def count_paged_set(change_page=lambda _ledger, _index, *values: values):
    """Return the ledger, and the subtotal and the evidence of two pages and the head."""
    ledger, deposits = open_deposit_ledger(VOTER_COUNT), create_deposits()
    record_test_deposits(ledger, *deposits)
    ledger.check_deposits()
    ledger.end_grace()
    assert ledger.append_entry(ledger.create_set_opening(ledger.trustees)).is_accepted
    paged_set, fields = (
        ledger.state.deposits.paged_set,
        (ledger.election, ledger.state.election_key),
    )
    parts = []
    for index in range(paged_set.page_count):
        values = create_part_evidence(*fields, paged_set.build_page(index), deposits)
        subtotal, evidence = change_page(ledger, index, *values)
        parts.append((subtotal, evidence))
        entry = ledger.attest_page(index, subtotal, evidence.completion)
        assert ledger.append_entry(entry).is_accepted
    subtotal, evidence = create_part_evidence(*fields, paged_set.head, deposits)
    entry = ledger.attest_subtotal(subtotal, completion=evidence.completion)
    assert ledger.append_entry(entry).is_accepted
    ledger.commit_due_pages()
    return ledger, [*parts, (subtotal, evidence)]


def write_record(path, ledger, parts):
    assert ledger.close_election().is_accepted
    ledger.decrypt_total()
    evidence_by_id = {subtotal.cluster_id: encode(evidence) for subtotal, evidence in parts}
    RecordWriter(ledger, evidence_by_id).write_directory(path)


def test_record_of_a_paged_set_verifies(tmp_path):
    write_record(tmp_path, *count_paged_set())
    report = verify_record(tmp_path)
    assert (report.result.counts, report.subtotal_count) == ((30, 10), 3)
    assert report.certificate.set_ballot_count == VOTER_COUNT


def count_parts_in_clusters(first_index):
    """Return the values of `count_paged_set`, for a ledger that has peer clusters and no set."""
    _, parts = count_paged_set()
    ledger, parts = open_deposit_ledger(VOTER_COUNT), parts[first_index:] + parts[:first_index]
    for subtotal, evidence in parts:
        ledger.open_cluster(subtotal.voter_indexes, subtotal.cluster_id)
        entry = ledger.attest_subtotal(subtotal, completion=evidence.completion)
        assert ledger.append_entry(entry).is_accepted
    return ledger, parts


@pytest.mark.parametrize("first_index", [0, 2], ids=["page", "head"])
def test_part_that_a_peer_cluster_counts_is_invalid(tmp_path, first_index):
    """Nothing would require its other parts. Members choose their pads, and so the total."""
    ledger, parts = count_parts_in_clusters(first_index)
    write_record(tmp_path, ledger, parts)
    cluster_id = parts[0][0].cluster_id.hex()
    with pytest.raises(VerificationError, match=f"{cluster_id}.*the ledger counts it in no set"):
        verify_record(tmp_path)


def test_page_with_other_ciphertexts_is_invalid(tmp_path):
    def move_one_vote(ledger, index, subtotal, evidence):
        generator = get_ballot_key(ledger.manifest, ledger.state.election_key).value_generator
        first, *others = decode_ciphertexts(subtotal.ciphertexts, ledger.manifest.slot_count)
        ciphertexts = [Ciphertext(first[0], first[1] + generator.point), *others]
        forgery = replace(subtotal, ciphertexts=encode_ciphertexts(ciphertexts))
        return forgery if index else subtotal, evidence

    ledger, parts = count_paged_set(move_one_vote)
    write_record(tmp_path, ledger, parts)
    assert ledger.state.counts not in (None, (30, 10))
    with pytest.raises(VerificationError, match="differ in ciphertexts"):
        verify_record(tmp_path)


def shift_commitment(ledger, index, subtotal, evidence):
    first, *others = decode_points(evidence.completion, ledger.manifest.release_threshold)
    points = [first + BASE if index else first - BASE, *others]
    return subtotal, replace(evidence, completion=encode_points(points))


def test_page_with_other_commitments_is_invalid(tmp_path):
    """With a false sum, the head could open to any remainders. These two errors cancel out."""
    write_record(tmp_path, *count_paged_set(shift_commitment))
    with pytest.raises(VerificationError, match="not the sum of the page's commitments"):
        verify_record(tmp_path)
