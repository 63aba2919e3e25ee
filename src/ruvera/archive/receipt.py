"""Checkpoints that name no recovery, and the receipts of versions 1 and 2 that hold them."""

from pathlib import Path

import msgspec

from ruvera.archive.entries import Entry, SubtotalCommitted, decode_entry
from ruvera.client.state_store import decode_state_file, get_state_path
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.merkle import verify_inclusion
from ruvera.election.checkpoint import (
    QuorumKind,
    count_required_signers,
    hash_ledger_leaf,
    unpack_signatures,
    verify_server_signatures,
)
from ruvera.election.entries import decode_verdict
from ruvera.election.files import decode_versioned_json, read_bounded_file
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import ReceiptDetails, describe_counted_ballot
from ruvera.errors import InputError, VerificationError
from ruvera.serialization import Bytes32, Decoder, Index, Record, Term

RECEIPT_VERSION = 2


class Checkpoint(Record, frozen=True, array_like=False, omit_defaults=True):
    """Commits the first `size` entries. Without `kind` it is a majority's single-phase commit."""

    term: Term
    size: Index
    root: Bytes32
    signatures: bytes
    kind: QuorumKind | None = None
    next_size: Index = 0
    next_root: bytes = b""


class ProvenEntry(Record, frozen=True, array_like=False):
    index: Index
    payload: bytes
    verdict: bytes
    proof: bytes
    checkpoint: Checkpoint


class Receipt(Record, frozen=True, array_like=False):
    version: int
    manifest_digest: Bytes32
    voter_index: Index
    entry: ProvenEntry


class _DeviceState(msgspec.Struct):
    """The receipts in a device state of version 1 or 2. `earlier_receipt` predates a later cast."""

    receipt: Receipt | None = None
    earlier_receipt: Receipt | None = None


def verify_checkpoint(manifest: Manifest, checkpoint: Checkpoint) -> None:
    """Require that a quorum of its kind signed `checkpoint`."""
    fields = (manifest.digest, checkpoint.term, checkpoint.size, checkpoint.root)
    if checkpoint.kind is not None:
        next_fields = (checkpoint.kind, checkpoint.next_size, checkpoint.next_root)
        digest = hash_fields("certificate", *fields, *next_fields)
        required_count = count_required_signers(manifest, checkpoint.kind)
    elif manifest.version < 3 and not checkpoint.next_size and not checkpoint.next_root:
        digest, required_count = hash_fields("checkpoint", *fields), manifest.disk_majority
    else:
        raise VerificationError(
            "a checkpoint without a kind needs manifest version 1 or 2, and "
            "has no next_size or next_root"
        )
    verify_server_signatures(
        manifest, digest, unpack_signatures(checkpoint.signatures), required_count
    )


def verify_proven_entry(manifest: Manifest, proven: ProvenEntry) -> Entry | None:
    """Return the entry in `proven`. Raise VerificationError unless committed and accepted."""
    checkpoint, leaf_hash = proven.checkpoint, hash_ledger_leaf(proven.payload, proven.verdict)
    verify_inclusion(leaf_hash, proven.index, checkpoint.size, proven.proof, checkpoint.root)
    verify_checkpoint(manifest, checkpoint)
    if (rejection := decode_verdict(proven.verdict).rejection) is not None:
        raise VerificationError(f"ledger entry {proven.index} was rejected: {rejection}")
    return decode_entry(proven.payload)


def verify_receipt(manifest: Manifest, receipt: Receipt) -> ReceiptDetails:
    """Return what `receipt` proves about the election of `manifest`, or raise VerificationError."""
    # No signature covers the version.
    if receipt.version != 2 and (receipt.version, receipt.entry.checkpoint.kind) != (1, None):
        raise VerificationError(f"receipt version {receipt.version} does not fit its checkpoint")
    if receipt.manifest_digest != manifest.digest:
        raise VerificationError("the receipt belongs to another election")
    entry = verify_proven_entry(manifest, receipt.entry)
    if not isinstance(entry, SubtotalCommitted):
        raise VerificationError(f"ledger entry {receipt.entry.index} is not a subtotal")
    return describe_counted_ballot(entry.subtotal, receipt.entry.index, receipt.voter_index)


def load_receipt(path: Path) -> Receipt:
    """Read the receipt file `path` without verifying it, or raise InputError."""
    data = read_bounded_file(path, "receipt")
    return decode_versioned_json(data, Receipt, RECEIPT_VERSION, f"receipt {path}")


def load_device_receipt(
    state_directory: Path, manifest: Manifest, voter_index: int
) -> Receipt | None:
    """Return the unverified receipt that `ruvera vote` stored in `state_directory`, if any."""
    path = get_state_path(state_directory, manifest, voter_index)
    if not path.exists():
        return None
    data = read_bounded_file(path, "device state")
    try:
        # Before release 0.5.0 the file was the state itself, without copies and checksums.
        state = Decoder[_DeviceState](_DeviceState, "device state").decode(
            decode_state_file(data) or data
        )
    except VerificationError as error:
        raise InputError(f"{path} is damaged: {error}") from error
    return state.receipt or state.earlier_receipt
