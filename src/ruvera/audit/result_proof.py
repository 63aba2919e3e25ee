"""A small proof that an election's result is decrypted, so that its keys are no longer needed."""

from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from ruvera.audit.record_reader import open_record
from ruvera.audit.verify import verify_record_is_complete
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.entries import DecryptionShared, decode_entry, decode_verdict
from ruvera.election.files import decode_versioned_json, read_bounded_file
from ruvera.election.manifest import Manifest, decode_manifest, encode_manifest
from ruvera.election.receipt import verify_proven_entry
from ruvera.election.record import LEDGER_FILE
from ruvera.election.record_lines import RAW_ENTRY_TYPE, LedgerLine, restore_ledger_entry
from ruvera.election.trustee_key_entries import TrusteeDecryptionShared
from ruvera.errors import VerificationError

T = TypeVar("T")

RESULT_PROOF_VERSION = 1
# A proof has about 50 MB at the maximum of 1,000 servers.
MAX_RESULT_PROOF_BYTES = 2**26
_PROOF_TYPES = (DecryptionShared, TrusteeDecryptionShared, ElectionCancelled)
# A ledger of version 4 may have accepted any entry in another encoding.
_PROOF_TAGS = {RAW_ENTRY_TYPE, *(item.__struct_config__.tag for item in _PROOF_TYPES)}


class ResultProof(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of a manifest file, and the decryption shares or the cancellation."""

    version: int
    manifest: bytes
    shares: list[ProvenEntry]


def create_result_proof(record_path: Path, *, allows_lost_evidence: bool = False) -> ResultProof:
    """Return the proof for the record at `record_path`, which must be complete."""
    manifest = verify_record_is_complete(record_path, allows_lost_evidence=allows_lost_evidence)
    tree, share_lines = MerkleTree(), []
    with open_record(record_path) as reader:
        for line in reader.read_lines(LEDGER_FILE, LedgerLine):
            tree.append(bytes.fromhex(line.leaf_hash))
            if line.type in _PROOF_TAGS:
                share_lines.append(line)
    shares = []
    for line in share_lines:
        payload, verdict = restore_ledger_entry(line)
        if decode_verdict(verdict).is_accepted and isinstance(decode_entry(payload), _PROOF_TYPES):
            proof = tree.prove_inclusion(line.index, tree.size)
            shares.append(ProvenEntry(line.index, payload, verdict, proof, reader.checkpoint))
    _verify_shares(record_path, manifest, shares)
    return ResultProof(RESULT_PROOF_VERSION, encode_manifest(manifest), shares)


def verify_result_proof(path: Path) -> Manifest:
    """Return the manifest of the election whose result the file at `path` proves."""
    proof = read_result_proof(path, ResultProof)
    manifest = decode_manifest(proof.manifest)
    _verify_shares(path, manifest, proof.shares)
    return manifest


def _verify_shares(path: Path, manifest: Manifest, shares: Sequence[ProvenEntry]) -> None:
    entries = [verify_proven_entry(manifest, share) for share in shares]
    if not any(isinstance(entry, ElectionCancelled) for entry in entries):
        check_share_count(path, manifest, entries)


def read_result_proof(path: Path, proof_type: type[T]) -> T:
    """Return the unverified content of the proof file at `path`."""
    data = read_bounded_file(path, "result proof", MAX_RESULT_PROOF_BYTES)
    return decode_versioned_json(data, proof_type, RESULT_PROOF_VERSION, f"result proof {path}")


def check_share_count(path: Path, manifest: Manifest, entries: Sequence[object]) -> None:
    """Require enough decryption shares among the committed `entries` of the proof at `path`."""
    share_count = len({entry.server for entry in entries if isinstance(entry, DecryptionShared)})
    if share_count < manifest.decryption_threshold:
        raise VerificationError(
            f"{path} has {share_count} of the {manifest.decryption_threshold} required "
            "decryption shares"
        )
    trustees = {entry.trustee for entry in entries if isinstance(entry, TrusteeDecryptionShared)}
    if len(trustees) < manifest.trustee_key_threshold:
        raise VerificationError(
            f"{path} has {len(trustees)} of the {manifest.trustee_key_threshold} required "
            "decryption shares of trustees"
        )
