"""The verification of an earlier release's record, with its outcome in today's types."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from ruvera.archive.evidence import (
    decode_draft,
    decode_evidence,
    name_faulty_part,
    verify_evidence,
    verify_evidence_digests,
)
from ruvera.archive.manifest import ArchivedManifest
from ruvera.archive.receipt import Receipt, verify_receipt
from ruvera.archive.replay import RecordReplay, SubtotalEvidence
from ruvera.archive.result import StoredResult, convert_result
from ruvera.archive.roll import ArchivedRoll
from ruvera.audit.certificate import (
    CertifiedOutage,
    CertifiedRecovery,
    ResultCertificate,
    describe_common_fields,
)
from ruvera.audit.record_reader import open_record_files
from ruvera.audit.verify import (
    ProgressCallback,
    VerificationReport,
    build_no_result_prefix,
    check_lost_evidence,
)
from ruvera.election.amendments import Amended, AmendmentLog
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.electorate import Electorate
from ruvera.election.manifest import Manifest
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.errors import VerificationError
from ruvera.ledger.evidence_check import MIN_BALLOTS_PER_PROCESS

_SUBTOTALS_PER_TASK = 16

# The evidence, the election key, and the amendments of the voters in its roster.
_Task = tuple[SubtotalEvidence, bytes, list[Amended]]


class VerifiedRecord(NamedTuple):
    """An open record. `stored_result` is `report.result` in the format of its release."""

    report: VerificationReport
    replay: RecordReplay
    stored_result: StoredResult


@contextmanager
def open_verified_record(
    path: Path,
    on_progress: ProgressCallback | None,
    expected_manifest_digest: bytes | None,
    receipts: Sequence[Receipt] = (),
) -> Iterator[VerifiedRecord]:
    """Verify the record, allowing lost evidence, and that it counts each of `receipts`."""
    with open_record_files(path) as files:
        replay = RecordReplay(files, expected_manifest_digest)
        manifest, state = replay.manifest, replay.state
        ballot_count = (
            replay.stored_result.ballot_count if replay.stored_result else manifest.roll_size
        )
        batches = split_into_batches(_generate_tasks(replay), _SUBTOTALS_PER_TASK)
        verify_batch, verified_count = partial(_verify_batch, manifest, replay.roll_path), 0
        for count in map_in_processes(
            verify_batch, batches, ballot_count // MIN_BALLOTS_PER_PROCESS
        ):
            verified_count += count
            if on_progress is not None:
                on_progress(verified_count, ballot_count)
        for receipt in receipts:
            with name_faulty_part(f"receipt of voter {receipt.voter_index}"):
                _verify_receipt_is_counted(replay, receipt)
        stored_result = replay.verify_result(build_no_result_prefix(replay.unverified_subtotals))
        certificate = _build_certificate(replay, stored_result.counts)
        subtotal_count = len(state.subtotal_indexes)
        report = VerificationReport(
            manifest, certificate.result, state.size, subtotal_count, certificate
        )
        yield VerifiedRecord(report, replay, stored_result)


@contextmanager
def open_record_ledger(path: Path, manifest: Manifest | None) -> Iterator[RecordReplay]:
    """Verify the ledger, the result and the digests of the evidence, but not its content."""
    with open_record_files(path) as files:
        replay = RecordReplay(files, manifest.digest if manifest else None)
        for item in replay.replay_entries():
            with name_faulty_part(item.describe()):
                verify_evidence_digests(item.entry, item.evidence)
        replay.verify_result()
        yield replay


def verify_record_is_complete(path: Path, *, allows_lost_evidence: bool = False) -> Manifest:
    """Return the record's manifest if it has a whole ledger, its evidence and a result."""
    with open_record_ledger(path, None) as replay:
        check_lost_evidence(path, len(replay.unverified_subtotals), is_allowed=allows_lost_evidence)
        return replay.manifest


def _generate_tasks(replay: RecordReplay) -> Iterator[_Task]:
    log = replay.state.amendments
    for item in replay.replay_entries():
        amendments: list[Amended] = []
        if log.entries:
            with suppress(VerificationError):  # The worker reports it.
                for header in decode_draft(decode_evidence(item.evidence)[0]).headers:
                    amendments += log.get_history(header.voter_index)
        yield item, replay.state.election_key, amendments


def _verify_batch(manifest: ArchivedManifest, roll_path: Path, batch: list[_Task]) -> int:
    roll = ArchivedRoll.open(roll_path)
    for item, election_key, amendments in batch:
        electorate = Electorate(roll, AmendmentLog(manifest, amendments))
        with name_faulty_part(item.describe()):
            verify_evidence(electorate, election_key, item.entry.subtotal, item.evidence)
            verify_evidence_digests(item.entry, item.evidence)
    return sum(len(item.entry.subtotal.voter_indexes) for item, _, _ in batch)


def _verify_receipt_is_counted(replay: RecordReplay, receipt: Receipt) -> None:
    state, entry = replay.state, receipt.entry
    cluster_id = verify_receipt(replay.manifest, receipt).cluster_id
    index = state.get_receipt_index(receipt.voter_index)
    if index is not None and state.cluster_end_indexes.get(cluster_id) == index:
        leaf_hash = replay.tree.get_subtree_root(0, index, state.size)
        is_same_entry = (index, leaf_hash) == (
            entry.index,
            hash_ledger_leaf(entry.payload, entry.verdict),
        )
        # A dropped subtotal can commit again at another index. Its cluster ID covers the ballot.
        if is_same_entry or state.recoveries:
            return
    cause = "servers signed two different ledgers"
    if state.counts is None and entry.index >= state.size:
        cause = "the record ends before it, so export it again with --receipt"
    if state.recoveries:
        cause = f"a recorded recovery may have dropped it; otherwise {cause}"
    raise VerificationError(
        f"it is valid, but its ledger entry {entry.index} (cluster {cluster_id.hex()}) "
        f"is missing: {cause}"
    )


def _build_certificate(replay: RecordReplay, counts: Sequence[int]) -> ResultCertificate:
    state, manifest, size = replay.state, replay.manifest, replay.size_at_result
    return ResultCertificate(
        **describe_common_fields(state.amendments, state.amendment_indexes),
        result=convert_result(manifest, counts, state.amendments.member_count),
        unverified_subtotals=replay.unverified_subtotals,
        grace_ended_at_s=state.grace_ended_at_s,
        grace_ballot_count=state.grace_ballot_count,
        outages=[CertifiedOutage(*outage) for outage in state.outage_log.outages],
        recoveries=[
            CertifiedRecovery(index, [manifest.servers[server].name for server in servers])
            for index, servers in state.recoveries
            if index < size
        ],
        rollbacks=[],
        is_officer_waived=state.is_officer_waived,
        ledger_size=size,
        ledger_root=replay.tree.get_root(size).hex(),
    )
