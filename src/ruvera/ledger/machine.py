"""The replicated state machine: a speculative state for verdicts, and a committed one for reads."""

from collections import deque
from collections.abc import Callable
from functools import lru_cache, partial

from ruvera.consensus.log import CommitSummary
from ruvera.election.entries import (
    ClusterOpened,
    ClusterReassigned,
    Entry,
    SubtotalCommitted,
    Verdict,
    decode_entry,
    decode_judged_entry,
    decode_verdict,
    encode_verdict,
    try_decode_entry,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import InvariantError
from ruvera.ledger.effects import apply_entry
from ruvera.ledger.listeners import EntryPublisher
from ruvera.ledger.rollbacks import RootSource
from ruvera.ledger.rules import judge_entry
from ruvera.ledger.rules.admissibility import is_admissible
from ruvera.ledger.rules.clusters import ACCEPTED
from ruvera.ledger.snapshot import SnapshotCodec
from ruvera.ledger.state import ElectionState
from ruvera.runtime import SnapshotWriter

# Nearly all verdicts are equal.
_decode_known_verdict = lru_cache(maxsize=16)(decode_verdict)
_encode_common_verdict = lru_cache(maxsize=16)(encode_verdict)
_ENCODED_ACCEPTED = encode_verdict(ACCEPTED)


class ElectionMachine(EntryPublisher):
    """Judges each entry when it is appended, and applies it to `committed` when it commits.

    A verdict is part of its entry's Merkle leaf. Computing it before the commit lets a server sign
    the root in its acknowledgement, so one round trip yields both the commit and the checkpoint.

    Without a `snapshot_secret`, which only this server knows, it has no snapshots.
    """

    def __init__(self, manifest: Manifest, snapshot_secret: bytes | None = None) -> None:
        super().__init__()
        self._codec = SnapshotCodec(snapshot_secret, manifest.digest) if snapshot_secret else None
        self.committed = ElectionState(manifest)
        # Built when a verdict is first needed, so that a replay applies each entry only once.
        self._speculative: ElectionState | None = None
        # The payload, verdict and decoded entry. Without `_speculative`, decoding waits for the
        # commit, so that a replay frees each entry while it is in the processor's cache.
        self._uncommitted: deque[tuple[bytes, Verdict, Entry | None]] = deque()

    @property
    def size(self) -> int:
        """The number of appended entries, committed or not."""
        return self.committed.size + len(self._uncommitted)

    def is_admissible(self, payload: bytes) -> bool:
        """Return whether `payload` decodes, and passes the checks that `is_prevalidated` skips."""
        return is_admissible(self.committed.manifest, payload)

    def append(
        self,
        payload: bytes,
        known_verdict: bytes | None = None,
        is_prevalidated: bool = False,
        get_root: RootSource | None = None,
    ) -> bytes:
        """Append `payload`, which may be arbitrary bytes, and return its encoded verdict.

        `known_verdict` skips the rules. Pass only a verdict that this server computed after the
        same prefix, or one that a certificate of that prefix covers. `is_prevalidated` states that
        an honest server found `payload` admissible, and never changes the verdict. The rules of a
        RollbackReported need `get_root`, which covers all earlier entries.
        """
        if known_verdict is not None and self._speculative is None:
            self._uncommitted.append((payload, _decode_known_verdict(known_verdict), None))
            return known_verdict
        state = self._speculative or self.get_speculative_state()
        if is_prevalidated or known_verdict is not None:
            entry = try_decode_entry(payload)
        else:
            entry = decode_judged_entry(state.manifest, payload)
        if known_verdict is None:
            verdict = judge_entry(state, entry, is_prevalidated, get_root)
        else:
            verdict = _decode_known_verdict(known_verdict)
        apply_entry(state, entry, verdict)
        self._uncommitted.append((payload, verdict, entry))
        if verdict is ACCEPTED:
            return _ENCODED_ACCEPTED
        return known_verdict or _encode_common_verdict(verdict)

    def truncate(self, size: int) -> None:
        """Discard the entries from index `size` on, none of which may be committed."""
        if size < self.committed.size:
            raise InvariantError(
                f"cannot truncate to size {size}: {self.committed.size} entries are committed"
            )
        if size >= self.size:
            return
        for _ in range(self.size - size):
            self._uncommitted.pop()
        self.committed.voters.discard_fork()
        self._speculative = None

    def commit(self, size: int) -> None:
        """Apply the entries below index `size` to `committed`. A listener may append entries."""
        if size > self.size:
            raise InvariantError(f"cannot commit size {size}: {self.size} entries are appended")
        state = self.committed
        while (index := state.size) < size:
            payload, verdict, entry = self._uncommitted[0]
            entry = entry or try_decode_entry(payload)
            if verdict.rejection is None and (
                type(entry) is ClusterOpened or type(entry) is SubtotalCommitted
            ):
                self._uncommitted.popleft()
                apply_entry(state, entry, verdict)
                self._batch_entry(index, entry, verdict)
            elif self._openings or self._subtotals:
                # `entry` stays in `_uncommitted`, so that a listener's append follows it.
                self._publish_batch()
            else:
                self._uncommitted.popleft()
                apply_entry(state, entry, verdict)
                if entry is not None:
                    self._publish_entry(index, entry, verdict)
        self._publish_commit()

    def get_recovery_digest(self, size: int) -> bytes:
        """Return the recovery digest after the first `size` entries, committed or not."""
        recoveries = reversed(self.get_speculative_state().recoveries)
        return next((item.recovery_digest for item in recoveries if item.ledger_index < size), b"")

    def summarize_commits(self) -> CommitSummary:
        """Return what the choice of a branch needs of `committed`.

        The ballots include those of later entries: a crash can lose their certificate alone.
        """
        state, ballot_count = self.committed, self.get_speculative_state().ballot_count
        return CommitSummary(ballot_count, state.closed_index, state.retired_roots)

    def create_snapshot(self, root: bytes) -> SnapshotWriter:
        """Return the writer of a snapshot of the entries now committed, whose root is `root`.

        It has its own copy of the state, so another thread can run it while entries commit.
        """
        if (codec := self._codec) is None:
            return lambda _write: None
        finish_copy = self.committed.start_copy()
        return lambda write: codec.write_state(finish_copy(), root, write)

    def load_snapshot(
        self, snapshot: memoryview
    ) -> Callable[[bytes, Callable[[int], tuple[bytes, bytes]]], bool]:
        """Decode `snapshot`, and return `restore(root, read_entry)`.

        That commits the entries under `root` at once, unless `snapshot` is not valid for them.
        `read_entry(index)` returns the payload and the verdict of one of them.
        """
        decoded = self._codec.decode_state(snapshot) if self._codec else None
        return partial(self._restore_state, *decoded) if decoded else lambda *_: False

    def _restore_state(
        self,
        state: ElectionState,
        state_root: bytes,
        root: bytes,
        read_entry: Callable[[int], tuple[bytes, bytes]],
    ) -> bool:
        if self.size:
            raise InvariantError(f"cannot restore a snapshot after {self.size} entries")
        if state_root != root:
            return False
        self.committed, self._speculative = state, None
        for index in state.list_retained_indexes():
            payload, verdict = read_entry(index)
            entry = decode_entry(payload)
            if isinstance(entry, ClusterOpened):
                self._batch_entry(index, entry, _decode_known_verdict(verdict))
            elif (
                not isinstance(entry, ClusterReassigned) or entry.cluster_id in state.open_clusters
            ):
                self._publish_batch()
                self._publish_entry(index, entry, _decode_known_verdict(verdict))
        self._publish_commit()
        return True

    def get_speculative_state(self) -> ElectionState:
        """Return the state after all appended entries, which may never commit. Do not change it."""
        if self._speculative is None:
            self._speculative = self.committed.create_fork()
            for payload, verdict, entry in self._uncommitted:
                entry = entry or try_decode_entry(payload)
                apply_entry(self._speculative, entry, verdict)
        return self._speculative
