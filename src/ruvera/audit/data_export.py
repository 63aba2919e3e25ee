"""Writes a record from the storage of stopped servers, without a network.

A stored checkpoint can end before entries that have receipts. So no stored entry is left out:
those that the best checkpoint does not cover go to UNCONFIRMED_DIRECTORY, one subdirectory for each
branch. Only a decryption that the ledger holds gives a result.
"""

from bisect import bisect_left
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from ruvera.audit.branch_selection import CertifiedBranch, select_branches
from ruvera.audit.election_format import ElectionFormat
from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.consensus.store import LedgerStore
from ruvera.election.entries import decode_verdict
from ruvera.election.files import (
    create_directory,
    create_file,
    encode_json_document,
    write_new_file,
)
from ruvera.election.manifest import MANIFEST_FILE, Manifest
from ruvera.election.record import (
    CHECKPOINT_FILE,
    EVIDENCE_FILE,
    LEDGER_FILE,
    SAVED_CHECKPOINT_FILE,
)
from ruvera.election.record_lines import EvidenceLine
from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.errors import InputError, VerificationError
from ruvera.runtime import Storage

UNCONFIRMED_DIRECTORY = "unconfirmed"
_RECORDS_PER_READ = 4096


class ExportSummary(NamedTuple):
    """`lost_count` confirmed subtotals have no evidence."""

    confirmed_count: int
    unconfirmed_count: int
    lost_count: int
    has_rollback: bool  # Whether a commit that no recovery has retired contradicts the record.


def _extends(branch: LedgerSpool, other: LedgerSpool) -> bool:
    return branch.has_prefix(other.size, other.tree.get_root(other.size))


def _count_shared_entries(branch: LedgerSpool, other: LedgerSpool, max_count: int) -> int:
    def is_different(size: int) -> bool:
        return not branch.has_prefix(size, other.tree.get_root(size))

    return bisect_left(range(1, max_count + 1), True, key=is_different)


class DataExport:
    """The logs and the certificates of the storages that were added."""

    def __init__(
        self, election_format: ElectionFormat, manifest: Manifest, spool_directory: Path
    ) -> None:
        self._spool_directory = spool_directory
        self._open_spools: list[LedgerSpool] = []
        self._format, self._manifest = election_format, manifest
        self._storages: list[Storage] = []
        # None is a prefix of another.
        self._branches: list[LedgerSpool] = []
        # With the names of the directories and receipts that have each.
        self._checkpoints: dict[Any, list[str]] = {}

    def add_storage(self, storage: Storage, name: str) -> None:
        """Read `storage`, which must stay open until the record is written."""
        store, proofs = LedgerStore(storage), self._format.read_stored_proofs(storage)
        branch = self._create_branch()
        while records := store.read_records(branch.size, _RECORDS_PER_READ):
            for record in records:
                branch.append_entry(record.payload, record.verdict)
        self._add_branch(branch)
        if replaced := proofs.replaced_records:
            locked_branch = self._create_branch()
            for pair in branch.iterate_entries(0, proofs.lock_size - len(replaced)):
                locked_branch.append_entry(*pair)
            for record in replaced:
                locked_branch.append_entry(record.payload, record.verdict)
            self._add_branch(locked_branch)
        self._close_unused_spools()
        for checkpoint in filter(None, proofs.checkpoints):
            with suppress(VerificationError):
                if checkpoint not in self._checkpoints:
                    self._format.verify_checkpoint(self._manifest, checkpoint)
                self._checkpoints.setdefault(checkpoint, []).append(name)
        self._storages.append(storage)

    def add_receipt(self, receipt: Any) -> None:
        """Use the checkpoint of `receipt`, after the last `add_storage`, or raise RuveraError."""
        self._format.verify_receipt(self._manifest, receipt)
        checkpoint = receipt.entry.checkpoint
        if self._find_branch(checkpoint) is None:
            raise InputError(
                f"it proves the commit of {checkpoint.size:,} ledger entries, and no data "
                "directory has them all; add the directory of another server"
            )
        self._checkpoints.setdefault(checkpoint, []).append("a receipt")

    def write_record(self, roll: Roll, directory: Path, kept_root: bytes | None) -> ExportSummary:
        """Write all files but the result. If no entry is confirmed, there is no checkpoint file."""
        write_new_file(directory / MANIFEST_FILE, self._format.encode_manifest(self._manifest))
        roll.write(directory / ROLL_FILE)
        selected = select_branches(self._format, self._list_certified_branches(), kept_root)
        checkpoint, confirmed, _ = selected[0] if selected else (None, self._create_branch(), ())
        if has_rollback := len(selected) > 1:
            data = encode_json_document(selected[1].checkpoint)
            write_new_file(directory / SAVED_CHECKPOINT_FILE, data)
        if checkpoint is not None:
            write_new_file(directory / CHECKPOINT_FILE, encode_json_document(checkpoint))
        size = 0 if checkpoint is None else checkpoint.size
        lost_count, unconfirmed_count = self._write_entries(confirmed, 0, size, directory), 0
        branches = [item for item in self._branches if item is not confirmed or item.size > size]
        for number, branch in enumerate(filter(lambda item: item.size, branches), 1):
            first_index = _count_shared_entries(branch, confirmed, size)
            branch_directory = directory / UNCONFIRMED_DIRECTORY / str(number)
            create_directory(branch_directory)
            self._write_entries(branch, first_index, branch.size, branch_directory)
            unconfirmed_count += branch.size - first_index
        return ExportSummary(size, unconfirmed_count, lost_count, has_rollback)

    def close(self) -> None:
        """Delete the temporary files."""
        self._branches = []
        self._close_unused_spools()

    def _create_branch(self) -> LedgerSpool:
        self._open_spools.append(LedgerSpool(self._spool_directory))
        return self._open_spools[-1]

    def _close_unused_spools(self) -> None:
        for spool in self._open_spools:
            if spool not in self._branches:
                spool.close()
        self._open_spools = list(self._branches)

    def _add_branch(self, branch: LedgerSpool) -> None:
        if not any(_extends(other, branch) for other in self._branches):
            self._branches = [other for other in self._branches if not _extends(branch, other)]
            self._branches.append(branch)

    def _find_branch(self, checkpoint: Any) -> LedgerSpool | None:
        matches = (
            item for item in self._branches if item.has_prefix(checkpoint.size, checkpoint.root)
        )
        return next(matches, None)

    def _list_certified_branches(self) -> list[CertifiedBranch]:
        """Return each checkpoint whose entries a log has, unless a larger one includes it."""
        branches: list[CertifiedBranch] = []
        for item in sorted(self._checkpoints, key=lambda x: (x.size, x.term), reverse=True):
            is_included = any(other.spool.has_prefix(item.size, item.root) for other in branches)
            if item.size and not is_included and (spool := self._find_branch(item)) is not None:
                items = self._checkpoints.items()
                names = {
                    name for other, names in items if other.root == item.root for name in names
                }
                branches.append(CertifiedBranch(item, spool, sorted(names)))
        return branches

    def _write_entries(
        self, branch: LedgerSpool, first_index: int, end_index: int, directory: Path
    ) -> int:
        """Write the ledger and the evidence of those entries. Return the count without any."""
        encoder, lost_count = msgspec.json.Encoder(), 0
        with (
            create_file(directory / LEDGER_FILE) as ledger,
            create_file(directory / EVIDENCE_FILE) as evidence,
        ):
            entries = branch.iterate_entries(first_index, end_index)
            for index, (payload, verdict) in enumerate(entries, first_index):
                ledger.write(
                    encoder.encode_lines([self._format.build_ledger_line(index, payload, verdict)])
                )
                if decode_verdict(verdict).is_accepted and (
                    found := self._format.find_evidence(self._manifest, self._storages, payload)
                ):
                    cluster_id, data = found
                    evidence.write(
                        encoder.encode_lines([EvidenceLine(index, cluster_id.hex(), data)])
                    )
                    lost_count += not data
        return lost_count
