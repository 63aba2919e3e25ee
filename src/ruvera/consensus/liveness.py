"""The leader's failure detector."""

from collections.abc import Collection
from math import ceil, inf

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.links import LinkMonitor
from ruvera.consensus.messages import Acknowledgement

LIVE_TIMEOUT_S = 1.5
QUORUM_TIMEOUT_S = 2.5
# A server that acknowledges rounds older than this is behind, and so not live.
MAX_LAG_S = 3.0
# The same limit for a server that the quorum needs, while it announces a pending write. An
# acknowledgement may wait for two consecutive fsyncs.
MAX_WRITE_WAIT_S = 8.0
# Above any round trip between regions. Later acknowledgements have waited in a queue.
CONGESTED_LAG_S = 0.7
# A slow leader hands over only to a quorum that stores entries this fast. Equally slow disks differ
# in `has_slow_disk`, and an election on them costs more than it gains.
FAST_BATCH_S = SLOW_WRITE_S / 2
# How long a report of a slow disk is listed without a further acknowledgement.
SLOW_DISK_TIMEOUT_S = 30.0
# After this time without an acknowledgement, a server is also sent heartbeats directly.
SILENCE_TIMEOUT_S = 0.5
# Slow rounds extend it, or an overloaded leader would send to every server directly.
MAX_SILENCE_TIMEOUT_S = 1.25
# How long a server that was live under the previous leader stays so without any reply.
NEW_TERM_GRACE_S = 0.4
# The share of all servers that signs each round beyond a quorum, so that no one server delays it.
SPARE_SIGNER_SHARE = 0.1


class FailureDetector:
    """Tracks the acknowledgements of one term."""

    def __init__(
        self, context: ReplicaContext, voters: Collection[int], links: LinkMonitor
    ) -> None:
        self._context = context
        self._links = links
        server_count = context.manifest.server_count
        now_s = context.clock.get_time_s()
        # The send time of the latest round that each server acknowledged.
        self._last_round_s = [now_s if i in voters else -inf for i in range(server_count)]
        # The same, but earlier for a slow disk. The servers with the latest time become relays.
        self.relay_ranks_s = list(self._last_round_s)
        self._last_contact_s = [now_s] * server_count
        # Excludes replayed and late acknowledgements, with which a relay could prevent probes.
        self._last_progress_s = [now_s] * server_count
        self._live_until_s = [-inf] * server_count
        self._disconnect_times_s = [-inf] * server_count
        # Until a server acknowledges, it is neither among the fastest nor lagging.
        self._lag_s = [CONGESTED_LAG_S] * server_count
        self._slow_disk_servers: set[int] = set()
        # The expiry of each server's last announcement of a pending write, and its `is_ready`.
        self._pending_writes: dict[int, tuple[float, bool]] = {}
        self._acknowledging_servers: set[int] = set()
        # When the last batch was certified, or -inf if it took FAST_BATCH_S or longer.
        self._fast_batch_certified_s = -inf
        for server in context.live_servers:
            timeout_s = LIVE_TIMEOUT_S if server in voters else NEW_TERM_GRACE_S
            self._live_until_s[server] = now_s + timeout_s

    def record_acknowledgement(self, item: Acknowledgement, now_s: float) -> None:
        """Record that `item` arrived at `now_s`."""
        self._last_contact_s[item.server] = now_s
        self._acknowledging_servers.add(item.server)
        # A relay may deliver the last acknowledgement of a process after its connection has closed.
        is_connected = item.sent_at_s >= self._disconnect_times_s[item.server]
        if item.sent_at_s > self._last_round_s[item.server]:
            self._last_round_s[item.server] = self.relay_ranks_s[item.server] = item.sent_at_s
            self._lag_s[item.server] = now_s - item.sent_at_s
            if is_connected and self._lag_s[item.server] < MAX_LAG_S:
                self._last_progress_s[item.server] = now_s
            if item.has_slow_disk:
                self._slow_disk_servers.add(item.server)
                self.relay_ranks_s[item.server] -= MAX_LAG_S
            else:
                self._slow_disk_servers.discard(item.server)
        if item.is_ready and is_connected and now_s - item.sent_at_s < MAX_LAG_S:
            self._live_until_s[item.server] = now_s + LIVE_TIMEOUT_S

    def record_certified_batch(self, duration_s: float) -> None:
        """Record that a quorum has stored and signed a round's entries in `duration_s`."""
        now_s = self._context.clock.get_time_s()
        self._fast_batch_certified_s = now_s if duration_s < FAST_BATCH_S else -inf

    @property
    def _is_quorum_fast(self) -> bool:
        """Ignore a batch that predates this disk's slowdown, which other disks may share."""
        return self._fast_batch_certified_s > self._context.disk_monitor.last_fast_write_s

    def record_pending_write(self, server: int, is_ready: bool, now_s: float) -> None:
        """Record that `server` waits for an fsync at `now_s`."""
        expiry_s = min(now_s + LIVE_TIMEOUT_S, self._last_round_s[server] + MAX_WRITE_WAIT_S)
        self._pending_writes[server] = expiry_s, is_ready and server in self._acknowledging_servers

    def list_writing_servers(self, now_s: float) -> set[int]:
        """Return the servers that run, and whose acknowledgement waits for an fsync."""
        return {i for i, (expiry_s, _) in self._pending_writes.items() if now_s < expiry_s}

    def evict_server(self, server: int) -> None:
        """Remove `server` from the live servers."""
        self._live_until_s[server] = -inf
        self._pending_writes.pop(server, None)

    def record_disconnect(self, server: int, now_s: float) -> None:
        """Evict `server`, and treat it as silent, until it acknowledges a round after `now_s`."""
        self.evict_server(server)
        self._disconnect_times_s[server], self._last_progress_s[server] = now_s, -inf

    def list_live_servers(self, now_s: float) -> tuple[int, ...]:
        """Return the members that are caught up and acknowledged recently, in order.

        Those with a slow disk or no direct link would delay the clusters that they serve, and are
        omitted unless the quorum needs them. A leader that keeps its role must stay live.
        """
        servers = [index for index, end_s in enumerate(self._live_until_s) if now_s < end_s]
        omitted_servers = self._slow_disk_servers | self._links.list_unlinked_servers(now_s)
        fast_servers = [index for index in servers if index not in omitted_servers]
        servers += [i for i in self.list_writing_servers(now_s) if self._pending_writes[i][1]]
        if len(fast_servers) < self._context.manifest.quorum:
            return tuple(sorted(set(servers)))
        if self._context.server_index in servers and not self._is_quorum_fast:
            return tuple(sorted({*fast_servers, self._context.server_index}))
        return tuple(fast_servers)

    def is_quorum_stalled(self, live_servers: Collection[int], now_s: float) -> bool:
        """Return whether `live_servers` are a quorum only with others that wait for an fsync."""
        running_servers = self.list_writing_servers(now_s).union(live_servers)
        return len(live_servers) < self._context.manifest.quorum <= len(running_servers)

    def list_lagging_servers(self, live_servers: Collection[int], now_s: float) -> tuple[int, ...]:
        """Return the servers with a slow disk, and the live ones that acknowledge late."""
        oldest_s = now_s - SLOW_DISK_TIMEOUT_S
        servers = {i for i in self._slow_disk_servers if self._last_contact_s[i] > oldest_s}
        servers.update(i for i in live_servers if self._lag_s[i] > CONGESTED_LAG_S)
        return tuple(sorted(servers))

    def list_passive_servers(self, silent_servers: Collection[int]) -> tuple[int, ...]:
        """Return the live servers whose signatures arrive too late for a certificate."""
        manifest = self._context.manifest
        signer_count = manifest.quorum + ceil(SPARE_SIGNER_SHARE * manifest.server_count)
        servers = [server for server in self._context.live_servers if server not in silent_servers]
        return tuple(sorted(servers, key=self._lag_s.__getitem__)[signer_count:])

    def list_endorser_candidates(self, silent_servers: Collection[int]) -> list[int]:
        """Return the live peers that acknowledge: first those of this region with a low load.

        Under load, a delay mostly shows how busy the server's last relays were.
        """
        context, lags_s = self._context, self._lag_s
        region = context.get_region(context.server_index)

        def compute_rank(server: int) -> tuple[bool, bool, float, float]:
            is_remote, lag_s = context.get_region(server) != region, lags_s[server]
            return lag_s >= CONGESTED_LAG_S, is_remote, context.get_load(server), lag_s

        excluded = {*silent_servers, context.server_index}
        servers = [server for server in context.live_servers if server not in excluded]
        return sorted(servers, key=compute_rank)

    def list_silent_servers(self, now_s: float, round_duration_s: float) -> list[int]:
        """Return the peers whose acknowledgement is overdue, given the last round's duration."""
        oldest_s = now_s - min(max(SILENCE_TIMEOUT_S, 3 * round_duration_s), MAX_SILENCE_TIMEOUT_S)
        unlinked_servers = self._links.list_unlinked_servers(now_s)
        return [
            peer
            for peer in self._context.peers
            if self._last_progress_s[peer] < oldest_s or peer in unlinked_servers
        ]

    def has_quorum(self, now_s: float) -> bool:
        """Return whether a quorum, this server included, acknowledged recently."""
        oldest_s = now_s - QUORUM_TIMEOUT_S
        contacts = self.list_writing_servers(now_s)
        contacts.update(i for i, time_s in enumerate(self._last_contact_s) if time_s > oldest_s)
        if self._context.server_index not in contacts:
            return False  # The leader's own disk has stalled, so it is not live for its duties.
        # A server that is live only by its pending write may have stalled together with this one.
        live_servers = self._context.live_servers
        responsive_count = sum(now_s < self._live_until_s[server] for server in live_servers)
        disk_monitor = self._context.disk_monitor
        if (
            disk_monitor.is_slow
            and (self._is_quorum_fast or disk_monitor.is_stalled)
            and self._context.server_index not in live_servers
            and responsive_count >= self._context.manifest.quorum
        ):
            return False
        # Another leader may have the links that this one lacks.
        contacts -= self._links.list_unlinked_servers(oldest_s)
        return len(contacts) >= self._context.manifest.quorum
