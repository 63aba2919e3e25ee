import pytest
from msgspec.structs import replace

from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    compute_checkpoint_digest,
    is_valid_checkpoint,
    pack_signatures,
    verify_checkpoint,
)
from ruvera.election.entries import ClusterAborted, Verdict, encode_verdict
from ruvera.election.receipt import (
    RECEIPT_VERSION,
    Receipt,
    ReceiptDetails,
    decode_receipt,
    encode_receipt,
    verify_election_key,
    verify_receipt,
)
from ruvera.errors import InputError, VerificationError
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, sign_as_servers

ELECTION = create_test_election(5, 30)
MANIFEST = ELECTION.manifest


@pytest.fixture
def ledger():
    builder = LedgerBuilder(ELECTION)
    builder.open_election()
    return builder


def build_receipt(ledger, voter_index):
    """Return a receipt that refers to the last entry of `ledger`."""
    proven = ledger.prove_entry(len(ledger.log) - 1)
    return Receipt(RECEIPT_VERSION, MANIFEST.digest, voter_index, proven)


def test_receipt_file_proves_the_voters_own_commitment(ledger):
    subtotal = ledger.count_ballots(range(20, 8, -1)).subtotal
    receipt = decode_receipt(encode_receipt(build_receipt(ledger, 19)))
    assert verify_receipt(MANIFEST, receipt) == ReceiptDetails(
        subtotal.cluster_id, subtotal.commitment_digests[16:32], len(ledger.log) - 1, 12
    )


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"version": 4}, "unsupported receipt version 4"),
        ({"version": 2}, "unsupported receipt version 2"),
        ({"manifest_digest": bytes(32)}, "another election"),
        ({"voter_index": 10}, "voter 10 is not in the subtotal"),
    ],
)
def test_receipt_with_a_changed_field_is_rejected(ledger, fields, message):
    ledger.count_ballots(range(10))
    with pytest.raises(VerificationError, match=message):
        verify_receipt(MANIFEST, replace(build_receipt(ledger, 0), **fields))


def test_rejected_entry_yields_no_receipt(ledger):
    cluster_id = ledger.open_cluster(range(10))
    ledger.append_entry(ClusterAborted(cluster_id))
    ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10)))
    receipt = build_receipt(ledger, 0)
    with pytest.raises(VerificationError, match="rejected: cluster_not_open"):
        verify_receipt(MANIFEST, receipt)
    relabelled = replace(receipt.entry, verdict=encode_verdict(Verdict()))
    with pytest.raises(VerificationError):
        verify_receipt(MANIFEST, replace(receipt, entry=relabelled))


def test_entry_of_another_type_is_neither_a_receipt_nor_a_key(ledger):
    opening = ledger.prove_entry(ledger.state.opened_index)
    assert verify_election_key(MANIFEST, opening) == ledger.state.election_key
    ledger.open_cluster(range(10))
    receipt = build_receipt(ledger, 0)
    with pytest.raises(VerificationError, match="not a subtotal"):
        verify_receipt(MANIFEST, receipt)
    with pytest.raises(VerificationError, match="does not open"):
        verify_election_key(MANIFEST, receipt.entry)


@pytest.mark.parametrize(
    ("signers", "message"), [([0, 1, 2], "fewer"), ([0, 1, 2, 2], "duplicate")]
)
def test_fewer_than_a_quorum_cannot_issue_a_receipt(ledger, signers, message):
    ledger.count_ballots(range(10))
    receipt = build_receipt(ledger, 0)
    proven = replace(receipt.entry, checkpoint=ledger.create_checkpoint(signers))
    with pytest.raises(VerificationError, match=message):
        verify_receipt(MANIFEST, replace(receipt, entry=proven))


def test_checkpoint_signatures_cover_every_field(ledger):
    checkpoint = ledger.create_checkpoint([4, 0, 2, 1])
    verify_checkpoint(MANIFEST, checkpoint)
    signatures = checkpoint.signatures
    for fields in [
        {"term": 2},
        {"size": 1},
        {"recovery_digest": bytes(32)},
        {"kind": QuorumKind.RECOVERY},
        {"next_size": 1},
        {"next_root": bytes(32)},
        {"root": bytes(32)},
        {"signatures": signatures + b"\0"},
        {"signatures": signatures[66:] + signatures[:66]},
        {"signatures": signatures + b"\xff" * 66},
    ]:
        with pytest.raises(VerificationError):
            verify_checkpoint(MANIFEST, replace(checkpoint, **fields))


@pytest.mark.parametrize(
    ("kind", "required_count"),
    [
        (QuorumKind.MEMBERS, 6),
        (QuorumKind.COLD_START, 7),
        (QuorumKind.FULL_START, 9),
        (QuorumKind.RECOVERY, 6),
    ],
)
def test_kind_decides_the_quorum(kind, required_count):
    election = create_test_election(9, voter_count=10)
    manifest = election.manifest
    statement = Checkpoint(1, 1, bytes(32), b"", kind)
    digest = compute_checkpoint_digest(manifest.digest, statement)
    for count in range(10):
        signatures = pack_signatures(sign_as_servers(election, digest, range(count)))
        is_valid = is_valid_checkpoint(manifest, replace(statement, signatures=signatures))
        assert is_valid == (count >= required_count)


@pytest.mark.parametrize(
    ("data", "message"),
    [(b"", "malformed"), (b'{"version": 1}', "manifest_digest"), (b'{"version": 7}', "version 7")],
)
def test_invalid_receipt_file_names_the_cause(data, message):
    with pytest.raises(InputError, match=message):
        decode_receipt(data)
