"""Recent rosters on disk, for the members who miss theirs when every server that has it crashes."""

from collections.abc import Callable

from ruvera.node.context import NodeContext
from ruvera.node.lobby.traffic import RateMeter
from ruvera.node.timing import PROBE_DELAY_S
from ruvera.runtime import Put, Table

# About the clusters a second of all servers at the planned peak. Any peer can send rosters.
MAX_WRITE_RATE = 32.0
# A slow disk must not make the roster stale.
WRITE_TIMEOUT_S = PROBE_DELAY_S / 2


class RosterStore:
    """Has one row for each first byte of a cluster ID, so a later roster replaces an old one."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._writes = RateMeter(context.runtime)

    def is_writable(self) -> bool:
        """Return whether the caller may call `write_roster` now."""
        return self._writes.get_rate() < MAX_WRITE_RATE

    def write_roster(self, cluster_id: bytes, frame: bytes, on_done: Callable[[], None]) -> None:
        """Store `frame`, and call `on_done` when it is durable or after WRITE_TIMEOUT_S.

        This server must have built `frame` from verified joins.
        """
        callbacks = [on_done]

        def finish_write() -> None:
            if callbacks:
                callbacks.pop()()

        self._writes.record_event()
        operation = Put(Table.CACHE, _build_key(cluster_id), cluster_id + frame)
        self._context.storage.write([operation], finish_write)
        self._context.runtime.call_later(WRITE_TIMEOUT_S, finish_write)

    def read_roster(self, cluster_id: bytes) -> bytes | None:
        """Return the unverified frame of `cluster_id`, or None."""
        value = self._context.storage.get(Table.CACHE, _build_key(cluster_id)) or b""
        return value.removeprefix(cluster_id) if value.startswith(cluster_id) else None


def _build_key(cluster_id: bytes) -> bytes:
    return b"roster/" + cluster_id[:1]
