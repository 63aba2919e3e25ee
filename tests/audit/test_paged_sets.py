"""The record of a paged set, and its forgeries by attesters who verify nothing."""

import pytest
from msgspec.structs import replace

from ruvera.audit.verify import verify_record
from ruvera.crypto.elgamal import Ciphertext, decode_ciphertexts, encode_ciphertexts
from ruvera.errors import VerificationError
from ruvera.protocol.join import get_ballot_key
from ruvera.serialization import encode
from tests.support.paged_sets import (
    VOTER_COUNT,
    count_paged_set,
    count_parts_in_clusters,
    shift_commitment,
)
from tests.support.records import RecordWriter


@pytest.fixture(autouse=True)
def small_subtotals(monkeypatch):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)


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


def test_page_with_other_commitments_is_invalid(tmp_path):
    """With a false sum, the head could open to any remainders. These two errors cancel out."""
    write_record(tmp_path, *count_paged_set(shift_commitment))
    with pytest.raises(VerificationError, match="not the sum of the page's commitments"):
        verify_record(tmp_path)
