"""The leader's fast detection of a lost region.

One silent server may only be slow, so the ledger waits FAILURE_DETECTION_S for it. A whole region
that is silent while a quorum elsewhere answers is much stronger evidence.
"""

from collections import defaultdict

from ruvera.node.context import NodeContext
from ruvera.node.liveness import Ping
from ruvera.node.probes import ProbeWait

MIN_REGION_SIZE = 2
# The servers of each region that get a probe on a tick, and on a tick after no reply.
PROBE_COUNT = 2
OVERDUE_PROBE_COUNT = 8


class RegionWatch:
    """Probes the other regions on each tick, and evicts one in which no server answers."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._regions = [server.region for server in context.manifest.servers]
        self._waits: dict[int, ProbeWait] = defaultdict(lambda: ProbeWait(context.runtime))
        context.liveness.subscribe_pongs(self._handle_pong)

    def handle_tick(self) -> None:
        """Send the probes and evict. Only the leader calls this."""
        runtime, replica = self._context.runtime, self._context.replica
        live_servers: dict[int, list[int]] = {}
        for server in replica.live_servers:
            live_servers.setdefault(self._regions[server], []).append(server)
        answering_count = len(live_servers.pop(self._regions[runtime.server_index], []))
        silent_servers: list[int] = []
        for region in self._waits.keys() - live_servers.keys():
            del self._waits[region]
        for region, servers in live_servers.items():
            wait = self._waits[region]
            wait.record_tick()
            if wait.count_remaining_ticks() <= 0 and len(servers) >= MIN_REGION_SIZE:
                silent_servers += servers
            elif wait.tick_count <= 1:
                answering_count += len(servers)
            if wait.is_pending:
                receivers = runtime.rng.sample(servers, min(OVERDUE_PROBE_COUNT, len(servers)))
            else:  # These pings replace most of the ledger's own probes.
                receivers = replica.take_link_probes(servers, PROBE_COUNT)
            runtime.broadcast(receivers, Ping())
            wait.start()
        if silent_servers and answering_count >= self._context.manifest.quorum:
            replica.evict_servers(silent_servers)

    def _handle_pong(self, sender: int) -> None:
        self._context.replica.record_link_reply(sender)
        if wait := self._waits.get(self._regions[sender]):
            wait.record_reply()
