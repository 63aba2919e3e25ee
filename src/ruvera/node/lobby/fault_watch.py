"""The server faults and ledger outages after which devices reconnect to the lobbies."""

from collections.abc import Callable
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import FAILURE_DETECTION_S, QUIET_PERIOD_S
from ruvera.protocol.frames import MAX_RECONNECT_DELAY_S

# A server that keeps leaving, as one with a slow disk does, has one fault, unless it leaves with
# the root's tickets. So has a ledger with repeated short outages. Otherwise either would hold the
# reserve until line 5 applies.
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
        self._last_live_s = -inf
        self._was_live = False
        # Until this time, devices may be returning from the last outage.
        self.reconnection_end_s = self._last_return_s = -inf
        # Until this earlier time, even those with a working network may still be in their backoff.
        self.backoff_end_s = -inf
        self.last_fault_s = self.last_departure_s = -inf

    def check_ledger(self, now_s: float) -> bool:
        """Return whether the ledger is live. Call it on every tick, and before any seating."""
        replica = self._context.replica
        if self._context.liveness.detect_backlog() or not self._context.is_voting_live:
            self._was_live = False
            return False
        # A paused process has made no check during the outage.
        if not self._was_live or now_s - self._last_live_s >= FAILURE_DETECTION_S:
            self._record_return(now_s, outage_s=now_s - self._last_live_s)
        self._was_live, self._last_live_s = True, now_s
        if self._live_servers != replica.live_servers:
            for server in set(self._live_servers).difference(replica.live_servers):
                interval_s = now_s - self._departures_s.get(server, -inf)
                if interval_s >= MIN_FAULT_INTERVAL_S or server == self._root:
                    self._on_fault()
                self._departures_s[server] = self.last_fault_s = self.last_departure_s = now_s
            self._live_servers = replica.live_servers
        self._root = self._placement.get_root_lobby()
        return True

    def _record_return(self, now_s: float, outage_s: float) -> None:
        # A short outage must not end the wait for the devices of an earlier, longer one.
        self.reconnection_end_s = max(
            self.reconnection_end_s, now_s + min(outage_s, QUIET_PERIOD_S)
        )
        self.backoff_end_s = max(self.backoff_end_s, now_s + min(outage_s, MAX_RECONNECT_DELAY_S))
        self.last_fault_s = now_s
        is_short = outage_s < MAX_RECONNECT_DELAY_S
        if not is_short or now_s - self._last_return_s >= MIN_FAULT_INTERVAL_S:
            self._on_fault()
        if is_short:
            self._last_return_s = now_s
