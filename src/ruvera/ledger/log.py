"""One server's log, kept consistent with its Merkle tree, its state machine and its disk."""

from array import array
from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from itertools import islice
from typing import Protocol

from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, hash_ledger_leaf
from ruvera.ledger.errors import CorruptLedgerError
from ruvera.ledger.incarnations import Incarnations
from ruvera.ledger.messages import LogRecord
from ruvera.ledger.store import LedgerStore

# The verdict of a record that the state machine has yet to judge.
NO_VERDICT = b""
# Replay and catch-up commit at stored checkpoints, which bounds their uncommitted entries.
CHECKPOINT_INTERVAL_ENTRIES = 1024
REPLAY_SLICE_ENTRIES = 256
CACHE_ENTRIES = 2048
MAX_UNSYNCED_ENTRIES = 4096
MAX_PENDING_CALLBACKS = 1024


class StateMachine(Protocol):
    """The deterministic application of the log."""

    def append(self, payload: bytes, known_verdict: bytes | None = None) -> bytes:
        """Apply `payload` speculatively and return its verdict, computing it unless known."""

    def truncate(self, size: int) -> None:
        """Undo the entries from index `size` on."""

    def commit(self, size: int) -> None:
        """Make the first `size` entries final."""


class Log:
    """Holds 68 bytes of memory for each entry, and the most recent records."""

    def __init__(self, store: LedgerStore, machine: StateMachine) -> None:
        self.checkpoint: Checkpoint | None = None
        self.committed_size = 0
        self.incarnations = Incarnations()
        self._store = store
        self._machine = machine
        self._tree = MerkleTree()
        self._terms = array("I")
        self._cache: deque[LogRecord] = deque()
        self._unsynced_count = 0
        self._stored_checkpoint_sizes: list[int] = []

    @property
    def size(self) -> int:
        """The number of entries, committed or not."""
        return len(self._terms)

    @property
    def is_backlogged(self) -> bool:
        """Whether the disk is so far behind that callers must not add work."""
        return (
            self._unsynced_count >= MAX_UNSYNCED_ENTRIES
            or self._store.pending_callback_count >= MAX_PENDING_CALLBACKS
        )

    def get_last_term(self, size: int) -> int:
        """Return the term of the last of the first `size` entries, or 0 if `size` is 0."""
        return self._terms[size - 1] if size else 0

    def get_root(self, size: int) -> bytes:
        """Return the Merkle root of the first `size` entries."""
        return self._tree.get_root(size)

    def replay_slice(self) -> bool:
        """Load the next stored records. Return whether the whole log is loaded."""
        records = self._store.read_records(self.size, REPLAY_SLICE_ENTRIES)
        for record in records:
            self._apply_record(record)
        checkpoint = self._store.read_checkpoint(len(self._stored_checkpoint_sizes))
        if checkpoint is not None and checkpoint.size <= self.size:
            self._stored_checkpoint_sizes.append(checkpoint.size)
            self.commit(checkpoint)
            return False
        if checkpoint is not None and not records:
            raise CorruptLedgerError(
                f"it has {self.size} entries, but {checkpoint.size} were committed"
            )
        return not records

    def append_records(self, records: Sequence[LogRecord]) -> None:
        """Add `records` at the end, judging those with NO_VERDICT, and start to write them."""
        if not records:
            return
        first_index = self.size
        judged_records = [self._apply_record(record) for record in records]
        self._cache.extend(judged_records)
        self._unsynced_count += len(records)
        self._store.write_records(first_index, judged_records)
        self._store.call_when_durable(lambda: self._evict_records(len(records)))

    def merge_records(self, first_index: int, records: Sequence[LogRecord]) -> None:
        """Store `records` from `first_index` on, replacing a suffix whose terms conflict."""
        for index, record in enumerate(records, first_index):
            if index < self.size and self._terms[index] != record.term:
                self._truncate(index)
            if index == self.size:
                self.append_records(records[index - first_index :])
                return

    def commit(self, checkpoint: Checkpoint) -> None:
        """Commit the entries under `checkpoint`, all of which this log must hold."""
        if checkpoint.size <= self.committed_size:
            return
        if self.get_root(checkpoint.size) != checkpoint.root:
            raise CorruptLedgerError(
                f"its first {checkpoint.size} entries differ from those that a majority signed"
            )
        self.checkpoint, self.committed_size = checkpoint, checkpoint.size
        sizes = self._stored_checkpoint_sizes
        if checkpoint.size >= (sizes[-1] if sizes else 0) + CHECKPOINT_INTERVAL_ENTRIES:
            self._store.write_checkpoint(len(sizes), checkpoint)
            sizes.append(checkpoint.size)
        self._machine.commit(checkpoint.size)

    def find_checkpoint(self, min_size: int, max_size: int) -> Checkpoint | None:
        """Return the largest known checkpoint with a size from `min_size` to `max_size`."""
        if self.committed_size <= max_size:
            return self.checkpoint if self.committed_size >= min_size else None
        count = bisect_right(self._stored_checkpoint_sizes, max_size)
        if count and self._stored_checkpoint_sizes[count - 1] >= min_size:
            return self._store.read_checkpoint(count - 1)
        return None

    def read_records(self, first_index: int, end_index: int) -> list[LogRecord]:
        """Return the records from `first_index` up to, but excluding, `end_index`."""
        cache_start = self.size - len(self._cache)
        stored_count = min(end_index, cache_start) - first_index
        records = self._store.read_records(first_index, stored_count) if stored_count > 0 else []
        if len(records) < stored_count:
            raise CorruptLedgerError(f"entry {first_index + len(records)} is missing")
        if end_index > cache_start:
            offset = max(first_index - cache_start, 0)
            records.extend(islice(self._cache, offset, end_index - cache_start))
        return records

    def prove_entry(self, index: int) -> ProvenEntry:
        """Return the committed entry at `index` with its proof under the current checkpoint."""
        if self.checkpoint is None or not 0 <= index < self.committed_size:
            raise IndexError(f"index {index} is outside {self.committed_size} committed entries")
        (record,) = self.read_records(index, index + 1)
        proof = self._tree.prove_inclusion(index, self.committed_size)
        return ProvenEntry(index, record.payload, record.verdict, proof, self.checkpoint)

    def _apply_record(self, record: LogRecord) -> LogRecord:
        if record.verdict == NO_VERDICT:
            record = LogRecord(record.term, record.payload, self._machine.append(record.payload))
        else:
            self._machine.append(record.payload, record.verdict)
        self.incarnations.record_entry(self.size, record.payload)
        self._tree.append(hash_ledger_leaf(record.payload, record.verdict))
        self._terms.append(record.term)
        return record

    def _truncate(self, size: int) -> None:
        if size < self.committed_size:
            raise CorruptLedgerError(f"committed entry {size} differs from the leader's")
        for _ in range(min(self.size - size, len(self._cache))):
            self._cache.pop()
        del self._terms[size:]
        self._tree.truncate(size)
        self.incarnations.truncate(size)
        self._machine.truncate(size)
        self._store.truncate_records(size)

    def _evict_records(self, synced_count: int) -> None:
        # Storage need not return unsynced records, so those stay in the cache.
        self._unsynced_count -= synced_count
        for _ in range(len(self._cache) - max(CACHE_ENTRIES, self._unsynced_count)):
            self._cache.popleft()
