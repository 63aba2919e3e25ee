"""The operations on stored files that depend on the manifest's version."""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from ruvera.audit import publication, record_ledger, result_proof, stored_ledger, verify
from ruvera.election import receipt
from ruvera.election.checkpoint import verify_checkpoint
from ruvera.election.manifest import Manifest, encode_manifest
from ruvera.election.record_lines import LedgerLine, build_ledger_line
from ruvera.election.roll import Roll
from ruvera.runtime import Storage


class OpenRecord(Protocol):
    """A verified record."""

    @property
    def report(self) -> verify.VerificationReport: ...


@dataclass(frozen=True, kw_only=True)
class ElectionFormat:
    """Each function is documented at its implementation for CURRENT_FORMAT.

    A value of type Any, such as a receipt or a checkpoint, is only for the same format's functions.
    """

    encode_manifest: Callable[[Any], bytes]
    open_roll: Callable[[Path], Roll]
    load_receipt: Callable[[Path], Any]
    verify_receipt: Callable[[Manifest, Any], receipt.ReceiptDetails]
    verify_checkpoint: Callable[[Manifest, Any], None]
    open_verified_record: Callable[
        [Path, verify.ProgressCallback, bytes | None, Sequence[Any]],
        AbstractContextManager[OpenRecord],
    ]
    write_final_data: Callable[[Any, Path], None]
    open_record_ledger: Callable[[Path, Manifest], AbstractContextManager[Any]]
    verify_record_is_complete: Callable[..., Manifest]
    create_result_proof: Callable[..., object]
    verify_result_proof: Callable[[Path], Manifest]
    build_ledger_line: Callable[[int, bytes, bytes], LedgerLine]
    read_stored_proofs: Callable[[Storage], stored_ledger.StoredProofs]
    find_evidence: Callable[[Manifest, Sequence[Storage], bytes], tuple[bytes, bytes] | None]
    compute_result: Callable[[Path], object | None]


CURRENT_FORMAT = ElectionFormat(
    encode_manifest=encode_manifest,
    open_roll=Roll.open,
    load_receipt=receipt.load_receipt,
    verify_receipt=receipt.verify_receipt,
    verify_checkpoint=verify_checkpoint,
    open_verified_record=verify.open_verified_record,
    write_final_data=publication.write_final_data,
    open_record_ledger=record_ledger.open_record_ledger,
    verify_record_is_complete=verify.verify_record_is_complete,
    create_result_proof=result_proof.create_result_proof,
    verify_result_proof=result_proof.verify_result_proof,
    build_ledger_line=build_ledger_line,
    read_stored_proofs=stored_ledger.read_stored_proofs,
    find_evidence=stored_ledger.find_evidence,
    compute_result=stored_ledger.compute_result,
)
