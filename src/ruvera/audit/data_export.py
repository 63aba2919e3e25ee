"""Writes a record from the storage of stopped servers, without a network.

A stored checkpoint can end before entries that have receipts. So no stored entry is left out:
those that the best checkpoint does not cover go to UNCONFIRMED_DIRECTORY, one subdirectory for each
branch. Only a decryption that the ledger holds gives a result.
"""

from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from ruvera.audit.election_format import ElectionFormat
from ruvera.consensus.store import LedgerStore
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.entries import decode_verdict
from ruvera.election.files import (
    create_directory,
    create_file,
    encode_json_document,
    write_new_file,
)
from ruvera.election.manifest import MANIFEST_FILE, Manifest
from ruvera.election.record import CHECKPOINT_FILE, EVIDENCE_FILE, LEDGER_FILE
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


class _Branch:
    """A log of (payload, verdict) pairs."""

    def __init__(self, entries: list[tuple[bytes, bytes]]) -> None:
        self.entries = entries
        self._tree = MerkleTree(hash_ledger_leaf(*entry) for entry in entries)

    def has_prefix(self, size: int, root: bytes) -> bool:
        return size <= len(self.entries) and self._tree.get_root(size) == root

    def extends(self, other: "_Branch") -> bool:
        return self.entries[: len(other.entries)] == other.entries


class DataExport:
    """The logs and the certificates of the storages that were added."""

    def __init__(self, election_format: ElectionFormat, manifest: Manifest) -> None:
        self._format, self._manifest = election_format, manifest
        self._storages: list[Storage] = []
        # None is a prefix of another.
        self._branches: list[_Branch] = []
        self._checkpoints: set[Any] = set()

    def add_storage(self, storage: Storage) -> None:
        """Read `storage`, which must stay open until the record is written."""
        store, proofs = LedgerStore(storage), self._format.read_stored_proofs(storage)
        entries: list[tuple[bytes, bytes]] = []
        while records := store.read_records(len(entries), _RECORDS_PER_READ):
            entries += [(record.payload, record.verdict) for record in records]
        self._add_branch(_Branch(entries))
        if replaced := [(record.payload, record.verdict) for record in proofs.replaced_records]:
            self._add_branch(_Branch(entries[: proofs.lock_size - len(replaced)] + replaced))
        for checkpoint in set(filter(None, proofs.checkpoints)) - self._checkpoints:
            with suppress(VerificationError):
                self._format.verify_checkpoint(self._manifest, checkpoint)
                self._checkpoints.add(checkpoint)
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
        self._checkpoints.add(checkpoint)

    def write_record(self, roll: Roll, directory: Path) -> ExportSummary:
        """Write all files but the result. If no entry is confirmed, there is no checkpoint file."""
        write_new_file(directory / MANIFEST_FILE, self._format.encode_manifest(self._manifest))
        roll.write(directory / ROLL_FILE)
        checkpoint, confirmed = self._select_checkpoint()
        if checkpoint is not None:
            write_new_file(directory / CHECKPOINT_FILE, encode_json_document(checkpoint))
        lost_count, unconfirmed_count = self._write_entries(confirmed, 0, directory), 0
        branches = [branch for branch in self._branches if branch.entries != confirmed]
        for number, branch in enumerate(branches, 1):
            pairs = zip(branch.entries, confirmed, strict=False)
            first_index = sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], pairs))
            branch_directory = directory / UNCONFIRMED_DIRECTORY / str(number)
            create_directory(branch_directory)
            self._write_entries(branch.entries, first_index, branch_directory)
            unconfirmed_count += len(branch.entries) - first_index
        return ExportSummary(len(confirmed), unconfirmed_count, lost_count)

    def _add_branch(self, branch: _Branch) -> None:
        if not any(other.extends(branch) for other in self._branches):
            self._branches = [other for other in self._branches if not branch.extends(other)]
            self._branches.append(branch)

    def _find_branch(self, checkpoint: Any) -> _Branch | None:
        matches = (
            item for item in self._branches if item.has_prefix(checkpoint.size, checkpoint.root)
        )
        return next(matches, None)

    def _select_checkpoint(self) -> tuple[Any, list[tuple[bytes, bytes]]]:
        """Return the largest checkpoint that is or extends the latest term's, and its entries.

        A later term contradicts an earlier commit only after a recovery, which supersedes it.
        """
        selected: Any = None
        entries: list[tuple[bytes, bytes]] = []
        for checkpoint in sorted(
            self._checkpoints, key=lambda item: (item.term, item.size), reverse=True
        ):
            branch = self._find_branch(checkpoint)
            if branch is None or checkpoint.size <= len(entries):
                continue
            if selected is None or branch.has_prefix(selected.size, selected.root):
                selected, entries = checkpoint, branch.entries[: checkpoint.size]
        return selected, entries

    def _write_entries(
        self, entries: list[tuple[bytes, bytes]], first_index: int, directory: Path
    ) -> int:
        """Write the ledger and the evidence from `first_index` on. Return the count without any."""
        encoder, lost_count = msgspec.json.Encoder(), 0
        with (
            create_file(directory / LEDGER_FILE) as ledger,
            create_file(directory / EVIDENCE_FILE) as evidence,
        ):
            for index, (payload, verdict) in enumerate(entries[first_index:], first_index):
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
