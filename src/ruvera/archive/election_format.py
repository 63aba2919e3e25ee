"""The archive's interface to the commands."""

from operator import attrgetter

from ruvera.archive import publication, receipt, record, result_proof, storage
from ruvera.archive.entries import build_ledger_line
from ruvera.archive.roll import ArchivedRoll
from ruvera.audit.election_format import ElectionFormat

ARCHIVED_FORMAT = ElectionFormat(
    encode_manifest=attrgetter("data"),
    open_roll=ArchivedRoll.open,
    load_receipt=receipt.load_receipt,
    verify_receipt=receipt.verify_receipt,
    verify_checkpoint=receipt.verify_checkpoint,
    open_verified_record=record.open_verified_record,
    write_final_data=publication.write_final_data,
    open_record_ledger=record.open_record_ledger,
    verify_record_is_complete=record.verify_record_is_complete,
    create_result_proof=result_proof.create_result_proof,
    verify_result_proof=result_proof.verify_result_proof,
    build_ledger_line=build_ledger_line,
    read_stored_proofs=storage.read_stored_proofs,
    find_evidence=storage.find_evidence,
    compute_result=storage.compute_result,
)
