"""One server's log, kept consistent with its Merkle tree, its state machine and its disk."""

from array import array
from bisect import bisect_right
from collections.abc import Callable, Collection, Sequence
from copy import deepcopy
from functools import partial
from typing import NamedTuple, Protocol

from ruvera.consensus.errors import CorruptLedgerError
from ruvera.consensus.messages import Lock, LogRecord, View
from ruvera.consensus.payloads import decode_consensus_entry, has_consensus_tag, read_started_term
from ruvera.consensus.rejoin import (
    Incarnations,
    compute_recovery_nonce,
    is_recorded_recovery,
)
from ruvera.consensus.safety import FIRST_LOCK
from ruvera.consensus.store import LedgerStore, StoredLock
from ruvera.consensus.tree import LogTree
from ruvera.election.checkpoint import (
    Checkpoint,
    ProvenEntry,
    QuorumKind,
    hash_ledger_leaf,
)
from ruvera.election.entries import (
    Recovered,
    try_decode_entry,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import InvariantError
from ruvera.runtime import SnapshotWriter

# The verdict of a record that the state machine has yet to judge.
NO_VERDICT = b""
# A catch-up commits at stored checkpoints, which bounds its uncommitted entries.
CHECKPOINT_INTERVAL_ENTRIES = 1024
REPLAY_SLICE_ENTRIES = 256
# Applying this many entries takes about a second, and a snapshot up to 0.2 s of CPU time.
SNAPSHOT_INTERVAL_ENTRIES = 65_536
CACHE_ENTRIES = 2048
MAX_UNSYNCED_ENTRIES = 4096
MAX_PENDING_CALLBACKS = 1024
# Far below MAX_UNSYNCED_ENTRIES, so that a leader cannot make a passive server backlogged.
MAX_UNFLUSHED_ENTRIES = 256


class CommitSummary(NamedTuple):
    """What the choice of a branch needs of the committed state."""

    ballot_count: int
    closed_index: int | None  # Of the close or the cancellation.
    retired_roots: Collection[bytes]  # Of the checkpoints that were reported before a recovery.


class StateMachine(Protocol):
    """The deterministic application of the log."""

    def is_admissible(self, payload: bytes) -> bool:
        """Check the signatures in `payload` whose validity no other entry can change."""

    def append(
        self,
        payload: bytes,
        known_verdict: bytes | None = None,
        is_prevalidated: bool = False,
        get_root: Callable[[int], bytes] | None = None,
    ) -> bytes:
        """Apply `payload` speculatively and return its verdict, computing it unless known.

        If `is_prevalidated`, an honest server has found `payload` admissible. `get_root(size)`
        returns the Merkle root of any number of the earlier entries.
        """

    def truncate(self, size: int) -> None:
        """Undo the entries from index `size` on."""

    def commit(self, size: int) -> None:
        """Make the first `size` entries final."""

    def get_recovery_digest(self, size: int) -> bytes:
        """Return the recovery digest after the first `size` entries, committed or not."""

    def summarize_commits(self) -> CommitSummary:
        """Return the summary of the committed entries."""

    def create_snapshot(self, root: bytes) -> SnapshotWriter:
        """Return the writer of a snapshot of the entries now committed, whose root is `root`."""

    def load_snapshot(
        self, snapshot: memoryview
    ) -> Callable[[bytes, Callable[[int], tuple[bytes, bytes]]], bool]:
        """Decode `snapshot`, and return `restore(root, read_entry)`.

        That commits the entries under `root` at once, unless `snapshot` is not valid for them.
        """


class Log:
    """Holds 72 bytes of memory for each entry, and the most recent records."""

    def __init__(
        self, manifest: Manifest, store: LedgerStore, machine: StateMachine, server_index: int = 0
    ) -> None:
        self.checkpoint: Checkpoint | None = None
        self.committed_size = 0
        self.incarnations = Incarnations(manifest)
        self.recovery_indexes: list[int] = []
        self.tree = LogTree()
        self._manifest = manifest
        self._store = store
        self._stored_lock = store.read_lock() or StoredLock(FIRST_LOCK)
        self._machine = machine
        self._saved_checkpoint: Checkpoint | None = None
        self._terms = array("Q")
        self._cache: list[LogRecord] = []
        self._unsynced_count = 0
        self._stored_checkpoint_sizes: list[int] = []
        self._server_index = server_index
        # Decoding takes up to 0.3 s and cannot be sliced, so it precedes the server's listening.
        self._snapshot_size, snapshot = store.read_snapshot()
        self._restore_state = machine.load_snapshot(snapshot) if self._snapshot_size else None
        # How many stored entries the state machine has, or None until all of them are verified.
        self._replayed_size: int | None = None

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

    @property
    def lock(self) -> Lock:
        """The highest certificate. Its entries are kept even if the log replaces them."""
        return self._stored_lock.lock

    def set_lock(self, lock: Lock) -> None:
        """Store `lock`, whose entries this log holds."""
        self._write_lock(StoredLock(lock))

    def restore_locked_entries(self) -> None:
        """Make `lock` a prefix of this log again."""
        lock, records = self.lock, self._stored_lock.replaced_records
        if not self.has_prefix(lock.size, lock.root):
            known_count = self.count_known_records(lock.size - len(records), records)
            self.truncate(lock.size - len(records) + known_count)
            self.append_records(records[known_count:])

    def is_stored(self, size: int, root: bytes) -> bool:
        """Return whether this log has that prefix, or keeps it as its replaced `lock`."""
        return self.has_prefix(size, root) or (size, root) == (self.lock.size, self.lock.root)

    def read_locked_slice(
        self, first_index: int, end_index: int
    ) -> tuple[list[LogRecord], LogTree]:
        """Return those records of `lock`, and its tree, although this log has replaced some."""
        replaced = self._stored_lock.replaced_records
        shared_size, tree = self.lock.size - len(replaced), deepcopy(self.tree)
        tree.truncate(shared_size)
        tree.extend([hash_ledger_leaf(record.payload, record.verdict) for record in replaced])
        records = self.read_records(first_index, min(end_index, shared_size))
        records += replaced[max(first_index - shared_size, 0) : max(end_index - shared_size, 0)]
        return records, tree

    def contradicts_lock(self, lock: Lock, size: int, root: bytes) -> bool:
        """Return whether this log has that prefix, and the stored `lock` differs within it."""
        records = self._stored_lock.replaced_records
        first_index = lock.size - len(records)
        if not records or first_index >= size or not self.has_prefix(size, root):
            return False
        return first_index + self.count_known_records(first_index, records) < min(size, lock.size)

    def get_recovery_digest(self, size: int) -> bytes:
        """Return the recovery digest of the election state after the first `size` entries."""
        return self._machine.get_recovery_digest(size) if self.recovery_indexes else b""

    def summarize_commits(self) -> CommitSummary:
        """Return the state machine's summary of the committed entries."""
        return self._machine.summarize_commits()

    def get_nonce(self, server: int, size: int) -> bytes:
        """Return the latest nonce of `server` in the first `size` entries, or an empty one."""
        return self.incarnations.get_nonce(server, size)

    def compute_nonces_digest(self) -> bytes:
        """Return the root up to the last committed rejoin, which determines their nonces."""
        return self.get_root(self.incarnations.find_last_change(self.committed_size))

    def begins_view(self, view: View, size: int) -> bool:
        """Return whether TermStarted, and in a recovery Recovered, follow the base of `view`.

        So every entry is attributed to the leader that appended it, and no recovery is hidden.
        """
        index, is_recovery = view.base.size, view.kind is QuorumKind.RECOVERY
        if size < index + 1 + is_recovery or self.get_last_term(index + 1) != view.term:
            return False
        return not is_recovery or self._is_recovered(view)

    def has_prefix(self, size: int, root: bytes) -> bool:
        """Return whether the first `size` entries exist and have the Merkle root `root`."""
        return size <= self.size and self.get_root(size) == root

    def get_last_term(self, size: int) -> int:
        """Return the term of the last of the first `size` entries, or 0 if `size` is 0."""
        return self._terms[size - 1] if size else 0

    def get_root(self, size: int) -> bytes:
        """Return the Merkle root of the first `size` entries."""
        return self.tree.get_root(size)

    def replay_slice(self) -> bool:
        """Load the next stored records. Return whether the whole log is loaded.

        All records are verified first. Only those after the snapshot then run the state machine.
        """
        if self._replayed_size is None:
            if self._verify_slice():
                self._replayed_size = self._snapshot_size = self._restore_snapshot()
            return False
        first_index = self._replayed_size
        self._replayed_size = min(first_index + REPLAY_SLICE_ENTRIES, self.size)
        for record in self.read_records(first_index, self._replayed_size):
            self._machine.append(record.payload, record.verdict, False)
        if first_index < self.committed_size:
            self._machine.commit(min(self._replayed_size, self.committed_size))
        return self._replayed_size == self.size

    def append_records(self, records: Sequence[LogRecord], is_prevalidated: bool = False) -> None:
        """Add `records` at the end, judging those with NO_VERDICT.

        Their terms follow from the TermStarted entries, since no root covers `LogRecord.term`.
        """
        if not records:
            return
        first_index, term = self.size, self.get_last_term(self.size)
        judged_records: list[LogRecord] = []

        def index_judged_records() -> None:
            self._index_records(judged_records[self.size - first_index :])

        def get_root(size: int) -> bytes:
            index_judged_records()
            return self.get_root(size)

        for record in records:
            if (started_term := read_started_term(record.payload)) > term:
                term = started_term
            known_verdict = record.verdict or None
            verdict = self._machine.append(record.payload, known_verdict, is_prevalidated, get_root)
            judged_records.append(LogRecord(term, record.payload, known_verdict or verdict))
        index_judged_records()
        self._cache.extend(judged_records)
        self._unsynced_count += len(records)
        on_durable = partial(self._evict_records, len(records))
        self._store.write_records(first_index, judged_records, on_durable)
        if self._unsynced_count > MAX_UNFLUSHED_ENTRIES:
            self._store.flush_writes()

    def count_known_records(self, first_index: int, records: Sequence[LogRecord]) -> int:
        """Return how many leading `records` have this log's payloads from `first_index` on."""
        own_records = self.read_records(first_index, min(first_index + len(records), self.size))
        for known_count, (own, other) in enumerate(zip(own_records, records, strict=False)):
            if own.payload != other.payload:
                return known_count
        return len(own_records)

    def truncate(self, size: int) -> None:
        """Remove the uncommitted entries from index `size` on, if there are any."""
        if size < self.committed_size:
            raise InvariantError(f"cannot truncate committed entry {size}")
        if size >= self.size:
            return
        replaced_records = self._stored_lock.replaced_records
        if records := self.read_records(size, self.lock.size - len(replaced_records)):
            self._write_lock(StoredLock(self.lock, (*records, *replaced_records)))
        del self._cache[size - self.size :]
        del self._terms[size:]
        self.tree.truncate(size)
        self.incarnations.truncate(size)
        self.recovery_indexes = [index for index in self.recovery_indexes if index < size]
        self._machine.truncate(size)
        self._store.truncate_records(size)

    def commit(self, checkpoint: Checkpoint) -> None:
        """Commit the entries under `checkpoint`, all of which this log must hold."""
        if self._adopt_checkpoint(checkpoint):
            self._machine.commit(checkpoint.size)

    def save_checkpoint(self) -> None:
        """Store `checkpoint`, so that its entries stay committed after a restart."""
        if self.checkpoint is not None and self.checkpoint is not self._saved_checkpoint:
            self._saved_checkpoint = self.checkpoint
            self._store.write_latest_checkpoint(self.checkpoint)
            if self.committed_size >= self._compute_next_snapshot_size():
                self._snapshot_size = self.committed_size
                writer = self._machine.create_snapshot(self.checkpoint.root)
                self._store.write_snapshot(self._snapshot_size, writer)
        self._store.flush_writes()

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
        if end_index > max(cache_start, first_index):
            offset = max(first_index - cache_start, 0)
            records += self._cache[offset : end_index - cache_start]
        return records

    def prove_entry(self, index: int) -> ProvenEntry:
        """Return the committed entry at `index` with its proof under the current checkpoint."""
        if self.checkpoint is None or not 0 <= index < self.committed_size:
            raise IndexError(f"index {index} is outside {self.committed_size} committed entries")
        (record,) = self.read_records(index, index + 1)
        proof = self.tree.prove_inclusion(index, self.committed_size)
        return ProvenEntry(index, record.payload, record.verdict, proof, self.checkpoint)

    def _index_records(self, records: Sequence[LogRecord]) -> None:
        for index, record in enumerate(records, self.size):
            if has_consensus_tag(record.payload):
                entry = try_decode_entry(record.payload)
                self.incarnations.record_entry(index, entry)
                if is_recorded_recovery(self._manifest, entry, index):
                    self.recovery_indexes.append(index)
        self.tree.extend([hash_ledger_leaf(record.payload, record.verdict) for record in records])
        self._terms.extend([record.term for record in records])

    def _adopt_checkpoint(self, checkpoint: Checkpoint) -> bool:
        """Return whether `checkpoint` commits further entries, after verifying that it has them."""
        if checkpoint.size <= self.committed_size:
            return False
        if checkpoint.size > self.size:
            raise CorruptLedgerError(
                f"it has {self.size} entries, but {checkpoint.size} were committed"
            )
        if self.get_root(checkpoint.size) != checkpoint.root:
            raise CorruptLedgerError(
                f"its first {checkpoint.size} entries differ from those that a quorum signed"
            )
        self.checkpoint, self.committed_size = checkpoint, checkpoint.size
        sizes = self._stored_checkpoint_sizes
        interval = CHECKPOINT_INTERVAL_ENTRIES
        # This row makes its transaction a compaction.
        if checkpoint.size >= (self._compute_next_size(sizes[-1], interval) if sizes else interval):
            self._store.write_checkpoint(len(sizes), checkpoint)
            sizes.append(checkpoint.size)
        return True

    def _verify_slice(self) -> bool:
        """Index the next stored records. Return whether all records and checkpoints are read."""
        records = self._store.read_records(self.size, REPLAY_SLICE_ENTRIES)
        self._index_records(records)
        if records:
            return False
        while checkpoint := self._store.read_checkpoint(len(self._stored_checkpoint_sizes)):
            self._stored_checkpoint_sizes.append(checkpoint.size)
            self._adopt_checkpoint(checkpoint)
        for checkpoint in (self._store.read_latest_checkpoint(), self.lock.certificate):
            if checkpoint is not None:
                self._adopt_checkpoint(checkpoint)
        return True

    def _compute_next_snapshot_size(self) -> int:
        # The first snapshot follows at least one interval.
        min_size = max(self._snapshot_size, SNAPSHOT_INTERVAL_ENTRIES - 1)
        return self._compute_next_size(min_size, SNAPSHOT_INTERVAL_ENTRIES)

    def _compute_next_size(self, size: int, interval: int) -> int:
        """Return the first of this server's sizes after `size`, which are `interval` apart.

        Each server has its own offset, so that no round waits for the slow writes of a quorum.
        """
        offset = interval * self._server_index // self._manifest.server_count
        return offset + interval * ((size - offset) // interval + 1)

    def _restore_snapshot(self) -> int:
        """Return how many entries the state machine has restored from the stored snapshot."""

        def read_entry(index: int) -> tuple[bytes, bytes]:
            (record,) = self.read_records(index, index + 1)
            return record.payload, record.verdict

        size, restore_state, self._restore_state = self._snapshot_size, self._restore_state, None
        if restore_state is None or size > self.committed_size:
            return 0
        return size if restore_state(self.get_root(size), read_entry) else 0

    def _is_recovered(self, view: View) -> bool:
        manifest, term, index = self._manifest, view.term, view.base.size + 1
        entry = decode_consensus_entry(self.read_records(index, index + 1)[0].payload)
        if not isinstance(entry, Recovered) or (entry.term, entry.index) != (term, index):
            return False
        has_nonce = entry.nonce == compute_recovery_nonce(view.votes)
        return has_nonce and is_recorded_recovery(manifest, entry, index)

    def _write_lock(self, stored_lock: StoredLock) -> None:
        self._stored_lock = stored_lock
        self._store.write_lock(stored_lock)

    def _evict_records(self, synced_count: int) -> None:
        # Storage need not return unsynced records, so those stay in the cache.
        self._unsynced_count -= synced_count
        del self._cache[: -max(CACHE_ENTRIES, self._unsynced_count)]
