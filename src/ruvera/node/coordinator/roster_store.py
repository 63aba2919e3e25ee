"""Recent rosters on disk, for the members who miss theirs when every server that has it crashes."""

from collections import defaultdict
from collections.abc import Callable
from functools import cached_property

from ruvera.node.context import NodeContext
from ruvera.node.lobby.traffic import RateMeter
from ruvera.node.timing import PROBE_DELAY_S
from ruvera.runtime import Put, Table

# For each sender. All servers together form about this many clusters a second at the planned peak.
MAX_WRITE_RATE = 32.0
ROW_COUNT = 256
SEQUENCE_SIZE = 8
HEADER_SIZE = SEQUENCE_SIZE + 32
# A slow disk must not make the roster stale.
WRITE_TIMEOUT_S = PROBE_DELAY_S / 2


class RosterStore:
    """Keeps the last ROW_COUNT rosters. A row is a sequence number, a cluster ID and a frame."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._writes: dict[int, RateMeter] = defaultdict(lambda: RateMeter(context.runtime))

    def reserve_write(self, sender: int) -> bool:
        """Return whether the caller may now call `write_roster` for a roster from `sender`."""
        if self._writes[sender].get_rate() >= MAX_WRITE_RATE:
            return False
        self._writes[sender].record_event()
        return True

    def write_roster(self, cluster_id: bytes, frame: bytes, on_done: Callable[[], None]) -> None:
        """Store `frame`, and call `on_done` when it is durable or after WRITE_TIMEOUT_S.

        This server must have built `frame` from verified joins.
        """
        callbacks = [on_done]

        def finish_write() -> None:
            if callbacks:
                callbacks.pop()()

        sequence = max(self._cluster_ids, default=-1) + 1
        self._cluster_ids.pop(sequence - ROW_COUNT, None)
        self._cluster_ids[sequence] = cluster_id
        value = sequence.to_bytes(SEQUENCE_SIZE) + cluster_id + frame
        operation = Put(Table.CACHE, _build_key(sequence), value)
        self._context.storage.write([operation], finish_write)
        self._context.runtime.call_later(WRITE_TIMEOUT_S, finish_write)

    def read_roster(self, cluster_id: bytes) -> bytes | None:
        """Return the unverified frame of `cluster_id`, or None."""
        for sequence, stored_id in self._cluster_ids.items():
            value = self._read_row(sequence) if stored_id == cluster_id else b""
            if value[SEQUENCE_SIZE:HEADER_SIZE] == cluster_id:
                return value[HEADER_SIZE:]
        return None

    @cached_property
    def _cluster_ids(self) -> dict[int, bytes]:
        """The cluster ID of each row, by sequence number."""
        return {
            int.from_bytes(value[:SEQUENCE_SIZE]): value[SEQUENCE_SIZE:HEADER_SIZE]
            for value in map(self._read_row, range(ROW_COUNT))
            if value
        }

    def _read_row(self, sequence: int) -> bytes:
        return self._context.storage.get(Table.CACHE, _build_key(sequence)) or b""


def _build_key(sequence: int) -> bytes:
    return b"recent_roster/" + bytes([sequence % ROW_COUNT])
