"""The leader's test of its direct links to the followers that get their rounds from relays.

Such a follower acknowledges through its relay, but submits entries, and relays, directly.
"""

from collections.abc import Collection, Sequence
from math import inf

from ruvera.runtime import Runtime
from ruvera.serialization import Record

LINK_PROBE_INTERVAL_S = 2.0
LINK_RETRY_INTERVAL_S = 0.25
LINK_TIMEOUT_S = 1.5


class LinkProbe(Record, frozen=True, tag="ledger.link_probe"):
    """Asks for a LinkReply."""


class LinkReply(Record, frozen=True, tag="ledger.link_reply"):
    """Shows that the link to its sender works in both directions."""


class LinkMonitor:
    """Probes each of `servers` in turn. All times are on the leader's ActiveClock."""

    def __init__(self, runtime: Runtime, servers: Collection[int], now_s: float) -> None:
        self._runtime = runtime
        self._next_probe_times_s = {
            server: now_s + LINK_PROBE_INTERVAL_S * index / len(servers)
            for index, server in enumerate(servers, 1)
        }
        self._deadlines_s: dict[int, float] = {}

    def send_probes(self, now_s: float) -> None:
        """Send the probes that are due."""
        servers = [i for i, time_s in self._next_probe_times_s.items() if now_s >= time_s]
        if servers:
            self._record_probes(servers, now_s)
            self._runtime.broadcast(servers, LinkProbe())

    def take_next_probes(self, servers: Sequence[int], count: int, now_s: float) -> list[int]:
        """Return the `count` of `servers` whose probes are due first. The caller sends those."""
        times_s, deadlines_s = self._next_probe_times_s, self._deadlines_s
        shuffled = self._runtime.rng.sample(servers, len(servers))
        selected = sorted(shuffled, key=lambda i: (i in deadlines_s, times_s.get(i, inf)))[:count]
        self._record_probes([i for i in selected if i in times_s and i not in deadlines_s], now_s)
        return selected

    def record_reply(self, server: int, now_s: float) -> None:
        """Record that the reply of `server` to a probe arrived at `now_s`."""
        if self._deadlines_s.pop(server, None) is not None:
            self._next_probe_times_s[server] = now_s + LINK_PROBE_INTERVAL_S

    def list_unlinked_servers(self, now_s: float) -> set[int]:
        """Return the servers that have answered no probe for LINK_TIMEOUT_S."""
        return {server for server, time_s in self._deadlines_s.items() if now_s >= time_s}

    def _record_probes(self, servers: list[int], now_s: float) -> None:
        for server in servers:
            self._next_probe_times_s[server] = now_s + LINK_RETRY_INTERVAL_S
            self._deadlines_s.setdefault(server, now_s + LINK_TIMEOUT_S)
