"""Answers who has voted from a record, after the servers have stopped."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from ruvera.api.voted_flags import compute_voted_flags
from ruvera.audit.cancellation import raise_if_cancelled
from ruvera.audit.ledger_replay import LedgerReplay
from ruvera.audit.record_reader import RecordReader, open_record
from ruvera.audit.verify import verify_ledger
from ruvera.election.amendments import AmendmentLog
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import RECEIPT_VERSION, Receipt, verify_receipt
from ruvera.election.record import LEDGER_FILE
from ruvera.election.record_lines import LedgerLine, restore_ledger_entry


class RecordLedger:
    """The ledger of the open record `reader`, which `replay` has verified."""

    def __init__(self, reader: RecordReader, replay: LedgerReplay) -> None:
        self._reader = reader
        self._replay = replay

    def get_amendments(self) -> AmendmentLog:
        """Return the committed amendments."""
        return self._replay.state.amendments

    def get_voted_flags(self, index_count: int, first_index: int = 0) -> bytes:
        """Return the VotedFlag of each voter from `first_index` to `index_count`, exclusive."""
        voters = range(first_index, index_count)
        return compute_voted_flags(self._replay.state, voters).ljust(len(voters), b"\0")

    def get_receipts(self, voter_indexes: Sequence[int]) -> list[Receipt | None]:
        """Return the verified receipt of each voter, or None if it has none."""
        raise_if_cancelled(self._replay)
        indexes = {voter: self._get_receipt_index(voter) for voter in voter_indexes}
        receipt_indexes = set(indexes.values())
        lines: dict[int | None, LedgerLine] = {
            line.index: line
            for line in self._reader.read_lines(LEDGER_FILE, LedgerLine)
            if line.index in receipt_indexes
        }
        return [
            self._build_receipt(voter, lines[indexes[voter]]) if indexes[voter] in lines else None
            for voter in voter_indexes
        ]

    def is_on_roll(self, credential: Credential) -> bool:
        """Return whether `credential` is the final code of a member."""
        voter_index, electorate = credential.voter_index, self._replay.electorate
        public_key = self._reader.manifest.derive_voter_key(credential).public_key
        return (
            electorate.amendments.has_key(voter_index)
            and electorate.get_public_key(voter_index) == public_key
        )

    def _get_receipt_index(self, voter_index: int) -> int | None:
        state = self._replay.state
        is_known = voter_index < state.amendments.index_count
        return state.get_receipt_index(voter_index) if is_known else None

    def _build_receipt(self, voter_index: int, line: LedgerLine) -> Receipt:
        manifest, tree = self._reader.manifest, self._replay.tree
        payload, verdict = restore_ledger_entry(line)
        proof = tree.prove_inclusion(line.index, tree.size)
        entry = ProvenEntry(line.index, payload, verdict, proof, self._reader.checkpoint)
        receipt = Receipt(RECEIPT_VERSION, manifest.digest, voter_index, entry)
        verify_receipt(manifest, receipt)
        return receipt


@contextmanager
def open_record_ledger(path: Path, manifest: Manifest) -> Iterator[RecordLedger]:
    """Open the record at `path`, which must hold the whole ledger of the election `manifest`."""
    with open_record(path) as reader:
        yield RecordLedger(reader, verify_ledger(reader, manifest.digest))
