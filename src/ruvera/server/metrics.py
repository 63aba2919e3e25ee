"""Prometheus metrics, read from the components at scrape time so that hot paths pay nothing."""

import resource
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from prometheus_client import CollectorRegistry, Metric, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from ruvera.node.node import TallyNode
from ruvera.server.admission import AdmissionControl
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.storage import GroupCommitStorage


@dataclass(eq=False)
class ServerCollector(Collector):
    """Exposes operational state only. No metric depends on any voter's choice."""

    node: TallyNode
    transport: PeerTransport
    storage: GroupCommitStorage
    admission: AdmissionControl

    def create_registry(self) -> CollectorRegistry:
        """Return a registry with these metrics and the standard process metrics."""
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        return registry

    def collect(self) -> Iterator[Metric]:
        """Yield the current value of every metric."""
        for name, description, value in self._read_gauges():
            yield GaugeMetricFamily(f"ruvera_{name}", description, value)
        for name, description, value in self._read_counters():
            yield CounterMetricFamily(f"ruvera_{name}", description, value)

    def _read_gauges(self) -> Iterator[tuple[str, str, float]]:
        replica, gateway = self.node.context.replica, self.node.gateway
        yield "ready", "1 once the server has rejoined and caught up.", replica.is_ready
        yield "has_quorum", "1 while in contact with a leader that has a majority.", replica.is_live
        yield "leader", "1 on the leader.", replica.is_leader
        yield "term", "The current consensus term.", replica.term
        yield "blockers", "Conditions that block progress.", len(self.node.describe_blockers())
        yield "connected_peers", "Servers with a connection.", self.transport.connected_peer_count
        yield "device_sessions", "Connected devices.", gateway.session_count
        yield "event_loop_lag_seconds", "Smoothed timer delay.", gateway.event_loop_lag_s
        yield "overloaded", "1 while new devices are refused.", gateway.is_overloaded
        yield "peak_rss_bytes", "Peak resident memory.", _read_peak_rss_bytes()
        if replica.is_ready:
            state = self.node.context.state
            yield "live_servers", "Live servers in the leader's view.", len(replica.live_servers)
            yield "ledger_entries", "Committed ledger entries.", replica.committed_size
            yield "open_clusters", "Clusters in progress.", len(state.open_clusters)
            yield "stored_ballots", "The public turnout.", state.ballot_count

    def _read_counters(self) -> Iterator[tuple[str, str, float]]:
        yield "storage_commits", "Group commits.", self.storage.commit_count
        yield "peer_frames_dropped", "Frames over a send limit.", self.transport.dropped_frame_count
        yield "connections_refused", "Connections closed before TLS.", self.admission.refused_count


def _read_peak_rss_bytes() -> int:
    if sys.platform != "linux":
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    # Linux's ru_maxrss includes the parent's memory from before the exec.
    status = Path("/proc/self/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024
