"""Receipts, their file format, and the verification of single ledger entries."""

from dataclasses import dataclass
from pathlib import Path

from ruvera.crypto.group import Point
from ruvera.crypto.merkle import verify_inclusion
from ruvera.election.checkpoint import ProvenEntry, hash_ledger_leaf, verify_checkpoint
from ruvera.election.entries import (
    ElectionOpened,
    Entry,
    Subtotal,
    SubtotalCommitted,
    decode_entry,
    decode_verdict,
)
from ruvera.election.files import decode_versioned_json, encode_json_document, read_bounded_file
from ruvera.election.manifest import Manifest
from ruvera.election.trustee_key_entries import verify_key_signatures
from ruvera.errors import InputError, VerificationError
from ruvera.serialization import Bytes32, Index, Record

RECEIPT_VERSION = 3


class Receipt(Record, frozen=True, array_like=False):
    """Proof that a quorum of servers has committed a subtotal with the ballot of `voter_index`."""

    version: int
    manifest_digest: Bytes32
    voter_index: Index
    entry: ProvenEntry


@dataclass(frozen=True, slots=True)
class ReceiptDetails:
    """What a verified receipt proves. `ballot_count` is the size of the subtotal."""

    cluster_id: bytes
    commitment_digest: bytes
    ledger_index: int
    ballot_count: int


def verify_proven_entry(manifest: Manifest, proven: ProvenEntry) -> Entry:
    """Return the entry in `proven`. Raise VerificationError unless committed and accepted."""
    checkpoint = proven.checkpoint
    leaf_hash = hash_ledger_leaf(proven.payload, proven.verdict)
    verify_inclusion(leaf_hash, proven.index, checkpoint.size, proven.proof, checkpoint.root)
    verify_checkpoint(manifest, checkpoint)
    verdict = decode_verdict(proven.verdict)
    if not verdict.is_accepted:
        raise VerificationError(f"ledger entry {proven.index} was rejected: {verdict.rejection}")
    return decode_entry(proven.payload)


def verify_election_key(manifest: Manifest, proven: ProvenEntry) -> Point:
    """Return the election key from a proven ElectionOpened entry, or raise VerificationError."""
    entry = verify_proven_entry(manifest, proven)
    if not isinstance(entry, ElectionOpened):
        raise VerificationError(f"ledger entry {proven.index} does not open the election")
    verify_key_signatures(manifest, entry.election_key, entry.trustee_signatures)
    return Point.decode(entry.election_key)


def verify_receipt(manifest: Manifest, receipt: Receipt) -> ReceiptDetails:
    """Return what `receipt` proves about the election of `manifest`, or raise VerificationError."""
    if receipt.version != RECEIPT_VERSION:
        raise VerificationError(
            f"unsupported receipt version {receipt.version}; expected {RECEIPT_VERSION}"
        )
    if receipt.manifest_digest != manifest.digest:
        raise VerificationError("the receipt belongs to another election")
    ledger_index = receipt.entry.index
    entry = verify_proven_entry(manifest, receipt.entry)
    if not isinstance(entry, SubtotalCommitted):
        raise VerificationError(f"ledger entry {ledger_index} is not a subtotal")
    return describe_counted_ballot(entry.subtotal, ledger_index, receipt.voter_index)


def describe_counted_ballot(
    subtotal: Subtotal, ledger_index: int, voter_index: int
) -> ReceiptDetails:
    """Return what the committed `subtotal` proves for `voter_index`, or raise VerificationError."""
    if voter_index not in subtotal.voter_indexes:
        raise VerificationError(
            f"voter {voter_index} is not in the subtotal of ledger entry {ledger_index}"
        )
    return ReceiptDetails(
        cluster_id=subtotal.cluster_id,
        commitment_digest=subtotal.get_commitment_digest(voter_index),
        ledger_index=ledger_index,
        ballot_count=len(subtotal.voter_indexes),
    )


def encode_receipt(receipt: Receipt) -> bytes:
    """Return the content of a receipt file: JSON, with binary fields in base64."""
    return encode_json_document(receipt)


def decode_receipt(data: bytes) -> Receipt:
    """Parse the content of a receipt file without verifying it, or raise InputError."""
    return decode_versioned_json(data, Receipt, RECEIPT_VERSION, "receipt")


def load_receipt(path: Path) -> Receipt:
    """Read the receipt file `path` without verifying it, or raise InputError."""
    data = read_bounded_file(path, "receipt")
    try:
        return decode_receipt(data)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
