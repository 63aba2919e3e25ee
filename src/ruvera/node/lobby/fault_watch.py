"""The server faults and ledger outages after which devices reconnect to the lobbies."""

from collections.abc import Callable
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import LOBBY_TIMEOUT_S, QUIET_PERIOD_S

# A server that keeps leaving, as one with a slow disk does, has one fault, unless it leaves with
# the root's tickets. Otherwise it would hold the reserve until line 5 applies.
MIN_FAULT_INTERVAL_S = 2 * QUIET_PERIOD_S


class FaultWatch:
    """Calls `on_fault` when the ledger returns, and when a server leaves the live ones."""

    def __init__(
        self, context: NodeContext, placement: Placement, on_fault: Callable[[], None]
    ) -> None:
        self._placement = placement
        self._root: int | None = None
        self._context = context
        self._on_fault = on_fault
        self._live_servers: tuple[int, ...] = ()
        self._departures_s: dict[int, float] = {}
        # A new process cannot know how long the ledger was down before it started.
        self._outage_start_s: float | None = -inf
        # Until this time, devices may be returning from the last outage.
        self.reconnection_end_s = self._last_outage_start_s = -inf
        self.last_fault_s = self.last_departure_s = -inf

    def get_recent_outage_s(self, now_s: float) -> float:
        """Return how long a waiting voter may have been kept away by the last outage."""
        is_recent = now_s - self.reconnection_end_s < LOBBY_TIMEOUT_S
        return self.reconnection_end_s - self._last_outage_start_s if is_recent else 0.0

    def check_ledger(self, now_s: float) -> bool:
        """Return whether the ledger is live. Call it on every tick, and before any seating."""
        replica = self._context.replica
        if self._context.liveness.detect_backlog() or not self._context.is_voting_live:
            if self._outage_start_s is None:
                self._outage_start_s = now_s
            return False
        if self._outage_start_s is not None:
            self.reconnection_end_s = now_s + min(now_s - self._outage_start_s, QUIET_PERIOD_S)
            self._last_outage_start_s = self._outage_start_s
            self._outage_start_s, self.last_fault_s = None, now_s
            self._on_fault()
        if self._live_servers != replica.live_servers:
            for server in set(self._live_servers).difference(replica.live_servers):
                interval_s = now_s - self._departures_s.get(server, -inf)
                if interval_s >= MIN_FAULT_INTERVAL_S or server == self._root:
                    self._on_fault()
                self._departures_s[server] = self.last_fault_s = self.last_departure_s = now_s
            self._live_servers = replica.live_servers
        self._root = self._placement.get_root_lobby()
        return True
