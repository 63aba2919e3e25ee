"""Offline verification of a whole election record."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from ruvera.audit.cancellation import CancelledElectionError, raise_if_cancelled
from ruvera.audit.certificate import ResultCertificate, build_certificate
from ruvera.audit.ledger_replay import LedgerReplay, UnverifiedSubtotal
from ruvera.audit.record_reader import RecordReader, open_record, open_record_files
from ruvera.crypto.merkle import MerkleTree, verify_inclusion
from ruvera.election.checkpoint import hash_ledger_leaf, verify_checkpoint
from ruvera.election.electorate import Electorate
from ruvera.election.files import decode_document_version
from ruvera.election.manifest import MANIFEST_FILE, MANIFEST_VERSION, MIN_MANIFEST_VERSION, Manifest
from ruvera.election.outcome import QuestionResult
from ruvera.election.receipt import Receipt, verify_receipt
from ruvera.election.record import CHECKPOINT_FILE, RESULT_FILE
from ruvera.election.result import ElectionResult, build_result
from ruvera.election.roll import ROLL_FILE, Roll, verify_roll
from ruvera.errors import RuveraError, VerificationError
from ruvera.ledger.evidence_check import (
    SubtotalEvidence,
    verify_all_evidence,
    verify_evidence_digests,
)
from ruvera.ledger.state import ElectionState
from ruvera.text.count_format import format_count

ProgressCallback = Callable[[int, int], None]


class MissingResultFileError(VerificationError):
    """The ledger has a result that the record omits. Every other check has passed."""


@dataclass(frozen=True, slots=True)
class VerificationReport:
    """What a verified record contains."""

    manifest: Manifest
    result: ElectionResult
    entry_count: int
    subtotal_count: int
    certificate: ResultCertificate
    early_ballot_count: int = 0


@dataclass(frozen=True, slots=True)
class VerifiedRecord:
    """An open record, with the final `state` and the Merkle `tree` of its ledger."""

    report: VerificationReport
    reader: RecordReader
    electorate: Electorate
    state: ElectionState
    tree: MerkleTree


def verify_record(
    path: Path,
    on_progress: ProgressCallback | None = None,
    *,
    expected_manifest_digest: bytes | None = None,
    receipts: Sequence[Receipt] = (),
    allows_lost_evidence: bool = False,
) -> VerificationReport:
    """Verify the record directory or archive at `path`, and that it counts each of `receipts`.

    Calls `on_progress(verified_ballot_count, ballot_count)`. Raises a VerificationError that
    names the first faulty item found. With `allows_lost_evidence`, a subtotal with empty evidence
    is no fault, and the caller must report the certificate's `unverified_subtotals`. The valid
    record of a cancelled election raises CancelledElectionError.
    """
    open_verified = _select_verifier(path)

    def check_evidence(subtotals: Sequence[UnverifiedSubtotal]) -> None:
        if subtotals and not allows_lost_evidence:
            raise VerificationError(f"evidence of ledger entry {subtotals[0].ledger_index} is lost")

    try:
        with open_verified(path, on_progress, expected_manifest_digest, receipts) as record:
            report: VerificationReport = record.report
    except CancelledElectionError as error:
        check_evidence(error.certificate.unverified_subtotals or ())
        raise
    check_evidence(report.certificate.unverified_subtotals)
    return report


def _select_verifier(path: Path) -> Callable[..., AbstractContextManager[Any]]:
    with open_record_files(path) as files:
        version = files.read_manifest(
            lambda data: decode_document_version(data, MANIFEST_VERSION, "manifest")
        )
    if version >= MIN_MANIFEST_VERSION:
        return open_verified_record
    # The archive builds on this module, and auditors' scripts call it for records of any release.
    from ruvera.archive import record

    return record.open_verified_record


@contextmanager
def open_verified_record(
    path: Path,
    on_progress: ProgressCallback | None,
    expected_manifest_digest: bytes | None,
    receipts: Sequence[Receipt] = (),
) -> Iterator[VerifiedRecord]:
    """Verify the record, allowing lost evidence, and keep its files open for the context."""
    with open_record(path) as reader:
        manifest = reader.manifest
        ballot_count = manifest.roll_size if reader.result is None else reader.result.ballot_count
        _verify_manifest_and_checkpoint(reader, expected_manifest_digest)
        roll_path = reader.extract_roll()
        roll = _open_verified_roll(manifest, roll_path)
        replay = LedgerReplay(reader, roll)
        state, verified_ballot_count = replay.state, 0
        for batch_ballot_count in verify_all_evidence(
            state.amendments, roll_path, replay.replay_entries(), ballot_count
        ):
            verified_ballot_count += batch_ballot_count
            if on_progress is not None:
                on_progress(verified_ballot_count, ballot_count)
        # A record without a result fails below, with a message that denies any other fault.
        for receipt in receipts:
            _verify_receipt_is_counted(state, replay.tree, receipt)
        if reader.result is None:
            raise_if_cancelled(replay)
        prefix = build_no_result_prefix(replay.unverified_subtotals)
        result = _verify_result(reader.result, state, prefix)
        certificate = build_certificate(replay, result)
        subtotal_count = len(state.subtotal_indexes)
        report = VerificationReport(
            manifest, result, state.size, subtotal_count, certificate, replay.early_ballot_count
        )
        yield VerifiedRecord(report, reader, replay.electorate, state, replay.tree)


def build_no_result_prefix(unverified_subtotals: Sequence[UnverifiedSubtotal]) -> str:
    """Return the start of the error for a record without a result, which names lost evidence."""
    if not unverified_subtotals:
        return "no faulty item was found, but "
    ballot_count = sum(item.ballot_count for item in unverified_subtotals)
    return (
        f"the evidence of {format_count(len(unverified_subtotals), 'subtotal')} with "
        f"{format_count(ballot_count, 'ballot')} is lost, so those ballots are not verified. "
        "No other defect was found, but "
    )


def verify_record_is_complete(path: Path, *, allows_lost_evidence: bool = False) -> Manifest:
    """Return the record's manifest if it has all evidence, and a result or a cancellation."""
    with open_record(path) as reader:
        lost_count = len(verify_ledger(reader, None, verify_evidence_digests).unverified_subtotals)
    check_lost_evidence(path, lost_count, is_allowed=allows_lost_evidence)
    return reader.manifest


def check_lost_evidence(path: Path, lost_count: int, *, is_allowed: bool) -> None:
    """Raise VerificationError if the record at `path` must not justify the erasure of keys."""
    if lost_count and not is_allowed:
        raise VerificationError(
            f"{path} lacks the evidence of {format_count(lost_count, 'subtotal')}, and a server "
            "without its keys cannot supply it. Start every stopped server with its disk and "
            "export again, or pass --allow-lost-evidence if those disks are lost"
        )


def verify_ledger(
    reader: RecordReader,
    expected_manifest_digest: bytes | None,
    check_evidence: Callable[[SubtotalEvidence], None] = lambda _: None,
) -> LedgerReplay:
    """Verify all but the content of the evidence, and return the finished replay.

    This establishes who is counted, but is no audit. It is fast enough for a one-core server.
    """
    replay = replay_ledger(reader, expected_manifest_digest, check_evidence)
    if reader.result is not None or replay.state.cancellation_reason is None:
        _verify_result(reader.result, replay.state)
    return replay


def replay_ledger(
    reader: RecordReader,
    expected_manifest_digest: bytes | None,
    check_evidence: Callable[[SubtotalEvidence], None] = lambda _: None,
) -> LedgerReplay:
    """Do `verify_ledger`, except for its check of the result."""
    _verify_manifest_and_checkpoint(reader, expected_manifest_digest)
    replay = LedgerReplay(reader, _open_verified_roll(reader.manifest, reader.extract_roll()))
    for item in replay.replay_entries():
        check_evidence(item)
    return replay


def build_ledger_result(state: ElectionState) -> ElectionResult | None:
    """Return the result that `state` has decrypted, if any."""
    if state.tally is None:
        return None
    return build_result(state.manifest, state.tally, state.amendments.member_count)


def verify_fingerprint(manifest: Manifest, expected_digest: bytes | None) -> None:
    """Require that a record's `manifest` has `expected_digest`, unless that is None."""
    if expected_digest is not None and expected_digest != manifest.digest:
        raise VerificationError(
            f"{MANIFEST_FILE} has the fingerprint {manifest.digest.hex()}, "
            f"expected {expected_digest.hex()}"
        )


def _verify_manifest_and_checkpoint(reader: RecordReader, expected_digest: bytes | None) -> None:
    verify_fingerprint(reader.manifest, expected_digest)
    fingerprint = reader.manifest.digest.hex()
    if reader.result is not None and reader.result.manifest_digest != fingerprint:
        raise VerificationError(
            f"{MANIFEST_FILE} has the fingerprint {fingerprint}, but {RESULT_FILE} has "
            f"manifest_digest {reader.result.manifest_digest!r}"
        )
    try:
        verify_checkpoint(reader.manifest, reader.checkpoint)
    except VerificationError as error:
        raise VerificationError(
            f"{CHECKPOINT_FILE} is not signed by a quorum for this {MANIFEST_FILE}: {error}"
        ) from error


def _open_verified_roll(manifest: Manifest, roll_path: Path) -> Roll:
    try:
        roll = Roll.open(roll_path)
        verify_roll(manifest, roll)
    except RuveraError as error:
        raise VerificationError(f"{ROLL_FILE} is invalid: {error}") from error
    return roll


def _verify_result(
    result: ElectionResult | None, state: ElectionState, message_prefix: str = ""
) -> ElectionResult:
    """Return the verified `result`. `message_prefix` starts the error if there is none."""
    if (expected := build_ledger_result(state)) is None:
        cause = state.decryption_error or f"it ends in the phase {state.phase.value!r}"
        raise VerificationError(f"{message_prefix}the ledger has no result: {cause}")
    if result is None:
        raise MissingResultFileError(f"{message_prefix}the record is missing {RESULT_FILE}")
    for index, items in enumerate(zip(result.questions, expected.questions, strict=False)):
        prefix = (
            f"{RESULT_FILE}, question {index + 1}" if len(expected.questions) > 1 else RESULT_FILE
        )
        _compare_counts(prefix, *items)
        _compare_fields(prefix, *items)
    _compare_fields(RESULT_FILE, result, expected)
    return result


def _compare_counts(prefix: str, result: QuestionResult, expected: QuestionResult) -> None:
    for index, (count, expected_count) in enumerate(
        zip(result.counts, expected.counts, strict=False)
    ):
        if count != expected_count:
            raise VerificationError(
                f"{prefix}: the count of option {index} ({expected.options[index]!r}) is "
                f"{count}, but the ledger decrypts to {expected_count}"
            )


def _compare_fields(prefix: str, result: msgspec.Struct, expected: msgspec.Struct) -> None:
    for field_name in expected.__struct_fields__:
        value, expected_value = getattr(result, field_name), getattr(expected, field_name)
        if value != expected_value:
            raise VerificationError(
                f"{prefix}: {field_name} is {value!r}, expected {expected_value!r}"
            )


def _verify_receipt_is_counted(state: ElectionState, tree: MerkleTree, receipt: Receipt) -> None:
    try:
        details = verify_receipt(state.manifest, receipt)
    except VerificationError as error:
        raise VerificationError(f"receipt of voter {receipt.voter_index}: {error}") from error
    if state.recoveries and receipt.voter_index < state.amendments.index_count:
        # A dropped subtotal can commit again at another index. Its cluster ID covers the ballot.
        end_index = state.get_cluster_end_index(details.cluster_id)
        if end_index is not None and state.get_receipt_index(receipt.voter_index) == end_index:
            return
    index, size = details.ledger_index, tree.size
    leaf_hash = hash_ledger_leaf(receipt.entry.payload, receipt.entry.verdict)
    try:
        proof = tree.prove_inclusion(index, size)
        verify_inclusion(leaf_hash, index, size, proof, tree.get_root(size))
    except (IndexError, VerificationError) as error:
        cause = "servers signed two different ledgers"
        if state.tally is None and index >= size:
            cause = "the record ends before it, so export it again"
        if state.recoveries:
            cause = f"a recorded recovery may have dropped it; otherwise {cause}"
        raise VerificationError(
            f"receipt of voter {receipt.voter_index} is valid, but its ledger entry {index} "
            f"(cluster {details.cluster_id.hex()}) is missing: {cause}"
        ) from error
