"""When, and by which server, each subtotal's evidence is erasure-coded.

Ordinals are divided into blocks of about SEGMENT_BYTES of evidence. The consecutive subtotals of a
block that are in no segment form a batch. A batch is due once its block is full, or after
MAX_DELAY_S. So one server encodes at a time in light traffic, and several in a surge.

Each server keeps this schedule on its own clock. If two disagree, the ledger takes one segment.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from ruvera.crypto.ballot import compute_ballot_sizes
from ruvera.crypto.hashing import hash_fields
from ruvera.election.manifest import Manifest
from ruvera.election.segment_entries import MAX_SEGMENT_SUBTOTAL_COUNT
from ruvera.node.context import NodeContext
from ruvera.node.timing import PEER_TIMEOUT_S, ROUND_TIMEOUT_S
from ruvera.protocol.sizes import EXPECTED_CLUSTER_SIZE

SEGMENT_BYTES = 2**20
# With one failed attempt, the fragments are still stored within 10 s of the subtotal.
MAX_DELAY_S = 4 * PEER_TIMEOUT_S
# The next server takes over after this time. It doubles, since the cause may be overload.
FIRST_ATTEMPT_TIMEOUT_S = 3 * PEER_TIMEOUT_S
MAX_ATTEMPT_TIMEOUT_S = ROUND_TIMEOUT_S / 2
# The usual size of the header and signatures that accompany one ballot in evidence.
_BALLOT_OVERHEAD_BYTES = 500
_MAX_ARRIVAL_COUNT = 1024


@dataclass(slots=True)
class _Batch:
    ordinals: range
    arrival_s: float
    attempt_count: int = 0
    retry_s: float = 0.0
    timeout_s: float = FIRST_ATTEMPT_TIMEOUT_S


def compute_block_size(manifest: Manifest) -> int:
    """Return the number of subtotals in a block."""
    ballot_bytes = sum(compute_ballot_sizes(manifest.layout.constraints)) + _BALLOT_OVERHEAD_BYTES
    count = SEGMENT_BYTES // (EXPECTED_CLUSTER_SIZE * ballot_bytes)
    return min(max(1, count), MAX_SEGMENT_SUBTOTAL_COUNT)


class SegmentSchedule:
    """The batches of the committed state, by their first ordinals."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._block_size = compute_block_size(context.manifest)
        self._batches: dict[int, _Batch] = {}
        # Each observed number of subtotals, and its monotonic time.
        self._arrivals: deque[tuple[int, float]] = deque(maxlen=_MAX_ARRIVAL_COUNT)

    def list_arrival_times_s(self) -> list[float]:
        """Return when this server first saw each batch."""
        return [batch.arrival_s for batch in self._batches.values()]

    def get_arrival_s(self, ordinal: int) -> float:
        """Return when this server first saw subtotal `ordinal`, or a later time for an old one."""
        position = bisect_right(self._arrivals, ordinal, key=lambda arrival: arrival[0])
        if position == len(self._arrivals):
            return self._context.runtime.get_monotonic_s()
        return self._arrivals[position][1]

    def update_batches(self) -> None:
        """Follow the committed state."""
        state, now_s = self._context.state, self._context.runtime.get_monotonic_s()
        subtotal_count = len(state.subtotal_indexes)
        if not self._arrivals or self._arrivals[-1][0] < subtotal_count:
            self._arrivals.append((subtotal_count, now_s))
        previous_batches, self._batches = self._batches, {}
        for gap in state.segments.list_gaps(subtotal_count):
            for ordinals in self._split_at_blocks(gap):
                first = ordinals.start
                batch = previous_batches.get(first) or _Batch(ordinals, self.get_arrival_s(first))
                batch.ordinals, self._batches[first] = ordinals, batch

    def start_due_attempts(self) -> list[range]:
        """Start the next attempt of each batch that is due, and return those of this server."""
        runtime, own_batches = self._context.runtime, []
        now_s = runtime.get_monotonic_s()
        for batch in self._batches.values():
            is_full = batch.ordinals.stop % self._block_size == 0
            if now_s >= batch.retry_s and (is_full or now_s >= batch.arrival_s + MAX_DELAY_S):
                if self._select_encoder(batch) == runtime.server_index:
                    own_batches.append(batch.ordinals)
                batch.attempt_count += 1
                batch.retry_s = now_s + batch.timeout_s
                batch.timeout_s = min(2 * batch.timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        return own_batches

    def _split_at_blocks(self, gap: range) -> Iterator[range]:
        size = self._block_size
        for start in range(gap.start - gap.start % size, gap.stop, size):
            yield range(max(start, gap.start), min(start + size, gap.stop))

    def _select_encoder(self, batch: _Batch) -> int:
        """Take the live servers in turn, except for those for which the ledger's rounds wait."""
        replica = self._context.replica
        servers = sorted(
            set(replica.live_servers) - {replica.leader_index, *replica.surge_endorsers}
        )
        servers = servers or sorted(replica.live_servers) or [self._context.runtime.server_index]
        first_turn = int.from_bytes(hash_fields("segment-encoder", batch.ordinals.start))
        return servers[(first_turn + batch.attempt_count) % len(servers)]
