"""Recognizes messages that waited in this server's sockets while the others replaced it.

Gateways and lobbies resubmit the tickets of an unresponsive server elsewhere. A roster of the stale
copies would reach too few members to finish or dissolve. See journal/independent-check.md.
"""

from math import inf

from ruvera.ledger.liveness import LIVE_TIMEOUT_S
from ruvera.node.context import NodeContext

# The time allowed for reading the queued messages after a pause or a partition.
BACKLOG_DURATION_S = 0.5


class PauseDetector:
    """Watches for a gap between its calls, and for the leader's eviction of this server."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._last_call_s = context.runtime.get_monotonic_s()
        self._backlog_end_s = -inf
        self._was_listed = False

    def detect_backlog(self) -> bool:
        """Return whether messages may be stale. Call it on every tick and for every message."""
        runtime = self._context.runtime
        now_s = runtime.get_monotonic_s()
        is_listed = runtime.server_index in self._context.replica.live_servers
        if now_s - self._last_call_s >= LIVE_TIMEOUT_S or (self._was_listed and not is_listed):
            self._backlog_end_s = now_s + BACKLOG_DURATION_S
        self._last_call_s, self._was_listed = now_s, is_listed
        return now_s < self._backlog_end_s
