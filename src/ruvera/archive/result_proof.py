"""The proof that an earlier release's election is decrypted, for the erasure of its keys."""

from pathlib import Path

import msgspec

from ruvera.archive.manifest import decode_manifest
from ruvera.archive.receipt import ProvenEntry, verify_proven_entry
from ruvera.archive.record import open_record_ledger
from ruvera.audit.result_proof import RESULT_PROOF_VERSION, check_share_count, read_result_proof
from ruvera.audit.verify import check_lost_evidence
from ruvera.election.manifest import Manifest


class ResultProof(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of a manifest file, and a majority's committed decryption shares."""

    version: int
    manifest: bytes
    shares: list[ProvenEntry]


def create_result_proof(record_path: Path, *, allows_lost_evidence: bool = False) -> ResultProof:
    """Return the proof for the record at `record_path`, which must be complete."""
    with open_record_ledger(record_path, None) as replay:
        check_lost_evidence(
            record_path, len(replay.unverified_subtotals), is_allowed=allows_lost_evidence
        )
        shares = list(replay.prove_entries(replay.state.decryption_indexes))
    manifest = replay.manifest
    check_share_count(
        record_path, manifest, [verify_proven_entry(manifest, item) for item in shares]
    )
    return ResultProof(RESULT_PROOF_VERSION, replay.manifest.data, shares)


def verify_result_proof(path: Path) -> Manifest:
    """Return the manifest of the election whose result the file at `path` proves."""
    proof = read_result_proof(path, ResultProof)
    manifest = decode_manifest(proof.manifest)
    check_share_count(
        path, manifest, [verify_proven_entry(manifest, share) for share in proof.shares]
    )
    return manifest
