"""A leader's uplink is saturated by the ledger's own traffic alone."""

from types import SimpleNamespace

from ruvera.node.lifecycle.live_list_monitor import LiveListMonitor
from tests.support.replicas import start_cluster


def test_live_list_monitor_alone_replaces_a_leader_whose_link_cannot_carry_its_heartbeats():
    cluster = start_cluster(8)
    for server in cluster.world.list_programs():
        context = SimpleNamespace(
            manifest=cluster.manifest, runtime=server.runtime, replica=server.replica
        )
        LiveListMonitor(context).start()
    host = cluster.hosts[cluster.find_leader()]
    host.uplink_bytes_per_s, host.uplink_free_s = 5000, cluster.world.now_s + 0.5
    cluster.world.run_until(lambda: cluster.find_leader() not in (None, host.index), 180)
