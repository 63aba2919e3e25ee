"""The time for which the ledger has been live since close, by one server's clock."""

from ruvera.node.context import NodeContext
from ruvera.runtime import Put, Table

# The value is a big-endian count of seconds. The suffix is its format version.
STORAGE_KEY = b"drain_time/1"


class DrainClock:
    """Survives restarts, so that repeated crashes cannot keep the election open."""

    def __init__(self, context: NodeContext) -> None:
        self._storage = context.storage
        self._time_s = float(int.from_bytes(self._storage.get(Table.METADATA, STORAGE_KEY) or b""))

    @property
    def time_s(self) -> int:
        """The time in whole seconds."""
        return int(self._time_s)

    def advance(self, live_time_s: float, is_past_close: bool) -> None:
        """Add `live_time_s`, or return to 0 unless `is_past_close`, as after a clock correction."""
        previous_time_s = self.time_s
        self._time_s = self._time_s + live_time_s if is_past_close else 0.0
        if self.time_s != previous_time_s:
            self._storage.write([Put(Table.METADATA, STORAGE_KEY, self.time_s.to_bytes(4))])
