"""Prometheus metrics, read from the components at scrape time so that hot paths pay nothing."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from prometheus_client import CollectorRegistry, Metric, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from ruvera.api.responses import StatusResponse
from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.node import TallyNode
from ruvera.server.admission import AdmissionControl
from ruvera.server.memory_usage import read_peak_rss_bytes
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.status import StatusBuilder
from ruvera.server.storage import GroupCommitStorage
from ruvera.server.worker_supervisor import WorkerSupervisor


@dataclass(eq=False)
class ServerCollector(Collector):
    """Exposes operational state only. No metric depends on any voter's choice."""

    node: TallyNode
    status_builder: StatusBuilder
    transport: PeerTransport
    storage: GroupCommitStorage
    admission: AdmissionControl
    worker_pools: Sequence[WorkerSupervisor[Any]]

    def create_registry(self) -> CollectorRegistry:
        """Return a registry with these metrics and the standard process metrics."""
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        return registry

    def collect(self) -> Iterator[Metric]:
        """Yield the current value of every metric."""
        status = self.status_builder.build_status()
        for name, description, value in (*_read_status_gauges(status), *self._read_gauges()):
            if value is not None:
                yield GaugeMetricFamily(f"ruvera_{name}", description, value)
        for name, description, label, values in _read_labeled_gauges(status):
            family = GaugeMetricFamily(f"ruvera_{name}", description, labels=[label])
            for label_value, value in values.items():
                family.add_metric([label_value], value)
            if values:
                yield family
        for name, description, value in self._read_counters():
            yield CounterMetricFamily(f"ruvera_{name}", description, value)

    def _read_gauges(self) -> Iterator[tuple[str, str, float | None]]:
        context, gateway = self.node.context, self.node.gateway
        missing_count = len(self.node.evidence_repair.missing_clusters)
        backlog_age_s = self.node.erasure_coding.get_backlog_age_s()
        yield "leader", "1 on the leader.", context.replica.is_leader
        yield "closing_quorum", "Equal to ruvera_quorum.", context.manifest.quorum
        yield "connected_peers", "Servers with a connection.", self.transport.connected_peer_count
        yield "device_sessions", "Connected devices.", gateway.session_count
        yield "queue_wait_seconds", "Wait of the oldest queued cast.", gateway.get_queue_wait_s()
        yield "lobby_voters", "Voters who wait for a cluster here.", self.node.lobby.voter_count
        yield "event_loop_lag_seconds", "Smoothed timer delay.", gateway.load.event_loop_lag_s
        yield "overloaded", "1 while a new cast would be queued.", gateway.is_overloaded
        yield "missing_evidence", "Copies that no live server could supply.", missing_count
        yield "evidence_backlog_seconds", "Oldest evidence without a fragment here.", backlog_age_s
        yield "peak_rss_bytes", "Peak resident memory.", read_peak_rss_bytes()
        pools = self.worker_pools
        yield "workers", "Workers that are ready.", sum(pool.ready_count for pool in pools)
        worker_bytes = sum(pool.peak_rss_bytes for pool in pools)
        yield "worker_peak_rss_bytes", "Sum for the workers.", worker_bytes
        if context.replica.is_ready:
            yield "open_clusters", "Clusters in progress.", len(context.state.open_clusters)
        if context.replica.is_ready:
            yield from self._read_deposit_gauges()

    def _read_deposit_gauges(self) -> Iterator[tuple[str, str, float]]:
        node, deposits = self.node, self.node.context.state.deposits
        late_count = len(node.deposits.monitor.list_late_trustees())
        deferred_count = node.gateway.deferred_deposit_count
        yield "waiting_deposits", "Pending, or in an open set.", deposits.waiting_count
        yield "exclusive_deposits", "Pending and exclusive.", deposits.pending.exclusive_count
        yield "deposit_reserve", "Exclusive deposits that a set must leave.", RESERVE_SIZE
        yield "open_sets", "Sets without a subtotal.", deposits.open_set_count
        yield "set_ballots", "Stored ballots that a set counted.", deposits.counted_count
        yield "late_trustees", "Trustees that leave their work undone.", late_count
        yield "deferred_deposits", "Held until there is capacity.", deferred_count
        yield "unrecorded_deposits", "On their way to the ledger.", len(node.deposits.recorder)

    def _read_counters(self) -> Iterator[tuple[str, str, float]]:
        yield "storage_commits", "Group commits.", self.storage.commit_count
        yield "peer_frames_dropped", "Frames over a send limit.", self.transport.dropped_frame_count
        yield "sessions_evicted", "Devices dropped at capacity.", self.node.gateway.evicted_count
        yield "deposit_requests", "Requests to devices.", self.node.gateway.deposit_request_count
        yield "connections_refused", "Connections closed before TLS.", self.admission.refused_count
        pools = self.worker_pools
        yield "worker_cpu_seconds", "CPU time of all workers.", sum(pool.cpu_s for pool in pools)
        failure_count = sum(pool.failure_count for pool in pools)
        yield "worker_failures", "Workers that exited or timed out.", failure_count


def _read_status_gauges(status: StatusResponse) -> Iterator[tuple[str, str, float | None]]:
    live_count = status.live_server_count if status.has_quorum else None
    expires_at_s = status.list_servers()[status.server_index].certificate_expires_at_s
    yield "ready", "1 once the server has rejoined and caught up.", status.is_ready
    yield "has_quorum", "1 while in contact with a leader that has a quorum.", status.has_quorum
    yield "term", "The current consensus term.", status.term
    yield "blockers", "Conditions that block progress.", len(status.blockers)
    yield "servers", "Servers in the manifest.", status.server_count
    yield "quorum", "Servers needed to store a ballot, and to close.", status.quorum
    yield "majority", "Key shares needed to decrypt the total.", status.majority
    yield "live_servers", "Live servers in the current leader's view.", live_count
    yield "ledger_entries", "Committed ledger entries.", status.ledger_size
    yield "stored_ballots", "The public turnout.", status.ballot_count
    yield "good_key_shares", "Servers that proved their key share.", status.good_key_share_count
    yield "remaining_grace_seconds", "The grace that is left.", status.remaining_grace_s
    yield "recoveries", "Uses of `ruvera recover`.", status.recovery_count
    yield "rollbacks", "Reported losses of committed entries.", status.rollback_count
    yield "queued_devices", "Casts that wait for admission.", status.queued_device_count
    yield "certificate_expiry_timestamp_seconds", "Of the browser certificate.", expires_at_s


def _read_labeled_gauges(
    status: StatusResponse,
) -> Iterator[tuple[str, str, str, Mapping[str, float]]]:
    lagging_names = [server.name for server in status.list_servers() if server.is_lagging]
    suspended_names = [server.name for server in status.list_servers() if server.is_suspended]
    codes = [condition.code for condition in (*status.blocker_details, *status.warnings)]
    yield "amendments", "Accepted amendments.", "kind", status.amendment_counts
    for name, description, label, label_values in (
        ("build_info", "This server's release.", "version", [status.version]),
        ("period", "The election's period.", "period", [status.period]),
        ("condition", "Each blocker and warning.", "code", codes),
        ("wait_reason", "Why voters wait on this server.", "reason", status.wait_reasons),
        ("lagging_server", "Each server that acknowledges late.", "server", lagging_names),
        ("suspended_server", "Each server without roles.", "server", suspended_names),
    ):
        yield name, description, label, {value: 1 for value in label_values if value}
