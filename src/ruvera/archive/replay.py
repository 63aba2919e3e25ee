"""Replays the ledger of an earlier release's record, and answers who is counted."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from ruvera.archive.entries import LedgerLine, SubtotalCommitted, decode_entry, restore_ledger_entry
from ruvera.archive.evidence import name_faulty_part
from ruvera.archive.manifest import decode_manifest
from ruvera.archive.receipt import (
    RECEIPT_VERSION,
    Checkpoint,
    ProvenEntry,
    Receipt,
    verify_checkpoint,
)
from ruvera.archive.result import (
    STORED_RESULT_VERSION,
    StoredResult,
    build_stored_result,
    verify_stored_result,
)
from ruvera.archive.roll import ArchivedRoll
from ruvera.archive.rules import judge_entry
from ruvera.archive.state import ArchivedState
from ruvera.audit.ledger_replay import UnverifiedSubtotal, describe_verdict
from ruvera.audit.record_reader import RecordFiles
from ruvera.audit.verify import MissingResultFileError, verify_fingerprint
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.amendments import AmendmentLog
from ruvera.election.credentials import Credential
from ruvera.election.electorate import Electorate
from ruvera.election.entries import decode_verdict, encode_verdict
from ruvera.election.record import CHECKPOINT_FILE, EVIDENCE_FILE, LEDGER_FILE, RESULT_FILE
from ruvera.election.record_lines import EvidenceLine
from ruvera.errors import InputError, VerificationError

# This bounds the copy out of a ZIP archive. The header, the key and the tree of one voter have 80.
_MAX_ROLL_BYTES_PER_VOTER = 100


class SubtotalEvidence(NamedTuple):
    """An accepted subtotal with its unverified evidence."""

    ledger_index: int
    entry: SubtotalCommitted
    evidence: bytes

    def describe(self) -> str:
        """Return the start of a message about a fault in `evidence`."""
        cluster_id = self.entry.subtotal.cluster_id.hex()
        return f"evidence of ledger entry {self.ledger_index} (cluster {cluster_id}) is invalid"


class RecordReplay:
    """A record whose manifest, checkpoint and roll are verified.

    The other attributes and the queries are valid once `replay_entries` has ended.
    """

    def __init__(self, files: RecordFiles, expected_digest: bytes | None) -> None:
        self.files = files
        self.manifest = manifest = files.read_manifest(decode_manifest)
        self.stored_result = files.read_result(StoredResult, STORED_RESULT_VERSION)
        self.checkpoint = files.read_checkpoint(Checkpoint)
        verify_fingerprint(manifest, expected_digest)
        with name_faulty_part(f"{CHECKPOINT_FILE} is not signed by a quorum for this manifest"):
            verify_checkpoint(manifest, self.checkpoint)
        self.roll_path = files.extract_roll(_MAX_ROLL_BYTES_PER_VOTER * manifest.roll_size)
        try:
            roll = ArchivedRoll.open(self.roll_path)
        except InputError as error:
            raise VerificationError(str(error)) from error
        roll.verify_content(manifest)
        self.state, self.tree = ArchivedState(manifest), MerkleTree()
        self.electorate = Electorate(roll, self.state.amendments)
        self.size_at_result = 0
        self.unverified_subtotals: list[UnverifiedSubtotal] = []

    def replay_entries(self) -> Iterator[SubtotalEvidence]:
        """Verify each entry and then the root. The caller verifies the yielded evidence."""
        evidence_lines = self.files.read_lines(EVIDENCE_FILE, EvidenceLine)
        for line in self.files.read_lines(LEDGER_FILE, LedgerLine):
            if entry := self._replay_line(line):
                item, subtotal = next(evidence_lines, None), entry.subtotal
                if not item or (item.ledger_index, item.cluster_id) != (
                    line.index,
                    subtotal.cluster_id.hex(),
                ):
                    raise VerificationError(
                        f"evidence of ledger entry {line.index} is missing or misplaced"
                    )
                if item.evidence:
                    yield SubtotalEvidence(line.index, entry, item.evidence)
                else:
                    self.unverified_subtotals.append(
                        UnverifiedSubtotal(line.index, len(subtotal.voter_indexes))
                    )
            if not self.size_at_result and self.state.counts is not None:
                self.size_at_result = self.state.size
        size = self.state.size
        if size != self.checkpoint.size:
            raise VerificationError(
                f"{LEDGER_FILE} has {size} entries, but {CHECKPOINT_FILE} has size "
                f"{self.checkpoint.size}"
            )
        if item := next(evidence_lines, None):
            raise VerificationError(f"evidence of ledger entry {item.ledger_index} has no subtotal")
        if self.tree.get_root(size) != self.checkpoint.root:
            raise VerificationError(f"{LEDGER_FILE} does not have the root in {CHECKPOINT_FILE}")

    def verify_result(self, message_prefix: str = "") -> StoredResult:
        """Return the verified result. `message_prefix` starts the error if there is none."""
        state = self.state
        if state.counts is None:
            cause = state.decryption_error or f"it ends in the phase {state.phase.value!r}"
            raise VerificationError(f"{message_prefix}the ledger has no result: {cause}")
        if self.stored_result is None:
            raise MissingResultFileError(f"{message_prefix}the record is missing {RESULT_FILE}")
        result = build_stored_result(self.manifest, state.counts, state.amendments.member_count)
        verify_stored_result(self.stored_result, result)
        return result

    def prove_entries(self, indexes: set[int]) -> Iterator[ProvenEntry]:
        """Yield the entries at `indexes` in their order, with proofs under the checkpoint."""
        for line in self.files.read_lines(LEDGER_FILE, LedgerLine):
            if line.index in indexes:
                proof = self.tree.prove_inclusion(line.index, self.tree.size)
                yield ProvenEntry(line.index, *restore_ledger_entry(line), proof, self.checkpoint)

    def get_amendments(self) -> AmendmentLog:
        """Return the committed amendments."""
        return self.state.amendments

    def get_voted_flags(self, index_count: int, first_index: int = 0) -> bytes:
        """Return 1 if counted, or else 0, for the voters from `first_index` to `index_count`."""
        voters = range(first_index, index_count)
        return bytes(self.state.get_receipt_index(voter) is not None for voter in voters)

    def get_receipts(self, voter_indexes: Sequence[int]) -> list[Receipt | None]:
        """Return the receipt of each voter, or None if it has none."""
        indexes = [self.state.get_receipt_index(voter) for voter in voter_indexes]
        entries = self.prove_entries({index for index in indexes if index is not None})
        entries_by_index = {entry.index: entry for entry in entries}
        return [
            None
            if index is None
            else Receipt(RECEIPT_VERSION, self.manifest.digest, voter, entries_by_index[index])
            for voter, index in zip(voter_indexes, indexes, strict=True)
        ]

    def is_on_roll(self, credential: Credential) -> bool:
        """Return whether `credential` is the final code of a member."""
        voter, key = credential.voter_index, self.manifest.derive_voter_key(credential).public_key
        return self.state.amendments.has_key(voter) and self.electorate.get_public_key(voter) == key

    def _replay_line(self, line: LedgerLine) -> SubtotalCommitted | None:
        """Apply `line`, and return its entry if that is an accepted subtotal."""
        state = self.state
        if line.index != state.size:
            raise VerificationError(
                f"{LEDGER_FILE} has the index {line.index}, expected {state.size}"
            )
        with name_faulty_part(f"ledger entry {line.index} was changed"):
            payload, recorded_verdict = restore_ledger_entry(line)
        entry, version = decode_entry(payload, recorded_verdict), int.from_bytes(payload[:1])
        verdict = judge_entry(state, entry, version)
        if encode_verdict(verdict) != recorded_verdict:
            raise VerificationError(
                f"ledger entry {line.index} ({line.type}) is recorded as "
                f"{describe_verdict(decode_verdict(recorded_verdict))}, but by the rules it is "
                f"{describe_verdict(verdict)}"
            )
        state.apply_entry(entry, verdict, version)
        self.tree.append(bytes.fromhex(line.leaf_hash))
        return entry if verdict.is_accepted and isinstance(entry, SubtotalCommitted) else None
