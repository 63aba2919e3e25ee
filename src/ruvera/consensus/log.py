"""One server's log, kept consistent with its Merkle tree, its state machine and its disk."""

from array import array
from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from functools import partial
from itertools import islice
from typing import Protocol

from ruvera.consensus.errors import CorruptLedgerError
from ruvera.consensus.incarnations import Incarnations
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.payloads import read_started_term
from ruvera.consensus.store import LedgerStore
from ruvera.consensus.tree import LogTree
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, hash_ledger_leaf
from ruvera.election.manifest import Manifest
from ruvera.errors import InvariantError

# The verdict of a record that the state machine has yet to judge.
NO_VERDICT = b""
# Replay and catch-up commit at stored checkpoints, which bounds their uncommitted entries.
CHECKPOINT_INTERVAL_ENTRIES = 1024
REPLAY_SLICE_ENTRIES = 256
CACHE_ENTRIES = 2048
MAX_UNSYNCED_ENTRIES = 4096
MAX_PENDING_CALLBACKS = 1024
# Far below MAX_UNSYNCED_ENTRIES, so that a leader cannot make a passive server backlogged.
MAX_DEFERRED_ENTRIES = 128


def get_rank(checkpoint: Checkpoint | None) -> tuple[int, int, bytes]:
    """Return the key by which one checkpoint wins a fork against another."""
    return (checkpoint.term, checkpoint.size, checkpoint.root) if checkpoint else (0, 0, b"")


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

    def __init__(self, manifest: Manifest, store: LedgerStore, machine: StateMachine) -> None:
        self.checkpoint: Checkpoint | None = None
        # The latest committed checkpoint whose signatures this server has verified.
        self.verified_checkpoint: Checkpoint | None = None
        # A verified checkpoint of another branch, which outranked `verified_checkpoint`.
        self.rival_checkpoint = store.read_rival_checkpoint()
        self.committed_size = 0
        self.incarnations = Incarnations(manifest)
        self.tree = LogTree()
        self._store = store
        self._machine = machine
        self._saved_checkpoint: Checkpoint | None = None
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

    @property
    def is_on_losing_branch(self) -> bool:
        """Whether this log contradicts `rival_checkpoint`."""
        return self.rival_checkpoint is not None and self.contradicts(self.rival_checkpoint)

    @property
    def position(self) -> tuple[int, int]:
        """The last term and the size. A losing branch has term 0, and so loses elections too."""
        return (0 if self.is_on_losing_branch else self.get_last_term(self.size)), self.size

    def record_rival(self, checkpoint: Checkpoint) -> None:
        """Store the verified `checkpoint` of another branch, unless a higher one is known."""
        if get_rank(checkpoint) > get_rank(self.rival_checkpoint):
            self.rival_checkpoint = checkpoint
            self._store.write_rival_checkpoint(checkpoint)

    def has_prefix(self, size: int, root: bytes) -> bool:
        """Return whether the first `size` entries exist and have the Merkle root `root`."""
        return size <= self.size and self.get_root(size) == root

    def contradicts(self, checkpoint: Checkpoint) -> bool:
        """Return whether this log has passed `checkpoint` without its entries."""
        has_passed = (self.get_last_term(self.size), self.size) >= (
            checkpoint.term,
            checkpoint.size,
        )
        return has_passed and not self.has_prefix(checkpoint.size, checkpoint.root)

    def get_last_term(self, size: int) -> int:
        """Return the term of the last of the first `size` entries, or 0 if `size` is 0."""
        return self._terms[size - 1] if size else 0

    def get_root(self, size: int) -> bytes:
        """Return the Merkle root of the first `size` entries."""
        return self.tree.get_root(size)

    def replay_slice(self) -> bool:
        """Load the next stored records. Return whether the whole log is loaded."""
        records = self._store.read_records(self.size, REPLAY_SLICE_ENTRIES)
        for record in records:
            self._apply_record(record.term, record)
        checkpoint = self._store.read_checkpoint(len(self._stored_checkpoint_sizes))
        if checkpoint is not None and (checkpoint.size <= self.size or not records):
            self._stored_checkpoint_sizes.append(checkpoint.size)
            self.commit(checkpoint, is_verified=True)
            return False
        if not records and (checkpoint := self._store.read_latest_checkpoint()):
            self.commit(checkpoint, is_verified=True)
            self._saved_checkpoint = self.verified_checkpoint
        return not records

    def append_records(self, records: Sequence[LogRecord], may_defer: bool = False) -> None:
        """Add `records` at the end, judging those with NO_VERDICT, and start to write them.

        With `may_defer`, they can wait for the next write, which saves an fsync.
        Their terms follow from the TermStarted entries, since no root covers `LogRecord.term`.
        """
        first_index, term, judged_records = self.size, self.get_last_term(self.size), []
        for record in records:
            term = max(term, read_started_term(record.payload))
            judged_records.append(self._apply_record(term, record))
        self._cache.extend(judged_records)
        self._unsynced_count += len(records)
        on_durable = partial(self._evict_records, len(records))
        if may_defer and self._unsynced_count <= MAX_DEFERRED_ENTRIES:
            self._store.defer_records(first_index, judged_records, on_durable)
        else:
            self._store.write_records(first_index, judged_records)
            self._store.call_when_durable(on_durable)

    def count_known_records(self, first_index: int, records: Sequence[LogRecord]) -> int:
        """Return how many leading `records` have this log's payloads from `first_index` on."""
        own_records = self.read_records(first_index, min(first_index + len(records), self.size))
        for known_count, (own, other) in enumerate(zip(own_records, records, strict=False)):
            if own.payload != other.payload:
                return known_count
        return len(own_records)

    def replace_suffix(
        self, first_index: int, records: Sequence[LogRecord], may_defer: bool
    ) -> None:
        """Replace the uncommitted entries from `first_index` on, if any, with `records`."""
        if first_index < self.size:
            self._truncate(first_index)
        self.append_records(records, may_defer)

    def commit(self, checkpoint: Checkpoint, *, is_verified: bool) -> None:
        """Commit the entries under `checkpoint`, all of which this log must hold."""
        if checkpoint.size <= self.committed_size:
            return
        if checkpoint.size > self.size:
            raise CorruptLedgerError(
                f"it has {self.size} entries, but {checkpoint.size} were committed"
            )
        if self.get_root(checkpoint.size) != checkpoint.root:
            raise CorruptLedgerError(
                f"its first {checkpoint.size} entries differ from those that a majority signed"
            )
        self.checkpoint, self.committed_size = checkpoint, checkpoint.size
        if is_verified:
            self.mark_verified(checkpoint)
        self._machine.commit(checkpoint.size)

    def mark_verified(self, checkpoint: Checkpoint) -> None:
        """Record that a majority signed the committed `checkpoint`. Only such ones are stored."""
        self.verified_checkpoint = checkpoint
        if get_rank(checkpoint) >= get_rank(self.rival_checkpoint):
            self.rival_checkpoint = None
        if self.should_store(checkpoint):
            self._store.write_checkpoint(len(self._stored_checkpoint_sizes), checkpoint)
            self._stored_checkpoint_sizes.append(checkpoint.size)

    def should_store(self, checkpoint: Checkpoint) -> bool:
        """Return whether `checkpoint` is far enough from the last numbered one to be the next."""
        sizes = self._stored_checkpoint_sizes
        return checkpoint.size >= (sizes[-1] if sizes else 0) + CHECKPOINT_INTERVAL_ENTRIES

    def save_verified_checkpoint(self) -> None:
        """Store `verified_checkpoint`, so that its entries stay committed after a restart."""
        checkpoint = self.verified_checkpoint
        if checkpoint is not None and checkpoint is not self._saved_checkpoint:
            self._saved_checkpoint = checkpoint
            self._store.write_latest_checkpoint(checkpoint)

    def discard_stored_checkpoints(self, size: int) -> None:
        """Make the next process treat the entries from index `size` on as uncommitted."""
        self._store.truncate_checkpoints(bisect_right(self._stored_checkpoint_sizes, size))
        if self.verified_checkpoint is not None and self.verified_checkpoint.size <= size:
            self._store.write_latest_checkpoint(self.verified_checkpoint)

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
            records.extend(islice(self._cache, offset, end_index - cache_start))
        return records

    def prove_entry(self, index: int) -> ProvenEntry:
        """Return the committed entry at `index` with its proof under the current checkpoint."""
        if self.checkpoint is None or not 0 <= index < self.committed_size:
            raise IndexError(f"index {index} is outside {self.committed_size} committed entries")
        (record,) = self.read_records(index, index + 1)
        proof = self.tree.prove_inclusion(index, self.committed_size)
        return ProvenEntry(index, record.payload, record.verdict, proof, self.checkpoint)

    def _apply_record(self, term: int, record: LogRecord) -> LogRecord:
        known_verdict = None if record.verdict == NO_VERDICT else record.verdict
        verdict = self._machine.append(record.payload, known_verdict)
        record = LogRecord(term, record.payload, known_verdict or verdict)
        self.incarnations.record_entry(self.size, record.payload)
        self.tree.append(hash_ledger_leaf(record.payload, record.verdict))
        self._terms.append(record.term)
        return record

    def _truncate(self, size: int) -> None:
        if size < self.committed_size:
            raise InvariantError(f"cannot truncate committed entry {size}")
        for _ in range(min(self.size - size, len(self._cache))):
            self._cache.pop()
        del self._terms[size:]
        self.tree.truncate(size)
        self.incarnations.truncate(size)
        self._machine.truncate(size)
        self._store.truncate_records(size)

    def _evict_records(self, synced_count: int) -> None:
        # Storage need not return unsynced records, so those stay in the cache.
        self._unsynced_count -= synced_count
        for _ in range(len(self._cache) - max(CACHE_ENTRIES, self._unsynced_count)):
            self._cache.popleft()
