"""One server's view of which peers work, for all of its roles."""

from collections.abc import Callable
from math import ceil, inf

from ruvera.consensus.liveness import MAX_LAG_S
from ruvera.consensus.replica import Replica
from ruvera.election.manifest import Manifest
from ruvera.node.server_loads import ServerLoads
from ruvera.node.timing import (
    DEVICE_TIMEOUT_S,
    FAILURE_DETECTION_S,
    PEER_TIMEOUT_S,
    TICK_INTERVAL_S,
)
from ruvera.runtime import Runtime, call_periodically
from ruvera.serialization import Record

# A multiple of the tick, so that this timer causes no wake-up of its own.
PING_INTERVAL_S = 2 * TICK_INTERVAL_S
# Counting pings instead of seconds keeps this server's own stalls from counting against a peer.
MAX_UNANSWERED_PING_COUNT = round(PEER_TIMEOUT_S / PING_INTERVAL_S) - 1
# A slow disk shows only while entries are written, so a lagging server stays without a role.
LAG_PENALTY_S = 3 * DEVICE_TIMEOUT_S
# If more servers lag, the load is the cause, and sparing them would overload the others.
MAX_LAGGING_SHARE = 0.02
# A server that returns is live once it reaches the leader. It may need this much longer to connect
# to every peer, and any cluster that depends on it would stall.
WARM_UP_S = 3 * PEER_TIMEOUT_S
# The time allowed for reading the queued messages after a pause or a partition.
BACKLOG_DURATION_S = PEER_TIMEOUT_S / 2


class Ping(Record, frozen=True, tag="ping"):
    """Asks for a Pong."""


class Pong(Record, frozen=True, tag="pong"):
    """Shows that the link to its sender works in both directions."""


class LivenessMonitor:
    """Combines the leader's lists of live and lagging servers with this server's own probes.

    Probes are sent only on request, since pinging all pairs would cost more than the ballots.
    """

    def __init__(self, runtime: Runtime, manifest: Manifest, replica: Replica) -> None:
        self._runtime = runtime
        self._manifest = manifest
        self._replica = replica
        self.loads = ServerLoads(runtime, manifest, replica)
        self._unanswered_counts: dict[int, int] = {}
        self._pong_times_s: dict[int, float] = {}
        self._lag_times_s: dict[int, float] = {}
        self._last_activity_s = runtime.get_monotonic_s()
        self._backlog_end_s = self._next_ping_s = -inf
        self._was_listed = False
        # The live servers that do not answer this server's pings.
        self.unreachable_servers: frozenset[int] = frozenset()
        # The servers that lagged recently.
        self.slow_servers: frozenset[int] = frozenset()
        # The servers that get no role: the slow ones, and those that were recently not live.
        self.exempt_servers: frozenset[int] = frozenset()
        self._listed_servers: tuple[int, ...] = ()
        self._return_times_s: dict[int, float] = {}
        self._pong_listeners: list[Callable[[int], None]] = []
        runtime.subscribe(Ping, lambda sender, _: runtime.send(sender, Pong()))
        runtime.subscribe(Pong, self._handle_pong)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, PING_INTERVAL_S, self._handle_tick)

    def subscribe_pongs(self, listener: Callable[[int], None]) -> None:
        """Call `listener(sender)` for each Pong."""
        self._pong_listeners.append(listener)

    def get_pong_age_s(self, server: int) -> float:
        """Return the time since `server` last answered a ping, or infinity."""
        return self._runtime.get_monotonic_s() - self._pong_times_s.get(server, -inf)

    def probe_server(self, server: int) -> None:
        """Test the link to `server`. Call it, however often, while a reply is overdue."""
        age_s = self.get_pong_age_s(server)
        if server not in self._unanswered_counts and age_s >= self.loads.extend_timeout_s(
            PEER_TIMEOUT_S
        ):
            self._unanswered_counts[server] = 0
            self._runtime.send(server, Ping())

    def is_link_broken(self, server: int) -> bool:
        """Return whether `server` has answered no ping for longer than a live server can lag."""
        return self._unanswered_counts.get(server, 0) * PING_INTERVAL_S > MAX_LAG_S

    def detect_backlog(self) -> bool:
        """Return whether messages may have been queued while the others replaced this server.

        Other lobbies have its tickets by then. A roster of the stale copies would reach too few
        members to finish or dissolve.
        """
        now_s = self._runtime.get_monotonic_s()
        is_listed = self._runtime.server_index in self._replica.live_servers
        was_paused = now_s - self._last_activity_s >= FAILURE_DETECTION_S
        if was_paused or (self._was_listed and not is_listed):
            self._backlog_end_s = now_s + BACKLOG_DURATION_S
        self._last_activity_s, self._was_listed = now_s, is_listed
        return now_s < self._backlog_end_s

    def _handle_pong(self, sender: int, _message: Pong) -> None:
        self._unanswered_counts.pop(sender, None)
        self._pong_times_s[sender] = self._runtime.get_monotonic_s()
        self.unreachable_servers -= {sender}
        for listener in self._pong_listeners:
            listener(sender)

    def _handle_tick(self) -> None:
        self.detect_backlog()
        now_s, live_servers = self._runtime.get_monotonic_s(), self._replica.live_servers
        if self._lag_times_s or self._replica.lagging_servers:
            self._update_slow_servers()
            self._update_exempt_servers()
        elif self._return_times_s or live_servers != self._listed_servers:
            self._update_exempt_servers()
        if now_s < self._next_ping_s:
            return
        # The timeout is a count of pings, so it grows with the lag too.
        self._next_ping_s = now_s + self.loads.extend_timeout_s(0.0) / 2
        self._unanswered_counts = {
            server: count + 1
            for server, count in self._unanswered_counts.items()
            if server in live_servers and self._replica.is_live
        }
        self._runtime.broadcast(self._unanswered_counts, Ping())
        self.unreachable_servers = frozenset(
            server
            for server, count in self._unanswered_counts.items()
            if count > MAX_UNANSWERED_PING_COUNT
        )

    def _update_slow_servers(self) -> None:
        now_s, replica = self._runtime.get_monotonic_s(), self._replica
        max_count = ceil(MAX_LAGGING_SHARE * len(replica.live_servers))
        if len(replica.lagging_servers) <= max_count:
            self._lag_times_s |= dict.fromkeys(replica.lagging_servers, now_s)
        self._lag_times_s = {
            server: time_s
            for server, time_s in self._lag_times_s.items()
            if now_s - time_s < LAG_PENALTY_S
        }
        is_minority = len(self._lag_times_s) <= max_count
        self.slow_servers = frozenset(self._lag_times_s if is_minority else ())

    def _update_exempt_servers(self) -> None:
        """Include the servers that are not live, so that each is exempt as soon as it returns."""
        now_s, live_servers = self._runtime.get_monotonic_s(), self._replica.live_servers
        manifest, times_s = self._manifest, self._return_times_s
        if live_servers != self._listed_servers:
            self._listed_servers = live_servers
            times_s = {server: min(time_s, now_s) for server, time_s in times_s.items()}
            times_s |= dict.fromkeys(set(range(manifest.server_count)) - set(live_servers), inf)
        self._return_times_s = {
            server: time_s for server, time_s in times_s.items() if now_s - time_s < WARM_UP_S
        }
        is_quorum_left = manifest.server_count - len(self._return_times_s) >= manifest.quorum
        self.exempt_servers = self.slow_servers.union(
            self._return_times_s if is_quorum_left else ()
        )
