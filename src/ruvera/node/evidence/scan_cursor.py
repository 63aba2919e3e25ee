"""How much of the ledger's evidence a server is known to have stored.

After a restart, readiness waits only for the items from the cursor on, and the earlier ones are
read afterwards. The cursor is in the evidence table, so a lost or restored disk takes it along.
"""

from ruvera.ledger.state import ElectionState
from ruvera.runtime import Put, Storage, Table

SUBTOTAL_CURSOR_KEY = b"scan-cursor/1/subtotals"
SEGMENT_CURSOR_KEY = b"scan-cursor/1/segments"
# The number of items after which each cursor is written again.
WRITE_INTERVALS = {SUBTOTAL_CURSOR_KEY: 1024, SEGMENT_CURSOR_KEY: 16}
_COUNT_SIZE = 4


class ScanCursor:
    """A number of leading subtotals or segments. A recovery, which renumbers them, resets it."""

    def __init__(self, storage: Storage, key: bytes) -> None:
        self._storage = storage
        self._key = key
        self._written_count = 0

    def read_count(self, state: ElectionState, item_count: int) -> int:
        """Return the stored count, or 0 unless it fits the `item_count` items of `state`."""
        value = self._storage.get(Table.EVIDENCE, self._key) or b""
        count = int.from_bytes(value[:_COUNT_SIZE])
        return count if value[_COUNT_SIZE:] == state.recovery_digest and count <= item_count else 0

    def record_count(self, state: ElectionState, count: int) -> None:
        """Note that this server's part of the first `count` items of `state` is durable."""
        if count >= self._written_count + WRITE_INTERVALS[self._key]:
            self._written_count = count
            value = count.to_bytes(_COUNT_SIZE) + state.recovery_digest
            self._storage.write([Put(Table.EVIDENCE, self._key, value)])
